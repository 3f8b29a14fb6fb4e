// What another command may learn of an archive, without changing its folder.
#pragma once

#include "dataset/shown.h"

namespace sluice::archive {

// For a folder that has no such record, since release 0.5.0 or an earlier one wrote it.
[[nodiscard]] Result<dataset::Shown> DescribeOldArchive(const std::filesystem::path& folder);

// An archive touches this twice a second while it runs.
[[nodiscard]] std::filesystem::path LockFileOf(const std::filesystem::path& folder);
// This exists from when an archive has shown the last row of a stream that has ended, until the
// next one starts.
[[nodiscard]] std::filesystem::path EndFileOf(const std::filesystem::path& folder);

}  // namespace sluice::archive
