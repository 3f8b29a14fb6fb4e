// Whether this ledger is the one that a client has seen, or was put back to an earlier moment.
//
// Nodes that are restored from copies of their folders go on from there, with the same era and the
// same indices as the history that they lack. So each leader names its reign at random, every reply
// says how far the present reign has got, and a client shows that landmark to its next gateway.
#pragma once

#include "migration/v2/core/state.h"

namespace sluice::migration::v2 {

[[nodiscard]] Status Apply(State& state, const BeginReign& begin);
[[nodiscard]] Status Apply(State& state, const Attest& attest);
// After each entry that has commands.
void ExtendReign(Overview& state);
// Before a salvage moves the index.
void CutReignShort(Overview& state);

[[nodiscard]] Landmark LandmarkOf(const Overview& state);
// Whether it has all that it had there, apart from what a salvage has since put in doubt.
[[nodiscard]] bool HasPassed(const Overview& state, const Landmark& landmark);

}  // namespace sluice::migration::v2
