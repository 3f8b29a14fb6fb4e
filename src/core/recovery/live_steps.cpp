#include "core/recovery/live_steps.h"

#include <algorithm>
#include <ranges>

#include "core/recovery/lineage.h"

namespace sluice::core {

bool GoesOnFrom(const Overview& later, const Overview& earlier) {
  return later.founding() == earlier.founding() && later.era == earlier.era &&
         later.index > earlier.index && HasPassed(later, LandmarkOf(earlier)) &&
         later.disputed_since == 0 && earlier.disputed_since == 0;
}

LiveSteps LiveSteps::Of(const State& state) {
  const auto generations = std::views::keys(state.steps);
  LiveSteps live{state.founding(),      state.era,
                 state.index,           state.reigns,
                 state.disputed_since,  state.lent_bytes(),
                 state.last_generation, {generations.begin(), generations.end()}};
  std::ranges::sort(live.generations);
  return live;
}

bool LiveSteps::Follow(const Overview& earlier) const {
  Overview later;
  later.founded_as = founding;
  later.era = era;
  later.index = index;
  later.reigns = reigns;
  later.disputed_since = disputed_since;
  return GoesOnFrom(later, earlier);
}

bool LiveSteps::HasEnded(Generation generation) const {
  return generation <= last_generation && !std::ranges::binary_search(generations, generation);
}

}  // namespace sluice::core
