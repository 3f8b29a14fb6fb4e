#include "store/local_scratch.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "store/store.h"

namespace sluice::store {
namespace {

TEST(LocalScratch, LeasesDoNotOverlapAndTheirBytesServeAgainOnceAllHaveEnded) {
  LocalScratch scratch;
  ScratchPool::Lease first = scratch.TryTake(1000);
  ScratchPool::Lease second = scratch.TryTake(LocalScratch::kBytes / 2);
  ASSERT_TRUE(first && second);
  const std::byte* start = first->data();
  EXPECT_GE(second->data(), start + first->size());

  first.reset();
  EXPECT_FALSE(scratch.TryTake(LocalScratch::kBytes / 2));
  second.reset();
  EXPECT_FALSE(scratch.TryTake(LocalScratch::kBytes + 1));
  const ScratchPool::Lease all = scratch.TryTake(LocalScratch::kBytes);
  ASSERT_TRUE(all);
  EXPECT_EQ(all->data(), start);
  EXPECT_FALSE(scratch.TryTake(1));
}

TEST(LocalScratch, ALeaseOutlivesIt) {
  const ScratchPool::Lease lease = LocalScratch().TryTake(1000);
  ASSERT_TRUE(lease);
  std::ranges::fill(*lease, std::byte{7});
  EXPECT_EQ(std::ranges::count(*lease, std::byte{7}), 1000);
}

TEST(LocalScratch, AStoresQuotaIsTwoForEachThreadAndNoMoreThanItWasGiven) {
  for (const std::uint64_t threads : {1, 2, 8}) {
    LocalScratchQuota quota(threads * kLocalScratchBytes);
    std::uint64_t taken = 0;
    while (quota.Take()) ++taken;
    EXPECT_EQ(taken, 2 * threads);
    EXPECT_LE(taken * LocalScratch::kBytes, threads * kLocalScratchBytes);
  }
}

}  // namespace
}  // namespace sluice::store
