// A node's flash, which may be missing at its start, and may lose its name later.
#pragma once

#include <filesystem>
#include <functional>
#include <future>
#include <memory>
#include <optional>
#include <string>

#include "io/directory.h"
#include "sluice/cluster_status.h"

namespace sluice::launch {

// Creates a folder under another name, and returns it once that is in the node's record. If the
// store has yet to list one, it may be an earlier folder of the node's instead, with its files.
using RenameFlash = std::function<Result<std::filesystem::path>(bool unlisted)>;

// Whom to ask whether a missing folder still matters.
struct AwaitedFlash {
  std::filesystem::path cluster_file;
  std::string cluster_id;
  std::shared_future<ClusterStatus> at_join;  // Later steps cannot be in the missing folder.
};

// If it is `awaited`, nothing is created: every call fails, which proves no file lost, until the
// folder is back, or no step from before this start needs it. `rename` is for then, and for when
// it has been deleted, and another user has taken its name, or a mount has covered it.
[[nodiscard]] Result<std::unique_ptr<io::Directory>> OpenFlashFolder(
    std::filesystem::path path, const std::optional<AwaitedFlash>& awaited, RenameFlash rename);

}  // namespace sluice::launch
