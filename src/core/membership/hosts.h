// Which host a node is on, and whether hosts or nodes are the failure domains.
//
// Hosts are, once three or more can hold the streams' windows, and leave most of the room. A
// cluster that has grown to that may shrink again. One that was founded so keeps two hosts as its
// domains, since it has lost the third, but goes back to nodes on a single host, where it could
// otherwise serve nothing.
#pragma once

#include <functional>

#include "core/records/state.h"

namespace sluice::core {

inline constexpr std::size_t kMinHostDomains = 3;

// Sets the host and the domain of a node that is about to be given `joining`.
void PlaceOnHost(State& state, Node& node, const NodeInfo& joining);
// Once all founders are placed.
void ChooseFirstDomains(State& state);
// In an entry that changes the map, since a node has joined or was removed.
void ReviewDomains(State& state);
// Runs `check` on the domains that the cluster will have without the node, and keeps those if it
// passes.
[[nodiscard]] Status TryDomainsWithout(State& state, NodeId leaving,
                                       const std::function<Status()>& check);

// Whether the racks of the nodes that count let fewer hosts be lost than those hosts alone would.
[[nodiscard]] bool RacksCostCover(const Overview& state,
                                  const std::function<bool(const Node&)>& counts);

// For an operator: why the loss of a host is not covered, though it should be. Usually empty.
[[nodiscard]] std::string WhyHostsAreExposed(const Overview& state);

}  // namespace sluice::core
