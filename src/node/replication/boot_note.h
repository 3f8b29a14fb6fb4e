// Keeps a log that a reboot may have cut short from passing for a whole one.
//
// Appends to the log are never synced. In a memory file system a reboot takes the whole log, but in
// a `--memory-dir` on a disk it takes only the last entries, and acknowledged calls would be lost
// unnoticed. So a note beside the log names the boot that is writing it.
#pragma once

#include <filesystem>

#include "io/directory.h"

namespace sluice::node {

inline constexpr const char* kBootNoteName = "boot";

// Differs between machines, and between the boots of one.
[[nodiscard]] Result<std::string> BootId();

// Before either is read. Removes a log that an earlier boot did not finish with. Likewise an arena
// on a disk, where a new record's header may have been written, and an old one's body be left.
[[nodiscard]] Status NoteBoot(io::Directory& log_folder, const std::filesystem::path& arena);
// After the last append, and a sync of the arena. Syncs the log, which may then outlive a reboot.
void NoteCleanStop(io::Directory& log_folder);

}  // namespace sluice::node
