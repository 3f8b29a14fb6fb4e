// Checks that whatever any replica has reported on disk belongs to one history of the ledger.
#pragma once

#include "core/recovery/lineage.h"

namespace sluice::sim {

class OneHistory {
 public:
  // Whether the state and the furthest so far follow from each other, but for an accepted loss.
  [[nodiscard]] bool Admits(const core::Overview& state) {
    if (state.on_disk == 0 || state.on_disk < state.era_began_at) return true;
    if (state.on_disk == furthest_.on_disk) return state.era == furthest_.era;
    if (state.on_disk < furthest_.on_disk) return Follows(furthest_, state);
    const bool follows = Follows(state, furthest_);
    furthest_ = state;
    return follows;
  }

 private:
  static bool Follows(const core::Overview& later, const core::Overview& earlier) {
    const auto given_up = later.given_up.find(earlier.founding());
    if (given_up != later.given_up.end()) return earlier.index < given_up->second;
    return core::HasPassed(later, core::LandmarkOnDisk(earlier));
  }

  core::Overview furthest_;
};

}  // namespace sluice::sim
