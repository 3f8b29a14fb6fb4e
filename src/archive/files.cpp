#include "archive/files.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <atomic>
#include <cstring>

#include "archive/fence.h"
#include "io/descriptor.h"
#include "launch/data_folder.h"
#include "wire/settings_file.h"

namespace sluice::archive {
namespace {

namespace fs = std::filesystem;

// Repeats pread or pwrite until all of `bytes` has moved.
template <class Span, class Move>
bool MoveAll(int file, Span bytes, std::size_t offset, Move move) {
  for (std::size_t done = 0; done < bytes.size();) {
    const ssize_t moved = TEMP_FAILURE_RETRY(
        move(file, bytes.data() + done, bytes.size() - done, static_cast<off_t>(offset + done)));
    if (moved == 0) errno = EIO;
    if (moved <= 0) return false;
    done += moved;
  }
  return true;
}

bool HasSize(int file, std::size_t bytes) {
  return std::cmp_equal(::lseek(file, 0, SEEK_END), bytes);
}

// Reads past the page cache, and leaves nothing in it, since the host's memory is the node's.
bool Holds(const fs::path& path, ByteView contents) {
  const io::Descriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (!file || !HasSize(file.get(), contents.size())) return false;
  ::posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
  Bytes block(std::min<std::size_t>(contents.size(), kMiB));
  for (std::size_t at = 0; at < contents.size(); at += block.size()) {
    const ByteSpan part = ByteSpan(block).first(std::min(block.size(), contents.size() - at));
    if (!ReadAt(file.get(), part, at)) return false;
    if (std::memcmp(part.data(), &contents[at], part.size()) != 0) return false;
  }
  ::posix_fadvise(file.get(), 0, 0, POSIX_FADV_DONTNEED);
  return true;
}

}  // namespace

Status Save(const fs::path& path, ByteView contents) {
  const fs::path draft = DraftOf(path);
  if (Status cleared = Fence::OwnsFiles() ? Remove(draft) : Status(); !cleared) return cleared;
  if (Holds(path, contents)) return {};
  // The draft is never emptied, so that two who save the same contents do not undo each other.
  const io::Descriptor file(::open(draft.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0666));
  if (Status may = file ? Fence::Check() : Status(); !may) return may;
  const bool is_written = file && WriteAt(file.get(), contents, 0) &&
                          ::ftruncate(file.get(), std::ssize(contents)) == 0 &&
                          ::fdatasync(file.get()) == 0;
  if (Status may = is_written ? Fence::Check() : Status(); !may) return may;
  if (!is_written || ::rename(draft.c_str(), path.c_str()) != 0) {
    const Error error = wire::FileError("write", path, errno);
    if (Holds(path, contents)) return {};
    ::unlink(draft.c_str());
    return Fail(error);
  }
  if (Holds(path, contents)) return {};
  return Fail(Code::kSystem, "{} does not read back as it was written", Quoted(path.native()));
}

Status SyncFolder(const fs::path& folder) {
  const io::Descriptor file(::open(folder.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  // Some network file systems make names last by themselves, and refuse the call.
  if (file && (::fsync(file.get()) == 0 || errno == EINVAL)) return {};
  return Fail(wire::FileError("sync", folder, errno));
}

Status CreateLastingFolder(const fs::path& folder) {
  std::error_code error;
  const fs::path above = fs::absolute(folder, error).parent_path();
  const bool is_rooted = error || fs::exists(above, error) || above == above.root_path();
  return (is_rooted ? Status() : CreateLastingFolder(above))
      .and_then([&] { return launch::CreateFolders(folder); })
      .and_then([&] { return SyncFolder(folder / ".."); });
}

Status Remove(const fs::path& path) {
  if (Status may = Fence::Check(); !may) return may;
  std::error_code error;
  fs::path doomed = path;
  if (const fs::path bin = Fence::Bin(); !bin.empty()) {
    static std::atomic<std::uint64_t> moves;
    doomed = bin / std::to_string(++moves);
    if (::rename(path.c_str(), doomed.c_str()) != 0) {
      if (fs::symlink_status(path, error).type() == fs::file_type::not_found) return {};
      // Unless it has a successor, the disk may be full, or the file on another.
      if (Status may = Fence::Check(); !may) return may;
      doomed = path;
    }
  }
  fs::remove_all(doomed, error);
  return error ? Fail(wire::FileError("remove", path, error.value())) : Status();
}

void Touch(const fs::path& path) { ::utimensat(AT_FDCWD, path.c_str(), nullptr, 0); }

std::uint64_t LastTouched(const fs::path& path) {
  // Opening it makes a network file system ask its server.
  const io::Descriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  struct stat about {};
  if (!file || ::fstat(file.get(), &about) != 0) return 0;
  return about.st_mtim.tv_sec * std::nano::den + about.st_mtim.tv_nsec;
}

bool WriteAt(int file, ByteView bytes, std::size_t offset) {
  return MoveAll(file, bytes, offset, ::pwrite);
}

bool ReadAt(int file, ByteSpan into, std::size_t offset) {
  return MoveAll(file, into, offset, ::pread);
}

fs::path DraftOf(const fs::path& path) {
  return path.parent_path() / (".draft-" + path.filename().native());
}

Result<Bytes> LoadAll(const fs::path& path) {
  const io::Descriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (const off_t size = file ? ::lseek(file.get(), 0, SEEK_END) : -1; size >= 0) {
    if (Bytes all(size); ReadAt(file.get(), all, 0)) return all;
  }
  if (errno == ENOENT) return Fail(Code::kDataLost, "{} is missing", Quoted(path.native()));
  return Fail(wire::FileError("read", path, errno));
}

}  // namespace sluice::archive
