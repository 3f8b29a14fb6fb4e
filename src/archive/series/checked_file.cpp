#include "archive/series/checked_file.h"

#include "archive/files.h"
#include "archive/record_json.h"
#include "io/descriptor.h"
#include "wire/settings_file.h"

namespace sluice::archive {

Status WriteCheckedBytes(const std::filesystem::path& path, ByteView contents) {
  const Checksum checksum = ChecksumOf(contents);
  const io::Descriptor file(::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0666));
  if (!file || !WriteAt(file.get(), contents, 0) ||
      !WriteAt(file.get(), as_bytes(std::span(&checksum, 1)), contents.size()) ||
      ::ftruncate(file.get(), static_cast<off_t>(contents.size() + sizeof checksum)) != 0 ||
      ::fdatasync(file.get()) != 0) {
    return Fail(wire::FileError("write", path, errno));
  }
  return {};
}

Result<Bytes> ReadCheckedBytes(const std::filesystem::path& path) {
  return LoadAll(path).and_then([&](Bytes bytes) -> Result<Bytes> {
    Checksum checksum = 0;
    if (bytes.size() < sizeof checksum) return Fail(Damaged(path, "it is too short"));
    std::memcpy(&checksum, &bytes[bytes.size() - sizeof checksum], sizeof checksum);
    bytes.resize(bytes.size() - sizeof checksum);
    if (ChecksumOf(bytes) != checksum) return Fail(Damaged(path, "its checksum is wrong"));
    return bytes;
  });
}

}  // namespace sluice::archive
