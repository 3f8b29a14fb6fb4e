#include "node/slack.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <vector>

namespace sluice::node {
namespace {

TEST(Slack, FreedPagesGoBackOnlyNearTheLimit) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "a sanitizer has its own allocator";
#endif
  // The blocks that stay keep the heap from shrinking by itself.
  std::vector<Bytes> blocks(1024, Bytes(32 * kKiB, std::byte{7}));
  for (std::size_t index = 0; index < blocks.size(); ++index) {
    if (index % 16 != 15) blocks[index] = Bytes();
  }
  const std::uint64_t before = ResidentBytes();
  const Duration far = Slack(before + 4 * kSlackBytes).Keep({});
  EXPECT_GT(ResidentBytes(), before - 24 * kMiB);
  Slack(before + kSlackBytes / 2).Keep({});
  EXPECT_LT(ResidentBytes(), before - 24 * kMiB);
  EXPECT_LT(Slack(0).Keep({}), far);  // This unmaps the code too.
  EXPECT_EQ(std::ranges::count(blocks, Bytes(32 * kKiB, std::byte{7})), 64);
}

}  // namespace
}  // namespace sluice::node
