// What a reboot of every host leaves of subscriptions.
#include "sim/staged/backlog.h"

namespace sluice::sim {
namespace {

class SubscriptionsTest : public Backlog {
 protected:
  SubscriptionsTest() { groups_.clear(); }

  Result<Step> Subscribe(const std::string& stream, const Subscription& terms = {},
                         Timeout timeout = User::kPatience) {
    return user().Wait(user().Start(timeout, &client::Session::Subscribe, stream, "g", terms));
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, SubscriptionsTest, testing::Range<std::uint64_t>(1, 3));

TEST_P(SubscriptionsTest, OneIsAnsweredOnlyOnceItIsOnDisk) {
  Start(3);
  HangDisks(All());
  EXPECT_TRUE(FailsWith(Subscribe("new", {.every = 2}, 2s), Code::kUnavailable));
  ResumeDisks(All());
  Must(Subscribe("new", {.every = 2}));
  Reboot(All());
  world().RunFor(20s);
  const User::WriterPtr writer = user().OpenWriter("new");
  Declaration declaration = User::EmptyStep();
  declaration.consumers.clear();
  for (const Step step : {1, 2}) Must(user().Wait(user().StartPut(writer, step, declaration)));
  EXPECT_EQ(Must(Next(User::OpenReader("new")))->pin.step, 2);
}

TEST_P(SubscriptionsTest, StepsThatWaitForOneGoToFlashAndOutlastIt) {
  const Steps evicted = StartWithBacklog(3);
  Reboot(All());
  world().RunFor(20s);
  Must(Subscribe("s"));
  EXPECT_TRUE(FailsWith(Next(User::OpenReader("s")), Code::kDataLost));
  ExpectKept(evicted);
}

TEST_P(SubscriptionsTest, AStepThatWasOpenAtARebootIsNotSkippedUnderLaterTerms) {
  Start(3);
  Must(Subscribe("s"));
  for (Step step = 0; step < kBacklog; ++step) Must(Put(step));
  const Step opened = *Evicted().begin();
  user().session().Abandon(*Must(Open(opened)));
  Reboot(All());
  world().RunFor(20s);
  Must(Subscribe("s", {.max_lag = 1}));
  EXPECT_TRUE(Ok(Read(opened)));
}

TEST_P(SubscriptionsTest, OnlyAStepOnFlashWaitsForDisksThatHang) {
  Start(3);
  Must(Subscribe("s"));
  Must(Put(0));
  HangDisks(All());
  EXPECT_TRUE(Ok(Read(0)));
  ResumeDisks(All());
  for (Step step = 1; step <= kBacklog; ++step) Must(Put(step));
  const Steps evicted = Evicted();
  HangDisks({1});
  EXPECT_TRUE(Ok(Read(*evicted.rbegin())));
  HangDisks({0, 2});
  EXPECT_TRUE(FailsWith(Open(*evicted.begin()), Code::kUnavailable));
  ResumeDisks(All());
  EXPECT_TRUE(Ok(Read(*evicted.begin())));
}

TEST_P(SubscriptionsTest, TheFirstIsToldOfStepsThatWereLostWhileTheyWaited) {
  Start(3);
  for (const Step step : {0, 1}) Must(Put(step));
  Reboot(All());
  world().RunFor(20s);
  RestartModelAt(2);
  EXPECT_EQ(Must(Subscribe("s")), 2);
  EXPECT_TRUE(FailsWith(Next(User::OpenReader("s")), Code::kDataLost));
}

TEST_P(SubscriptionsTest, ALaterOneIsNotToldOfAnOldLoss) {
  groups_ = {{"declared"}};
  Start(3);
  for (const Step step : {0, 1}) Must(Put(step));
  Reboot(All());
  world().RunFor(20s);
  RestartModelAt(2);
  Must(Subscribe("s", {.from_oldest = true}));
  EXPECT_EQ(Must(Next(User::OpenReader("s")))->pin.step, 2);
}

}  // namespace
}  // namespace sluice::sim
