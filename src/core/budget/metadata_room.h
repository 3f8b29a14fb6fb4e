// Keeps the ledger within its budget, so that the step that is read next can always be finished.
//
// The budget is three quarters of the ledger's share of memory, plus the loan. Who may use what:
//
//   One step, with its stream's writers  The loan, and three quarters of the rest.
//   A stream's oldest step               All that is left: see also TryOverdraw.
//   A new stream's first step            Until 60/64 are used.
//   Any admitted step                    What it was promised. Below, that counts as used.
//   A stream's first unfinished step     Until 59/64 are used. So may the step after its open ones.
//   A backlog                            Until seven eighths are used, or half if an earlier step
//                                        may still be declared.
//   Steps ahead of an unfinished one     A quarter between them, without the loan. Past that, the
//                                        first may take an eighth, the second a 24th, the third a
//                                        48th, and so on, until 58/64 are used. A stream's second
//                                        step may instead borrow as much as its first.
//
// These fractions leave out what other streams have borrowed: see LimitFor. Where nodes lend, any
// needed step that follows only complete ones counts as its stream's oldest.
#pragma once

#include "core/records/state.h"

namespace sluice::core {

// Far fewer than the ledger's own share can hold. So it is not they that have filled it.
[[nodiscard]] bool StreamsAreFew(const State& state);
// The most that one step may cost, with all that it refers to and its stream's writers.
[[nodiscard]] std::uint64_t StepMetadataLimit(const State& state);
// The same with all that could be borrowed, if the step's fragments take `need`.
[[nodiscard]] std::uint64_t MostStepMetadata(const State& state, std::int64_t need);
// Advice for a step that costs `bytes`, which is more than that.
[[nodiscard]] std::string MemoryThatWouldDo(const State& state, std::uint64_t bytes,
                                            std::int64_t need);

// Whether a step, which need not be declared yet, may grow so. Refuses with kBackpressure, or
// with kTooLarge if waiting would not help.
[[nodiscard]] Status CheckMetadataRoom(const State& state, const std::string& name,
                                       const Stream& stream, Step step, const Growth& growth);
// Whether the step after a backlog would be refused, if it were like the newest.
[[nodiscard]] bool NextStepAwaitsMetadata(const State& state, const std::string& name,
                                          const Stream& stream);
[[nodiscard]] bool NewStreamsAwaitMetadata(const State& state);
// What a step is promised for its puts when it is admitted,
[[nodiscard]] std::uint64_t MetadataToFill(const State& state, const StagedStep& staged);
// and whether a backlog may promise that.
[[nodiscard]] bool HasMetadataRoomToFill(const State& state, const StagedStep& staged);
// For a put that has been recorded. If the step's puts cost more than was foreseen, it keeps more
// for the rest of them, as far as that is free.
void SpendPromise(State& state, const Stream& stream, StagedStep& staged, std::uint64_t added);
// A rank without which the stream's oldest step cannot be finished may pass the budget, as that
// step's puts may.
[[nodiscard]] Status MakeRoomForWriter(State& state, const Stream& stream, Rank rank);
// Pins go before all else, since only reading frees anything. They are counted at over twice what
// they take, so they may pass the budget by the ledger's own share, and then borrow.
[[nodiscard]] Status MakeRoomForPin(State& state, const StagedStep& staged);
// Whether a subscription may add `bytes`. If it is `awaited`, steps cannot be freed without it, so
// it may pass the budget too. It leaves half of what pins may have.
[[nodiscard]] bool MakeRoomForSubscription(State& state, const Stream& stream, std::uint64_t bytes,
                                           bool awaited);
// For a ledger that is past its budget. Whether it no longer is.
[[nodiscard]] bool BorrowForNewStream(State& state);

// Forgets a freed step, or else finished streams other than this one. False if there is nothing to
// forget.
bool ForgetSpare(State& state, const Stream& stream);
// Forgets a freed step other than the last `keep`, unless its stream has late ranks, which may yet
// repeat their puts of it. False if there is none.
bool ForgetUnawaited(State& state, std::size_t keep);
// The last resort, once nothing can be borrowed. Forgets one stream's early pins, or else all but
// the newest of its withdrawn opens. Readers add both while they wait, so no release frees them.
// False if there are none, in any stream or in `only` that one.
bool ForgetOpens(State& state, const Stream* only = nullptr);
// Does one thing that brings the step nearer to having room: it forgets, borrows or prunes. False
// if nothing is left to do. No live step is freed, and `stream` stays.
bool FindMetadataRoom(State& state, const Stream& stream, Step step, const Growth& growth);
// The last resort for a put. Steps of several streams can fill the budget between them, with none
// finished. So one at a time may go on into the part of the ledger's memory that queues share.
[[nodiscard]] bool TryOverdraw(State& state, const StagedStep& staged, const Growth& growth);
// Whether a step or a needed call is short of metadata that it could borrow, if memory were free.
[[nodiscard]] bool AwaitsLoan(const State& state);
// Lets the puts go on of every step that was short of metadata, and would not be now.
void RelieveShortages(State& state);

}  // namespace sluice::core
