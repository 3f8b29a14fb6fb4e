#include "core/records/owed_steps.h"

namespace sluice::core {

void OwedSteps::Deal(const std::string& group, Step step) {
  Group& owed = groups_[group];
  owed.steps.Add(step);
  if (step >= owed.furthest) return;
  for (auto& [rank, place] : owed.places) place = std::min(place, step);
  owed.furthest = step;
}

std::optional<Step> OwedSteps::FirstFrom(const std::string& group, Step step) const {
  const auto found = groups_.find(group);
  return found != groups_.end() ? found->second.steps.FirstFrom(step) : std::nullopt;
}

}  // namespace sluice::core
