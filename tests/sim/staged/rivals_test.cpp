// Node 0 and two wrong folders salvage the ledger, and the two true folders do so without it.
#include "node/replication/disk_copy.h"
#include "sim/staged/backlog.h"

namespace sluice::sim {
namespace {

class RivalsTest : public Backlog {
 protected:
  // Returns the steps that have left memory.
  Steps PutSteps(Step first) {
    for (Step step = first; step < kBacklog; ++step) Must(Put(step));
    world().RunFor(3s);
    Check(Evicted().size() >= 4, "the backlog outgrows memory");
    return Evicted();
  }
  // Node 0 goes down, and misses reboots of the others. Their history then grows long.
  void GoOnWithoutNode0(int reboots = 1) {
    world().RunFor(3s);
    CutPower({0});
    world().RunFor(30s);
    for (; reboots > 0; --reboots) {
      CutPower({1, 2});
      PowerUp({1, 2});
      world().RunFor(10s);
      for (int i = 0; i < 100; ++i) user().Administer("other", core::Rewind{0});
    }
  }
  // As a mount point that is empty does, it leaves the nodes their flash.
  void SwapStateFolders(const Nodes& nodes) {
    for (const NodeId node : nodes) {
      std::swap(machine(node).disk.ledger,
                mislaid_.try_emplace(node, cluster().BlankDisk()).first->second.ledger);
    }
  }
  void RebootSwappingStateFolders(const Nodes& nodes) {
    CutPower(All());
    SwapStateFolders(nodes);
    PowerUp();
    world().RunFor(15s);
  }
  // So that an ended step would be readable, if the ledger had it.
  void EndKeepingFiles(const std::function<void()>& end) {
    std::vector<FakeDirectory> flash;
    for (const NodeId node : All()) flash.push_back(machine(node).disk.flash);
    end();
    world().RunFor(2s);
    CutPower(All());
    for (const NodeId node : All()) machine(node).disk.flash = flash[node];
  }
  void ReleaseByNumber(Step step) { Must(user().Release(User::OpenReader("s"), step)); }
  // Reads them all the time, since a moment is enough.
  void ExpectNeverRead(const Steps& ended) {
    for (const Instant end = world().Now() + 15s; world().Now() < end; world().RunFor(20ms)) {
      for (const Step step : ended) ASSERT_FALSE(Read(step)) << "step " << step << " is back";
    }
  }

  std::map<NodeId, Disk> mislaid_;
};

INSTANTIATE_TEST_SUITE_P(Seeds, RivalsTest, testing::Range<std::uint64_t>(1, 4));

TEST_P(RivalsTest, WhatEndedMeanwhileStaysEndedThoughTheTrueFoldersHaveTheLongerHistory) {
  for (const int missed_reboots : {1, 2}) {
    const Steps evicted = StartWithBacklog(3);
    mislaid_.clear();
    GoOnWithoutNode0(missed_reboots);
    RebootSwappingStateFolders({1, 2});
    const Steps ended{*evicted.begin(), *evicted.rbegin()};
    EndKeepingFiles([&] {
      ReleaseByNumber(*evicted.begin());
      user().Administer("s", core::Abort{*evicted.rbegin()});
    });
    SwapStateFolders({1, 2});
    PowerUp();
    ExpectNeverRead(ended);
    ExpectKept(evicted, ended);
    Reboot(All());
    ExpectKept(evicted, ended);
  }
}

TEST_P(RivalsTest, SoDoesWhatWasRewoundMeanwhile) {
  for (const bool known_to_node_0 : {true, false}) {
    mislaid_.clear();
    Start(3);
    world().RunFor(5s);
    if (!known_to_node_0) FillDisks({0});
    const Steps evicted = PutSteps(0);
    GoOnWithoutNode0();
    MendDisks({0});
    RebootSwappingStateFolders({1, 2});
    EndKeepingFiles([&] { user().Administer("s", core::Rewind{0}); });
    SwapStateFolders({1, 2});
    PowerUp();
    ExpectNeverRead(evicted);
  }
}

TEST_P(RivalsTest, ItStaysEndedIfThatSideStopsRightAfterAnotherSalvage) {
  const Steps evicted = StartWithBacklog(3);
  GoOnWithoutNode0(2);
  RebootSwappingStateFolders({1, 2});
  EndKeepingFiles([&] { user().Administer("s", core::Rewind{0}); });
  const auto note = [&] { return Must(node::DiskCopy::Read(machine(0).disk.ledger)).state().era; };
  const Era before = note();
  std::vector<FakeDirectory> flash;
  for (const NodeId node : All()) flash.push_back(machine(node).disk.flash);
  PowerUp();
  while (note() == before) world().RunFor(5ms);
  CutPower(All());
  for (const NodeId node : All()) machine(node).disk.flash = flash[node];
  SwapStateFolders({1, 2});
  PowerUp();
  ExpectNeverRead(evicted);
}

TEST_P(RivalsTest, ItStaysEndedIfThatSideHasStoppedWaitingForTheDisks) {
  const Steps evicted = StartWithBacklog(3);
  GoOnWithoutNode0(3);
  RebootSwappingStateFolders({1, 2});
  EndKeepingFiles([&] {
    user().Administer("s", core::Rewind{0});
    Must(user().Wait(user().Start(User::kPatience, &client::Session::ForgetStreams)));
    world().RunFor(3s);
    Reboot(All());
    world().RunFor(10s);
    ASSERT_TRUE(StateOf(0).missing_disks.empty());
  });
  SwapStateFolders({1, 2});
  PowerUp();
  ExpectNeverRead(evicted);
}

TEST_P(RivalsTest, TheSalvageItselfEndsItThoughItsNodeDiesBeforeItCanSpeak) {
  const Steps evicted = StartWithBacklog(3);
  GoOnWithoutNode0();
  RebootSwappingStateFolders({1, 2});
  EndKeepingFiles([&] { ReleaseByNumber(*evicted.begin()); });
  SwapStateFolders({1, 2});
  for (const NodeId node : All()) cluster().Start(machine(node));
  const Era before = StateOf(1).era;
  ASSERT_TRUE(world().RunUntil([&] { return StateOf(1).era != before; }, 20s));
  CutPower({0});
  world().RunFor(15s);
  ExpectKept(evicted, {*evicted.begin()});
}

TEST_P(RivalsTest, ItsNodeNeedNotRestartForThat) {
  groups_.push_back({"other", 1});
  const Steps evicted = StartWithBacklog(3);
  GoOnWithoutNode0();
  RebootSwappingStateFolders({1, 2});
  ReleaseByNumber(*evicted.begin());
  CutPower({1, 2});
  SwapStateFolders({1, 2});
  PowerUp();
  ExpectNeverRead({*evicted.begin()});
  ExpectKept(evicted, {*evicted.begin()});
}

TEST_P(RivalsTest, ANodeThatComesLateSaysWhatEndedAndAppliesNoEntryOfTheOtherSalvage) {
  for (const int entries_meanwhile : {0, 200}) {
    const Steps evicted = StartWithBacklog(3);
    mislaid_.clear();
    world().RunFor(3s);
    CutPower({0});
    world().RunFor(30s);
    RebootSwappingStateFolders({1, 2});
    EndKeepingFiles([&] {
      ReleaseByNumber(*evicted.begin());
      for (int i = 0; i < entries_meanwhile; ++i) user().Administer("b", core::Rewind{0});
    });
    SwapStateFolders({1, 2});
    PowerUp({1, 2});
    world().RunFor(15s);
    for (int i = 0; i < 50; ++i) user().Administer("other", core::Rewind{0});
    RestartModelAt(kBacklog);

    cluster().Start(machine(0));
    const LogIndex copied = StateOf(0).index;
    ASSERT_EQ(EraStart(copied), EraStart(StateOf(1).index));
    ASSERT_TRUE(world().RunUntil(
        [&] {
          if (StateOf(0).FindStream("other") != nullptr) return true;
          return StateOf(0).index != copied || machine(0).node->View().has_quorum;
        },
        10s));
    ASSERT_TRUE(StateOf(0).missing_disks.empty()) << "it has gone on from its own salvage";
    world().RunFor(5s);
    EXPECT_TRUE(Ok(Read(kBacklog)));
    attempt_ = 0;
    ExpectKept(evicted, {*evicted.begin()});
  }
}

// Nothing shows that they came before that rewind, and here they did not.
TEST_P(RivalsTest, ItsRewindEndsNoStepThatTheTrueFoldersTookLater) {
  StartWithBacklog(3);
  world().RunFor(3s);
  CutPower({0});
  world().RunFor(30s);
  RebootSwappingStateFolders({1, 2});
  user().Administer("s", core::Rewind{0});
  world().RunFor(2s);
  CutPower(All());
  SwapStateFolders({1, 2});
  PowerUp({1, 2});
  world().RunFor(15s);
  RestartModelAt(0);
  for (Step step = 1; step < kBacklog; ++step) Must(Put(step));
  cluster().Start(machine(0));
  world().RunFor(15s);
  for (Step step = 0; step < kBacklog; ++step) EXPECT_TRUE(Ok(Read(step))) << step;
}

TEST_P(RivalsTest, TheLongerHistoryDoesNotWinOnceItsFolderHasJoinedTheOther) {
  for (const Duration node_0_late_by : {0s, 20s}) {
    mislaid_.clear();
    attempt_ = 0;
    const Steps before = StartWithBacklog(3);
    GoOnWithoutNode0(2);
    RebootSwappingStateFolders({1, 2});
    CutPower({1});
    SwapStateFolders({1});
    PowerUp();
    world().RunFor(15s);
    ExpectKept(before);
    RestartModelAt(0);
    const Steps evicted = PutSteps(1);
    CutPower(All());
    SwapStateFolders({2});
    PowerUp({1, 2});
    world().RunFor(node_0_late_by);
    PowerUp();
    world().RunFor(15s);
    ExpectKept(evicted);
  }
}

TEST_P(RivalsTest, AHistoryThatOnlyReplacedItsDisksEndsNoStepOfABackup) {
  const Steps evicted = StartWithBacklog(3);
  world().RunFor(3s);
  CutPower(All());
  const std::array backup{machine(0).disk, machine(1).disk, machine(2).disk};
  PowerUp();
  world().RunFor(15s);
  for (const NodeId node : {1, 2}) {
    CutPower({node});
    machine(node).disk = cluster().BlankDisk();
    PowerUp();
    world().RunFor(20s);
  }
  for (const Step step : evicted) user().Release(Must(Open(step)));
  world().RunFor(3s);
  CutPower(All());
  const Disk later = machine(0).disk;
  for (const NodeId node : All()) machine(node).disk = backup[node];
  PowerUp();
  world().RunFor(15s);
  CutPower({0});
  machine(0).disk = later;
  PowerUp();
  world().RunFor(15s);
  ExpectKept(evicted);
}

}  // namespace
}  // namespace sluice::sim
