// Going on from a state whose last entries may be missing.
//
// Those entries may have released, aborted or rewound any step, so none is kept. Each stream
// remembers where its steps were lost, and takes no more until it is rewound.
#pragma once

#include "core/state.h"

namespace sluice::core {

// Begins the era that starts at `era`.
void Salvage(State& state, std::uint64_t era);
// Its effect on one stream's own record. A dormant stream has it when it is recalled.
void SalvageRecord(Stream& stream, std::uint64_t era);

// A command from an earlier era shows that the stream existed, and had reached that epoch.
void NoteEarlierEpoch(Stream& stream, Epoch epoch, bool unknown);

}  // namespace sluice::core
