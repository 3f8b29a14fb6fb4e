#include <gtest/gtest.h>

#include <numeric>

#include "base/checksum.h"
#include "base/xxh3/variant.h"

namespace sluice {
namespace {

// Nodes with different processors check each other's sums.
TEST(Xxh3, EveryVariantThatThisProcessorRunsAgrees) {
  std::vector<const Xxh3Variant*> variants{&kXxh3Plain};
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx2")) variants.push_back(&kXxh3Avx2);
  if (__builtin_cpu_supports("avx512f")) variants.push_back(&kXxh3Avx512);
#endif
  std::vector<std::uint8_t> data(5000);
  std::iota(data.begin(), data.end(), 0);
  for (std::size_t length = 0; length < data.size(); ++length) {
    const ByteView bytes = as_bytes(std::span(data).last(length));
    for (const Xxh3Variant* variant : variants) {
      ASSERT_EQ(variant->hash64(bytes.data(), length), ChecksumOf(bytes));
      const Xxh3Wide wide = variant->hash128(bytes.data(), length);
      ASSERT_EQ((Digest{wide.low, wide.high}), DigestOf(bytes));
    }
  }
  EXPECT_EQ(ChecksumOf({}), 0x2D06800538D394C2U) << "XXH3 of nothing";
}

}  // namespace
}  // namespace sluice
