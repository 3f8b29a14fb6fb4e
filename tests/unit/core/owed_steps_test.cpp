// Who is owed a step, when groups join, leave and change their size.
#include <gmock/gmock.h>

#include "core/streams/news.h"
#include "core/streams/read_marks.h"
#include "unit/core/followed.h"

namespace sluice::test {
namespace {

using testing::ElementsAre;

class OwedSteps : public testing::Test {
 protected:
  void Read(const core::Consumer& consumer, Step step) {
    ocean_.Open(consumer, step);
    ocean_.Must(core::Release{.step = step, .consumer = consumer, .opened_at = ocean_.now()});
  }
  std::vector<Step> BeginReading(const core::Consumer& consumer) {
    return rig_.Apply(ocean_.name, core::Resume{consumer}).read;
  }
  bool IsSoleReader(const core::Consumer& consumer, const std::vector<Step>& known) {
    return core::CheckMarksSeen(ocean_.stream(), consumer, known, {}).has_value();
  }
  bool IsOwedNews(const core::Consumer& consumer) {
    return rig_.Apply(ocean_.name, core::Resume{consumer}).epoch < ocean_.stream().epoch();
  }

  Rig rig_;
  Followed ocean_{rig_};
};

TEST_F(OwedSteps, AMonitorIsRefusedBehindTheBacklogOfARunningModel) {
  ASSERT_TRUE(ocean_.Puts(0, 2));
  for (const Subscription& terms :
       {Subscription{.every = 2}, Subscription{.arrays = {"other"}}, Subscription{.max_lag = 9}}) {
    EXPECT_EQ(ocean_.Refusal(core::Subscribe{"monitor", terms}), Code::kConflict);
  }
  ASSERT_TRUE(ocean_.Puts(2, 4));
  ocean_.Subscribe("analysis");
  EXPECT_EQ(ocean_.Subscribe("monitor", {.max_lag = 1}), 4);
  EXPECT_THAT(ocean_.ReadAll({"analysis"}), ElementsAre(0, 1, 2, 3));
}

TEST_F(OwedSteps, AMonitorThatSaysWhereItStartsFreesOnlyFromThere) {
  ASSERT_TRUE(ocean_.Puts(0, 6));
  ocean_.Subscribe("maps", {.every = 2, .first_step = 2});
  EXPECT_THAT(ocean_.Live(), ElementsAre(0, 1, 2, 4));
}

TEST_F(OwedSteps, WaitAgainWhenTheirGroupLeavesBesideAMonitor) {
  ocean_.Subscribe("analysis");
  ocean_.Subscribe("monitor", {.every = 2, .max_lag = 1});
  ASSERT_TRUE(ocean_.Puts(0, 5));
  Read({"analysis"}, 0);
  ocean_.Must(core::Unsubscribe{"analysis"});
  EXPECT_THAT(ocean_.ReadAll({"monitor"}), ElementsAre(4));
  ocean_.Subscribe("monitor", {.every = 3, .max_lag = 1});
  EXPECT_EQ(ocean_.Subscribe("analysis"), 1);
  EXPECT_THAT(ocean_.ReadAll({"analysis"}), ElementsAre(1, 2, 3, 4));
}

TEST_F(OwedSteps, WaitAgainIfTheOtherGroupHasOnlyMissedThem) {
  ocean_.Subscribe("analysis");
  ocean_.Subscribe("maps", {.every = 2});
  ASSERT_TRUE(ocean_.Puts(0, 4));
  EXPECT_THAT(ocean_.ReadAll({"maps"}), ElementsAre(0, 2));
  EXPECT_EQ(ocean_.Subscribe("maps"), 4);
  ocean_.Must(core::Unsubscribe{"analysis"});
  EXPECT_THAT(ocean_.Live(), ElementsAre(1, 3));
}

TEST_F(OwedSteps, AreNotAbortedByTheLeaderOnceAFullGroupHasJoined) {
  ocean_.Subscribe("monitor", {.max_lag = 1});
  ocean_.Must(DeclareOf(0, ocean_.declaration));
  const core::Abort passed_over{0, ocean_.now(), /*unasked=*/true};
  ocean_.Subscribe("analysis", {.from_oldest = true});
  ocean_.Must(passed_over);
  EXPECT_THAT(ocean_.Live(), ElementsAre(0));
}

TEST_F(OwedSteps, AGroupThatLeavesAndReturnsIsToldOfARewindOnce) {
  ocean_.Subscribe("g");
  ASSERT_TRUE(ocean_.Puts(0, 6));
  ocean_.ReadAll({"g"});
  ocean_.Must(core::Unsubscribe{"g"});
  ocean_.Must(core::Rewind{2, Token{7}});
  ocean_.Subscribe("g");
  EXPECT_TRUE(IsOwedNews({"g"}));
  ocean_.Must(core::Unsubscribe{"g"});
  ocean_.Must(core::Confirm{{"g"}});
  ocean_.Subscribe("g");
  EXPECT_FALSE(IsOwedNews({"g"}));
}

TEST_F(OwedSteps, AReaderIsFencedOnlyByAStepThatAnotherOpenedAfterItBegan) {
  ocean_.declaration.consumers = {{"g", 2}};
  ASSERT_TRUE(ocean_.Puts(0, 4));
  ocean_.Open({"g"}, 0);
  const core::Release late{.step = 0, .consumer = {"g"}, .opened_at = ocean_.now()};
  const std::vector<Step> known = BeginReading({"g"});
  ocean_.Must(late);
  ocean_.Must(core::Release{.step = 1, .consumer = {"g"}, .blind = true});
  Read({"g", 1}, 3);
  EXPECT_TRUE(IsSoleReader({"g"}, known));
  Read({"g"}, 2);
  EXPECT_FALSE(IsSoleReader({"g"}, known));
}

}  // namespace
}  // namespace sluice::test
