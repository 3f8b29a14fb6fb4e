#include "base/checksum.h"

#include <xxhash.h>

#include <algorithm>
#include <bit>
#include <cstring>

#ifdef __x86_64__
#include <xxh_x86dispatch.h>  // The same functions, on the widest vectors this processor has.
#endif

namespace sluice {
namespace {

static_assert(std::endian::native == std::endian::little, "the formats are little-endian");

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

Checksum ChecksumOf(ByteView bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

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
  const XXH128_hash_t hash = XXH3_128bits(bytes.data(), bytes.size());
  return {hash.low64, hash.high64};
}

}  // namespace sluice
