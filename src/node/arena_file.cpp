#include "node/arena_file.h"

#include <fcntl.h>
#include <unistd.h>

#include "io/ownership.h"
#include "wire/settings_file.h"

namespace sluice::node {
namespace {

namespace fs = std::filesystem;

fs::path PathOf(const io::Descriptor& held) {
  return fmt::format("/proc/{}/fd/{}", ::getpid(), held.get());
}

}  // namespace

fs::path ArenaIn(const fs::path& memory_folder) { return memory_folder / "arena"; }

Result<std::uint64_t> ArenaBytes(const fs::path& memory_folder) {
  if (!io::IsOwn(memory_folder)) return 0;
  const fs::path arena = ArenaIn(memory_folder);
  std::error_code error;
  if (const fs::path holder = fs::read_symlink(arena, error); !error) {
    // The holder's id may have gone to another process since.
    if (!io::IsOwn(holder.parent_path())) return 0;
    const std::string held = fs::read_symlink(holder, error);
    const std::string own = ArenaIn(memory_folder.filename()).native() + " (deleted)";
    if (!error && !held.ends_with(own)) return 0;
  }
  const std::uint64_t bytes = fs::file_size(arena, error);
  if (!error) return bytes;
  if (error == std::errc::no_such_file_or_directory) return 0;
  return Fail(wire::FileError("read", arena, error.value()));
}

Result<io::Descriptor> HoldArena(const fs::path& memory_folder) {
  if (ArenaBytes(memory_folder).value_or(0) == 0) return io::Descriptor();
  const fs::path arena = ArenaIn(memory_folder);
  io::Descriptor held(::open(arena.c_str(), O_RDWR | O_NOFOLLOW | O_CLOEXEC));
  if (!held) return held;
  const fs::path link = memory_folder / "arena.link";
  ::unlink(link.c_str());
  const bool linked = ::symlink(PathOf(held).c_str(), link.c_str()) == 0 &&
                      ::rename(link.c_str(), arena.c_str()) == 0;
  if (linked) return held;
  if (errno == ENOENT) return io::Descriptor();
  return Fail(wire::FileError("replace", arena, errno));
}

bool IsArenaOf(const fs::path& memory_folder, const io::Descriptor& held) {
  std::error_code gone;
  return held && fs::read_symlink(ArenaIn(memory_folder), gone) == PathOf(held);
}

}  // namespace sluice::node
