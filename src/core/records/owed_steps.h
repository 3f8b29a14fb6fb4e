// Finds the live steps that a group has yet to release, with no walk over those that it has.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <string>

#include "core/records/sets.h"

namespace sluice::core {

class OwedSteps {
 public:
  // The group's ranks, or new ones, have all yet to release the step.
  void Deal(const std::string& group, Step step);
  // For each group that `is_done` with the step.
  void EraseIf(Step step, const auto& is_done) {
    for (auto group = groups_.begin(); group != groups_.end();) {
      if (group->second.steps.Has(step) && is_done(group->first)) group->second.steps.Erase(step);
      group = group->second.steps.empty() ? groups_.erase(group) : std::next(group);
    }
  }

  [[nodiscard]] std::optional<Step> FirstFrom(const std::string& group, Step step) const;
  // The first that this rank `lacks`: it is one of the step's ranks, and has not released it.
  [[nodiscard]] std::optional<Step> FirstFor(const std::string& group, Rank rank,
                                             const auto& lacks) const {
    const auto found = groups_.find(group);
    if (found == groups_.end()) return std::nullopt;
    const Group& owed = found->second;
    const auto place = owed.places.find(rank);
    Step from = place != owed.places.end() ? place->second : 0;
    std::optional<Step> step = owed.steps.FirstFrom(from);
    std::size_t passed = 0;
    for (; step && !lacks(*step); step = owed.steps.FirstFrom(from = *step + 1)) ++passed;
    if (passed > kLongestWalk || (passed > 0 && place != owed.places.end())) {
      owed.places[rank] = from;
      owed.furthest = std::max(owed.furthest, from);
    }
    return step;
  }

 private:
  static constexpr std::size_t kLongestWalk = 8;

  struct Group {
    StepSet steps;
    // Where the searches for ranks that are far ahead of their group may begin. It only saves time,
    // so replicas need not agree on it.
    mutable std::map<Rank, Step> places;
    mutable Step furthest = 0;
  };

  std::map<std::string, Group> groups_;
};

}  // namespace sluice::core
