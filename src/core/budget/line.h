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

}  // namespace sluice::core
