#include "store/reply_plan.h"

#include <set>

#include "unit/store/rig.h"

namespace sluice::store {
namespace {

TEST(ReadPlanTest, ASelectionChecksExactlyTheBlocksThatItTouches) {
  constexpr std::uint32_t kLength = 10 * kBlockBytes + 100;
  // The first run straddles two blocks, and the last is in the short block at the end.
  wire::ReadSelection selection = Every(Id(1), kBlockBytes - 4, 8, 3, 3 * kBlockBytes + 500);
  selection.parts.push_back({{kLength - 10, 10}, 0, 10});
  const std::set<std::uint32_t> touched{0, 1, 4, 7, 10};
  const wire::DataRequest request{1, selection};
  const std::optional<ReplyPlan> plan = PlanReply(request, kLength);
  ASSERT_TRUE(plan);

  for (std::uint32_t block = 0; block <= 10; ++block) {
    Bytes body = BodyOf(Id(1), kLength);
    body[block * kBlockBytes + 50] ^= std::byte{1};
    EXPECT_EQ(TouchedBlocksMatch(request, *plan, body), !touched.contains(block)) << block;
  }
}

}  // namespace
}  // namespace sluice::store
