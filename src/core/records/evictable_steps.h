// The steps that some node has both in memory and on flash, so that finding one takes no search of
// a whole backlog.
#pragma once

#include <map>
#include <ranges>
#include <set>

#include "core/records/staged_step.h"

namespace sluice::core {

class EvictableSteps {
 public:
  // One node's share of the step has changed.
  void Note(Generation generation, const Share& before, const Share& after);

  // First those that some nodes have evicted already, and the newest first among equals.
  [[nodiscard]] auto InOrder() const { return std::views::values(std::views::reverse(order_)); }

  bool operator==(const EvictableSteps&) const = default;

 private:
  struct Nodes {
    int evictable = 0;
    int evicted = 0;
    bool operator==(const Nodes&) const = default;
  };

  std::map<Generation, Nodes> nodes_;
  std::set<std::pair<bool, Generation>> order_;
};

}  // namespace sluice::core
