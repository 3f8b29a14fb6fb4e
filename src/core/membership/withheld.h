// Steps on flash that a salvage can neither vouch for nor prove useless.
//
// With more disks lost than are covered, the lost entries may have ended any step. But those disks
// may only be unmounted or misnamed. So such steps stay in the ledger, and their fragments in the
// stores, but no reader gets them. A disk that returns brings those that the ledger never knew
// (brought.h), and says which of them it saw end. Once no more disks are missing than are covered,
// the rest can be read again. A rewind gives them up.
#pragma once

#include <set>

#include "core/state.h"

namespace sluice::core {

// Whether none of them has a disk that could return, since release 0.1.0 kept no ledger there.
[[nodiscard]] bool HadNoDisks(const Overview& state, const std::set<NodeId>& nodes);
// For a node that is about to be given another disk. If that only stands in for one that is
// mislaid, and the node then has the old one again, its folder has been put back.
void NoteNewDisk(const State& state, Node& node);
// By this copy, once the `forgetful` nodes have failed to show the disks that it knows.
[[nodiscard]] Unheard UnheardOf(const State& copy, const std::set<NodeId>& forgetful);
// For a salvage that goes on from this copy, and has heard these disks.
[[nodiscard]] MissingDisks MissedBy(const State& copy, const DiskIds& disks);
// For one that begins at the state's index, and has marked the streams whose steps it withholds.
void AwaitDisks(State& state, const std::optional<MissingDisks>& missing);
// Those that another copy's record of the same step has, and this one lacks.
[[nodiscard]] std::vector<Vouch::Released> ReleasesOnlyIn(const Buffer& other,
                                                          const Buffer& buffer);
[[nodiscard]] Status Apply(State& state, const Vouch& vouch);

// They stay out of the freed steps, so that they read as lost.
void DropAsLost(State& state, Stream& stream, const std::vector<Step>& steps);
// For a stream that is being rewound.
void GiveUpWithheld(State& state, Stream& stream);
// For a reader of one of the stream's live steps.
[[nodiscard]] Error WhyWithheld(const State& state, const Stream& stream, const Buffer& buffer);

}  // namespace sluice::core
