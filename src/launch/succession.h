// What a starting node takes over from its earlier processes, or from the run that it replaces.
// A refusal leaves all files as they were.
#pragma once

#include <optional>

#include "launch/node_process.h"

namespace sluice::launch {

struct Inheritance {
  NodeRecord record;          // With the data folders where they are now.
  bool replaces_run = false;  // The node's folder is another run's, until its own is founded.
};

// For a node that has claimed `folder`. `cluster` is empty if its run has yet to be founded.
[[nodiscard]] Result<Inheritance> Inherit(const NodeOptions& options, const NodeFolder& folder,
                                          const std::optional<wire::ClusterFile>& cluster);

// Instead, before it claims that. Empty unless the folder is on a device that is not mounted.
[[nodiscard]] std::optional<Result<Inheritance>> InheritIfUnmounted(
    const NodeOptions& options, const NodeFolder& folder,
    const std::optional<wire::ClusterFile>& cluster);

// Refuses a node that last ran on another machine, if steps may need the memory that it has there.
[[nodiscard]] Status CheckMayMoveHere(const NodeFolder& folder);

}  // namespace sluice::launch
