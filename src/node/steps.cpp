#include "node/steps.h"

#include "core/admission/admission.h"
#include "core/budget/loan.h"
#include "core/catalogs/catalog_rules.h"
#include "core/cluster/room.h"
#include "core/views.h"
#include "core/windows/grants.h"

namespace sluice::node {

std::uint64_t Steps::MarksOn(const core::StagedStep& staged, NodeId node) const {
  return state_.catalogs.Find(staged.generation)->summary.PartOf(node).fragments;
}

bool Steps::MayNeedMoves(const core::StagedStep& staged) const {
  return core::MayNeedMoves(state_, staged);
}

bool Steps::CatalogIsLost(const core::StagedStep& staged) const {
  return core::CatalogIsLost(state_, staged);
}

bool Steps::RoomIsWanted() const { return !state_.line->empty() || core::RoomIsVital(state_); }

bool Steps::LoanIsWanted() const { return core::WantsLargerLoan(state_); }

std::uint64_t Steps::RoomToAdopt(NodeId self, const core::Share& share, std::uint64_t bytes,
                                 std::uint64_t used_bytes) const {
  const std::pair now(state_.index, state_.outcomes_hash);
  if (rooms_.at != now) {
    rooms_ = {now, std::max(core::RoomToAdopt(state_), core::RoomBeyondPromises(state_, self))};
  }
  // Fragments that are rebuilt, and whose adoption is on its way.
  const core::Node& node = state_.nodes[self];
  const std::uint64_t uncounted =
      core::Excess(used_bytes, node.resident_bytes + node.repair.unspilled_bytes);
  if (share.evicted == 0 || share.resident() >= bytes ||
      core::HasFlashFor(node, uncounted + bytes)) {
    return rooms_.for_any;
  }
  if (!rooms_.for_evicted) rooms_.for_evicted = core::RoomToAdoptEvicted(state_, self);
  return std::min(rooms_.for_any, core::Excess(*rooms_.for_evicted, uncounted));
}

bool Steps::OthersCanSpareRoomFor(NodeId node) const {
  return std::cmp_greater_equal(
      core::FreeRoom(state_).safe,
      2 * state_.nodes[node].resident_bytes + core::Grants(state_).KeptForNextSteps());
}

const core::StagedStep* Steps::After(const core::StagedStep& staged) const {
  const auto& live = state_.streams.at(staged.stream).steps.live;
  const auto next = live.upper_bound(staged.step);
  return next != live.end() ? Find(next->second) : nullptr;
}

std::uint64_t Steps::UnpromisedRoomOfANode() const {
  return std::max<std::int64_t>(core::FreeRoom(state_).all, 0) /
         std::max<std::uint64_t>(core::Members(state_), 1);
}

ClusterStatus Steps::Describe() const { return core::StatusOf(state_); }

}  // namespace sluice::node
