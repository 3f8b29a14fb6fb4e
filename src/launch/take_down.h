// Removing nodes' data from this machine. Nothing here deletes an unreleased step unless told to.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "launch/safeguard.h"

namespace sluice::launch {

// Stops the nodes of `cluster_folder` that run on this machine and removes their data. The
// cluster's own files go with its last node. Returns the machines that still have nodes.
//
// If the folder holds no cluster, this goes for the shared memory of any that it once held.
[[nodiscard]] Result<std::vector<std::string>> TakeDown(const std::filesystem::path& cluster_folder,
                                                        Unreleased unreleased);

// Fails if TakeDown would find nothing, and that may be a mistake: the folder cannot be read, its
// cluster is another user's, or one is just below it.
[[nodiscard]] Status CheckNothingIsOverlooked(const std::filesystem::path& cluster_folder);

// Removes the memory in `place` of the dead clusters that `cluster_folder` held before `present`.
// Memory with unreleased steps may belong to a folder that was moved aside.
void ReclaimEarlierClusters(const std::filesystem::path& cluster_folder,
                            const std::filesystem::path& place, std::string_view present,
                            Unreleased unreleased);

// For a node that the ledger has just removed, if it ran on this machine from a folder beside the
// cluster file. Gives its process a moment to exit, so that its id is free on return. One that was
// not running never heard, so its record is told instead, and its data is deleted unless it is
// `needed`. Both are left undone while `up`, `add` or `down` has the turn.
void SeeOff(const std::filesystem::path& cluster_file, NodeId node, bool needed);

}  // namespace sluice::launch
