#include "core/cluster/domains.h"

#include <utility>

#include "base/coverage.h"

namespace sluice::core {
namespace {

bool IsMember(const Node& node) { return !node.removed; }

bool MayLackFragments(const Node& node) {
  return node.dead || node.removed || node.recovering || node.repair.lacking;
}

// Whether moving a sound fragment to `node` would let its rack's loss cost more than it does now. A
// node that is draining or dead keeps its part of the stripe until that has moved too.
bool OvertakesALeaver(const Overview& state, const Stripe& stripe, std::size_t column,
                      const Node& node) {
  const Node& holder = state.nodes[stripe[column]];
  if (MayLackFragments(holder) || holder.rack == node.rack ||
      CompanyOf(state, stripe, column) == Company::kSharesDomain) {
    return false;
  }
  const auto in_its_rack = [&](NodeId id) {
    return id != kNoNode && !state.nodes[id].removed && state.nodes[id].rack == node.rack;
  };
  return std::cmp_greater_equal(std::ranges::count_if(stripe, in_its_rack), state.policy.parity);
}

}  // namespace

std::uint32_t LossesCovered(const Overview& state) {
  return LossesCoveredBy(state.policy, Breadth(state, IsMember));
}

bool PutsDoubleUp(const Overview& state) {
  if (state.policy.parity < 2) return false;
  const auto live = [](const Node& node) { return TakesPuts(node.state()); };
  return DoublesUp(state.policy, Breadth(state, live), Breadth(state, IsMember));
}

Company CompanyOf(const Overview& state, const PlacementView& placement, std::size_t fragment,
                  NodeId node) {
  Stripe others = placement.StripeAt(fragment / placement.striping.width());
  others[fragment % others.size()] = kNoNode;
  return CompanyOf(state, state.nodes[node], {others.data(), others.size()});
}

bool CrowdsARack(const Overview& state, const Stripe& stripe) {
  for (std::size_t column = 0; state.by_racks && column < stripe.size(); ++column) {
    if (CompanyOf(state, stripe, column) == Company::kCrowdsRack) return true;
  }
  return false;
}

bool Misplaced(const Overview& state, const PlacementView& placement, std::size_t fragment) {
  const std::size_t width = placement.striping.width();
  return Misplaced(state, placement.StripeAt(fragment / width), fragment % width);
}

bool SurelyInPlace(const Overview& state, const PlacementView& placement) {
  const PackedNodes& packed = placement.nodes.packed;
  Stripe choices;
  if (MayHaveDoubledUp(placement.striping)) return false;
  if (placement.nodes.moves != nullptr || packed.choices() > Stripe::static_capacity) return false;
  for (std::size_t place = 0; place < packed.choices(); ++place) {
    choices.push_back(packed.Choice(place));
    if (!WellPlaced(state, choices, place)) return false;
  }
  return true;
}

std::vector<std::uint32_t> FindMisplaced(const Overview& state, const PlacementView& placement) {
  std::vector<std::uint32_t> misplaced;
  if (SurelyInPlace(state, placement)) return misplaced;
  for (std::uint32_t fragment = 0; fragment < placement.nodes.size();) {
    const Stripe stripe = placement.StripeAt(fragment / placement.striping.width());
    for (std::size_t column = 0; column < stripe.size(); ++column, ++fragment) {
      if (Misplaced(state, stripe, column)) misplaced.push_back(fragment);
    }
  }
  return misplaced;
}

Company WorstCompany(const Overview& state, const PlacementView& placement) {
  Company worst = Company::kApart;
  if (SurelyInPlace(state, placement)) return worst;
  for (std::uint64_t index = 0; index < placement.striping.stripes(); ++index) {
    const Stripe stripe = placement.StripeAt(index);
    for (std::size_t column = 0; column < stripe.size(); ++column) {
      worst = std::max(worst, CompanyOf(state, stripe, column));
    }
  }
  return worst;
}

bool CanAdopt(const Overview& state, const PlacementView& placement, std::size_t fragment,
              NodeId node) {
  if (!TakesPuts(state.nodes[node].state())) return false;
  const Company company = CompanyOf(state, placement, fragment, node);
  if (company == Company::kSharesDomain || !state.by_racks) return company == Company::kApart;
  const Stripe stripe = placement.StripeAt(fragment / placement.striping.width());
  const std::size_t column = fragment % stripe.size();
  if (company == Company::kApart)
    return !OvertakesALeaver(state, stripe, column, state.nodes[node]);
  const Node& holder = state.nodes[stripe[column]];
  const Company present = CompanyOf(state, stripe, column);
  const bool can_hold = RacksCanHold(state, WidthOf(stripe));
  // Or a fragment could go from one crowded rack to the next for ever.
  if (TakesPuts(holder.state()) && present == Company::kCrowdsRack && can_hold) return false;
  return MayLackFragments(holder) || present == Company::kSharesDomain ||
         (!can_hold && CrowdsARack(state, stripe));
}

bool OutlastsOneLoss(const Overview& state, const Stripe& stripe) {
  Spread spread(1);
  for (const NodeId id : stripe) {
    if (id == kNoNode || !TakesPuts(state.nodes[id].state())) return false;
    spread.Add(SiteOf(state, state.nodes[id]));
  }
  return spread.size() > 1;
}

}  // namespace sluice::core
