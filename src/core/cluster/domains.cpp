#include "core/cluster/domains.h"

#include <set>

#include "base/coverage.h"

namespace sluice::core {
namespace {

bool IsMember(const Node& node) { return !node.removed; }

std::size_t CountDomains(const Overview& state, const auto& counts) {
  std::set<NodeId> domains;
  for (const Node& node : state.nodes) {
    if (counts(node)) domains.insert(node.domain);
  }
  return domains.size();
}

}  // namespace

std::uint32_t LossesCovered(const Overview& state) {
  return LossesCoveredBy(state.policy, CountDomains(state, IsMember));
}

bool PutsDoubleUp(const Overview& state) {
  if (state.policy.parity < 2) return false;
  const auto live = [](const Node& node) { return TakesPuts(node.state()); };
  return DoublesUp(state.policy, CountDomains(state, live), CountDomains(state, IsMember));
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
    if (Misplaced(state, choices, place)) return false;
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

bool SharesADomain(const Overview& state, const PlacementView& placement) {
  const std::size_t width = placement.striping.width();
  return std::ranges::any_of(FindMisplaced(state, placement), [&](std::uint32_t fragment) {
    const Stripe stripe = placement.StripeAt(fragment / width);
    return !StandsApart(state, state.nodes[stripe[fragment % width]],
                        {stripe.data(), fragment % width});
  });
}

bool CanAdopt(const Overview& state, const PlacementView& placement, std::size_t fragment,
              NodeId node) {
  Stripe others = placement.StripeAt(fragment / placement.striping.width());
  others[fragment % others.size()] = kNoNode;
  return MayHold(state, state.nodes[node], {others.data(), others.size()});
}

}  // namespace sluice::core
