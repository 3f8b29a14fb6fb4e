#include "archive/folder_lock.h"

#include <fcntl.h>
#include <sys/file.h>

#include "base/text.h"
#include "launch/readiness.h"
#include "launch/turn.h"
#include "wire/settings_file.h"

namespace sluice::archive {

Result<FolderLock> LockFolder(const std::filesystem::path& folder,
                              const std::filesystem::path& file, Timeout timeout) {
  FolderLock lock{.turn = {},
                  .file = io::Descriptor(::open(file.c_str(), O_RDWR | O_CREAT | O_CLOEXEC, 0666))};
  if (!lock.file) return Fail(wire::FileError("open", file, errno));
  const auto lock_file = [&](io::Descriptor turn) -> Status {
    // A file system with no locks leaves only the turn, as does one whose locks stay within a host.
    if (::flock(lock.file.get(), LOCK_EX | LOCK_NB) == 0 || errno == ENOSYS) {
      lock.turn = std::move(turn);
      return {};
    }
    if (errno == EWOULDBLOCK) {
      return Fail(Code::kUnavailable, "a sluice command on another host is still at work in {}",
                  Quoted(folder.native()));
    }
    return Fail(Code::kSystem, "{}. Choose a file system that is mounted with locks",
                wire::FileError("lock", file, errno).message);
  };
  const auto attempt = [&] { return launch::TakeTurn(folder, 0s).and_then(lock_file); };
  return launch::Retry(timeout, attempt).map([&] { return std::move(lock); });
}

}  // namespace sluice::archive
