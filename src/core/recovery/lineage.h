// Whether this ledger is the one that a client has seen, or was put back to an earlier moment.
//
// Nodes that are restored from copies of their folders go on from there, with the same era and the
// same indices as the history that they lack. So each leader names its reign at random, every reply
// says how far the present reign has got, and a client shows that landmark to its next gateway.
// So does a node that has been away.
//
// A ledger that lacks part of the cluster's history may lack whole streams too. Nothing tells those
// from new ones, so until `sluice forget`, each stream that it does not know is in doubt below the
// step with which its writers begin.
#pragma once

#include "core/records/state.h"

namespace sluice::core {

[[nodiscard]] Status Apply(State& state, const BeginReign& begin);
[[nodiscard]] Status Apply(State& state, const Attest& attest);
[[nodiscard]] Status Apply(State& state, const MeetFounding& meeting);
// For a ledger that turns out never to have been there.
[[nodiscard]] Era EraAfter(const Overview& state, const Landmark& seen);
// After each entry that has commands.
void ExtendReign(Overview& state);
// Before a salvage moves the index.
void CutReignShort(Overview& state);

[[nodiscard]] Landmark LandmarkOf(const Overview& state);
// The last entry that it knows to be on disk. No salvage that the disks vouch for cuts that off.
[[nodiscard]] Landmark LandmarkOnDisk(const Overview& state);
// Whether it has all that it had there, apart from what a salvage has since put in doubt.
[[nodiscard]] bool HasPassed(const Overview& state, const Landmark& landmark);

}  // namespace sluice::core
