// Checksums of payload blocks, and the hashes that name declarations, layouts and puts.
#pragma once

#include <array>
#include <compare>
#include <cstdint>

#include "base/basics.h"

namespace sluice {

// Payload is checksummed in blocks of this size, from producer to consumer.
inline constexpr std::uint64_t kBlockBytes = 4096;
using Checksum = std::uint64_t;

[[nodiscard]] Checksum ChecksumOf(ByteView bytes);

// Scatters a few numbers or ids, in the same way on every node.
template <class... Words>
[[nodiscard]] std::uint64_t HashOf(Words... words) {
  const std::array key{static_cast<std::uint64_t>(words)...};
  return ChecksumOf(std::as_bytes(std::span(key)));
}

// Bytes of checksums that go with `data_bytes` of payload: 8 a block, little-endian.
constexpr std::uint64_t ChecksumBytes(std::uint64_t data_bytes) {
  return DivideUp(data_bytes, kBlockBytes) * sizeof(Checksum);
}
// `sums` has ChecksumBytes(data.size()) bytes, at any alignment. The last block may be short.
void WriteChecksums(ByteView data, ByteSpan sums);
[[nodiscard]] bool ChecksumsMatch(ByteView data, ByteView sums);

// 128 bits: equal digests are taken to mean equal contents.
struct Digest {
  std::uint64_t low = 0;
  std::uint64_t high = 0;
  auto operator<=>(const Digest&) const = default;
  friend std::size_t hash_value(const Digest& digest) { return digest.low; }  // NOLINT: for Boost
};

[[nodiscard]] Digest DigestOf(ByteView bytes);

}  // namespace sluice
