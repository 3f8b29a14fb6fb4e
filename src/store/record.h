// The record that holds a fragment, in the arena and on flash alike. See docs/formats.md.
#pragma once

#include <optional>

#include "base/striping.h"

namespace sluice::store {

inline constexpr std::uint16_t kFormatVersion = 1;

// A record's body is its fragment, then the producer's checksums.
constexpr std::uint64_t BodyBytes(std::uint64_t length) { return length + ChecksumBytes(length); }
constexpr bool IsFragmentLength(std::uint64_t length) {
  return length > 0 && length <= kMaxFragmentBytes;
}

struct RecordHeader {
  std::uint64_t owner = 0;
  FragmentId id{};
  std::uint32_t length = 0;
  bool scattered = false;  // The arena's links say where each granule after the first is.
  bool operator==(const RecordHeader&) const = default;
};

// Bytes [begin, end) of a fragment. Each end is on a block boundary or at the fragment's end.
struct BlockRange {
  std::uint32_t begin = 0;
  std::uint32_t end = 0;

  [[nodiscard]] std::uint32_t bytes() const { return end - begin; }
  // Where the range's checksums start in the body of a fragment of `length` bytes.
  [[nodiscard]] std::uint64_t SumsOffset(std::uint32_t length) const {
    return length + ChecksumBytes(begin);
  }
};

void WriteHeader(const RecordHeader& header, ByteSpan record);

// These three are safe on any bytes.
[[nodiscard]] std::optional<RecordHeader> ParseHeader(ByteView record);
// The header of the contiguous record that starts `bytes`, if all of the record verifies.
[[nodiscard]] std::optional<RecordHeader> ParseRecord(ByteView bytes);
// An arena or segment starts with a label: a header with no fragment. Fails only on a sound label
// from a later release, whose data must be left alone.
[[nodiscard]] Status CheckLabel(ByteView bytes);

void WriteLabel(std::uint64_t owner, ByteSpan bytes);

[[nodiscard]] bool BlocksMatch(ByteView body, std::uint32_t length, BlockRange range);

// One bit a granule, set where a record starts. Recovery looks nowhere else, so payload cannot pose
// as a header. One thread at a time may change them.
class Marks {
 public:
  explicit Marks(ByteSpan bits) : bits_(bits) {}

  // Neither is reordered with the writes around it, so a crash sees them in program order.
  void Set(std::uint64_t granule);
  void Clear(std::uint64_t granule);
  // The first mark at or after `granule`.
  [[nodiscard]] std::optional<std::uint64_t> Next(std::uint64_t granule) const;
  // Those before `granule`, and up to seven more.
  [[nodiscard]] Marks Before(std::uint64_t granule) const;

 private:
  ByteSpan bits_;
};

}  // namespace sluice::store
