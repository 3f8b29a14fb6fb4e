#include "base/checksum.h"

#include <algorithm>
#include <bit>
#include <cstring>

#include "base/xxh3/variant.h"

namespace sluice {
namespace {

static_assert(std::endian::native == std::endian::little, "the formats are little-endian");

const Xxh3Variant& Widest() {
#ifdef __x86_64__
  // Called before the processor is known, as from a static initializer, it says no to both.
  if (__builtin_cpu_supports("avx512f")) return kXxh3Avx512;
  if (__builtin_cpu_supports("avx2")) return kXxh3Avx2;
#endif
  return kXxh3Plain;
}

Checksum BlockChecksum(ByteView data, std::size_t block) {
  const ByteView rest = data.subspan(block * kBlockBytes);
  // Payload is usually cold, and the hash alone keeps too few loads in flight to fill the bus.
  const std::size_t next_end = std::min(rest.size(), 2 * kBlockBytes);
  for (std::size_t at = kBlockBytes; at < next_end; at += kCacheLineBytes) {
    __builtin_prefetch(&rest[at]);
  }
  return ChecksumOf(rest.first(std::min(rest.size(), kBlockBytes)));
}

}  // namespace

Checksum ChecksumOf(ByteView bytes) { return Widest().hash64(bytes.data(), bytes.size()); }

void WriteChecksums(ByteView data, ByteSpan sums) {
  Check(sums.size() == ChecksumBytes(data.size()), "one checksum a block");
  for (std::size_t block = 0; block * kBlockBytes < data.size(); ++block) {
    const Checksum sum = BlockChecksum(data, block);
    std::memcpy(&sums[block * sizeof sum], &sum, sizeof sum);
  }
}

bool ChecksumsMatch(ByteView data, ByteView sums) {
  if (sums.size() != ChecksumBytes(data.size())) return false;
  for (std::size_t block = 0; block * kBlockBytes < data.size(); ++block) {
    const Checksum sum = BlockChecksum(data, block);
    if (std::memcmp(&sums[block * sizeof sum], &sum, sizeof sum) != 0) return false;
  }
  return true;
}

Digest DigestOf(ByteView bytes) {
  const Xxh3Wide hash = Widest().hash128(bytes.data(), bytes.size());
  return {hash.low, hash.high};
}

}  // namespace sluice
