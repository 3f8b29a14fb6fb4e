// Joins two folders of one node's spill files, while the node has neither open. No file is
// replaced, and both calls may be interrupted and repeated.
#pragma once

#include <filesystem>

#include "base/basics.h"
#include "protocol/terms.h"

namespace sluice::launch {

// Both bring the histories that the folder names. The caller then removes `from`, which may still
// have them.
[[nodiscard]] Status MoveSpillFiles(const std::filesystem::path& from,
                                    const std::filesystem::path& into);
[[nodiscard]] Status CopySpillFiles(const std::filesystem::path& from,
                                    const std::filesystem::path& into);

// Fails unless the device of `place`, which need not exist yet, could take a copy of the files in
// `from` that `into` lacks.
[[nodiscard]] Status CheckRoomForCopy(const std::filesystem::path& from,
                                      const std::filesystem::path& into,
                                      std::filesystem::path place);

[[nodiscard]] bool HasSpillFileMarked(const std::filesystem::path& folder, std::uint64_t mark);
[[nodiscard]] Generation NewestSpilled(const std::filesystem::path& folder);
// 0 if the folder cannot be listed.
[[nodiscard]] std::size_t CountSpillFiles(const std::filesystem::path& folder);

}  // namespace sluice::launch
