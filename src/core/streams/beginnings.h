// What came before the first step that the ledger sees of a stream, if it may lack streams.
//
// The steps between where the stream began and where its writers do are in doubt. If they do not
// say where it began, that is step 0: a new stream may then be doubted, but no loss is silent.
#pragma once

#include "core/records/state.h"

namespace sluice::core {

// A writer says where the stream began. The lowest that any has said stands.
void NoteFirstStep(Stream& stream, std::optional<Step> first);

// For a step that is about to be declared, or with none, a stream that is closed.
void NoteBeginning(const State& state, Stream& stream, std::optional<Step> step);
// For a stream that began before the ledger knew that it may lack some.
void DoubtBeginning(Stream& stream);

// Its last rewind was a restore's, and no writer has declared a step since.
[[nodiscard]] bool IsOnlyRestored(const Stream& stream);
// Before a salvage or a rewind hides that a writer went on after the last rewind.
void NoteWhereWritten(Stream& stream);

// A salvage has put it in doubt, and no writer has gone on since.
[[nodiscard]] bool AwaitsWriter(const Stream& stream);
// An import brings its steps before `end`. If it may have had later ones, those are reported as
// lost, unless a writer goes on with the first that it may have had.
void NoteRestoredTo(Stream& stream, Step end);
// The `record` is its own, from the epoch that its loss ended. That may know more than the disks
// did.
void NoteEndedBeforeLoss(Stream& stream, const Stream& record);
// It is known to have had no step from `end` on.
void NoteRestoredWhole(Stream& stream, Step end);

void NoteWriterWentOn(Stream& stream);
// And no writer has gone on since.
[[nodiscard]] bool WasClosedBeforeRestore(const Stream& stream);

}  // namespace sluice::core
