#include "node/steps.h"

#include "core/admission/admission.h"
#include "core/admission/grants.h"
#include "core/admission/room.h"
#include "core/budget/loan.h"
#include "core/steps/losses.h"
#include "core/steps/views.h"

namespace sluice::node {
namespace {

bool LacksMoreThanParity(const core::Buffer& buffer, const std::vector<bool>& present) {
  for (const core::PlacementView placement : buffer.placements) {
    if (core::LacksMoreThanParity(placement, present)) return true;
  }
  return false;
}

}  // namespace

bool Steps::RoomIsWanted() const { return !state_.line->empty() || core::RoomIsVital(state_); }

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

const core::Buffer* Steps::After(const core::Buffer& buffer) const {
  const auto& live = state_.streams.at(buffer.stream).live;
  const auto next = live.upper_bound(buffer.step);
  return next != live.end() ? Find(next->second) : nullptr;
}

ClusterStatus Steps::Describe() const { return core::StatusOf(state_); }

void Steps::NoteAbsences(ClusterStatus& status, const std::vector<bool>& present) const {
  for (BufferStatus& step : status.buffers) {
    const core::Buffer& buffer = *state_.FindLive(*state_.FindStream(step.stream), step.step);
    for (const auto& [node, share] : buffer.shares) {
      if (share.bytes > 0 && !present[node]) step.absent_nodes.push_back(node);
    }
    step.durable = step.durable && step.absent_nodes.empty();
    // A lost step's parity is spent. The test of the count spares a walk over every stripe.
    const std::size_t absent = step.absent_nodes.size();
    step.stranded = buffer.lost ? absent > 0
                                : absent > std::min(state_.policy.parity, 1U) &&
                                      LacksMoreThanParity(buffer, present);
  }
}

}  // namespace sluice::node
