#include "layer/kept.h"

#include <sys/stat.h>

#include <fstream>
#include <ranges>

namespace sluice::netcdf {
namespace {

constexpr std::uint64_t kMostDigestedBytes = kGiB;
constexpr std::size_t kMostDigestedFiles = 256;
constexpr std::uint64_t kNanoseconds = 1'000'000'000;
// Another rank's last write may reach the file's server after this one's close.
constexpr std::uint64_t kLateWriteNanoseconds = 10 * kNanoseconds;

Digest DigestOfEnds(const fs::path& path) {
  std::ifstream file(path, std::ios::ate);
  const std::streamoff length = std::max<std::streamoff>(file.tellg(), 0);
  const std::streamoff end = std::min<std::streamoff>(length, 256 * kKiB);
  std::string ends(static_cast<std::size_t>(2 * end), '\0');
  file.seekg(0).read(ends.data(), end).seekg(length - end).read(&ends[ends.size() / 2], end);
  ends += std::to_string(length);
  return DigestOf(std::as_bytes(std::span(ends)));
}

Digest DigestOfAll(const fs::path& path) {
  std::ifstream file(path);
  std::string block(kMiB, '\0');
  std::array<Digest, 2> chain{};
  while (file.read(block.data(), std::ssize(block)) || file.gcount() > 0) {
    chain[1] = DigestOf(std::as_bytes(std::span(block).first(file.gcount())));
    chain[0] = DigestOf(std::as_bytes(std::span(chain)));
  }
  return chain[0];
}

// A deleted file's number is soon used again.
Digest InodeOf(const fs::path& path) {
  struct statx found {};
  ::statx(AT_FDCWD, path.c_str(), 0, STATX_INO | STATX_BTIME, &found);
  const bool has_birth = (found.stx_mask & STATX_BTIME) != 0;
  return {found.stx_ino, has_birth ? HashOf(found.stx_btime.tv_sec, found.stx_btime.tv_nsec) : 0};
}

std::uint64_t ModifiedAt(const fs::path& path) {
  struct stat found {};
  ::stat(path.c_str(), &found);
  return found.st_mtim.tv_sec * kNanoseconds + found.st_mtim.tv_nsec;
}

}  // namespace

void NoteKeptFileOpen(Stub& stub) {
  stub.contents = stub.all_contents = {};
  stub.modified_at = 0;
  stub.inode = InodeOf(stub.path);
}

void NoteKeptFileClosed(Stub& stub) {
  stub.contents = DigestOfEnds(stub.path);
  stub.modified_at = ModifiedAt(stub.path);
}

Status CheckKeptFile(const Stub& stub) {
  const std::uint64_t modified_at = ModifiedAt(stub.path);
  const bool is_touched = stub.modified_at != 0 && modified_at != stub.modified_at;
  const bool is_digested = stub.all_contents != Digest();
  if ((stub.contents != Digest() ? DigestOfEnds(stub.path) != stub.contents
                                 : InodeOf(stub.path) != stub.inode) ||
      (is_touched && is_digested && DigestOfAll(stub.path) != stub.all_contents)) {
    return Fail(Code::kConflict,
                "it was replaced or changed outside Sluice, so it no longer stands for the stream "
                "{}. Put the old file back, or have the program create a new one",
                Quoted(stub.stream));
  }
  if (!is_touched || is_digested || modified_at - stub.modified_at < kLateWriteNanoseconds)
    return {};
  return Fail(Code::kConflict,
              "it was touched or changed outside Sluice, so it may no longer stand for the stream "
              "{}. If its contents are as they were, say so with: touch -d @{}.{:09} {}",
              Quoted(stub.stream), stub.modified_at / kNanoseconds, stub.modified_at % kNanoseconds,
              ShellWord(stub.path));
}

void KeptFiles::NoteClosed(const fs::path& stub) {
  std::erase(stubs_, stub);
  if (stubs_.size() == kMostDigestedFiles) stubs_.erase(stubs_.begin());
  stubs_.push_back(stub);
}

void KeptFiles::DigestAll() {
  std::uint64_t left = kMostDigestedBytes;
  for (const fs::path& path : stubs_ | std::views::reverse) {
    Result<Stub> stub = ReadStub(path);
    if (!stub) continue;
    std::error_code error;
    const std::uint64_t bytes = fs::file_size(stub->path, error);
    if (error || bytes > left || ModifiedAt(stub->path) != stub->modified_at) continue;
    left -= bytes;
    const Digest digest = DigestOfAll(stub->path);
    // Otherwise its time still tells.
    std::ignore = StubFile::Open(path, *stub).and_then([&](StubFile file) {
      return file.Change([&](Stub& held) {
        if (held.modified_at == stub->modified_at) held.all_contents = digest;
      });
    });
  }
  stubs_.clear();
}

}  // namespace sluice::netcdf
