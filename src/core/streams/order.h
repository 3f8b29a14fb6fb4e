// Which of a stream's steps its readers need next, when steps may be written in any order.
#pragma once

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

}  // namespace sluice::core
