// Taking a step's catalog out of its Buffer, and putting it back.
#pragma once

#include "core/state.h"

namespace sluice::core {

// The same bytes on every replica, whichever tiling the step uses, until a fragment moves.
[[nodiscard]] Bytes EncodeCatalog(const Buffer& buffer);
// Adds a few milliseconds' worth of puts to the summary. Returns whether it now covers them all.
[[nodiscard]] bool SummariseMore(const Overview& state, const Buffer& buffer,
                                 PlacementSummary& summary);

// These two keep the ledger's pools and its count of memory in step.
void DropCatalog(State& state, Buffer& buffer);
void RestoreCatalog(State& state, Buffer& buffer, ByteView encoded);

}  // namespace sluice::core
