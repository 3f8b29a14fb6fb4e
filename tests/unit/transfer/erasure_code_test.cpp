#include "transfer/stripes/erasure_code.h"

#include <gtest/gtest.h>

#include <vector>

#include "sim/fakes/rng.h"

namespace sluice::transfer {
namespace {

// Parity worked out a byte at a time, without the library.
std::vector<Bytes> PlainStripe(std::uint32_t data, std::size_t length) {
  sim::Rng rng(data);
  std::vector<Bytes> stripe(data + 2, Bytes(length));
  for (std::size_t at = 0; at < length; ++at) {
    std::byte& plain = stripe[data][at];
    std::byte& weighted = stripe[data + 1][at];
    for (std::uint32_t column = data; column-- > 0;) {
      const auto value = stripe[column][at] = static_cast<std::byte>(rng.Next());
      plain ^= value;
      const bool carries = (weighted & std::byte{0x80}) != std::byte{0};
      weighted = (weighted << 1) ^ (carries ? std::byte{0x1D} : std::byte{0}) ^ value;
    }
  }
  return stripe;
}

TEST(ErasureCode, AnyColumnIsRebuiltWithoutAnyOther) {
  for (std::uint32_t data = 1; data <= kMaxDataFragments; ++data) {
    const std::vector<Bytes> stripe = PlainStripe(data, 13 * data);
    for (std::uint32_t target = 0; target < stripe.size(); ++target) {
      for (std::uint32_t also_lost = 0; also_lost < stripe.size(); ++also_lost) {
        if (also_lost == target) continue;
        std::vector<std::uint32_t> sources;
        for (std::uint32_t column = 0; column < stripe.size(); ++column) {
          if (column != target && column != also_lost) sources.push_back(column);
        }
        const Weights weights = WeightsToRebuild(target, sources);
        Bytes rebuilt(stripe[0].size(), std::byte{0xEE});
        WeightedSum sum(rebuilt);
        for (std::uint32_t i = 0; i < data; ++i) sum.Add(weights[i], stripe[sources[i]]);
        ASSERT_EQ(rebuilt, stripe[target]) << data << " " << target << " " << also_lost;
      }
    }
  }
}

TEST(ErasureCode, ShortTermsCountAsZerosAndLongOnesAreCut) {
  Bytes out(3, std::byte{0xEE});
  WeightedSum sum(out);
  sum.Add(1, Bytes(1, std::byte{1}));
  sum.Add(2, Bytes(100, std::byte{2}));
  EXPECT_EQ(out, (Bytes{std::byte{5}, std::byte{4}, std::byte{4}}));
}

}  // namespace
}  // namespace sluice::transfer
