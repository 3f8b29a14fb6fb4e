// Whether a salvage has heard enough disks, and going on without them if it has not.
//
// An entry counts as on disk once more failure domains have it than may be lost
// (cluster/disk_copies.h). So a salvage that misses no more than that many meets each such entry,
// and each earlier salvage that has served anyone: there is one history. With more missing, a
// folder that is only unmounted looks like one that is destroyed, so the salvage waits until they
// return or their loss is accepted.
//
// An accepted loss begins another founding, whose indices leap past any that the missing disks can
// have. If one of those returns after all, its copy is merely an old one, and nothing of it counts.
#pragma once

#include <map>
#include <set>

#include "core/records/overview.h"

namespace sluice::core {

// The id of the disk that each node has shown to a salvage.
using DiskIds = std::map<NodeId, std::uint64_t>;

// Whether so few of the living have their disks that another salvage, or the dead, could have gone
// on without those. The disks of the dead then count like any others.
[[nodiscard]] bool MayHaveBeenLeftBehind(const Overview& state, const DiskIds& disks);
// Those whose disk is not the one that the state knows, and may have been counted on.
[[nodiscard]] std::set<NodeId> Forgetful(const Overview& state, const DiskIds& disks);
// Whether the furthest of the nodes' states has every entry that was reported on disk.
[[nodiscard]] bool DisksVouch(const Overview& state, const std::set<NodeId>& forgetful);
// Whether they are in no more domains than may be lost. Each that the state lacks counts as one.
[[nodiscard]] bool ParityCovers(const Overview& state, const std::set<NodeId>& nodes);
// Empty if the disks would vouch after a reboot that costs as many disks as may be lost, with none
// from the dead or the `troubled`.
[[nodiscard]] std::string WhyNoDiskIsSpare(const Overview& state,
                                           const std::set<NodeId>& troubled = {});

struct AcceptedLoss {
  FoundingId founding = 0;    // The new one.
  DiskIds stand_ins{};        // What the nodes without their disks have instead.
  std::set<NodeId> silent{};  // Those of them that have not answered.
};

// These two are for a salvage that begins at the state's index.
// If it counts on the disks of the dead, so may the next, which must then find this one on them.
void AwaitTheDead(Overview& state, const DiskIds& disks);
void GiveUpDisks(Overview& state, const AcceptedLoss& loss);

}  // namespace sluice::core
