#include "node/leader/catalog_policy.h"

#include <algorithm>
#include <ranges>

#include "core/budget/backlog_loan.h"
#include "core/budget/loan.h"
#include "core/budget/metadata_room.h"
#include "core/catalogs/edition.h"
#include "core/catalogs/recall_room.h"
#include "core/cluster/room.h"
#include "core/records/metadata.h"
#include "core/streams/order.h"
#include "core/windows/window.h"
#include "node/timeouts.h"

namespace sluice::node {
namespace {

// A repair may be stuck, so one that is in use gives way after this long to others that wait.
constexpr Duration kCatalogTurn = 3s;
// For a holder to write its pages. Then it is given none for a while.
constexpr Duration kPagePatience = 2s;
constexpr Duration kSparedFor = 30s;
// Passes come so many times as often while catalogs are on the move, or calls wait for that.
constexpr int kHasteWhenAwaited = 10;
// And so many times as seldom while no step comes or goes.
constexpr int kLeisureWhenStill = 5;

// Whether the ledger would pass so many eighths of its budget, with `more`.
bool Exceeds(const core::State& state, std::uint64_t more, std::uint64_t eighths) {
  return state.metadata_bytes + state.promised_metadata + more >
         core::MetadataBudget(state) / 8 * eighths;
}

// Each MiB of the ledger lengthens the nodes' timeouts, so a large budget is no reason to keep
// more.
std::uint64_t IdleAllowance(const core::State& state) {
  return std::min(core::OwnBudget(state) / 4, 16 * kMiB);
}

// Its fragments have left the nodes that are gone, so nothing is gained by waiting out its lease.
bool HasJustBeenRepaired(const core::State& state, const core::StagedStep& staged) {
  const auto is_up = [&](NodeId node) {
    return state.nodes[node].state() == NodeState::kUp && !core::Sheds(staged, node);
  };
  return staged.storage.moved_at > staged.catalog.returned_at &&
         std::ranges::all_of(std::views::keys(staged.storage.shares), is_up);
}

// Nobody has it open, and it borrows beside the loan into which it could return.
bool HoldsMemoryTwice(const core::State& state, const core::StagedStep& staged) {
  return state.recall_loan_bytes > 0 && staged.opens.pins.empty() &&
         staged.metadata.whole > core::OwnBudget(state);
}

bool AStepAwaitsMemoryOf(const core::State& state, const core::StagedStep& staged) {
  return !state.line->empty() &&
         std::cmp_less(core::FreeRoom(state).safe - core::MostKeptForWindows(state),
                       2 * staged.metadata.whole * core::Members(state));
}

bool AStepAwaitsTheLedger(const core::State& state) {
  const auto waits = [&](Generation generation) {
    return !core::HasMetadataRoomToFill(state, state.steps.at(generation));
  };
  return state.refused != core::Refused::kNothing || !state.short_of_metadata.empty() ||
         std::ranges::any_of(state.line.value, waits);
}

bool ANeededStepIsShort(const core::State& state) {
  return std::ranges::any_of(state.short_of_metadata, [&](Generation generation) {
    const core::StagedStep& staged = state.steps.at(generation);
    return !staged.fill.expired &&
           core::IsNeeded(state, state.streams.at(staged.stream), staged.step);
  });
}

// Its readers may keep their steps open until they have one for which the ledger has no room.
bool AwaitsOwnOpenSteps(const core::State& state, const std::string& name) {
  const core::Stream& stream = state.streams.at(name);
  if (stream.steps.unfinished.empty()) {
    return state.refused == core::Refused::kNeeded && core::IsNeeded(state, stream, stream.End()) &&
           core::NextStepAwaitsMetadata(state, name, stream);
  }
  const core::StagedStep& next = *state.FindLive(stream, *stream.steps.unfinished.begin());
  return core::FollowsOpenSteps(state, stream, next.step) && !next.opens.pins.empty() &&
         (next.metadata.short_of ||
          (!next.has_room() && !core::HasMetadataRoomToFill(state, next)));
}

}  // namespace

Duration CatalogPolicy::Age::Of(LogIndex present, Instant now) {
  if (std::exchange(entry, present) != present) since = now;
  return present == 0 ? Duration::max() : now - since;
}

std::vector<core::Command> CatalogPolicy::Review(Instant now) {
  Round round{now, AStepAwaitsTheLedger(state_)};
  // A backlog whose steps are not numbered in ones must stop at half of the budget.
  round.tight = round.starved || Exceeds(state_, 0, /*eighths=*/3);
  round.stuck = state_.refused == core::Refused::kNeeded || ANeededStepIsShort(state_);
  if (!round.tight && !limits_.longest_stay && state_.catalogs.records.empty() &&
      state_.metadata_bytes + state_.backlog_loan_bytes <= IdleAllowance(state_)) {
    return {};
  }
  const bool is_awaited = had_work_ || round.starved || !state_.catalogs.wanted.empty();
  const std::pair steps(state_.steps.size(), state_.next_generation());
  Duration period = PassPeriodFor(state_.steps.size() + state_.streams.size());
  if (is_awaited) {
    period /= kHasteWhenAwaited;
  } else if (steps == steps_passed_) {
    period *= kLeisureWhenStill;
  }
  if (!passes_.Due(now, period)) return {};
  steps_passed_ = steps;
  std::erase_if(ages_, [this](const auto& one) { return !state_.steps.contains(one.first); });
  std::erase_if(spared_until_, [now](const auto& one) { return one.second <= now; });
  for (const Generation generation : state_.catalogs.wanted) {
    const core::CatalogRecord& record = *state_.catalogs.Find(generation);
    if (!core::FindUnreachablePage(state_, record.edition.value()))
      round.waiting.insert(record.use);
  }
  // A use that has no catalog here waits for those of the other.
  const auto has_none = [&](core::CatalogUse use) {
    return core::RecalledMetadata(state_, use) == 0;
  };
  if (std::ranges::any_of(round.waiting, has_none))
    round.waiting = {core::CatalogUse::kRepair, core::CatalogUse::kCall};
  for (const auto& [name, stream] : state_.streams) Review(name, stream, round);
  had_work_ = !round.commands.empty();
  return std::move(round.commands);
}

// In the order of reading, so it is the steps that will be read last which leave.
void CatalogPolicy::Review(const std::string& name, const core::Stream& stream, Round& round) {
  const bool starved =
      round.starved || (round.tight && !core::MayBorrow(state_, stream, stream.End()) &&
                        core::NextStepAwaitsMetadata(state_, name, stream));
  Demand demand = Demand::kNone;
  for (const auto& [step, generation] : stream.steps.live) {
    const core::StagedStep& staged = state_.steps.at(generation);
    const bool is_next = demand == Demand::kNow;
    const bool is_newest = step == stream.steps.live.rbegin()->first;
    if (!staged.opens.pins.empty() || step == stream.steps.live.begin()->first) {
      demand = Demand::kNow;
    } else {
      demand = is_next || is_newest ? Demand::kSoon : Demand::kNone;
    }
    // A declaration may free a step that is kept for observers, which must then be remembered.
    if (!staged.complete() || (is_newest && staged.declaration().keep_newest)) continue;
    if (staged.catalog.present()) {
      if (ShouldLeave(staged, demand, starved, round)) SendAway(staged, round);
    } else if ((is_next || demand == Demand::kNow) && !ages_[generation].made_way) {
      FetchAhead(staged, round);
    }
  }
}

bool CatalogPolicy::ShouldLeave(const core::StagedStep& staged, Demand demand, bool starved,
                                Round& round) {
  const core::CatalogRecord* record = state_.catalogs.Find(staged.generation);
  const std::uint64_t gain = core::GainFromLeaving(state_, staged);
  // One that is not settled has no loan, though its gain may have gone since it was judged.
  if (gain == 0 && staged.settled() && record == nullptr && !limits_.longest_stay) return false;

  Ages& ages = ages_[staged.generation];
  const LogIndex returned_at = staged.catalog.returned_at;
  const Duration here = ages.returned.Of(returned_at, round.now);
  const Duration unmoved = ages.moved.Of(staged.storage.moved_at, round.now);
  const Duration unused = ages.used.Of(
      std::max({staged.storage.moved_at, returned_at, record != nullptr ? record->wanted_at : 0}),
      round.now);
  const bool idle = unused > limits_.longest_stay.value_or(Timeouts(state_).catalog_lease);
  if (record != nullptr && round.waiting.contains(record->use)) {
    if (record->use == core::CatalogUse::kRepair && HasJustBeenRepaired(state_, staged))
      return true;
    // While fragments move, each would end the edition that was just cut.
    return idle || (here > kCatalogTurn && unmoved > Timeouts(state_).catalog_lease);
  }
  if (!idle || limits_.longest_stay) return idle;
  if (HoldsMemoryTwice(state_, staged) && AStepAwaitsMemoryOf(state_, staged)) return true;
  if (demand == Demand::kSoon) return starved;
  if (demand == Demand::kNow) {
    const bool leaves = staged.opens.pins.empty()
                            ? round.stuck
                            : starved && AwaitsOwnOpenSteps(state_, staged.stream);
    ages.made_way = ages.made_way || leaves;
    return leaves;
  }
  if (round.tight || round.idle_bytes + gain > IdleAllowance(state_)) return true;
  round.idle_bytes += gain;
  return false;
}

void CatalogPolicy::SendAway(const core::StagedStep& staged, Round& round) {
  // Each of these commands takes every node a walk over the step.
  const core::CatalogRecord* record = state_.catalogs.Find(staged.generation);
  const bool holds_others_up = record != nullptr && round.waiting.contains(record->use);
  if (round.leaving_bytes >
      (holds_others_up ? core::kMostRecalledForRepair : IdleAllowance(state_))) {
    return;
  }
  round.leaving_bytes += staged.metadata.whole;

  const core::Edition* edition = state_.catalogs.FindEdition(staged.generation);
  const bool well_placed = edition != nullptr && core::IsWellPlaced(state_, *edition);
  if (well_placed) {
    if (core::IsWritten(state_, *edition, staged.lasting())) {
      round.commands.emplace_back(
          core::StepCommand{staged.generation, core::PutCatalogAway{state_.index}});
      return;
    }
    const Duration waited = ages_[staged.generation].cut.Of(edition->cut_at, round.now);
    if (waited < kPagePatience + Timeouts(state_).slack) return;
    for (const NodeId node : core::HoldersOffDisk(*edition)) {
      spared_until_[node] = round.now + kSparedFor;
    }
  }
  const auto spared = std::views::keys(spared_until_);
  core::CutCatalog cut{state_.index, limits_.page_bytes, {spared.begin(), spared.end()}};
  // A cut that too few disks could hold ends the catalog's turn, or makes a makeshift.
  if (!holds_others_up && !core::CanHoldEdition(state_, cut.spared)) {
    if (well_placed || !core::CanHoldEdition(state_, {})) {
      round.leaving_bytes -= staged.metadata.whole;
      return;
    }
    cut.spared.clear();
  }
  round.commands.emplace_back(core::StepCommand{staged.generation, std::move(cut)});
}

// Not if that would make a step wait, which could send it away again.
void CatalogPolicy::FetchAhead(const core::StagedStep& staged, Round& round) const {
  if (state_.catalogs.Find(staged.generation)->use != core::CatalogUse::kNone ||
      !round.waiting.empty() || limits_.longest_stay || round.starved ||
      Exceeds(state_, staged.metadata.whole, /*eighths=*/6)) {
    return;
  }
  round.commands.emplace_back(
      core::StepCommand{staged.generation, core::WantCatalog{core::CatalogUse::kCall}});
}

}  // namespace sluice::node
