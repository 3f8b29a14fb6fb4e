// Combining a batch's commits, which halves what a step of many ranks adds to the log.
#pragma once

#include <vector>

#include "migration/v2/protocol/commands.h"

namespace sluice::migration::v2 {

// The same commands in the same order, with each run of like commits as one CombinedCommits.
[[nodiscard]] std::vector<Command> Combine(std::vector<Command> commands);

// The command that one of its puts was. Safe on any input.
[[nodiscard]] StreamCommand Separate(const CombinedCommits& combined, CombinedCommits::Put put);

}  // namespace sluice::migration::v2
