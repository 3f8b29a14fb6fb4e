// What a starting node takes over from its earlier processes, or from the run that it replaces.
// Nothing here changes a file, so a refusal leaves all as it was.
#pragma once

#include <optional>

#include "launch/node_process.h"

namespace sluice::launch {

struct Inheritance {
  NodeRecord record;          // With the data folders where they are now.
  bool replaces_run = false;  // The node's folder is another run's, until its own is founded.
  bool awaits_flash = false;  // The recorded flash folder is missing, and steps may need it.
};

// For a node that has claimed `folder`. `cluster` is empty if its run has yet to be founded.
[[nodiscard]] Result<Inheritance> Inherit(const NodeOptions& options, const NodeFolder& folder,
                                          const std::optional<wire::ClusterFile>& cluster);

// Refuses a node that last ran on another machine, if steps may need the memory that it has there.
[[nodiscard]] Status CheckMayMoveHere(const NodeFolder& folder);

}  // namespace sluice::launch
