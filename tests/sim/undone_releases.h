// Judges a step that a salvage has kept, by the releases that were acknowledged before it.
#pragma once

#include <algorithm>

#include "core/records/staged_step.h"
#include "sim/history.h"

namespace sluice::sim {

// Once its declared groups are done, only a subscriber that has not released it may hold it.
inline bool UndoesRelease(const core::StagedStep& staged, const StepHistory& step) {
  const auto holds = [](const core::GroupProgress& group) { return !group.released.full(); };
  const auto holds_again = [&](const core::GroupProgress& group) {
    return holds(group) &&
           (group.subscriber.empty() ? step.IsReleased()
                                     : step.released_by_subscribers.contains(group.subscriber));
  };
  if (std::ranges::any_of(staged.holders.groups, holds))
    return std::ranges::any_of(staged.holders.groups, holds_again);
  return step.groups.empty() ? !step.released_by_subscribers.empty() : step.IsReleased();
}

}  // namespace sluice::sim
