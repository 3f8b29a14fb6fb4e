#include "node/replication/tree.h"

#include <map>

namespace sluice::node {

Tree::Tree(const core::Overview& state, std::size_t founders, TreeShape shape,
           const wire::Shunning& shunning) {
  const std::size_t nodes = std::max(state.nodes.size(), founders);
  if ((state.nodes.empty() ? founders : state.NodeCount()) <= shape.flat_nodes) return;
  places_.resize(nodes);
  std::map<NodeId, std::vector<NodeId>> placed;  // by domain
  for (NodeId id = nodes; id-- > 0;) {
    const core::Node* node = id < state.nodes.size() ? &state.nodes[id] : nullptr;
    Place& place = places_[id];
    place.avoided = shunning.Has(id) || (node != nullptr && (node->dead || node->removed));
    place.detour_choices = heads_.size();
    if (node != nullptr && node->info.id == kNoNode) continue;  // Ids may be far apart.
    if (node != nullptr && node->domain != kNoNode) {
      std::vector<NodeId>& fellows = placed[node->domain];
      if (!fellows.empty()) place.parent = fellows[(fellows.size() - 1) / shape.fan_out];
      fellows.push_back(id);
      if (place.parent != kNoNode) continue;
    }
    if (heads_.size() >= shape.fan_out) place.parent = heads_[heads_.size() / shape.fan_out - 1];
    heads_.push_back(id);
  }
}

// A detour goes to any head above, and only rarely to the leader: when the leader hiccups every
// node takes one, and a thousand subscribers would bring it down for good.
NodeId Tree::Above(NodeId node, std::uint64_t detours) const {
  if (node >= places_.size() || places_[node].parent == kNoNode) return kNoNode;
  const Place& place = places_[node];
  for (;; ++detours) {
    const std::size_t choice = HashOf(node, detours) % (place.detour_choices + 1);
    if (detours > 0 && choice == place.detour_choices) return kNoNode;
    const NodeId above = detours == 0 ? place.parent : heads_[choice];
    if (!places_[above].avoided) return above;
  }
}

std::uint64_t Tree::DetourOffBranch(NodeId node, std::uint64_t detours) const {
  constexpr std::uint64_t kMostTries = 16;
  const auto top_after = [&](std::uint64_t count) {
    NodeId top = Above(node, count);
    while (Above(top) != kNoNode) top = Above(top);
    return top;
  };
  for (std::uint64_t next = detours + 1; next <= detours + kMostTries; ++next) {
    if (top_after(next) != top_after(detours)) return next;
  }
  return detours + 1;
}

}  // namespace sluice::node
