#include "transfer/stripes/read_bundles.h"

#include <gmock/gmock.h>

#include <set>

namespace sluice::transfer {
namespace {

using testing::Each;
using testing::SizeIs;

constexpr std::uint32_t kBundledNodes = 5;
constexpr std::uint32_t kDataFragments = kBundledNodes - 1;

// All of `puts` puts of one stripe each, which start on successive nodes.
GetJob WholePuts(std::uint32_t puts, std::uint32_t fragment_bytes) {
  GetJob job;
  const std::uint64_t bytes = std::uint64_t{kDataFragments} * fragment_bytes;
  const StripePolicy policy{.min_fragment_bytes = fragment_bytes};
  for (std::uint32_t put = 0; put < puts; ++put) {
    Placement placement{PutId{put + 1}, Striping::For(bytes, kDataFragments, policy), {}};
    for (std::uint32_t column = 0; column < kBundledNodes; ++column) {
      placement.nodes.push_back((put + column) % kBundledNodes);
    }
    job.puts.push_back(placement);
    job.parts.push_back({put, {.run_bytes = bytes}, nullptr, {.run_bytes = bytes}});
  }
  return job;
}

// Expects each bundle to be for one node, and each fragment to be read once.
std::vector<ReadBundles::Bundle> BundlesOf(const GetJob& job, std::uint64_t most_bytes) {
  std::vector<ReadBundles::Bundle> bundles;
  std::set<std::pair<PutId, std::uint32_t>> seen;
  for (ReadBundles plan(job, 7); !plan.empty();) {
    std::set<NodeId> nodes;
    for (const FragmentRead& read : bundles.emplace_back(plan.Next(most_bytes))) {
      EXPECT_TRUE(seen.emplace(read.placement->put, read.fragment).second);
      nodes.insert(read.placement->nodes[read.fragment]);
    }
    EXPECT_THAT(nodes, SizeIs(1));
  }
  EXPECT_EQ(seen.size(), job.puts.size() * kDataFragments);
  return bundles;
}

TEST(ReadBundles, GatherEachNodesSmallReads) {
  const GetJob job = WholePuts(10, 64 * kKiB);
  EXPECT_THAT(BundlesOf(job, 8 * kMiB), SizeIs(kBundledNodes));
}

TEST(ReadBundles, FitTheWindow) {
  const GetJob job = WholePuts(10, 64 * kKiB);
  EXPECT_THAT(BundlesOf(job, 128 * kKiB), Each(SizeIs(2)));
  EXPECT_THAT(BundlesOf(job, 32 * kKiB), Each(SizeIs(1)));
}

TEST(ReadBundles, StaySmallEnoughToKeepManyNodesBusy) {
  const GetJob job = WholePuts(1000, 64 * kKiB);
  EXPECT_THAT(BundlesOf(job, 8 * kMiB), Each(SizeIs(testing::Le(16))));
}

TEST(ReadBundles, LeaveLargeReadsAndThoseFromFlashAlone) {
  const GetJob large = WholePuts(10, 128 * kKiB);
  EXPECT_THAT(BundlesOf(large, 8 * kMiB), Each(SizeIs(1)));
  GetJob spilled = WholePuts(10, 64 * kKiB);
  spilled.on_flash = true;
  EXPECT_THAT(BundlesOf(spilled, 8 * kMiB), Each(SizeIs(1)));
}

}  // namespace
}  // namespace sluice::transfer
