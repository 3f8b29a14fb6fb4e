#include "core/budget/loan.h"

#include <algorithm>
#include <ranges>

#include "base/text.h"
#include "core/budget/dormancy.h"
#include "core/budget/metadata_room.h"
#include "core/cluster/room.h"
#include "core/records/metadata.h"
#include "core/streams/order.h"
#include "core/windows/grants.h"
#include "core/windows/promise.h"

namespace sluice::core {
namespace {

bool IsAffordable(const State& state) { return FreeRoom(state).all >= 0 && LoanIsCovered(state); }

// By how much the ledger's own share falls short.
std::uint64_t Shortfall(const State& state, const StagedStep& staged) {
  const Stream& stream = state.streams.at(staged.stream);
  const std::uint64_t puts = MetadataToFill(state, staged);
  const std::uint64_t tiled = state.tilings.at(staged.contents.tiling).metadata_bytes;
  const std::uint64_t layouts = std::max(tiled, LeastLayoutsMetadata(staged.declaration()));
  const std::uint64_t whole = stream.metadata_bytes + staged.metadata.whole + puts + layouts;
  const std::uint64_t total = state.metadata_bytes + puts + layouts - tiled;
  // Behind a gap, a smaller step gets its room when earlier steps' catalogs leave.
  const std::uint64_t eighths =
      puts > OwnBudget(state) / 16 ? BacklogEighths(stream, staged.step) : 7;
  return std::max(
      Excess(whole, StepMetadataLimit(state) - state.loan_bytes),
      Excess(IsDue(state, staged) ? total : (total + state.promised_metadata) / eighths * 8 + 8,
             OwnBudget(state)));
}

}  // namespace

std::uint64_t BacklogEighths(const Stream& stream, Step step) {
  return HasGapBefore(stream, step) ? 4 : 7;
}

std::uint64_t LeftToLend(const State& state) {
  return Excess(state.lendable_bytes, state.lent_bytes() - state.recall_loan_bytes);
}

bool MayBorrow(const State& state, const Stream& stream, Step step) {
  if (LeftToLend(state) == 0) {
    return stream.steps.live.size() < 2 || step <= std::next(stream.steps.live.begin())->first;
  }
  const std::set<Step>& steps = stream.steps.with_catalogs.value;
  return steps.size() < 2 || step <= *std::next(steps.begin());
}

std::uint64_t MostLoan(const State& state, std::int64_t need) {
  if (state.lendable_bytes == 0) return 0;
  const std::int64_t spare = std::max<std::int64_t>(TotalRoom(state) - need, 0);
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
  // The last step that was freed is kept to judge retries by, unless its room is needed.
  const auto forget_unawaited = [&](std::size_t keep) {
    return ForgetUnawaited(state, keep) || ShedFinishedStreams(state, stream);
  };
  while (Shortfall(state, staged) > 0 && forget_unawaited(1)) {
  }
  while (Shortfall(state, staged) > most &&
         (forget_unawaited(0) || (IsDue(state, staged) && ForgetSpare(state, stream)))) {
  }
  // Steps that are filling count on the present loan.
  const std::uint64_t in_use =
      state.promised_bytes > 0 ? state.loan_bytes : Excess(state.metadata_bytes, OwnBudget(state));
  const std::uint64_t wanted = Shortfall(state, staged);
  const bool in_vain = wanted > most && !IsDue(state, staged);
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
  std::uint64_t records = state.metadata_bytes;
  for (const StagedStep& staged : std::views::values(state.steps)) {
    if (staged.complete()) continue;
    records += std::max(staged.metadata.promised, ForeseenRest(staged, staged.metadata.added));
  }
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
              "ledger has or expects; give it their --memory and --ledger-memory, or start it once "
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

bool Borrow(State& state, std::uint64_t bytes, std::int64_t need) {
  const std::uint64_t before = state.loan_bytes;
  const std::uint64_t most = MostLoan(state, need);
  // A step at a time, since a look at the room walks all nodes.
  for (const std::uint64_t more : {std::max(bytes, MetadataBudget(state) / 16), bytes}) {
    if (before + more > most) continue;
    SetLoan(state, before + more);
    if (IsAffordable(state)) return true;
  }
  SetLoan(state, before);
  return false;
}

bool BorrowSpare(State& state, std::uint64_t bytes, std::int64_t need) {
  const std::int64_t left = FreeRoom(state).all - BytesToBringOver(state) -
                            static_cast<std::int64_t>(bytes * Members(state));
  return left >= 0 && left >= Grants(state).KeptForNextSteps() && Borrow(state, bytes, need);
}

}  // namespace sluice::core
