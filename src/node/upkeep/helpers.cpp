#include "node/upkeep/helpers.h"

namespace sluice::node {
namespace {

// A node that sheds a step adopts none of it, so it does not go on once it is stuck.
constexpr Duration kHelpPatience = 2s;

}  // namespace

void Helpers::NoteLack(std::uint64_t bytes) {
  const std::uint64_t much = self_.upkeep.fragments_for_help * state_.policy.max_fragment_bytes;
  if (bytes == 0 || (need_ == Need::kNone && bytes < much)) {
    need_ = Need::kNone;
    return;
  }
  need_ = Need::kRebuilding;
  if (MayComeToAdopt() && helped_at_ > self_.loop.Now() - kHelpPatience &&
      steps_.OthersCanSpareRoomFor(self_.id())) {
    need_ = Need::kAdopting;
  }
}

NodeId Helpers::Engage(const StripedFragment& fragment) {
  if (need_ == Need::kNone || fragment.data == 1) return kNoNode;
  NodeId idlest = kNoNode;
  ++turns_;
  for (std::size_t column = 0; column < fragment.columns.size(); ++column) {
    const NodeId node = fragment.columns[(turns_ + column) % fragment.columns.size()].node;
    if (node == kNoNode || node == self_.id() || state_.nodes[node].state() != NodeState::kUp) {
      continue;
    }
    if (idlest == kNoNode || asked_[node] < asked_[idlest]) idlest = node;
  }
  if (idlest != kNoNode) ++asked_[idlest];
  return idlest;
}

void Helpers::Release(NodeId helper, bool rebuilt) {
  if (helper == kNoNode) return;
  --asked_.at(helper);
  if (rebuilt) helped_at_ = self_.loop.Now();
}

}  // namespace sluice::node
