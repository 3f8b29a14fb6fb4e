// Which rack each node is in, and what follows from that.
//
// Names alone only spread the votes. If the cluster was founded to survive a rack's loss, then
// stripes and the ledger's copies go by racks too, for as long as it has three. A dead node's rack
// still counts: only an operator, by removing its nodes, settles for less.
#pragma once

#include <string>

#include "base/spread.h"
#include "core/records/overview.h"

namespace sluice::core {

// After any change to the nodes or their domains.
void ReviewRacks(Overview& state);

// Empty if it has none. Nodes of one domain that name different racks are all in the first one's.
[[nodiscard]] std::string RackNameOf(const Overview& state, const Node& node);

// The named racks that have a node which `counts`.
[[nodiscard]] std::size_t CountRacks(const Overview& state, const auto& counts) {
  std::set<NodeId> racks;
  for (const Node& node : state.nodes) {
    if (node.rack != kNoNode && counts(node)) racks.insert(node.rack);
  }
  return racks.size();
}
[[nodiscard]] std::size_t LiveRacks(const Overview& state);
// In words, if a rack's loss is to be survived, and the nodes' racks rule that out.
[[nodiscard]] std::string WhyRacksAreExposed(const Overview& state);

// For stripes.
[[nodiscard]] inline Site SiteOf(const Overview& state, const Node& node) {
  return {node.domain, state.by_racks ? node.rack : kNoNode};
}
// The widest stripe that the nodes which `counts` can hold. Without racks, their domains.
[[nodiscard]] std::size_t Breadth(const Overview& state, const auto& counts) {
  Spread spread(state.policy.parity);
  for (const Node& node : state.nodes) {
    if (counts(node)) spread.Add(SiteOf(state, node));
  }
  return spread.size();
}

}  // namespace sluice::core
