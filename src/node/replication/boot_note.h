// Keeps a log that a reboot may have cut short from passing for a whole one.
//
// Appends to the log are never synced. In a memory file system a reboot takes the whole log, but in
// a `--memory-dir` on a disk it takes only the last entries, and acknowledged calls would be lost
// unnoticed. So a note beside the log names the boot that is writing it. A container may get a new
// boot id at each start, so the note also names the very folder, as no copy of it would be named.
#pragma once

#include <filesystem>

#include "io/directory.h"

namespace sluice::node {

inline constexpr const char* kBootNoteName = "boot";

// Differs between machines, and between the boots of one.
[[nodiscard]] Result<std::string> BootId();

// Before either is read. Removes a log that an earlier boot did not finish with, unless it has been
// in memory ever since. Likewise an arena on a disk, where a new record's header may have been
// written, and an old one's body be left. `log_path` leads to `log_folder`.
[[nodiscard]] Status NoteBoot(io::Directory& log_folder, const std::filesystem::path& log_path,
                              const std::filesystem::path& arena);
// After the last append, and a sync of the arena. Syncs the log, which may then outlive a reboot.
void NoteCleanStop(io::Directory& log_folder);

}  // namespace sluice::node
