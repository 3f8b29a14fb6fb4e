// Keeps the ledger within its budget, so that the step that is read next can always be finished.
#pragma once

#include "core/state.h"

namespace sluice::core {

// The most that one step may cost, with all that it refers to and its stream's writers.
[[nodiscard]] std::uint64_t StepMetadataLimit(const State& state);

// Whether a step, which need not be declared yet, may grow so. Refuses with kBackpressure.
[[nodiscard]] Status CheckMetadataRoom(const State& state, const std::string& name,
                                       const Stream& stream, Step step, const Growth& growth);
// Whether a backlog may take on this buffer, whose puts should then seldom have to wait.
[[nodiscard]] bool HasMetadataRoomToFill(const State& state, const Buffer& buffer);
[[nodiscard]] Status MakeRoomForWriter(State& state, const Stream& stream,
                                       const WriterLease& lease);

// Gives up something that the ledger can do without, for the sake of this step. False if it has
// nothing more. No live buffer is freed, and `stream` stays.
bool ShedMetadata(State& state, const Stream& stream, Step step);
// The last resort for a put. Steps of several streams can fill the budget between them, with none
// finished. So one at a time may go on into the part of the ledger's memory that queues share.
[[nodiscard]] bool TryOverdraw(State& state, const Buffer& buffer, const Growth& growth);
// Lets the puts go on of every buffer that was short of metadata, and would not be now.
void RelieveShortages(State& state);

}  // namespace sluice::core
