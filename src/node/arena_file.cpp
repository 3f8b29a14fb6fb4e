#include "node/arena_file.h"

#include <fcntl.h>
#include <sys/file.h>
#include <sys/stat.h>
#include <unistd.h>

#include "base/text.h"
#include "io/ownership.h"
#include "wire/settings_file.h"

namespace sluice::node {
namespace {

namespace fs = std::filesystem;

fs::path PathOf(const io::Descriptor& held) {
  return fmt::format("/proc/{}/fd/{}", ::getpid(), held.get());
}

fs::path LockIn(const fs::path& memory_folder) { return memory_folder / "holder.lock"; }

// For an arena whose link leads nowhere.
Result<std::uint64_t> NoneUnlessHeld(const fs::path& memory_folder) {
  const io::Descriptor lock(::open(LockIn(memory_folder).c_str(), O_RDONLY | O_CLOEXEC));
  if (!lock || ::flock(lock.get(), LOCK_SH | LOCK_NB) == 0) return 0;
  return Fail(Code::kConflict,
              "the arena in {} is held by a `sluice discard-on-exit` that cannot be seen from "
              "here: use the PID namespace that it runs in",
              Quoted(memory_folder.native()));
}

bool NamesDeletedArena(const std::string& target, const fs::path& memory_folder) {
  return target.ends_with(ArenaIn(memory_folder.filename()).native() + " (deleted)");
}

// Once a holder has been killed, only the node has the arena open.
io::Descriptor OpenArena(const fs::path& memory_folder, pid_t node) {
  std::error_code gone;
  const fs::path arena = ArenaIn(memory_folder);
  if (ArenaBytes(memory_folder).value_or(0) != 0) {
    return io::Descriptor(::open(arena.c_str(), O_RDWR | O_NOFOLLOW | O_CLOEXEC));
  }
  if (!io::IsOwn(memory_folder) || !fs::is_symlink(arena, gone)) return {};
  for (fs::directory_iterator open(fmt::format("/proc/{}/fd", node), gone); open != end(open);
       open.increment(gone)) {
    if (!NamesDeletedArena(fs::read_symlink(*open, gone), memory_folder)) continue;
    return io::Descriptor(::open(open->path().c_str(), O_RDWR | O_CLOEXEC));
  }
  return {};
}

}  // namespace

fs::path ArenaIn(const fs::path& memory_folder) { return memory_folder / "arena"; }

Result<std::uint64_t> ArenaBytes(const fs::path& memory_folder) {
  if (!io::IsOwn(memory_folder)) return 0;
  const fs::path arena = ArenaIn(memory_folder);
  std::error_code error;
  if (const fs::path holder = fs::read_symlink(arena, error); !error) {
    // The holder's id may have gone to another process since.
    if (!io::IsOwn(holder.parent_path())) return NoneUnlessHeld(memory_folder);
    const std::string held = fs::read_symlink(holder, error);
    if (!error && !NamesDeletedArena(held, memory_folder)) return NoneUnlessHeld(memory_folder);
    if (error == std::errc::no_such_file_or_directory) return NoneUnlessHeld(memory_folder);
  }
  const std::uint64_t bytes = fs::file_size(arena, error);
  if (!error) return bytes;
  if (error == std::errc::no_such_file_or_directory) return 0;
  return Fail(wire::FileError("read", arena, error.value()));
}

bool MayHideArena(const fs::path& memory_folder) {
  if (memory_folder.empty() || io::IsOwn(memory_folder)) return false;
  std::error_code unreadable;
  return fs::symlink_status(ArenaIn(memory_folder), unreadable).type() != fs::file_type::not_found;
}

ArenaPlace PlaceOfArena(const fs::path& memory_folder, int descriptor) {
  struct stat open {};
  struct stat named {};
  if (::fstat(descriptor, &open) != 0) return ArenaPlace::kElsewhere;
  if (::lstat(ArenaIn(memory_folder).c_str(), &named) != 0) {
    return open.st_nlink == 0 ? ArenaPlace::kDeleted : ArenaPlace::kElsewhere;
  }
  const bool same = named.st_dev == open.st_dev && named.st_ino == open.st_ino;
  return same || S_ISLNK(named.st_mode) ? ArenaPlace::kInPlace : ArenaPlace::kElsewhere;
}

Result<HeldArena> HoldArena(const fs::path& memory_folder, pid_t node) {
  const fs::path arena = ArenaIn(memory_folder);
  HeldArena held{OpenArena(memory_folder, node), {}, {}};
  if (!held.arena) return held;
  held.folder = io::Descriptor(::open(memory_folder.c_str(), O_PATH | O_DIRECTORY | O_CLOEXEC));
  held.lock = io::Descriptor(
      ::open(LockIn(memory_folder).c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0600));
  const fs::path link = memory_folder / "arena.link";
  if (held.folder && held.lock && ::flock(held.lock.get(), LOCK_EX | LOCK_NB) == 0) {
    ::unlink(link.c_str());
    const bool linked = ::symlink(PathOf(held.arena).c_str(), link.c_str()) == 0 &&
                        ::rename(link.c_str(), arena.c_str()) == 0;
    if (linked) return held;
  }
  if (errno == ENOENT || errno == EWOULDBLOCK) return HeldArena();
  return Fail(wire::FileError("replace", arena, errno));
}

bool HeldArena::IsWanted() const { return IsArenaOf(PathOf(folder), arena); }

fs::path HolderOfArena(const fs::path& memory_folder) {
  std::error_code none;
  return fs::read_symlink(ArenaIn(memory_folder), none);
}

bool StillHoldsArena(const fs::path& holder, const fs::path& memory_folder) {
  std::error_code ended;
  return NamesDeletedArena(fs::read_symlink(holder, ended), memory_folder);
}

bool IsArenaOf(const fs::path& memory_folder, const io::Descriptor& held) {
  return held && HolderOfArena(memory_folder) == PathOf(held);
}

}  // namespace sluice::node
