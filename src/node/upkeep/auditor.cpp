#include "node/upkeep/auditor.h"

#include <algorithm>
#include <ranges>

#include "core/steps/moves.h"

namespace sluice::node {
namespace {

// The rest of an audit takes as long as counting so many fragments.
constexpr std::size_t kFragmentsPerAudit = 16;
// A sound step is counted again only for its strays. This gives it about 1% of the thread.
constexpr Duration kRestPerFragment = 25us;
// This gives a step that keeps changing about a tenth, and all that are unsound as much between
// them.
constexpr Duration kShortRestPerFragment = 1us;
constexpr Duration kLongestRest = 5s;
constexpr Duration kLongestRestInAScan = 200ms;

}  // namespace

void Auditor::Recount(Generation generation) {
  Work& work = work_[generation];
  work.changed = true;
  if (work.count) work.count->stocktaking.NoteStoreChanged();
}

void Auditor::Doubt(Generation generation) {
  Recount(generation);
  work_[generation].doubted = steps_.Find(generation) != nullptr;
}

void Auditor::StartOver(Generation generation) {
  Work& work = work_[generation];
  work.changed = true;
  work.count.reset();
}

std::vector<Generation> Auditor::TakeTurn(const Flash& flash, Turn turn) {
  std::vector<Generation> freed;
  std::size_t spent = 0;
  auto entry = work_.lower_bound(std::exchange(next_, std::nullopt).value_or(Generation{}));
  for (std::size_t left = work_.size(); left > 0 && !next_; --left) {
    if (entry == work_.end()) entry = work_.begin();
    auto& [generation, work] = *entry++;
    const core::StagedStep* staged = steps_.Find(generation);
    if (staged == nullptr) {
      if (steps_.HeardOf(generation)) freed.push_back(generation);
    } else if (!IsDue(work, turn)) {
      continue;
    } else if (spent < self_.upkeep.fragments_a_turn) {
      spent += kFragmentsPerAudit + Advance(*staged, flash, work);
    } else {
      next_ = generation;
    }
  }
  return freed;
}

bool Auditor::IsDue(const Work& work, Turn turn) const {
  const Duration rested = self_.loop.Now() - work.counted_at;
  const bool is_long = work.fragments > self_.upkeep.fragments_a_turn;
  if (work.count) return true;
  if (turn == Turn::kExtra && rested < kAuditPeriod) return false;
  if (is_long && rested < kShortRestPerFragment * work.fragments) return false;
  return work.changed || rested >= work.rest;
}

std::size_t Auditor::Advance(const core::StagedStep& staged, const Flash& flash, Work& work) {
  const Generation generation = staged.generation;
  if (!work.count || !work.count->stocktaking.CanGoOn(staged)) {
    // Asked first, so that the end of a scan is never seen without what it found.
    const Stocktaking::Flash now{flash.hung, !flash.hung && store_.Scanning(generation),
                                 flash.unread_through < generation};
    work.count = std::make_unique<Count>(Count{{store_, self_.id(), staged, now}});
    work.changed = false;
    parts_.mover.BeginSettling(generation);
  }
  auto& [stocktaking, kept] = *work.count;
  const std::size_t most = self_.upkeep.fragments_a_turn;
  const std::size_t before = stocktaking.stock().fragments_seen;
  std::vector<store::HeldFragment> foreign;
  const store::Walked walked = staged.catalog.present()
                                   ? stocktaking.Advance(staged, most, foreign)
                                   : stocktaking.AdvanceBlind(staged, most, work.foreign);
  for (const store::HeldFragment& copy : foreign) {
    if (!parts_.rebuilds.UnderWay(copy.id) && parts_.mover.Settle(staged, copy, kept.moves)) {
      kept.marks.insert(core::FragmentMark(copy.id.put, copy.id.index));
    }
  }

  const std::size_t seen = stocktaking.stock().fragments_seen - before;
  if (walked != store::Walked::kToTheEnd) {
    next_ = generation;
    if (walked == store::Walked::kLostItsPlace) StartOver(generation);
  } else if (!Conclude(staged, *std::exchange(work.count, nullptr), work)) {
    Forget(generation);
  }
  return seen;
}

bool Auditor::Conclude(const core::StagedStep& staged, Count& count, Work& work) {
  const Stocktaking& counted = count.stocktaking;
  const Stock& held = counted.stock();
  const bool exact = counted.IsExact(staged);
  const bool scanning = counted.flash().scanning;
  const bool has_catalog = staged.catalog.present();
  work.doubted = work.doubted && !exact;
  work.fragments = held.fragments_seen;
  work.counted_at = self_.loop.Now();
  work.rest = std::min<Duration>(
      kShortRestPerFragment * (work.fragments + kFragmentsPerAudit) * (work_.size() - 1),
      scanning ? kLongestRestInAScan : kLongestRest);

  Findings& found = work.found;
  found.missing_bytes = counted.MissingBytes(staged);
  if (has_catalog) {
    JudgeByPlacements(staged, count, work);
  } else if (!JudgeBySummary(staged, counted, work)) {
    return true;
  }
  const Mover::Pending& moves = work.foreign.moves;
  const bool may_take_back = has_catalog ? moves.taking_back || moves.in_reserve : moves.any;
  if (exact && counted.flash().all_read && !may_take_back) parts_.mover.ReportSearched(staged);

  const std::uint64_t on_flash = held.on_flash_bytes();
  found.taking_back = moves.taking_back || (scanning && !staged.flash.owed.empty());
  if (exact) {
    found.misrecorded = !scanning && on_flash < staged.ShareOf(self_.id()).bytes &&
                        staged.flash.PartOf(self_.id()) == core::PartOnFlash::kSynced;
  }
  found.sound = !found.lacking && !found.taking_back && !found.misrecorded && !work.doubted &&
                on_flash >= core::OnFlash(staged, self_.id());
  if (!scanning) {
    parts_.shedder.Review(
        staged, {on_flash, exact, found.lacking, found.misrecorded, WantsAdopters(staged, found)});
  }
  const bool reporting_spill = parts_.spills.Review(staged, held, exact, moves.unspilled_bytes);
  if (!found.sound || reporting_spill) return true;
  if (has_catalog) work.rest = kRestPerFragment * held.fragments;
  return work.changed || !exact || !held.uncommitted.empty() || moves.any ||
         !parts_.planner.Idle(staged.generation) || core::Sheds(staged, self_.id()) ||
         staged.flash.copies_left_on.contains(self_.id());
}

void Auditor::JudgeByPlacements(const core::StagedStep& staged, Count& count, Work& work) {
  const Generation generation = staged.generation;
  const Stocktaking& counted = count.stocktaking;
  const bool exact = counted.IsExact(staged);
  parts_.strays.Review(staged, counted.stock().uncommitted, parts_.room.refused_at());
  work.foreign = std::move(count.foreign);
  work.foreign.moves.unspilled_bytes = parts_.mover.EndSettling(generation);
  if (exact) parts_.write_offs.NoteHeld(staged, counted.stock().bytes);

  const bool is_disproved =
      exact || parts_.planner.OwnOf(generation) == RepairPlanner::Own::kAllHeld;
  work.found.lacking = work.found.missing_bytes > 0 || (work.found.lacking && !is_disproved);
  parts_.planner.Review(staged,
                        {work.found.lacking, counted.flash().scanning, counted.flash().hung});
  parts_.catalogs.SetNeeded(generation, !parts_.planner.Idle(generation) || work.foreign.moves.any);
}

bool Auditor::JudgeBySummary(const core::StagedStep& staged, const Stocktaking& counted,
                             Work& work) {
  const Stock& held = counted.stock();
  const std::uint64_t share_bytes = staged.ShareOf(self_.id()).bytes;
  const bool rest_is_lost = staged.storage.lost && !parts_.write_offs.MayRegain(staged);
  const bool as_placed = held.bytes == share_bytes &&
                         (rest_is_lost || held.marks == steps_.MarksOn(staged, self_.id()));
  // An old disk may have as many bytes as it should, and yet not the right ones.
  const bool may_lack = work.found.lacking || held.bytes + held.foreign_bytes < share_bytes ||
                        state_.nodes[self_.id()].recovering;
  const bool may_move = steps_.MayNeedMoves(staged);
  may_move ? parts_.planner.ExpectMoves(staged) : parts_.planner.Forget(staged.generation);

  work.found.lacking = !as_placed && may_lack && !steps_.CatalogIsLost(staged);
  work.found.sound = as_placed;
  parts_.catalogs.SetNeeded(staged.generation, may_move || work.foreign.moves.any ||
                                                   (!as_placed && !counted.flash().scanning));
  return as_placed;
}

// They would take what it has too, so it must lack most.
bool Auditor::WantsAdopters(const core::StagedStep& staged, const Findings& found) const {
  return parts_.helpers.ShouldAdopt() && staged.complete() &&
         parts_.planner.OwnOf(staged.generation) == RepairPlanner::Own::kInFirstSweep &&
         (core::Sheds(staged, self_.id()) ||
          found.missing_bytes > staged.ShareOf(self_.id()).bytes / 2);
}

bool Auditor::AnyDoubt() const {
  return std::ranges::any_of(std::views::values(work_), &Work::doubted);
}

bool Auditor::AnyLack() const {
  const auto lacks = [](const Findings& found) { return found.lacking || found.taking_back; };
  return std::ranges::any_of(std::views::values(work_), lacks, &Work::found);
}

bool Auditor::AnyMisrecorded() const {
  return std::ranges::any_of(std::views::values(work_), &Findings::misrecorded, &Work::found);
}

bool Auditor::AnyUnsound() const {
  return !std::ranges::all_of(std::views::values(work_), &Findings::sound, &Work::found);
}

std::uint64_t Auditor::MissingBytes() const {
  std::uint64_t bytes = 0;
  for (const Work& work : std::views::values(work_)) bytes += work.found.missing_bytes;
  return bytes;
}

}  // namespace sluice::node
