#include "settings/journal_file.h"

#include <cerrno>
#include <cstring>
#include <fstream>

#include "base/checksum.h"
#include "io/descriptor.h"
#include "sluice/client.h"
#include "wire/settings_file.h"

namespace sluice::netcdf {
namespace {

struct FrameHead {
  std::uint64_t bytes;
  Checksum checksum;
};
static_assert(sizeof(FrameHead) == kFrameHeadBytes);

}  // namespace

bool WriteAt(int file, ByteView bytes, std::uint64_t offset) {
  for (ssize_t done = 0; !bytes.empty(); bytes = bytes.subspan(done), offset += done) {
    done = io::Uninterrupted(
        [&] { return ::pwrite(file, bytes.data(), bytes.size(), static_cast<off_t>(offset)); });
    if (done < 0) return false;
  }
  return true;
}

Status WriteBytes(const fs::path& path, ByteView bytes, Writing how) {
  const bool appends = how == Writing::kAppend;
  const fs::path written = appends ? path : path.parent_path() / (".draft-" + DrawRunName());
  std::error_code error;
  const auto open = [&] {
    return io::Descriptor(::open(written.c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0644));
  };
  io::Descriptor file = open();
  if (!file) {
    fs::create_directories(path.parent_path(), error);
    file = open();
  }
  if (!file || !WriteAt(file.get(), bytes, 0) || !file.Close())
    return Fail(wire::FileError("write", path, error ? error.value() : errno));
  if (!appends) fs::rename(written, path, error);
  return error ? Fail(wire::FileError("write", path, error.value())) : Status();
}

Result<Bytes> ReadBytes(const fs::path& path, std::uint64_t from) {
  std::ifstream file(path, std::ios::ate);
  if (!file && errno == ENOENT) return Bytes();
  const std::uint64_t length = file ? static_cast<std::uint64_t>(file.tellg()) : 0;
  Bytes bytes(length - std::min(from, length));
  file.seekg(static_cast<std::streamoff>(length - bytes.size()));
  file.read(reinterpret_cast<char*>(bytes.data()), std::ssize(bytes));
  if (!file) return Fail(wire::FileError("read", path, errno));
  return bytes;
}

Status SyncFile(const fs::path& path) {
  const io::Descriptor file(::open(path.c_str(), O_RDONLY | O_CLOEXEC));
  if (file && io::Uninterrupted([&] { return ::fdatasync(file.get()); }) == 0) return {};
  return Fail(wire::FileError("sync", path, errno));
}

void AppendFrame(ByteView item, Bytes& to) {
  const FrameHead head{item.size(), ChecksumOf(item)};
  const ByteView head_bytes = std::as_bytes(std::span(&head, 1));
  to.insert(to.end(), head_bytes.begin(), head_bytes.end());
  to.insert(to.end(), item.begin(), item.end());
}

std::vector<ByteView> FramesOf(ByteView bytes) {
  std::vector<ByteView> frames;
  for (FrameHead head{}; bytes.size() >= sizeof head;) {
    std::memcpy(&head, bytes.data(), sizeof head);
    const ByteView rest = bytes.subspan(sizeof head);
    if (head.bytes > 0 && head.bytes <= rest.size() &&
        ChecksumOf(rest.first(head.bytes)) == head.checksum) {
      frames.push_back(rest.first(head.bytes));
      bytes = rest.subspan(head.bytes);
    } else {
      bytes = bytes.subspan(1);
    }
  }
  return frames;
}

std::string FileNameFor(std::string_view text) {
  const Digest digest = DigestOf(std::as_bytes(std::span(text)));
  return fmt::format("{:016x}{:016x}", digest.high, digest.low);
}

}  // namespace sluice::netcdf
