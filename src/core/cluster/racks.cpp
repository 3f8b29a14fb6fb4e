#include "core/cluster/racks.h"

#include <fmt/format.h>

#include <map>

#include "base/rack_names.h"
#include "base/text.h"

namespace sluice::core {
namespace {

bool IsLive(const Node& node) { return TakesPuts(node.state()); }

}  // namespace

// A rack has the number of the first node that names it.
void ReviewRacks(Overview& state) {
  std::map<std::string, NodeId> numbers;
  std::map<NodeId, NodeId> by_domain;
  for (const Node& node : state.nodes) {
    if (node.info.rack.empty()) continue;
    const NodeId number = numbers.try_emplace(RackKey(node.info.rack), node.info.id).first->second;
    if (!node.removed) by_domain.try_emplace(node.domain, number);
  }
  bool changed = false;
  for (Node& node : state.nodes) {
    if (node.removed) continue;
    const auto named = by_domain.find(node.domain);
    const NodeId before =
        std::exchange(node.rack, named != by_domain.end() ? named->second : kNoNode);
    changed |= before != node.rack && (before != kNoNode || node.stored_bytes > 0);
  }
  const bool by_racks = state.policy.survive_rack && CountRacks(state, [](const Node& node) {
                                                       return !node.removed;
                                                     }) >= kMinRacks;
  changed |= std::exchange(state.by_racks, by_racks) != by_racks;
  if (changed && state.policy.survive_rack)
    state.racks_changed_at = state.rearranged_at = state.index;
  state.live_breadth = by_racks ? Breadth(state, IsLive) : 0;
}

std::string RackNameOf(const Overview& state, const Node& node) {
  return node.rack == kNoNode || node.removed ? node.info.rack : state.nodes[node.rack].info.rack;
}

std::string WhyRacksAreExposed(const Overview& state) {
  if (!state.policy.survive_rack) return "";
  for (const Node& node : state.nodes) {
    const std::string taken_for = RackNameOf(state, node);
    if (node.dead || RackKey(taken_for) == RackKey(node.info.rack)) continue;
    return fmt::format(
        "node {} names rack {}, but another node on {} names {}; restart or remove the one whose "
        "--rack is wrong",
        node.info.id, Quoted(node.info.rack), Quoted(node.host()), Quoted(taken_for));
  }
  if (LiveRacks(state) >= kMinRacks) return "";
  return "fewer than three racks have a node that takes puts; start one in another";
}

std::size_t LiveRacks(const Overview& state) { return CountRacks(state, IsLive); }

}  // namespace sluice::core
