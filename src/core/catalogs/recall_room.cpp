#include "core/catalogs/recall_room.h"

#include <algorithm>

#include "core/budget/backlog_loan.h"
#include "core/budget/loan.h"
#include "core/budget/metadata_room.h"
#include "core/records/metadata.h"
#include "core/streams/order.h"

namespace sluice::core {
namespace {

// A step may be so large without a loan, so its catalog may pass the budget by as much. Records are
// counted at about twice what they take.
std::uint64_t MostOverdraft(const State& state) {
  return StepMetadataLimit(state) - state.loan_bytes;
}

std::uint64_t LoanOfLargestAway(const State& state) {
  if (state.catalogs.away->empty()) return 0;
  return Excess(state.catalogs.away->rbegin()->first, MostOverdraft(state));
}

// Those that have returned pass their room on, but for the boxes that other steps have too.
std::uint64_t PassedOn(const State& state) {
  std::uint64_t bytes = RecalledMetadata(state);
  for (const Generation generation : state.catalogs.recalled) {
    const StagedStep& staged = state.steps.at(generation);
    if (staged.catalog.present() && UsersOfTiling(state, staged) > 1)
      bytes = Excess(bytes, Excess(staged.metadata.whole, staged.metadata.puts));
  }
  return bytes;
}

std::uint64_t RecallLoanLacking(const State& state) {
  const std::uint64_t wanted = std::min(LoanOfLargestAway(state), state.lendable_bytes);
  if (wanted <= state.recall_loan_bytes) return 0;
  return Excess(wanted, state.recall_loan_bytes + PassedOn(state));
}

// From the steps' loan.
void SetAside(State& state, std::uint64_t bytes) {
  state.loan_bytes -= bytes;
  state.recall_loan_bytes += bytes;
}

void SetAsideIdleLoan(State& state) {
  const std::uint64_t idle =
      Excess(MetadataBudget(state), state.metadata_bytes + state.promised_metadata);
  SetAside(state, std::min({idle, state.loan_bytes, RecallLoanLacking(state)}));
}

// Repair leaves a quarter of the budget to the steps that are put meanwhile.
bool BorrowForCatalogs(State& state, CatalogUse use, std::uint64_t more, std::uint64_t most_loan) {
  const std::uint64_t total = state.metadata_bytes + state.promised_metadata + more;
  const std::uint64_t over =
      Excess(use == CatalogUse::kRepair ? total / 3 * 4 : total, MetadataBudget(state));
  return over == 0 || (state.loan_bytes + over <= most_loan && BorrowSpare(state, over, 0));
}

}  // namespace

void KeepRecallLoan(State& state) {
  if (state.recall_loan_bytes > LoanOfLargestAway(state)) {
    state.recall_loan_bytes = LoanOfLargestAway(state);
    TellNodesOfLoans(state);
  }
  if (RecallLoanLacking(state) == 0) return;
  // Steps that are filling may need more than they are promised.
  if (state.promised_bytes == 0) SetAsideIdleLoan(state);
  const std::uint64_t lacking = RecallLoanLacking(state);
  if (lacking == 0 || BorrowSpare(state, lacking, 0)) return SetAside(state, lacking);
  do {
    SetAsideIdleLoan(state);
  } while (RecallLoanLacking(state) > 0 && ForgetUnawaited(state, 0));
}

bool MakeRoomToRecall(State& state, const StagedStep& staged, CatalogUse use) {
  const Stream& stream = state.streams.at(staged.stream);
  const std::uint64_t whole = staged.metadata.whole;
  const auto over = [&] {
    return Excess(state.metadata_bytes + state.promised_metadata + whole, MetadataBudget(state));
  };
  if (const std::uint64_t others = RecalledMetadata(state, use); others > 0) {
    if (use == CatalogUse::kCall) {
      return BorrowForCatalogs(state, use, whole,
                               IsNeeded(state, stream, staged.step) ? state.lendable_bytes : 0);
    }
    // One catalog's return, repair and writing overlap with another's.
    return others + whole <= kMostRecalledForRepair &&
           BorrowForCatalogs(state, use, whole, state.lendable_bytes / 8);
  }
  const auto lacking = [&] { return Excess(over(), state.recall_loan_bytes); };
  while (lacking() > 0 && (ForgetUnawaited(state, 0) || Borrow(state, lacking(), 0))) {
  }
  // An earlier release kept no recall loan, so others may have to make way.
  const std::uint64_t unpaid =
      Excess(std::min(lacking(), Excess(whole, state.recall_loan_bytes)), MostOverdraft(state));
  const bool fits = unpaid == 0 || (state.catalogs.recalled.empty() &&
                                    BorrowFor(state, stream, staged.step, unpaid));
  if (!fits && !state.catalogs.recalled.empty()) return false;
  const std::uint64_t taken = over() - lacking();
  state.recall_loan_bytes -= taken;
  state.loan_bytes += taken;
  return true;
}

bool MakeRoomToStay(State& state, CatalogUse use) {
  return BorrowForCatalogs(state, use, 0, state.lendable_bytes);
}

}  // namespace sluice::core
