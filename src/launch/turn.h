// Keeps apart the commands that start or remove the nodes of one folder.
#pragma once

#include <filesystem>

#include "base/basics.h"
#include "io/descriptor.h"

namespace sluice::launch {

// A turn lasts until its descriptor is closed. A folder that is missing or cannot be locked has no
// turns, and keeps nobody waiting.

// Waits until no other process has a turn.
// kUnavailable if `timeout` passes first.
[[nodiscard]] Result<io::Descriptor> TakeTurn(const std::filesystem::path& folder,
                                              Duration timeout);
// A turn that others of its kind may have at the same time. It fails rather than wait.
[[nodiscard]] Result<io::Descriptor> ShareTurn(const std::filesystem::path& folder);

}  // namespace sluice::launch
