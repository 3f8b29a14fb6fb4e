// Hosts lose their power, and with it their memory and whatever their disks had not synced.
#include <list>

#include "sim/staged/backlog.h"

namespace sluice::sim {
namespace {

class RebootTest : public Backlog {};

INSTANTIATE_TEST_SUITE_P(Seeds, RebootTest, testing::Range<std::uint64_t>(1, 4));

TEST_P(RebootTest, EvictedStepsSurviveRebootsThatInterruptEachOther) {
  const Steps evicted = StartWithBacklog(3);
  for (int reboots = 0; reboots < 8; ++reboots) {
    Reboot(All());
    world().RunFor(world().rng().Between(1500ms, 2600ms));
  }
  ExpectKept(evicted);
  EXPECT_TRUE(FailsWith(Put(kBacklog), Code::kDataLost));
}

TEST_P(RebootTest, EvictedStepsSurviveARebootOfMostVoters) {
  const Steps evicted = StartWithBacklog(9);
  Nodes voters = Voters();
  voters.resize(3);
  Reboot(voters);
  ExpectKept(evicted);
}

TEST_P(RebootTest, EvictedStepsSurviveARebootThatCostsOneHostItsDisks) {
  const Steps evicted = StartWithBacklog(4);
  CutPower(All());
  machine(GetParam()).disk = cluster().BlankDisk();
  PowerUp();
  ExpectKept(evicted);
}

TEST_P(RebootTest, AStepThatWasEndedJustBeforeDoesNotComeBack) {
  Steps evicted = StartWithBacklog(3);
  Steps ended;
  const auto end_and_reboot = [&](Step step, const auto& end) {
    // Its fragments come back too, as when the deletion of their files was never synced.
    std::vector<FakeDirectory> flash;
    for (const NodeId node : All()) flash.push_back(machine(node).disk.flash);
    end();
    CutPower(All());
    for (const NodeId node : All()) machine(node).disk.flash = flash[node];
    PowerUp();
    ended.insert(step);
    ExpectKept(evicted, ended);
  };
  const Step first = *evicted.begin();
  const Step second = *std::next(evicted.begin());
  const Step last = *evicted.rbegin();
  end_and_reboot(first, [&] { user().Release(Must(Open(first))); });
  end_and_reboot(second, [&] { user().Administer("s", wire::Abort{second}); });
  for (Step step = last; step < kBacklog; ++step) ended.insert(step);
  end_and_reboot(last, [&] { user().Administer("s", wire::Rewind{last}); });
}

TEST_P(RebootTest, AStepThatWasOpenCanStillBeReadAndReleased) {
  const Step step = *StartWithBacklog(3).begin();
  const User::StepPtr open = Must(Open(step));
  Reboot(All());
  EXPECT_TRUE(Ok(Get(open)));
  user().Release(open);
  EXPECT_TRUE(FailsWith(Read(step), Code::kAlreadyFreed));
}

TEST_P(RebootTest, AReaderIsToldOfTheLossAndThenGetsWhatWasKept) {
  Steps unread = StartWithBacklog(3);
  Reboot(All());
  const User::ReaderPtr reader = User::OpenReader("s");
  EXPECT_TRUE(FailsWith(Next(reader), Code::kDataLost));
  while (!unread.empty()) {
    const User::StepPtr open = Must(Next(reader));
    if (unread.erase(open->pin.step) > 0) {
      EXPECT_TRUE(Ok(Get(open)));
    }
    user().Release(open);
  }
}

TEST_P(RebootTest, ASecondRebootIsNewsOnlyIfTheStreamHadGoneOn) {
  Start(3);
  Must(Put(0));
  const User::ReaderPtr reader = Must(Open(0))->reader;
  Reboot(All());
  EXPECT_TRUE(FailsWith(Hear(reader), Code::kDataLost, "from step 0 on"));
  EXPECT_TRUE(FailsWith(Hear(reader, 1s), Code::kNotYet));
  world().RunFor(2s);

  Reboot(All());
  EXPECT_TRUE(FailsWith(Put(1), Code::kDataLost, "from step 0 on"));
  RestartModelAt(1);
  EXPECT_TRUE(FailsWith(Hear(reader), Code::kRewound));
  EXPECT_TRUE(Ok(Get(Must(Hear(reader)))));

  Reboot(All());
  RestartModelAt(2);
  EXPECT_TRUE(FailsWith(Hear(reader), Code::kDataLost, "from step 1 on"));
}

TEST_P(RebootTest, WordOfOneLossDoesNotStandForAWiderOneDuringTheSameCall) {
  for (std::uint64_t requests = 1; requests <= 4; ++requests) {
    Start(3);
    Must(Put(0));
    const User::StepPtr first = Must(Open(0));
    user().Release(first);
    world().RunFor(2s);
    Reboot(All());
    world().RunFor(5s);

    const Machine& gateway = user().Gateway();
    const auto sent = [&] {
      return world().network().Messages(user().host(), gateway.address, kControlPort);
    };
    const std::uint64_t before = sent();
    const Call<User::StepPtr> next = user().StartOpen(first->reader);
    ASSERT_TRUE(world().RunUntil([&] { return sent() >= before + requests; }, 5s));
    CutPower(All());
    for (const NodeId node : All()) machine(node).disk = cluster().BlankDisk();
    PowerUp();
    Result<User::StepPtr> told = user().Wait(next);
    ASSERT_TRUE(FailsWith(told, Code::kDataLost));
    user().session().NoteTaken(*first->reader, told.error());
    if (told.error().step != 0) told = Hear(first->reader, 5s);
    EXPECT_TRUE(FailsWith(told, Code::kDataLost, "from step 0 on")) << requests;
  }
}

TEST_P(RebootTest, AReaderIsToldAgainWhenAnOldWriterShowsThatARewindWasLost) {
  Start(3);
  Must(Put(0));
  const User::StepPtr first = Must(Open(0));
  user().Release(first);
  world().RunFor(2s);
  const FakeDirectory before = machine(0).disk.ledger;
  RestartModelAt(0);
  CutPower(All());
  for (const NodeId node : All()) machine(node).disk = cluster().BlankDisk();
  machine(0).disk.ledger = before;
  PowerUp();
  user().AcceptLossOnceItIsNamed();
  EXPECT_TRUE(FailsWith(Hear(first->reader), Code::kDataLost, "from step 1 on"));
  EXPECT_TRUE(FailsWith(Put(1), Code::kDataLost, "from step 0 on"));
  EXPECT_TRUE(FailsWith(Hear(first->reader, 1s), Code::kDataLost, "from step 0 on"));
}

TEST_P(RebootTest, AClosedStreamThatLostNothingIsReadToItsEnd) {
  const Steps evicted = StartWithBacklog(3);
  user().Close(writer_);
  for (Step step = 0; step < kBacklog; ++step) {
    if (!evicted.contains(step)) user().Release(Must(Open(step)));
  }
  const User::StepPtr held = Must(Open(*evicted.begin()));
  const User::ReaderPtr reader = held->reader;
  world().RunFor(2s);
  Reboot(All());
  user().Release(held);
  for (const Step step : std::views::drop(evicted, 1)) {
    const User::StepPtr open = Must(Next(reader));
    EXPECT_EQ(open->pin.step, step);
    EXPECT_TRUE(Ok(Get(open)));
    user().Release(open);
  }
  EXPECT_TRUE(FailsWith(Next(reader), Code::kEndOfStream));
  EXPECT_TRUE(FailsWith(Next(User::OpenReader("s")), Code::kEndOfStream));
}

TEST_P(RebootTest, NoStepIsKeptIfTheDisksThatKnewOfItsEndMayBeGone) {
  const Steps evicted = StartWithBacklog(3);
  HangDisks({0});
  user().Release(Must(Open(*evicted.begin())));
  CutPower(All());
  for (const NodeId node : {1, 2}) machine(node).disk.ledger.files().clear();
  PowerUp();
  user().AcceptLossOnceItIsNamed();
  for (const Step step : evicted) EXPECT_TRUE(FailsWith(Read(step), Code::kDataLost));
}

TEST_P(RebootTest, FlashWithNoLedgerLeftIsNeitherDeletedNorPassedOver) {
  StartWithBacklog(3);
  CutPower(All());
  for (const NodeId node : All()) machine(node).disk.ledger.files().clear();
  PowerUp();
  world().RunFor(10s);
  EXPECT_THAT(user().GetStatus().awaiting, testing::HasSubstr("no copy of the ledger"));
  for (const NodeId node : All()) EXPECT_GT(machine(node).disk.flash.UsedBytes(), 0);
}

TEST_P(RebootTest, LogsThatAreAllPutBackAreFoundOutByTheDisks) {
  Start(3);
  std::vector<FakeDirectory> logs;
  for (const NodeId node : All()) logs.push_back(machine(node).disk.log);
  Must(Put(0));
  world().RunFor(2s);
  for (const NodeId node : All()) {
    cluster().Kill(machine(node));
    machine(node).disk.log = logs[node];
  }
  PowerUp();
  EXPECT_TRUE(FailsWith(Put(1), Code::kDataLost, "from step 0 on"));
}

TEST_P(RebootTest, AStreamThatHasJustBegunIsNotForgotten) {
  Start(3);
  Must(Put(0));
  Reboot(All());
  EXPECT_TRUE(FailsWith(Next(User::OpenReader("s")), Code::kDataLost, "from step 0 on"));
  EXPECT_TRUE(FailsWith(user().Wait(user().StartOpenWriter("s")), Code::kDataLost, "rewind"));
}

TEST_P(RebootTest, AStepThatWasWrittenLateIsNotPassedOverInSilence) {
  Start(3);
  for (const Step step : {0, 2}) {
    Must(Put(step));
    user().Release(Must(Open(step)));
  }
  world().RunFor(2s);
  Must(Put(1));
  Reboot(All());
  user().Administer("s", wire::Rewind{3});
  EXPECT_TRUE(FailsWith(Next(User::OpenReader("s")), Code::kDataLost, "from step 1 on"));
}

TEST_P(RebootTest, AConsumerIsNotToldToDiscardWhatItHasReleasedSinceARewind) {
  Start(3);
  Must(Put(0));
  user().Release(Must(Open(0)));
  RestartModelAt(0);
  user().Release(Must(Open(0)));
  Reboot(All());
  RestartModelAt(1);

  const User::ReaderPtr reader = User::OpenReader("s");
  Result<User::StepPtr> next = Next(reader);
  for (; !next && client::IsNews(next.error()); next = Next(reader)) {
    if (next.error().code == Code::kRewound) {
      EXPECT_EQ(next.error().step, 1) << "step 0 will not come again";
    }
    user().session().NoteTaken(*reader, next.error());
  }
  EXPECT_EQ(Must(next)->pin.step, 1);
}

TEST_P(RebootTest, AConsumerReadsOnOnlyOnceItsConfirmationIsOnDisk) {
  Start(3);
  Must(Put(0));
  user().Release(Must(Open(0)));
  RestartModelAt(0);
  HangDisks({0, 1});
  EXPECT_TRUE(FailsWith(Open(0), Code::kUnavailable, "disk"));
  user_.emplace(world(), cluster(), "successor");
  EXPECT_TRUE(FailsWith(Open(0), Code::kUnavailable, "disk"));
  ResumeDisks({0});
  EXPECT_TRUE(Ok(Read(0)));
}

TEST_P(RebootTest, AnOldReadersReleaseOfALaterStepCountsOrFails) {
  for (const bool closed : {true, false}) {
    Start(3);
    Must(Put(0));
    const User::StepPtr first = Must(Open(0));
    user().Release(first);
    if (closed) user().Close(writer_);
    world().RunFor(2s);
    Reboot(All());
    if (!closed) user().Administer("s", wire::Rewind{1});
    writer_ = user().OpenWriter("s");
    Must(Put(1));
    const Status released = user().Wait(user().Start<void, User::ReaderPtr, Step>(
        User::kPatience, &client::Session::Release, first->reader, 1));
    EXPECT_TRUE(closed ? Ok(released) : FailsWith(released, Code::kDataLost));
    EXPECT_EQ(user().GetStatus().buffers.empty(), closed);
  }
}

TEST_P(RebootTest, HandlesFromBeforeAreToldEvenIfEveryDiskIsEmpty) {
  Start(3);
  Must(Put(0));
  const User::StepPtr open = Must(Open(0));
  const User::WriterPtr old_writer = writer_;
  CutPower(All());
  for (const NodeId node : All()) machine(node).disk = cluster().BlankDisk();
  PowerUp();

  // Another program takes the stream's name, and the same step numbers.
  ++attempt_;
  User newcomer = users_->Connect("newcomer");
  writer_ = newcomer.OpenWriter("s");
  Must(Put(0));
  EXPECT_TRUE(FailsWith(Get(open), Code::kDataLost));
  user().Release(open);
  EXPECT_TRUE(Ok(Read(0)));
  EXPECT_TRUE(FailsWith(Next(open->reader), Code::kDataLost));
  writer_ = old_writer;
  EXPECT_TRUE(FailsWith(Put(1), Code::kDataLost));
}

TEST_P(RebootTest, AnObserverFromBeforeSeesTheStepsOfAClusterThatBeganAnew) {
  Start(3);
  const auto observer = std::make_shared<client::ReaderState>(client::ReaderState{"s", {}});
  const auto next = [&] {
    return user().Wait(user().Start(5s, &client::Session::Observe, observer, std::nullopt, true));
  };
  std::list<User> newcomers;
  for (int founding = 0; founding < 4; ++founding) {
    Must(Put(0));
    EXPECT_EQ(Must(next())->pin.step, 0);
    EXPECT_FALSE(next());
    CutPower(All());
    for (const NodeId node : All()) machine(node).disk = cluster().BlankDisk();
    PowerUp();
    const std::string name = fmt::format("newcomer{}", founding);
    writer_ = newcomers.emplace_back(world(), cluster(), name).OpenWriter("s");
  }
}

TEST_P(RebootTest, AnOldWriterTellsAnEmptyClusterWhatItHasLost) {
  Start(3);
  Must(Put(0));
  CutPower(All());
  for (const NodeId node : All()) machine(node).disk = cluster().BlankDisk();
  PowerUp();
  EXPECT_TRUE(FailsWith(Put(1), Code::kDataLost));
  EXPECT_TRUE(FailsWith(Next(User::OpenReader("s")), Code::kDataLost));
}

TEST_P(RebootTest, AModelWithNoHandleLeftTellsAnEmptyClusterAsItRewinds) {
  Start(3);
  for (const Step step : {0, 1}) Must(Put(step));
  user().Close(writer_);
  CutPower(All());
  for (const NodeId node : All()) machine(node).disk = cluster().BlankDisk();
  PowerUp();
  RestartModelAt(2);

  user_.emplace(world(), cluster(), "newcomer");
  const User::ReaderPtr reader = User::OpenReader("s");
  EXPECT_TRUE(FailsWith(Hear(reader), Code::kDataLost, "from step 0 on"));
  EXPECT_TRUE(FailsWith(Hear(reader), Code::kRewound, "to step 2"));
  EXPECT_TRUE(Ok(Get(Must(Hear(reader)))));
}

TEST_P(RebootTest, AnOldClientsNewReaderIsToldWhatAnEmptyClusterHasLost) {
  Start(3);
  for (const Step step : {0, 1}) Must(Put(step));
  user_.emplace(world(), cluster(), "analysis");
  user().Release(Must(Open(0)));
  CutPower(All());
  for (const NodeId node : All()) machine(node).disk = cluster().BlankDisk();
  PowerUp();
  User newcomer = users_->Connect("newcomer");
  newcomer.Put(newcomer.OpenWriter("s"), 2);
  const Result<User::StepPtr> heard = Hear(User::OpenReader("s"));
  ASSERT_TRUE(FailsWith(heard, Code::kDataLost, "the beginning of stream 's'"));
  EXPECT_EQ(heard.error().step, 0);
}

TEST_P(RebootTest, StepsInMemoryNeverWaitForADisk) {
  Start(3);
  Must(Put(0));
  user().Release(Must(Open(0)));
  HangDisks(All());
  for (Step step = 1; step < kBacklog; ++step) {
    Must(Put(step, 1s));
    Must(user().Wait(StartRelease(Must(Open(step)), 1s)));
  }
}

TEST_P(RebootTest, ARankThatItsGroupHasGainedReleasesOnlyOnceTheDisksKnowIt) {
  Start(3);
  Must(Put(0));
  user().Release(Must(Open(0)));
  HangDisks(All());
  Declaration grown = User::EmptyStep();
  grown.consumers[0].ranks = 2;
  Must(user().Wait(user().StartPut(writer_, 1, grown)));
  const User::ReaderPtr gained = User::OpenReader("s");
  gained->consumer.rank = 1;
  gained->ranks = 2;
  EXPECT_TRUE(FailsWith(user().Release(gained, 1), Code::kUnavailable, "disk"));
  ResumeDisks(All());
  EXPECT_TRUE(Ok(user().Release(gained, 1)));
}

TEST_P(RebootTest, EvictionsAndTheEndsOfEvictedStepsWaitForTheDisks) {
  const Steps evicted = StartWithBacklog(3);
  HangDisks({0, 1});
  const User::StepPtr open = Must(Open(*evicted.begin()));
  EXPECT_TRUE(FailsWith(user().Wait(StartRelease(open, 3s)), Code::kUnavailable, "disk"));
  Step step = kBacklog;
  while (Put(step, 3s)) ++step;
  EXPECT_LT(*Evicted().rbegin(), kBacklog);

  ResumeDisks({0});
  user().Release(open);
  EXPECT_TRUE(Ok(Put(step)));
}

TEST_P(RebootTest, ANewReaderIsNotShownAReleaseThatARebootCouldUndo) {
  const Steps evicted = StartWithBacklog(3);
  const Step first = *evicted.begin();
  for (Step step = 0; step < first; ++step) user().Release(Must(Open(step)));
  HangDisks({0, 1});
  EXPECT_FALSE(user().Wait(StartRelease(Must(Open(first)), 1s)));
  EXPECT_TRUE(FailsWith(Next(User::OpenReader("s")), Code::kUnavailable, "disk"));

  ResumeDisks({0});
  EXPECT_EQ(Must(Next(User::OpenReader("s")))->pin.step, first + 1);
}

TEST_P(RebootTest, NoReaderIsToldThatAStepIsOverUntilThatIsOnDisk) {
  const Steps evicted = StartWithBacklog(3);
  const Step released = *evicted.begin();
  const Step aborted = *evicted.rbegin();
  const User::StepPtr open = Must(Open(aborted));
  const auto observe = [&](Step step) {
    return user().Wait(user().Start(1s, &client::Session::Observe, User::OpenReader("s"),
                                    std::optional(step), false));
  };
  HangDisks({0, 1});
  const User::StepPtr first = Must(user().Wait(user().StartOpen(open->reader, released)));
  EXPECT_FALSE(user().Wait(StartRelease(first, 1s)));
  EXPECT_FALSE(user().Wait(user().Start(1s, &client::Session::Administer, "s",
                                        wire::StreamCommand::Action(wire::Abort{aborted}))));
  EXPECT_TRUE(FailsWith(Open(released), Code::kUnavailable, "disk"));
  EXPECT_TRUE(FailsWith(observe(released), Code::kUnavailable, "disk"));
  EXPECT_TRUE(FailsWith(Get(open), Code::kUnavailable, "disk"));
  EXPECT_TRUE(FailsWith(Next(open->reader), Code::kUnavailable, "disk"));

  ResumeDisks({0});
  EXPECT_TRUE(FailsWith(Open(released), Code::kAlreadyFreed));
  EXPECT_TRUE(FailsWith(observe(released), Code::kAlreadyFreed));
  EXPECT_TRUE(FailsWith(Get(open), Code::kAborted));
}

TEST_P(RebootTest, NoReaderEntersAnEraThatAnotherRebootCouldUndo) {
  const Steps evicted = StartWithBacklog(3);
  CutPower(All());
  LeaveRoomForNotesOnly(All());
  PowerUp();
  EXPECT_TRUE(FailsWith(Open(*evicted.begin()), Code::kUnavailable, "disk"));

  MendDisks(All());
  const User::StepPtr open = Must(Open(*evicted.begin()));
  Reboot(All());
  EXPECT_TRUE(Ok(Get(open)));
}

TEST_P(RebootTest, OtherNodesStandInForVotersWhoseDisksHang) {
  const Steps evicted = StartWithBacklog(8);
  HangDisks(Voters());
  user().Release(Must(Open(*evicted.begin())));
  Reboot(All());
  ExpectKept(evicted, {*evicted.begin()});
}

TEST_P(RebootTest, OtherNodesStayOutWhileTheVotersDisksAreOnlySlow) {
  Start(8);
  const Nodes voters = Voters();
  std::vector<Call<User::WriterPtr>> opens;
  while (opens.size() < 60) {
    HangDisks(voters);
    for (int each = 0; each < 2; ++each) {  // The second is due behind the write of the first.
      opens.push_back(user().StartOpenWriter(fmt::format("new{}", opens.size())));
      world().RunFor(100ms);
    }
    ResumeDisks(voters);
    world().RunFor(1us);
  }
  for (const auto& open : opens) EXPECT_TRUE(Ok(user().Wait(open)));
  EXPECT_EQ(StateOf(0).nodes[voters.size()].on_disk, 0);
  EXPECT_LT(machine(voters.size()).disk.ledger.counts().writes, 15);
}

TEST_P(RebootTest, ACopyThatIsDeletedOrRefusedIsWrittenAgain) {
  Start(3);
  for (const NodeId node : All()) machine(node).disk.ledger.files().clear();
  for (const NodeId node : All()) machine(node).disk.ledger.faults().capacity_bytes = 0;
  EXPECT_TRUE(FailsWith(user().Wait(user().StartOpenWriter("t", 0, 3s)), Code::kUnavailable));
  for (const NodeId node : All()) machine(node).disk.ledger.faults() = {};
  for (Step step = 0; step < kBacklog; ++step) Must(Put(step));
  const Steps evicted = Evicted();
  Reboot(All());
  ExpectKept(evicted);
}

TEST_P(RebootTest, NodesWhoseMemoryFolderIsFullGoOnVoting) {
  Start(3);
  for (const NodeId node : All()) machine(node).disk.log.faults().capacity_bytes = 0;
  Must(Put(0));
  EXPECT_TRUE(Ok(Read(0)));
  for (const NodeId node : All()) machine(node).disk.log.faults() = {};
  world().RunFor(3s);
  for (const NodeId node : All()) cluster().Kill(machine(node));
  PowerUp();
  EXPECT_TRUE(Ok(Read(0)));
}

}  // namespace
}  // namespace sluice::sim
