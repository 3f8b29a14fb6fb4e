// Which of a stream's steps its readers need next, when steps may be written in any order.
#pragma once

#include <algorithm>

#include "core/records/state.h"

namespace sluice::core {

// The oldest live step, but for those that have room of their own (steps/skips.h). It may be null.
[[nodiscard]] const StagedStep* OldestInWindow(const State& state, const Stream& stream);
[[nodiscard]] bool IsOldest(const State& state, const StagedStep& staged);
// Whether the step just before this one could still turn up.
[[nodiscard]] bool FollowsGap(const Stream& stream, Step step);
// Whether a reader that goes in order may need a step that is not yet declared, before this one.
[[nodiscard]] bool HasGapBefore(const Stream& stream, Step step);
// Readers have all the stream's earlier steps open, and may keep them until they have this one.
[[nodiscard]] bool FollowsOpenSteps(const State& state, const Stream& stream, Step step);
// Whether the step may take the last of the room, which is kept for the step that is read next.
// After a gap, only a reader can tell which that is; but a stream that holds nothing must start.
[[nodiscard]] bool IsDue(const State& state, const StagedStep& staged);
// Whether readers may be unable to go on without the step, which need not be declared yet. It is
// due, or follows only open steps, or lies in a declared window. Steps that have room of their own
// do not count as coming before it.
[[nodiscard]] bool IsNeeded(const State& state, const Stream& stream, Step step);
// Some ranks have sealed an earlier step, which will be finished without this one. That is not so
// if one of their programs has a missing rank too, or may have: the step has expired, and that rank
// has no writer.
[[nodiscard]] bool RunsAhead(const State& state, const StagedStep& staged);
// A stream with no step may be a script's, between two commands, or its producers may be paused. So
// it keeps its window until the leader says that it has lapsed.
[[nodiscard]] inline bool MayGoOn(const Stream& stream) {
  return !stream.closed() && !stream.dormancy.claim_lapsed;
}
// None of its steps has had room yet.
[[nodiscard]] bool IsNewcomer(const State& state, const Stream& stream);
// The steps for which it keeps room, whatever other streams need.
[[nodiscard]] inline std::uint32_t FloorSteps(const Stream& stream) {
  return std::max(stream.room.open_steps, 1U);
}

}  // namespace sluice::core
