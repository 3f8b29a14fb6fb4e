// What a node may conclude from the list of steps that goes ahead of a snapshot.
#include "core/recovery/live_steps.h"

#include "unit/core/followed.h"

namespace sluice::test {
namespace {

class LiveStepsTest : public testing::Test {
 protected:
  void SetUp() override {
    rig_.Apply(core::BeginReign{1});
    ASSERT_TRUE(ocean_.Puts(0, 2));
  }

  [[nodiscard]] core::LiveSteps Sent() const {
    return Decode<core::LiveSteps>(Encode(core::LiveSteps::Of(rig_.state()))).value();
  }

  Rig rig_;
  Followed ocean_{rig_, "ocean", StepOf(8)};
};

TEST_F(LiveStepsTest, EndOnlyThoseThatTheLedgerHasHadAndLacks) {
  const Generation released = rig_.Find("ocean", 0)->generation;
  ocean_.Must(core::Release{0, {"analysis"}});
  EXPECT_TRUE(Sent().HasEnded(released));
  EXPECT_FALSE(Sent().HasEnded(rig_.Find("ocean", 1)->generation));
  EXPECT_FALSE(Sent().HasEnded(rig_.state().next_generation()));
}

TEST_F(LiveStepsTest, FollowOnlyAnEarlierLedgerOfTheirOwnHistory) {
  const core::Overview earlier = rig_.state();  // NOLINT(cppcoreguidelines-slicing)
  EXPECT_FALSE(Sent().Follow(earlier));
  ocean_.Must(core::Release{0, {"analysis"}});
  EXPECT_TRUE(Sent().Follow(earlier));
  EXPECT_FALSE(Sent().Follow({}));

  const auto follow_if = [&](void (*differs)(core::Overview&)) {
    core::Overview other = earlier;
    differs(other);
    return Sent().Follow(other);
  };
  EXPECT_FALSE(follow_if([](core::Overview& other) { ++other.founded_as; }));
  EXPECT_FALSE(follow_if([](core::Overview& other) { ++other.era; }));
  EXPECT_FALSE(follow_if([](core::Overview& other) { ++other.reigns.back().id; }));
  EXPECT_FALSE(follow_if([](core::Overview& other) { other.disputed_since = 1; }));
  core::LiveSteps disputed = Sent();
  disputed.disputed_since = 1;
  EXPECT_FALSE(disputed.Follow(earlier));
}

}  // namespace
}  // namespace sluice::test
