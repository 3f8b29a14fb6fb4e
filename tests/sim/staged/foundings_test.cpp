// Nodes that come back empty found no second cluster beside the first, and hide no loss if they do.
#include "sim/staged/backlog.h"

namespace sluice::sim {
namespace {

Nodes Founders() { return {0, 1, 2}; }

class FoundingsTest : public Backlog {
 protected:
  void StartAndGrow(int joiners) {
    Start(3);
    for (int added = 0; added < joiners; ++added) {
      cluster().Start(cluster().Add(fmt::format("late{}", added)));
    }
    Must(Put(0));
    world().RunFor(5s);
    first_ = StateOf(0).founding();
  }
  void Wipe(const Nodes& nodes) {
    CutPower(nodes);
    for (const NodeId node : nodes) machine(node).disk = cluster().BlankDisk();
  }
  void Revive(const Nodes& nodes) {
    for (const NodeId node : nodes) cluster().Start(machine(node));
  }
  // One that has seen nothing from before, as a script has not.
  void NewUser() { user_.emplace(world(), cluster(), fmt::format("user{}", ++users_made_)); }
  Result<User::StepPtr> ObserveLatest() {
    const auto observer = std::make_shared<client::ReaderState>(client::ReaderState{"s", {}});
    return user().Wait(user().Start(10s, &client::Session::Observe, observer, std::nullopt, false));
  }

  FoundingId first_ = 0;
  int users_made_ = 0;
};

INSTANTIATE_TEST_SUITE_P(Seeds, FoundingsTest, testing::Range<std::uint64_t>(1, 4));

TEST_P(FoundingsTest, ASalvageKeepsTheFounding) {
  StartAndGrow(0);
  Reboot(All());
  EXPECT_TRUE(FailsWith(Put(1), Code::kDataLost));
  EXPECT_GT(first_, kUnnamedFounding);
  EXPECT_EQ(user().GetStatus().founding, first_);
  EXPECT_FALSE(user().GetStatus().may_lack_streams);
}

TEST_P(FoundingsTest, ARebootJustAfterTheFoundingNeedsNoOperator) {
  Prepare(3, /*mounts=*/true);
  const auto has_noted = [&](NodeId node) { return machine(node).noted != 0; };
  ASSERT_TRUE(world().RunUntil([&] { return std::ranges::any_of(All(), has_noted); }));
  Reboot(All());
  world().RunFor(60s);
  NewUser();
  EXPECT_TRUE(user().GetStatus().is_protected);
}

TEST_P(FoundingsTest, EmptyFoundersHearOutTheNodesThatJoined) {
  for (const bool recorded : {false, true}) {
    StartAndGrow(2);
    cluster().past = {.known = false};
    if (recorded) cluster().past.foundings = {first_};
    Wipe(Founders());
    for (const NodeId late : {3, 4}) machine(late).process->Pause();
    Revive(Founders());
    world().RunFor(recorded ? 3s : 500ms);
    for (const NodeId late : {3, 4}) machine(late).process->Resume();
    world().RunFor(10s);
    NewUser();
    EXPECT_THAT(user().GetStatus().missing_nodes, testing::ElementsAreArray(Founders()));
    user().AcceptLoss();
    world().RunFor(2s);
    for (const NodeId node : All()) EXPECT_TRUE(StateOf(node).IsOrSucceeds(first_));
    EXPECT_TRUE(FailsWith(Next(User::OpenReader("s")), Code::kDataLost));
  }
}

TEST_P(FoundingsTest, FoundersThatLeftAreCalledBackBeforeTheyFoundFromAnOldFile) {
  StartAndGrow(3);
  for (const NodeId node : Founders()) {
    Wipe({node});
    world().RunFor(10s);
    Must(user().Wait(user().Start(User::kPatience, &client::Session::Dismiss, node, false)));
  }
  world().RunFor(10s);
  cluster().past.known = false;
  Revive(Founders());
  world().RunFor(5s);
  for (const NodeId node : All()) EXPECT_EQ(StateOf(node).founding(), first_);
}

TEST_P(FoundingsTest, AFoundingAnewTellsReadersOfWhatWritersDoNotWriteAgain) {
  StartAndGrow(0);
  cluster().past.foundings = {first_};
  user_.reset();
  Wipe(All());
  Revive(All());
  NewUser();
  world().RunFor(60s);
  EXPECT_TRUE(FailsWith(ObserveLatest(), Code::kUnavailable, "is not founded anew"));
  user().AcceptLoss();
  EXPECT_TRUE(FailsWith(ObserveLatest(), Code::kNotYet, "that were lost"));
  EXPECT_NE(user().GetStatus().founding, first_);
  EXPECT_TRUE(user().GetStatus().may_lack_streams);

  writer_ = user().OpenWriter("s");
  Must(Put(3));
  const User::ReaderPtr reader = User::OpenReader("s");
  EXPECT_TRUE(FailsWith(Hear(reader), Code::kDataLost, "goes on at step 3"));
  EXPECT_TRUE(Ok(Get(Must(Hear(reader)))));
  EXPECT_TRUE(FailsWith(Open(0), Code::kDataLost));

  user().Put(user().OpenWriter("whole"), 0);
  EXPECT_TRUE(Ok(Hear(User::OpenReader("whole"))));

  const User::WriterPtr swapping = user().OpenWriter("swapped");
  for (const Step step : {1, 0, 2}) user().Put(swapping, step);
  EXPECT_TRUE(Ok(Hear(User::OpenReader("swapped"))));

  user().Administer("anew", wire::Rewind{0});
  user().Put(user().OpenWriter("anew"), 3);
  EXPECT_TRUE(FailsWith(user().Release(User::OpenReader("anew"), 3), Code::kRewound));
  const User::ReaderPtr restarted = User::OpenReader("anew");
  EXPECT_TRUE(FailsWith(Hear(restarted), Code::kRewound));
  EXPECT_TRUE(Ok(Hear(restarted)));

  user().Close(user().OpenWriter("finished"));
  EXPECT_TRUE(FailsWith(Hear(User::OpenReader("finished")), Code::kDataLost));

  Must(user().Wait(user().Start(User::kPatience, &client::Session::ForgetStreams)));
  user().Put(user().OpenWriter("another"), 3);
  EXPECT_TRUE(Ok(Hear(User::OpenReader("another"))));
}

TEST_P(FoundingsTest, TwoFoundingsThatMeetKeepApartAndPutTheirStreamsBeginningsInDoubt) {
  StartAndGrow(4);
  user_.reset();
  const Nodes joiners{3, 4, 5, 6};
  for (const NodeId late : joiners) machine(late).process->Pause();
  Wipe(Founders());
  Revive(Founders());
  NewUser();
  writer_ = user().OpenWriter("s");
  Must(Put(1));

  for (const NodeId late : joiners) machine(late).process->Resume();
  world().RunFor(10s);
  EXPECT_TRUE(Ok(Put(2)));
  const User::ReaderPtr reader = User::OpenReader("s");
  EXPECT_TRUE(FailsWith(Hear(reader), Code::kDataLost, "goes on at step 1"));
  EXPECT_TRUE(FailsWith(Open(0), Code::kDataLost));
  EXPECT_TRUE(Ok(Get(Must(Hear(reader)))));
  EXPECT_THAT(user().GetStatus().foreign_nodes, testing::ElementsAre(3, 4, 5, 6));
  for (const NodeId late : joiners) EXPECT_EQ(StateOf(late).founding(), first_);

  RestartModelAt(2);
  world().RunFor(10s);
  EXPECT_TRUE(Ok(Put(3))) << "one meeting is news only once";
}

TEST_P(FoundingsTest, ASalvageFromACopyThatKnowsNoStreamPassesOverNoStep) {
  Start(8);
  const Nodes voters = Voters();
  user().Put(user().OpenWriter("late"), 0);
  user_.reset();
  CutPower(All());
  Wipe(voters);
  PowerUp();
  NewUser();
  user().AcceptLossOnceItIsNamed();
  const User::WriterPtr writer = user().OpenWriter("late");
  user().Put(writer, 1);
  user().Close(writer);
  EXPECT_TRUE(FailsWith(Next(User::OpenReader("late")), Code::kDataLost));
}

TEST_P(FoundingsTest, AnObserverIsToldOfALossUntilTheStreamIsRewound) {
  StartAndGrow(0);
  user().Close(writer_);
  Reboot(All());
  NewUser();
  EXPECT_TRUE(FailsWith(ObserveLatest(), Code::kDataLost));
  user().Administer("s", wire::Rewind{0});
  EXPECT_TRUE(FailsWith(ObserveLatest(), Code::kNotYet));
}

}  // namespace
}  // namespace sluice::sim
