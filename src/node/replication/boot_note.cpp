#include "node/replication/boot_note.h"

#include <spdlog/spdlog.h>

#include <algorithm>

#include "consensus/log_file.h"
#include "io/files.h"
#include "wire/settings_file.h"

namespace sluice::node {

Result<std::string> BootId() { return wire::ReadText("/proc/sys/kernel/random/boot_id"); }

Status NoteBoot(io::Directory& log_folder, const std::filesystem::path& arena) {
  const Result<std::string> boot = BootId();
  if (!boot) return Fail(Code::kSystem, "{}", boot.error().message);
  const ByteView present = std::as_bytes(std::span(*boot));
  Bytes noted(present.size());
  Status read = log_folder.Read(kBootNoteName, 0, noted);
  if (!read && read.error().code != Code::kDataLost) return read;
  if (read && std::ranges::equal(noted, present)) return {};
  if (read) {
    spdlog::warn("the host rebooted while this node ran, so its log may lack its last entries");
    for (const char* name : {consensus::LogFile::kName, consensus::LogFile::kOverflowMarkName}) {
      if (Status removed = log_folder.Remove(name); !removed) return removed;
    }
    std::error_code error;
    if (!io::IsInMemory(arena)) std::filesystem::remove(arena, error);
    if (error) return Fail(wire::FileError("remove", arena, error.value()));
  }
  return log_folder.Write(kBootNoteName, present);
}

void NoteCleanStop(io::Directory& log_folder) {
  if (log_folder.Sync(consensus::LogFile::kName)) std::ignore = log_folder.Remove(kBootNoteName);
}

}  // namespace sluice::node
