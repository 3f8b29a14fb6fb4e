#include "core/budget/backlog_loan.h"

#include <algorithm>
#include <utility>

#include "core/budget/loan.h"
#include "core/budget/pools.h"
#include "core/records/metadata.h"

namespace sluice::core {
namespace {

// About sixty puts.
constexpr std::uint64_t kLeastCatalogGain = 16 * kKiB;
// A snapshot travels as one message, of at most 2 GiB.
constexpr std::uint64_t kMostReplicatedOnLoan = kSnapshotCopies * kGiB;

}  // namespace

std::uint64_t UsersOfTiling(const State& state, const StagedStep& staged) {
  const TilingId id = staged.contents.tiling;
  return state.tilings.at(id).references -
         (state.declarations.at(staged.declared).tiling == id ? 1 : 0);
}

std::uint64_t GainFromLeaving(const State& state, const StagedStep& staged) {
  if (staged.metadata.whole < kLeastCatalogGain) return 0;
  const auto& declaration = state.declarations.at(staged.declared);
  const SharedTiling& tiling = state.tilings.at(staged.contents.tiling);
  const std::uint64_t gain = staged.metadata.puts - staged.metadata.index +
                             tiling.metadata_bytes / UsersOfTiling(state, staged) +
                             declaration.metadata_bytes / declaration.references;
  // Its pages hold what it shares with other steps too.
  const std::uint64_t most_bytes =
      (staged.metadata.whole - staged.metadata.index) / (kSnapshotCopies + 1);
  return gain >= kLeastCatalogGain + PagesMetadata(state, most_bytes) ? gain : 0;
}

void ReckonSettled(State& state, StagedStep& staged) {
  const bool settled = staged.complete() && staged.freed_as == 0 &&
                       (!staged.catalog.present() || GainFromLeaving(state, staged) == 0);
  if (settled != staged.settled()) CountPooledAsSettled(state, staged, settled);
  std::set<Step>& unsettled = state.streams.at(staged.stream).steps.unsettled.value;
  if (settled || staged.freed_as != 0) {
    unsettled.erase(staged.step);
  } else {
    unsettled.insert(staged.step);
  }
  const std::uint64_t bytes = settled ? staged.metadata.own + staged.metadata.puts : 0;
  Check(staged.metadata.settled <= state.settled_metadata, "each settled step is in their sum");
  state.settled_metadata += bytes - std::exchange(staged.metadata.settled, bytes);
  RepayBacklogLoan(state);
}

// Unfinished steps may still hold what they shared with the backlog. If the budget has no room for
// that, the steps' loan takes it over.
void RepayBacklogLoan(State& state) {
  const std::uint64_t repaid = Excess(state.backlog_loan_bytes, state.settled_metadata);
  if (repaid == 0) return;
  SetBacklogLoan(state, state.settled_metadata);
  SetLoan(state,
          state.loan_bytes + std::min(repaid, Excess(state.metadata_bytes, MetadataBudget(state))));
}

// A backlog whose steps are not numbered in ones must stop at half of the budget, so it borrows
// before that. It does so in lumps, since each makes every node give up pages.
std::uint64_t BacklogLoanWanted(const State& state) {
  const std::uint64_t lent = state.backlog_loan_bytes;
  if (state.metadata_bytes + state.promised_metadata <= OwnBudget(state) / 4 ||
      state.settled_metadata - lent <= OwnBudget(state) / 32 ||
      state.replicated_bytes() > kMostReplicatedOnLoan) {
    return lent;
  }
  return std::min(state.settled_metadata, lent + LeftToLend(state));
}

void SetBacklogLoan(State& state, std::uint64_t bytes) {
  if (bytes == state.backlog_loan_bytes) return;
  state.metadata_bytes += std::exchange(state.backlog_loan_bytes, bytes) - bytes;
  TellNodesOfLoans(state);
}

}  // namespace sluice::core
