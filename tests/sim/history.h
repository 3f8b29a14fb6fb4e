// What the ranks have asked for and been told. It outlives their processes.
#pragma once

#include <algorithm>
#include <map>
#include <set>

#include "sim/plan.h"

namespace sluice::sim {

struct StepHistory {
  struct Producer {
    std::uint32_t attempted = 0;  // puts
    std::uint32_t acknowledged = 0;
  };
  struct Group {
    std::set<Rank> releasing;  // Have asked, whatever the answer.
    bool giving_up = false;    // One of them asked after being told that the step is incomplete.
  };

  explicit StepHistory(const StreamPlan& plan)
      : stream(&plan),
        producers(plan.declaration.participants),
        groups(plan.declaration.consumers.size()) {}

  [[nodiscard]] bool MayBeComplete() const {
    return std::ranges::all_of(producers, [&](const Producer& producer) {
      return producer.attempted == stream->puts_per_rank;
    });
  }
  [[nodiscard]] bool MayBeFreed() const {
    for (std::size_t group = 0; group < groups.size(); ++group) {
      const std::uint32_t ranks = stream->declaration.consumers[group].ranks;
      if (!groups[group].giving_up && groups[group].releasing.size() < ranks) return false;
    }
    return true;
  }

  const StreamPlan* stream;
  std::vector<Producer> producers;
  std::vector<Group> groups;
  bool reported_incomplete = false;
  bool reported_lost = false;  // A get returned kDataLost.
};

using StepName = std::pair<std::string, Step>;

struct History {
  StepHistory& Of(const StreamPlan& stream, Step step) {
    ++version;
    return steps.try_emplace({stream.name, step}, stream).first->second;
  }

  std::map<StepName, StepHistory> steps;
  std::uint64_t version = 0;  // Grows whenever something may have changed.
};

}  // namespace sluice::sim
