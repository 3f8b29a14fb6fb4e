#include "node/upkeep/repair_planner.h"

#include <algorithm>

#include "core/steps/moves.h"

namespace sluice::node {
namespace {

// An adopter may be cut off, or full of strays. If nothing moves for this long, others are drawn.
constexpr Duration kAdoptionRound = 5s;

}  // namespace

bool RepairPlanner::Review(const core::Buffer& buffer, const Stock& held, bool scanning) {
  Plan& plan = plans_[buffer.generation];
  const core::Share share = buffer.ShareOf(self_.id());
  plan.to_rebuild.clear();
  if (std::vector<NodeId> shedders = core::Shedders(buffer); shedders != plan.shedders) {
    plan.shedders = std::move(shedders);
    plan.check_placements = true;
  }
  plan.seeks = held.bytes < share.bytes || write_offs_.MayRegain(buffer);
  if (!plan.seeks && !plan.check_placements && plan.misplaced.empty()) return true;
  // Reading this node's own flash costs a fraction of rebuilding from the others'.
  if (share.evicted > 0 && scanning) return false;

  plan.from_flash = buffer.evicted();
  if (plan.seeks) PlanOwn(buffer, held, plan);
  PlanAdoptions(buffer, plan);
  return !plan.seeks && plan.misplaced.empty();
}

std::size_t RepairPlanner::CountMisplaced(Generation generation) const {
  return plans_.at(generation).misplaced.size();
}

bool RepairPlanner::Seeks() const {
  return std::ranges::any_of(std::views::values(plans_), &Plan::seeks);
}

void RepairPlanner::PlanOwn(const core::Buffer& buffer, const Stock& held, Plan& plan) {
  std::vector<FragmentId> have = held.placed_here;
  std::ranges::sort(have);
  bool all_lost = true;
  for (const core::PlacementView placement : buffer.placements) {
    if (!placement.MayUse(self_.id())) continue;
    for (std::uint32_t index = 0; index < placement.nodes.size(); ++index) {
      if (placement.nodes[index] != self_.id()) continue;
      const FragmentId id{buffer.generation, placement.put, index};
      if (std::ranges::binary_search(have, id) || write_offs_.IsLost(buffer, id)) continue;
      all_lost = false;
      Add(id, plan);
    }
  }
  if (all_lost) write_offs_.NoteRestIsLost(buffer, held.bytes);
}

// Only a change of nodes or of shedders misplaces a fragment, so the whole step is searched only
// then.
void RepairPlanner::PlanAdoptions(const core::Buffer& buffer, Plan& plan) {
  const std::size_t before = plan.misplaced.size();
  const auto is_placed = [&](FragmentInStep fragment) {
    return !core::MustMove(state_, buffer, buffer.placements[fragment.put], fragment.index);
  };
  if (std::exchange(plan.check_placements, false)) {
    plan.misplaced.clear();
    std::uint32_t put = 0;
    for (const core::PlacementView placement : buffer.placements) {
      for (const std::uint32_t index : core::FindMoving(state_, buffer, placement)) {
        plan.misplaced.push_back({put, index});
      }
      ++put;
    }
  } else {
    std::erase_if(plan.misplaced, is_placed);
  }

  const Instant now = self_.loop.Now();
  const std::uint64_t round = before > 0 ? (now - plan.moved_at) / kAdoptionRound : 0;
  if (plan.misplaced.size() != before) plan.moved_at = now;
  for (const auto [put, index] : plan.misplaced) {
    const core::PlacementView placement = buffer.placements[put];
    // A fragment of its own that it lacks is planned already.
    if (placement.nodes[index] != self_.id() && Adopts(buffer, placement, index, round)) {
      Add({buffer.generation, placement.put, index}, plan);
    }
  }
}

void RepairPlanner::Add(const FragmentId& id, Plan& plan) const {
  if (!rebuilds_.InHand(id)) plan.to_rebuild.push_back(id);
}

bool RepairPlanner::Adopts(const core::Buffer& buffer, const core::PlacementView& placement,
                           std::uint32_t fragment, std::uint64_t round) const {
  const NodeId holder = placement.nodes[fragment];
  const bool needs_flash = core::MovesOnFlash(state_, buffer, holder);
  // A dead node's goes to a node with flash for it too, but does not wait long for one.
  const bool wants_flash = needs_flash || (round == 0 && core::KeptOnFlash(buffer, holder));
  NodeId adopter = core::AdopterOf(state_, buffer, placement, fragment, round, wants_flash);
  if (adopter == kNoNode && wants_flash && !needs_flash) {
    adopter = core::AdopterOf(state_, buffer, placement, fragment, round, false);
  }
  if (adopter != kNoNode) return adopter == self_.id();
  // The ledger sees no room anywhere. But stores evict whole fragments, so this one may have more.
  if (!core::CanTake(state_, buffer, placement, fragment, self_.id())) return false;
  return StoredBytes(placement.Length(fragment)) <= room_.FreeBytes();
}

// Newest first, since readers may free the oldest before their turn. But what can be rebuilt from
// memory takes a moment, and must not wait for what has to come from flash.
void RepairPlanner::Queue() {
  queue_.clear();
  for (const bool from_flash : {true, false}) {
    for (const auto& [generation, plan] : plans_) {
      if (plan.from_flash == from_flash && !plan.to_rebuild.empty()) queue_.push_back(generation);
    }
  }
}

void RepairPlanner::StartRebuilds() {
  while (rebuilds_.MayStartMore() && !queue_.empty()) {
    const core::Buffer* buffer = steps_.Find(queue_.back());
    const core::Placements* placements = buffer != nullptr ? buffer->FindPlacements() : nullptr;
    const auto plan = plans_.find(queue_.back());
    if (placements == nullptr || plan == plans_.end() || plan->second.to_rebuild.empty()) {
      queue_.pop_back();
      continue;
    }
    const FragmentId id = plan->second.to_rebuild.front();
    plan->second.to_rebuild.pop_front();
    rebuilds_.Start(*buffer, placements->Find(id.put).value(), id.index);
  }
}

}  // namespace sluice::node
