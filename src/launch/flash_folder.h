// A node's flash, which may be missing at its start, and may lose its name later.
#pragma once

#include <filesystem>
#include <functional>
#include <memory>

#include "io/directory.h"

namespace sluice::launch {

// Creates a folder under another name, and returns it once that is in the node's record.
using RenameFlash = std::function<Result<std::filesystem::path>()>;

// If it is `awaited`, nothing is created: every call fails, which proves no file lost, until the
// folder is back. `rename` is for when it has been deleted, and another user has taken its name.
[[nodiscard]] Result<std::unique_ptr<io::Directory>> OpenFlashFolder(std::filesystem::path path,
                                                                     bool awaited,
                                                                     RenameFlash rename);

}  // namespace sluice::launch
