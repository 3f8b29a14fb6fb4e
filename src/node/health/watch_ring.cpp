#include "node/health/watch_ring.h"

#include <algorithm>

namespace sluice::node {

WatchRing::WatchRing(const core::Overview& state) {
  for (const core::Node& node : state.nodes) {
    if (!node.removed) ring_.push_back(node.info.id);
  }
  std::ranges::stable_sort(ring_, {}, [&](NodeId node) { return state.nodes[node].domain; });
}

std::vector<NodeId> WatchRing::SubjectsOf(NodeId watcher) const { return Partners(watcher, true); }

std::vector<NodeId> WatchRing::WatchersOf(NodeId subject) const { return Partners(subject, false); }

std::vector<NodeId> WatchRing::Partners(NodeId node, bool ahead) const {
  const std::size_t size = ring_.size();
  const std::size_t place = std::ranges::find(ring_, node) - ring_.begin();
  std::vector<NodeId> partners;
  const std::size_t parts = place < size ? std::min(kWatchers + 1, size) : 0;
  for (std::size_t part = 1; part < parts; ++part) {
    const std::size_t distance = size * part / parts;
    partners.push_back(ring_[(place + (ahead ? distance : size - distance)) % size]);
  }
  return partners;
}

}  // namespace sluice::node
