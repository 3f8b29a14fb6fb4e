// Going on without missing folders or silent nodes, and what becomes of them if they return.
#include "node/replication/disk_copy.h"
#include "sim/staged/mislaid.h"

namespace sluice::sim {
namespace {

class AcceptedLossTest : public Mislaid {
 protected:
  void ExpectLost(const Steps& steps) {
    for (const Step step : steps) EXPECT_TRUE(FailsWith(Read(step), Code::kDataLost)) << step;
  }
  // Nodes 1 and 2 have had salvages that node 0 knows nothing of. Then they are given up, and the
  // model writes its steps again. Returns those that have left memory.
  Steps GoOnWithoutLongerHistory() {
    StartWithBacklogOnDisk(3);
    GoOnWithoutNode0(3);
    RebootSwapping({1, 2});
    user().AcceptLoss();
    RestartModelAt(0);
    for (Step step = 1; step < kBacklog; ++step) Must(Put(step));
    world().RunFor(3s);
    return Evicted();
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, AcceptedLossTest, testing::Range<std::uint64_t>(1, 4));

TEST_P(AcceptedLossTest, EveryStepIsLostAndItsRoomIsFreeOnceItIsForgotten) {
  const Steps evicted = StartWithBacklogOnDisk(3);
  const FoundingId founding = StateOf(0).founding();
  RebootSwapping({1, 2});
  const std::uint64_t on_flash = FlashBytes();
  user().AcceptLoss();
  ExpectLost(evicted);
  EXPECT_TRUE(FailsWith(Put(kBacklog), Code::kDataLost));
  world().RunFor(5s);
  const ClusterStatus status = user().GetStatus();
  EXPECT_TRUE(status.is_protected && status.may_lack_streams && status.buffers.empty());
  EXPECT_NE(status.founding, founding);
  EXPECT_TRUE(status.keeps_lost_files);
  EXPECT_EQ(FlashBytes(), on_flash);
  Must(user().Wait(user().Start(User::kPatience, &client::Session::ForgetStreams)));
  world().RunFor(3s);
  EXPECT_EQ(FlashBytes(), 0);
}

TEST_P(AcceptedLossTest, ItDoesNothingToAClusterThatServesNorToALaterLoss) {
  const Steps evicted = StartWithBacklogOnDisk(3);
  user().AcceptLoss();
  ExpectKept(evicted);
  RebootSwapping({1, 2});
  user().AcceptLoss();
  RestartModelAt(0);
  mislaid_.clear();
  CutPower({1, 2});
  SwapFolders({1, 2});
  PowerUp();
  world().RunFor(30s);
  ExpectToWaitFor({1, 2});
}

TEST_P(AcceptedLossTest, TheBarredFoldersAreNotBelievedThoughTheirHistoryIsLonger) {
  const Steps evicted = GoOnWithoutLongerHistory();
  const FoundingId founding = StateOf(0).founding();
  RebootSwapping({1, 2});
  ExpectToWaitFor({1, 2});
  RestartSwapping(1);
  ExpectKept(evicted);
  for (const NodeId node : All()) EXPECT_EQ(StateOf(node).founding(), founding);
}

TEST_P(AcceptedLossTest, OneAtATimeTheyJoinAsIfEmpty) {
  const Steps evicted = GoOnWithoutLongerHistory();
  for (const NodeId node : {1, 2}) RestartSwapping(node);
  EXPECT_TRUE(Ok(Put(kBacklog)));
  EXPECT_TRUE(user().GetStatus().is_protected);
  Reboot(All());
  ExpectKept(evicted);
}

TEST_P(AcceptedLossTest, NorAreTheBarredFoldersBelievedWithNoOtherInReach) {
  const Steps evicted = GoOnWithoutLongerHistory();
  cluster().past.last_served = StateOf(0).founding();
  RebootSwapping(All());
  EXPECT_FALSE(user().GetStatus().has_quorum);
  RebootSwapping(All());
  ExpectKept(evicted);
}

TEST_P(AcceptedLossTest, ConsentInAdvanceWaitsItsTimeAndDeletesNoFile) {
  for (const bool in_time : {true, false}) {
    const Steps evicted = StartWithBacklogOnDisk(3);
    cluster().AcceptLossAfter(60s);
    CutPower(All());
    const std::uint64_t on_flash = FlashBytes();
    const Bytes copy = machine(1).disk.ledger.files().at(node::DiskCopy::kName);
    RebootSwapping({1, 2});
    world().RunFor(40s);
    ExpectToWaitFor({1, 2});
    if (in_time) {
      RestartSwapping(1);
      ExpectKept(evicted);
      continue;
    }
    world().RunFor(10s);
    ExpectLost(evicted);
    user().Administer("s", wire::Rewind{0});
    RestartSwapping(1);
    RebootSwapping({});
    EXPECT_TRUE(user().GetStatus().keeps_lost_files);
    EXPECT_EQ(FlashBytes(), on_flash);
    EXPECT_EQ(std::ranges::count(std::views::values(machine(1).disk.ledger.files()), copy), 1);
    Must(user().Wait(user().Start(User::kPatience, &client::Session::ForgetStreams)));
    world().RunFor(3s);
    EXPECT_EQ(FlashBytes(), 0);
  }
}

TEST_P(AcceptedLossTest, ConsentInAdvanceGivesUpNoSilentNode) {
  const Steps evicted = StartWithBacklogOnDisk(5);
  cluster().AcceptLossAfter(0s);
  RebootSwapping({}, {0, 1, 2});
  world().RunFor(60s);
  ExpectToWaitFor({3, 4});
  PowerUp();
  ExpectKept(evicted);
}

TEST_P(AcceptedLossTest, ASilentNodeThatTheParityCoversCostsNoStepOnFlash) {
  const Steps evicted = StartWithBacklogOnDisk(3);
  RebootSwapping({}, {0, 1});
  ExpectToWaitFor({2});
  user().AcceptLoss();
  ExpectKept(evicted);
  PowerUp();
  world().RunFor(15s);
  EXPECT_TRUE(user().GetStatus().is_protected);
}

TEST_P(AcceptedLossTest, ItEndsTheWaitOfAnEmptyVoterForASilentOne) {
  const Steps evicted = StartWithBacklogOnDisk(5);
  for (const NodeId node : {2, 4}) cluster().Kill(machine(node));
  CutPower({3});
  PowerUp({2, 3});
  world().RunFor(30s);
  ExpectToWaitFor({4});
  user().AcceptLoss();
  ExpectKept(evicted);
  PowerUp();
  RestartModelAt(0);
  world().RunFor(15s);
  EXPECT_TRUE(user().GetStatus().is_protected);
}

TEST_P(AcceptedLossTest, AMinorityCannotGiveUpTheRest) {
  const Steps evicted = StartWithBacklogOnDisk(4);
  RebootSwapping({}, {0, 1});
  EXPECT_TRUE(FailsWith(user().Wait(user().Start(User::kPatience, &client::Session::AcceptLoss)),
                        Code::kUnavailable, "start nodes 2, 3 again"));
  PowerUp();
  ExpectKept(evicted);
}

TEST_P(AcceptedLossTest, VotersThatMayOnlyBeCutOffAreNotGivenUp) {
  StartWithBacklogOnDisk(11);
  const Nodes voters = Voters();
  const FoundingId founding = user().GetStatus().founding;
  for (const NodeId node : voters) machine(node).process->Pause();
  world().RunFor(10s);
  EXPECT_TRUE(FailsWith(user().Wait(user().Start(User::kPatience, &client::Session::AcceptLoss)),
                        Code::kUnavailable, "cannot be given up"));
  for (const NodeId node : voters) machine(node).process->Resume();
  world().RunFor(15s);
  for (const NodeId node : All()) EXPECT_EQ(StateOf(node).founding(), founding);
  EXPECT_EQ(std::ranges::count_if(All(), [&](NodeId id) { return machine(id).node->Leading(); }),
            1);
  EXPECT_TRUE(user().GetStatus().is_protected);
  for (Step step = 0; step < kBacklog; ++step) EXPECT_TRUE(Ok(Read(step))) << step;
}

// The other folder of node 0 has had a salvage that the cluster, put back from a backup, lacks.
class OtherHistoryTest : public Mislaid {
 protected:
  Steps PutBackFromBeforeARelease() {
    const Steps evicted = StartWithBacklogOnDisk(3);
    CutPower(All());
    const std::array backup{machine(0).disk, machine(1).disk, machine(2).disk};
    RebootSwapping({});
    user().Release(Must(Open(*evicted.begin())));
    user_.reset();
    world().RunFor(3s);
    CutPower(All());
    mislaid_.emplace(0, machine(0).disk.ledger);
    for (const NodeId node : All()) machine(node).disk = backup[node];
    RebootSwapping({});
    user_.emplace(world(), cluster(), "newcomer");
    for (int i = 0; i < 50; ++i) user().Administer("other", wire::Rewind{0});
    return evicted;
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, OtherHistoryTest, testing::Range<std::uint64_t>(1, 31));

TEST_P(OtherHistoryTest, ItsFolderStopsASalvage) {
  const Steps evicted = PutBackFromBeforeARelease();
  RebootSwapping({0});
  ExpectToWaitFor({0});
  RestartSwapping(0);
  ExpectKept(evicted);
}

TEST_P(OtherHistoryTest, ItsNodeJoinsARunningClusterAndAppliesNoEntryToItsOwnState) {
  const Steps evicted = PutBackFromBeforeARelease();
  CutPower({0});
  SwapFolders({0});
  cluster().Start(machine(0));
  const LogIndex copied = StateOf(0).index;
  ASSERT_EQ(EraStart(copied), EraStart(StateOf(1).index));
  ASSERT_TRUE(world().RunUntil([&] { return StateOf(0).index != copied; }, 10s));
  EXPECT_EQ(StateOf(0).salvaged_into, StateOf(1).salvaged_into);
  world().RunFor(15s);
  ExpectKept(evicted);
}

TEST_P(OtherHistoryTest, OneThatIsLongerEndsNoStepOfTheBackup) {
  const Steps evicted = StartWithBacklogOnDisk(3);
  CutPower(All());
  const std::array backup{machine(0).disk, machine(1).disk, machine(2).disk};
  RebootSwapping({});
  for (const NodeId node : {1, 2}) RestartSwapping(node);
  for (const Step step : evicted) user().Release(Must(Open(step)));
  world().RunFor(3s);
  CutPower(All());
  const Disk later = machine(0).disk;
  for (const NodeId node : All()) machine(node).disk = backup[node];
  RebootSwapping({});
  CutPower({0});
  machine(0).disk = later;
  PowerUp();
  world().RunFor(15s);
  ExpectKept(evicted);
}

}  // namespace
}  // namespace sluice::sim
