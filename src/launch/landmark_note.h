// The entry that a node notes beside the cluster file, in its note of the founding, when its disk
// has replaced another. Every sound salvage has that entry, and the folder that was replaced lacks
// it.
#pragma once

#include <filesystem>
#include <string>

#include "protocol/history_commands.h"

namespace sluice::launch {

// Empty unless that file can be read, and has one for this cluster.
[[nodiscard]] core::Landmark ReadLandmark(const std::filesystem::path& founded_file,
                                          const std::string& cluster_id);
// Does nothing unless the file speaks of this founding, and can be written.
void NoteLandmark(const std::filesystem::path& founded_file, FoundingId founding,
                  const core::Landmark& landmark);

}  // namespace sluice::launch
