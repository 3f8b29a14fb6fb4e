// The file in which records go to flash. See docs/formats.md.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "io/directory.h"
#include "store/record.h"

namespace sluice::store {

// Two of the largest records fit, or eight of the usual size.
inline constexpr std::uint64_t kMaxSegmentBytes = 2 * kMiB + 64 * kKiB;

using SegmentNumber = std::uint32_t;  // From 1.

struct SegmentName {
  SegmentNumber number = 0;
  Generation newest{};  // Bounds what may be inside, should the file be unreadable.
  // Drawn at each start of a node, so that no file of another start or folder has the same name.
  // 0 up to release 0.3.0.
  std::uint64_t mark = 0;

  [[nodiscard]] std::string ToString() const;
  [[nodiscard]] static std::optional<SegmentName> Parse(std::string_view name);
  // Also true of what an interrupted write leaves behind.
  [[nodiscard]] static bool Resembles(std::string_view name);
};

struct SegmentRecord {
  FragmentId id;
  std::uint32_t length = 0;
  std::uint32_t offset = 0;
};

// The size of a segment whose records have so many StoredBytes.
[[nodiscard]] std::uint64_t SegmentBytesFor(std::uint64_t record_bytes);

// Lays out a segment in the caller's buffer.
class SegmentBuilder {
 public:
  // The file will be no larger than `buffer`, which is a whole number of pages, and at least one.
  SegmentBuilder(ByteSpan buffer, std::uint64_t owner);

  // Where the next record's body goes. Empty if there is no room for it.
  [[nodiscard]] ByteSpan NextBody(std::uint32_t length) const;
  // Keeps the body just copied there, unless its checksums are wrong.
  [[nodiscard]] bool Add(const FragmentId& id, std::uint32_t length);

  [[nodiscard]] const std::vector<SegmentRecord>& records() const { return records_; }
  [[nodiscard]] ByteView Finish();

 private:
  ByteSpan buffer_;
  std::uint64_t owner_;
  std::uint64_t end_;
  std::vector<SegmentRecord> records_;
};

// The owner's records that verify. Safe on any bytes; fails only on a later release's format.
[[nodiscard]] Result<std::vector<SegmentRecord>> ParseSegment(ByteView file, std::uint64_t owner);
// Whether the file begins as a segment, and each byte and mark in it belongs to one of `records`.
[[nodiscard]] bool IsComplete(ByteView file, std::span<const SegmentRecord> records);
// Whether the file's first page marks a record at that offset.
[[nodiscard]] bool IsMarked(ByteView file, std::uint64_t offset);
// Writes the label and the marks anew, for the records that ParseSegment finds once it is told of
// the one at `offset`. Fails if that one does not verify.
[[nodiscard]] Status MendMarks(ByteSpan file, std::uint64_t owner, std::uint64_t offset);

}  // namespace sluice::store
