#include "node/memory_shares.h"

#include <gtest/gtest.h>

namespace sluice::node {
namespace {

// A node does not start on an arena of another size.
TEST(MemoryShares, ArenasHaveTheSizesOfEarlierReleases) {
  const auto arena_of = [](std::uint64_t memory, std::size_t founders) {
    return ShareMemory(memory, founders).value().arena_bytes;
  };
  EXPECT_EQ(arena_of(64 * kMiB, 3), 28 * kMiB);
  EXPECT_EQ(arena_of(256 * kMiB, 3), 209 * kMiB);
  EXPECT_EQ(arena_of(1200 * kMiB, 3), 1110 * kMiB);
  EXPECT_EQ(arena_of(2 * kGiB, 3), 1923 * kMiB);
  EXPECT_EQ(arena_of(16 * kGiB, 100), 15'624 * kMiB);
  EXPECT_EQ(arena_of(256 * kGiB, 1000), 250'696 * kMiB);
}

TEST(MemoryShares, AnArenaOfAnotherSizeLeavesTheLedgerTheRest) {
  const MemoryShares usual = ShareMemory(256 * kMiB, 3).value();
  for (const int less_mib : {-8, 0, 1, 100}) {
    const std::uint64_t arena = usual.arena_bytes - less_mib * kMiB;
    const MemoryShares shares = SharesAround(arena, 256 * kMiB, 3).value();
    EXPECT_EQ(shares.arena_bytes, arena);
    EXPECT_NEAR(shares.ledger_bytes + arena, usual.ledger_bytes + usual.arena_bytes, 4 * kMiB);
  }
  EXPECT_FALSE(SharesAround(240 * kMiB, 256 * kMiB, 3));
  EXPECT_FALSE(SharesAround(kMiB, 256 * kMiB, 3));
}

}  // namespace
}  // namespace sluice::node
