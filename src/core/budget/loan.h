// Memory that the ledger borrows from the arenas, when a step needs more than its own share.
//
// Every node lends the same amount, and admission counts it as memory in use. The loan is set anew
// whenever a step is admitted, and grows in between if a step is cut more finely than was foreseen.
// Dormant streams have a loan of their own, which only an operator ends. Backlogs have another:
// see backlog_loan.h. So do catalogs that are away: see catalogs/recall_room.h.
#pragma once

#include <algorithm>

#include "core/records/state.h"

namespace sluice::core {

// How far a class of the stream's steps may fill the ledger, in 64ths of the budget. What other
// streams have borrowed is neither part of that, nor counts against it.
[[nodiscard]] std::uint64_t LimitFor(const State& state, const Stream& stream, std::uint64_t parts);
// The loan with which the step's backlog could take the ledger to `total`.
[[nodiscard]] std::uint64_t LoanForBacklog(const State& state, const Stream& stream, Step step,
                                           std::uint64_t total);
// Whether the step leaves half of the budget to an earlier one that may yet turn up.
[[nodiscard]] bool LeavesHalf(const State& state, const Stream& stream, Step step);
// Whether it may use all of the budget: it is needed, and no earlier step is yet to be finished.
[[nodiscard]] bool ComesFirst(const State& state, const Stream& stream, Step step);
// By how much the loans that hold records may still grow, for a backlog.
[[nodiscard]] std::uint64_t LeftToLend(const State& state);
// Any needed step may. So may two of each stream, such as the one that is read next and one to fill
// meanwhile. Monitors' steps do not count, nor settled ones that have their own loan, nor those
// that readers have open, whose catalogs cannot leave.
[[nodiscard]] bool MayBorrow(const State& state, const Stream& stream, Step step);
// The most that could be lent in an empty cluster that must hold `need` bytes of fragments too.
[[nodiscard]] std::uint64_t MostLoan(const State& state, std::int64_t need);
// The loan with which the ledger should have room to fill this step, whose fragments take `need`.
// It first forgets what it can do without.
[[nodiscard]] std::uint64_t LoanToFill(State& state, const StagedStep& staged, std::int64_t need);
void SetLoan(State& state, std::uint64_t bytes);
// After a change to any of the loans.
void TellNodesOfLoans(State& state);
// Whether each node has the memory that it is to lend.
[[nodiscard]] bool LoanIsCovered(const State& state);
// Whether something waits that a larger loan might let go on.
[[nodiscard]] bool WantsLargerLoan(const State& state);
// Raises the loan by `bytes` or somewhat more, if so much is free. Whether it did.
[[nodiscard]] bool Borrow(State& state, std::uint64_t bytes, std::int64_t need);
// The same, but it leaves what repair and the streams' next steps need.
[[nodiscard]] bool BorrowSpare(State& state, std::uint64_t bytes, std::int64_t need);
// The same for a step, which need not be declared. If it is needed, other steps make way for it.
// If not, it leaves the other streams their windows.
[[nodiscard]] bool BorrowFor(State& state, const Stream& stream, Step step, std::uint64_t bytes);
// For steps that wait: gives back what only freed steps hold, or nothing does. Whether there was
// any.
[[nodiscard]] bool RepayIdleLoan(State& state);

[[nodiscard]] std::uint64_t LendableBy(const NodeInfo& node);
// Before a node joins, which lowers the budget if it is smaller than the others. Sets the loan so
// that the records still fit, with those that are foreseen, or refuses the node with kTooLarge.
[[nodiscard]] Status FitLedgerTo(State& state, const NodeInfo& joining);

// An eighth of the smallest arena.
[[nodiscard]] std::uint64_t MostDormantLoan(const State& state);
// Does nothing if that is a rise, and so much is not free.
void TrySetDormantLoan(State& state, std::uint64_t bytes);

}  // namespace sluice::core
