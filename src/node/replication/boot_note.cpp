#include "node/replication/boot_note.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>
#include <sys/stat.h>
#include <sys/statvfs.h>

#include <algorithm>

#include "consensus/log_file.h"
#include "io/files.h"
#include "wire/settings_file.h"

namespace sluice::node {
namespace {

namespace fs = std::filesystem;

// Empty unless it is in memory. Older kernels give no id or no time of birth for a tmpfs.
std::string IdentityInMemory(const fs::path& folder) {
  struct statvfs system {};
  struct statx file {};
  if (!io::IsInMemory(folder) || ::statvfs(folder.c_str(), &system) != 0 ||
      ::statx(AT_FDCWD, folder.c_str(), 0, STATX_INO | STATX_BTIME, &file) != 0) {
    return "";
  }
  return fmt::format("{:x} {} {}.{:09}\n", system.f_fsid, file.stx_ino, file.stx_btime.tv_sec,
                     file.stx_btime.tv_nsec);
}

Result<bool> NoteHas(io::Directory& log_folder, std::size_t offset, std::string_view text) {
  Bytes noted(text.size());
  const Status read = log_folder.Read(kBootNoteName, offset, noted);
  if (!read && read.error().code != Code::kDataLost) return Fail(read.error());
  return read && std::ranges::equal(noted, std::as_bytes(std::span(text)));
}

Status RemoveWhatMayBeTorn(io::Directory& log_folder, const fs::path& arena) {
  spdlog::warn("the host rebooted while this node ran, so its log may lack its last entries");
  for (const char* name : {consensus::LogFile::kName, consensus::LogFile::kOverflowMarkName}) {
    if (Status removed = log_folder.Remove(name); !removed) return removed;
  }
  std::error_code error;
  if (!io::IsInMemory(arena)) fs::remove(arena, error);
  if (error) return Fail(wire::FileError("remove", arena, error.value()));
  return {};
}

}  // namespace

Result<std::string> BootId() { return wire::ReadText("/proc/sys/kernel/random/boot_id"); }

Status NoteBoot(io::Directory& log_folder, const fs::path& log_path, const fs::path& arena) {
  const Result<std::string> boot = BootId();
  if (!boot) return Fail(Code::kSystem, "{}", boot.error().message);
  const std::string identity = IdentityInMemory(log_path);
  const Result<bool> was_in_use = NoteHas(log_folder, 0, "");
  const Result<bool> same_boot = NoteHas(log_folder, 0, *boot);
  const Result<bool> same_folder = NoteHas(log_folder, boot->size(), identity);
  for (const Result<bool>& read : {was_in_use, same_boot, same_folder}) {
    if (!read) return Fail(read.error());
  }
  if (*same_boot && *same_folder) return {};
  const bool is_whole = *same_boot || (*same_folder && !identity.empty());
  if (*was_in_use && !is_whole) {
    if (Status removed = RemoveWhatMayBeTorn(log_folder, arena); !removed) return removed;
  }
  const std::string note = *boot + identity;
  const Status written = log_folder.Write(kBootNoteName, std::as_bytes(std::span(note)));
  // On a full file system, the last note still stands for this process.
  return is_whole ? Status() : written;
}

void NoteCleanStop(io::Directory& log_folder) {
  if (log_folder.Sync(consensus::LogFile::kName)) std::ignore = log_folder.Remove(kBootNoteName);
}

}  // namespace sluice::node
