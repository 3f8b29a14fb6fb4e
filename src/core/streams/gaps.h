// The steps that a stream has lost, and that nothing has replaced.
//
// A Loss is only the last news of them, which a rewind ends and the next loss replaces. A gap
// outlasts both, and moves with the stream. It ends when a step of its number is declared, or with
// a rewind that is no restore's. Consumers are told whenever the stream goes past it.
//
// A salvage may lack the last steps, so the first number that it cannot vouch for is a gap too.
// That one is `doubted`: consumers are told, but no restore fails for lack of it.
#pragma once

#include <string>

#include "core/records/stream.h"

namespace sluice::core {

inline constexpr std::size_t kMostNotesOfLostSteps = 256;

// An import cannot bring the step.
void NoteNotImported(Stream& stream, Step step);
// For a step that is about to be declared. A close is one past the last that there can be.
void PassGaps(Stream& stream, Step next);
// The steps from `lost` on may be gone, and the stream goes on with `next`.
void NoteStepsInDoubt(Stream& stream, Step lost, Step next);

// For a group that subscribes anew from `first` on. The stream's loss may be only the last of
// several.
void TellOfEarlierGaps(Stream& stream, const std::string& group, Step first);

// For a step that is complete. If it was lost and has come back, as from an earlier export, the
// groups that had been done with it may get it again, and so must hear of the loss from there.
void TellOfReturn(Stream& stream, const StagedStep& staged);

// Before its loss is replaced.
void KeepGapsOfLoss(Stream& stream);
// Before its loss is cut off at `first`, though nobody means to replace the steps from there on.
void ReturnBeforeGaps(Stream& stream, Step first);
// Before the rewind changes anything else.
void RewindGaps(Stream& stream, const Rewind& rewind);

}  // namespace sluice::core
