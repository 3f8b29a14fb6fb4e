#include "settings/journal_file.h"

#include <cerrno>
#include <cstring>
#include <fstream>

#include "base/checksum.h"
#include "sluice/client.h"
#include "wire/settings_file.h"

namespace sluice::netcdf {
namespace {

struct FrameHead {
  std::uint64_t bytes;
  Checksum checksum;
};

}  // namespace

Status WriteBytes(const fs::path& path, ByteView bytes, Writing how) {
  const bool appends = how == Writing::kAppend;
  const fs::path written = appends ? path : path.parent_path() / (".draft-" + DrawRunName());
  std::error_code error;
  std::ofstream file(written, std::ios::app);
  if (!file) {
    fs::create_directories(path.parent_path(), error);
    file.open(written, std::ios::app);
  }
  file.write(reinterpret_cast<const char*>(bytes.data()), std::ssize(bytes));
  file.close();
  if (!file) return Fail(wire::FileError("write", path, error ? error.value() : errno));
  if (!appends) fs::rename(written, path, error);
  return error ? Fail(wire::FileError("write", path, error.value())) : Status();
}

Result<Bytes> ReadBytes(const fs::path& path) {
  std::ifstream file(path, std::ios::ate);
  if (!file && errno == ENOENT) return Bytes();
  Bytes bytes(file ? static_cast<std::size_t>(file.tellg()) : 0);
  file.seekg(0).read(reinterpret_cast<char*>(bytes.data()), std::ssize(bytes));
  if (!file) return Fail(wire::FileError("read", path, errno));
  return bytes;
}

void AppendFrame(ByteView item, Bytes& to) {
  const FrameHead head{item.size(), ChecksumOf(item)};
  const ByteView head_bytes = std::as_bytes(std::span(&head, 1));
  to.insert(to.end(), head_bytes.begin(), head_bytes.end());
  to.insert(to.end(), item.begin(), item.end());
}

std::vector<ByteView> FramesOf(ByteView bytes) {
  std::vector<ByteView> frames;
  for (FrameHead head{}; bytes.size() >= sizeof head; bytes = bytes.subspan(head.bytes)) {
    std::memcpy(&head, bytes.data(), sizeof head);
    bytes = bytes.subspan(sizeof head);
    if (head.bytes > bytes.size() || ChecksumOf(bytes.first(head.bytes)) != head.checksum) break;
    frames.push_back(bytes.first(head.bytes));
  }
  return frames;
}

std::string FileNameFor(std::string_view text) {
  const Digest digest = DigestOf(std::as_bytes(std::span(text)));
  return fmt::format("{:016x}{:016x}", digest.high, digest.low);
}

}  // namespace sluice::netcdf
