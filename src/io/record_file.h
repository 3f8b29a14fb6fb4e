// A file that is written whole, and then grows by appended records.
//
// It starts with a magic number, a version and a checksum of those two. A record is its payload's
// length, the payload's checksum, a checksum of those two, and the payload. Each of the numbers is
// 8 bytes, little-endian.
#pragma once

#include <string>
#include <vector>

#include "io/directory.h"

namespace sluice::io {

struct RecordFormat {
  const char* name = "";  // Of the file.
  std::uint64_t magic = 0;
  std::uint64_t version = 0;
};

// The bytes that come before the first record.
[[nodiscard]] Bytes StartRecordFile(const RecordFormat& format);
// What is added to `out` between these two is a record's payload. The first returns `start`.
[[nodiscard]] std::size_t BeginRecord(Bytes& out);
void EndRecord(std::size_t start, Bytes& out);

struct RecordFile {
  enum class End {
    kClean,
    kTorn,     // No whole record follows, as when a crash cuts an append short or leaves zeros.
    kDamaged,  // Whole records follow a bad one.
  };

  Bytes contents;
  std::vector<ByteView> payloads;  // Up to the first bad record. They point into `contents`.
  End end = End::kClean;           // Only a clean file may be appended to.
  std::uint64_t version = 0;
  // An earlier release would take it for its own, so it must be replaced before it is added to.
  bool outdated = false;
};

// A file that is missing, or is not of this format, has no records. Fails if the file cannot be
// read, or is from a later release.
[[nodiscard]] Result<RecordFile> ReadRecordFile(Directory& directory, const RecordFormat& format);

}  // namespace sluice::io
