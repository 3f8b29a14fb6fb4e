#include "node/upkeep/repair_planner.h"

#include <algorithm>
#include <array>
#include <deque>

#include "core/cluster/domains.h"
#include "core/steps/moves.h"
#include "node/upkeep/stock.h"

namespace sluice::node {
namespace {

// An adopter may be cut off, or full of strays.
constexpr Duration kAdoptionRound = 5s;
// From then on, the nodes in which the ledger sees room may all be unable to use it.
constexpr std::uint64_t kRoundsOnTheLedgersWord = 2;

// What a sweep does takes about as long as counting so many fragments.
constexpr std::size_t kStepCost = 16;
constexpr std::size_t kPutCost = 2;
constexpr std::size_t kStripeCost = 3;
constexpr std::size_t kAdopterCost = 6;
constexpr std::size_t kStartCost = 12;

// After a sweep, a step rests for a few times as long as that took. Steps in which nothing has
// moved share one step's time.
constexpr Duration kRestPerCost = 400ns;
constexpr Duration kLongestSweepRest = 10s;
constexpr int kSweepsUntilStuck = 2;

}  // namespace

RepairPlanner::Plan& RepairPlanner::PlanFor(const core::StagedStep& staged) {
  Plan& plan = plans_[staged.generation];
  plan.from_flash = staged.evicted();
  return plan;
}

void RepairPlanner::StartOver(const core::StagedStep& staged) {
  Plan& plan = PlanFor(staged);
  plan.may_move = true;
  plan.sweep.reset();
  plan.last = {};
}

void RepairPlanner::ExpectMoves(const core::StagedStep& staged) {
  Plan& plan = PlanFor(staged);
  plan.may_move = true;
  plan.last.only_for_racks = false;
}

bool RepairPlanner::IdleButForRacks() const {
  return std::ranges::all_of(std::views::values(plans_), [](const Plan& plan) {
    return plan.own == Own::kNotSought && plan.last.only_for_racks;
  });
}

void RepairPlanner::Review(const core::StagedStep& staged, const Findings& findings) {
  flash_hung_ = findings.flash_hung;
  // One that has died never says that it has finished.
  const auto has_some_left = [&](NodeId node) { return staged.ShareOf(node).bytes > 0; };
  if (std::ranges::any_of(core::Shedders(staged), has_some_left)) ExpectMoves(staged);
  const bool seeks = findings.lacking || write_offs_.MayRegain(staged);
  if (!seeks && Idle(staged.generation)) return;
  Plan& plan = PlanFor(staged);
  plan.own = seeks ? std::max(plan.own, Own::kInFirstSweep) : Own::kNotSought;
  // Reading this node's own flash costs a fraction of rebuilding from the others'.
  plan.awaits_scan = findings.scanning && staged.ShareOf(self_.id()).evicted > 0;
  if (!seeks && !plan.may_move) Forget(staged.generation);
}

bool RepairPlanner::SeeksOwn() const {
  const auto seeks = [](const Plan& plan) { return plan.own != Own::kNotSought; };
  return std::ranges::any_of(std::views::values(plans_), seeks);
}

RepairPlanner::Own RepairPlanner::OwnOf(Generation generation) const {
  const auto plan = plans_.find(generation);
  return plan != plans_.end() ? plan->second.own : Own::kNotSought;
}

std::uint64_t RepairPlanner::HomelessBytes() const {
  std::uint64_t bytes = 0;
  for (const Plan& plan : std::views::values(plans_)) bytes += plan.last.homeless_bytes;
  return bytes;
}

// Newest first, since readers may free the oldest before their turn. But what can be rebuilt from
// memory takes a moment, and must not wait for what has to come from flash. Steps that are stuck
// come last, by turns, or their sweeps could use up all the time.
void RepairPlanner::BeginTurn() {
  std::array<std::deque<Generation>, 3> lines;  // For racks alone, from flash, and from memory.
  queue_.clear();
  for (const auto& [generation, plan] : plans_) {
    const core::StagedStep* staged = steps_.Find(generation);
    if (staged == nullptr || !IsDue(*staged, plan)) continue;
    if (plan.last.in_vain == kSweepsUntilStuck && staged->storage.moved_at == plan.round.moved_at) {
      queue_.push_back(generation);
      continue;
    }
    std::deque<Generation>& line = lines[OnlyCrowdsRacks(*staged, plan) ? 0
                                         : plan.from_flash              ? 1
                                                                        : 2];
    MeetsAdopters(*staged, plan) ? line.push_front(generation) : line.push_back(generation);
  }
  std::ranges::stable_sort(queue_, std::greater(),
                           [this](Generation stuck) { return plans_.at(stuck).last.ended_at; });
  for (const auto& line : lines) queue_.insert(queue_.end(), line.begin(), line.end());
  left_ = 2 * self_.upkeep.fragments_a_turn;
}

bool RepairPlanner::IsDue(const core::StagedStep& staged, const Plan& plan) const {
  if (plan.awaits_scan || !staged.catalog.present()) return false;
  const std::size_t sharing = staged.storage.moved_at == plan.round.moved_at ? plans_.size() : 1;
  const Duration rest = kRestPerCost * plan.last.cost * sharing;
  return plan.sweep || self_.loop.Now() >= plan.last.ended_at + std::min(rest, kLongestSweepRest);
}

bool RepairPlanner::OnlyCrowdsRacks(const core::StagedStep& staged, const Plan& plan) const {
  return state_.by_racks && plan.own == Own::kNotSought &&
         std::ranges::all_of(staged.storage.shares, [&](const auto& share) {
           return share.second.bytes == 0 || state_.nodes[share.first].state() == NodeState::kUp;
         });
}

bool RepairPlanner::MeetsAdopters(const core::StagedStep& staged, const Plan& plan) const {
  return plan.own == Own::kInFirstSweep && staged.complete() && helpers_.MayComeToAdopt();
}

void RepairPlanner::StartRebuilds() {
  while (MayGoOn() && !queue_.empty()) {
    const core::StagedStep* staged = steps_.Find(queue_.back());
    const auto plan = plans_.find(queue_.back());
    const bool stands = staged != nullptr && staged->catalog.present() && plan != plans_.end();
    if (!stands || Advance(*staged, plan->second)) queue_.pop_back();
  }
}

void RepairPlanner::Spend(std::size_t cost, Sweep& sweep) {
  left_ -= std::min(left_, cost);
  sweep.cost += cost;
}

void RepairPlanner::Begin(const core::StagedStep& staged, Plan& plan) {
  const Instant now = self_.loop.Now();
  Round& round = plan.round;
  if (round.moved_at != staged.storage.moved_at) plan.last.in_vain = 0;
  if (!plan.may_move) {
    round = {0, std::nullopt, staged.storage.moved_at};
  } else if (!round.began_at || round.moved_at != staged.storage.moved_at) {
    round = {0, now, staged.storage.moved_at};
  } else if (now - *round.began_at >= kAdoptionRound) {
    round = {round.number + 1, now, staged.storage.moved_at};
  }
  plan.sweep = {.for_own = plan.own != Own::kNotSought,
                .for_moves = plan.may_move,
                .first_put = staged.complete() ? staged.contents.placements.size() * self_.id() /
                                                     state_.nodes.size()
                                               : 0,
                .proofs_from = write_offs_.ProofsFrom(staged),
                .share_bytes = staged.ShareOf(self_.id()).bytes};
  Spend(kStepCost, *plan.sweep);
}

bool RepairPlanner::Advance(const core::StagedStep& staged, Plan& plan) {
  if (!plan.sweep) Begin(staged, plan);
  Sweep& sweep = plan.sweep.value();
  const std::size_t puts = staged.contents.placements.size();
  for (; sweep.puts_done < puts; ++sweep.puts_done, sweep.stripes_done = 0) {
    if (!MayGoOn()) return false;
    const core::PlacementView placement =
        staged.contents.placements[(sweep.first_put + sweep.puts_done) % puts];
    const bool matters = (sweep.for_moves && core::MayHaveToMove(state_, staged, placement)) ||
                         (sweep.for_own && placement.MayUse(self_.id()));
    const std::uint64_t stripes = matters ? placement.striping.stripes() : 0;
    for (; sweep.stripes_done < stripes; ++sweep.stripes_done) {
      if (!MayGoOn()) return false;
      const std::uint64_t held_bytes = sweep.held_bytes;
      if (Visit(staged, placement, sweep.stripes_done, plan)) continue;
      sweep.held_bytes = held_bytes;  // The whole stripe is visited again.
      return rebuilds_.MayStartMore();
    }
    Spend(kPutCost, sweep);
  }
  End(staged, plan);
  return true;
}

bool RepairPlanner::Visit(const core::StagedStep& staged, const core::PlacementView& placement,
                          std::uint64_t stripe, Plan& plan) {
  Sweep& sweep = plan.sweep.value();
  const core::Stripe nodes = placement.StripeAt(stripe);
  Spend(kStripeCost, sweep);
  for (std::uint32_t column = 0; column < nodes.size(); ++column) {
    const auto index = static_cast<std::uint32_t>(stripe * nodes.size() + column);
    const bool moves = sweep.for_moves && core::MustMove(state_, staged, nodes, column);
    sweep.any_misplaced |= moves;
    sweep.any_pressing |= moves && (core::Sheds(staged, nodes[column]) ||
                                    !TakesPuts(state_.nodes[nodes[column]].state()) ||
                                    core::CompanyOf(state_, nodes, column) != Company::kCrowdsRack);
    if (nodes[column] == self_.id()) {
      if (sweep.for_own && !VisitOwn(staged, placement, index, sweep)) return false;
    } else if (moves) {
      Spend(kAdopterCost, sweep);
      if (!core::CanTake(state_, staged, placement, index, self_.id())) continue;
      const NodeId adopter = AdopterOf(staged, placement, index, plan.round.number);
      if (adopter == kNoNode && core::Misplaced(state_, nodes, column)) {
        sweep.homeless_bytes += StoredBytes(placement.Length(index));
      }
      if (adopter == self_.id() && !Start(staged, placement, index, sweep)) return false;
    }
  }
  return true;
}

bool RepairPlanner::VisitOwn(const core::StagedStep& staged, const core::PlacementView& placement,
                             std::uint32_t index, Sweep& sweep) {
  const FragmentId id{staged.generation, placement.put, index};
  if (const auto held = store_.Describe(id); held && IsReadable(*held, flash_hung_)) {
    sweep.held_bytes += StoredBytes(held->length);
    return true;
  }
  sweep.any_missing = true;
  if (write_offs_.IsLost(staged, id)) return true;
  sweep.any_unproven = true;
  return Start(staged, placement, index, sweep);
}

bool RepairPlanner::Start(const core::StagedStep& staged, const core::PlacementView& placement,
                          std::uint32_t index, Sweep& sweep) {
  if (rebuilds_.InHand({staged.generation, placement.put, index})) return true;
  if (!rebuilds_.MayStartMore()) return false;
  Spend(kStartCost, sweep);
  if (rebuilds_.Start(staged, placement, index)) return true;
  // Flash makes room bit by bit. Hurrying past that would leave a long step to its next sweep.
  return sweep.cost < self_.upkeep.fragments_a_turn || !rebuilds_.AreGettingOn();
}

void RepairPlanner::End(const core::StagedStep& staged, Plan& plan) {
  const Sweep sweep = std::exchange(plan.sweep, std::nullopt).value();
  const bool in_vain =
      staged.storage.moved_at == plan.round.moved_at && sweep.held_bytes == plan.last.held_bytes;
  plan.last = {self_.loop.Now(),
               sweep.cost,
               sweep.held_bytes,
               sweep.homeless_bytes,
               in_vain ? std::min(plan.last.in_vain + 1, kSweepsUntilStuck) : 0,
               sweep.for_moves && !sweep.any_pressing};
  if (sweep.for_moves) plan.may_move = sweep.any_misplaced;
  if (plan.own == Own::kNotSought) {
    if (plan.may_move) return;
    Forget(staged.generation);
    return on_swept_(staged.generation);
  }
  if (!sweep.for_own) {
    plan.last = {};
    return;
  }
  const bool settled = !sweep.any_unproven && sweep.proofs_from == write_offs_.ProofsFrom(staged) &&
                       sweep.share_bytes == staged.ShareOf(self_.id()).bytes;
  if (settled) write_offs_.NoteRestIsLost(staged, sweep.held_bytes);
  const Own own = sweep.any_missing ? Own::kSomeMissing : Own::kAllHeld;
  if (std::exchange(plan.own, own) != own || settled) on_swept_(staged.generation);
}

NodeId RepairPlanner::AdopterOf(const core::StagedStep& staged,
                                const core::PlacementView& placement, std::uint32_t fragment,
                                std::uint64_t round) const {
  const NodeId holder = placement.nodes[fragment];
  const bool needs_flash = core::MovesOnFlash(state_, staged, holder);
  // A dead node's goes to a node with flash for it too, but does not wait long for one.
  const bool wants_flash = needs_flash || (round == 0 && core::KeptOnFlash(staged, holder));
  NodeId adopter = core::AdopterOf(state_, staged, placement, fragment, round, wants_flash);
  if (adopter == kNoNode && wants_flash && !needs_flash) {
    adopter = core::AdopterOf(state_, staged, placement, fragment, round, false);
  }
  const std::uint64_t bytes = StoredBytes(placement.Length(fragment));
  // A node in which the ledger sees room has its own round.
  const bool is_overlooked = round >= kRoundsOnTheLedgersWord &&
                             !core::HasRoomFor(state_.nodes[self_.id()], bytes, needs_flash) &&
                             core::Misplaced(state_, placement, fragment);
  if (adopter != kNoNode && !is_overlooked) return adopter;
  // The ledger sees no room here. But stores evict whole fragments, and flash may lack steps that
  // are due there, so this node may have more.
  const NodeUsage usage = store_.Usage();
  return usage.memory_used + bytes <= usage.memory_capacity ? self_.id() : adopter;
}

}  // namespace sluice::node
