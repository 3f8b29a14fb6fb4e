#include "io/scratch_pool.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace sluice::io {
namespace {

constexpr std::uint64_t kBytes = 256 * kKiB;

TEST(ScratchPool, LeasesDoNotOverlapAndTheirBytesServeAgain) {
  ScratchPool pool(kBytes);
  ScratchPool::Lease first = pool.TryTake(1000);
  ScratchPool::Lease second = pool.TryTake(kBytes / 2);
  ASSERT_TRUE(first && second);
  const std::byte* start = first->data();
  EXPECT_GE(second->data(), start + first->size());

  first.reset();
  EXPECT_FALSE(pool.TryTake(kBytes / 2));
  second.reset();
  EXPECT_FALSE(pool.TryTake(kBytes + 1));
  const ScratchPool::Lease all = pool.TryTake(kBytes);
  ASSERT_TRUE(all);
  EXPECT_EQ(all->data(), start);
  EXPECT_FALSE(pool.TryTake(1));
}

TEST(ScratchPool, ALeaseOutlivesIt) {
  const ScratchPool::Lease lease = ScratchPool(kBytes).TryTake(1000);
  ASSERT_TRUE(lease);
  std::ranges::fill(*lease, std::byte{7});
  EXPECT_EQ(std::ranges::count(*lease, std::byte{7}), 1000);
}

TEST(ScratchPool, ASmallRequestDoesNotPassOneThatWaits) {
  ScratchPool pool(kBytes);
  ScratchPool::Lease held = pool.TryTake(1000);
  ScratchPool::Lease granted;
  pool.Take(kBytes, [&](ScratchPool::Lease lease) { granted = std::move(lease); });
  EXPECT_FALSE(granted || pool.TryTake(1));
  held.reset();
  EXPECT_TRUE(granted);
}

}  // namespace
}  // namespace sluice::io
