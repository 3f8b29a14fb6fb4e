// Keeps apart the processes that write to one folder, which may be on several hosts.
#pragma once

#include <filesystem>

#include "base/basics.h"
#include "io/descriptor.h"
#include "sluice/model.h"

namespace sluice::archive {

struct FolderLock {
  io::Descriptor turn;  // As in launch/turn.h. A lock on a folder never leaves its host.
  io::Descriptor file;
};

// `file` is made if it is missing. kUnavailable if another process has the lock for all of
// `timeout`.
[[nodiscard]] Result<FolderLock> LockFolder(const std::filesystem::path& folder,
                                            const std::filesystem::path& file, Timeout timeout);

}  // namespace sluice::archive
