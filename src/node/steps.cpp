#include "node/steps.h"

#include "core/admission/admission.h"
#include "core/admission/grants.h"
#include "core/admission/room.h"
#include "core/budget/loan.h"
#include "core/catalogs/catalog_rules.h"
#include "core/steps/losses.h"
#include "core/steps/views.h"

namespace sluice::node {
namespace {

// Without its catalog, any of its holders may share a stripe, unless they share a domain.
bool MayLackMoreThanParity(const core::State& state, const core::PlacementSummary& summary,
                           const std::vector<bool>& present) {
  std::set<NodeId> lacking;
  for (const auto& [node, part] : summary.parts) {
    if (!present[node]) lacking.insert(summary.any_misplaced ? node : part.domain);
  }
  return lacking.size() > state.policy.parity;
}

bool LacksMoreThanParity(const core::State& state, const core::Buffer& buffer,
                         const std::vector<bool>& present) {
  if (!buffer.catalog.present()) {
    return MayLackMoreThanParity(state, state.catalogs.Find(buffer.generation)->summary, present);
  }
  for (const core::PlacementView placement : buffer.placements) {
    if (core::LacksMoreThanParity(placement, present)) return true;
  }
  return false;
}

}  // namespace

std::uint64_t Steps::MarksOn(const core::Buffer& buffer, NodeId node) const {
  return state_.catalogs.Find(buffer.generation)->summary.PartOf(node).fragments;
}

bool Steps::MayNeedMoves(const core::Buffer& buffer) const {
  return core::MayNeedMoves(state_, buffer);
}

bool Steps::CatalogIsLost(const core::Buffer& buffer) const {
  return core::CatalogIsLost(state_, buffer);
}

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

bool Steps::OthersCanSpareRoomFor(NodeId node) const {
  return std::cmp_greater_equal(
      core::FreeRoom(state_).safe,
      2 * state_.nodes[node].resident_bytes + core::Grants(state_).KeptForNextSteps());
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
                                      LacksMoreThanParity(state_, buffer, present);
    if (buffer.catalog.present()) continue;
    const core::Edition& edition = *state_.catalogs.FindEdition(buffer.generation);
    if (const core::Edition::Page* page = core::FindUnreachablePage(state_, edition)) {
      std::set<NodeId> nodes(step.absent_nodes.begin(), step.absent_nodes.end());
      nodes.insert(page->holders.begin(), page->holders.end());
      step.absent_nodes.assign(nodes.begin(), nodes.end());
      step.stranded = true;
      step.durable = false;
    }
  }
}

}  // namespace sluice::node
