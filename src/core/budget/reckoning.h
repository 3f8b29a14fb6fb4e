// Keeps the ledger's sums in step with one step's record.
#pragma once

#include "core/records/state.h"

namespace sluice::core {

// After any change to the step's reservation, completeness, pins or lists.
void ReckonStep(State& state, StagedStep& staged);
// Enough after a change to its stored bytes alone.
void ReckonPromise(State& state, StagedStep& staged);

// For a freed step whose record is about to go.
void LetGoOfMetadata(State& state, StagedStep& staged);

void ForgetRemembered(State& state, Generation generation);

}  // namespace sluice::core
