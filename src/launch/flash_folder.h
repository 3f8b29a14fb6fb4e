// A node's flash folder, of which a start finds one, several or none.
//
// Each has a random name, so no other can pass for it. A node joins all of its own that it finds
// into one. It makes a new one only while the device of the last is mounted. One that it does not
// find is missing, which proves no fragment lost.
#pragma once

#include <filesystem>
#include <memory>

#include "launch/guarded_directory.h"
#include "launch/safeguard.h"

namespace sluice::launch {

// Brings the spill files of all the node's folders into one in `place`, and has `record` name that.
// If there is none, it makes one, unless the device is not mounted. kDiscard gives
// up what is missing, the device too.
[[nodiscard]] Status GatherFlash(NodeRecord& record, const std::filesystem::path& place,
                                 Unreleased unreleased);

// If the recorded folder is not there, every call fails.
[[nodiscard]] Result<std::unique_ptr<GuardedDirectory>> OpenFlashFolder(const NodeRecord& record);

}  // namespace sluice::launch
