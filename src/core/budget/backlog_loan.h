// The records that a backlog must keep in the ledger grow with its bytes, so they get memory as
// those do: through a loan of their own. What that covers is no part of `metadata_bytes`.
//
// A complete step is `settled` if its catalog is away, or is too small to be worth sending away.
// The loan never exceeds what settled steps cost, with all that they refer to. Any other complete
// step gets no such loan, since its catalog can leave.
#pragma once

#include "core/records/state.h"

namespace sluice::core {

// How many steps have its boxes, while its catalog is here.
[[nodiscard]] std::uint64_t UsersOfTiling(const State& state, const StagedStep& staged);
// What the ledger would save if the catalog left, or 0 if that is not worth some writes to disk.
[[nodiscard]] std::uint64_t GainFromLeaving(const State& state, const StagedStep& staged);

// After any change to what the step's own records cost, and when it is freed.
void ReckonSettled(State& state, StagedStep& staged);
// After any other fall in `settled_metadata`.
void RepayBacklogLoan(State& state);

[[nodiscard]] std::uint64_t BacklogLoanWanted(const State& state);
void SetBacklogLoan(State& state, std::uint64_t bytes);

}  // namespace sluice::core
