#include "core/budget/loan.h"

#include <algorithm>
#include <ranges>

#include "base/text.h"
#include "core/budget/dormancy.h"
#include "core/budget/metadata_room.h"
#include "core/budget/reclaim.h"
#include "core/budget/victims.h"
#include "core/cluster/room.h"
#include "core/records/metadata.h"
#include "core/streams/holders.h"
#include "core/streams/order.h"
#include "core/windows/grants.h"
#include "core/windows/promise.h"

namespace sluice::core {
namespace {

bool IsAffordable(const State& state) { return FreeRoom(state).all >= 0 && LoanIsCovered(state); }

// All that the ledger has or has promised, but for the steps that the stream's own limits concern.
std::uint64_t RecordsOfOthers(const State& state, const Stream& stream) {
  std::uint64_t others =
      Excess(state.metadata_bytes + state.promised_metadata, stream.metadata_bytes);
  for (const Step step : stream.steps.unsettled.value) {
    const StagedStep& staged = *state.FindLive(stream, step);
    if (!HasOwnRoom(staged))
      others = Excess(others, staged.metadata.whole + staged.metadata.promised);
  }
  return others;
}

// The inverse of LimitFor.
std::uint64_t LoanFor(const State& state, const Stream& stream, std::uint64_t total,
                      std::uint64_t parts) {
  const std::uint64_t beyond_share = Excess(total, OwnBudget(state) / 64 * parts);
  if (beyond_share == 0) return 0;
  const std::uint64_t others = RecordsOfOthers(state, stream);
  if (beyond_share <= others) return beyond_share;
  return others + Excess(DivideUp(total - others, parts) * 64, OwnBudget(state));
}

// The records, with those that the unfinished steps are likely to add.
std::uint64_t ForeseenRecords(const State& state) {
  std::uint64_t records = state.metadata_bytes;
  for (const Stream& stream : std::views::values(state.streams)) {
    for (const Step step : stream.steps.unfinished) {
      const StagedStep& staged = *state.FindLive(stream, step);
      records += std::max(staged.metadata.promised, ForeseenRest(staged, staged.metadata.added));
    }
  }
  return records;
}

// What the admitted steps need to add all that they are promised.
std::uint64_t LoanInUse(const State& state) {
  std::uint64_t total = state.metadata_bytes + state.promised_metadata;
  std::uint64_t largest = 0;
  std::set<TilingId> tilings;
  for (const Stream& stream : std::views::values(state.streams)) {
    for (const Step step : stream.steps.unfinished) {
      const StagedStep& staged = *state.FindLive(stream, step);
      if (!staged.room.reservation) continue;
      const std::uint64_t tiled = state.tilings.at(staged.contents.tiling).metadata_bytes;
      const std::uint64_t layouts = std::max(tiled, LeastLayoutsMetadata(staged.declaration()));
      if (tilings.insert(staged.contents.tiling).second) total += layouts - tiled;
      largest =
          std::max(largest, stream.metadata_bytes + staged.metadata.promised +
                                std::max(staged.metadata.whole, staged.metadata.puts + layouts));
    }
  }
  return std::max(
      Excess(total, OwnBudget(state) / 8 * 7),
      Excess(largest, StepMetadataLimit(state) - state.loan_bytes - OwnBudget(state) / 8));
}

// By how much the ledger's own share falls short.
std::uint64_t Shortfall(const State& state, const StagedStep& staged) {
  const Stream& stream = state.streams.at(staged.stream);
  const std::uint64_t puts = MetadataToFill(state, staged);
  const std::uint64_t tiled = state.tilings.at(staged.contents.tiling).metadata_bytes;
  const std::uint64_t layouts = std::max(tiled, LeastLayoutsMetadata(staged.declaration()));
  // A step that was paused has some of its layouts already.
  const std::uint64_t bare =
      std::min(staged.metadata.whole, state.declarations.at(staged.declared).metadata_bytes +
                                          staged.metadata.own + staged.metadata.puts +
                                          EmptyTilingMetadata());
  const std::uint64_t whole =
      stream.metadata_bytes + std::max(staged.metadata.whole, bare + layouts) + puts;
  const std::uint64_t total =
      state.metadata_bytes + state.promised_metadata + puts + layouts - tiled;
  // Behind a gap, a smaller step gets its room when earlier steps' catalogs leave.
  const bool halves =
      LeavesHalf(state, stream, staged.step) &&
      (puts > OwnBudget(state) / 16 || RecordsOfOthers(state, stream) > OwnBudget(state) / 8 * 3);
  return std::max(Excess(whole, StepMetadataLimit(state) - state.loan_bytes),
                  ComesFirst(state, stream, staged.step)
                      ? Excess(total - state.promised_metadata, OwnBudget(state))
                      : LoanFor(state, stream, total, halves ? 32 : 56));
}

// A lump at a time, since a look at the room walks all nodes. Only for less does it `insist`.
bool Raise(State& state, std::uint64_t bytes, std::int64_t need, const std::function<bool()>& fits,
           const std::function<bool()>& insist) {
  const std::uint64_t before = state.loan_bytes;
  const std::uint64_t most = MostLoan(state, need);
  const auto raise = [&](std::uint64_t more, const std::function<bool()>& has_room) {
    if (before + more > most) return false;
    SetLoan(state, before + more);
    return has_room();
  };
  const bool raised =
      raise(std::max(bytes, MetadataBudget(state) / 16), fits) || raise(bytes, insist);
  if (raised) state.refused = Refused::kNothing;
  if (!raised) SetLoan(state, before);
  return raised;
}

}  // namespace

std::uint64_t LimitFor(const State& state, const Stream& stream, std::uint64_t parts) {
  const std::uint64_t others =
      state.loan_bytes > 0 ? std::min(state.loan_bytes, RecordsOfOthers(state, stream)) : 0;
  return others + (MetadataBudget(state) - others) / 64 * parts;
}

std::uint64_t LoanForBacklog(const State& state, const Stream& stream, Step step,
                             std::uint64_t total) {
  return LoanFor(state, stream, total, LeavesHalf(state, stream, step) ? 32 : 56);
}

// Without loans, only the classes keep the budget from being filled by steps that cannot finish.
bool LeavesHalf(const State& state, const Stream& stream, Step step) {
  return HasGapBefore(stream, step) &&
         (state.lendable_bytes == 0 || !IsNeeded(state, stream, step));
}

bool ComesFirst(const State& state, const Stream& stream, Step step) {
  const std::set<Step>& unfinished = stream.steps.unfinished;
  if (state.lendable_bytes > 0 && (unfinished.empty() || step <= *unfinished.begin()) &&
      IsNeeded(state, stream, step)) {
    return true;
  }
  if (const StagedStep* staged = state.FindLive(stream, step)) return IsDue(state, *staged);
  const StagedStep* const oldest = OldestInWindow(state, stream);
  return oldest == nullptr || step < oldest->step;
}

std::uint64_t LeftToLend(const State& state) {
  return Excess(state.lendable_bytes, state.lent_bytes() - state.recall_loan_bytes);
}

bool MayBorrow(const State& state, const Stream& stream, Step step) {
  if (IsNeeded(state, stream, step)) return true;
  const auto is_among_two = [&](const auto& steps) {
    std::size_t earlier = 0;
    for (const Step other : steps) {
      if (other >= step) break;
      const StagedStep& staged = *state.FindLive(stream, other);
      const bool is_open = staged.complete() && !staged.opens.pins.empty();
      if (!HasOwnRoom(staged) && !is_open && ++earlier == 2) return false;
    }
    return true;
  };
  if (LeftToLend(state) == 0) return is_among_two(std::views::keys(stream.steps.live));
  const bool covered = state.settled_metadata - state.backlog_loan_bytes <= OwnBudget(state) / 4;
  return is_among_two(covered ? stream.steps.unsettled.value : stream.steps.with_catalogs.value);
}

std::uint64_t MostLoan(const State& state, std::int64_t need) {
  if (state.lendable_bytes == 0) return 0;
  const std::int64_t spare = std::max<std::int64_t>(EmptyRoom(state).all - need, 0);
  return std::min<std::uint64_t>(state.lendable_bytes,
                                 static_cast<std::uint64_t>(spare) / Members(state));
}

std::uint64_t LoanToFill(State& state, const StagedStep& staged, std::int64_t need) {
  if (state.lendable_bytes == 0 && state.loan_bytes == 0) return 0;
  const Stream& stream = state.streams.at(staged.stream);
  if (!MayBorrow(state, stream, staged.step)) {
    return Shortfall(state, staged) == 0 && state.promised_bytes == 0 ? 0 : state.loan_bytes;
  }
  const std::uint64_t most = Shortfall(state, staged) > 0 ? MostLoan(state, need) : 0;
  const bool first = ComesFirst(state, stream, staged.step);
  // The last step that was freed is kept to judge retries by, unless its room is needed.
  const auto forget_unawaited = [&](std::size_t keep) {
    return ForgetUnawaited(state, keep) || ShedFinishedStreams(state, stream);
  };
  while (Shortfall(state, staged) > 0 && forget_unawaited(1)) {
  }
  while (Shortfall(state, staged) > most &&
         (forget_unawaited(0) || (first && ForgetSpare(state, stream)))) {
  }
  // Steps that are filling count on the present loan.
  const std::uint64_t in_use =
      state.promised_bytes > 0 ? state.loan_bytes : Excess(state.metadata_bytes, OwnBudget(state));
  const std::uint64_t wanted = Shortfall(state, staged);
  const bool in_vain = wanted > most && !first;
  return std::max(std::min(in_use, state.loan_bytes), in_vain ? 0 : std::min(wanted, most));
}

void TellNodesOfLoans(State& state) {
  for (Node& node : state.nodes) node.lent_bytes = state.lent_bytes();
}

void SetLoan(State& state, std::uint64_t bytes) {
  if (std::exchange(state.loan_bytes, bytes) != bytes) TellNodesOfLoans(state);
}

std::uint64_t LendableBy(const NodeInfo& node) {
  return node.lends ? node.memory_bytes / 4 * 3 : 0;
}

Status FitLedgerTo(State& state, const NodeInfo& joining) {
  const Overview smaller{
      .least_ledger_bytes = std::min(state.least_ledger_bytes, joining.ledger_bytes),
      .lendable_bytes = std::min(state.lendable_bytes, LendableBy(joining))};
  if (smaller.least_ledger_bytes == state.least_ledger_bytes &&
      smaller.lendable_bytes == state.lendable_bytes) {
    return {};
  }
  const std::uint64_t records = ForeseenRecords(state);
  // A step may not have the last quarter of the ledger's own share.
  const std::uint64_t needed = Excess(records, OwnBudget(smaller) / 4 * 3);
  const std::uint64_t other_loans = state.lent_bytes() - state.loan_bytes;
  const std::uint64_t most = Excess(smaller.lendable_bytes, other_loans);
  const std::uint64_t before = state.loan_bytes;
  if (needed <= most && other_loans <= smaller.lendable_bytes) {
    SetLoan(state, std::clamp(before, needed, most));
    if (state.loan_bytes <= before || IsAffordable(state)) return {};
    SetLoan(state, before);
  }
  return Fail(Code::kTooLarge,
              "node {} is smaller than the others, and cannot hold the {} of records that the "
              "ledger has or expects; give it their --memory, or start it once "
              "steps have been released",
              joining.id, FormatSize(records + other_loans));
}

std::uint64_t MostDormantLoan(const State& state) { return state.lendable_bytes / 6; }

void TrySetDormantLoan(State& state, std::uint64_t bytes) {
  const std::uint64_t before = std::exchange(state.dormant_loan_bytes, bytes);
  TellNodesOfLoans(state);
  if (bytes <= before || IsAffordable(state)) return;
  state.dormant_loan_bytes = before;
  TellNodesOfLoans(state);
}

bool LoanIsCovered(const State& state) {
  return std::ranges::all_of(state.nodes, [](const Node& node) {
    return !TakesPuts(node.state()) ||
           node.memory_used() + node.repair.splintered_bytes <= node.info.memory_bytes;
  });
}

bool WantsLargerLoan(const State& state) {
  const auto falls_short = [&](Generation generation) {
    const StagedStep& staged = state.steps.at(generation);
    return Shortfall(state, staged) > state.loan_bytes;
  };
  return state.lendable_bytes > 0 &&
         (state.refused != Refused::kNothing || !state.short_of_metadata.empty() ||
          !LoanIsCovered(state) || std::ranges::any_of(state.line.value, falls_short));
}

bool Borrow(State& state, std::uint64_t bytes, std::int64_t need) {
  const auto fits = [&] { return IsAffordable(state); };
  return Raise(state, bytes, need, fits, fits);
}

bool BorrowFor(State& state, const Stream& stream, Step step, std::uint64_t bytes) {
  const StagedStep* staged = state.FindLive(stream, step);
  const std::int64_t need = staged != nullptr ? ReservationFor(state, *staged) : 0;
  if (IsNeeded(state, stream, step)) {
    const auto fits = [&] { return IsAffordable(state); };
    return Raise(state, bytes, need, fits, [&] { return Reclaim(state, stream, step, fits); });
  }
  if (staged == nullptr) return Borrow(state, bytes, need);
  const auto fits = [&] {
    if (!IsAffordable(state)) return false;
    const Room free = FreeRoom(state);
    if (free.safe >= MostKeptForWindows(state)) return true;
    const Grants grants(state);
    return grants.BeyondWindows(free) + grants.OwedTo(staged->stream) >= 0;
  };
  return Raise(state, bytes, need, fits, [&] {
    Victims victims(state, Need::kVital);
    while (!fits()) {
      if (!victims.EvictOne()) return false;
    }
    return true;
  });
}

bool RepayIdleLoan(State& state) {
  const auto awaits_memory = [&](Generation generation) {
    const StagedStep& staged = state.steps.at(generation);
    return MayBorrow(state, state.streams.at(staged.stream), staged.step) ||
           HasMetadataRoomToFill(state, staged);
  };
  if (state.loan_bytes == 0 || (std::ranges::none_of(state.line.value, awaits_memory) &&
                                !Overpromised(state) && !RepairIsCramped(state))) {
    return false;
  }
  // A backlog keeps its own stream's last freed step, to judge retries by.
  const auto spares_last = [&](Generation generation) {
    const StagedStep& staged = state.steps.at(generation);
    return state.remembered.empty() ||
           (state.remembered.rbegin()->second.stream == staged.stream &&
            !IsNeeded(state, state.streams.at(staged.stream), staged.step));
  };
  const std::size_t keep = std::ranges::all_of(state.line.value, spares_last) ? 1 : 0;
  while (state.metadata_bytes > OwnBudget(state) / 8 * 7 && ForgetUnawaited(state, keep)) {
  }
  const std::uint64_t in_use = LoanInUse(state);
  if (in_use >= state.loan_bytes) return false;
  SetLoan(state, in_use);
  return true;
}

bool BorrowSpare(State& state, std::uint64_t bytes, std::int64_t need) {
  const std::int64_t left = FreeRoom(state).all - BytesToBringOver(state) -
                            static_cast<std::int64_t>(bytes * Members(state));
  return left >= 0 && left >= Grants(state).KeptForNextSteps() && Borrow(state, bytes, need);
}

}  // namespace sluice::core
