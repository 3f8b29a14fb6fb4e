// The steps that admission looks at: each stream's first that has no room, unless its queue limit
// holds it. Thousands may wait at their limits, and cost the other streams nothing.
#pragma once

#include "core/records/state.h"

namespace sluice::core {

// Whether a waiting step is held by its queue limit, so that more room would not help it.
[[nodiscard]] bool OverQueueLimit(const State& state, const StagedStep& staged);

// After one of the stream's steps is declared or freed, or gains or loses its room.
void UpdateLine(State& state, Stream& stream);
// Gives the step its room, or takes that away.
void SetReservation(State& state, StagedStep& staged, std::optional<std::uint64_t> bytes);
// The longest-waiting first, but expired ones last.
[[nodiscard]] std::vector<StagedStep*> InLine(State& state);

// For a step that a writer of this rank has just declared. A writer's calls run in order, so if the
// step in line lacks that rank, it cannot be finished before this one's put has ended.
void NoteOvertaking(const State& state, Stream& stream, Step step, Rank rank);
// The step that may go before this one, which is in line. It may be null.
[[nodiscard]] StagedStep* OvertakerOf(State& state, const StagedStep& first);

}  // namespace sluice::core
