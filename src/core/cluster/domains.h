// Failure domains: how many may be lost, and which nodes may hold a stripe together.
#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "core/records/overview.h"
#include "core/records/placements.h"

namespace sluice::core {

// How many failure domains the cluster is meant to be able to lose at once. A dead node still
// counts: only an operator, by removing it, settles for less.
[[nodiscard]] std::uint32_t LossesCovered(const Overview& state);
// See base/coverage.h.
[[nodiscard]] bool PutsDoubleUp(const Overview& state);
// Whether a node shares a failure domain with none of `others`, which are nodes of the ledger, or
// kNoNode.
[[nodiscard]] inline bool StandsApart(const Overview& state, const Node& node,
                                      std::span<const NodeId> others) {
  return std::ranges::none_of(others, [&](NodeId other) {
    return other != kNoNode && state.nodes[other].domain == node.domain;
  });
}

// Whether a node may hold a fragment of a stripe that `others` hold too.
[[nodiscard]] inline bool MayHold(const Overview& state, const Node& node,
                                  std::span<const NodeId> others) {
  return TakesPuts(node.state()) && StandsApart(state, node, others);
}

// Whether a fragment should move: its node takes no puts, or shares a failure domain with an
// earlier fragment of the stripe.
[[nodiscard]] inline bool Misplaced(const Overview& state, const Stripe& stripe,
                                    std::size_t column) {
  return stripe[column] != kNoNode &&
         !MayHold(state, state.nodes[stripe[column]], {stripe.data(), column});
}

[[nodiscard]] bool Misplaced(const Overview& state, const PlacementView& placement,
                             std::size_t fragment);
// None is, if the nodes that the put chose among could all be in one stripe.
[[nodiscard]] bool SurelyInPlace(const Overview& state, const PlacementView& placement);
// All that are. If the put's choice of nodes is sound, it takes no walk over the fragments.
[[nodiscard]] std::vector<std::uint32_t> FindMisplaced(const Overview& state,
                                                       const PlacementView& placement);
// Whether one domain has two fragments of some stripe.
[[nodiscard]] bool SharesADomain(const Overview& state, const PlacementView& placement);
// Whether `node` could take a misplaced fragment without doubling up in a domain.
[[nodiscard]] bool CanAdopt(const Overview& state, const PlacementView& placement,
                            std::size_t fragment, NodeId node);

}  // namespace sluice::core
