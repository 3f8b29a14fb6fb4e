// Which nodes watch which. Every node watches a few others, and is watched by as many, so the work
// does not grow with the cluster. They are spread over the failure domains.
#pragma once

#include <vector>

#include "core/records/overview.h"

namespace sluice::node {

class WatchRing {
 public:
  static constexpr std::size_t kWatchers = 4;

  // Dead nodes keep their places, so that a death does not change who watches whom.
  explicit WatchRing(const core::Overview& state);

  // Both are empty for a node that is not in the cluster.
  [[nodiscard]] std::vector<NodeId> SubjectsOf(NodeId watcher) const;
  [[nodiscard]] std::vector<NodeId> WatchersOf(NodeId subject) const;

 private:
  [[nodiscard]] std::vector<NodeId> Partners(NodeId node, bool ahead) const;

  std::vector<NodeId> ring_;  // By domain.
};

}  // namespace sluice::node
