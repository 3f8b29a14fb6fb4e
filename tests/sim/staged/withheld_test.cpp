// More nodes than the parity covers come back without their disks, and later with them.
#include "sim/staged/backlog.h"

namespace sluice::sim {
namespace {

class WithheldTest : public Backlog {
 protected:
  void RebootWithout(const Nodes& nodes) {
    CutPower(All());
    for (const NodeId node : nodes) {
      mislaid_.insert_or_assign(node, std::exchange(machine(node).disk, cluster().BlankDisk()));
    }
    PowerUp();
    world().RunFor(10s);
  }
  void Return(const Nodes& nodes) {
    CutPower(nodes);
    for (const NodeId node : nodes) {
      machine(node).disk = mislaid_.at(node);
      cluster().Start(machine(node));
    }
    world().RunFor(15s);
  }
  void ExpectWithheld(const Steps& steps) {
    for (const Step step : steps) EXPECT_TRUE(FailsWith(Read(step), Code::kDataLost, "unmounted"));
  }

  // The copies of the `stale` nodes know none of the steps. Returns the evicted steps.
  Steps StartBehindTheBackOf(std::uint32_t nodes, const Nodes& stale) {
    Start(nodes);
    world().RunFor(5s);
    FillDisks(stale);
    return PutBacklog();
  }
  Steps PutBacklog() {
    for (Step step = 0; step < kBacklog; ++step) Must(Put(step));
    world().RunFor(3s);
    Steps evicted = Evicted();
    Check(evicted.size() >= 4, "the backlog outgrows memory");
    return evicted;
  }
  void RebootStaleWithout(const Nodes& nodes) {
    CutPower(All());
    MendDisks(All());
    RebootWithout(nodes);
  }
  // Each node changes between its own folder and the one that stands in for it.
  void RebootSwapping(const Nodes& nodes) {
    CutPower(All());
    for (const NodeId node : nodes) {
      std::swap(machine(node).disk,
                mislaid_.try_emplace(node, cluster().BlankDisk()).first->second);
    }
    PowerUp();
    world().RunFor(15s);
  }

  std::map<NodeId, Disk> mislaid_;
};

INSTANTIATE_TEST_SUITE_P(Seeds, WithheldTest, testing::Range<std::uint64_t>(1, 4));

TEST_P(WithheldTest, StepsOnFlashAreWholeAgainWhenTheDisksReturn) {
  for (const auto& [nodes, mislaid] :
       {std::pair(3, Nodes{1, 2}), {9, {1, 7}}, {9, {0, 1, 2, 3, 4}}}) {
    const Steps evicted = StartWithBacklog(nodes);
    world().RunFor(3s);
    RebootWithout(mislaid);
    ExpectWithheld(evicted);
    Return(mislaid);
    ExpectKept(evicted);
    for (const BufferStatus& step : user().GetStatus().buffers) {
      EXPECT_TRUE(step.state != BufferState::kLost || !evicted.contains(step.step));
    }
  }
}

TEST_P(WithheldTest, TheyOutlastFurtherRebootsAndWaitForEnoughDisks) {
  const Steps evicted = StartWithBacklog(5);
  RebootWithout({1, 2, 3});
  Reboot(All());
  Return({1});
  Reboot(All());
  ExpectWithheld(evicted);
  Return({2, 3});
  Reboot(All());
  ExpectKept(evicted);
}

TEST_P(WithheldTest, NoReaderGetsThemMeanwhile) {
  const Steps evicted = StartWithBacklog(3);
  RebootWithout({1, 2});
  const User::ReaderPtr reader = User::OpenReader("s");
  EXPECT_TRUE(FailsWith(Hear(reader), Code::kDataLost));
  EXPECT_TRUE(FailsWith(Hear(reader, 1s), Code::kNotYet));
  const auto observer = std::make_shared<client::ReaderState>(client::ReaderState{"s", {}});
  for (const std::optional<Step> step : {std::optional(*evicted.begin()), {}}) {
    EXPECT_TRUE(
        FailsWith(user().Wait(user().Start(1s, &client::Session::Observe, observer, step, false)),
                  Code::kDataLost));
  }
  const ClusterStatus status = user().GetStatus();
  EXPECT_GE(status.buffers.size(), evicted.size());
  for (const BufferStatus& step : status.buffers) EXPECT_EQ(step.state, BufferState::kLost);
}

// Disks that return together cause a salvage. One at a time, they vouch to the running ledger.
TEST_P(WithheldTest, AStepThatOnlyTheMissingDisksSawEndDoesNotComeBack) {
  for (const std::vector<Nodes>& returns : {std::vector<Nodes>{{1, 2}}, {Nodes{1}, Nodes{2}}}) {
    const Steps evicted = StartWithBacklog(3);
    world().RunFor(2s);
    std::vector<FakeDirectory> flash;
    for (const NodeId node : All()) flash.push_back(machine(node).disk.flash);
    const Steps ended{*evicted.begin(), *evicted.rbegin()};
    HangDisks({0});
    user().Release(Must(Open(*evicted.begin())));
    user().Administer("s", core::Abort{*evicted.rbegin()});
    CutPower(All());
    for (const NodeId node : All()) machine(node).disk.flash = flash[node];
    RebootWithout({1, 2});
    ExpectWithheld(ended);
    for (const Nodes& nodes : returns) Return(nodes);
    ExpectKept(evicted, ended);
  }
}

TEST_P(WithheldTest, NorDoesItComeTwiceToOneOfItsConsumers) {
  groups_.push_back({"other", 1});
  const Steps evicted = StartWithBacklog(3);
  world().RunFor(2s);
  HangDisks({0});
  user().Release(Must(Open(*evicted.begin())));
  RebootWithout({1, 2});
  Return({1, 2});
  EXPECT_TRUE(FailsWith(Read(*evicted.begin()), Code::kAlreadyFreed, "already released"));
}

TEST_P(WithheldTest, AReleaseCountsMeanwhile) {
  const Steps evicted = StartWithBacklog(3);
  const User::StepPtr open = Must(Open(*evicted.begin()));
  world().RunFor(2s);
  RebootWithout({1, 2});
  user().Release(open);
  Return({1, 2});
  ExpectKept(evicted, {*evicted.begin()});
}

TEST_P(WithheldTest, AReleaseCountsAfterTheyAreHandedBack) {
  const Steps evicted = StartWithBacklog(3);
  const User::StepPtr open = Must(Open(*evicted.begin()));
  world().RunFor(2s);
  RebootWithout({1, 2});
  Return({1, 2});
  Reboot(All());
  user().Release(open);
  ExpectKept(evicted, {*evicted.begin()});
}

TEST_P(WithheldTest, ARewindGivesThemUp) {
  const Steps evicted = StartWithBacklog(3);
  RebootWithout({1, 2});
  RestartModelAt(kBacklog);
  world().RunFor(5s);
  const ClusterStatus status = user().GetStatus();
  EXPECT_EQ(status.buffers.size(), 1);
  EXPECT_TRUE(status.is_protected);
  EXPECT_EQ(machine(0).disk.flash.UsedBytes(), 0);
  Return({1, 2});
  for (const Step step : evicted) EXPECT_TRUE(FailsWith(Read(step), Code::kDataLost));
}

TEST_P(WithheldTest, ReturningDisksBringTheStepsThatNoSurvivorKnew) {
  for (const auto& [nodes, stale, mislaid] :
       {std::tuple(3, Nodes{0}, Nodes{1, 2}), {9, {5, 6, 7, 8}, {0, 1, 2, 3, 4}}}) {
    const Steps evicted = StartBehindTheBackOf(nodes, stale);
    RebootStaleWithout(mislaid);
    for (const Step step : evicted) EXPECT_TRUE(FailsWith(Read(step), Code::kDataLost));
    Reboot(All());
    world().RunFor(10s);
    Return(mislaid);
    ExpectKept(evicted);
    Reboot(All());
    ExpectKept(evicted);
    for (const Step step : evicted) user().Release(Must(Open(step)));
    RestartModelAt(0);
    world().RunFor(5s);
    EXPECT_TRUE(user().GetStatus().is_protected);
    for (const NodeId node : All()) EXPECT_EQ(machine(node).disk.flash.UsedBytes(), 0);
  }
}

TEST_P(WithheldTest, OnlyTheFurthestCopyDecidesWhichOfThemThereAre) {
  for (const Nodes& order : {Nodes{1, 2, 3, 4}, {2, 3, 1, 4}}) {
    const Steps evicted = StartBehindTheBackOf(5, {0});
    FillDisks({1});
    std::vector<FakeDirectory> flash;
    for (const NodeId node : All()) flash.push_back(machine(node).disk.flash);
    const Steps ended{*evicted.begin(), *evicted.rbegin()};
    user().Release(Must(Open(*evicted.begin())));
    user().Administer("s", core::Abort{*evicted.rbegin()});
    world().RunFor(2s);
    CutPower(All());
    for (const NodeId node : All()) machine(node).disk.flash = flash[node];
    RebootStaleWithout({1, 2, 3, 4});
    for (const NodeId node : order) {
      Return({node});
      for (const Step step : ended) EXPECT_FALSE(Read(step));
    }
    ExpectKept(evicted, ended);
  }
}

TEST_P(WithheldTest, AReleaseCountsBeforeItsStepIsBrought) {
  const Steps evicted = StartBehindTheBackOf(3, {0});
  const User::StepPtr open = Must(Open(*evicted.begin()));
  RebootStaleWithout({1, 2});
  user().Release(open);
  Return({1, 2});
  ExpectKept(evicted, {*evicted.begin()});
}

TEST_P(WithheldTest, NoStepIsBroughtToAStreamThatHasGoneOn) {
  const Steps evicted = StartBehindTheBackOf(3, {0});
  RebootStaleWithout({1, 2});
  user().Administer("s", core::Rewind{0});
  Reboot(All());
  world().RunFor(10s);
  Return({1, 2});
  for (const Step step : evicted) EXPECT_FALSE(Read(step));
  for (const NodeId node : All()) EXPECT_EQ(machine(node).disk.flash.UsedBytes(), 0);
}

TEST_P(WithheldTest, ARewindThatOnlyTheMissingDisksKnowComesWithItsSteps) {
  StartWithBacklog(3);
  const User::ReaderPtr reader = User::OpenReader("s");
  user().Release(Must(Next(reader)));
  world().RunFor(2s);
  FillDisks({0});
  RestartModelAt(0);
  const Steps evicted = PutBacklog();
  RebootStaleWithout({1, 2});
  Return({1, 2});
  const User::ReaderPtr restarted = User::OpenReader("s");
  std::set<Code> news;
  for (int i = 0; i < 2; ++i) {
    if (const Result<User::StepPtr> next = Hear(restarted); !next) news.insert(next.error().code);
  }
  EXPECT_THAT(news, testing::UnorderedElementsAre(Code::kDataLost, Code::kRewound));
  ExpectKept(evicted);
}

TEST_P(WithheldTest, FilesOfUnknownStepsMakeWayForNewOnes) {
  StartBehindTheBackOf(3, {0});
  RebootStaleWithout({1, 2});
  FakeDirectory& flash = machine(0).disk.flash;
  const std::uint64_t unclaimed = flash.UsedBytes();
  ASSERT_GT(unclaimed, 0);
  RestartModelAt(0);
  for (Step step = 1; step < 49; ++step) ASSERT_TRUE(Ok(Put(step))) << step;
  user().Administer("s", core::Rewind{0});
  world().RunFor(5s);
  EXPECT_EQ(flash.UsedBytes(), 0);
}

TEST_P(WithheldTest, TheyStayWhileFlashFailsOrNothingWaitsForIt) {
  using Faults = FakeDirectory::Faults;
  for (const auto& [faults, steps] :
       {std::pair(Faults{.write_failure_percent = 100}, kBacklog), {{.capacity_bytes = 0}, 4}}) {
    const Steps evicted = StartBehindTheBackOf(3, {0});
    RebootStaleWithout({1, 2});
    FakeDirectory& flash = machine(0).disk.flash;
    const std::uint64_t unclaimed = flash.UsedBytes();
    flash.faults() = faults;
    writer_ = user().OpenWriter("other");
    for (Step step = 0; step < steps && Put(step, 5s);) ++step;
    world().RunFor(10s);
    ASSERT_GT(machine(0).node->Usage().flash_errors, 0);
    ASSERT_EQ(flash.UsedBytes(), unclaimed) << steps;
    user().Administer("other", core::Rewind{0});
    flash.faults() = {};
    Return({1, 2});
    ExpectKept(evicted);
  }
}

TEST_P(WithheldTest, TheTrueFoldersAreEnoughWhicheverStoodInMeanwhile) {
  const Steps evicted = StartWithBacklog(3);
  world().RunFor(3s);
  RebootSwapping({1, 2});
  RebootSwapping({0, 1});
  RebootSwapping({0, 2});
  ExpectKept(evicted);
  // But those that stood in are not.
  RebootSwapping({0, 2});
  ExpectWithheld(evicted);
}

TEST_P(WithheldTest, TheyAreEnoughEvenIfTwoStartsHadNoFolderInCommon) {
  const Steps evicted = StartWithBacklog(4);
  world().RunFor(3s);
  RebootSwapping({0, 1});
  user().Administer("s", core::Abort{*evicted.begin()});
  RebootSwapping(All());
  user().Administer("s", core::Abort{*evicted.rbegin()});
  RebootSwapping({2, 3});
  ExpectKept(evicted, {*evicted.begin(), *evicted.rbegin()});
}

// Some copies stop early, and each of several starts has other wrong folders.
TEST_P(WithheldTest, NoSeriesOfWrongFoldersLosesAStepOrBringsOneBack) {
  for (const std::uint32_t nodes : {3, 4, 5, 7}) {
    Start(nodes);
    mislaid_.clear();
    Rng& rng = world().rng();
    world().RunFor(5s);
    Nodes may_stop = All();
    Steps ended;
    for (Step step = 0; step < kBacklog; ++step) {
      if (may_stop.size() > nodes / 2 + 1 && rng.Between(0, 3) == 0) {
        std::swap(rng.Pick(may_stop), may_stop.back());
        FillDisks({may_stop.back()});
        may_stop.pop_back();
      }
      Must(Put(step));
      if (const Steps evicted = Evicted(); !evicted.empty() && rng.Between(0, 4) == 0) {
        user().Release(Must(Open(*ended.insert(*evicted.begin()).first)));
        world().RunFor(100ms);
      }
    }
    world().RunFor(3s);
    const Steps evicted = Evicted();
    CutPower(All());
    MendDisks(All());
    std::set<NodeId> wrong;
    for (std::uint64_t starts = rng.Between(1, 3); starts > 0; --starts) {
      const NodeId right = rng.Below(nodes);
      Nodes swapped;
      for (const NodeId node : All()) {
        if (wrong.contains(node) == (node != right && rng.Between(0, 2) > 0)) continue;
        swapped.push_back(node);
        if (wrong.erase(node) == 0) wrong.insert(node);
      }
      RebootSwapping(swapped);
      for (const Step step : ended) EXPECT_FALSE(Read(step)) << step;
    }
    RebootSwapping({wrong.begin(), wrong.end()});
    SCOPED_TRACE(nodes);
    ExpectKept(evicted, ended);
  }
}

}  // namespace
}  // namespace sluice::sim
