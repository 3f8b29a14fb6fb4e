// Taking a step's catalog out of its StagedStep, and putting it back.
#pragma once

#include "core/records/state.h"

namespace sluice::core {

// The same bytes on every replica, whichever tiling the step uses, until a fragment moves.
[[nodiscard]] Bytes EncodeCatalog(const StagedStep& staged);
// Adds a few milliseconds' worth of puts to the summary. Returns whether it now covers them all.
[[nodiscard]] bool SummariseMore(const Overview& state, const StagedStep& staged,
                                 PlacementSummary& summary);

// These two keep the ledger's pools and its count of memory in step.
void DropCatalog(State& state, StagedStep& staged);
void RestoreCatalog(State& state, StagedStep& staged, ByteView encoded);

}  // namespace sluice::core
