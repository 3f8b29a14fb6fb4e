// Failure domains: how many may be lost, and which nodes may hold a stripe together. The rule is
// that of base/spread.h.
//
// No put crowds a rack. Repair does if it finds no other place, since a host's loss is the
// likelier. Such a fragment moves on as soon as the live racks could hold its stripe.
#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "core/cluster/racks.h"
#include "core/records/placements.h"

namespace sluice::core {

// How many failure domains the cluster is meant to be able to lose at once. A dead node still
// counts: only an operator, by removing it, settles for less.
[[nodiscard]] std::uint32_t LossesCovered(const Overview& state);
// See base/coverage.h.
[[nodiscard]] bool PutsDoubleUp(const Overview& state);

// `others` are nodes of the ledger, or kNoNode. One that takes no puts is about to leave its rack.
[[nodiscard]] inline Company CompanyOf(const Overview& state, const Node& node,
                                       std::span<const NodeId> others) {
  return CompanyAt(SiteOf(state, node), others, state.policy.parity, [&](NodeId id) {
    const Node& other = state.nodes[id];
    return Site{other.domain, state.by_racks && TakesPuts(other.state()) ? other.rack : kNoNode};
  });
}
// That of a fragment among the earlier ones of its stripe.
[[nodiscard]] inline Company CompanyOf(const Overview& state, const Stripe& stripe,
                                       std::size_t column) {
  if (stripe[column] == kNoNode) return Company::kApart;
  return CompanyOf(state, state.nodes[stripe[column]], {stripe.data(), column});
}
// That which `node` would have if it took the fragment.
[[nodiscard]] Company CompanyOf(const Overview& state, const PlacementView& placement,
                                std::size_t fragment, NodeId node);

// How many nodes it has.
[[nodiscard]] inline std::size_t WidthOf(const Stripe& stripe) {
  return stripe.size() - std::ranges::count(stripe, kNoNode);
}
// Whether the live racks could hold a stripe so wide, and none be crowded.
[[nodiscard]] inline bool RacksCanHold(const Overview& state, std::size_t width) {
  return width <= state.live_breadth;
}
[[nodiscard]] bool CrowdsARack(const Overview& state, const Stripe& stripe);

// Whether a put may have left a fragment there.
[[nodiscard]] inline bool WellPlaced(const Overview& state, const Stripe& stripe,
                                     std::size_t column) {
  return stripe[column] == kNoNode || (TakesPuts(state.nodes[stripe[column]].state()) &&
                                       CompanyOf(state, stripe, column) == Company::kApart);
}
// Whether a fragment should move: it is not well placed, and could be placed better.
[[nodiscard]] inline bool Misplaced(const Overview& state, const Stripe& stripe,
                                    std::size_t column) {
  if (WellPlaced(state, stripe, column)) return false;
  return !TakesPuts(state.nodes[stripe[column]].state()) ||
         CompanyOf(state, stripe, column) == Company::kSharesDomain ||
         RacksCanHold(state, WidthOf(stripe));
}

[[nodiscard]] bool Misplaced(const Overview& state, const PlacementView& placement,
                             std::size_t fragment);
// All are well placed, if the nodes that the put chose among could all be in one stripe.
[[nodiscard]] bool SurelyInPlace(const Overview& state, const PlacementView& placement);
// All that are misplaced. If the put's choice of nodes is sound, it takes no walk over the
// fragments.
[[nodiscard]] std::vector<std::uint32_t> FindMisplaced(const Overview& state,
                                                       const PlacementView& placement);
// The worst that any of its fragments has.
[[nodiscard]] Company WorstCompany(const Overview& state, const PlacementView& placement);
// Whether `node` could take a fragment that must move. It may crowd a rack only if that mends the
// stripe, or if the stripe does so already and must.
[[nodiscard]] bool CanAdopt(const Overview& state, const PlacementView& placement,
                            std::size_t fragment, NodeId node);
// Whether the three copies of a put that doubles up are on nodes that take puts, and no single loss
// takes them all.
[[nodiscard]] bool OutlastsOneLoss(const Overview& state, const Stripe& stripe);

}  // namespace sluice::core
