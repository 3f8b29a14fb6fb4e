// The part of a stream's floor that is for its records. A finely cut step borrows for those on
// every node, which may be many times its bytes, and the loan is repaid between its steps.
#pragma once

#include "core/records/state.h"

namespace sluice::core {

// For a step that has just been completed.
void NoteRecords(const State& state, Stream& stream, const StagedStep& staged);

// What the steps of the floor have yet to borrow, on all nodes together, if each has such records.
[[nodiscard]] std::int64_t LoanToCome(const State& state, const Stream& stream,
                                      std::uint64_t records);

// Keeps the state's sum, after any change to the stream.
void CountRecords(State& state, Stream& stream);
// All streams together have no more to come. It takes no walk.
[[nodiscard]] std::int64_t MostLoansToCome(const State& state);

}  // namespace sluice::core
