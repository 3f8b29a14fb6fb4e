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

// How much of the budget a backlog may use: less if an earlier step may yet turn up.
[[nodiscard]] std::uint64_t BacklogEighths(const Stream& stream, Step step);
// By how much the loans that hold records may still grow, for a backlog.
[[nodiscard]] std::uint64_t LeftToLend(const State& state);
// Only two steps of a stream may: the one that is read next, and one to fill meanwhile. Those whose
// catalogs are away do not count, until the loans together have reached their limit.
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
// Raises the loan by `bytes` or somewhat more, if so much is free. Whether it did.
[[nodiscard]] bool Borrow(State& state, std::uint64_t bytes, std::int64_t need);
// The same, but it leaves what repair and the streams' next steps need.
[[nodiscard]] bool BorrowSpare(State& state, std::uint64_t bytes, std::int64_t need);

[[nodiscard]] std::uint64_t LendableBy(const NodeInfo& node);
// Before a node joins, which lowers the budget if it is smaller than the others. Sets the loan so
// that the records still fit, with those that are foreseen, or refuses the node with kTooLarge.
[[nodiscard]] Status FitLedgerTo(State& state, const NodeInfo& joining);

// An eighth of the smallest arena.
[[nodiscard]] std::uint64_t MostDormantLoan(const State& state);
// Does nothing if that is a rise, and so much is not free.
void TrySetDormantLoan(State& state, std::uint64_t bytes);

}  // namespace sluice::core
