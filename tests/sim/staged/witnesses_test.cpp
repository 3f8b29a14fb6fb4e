// Whom a salvage asks and waits for, and whose lost disks it counts.
#include "sim/staged/backlog.h"

namespace sluice::sim {
namespace {

class WitnessesTest : public Backlog {
 protected:
  void AwaitDeath(NodeId node, NodeId judge) {
    ASSERT_TRUE(world().RunUntil([&] { return StateOf(judge).nodes[node].dead; }, 20s));
    world().RunFor(2s);
  }
  Steps FillFlash() {
    for (Step step = 0; step < kBacklog; ++step) Must(Put(step));
    world().RunFor(3s);
    Steps evicted;
    for (const BufferStatus& buffer : user().GetStatus().buffers) {
      if (buffer.memory_bytes == 0) evicted.insert(buffer.step);
    }
    Check(!evicted.empty(), "the backlog outgrows memory");
    return evicted;
  }
  // Node 0's copy calls node 2 dead, and lacks the steps that nodes 1 and 2 have taken since.
  Steps LeaveTheFirstNodeBehind() {
    Start(3);
    machine(2).process->Pause();
    AwaitDeath(2, 0);
    cluster().Kill(machine(0));
    machine(2).process->Resume();
    AwaitDeath(0, 1);
    values_ /= 2;
    return FillFlash();
  }
  void CutPowerAndLoseDisk(NodeId node) {
    CutPower(All());
    machine(node).disk = cluster().BlankDisk();
  }
  void Revive(const Nodes& nodes) {
    for (const NodeId node : nodes) cluster().Start(machine(node));
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, WitnessesTest, testing::Range<std::uint64_t>(1, 4));

TEST_P(WitnessesTest, ANodeThatAnOldCopyCallsDeadIsAsked) {
  const Steps evicted = LeaveTheFirstNodeBehind();
  CutPowerAndLoseDisk(1);
  PowerUp();
  ExpectKept(evicted);
}

TEST_P(WitnessesTest, ItIsAwaitedIfNoOtherDiskWouldKnowOfItsReturn) {
  const Steps evicted = LeaveTheFirstNodeBehind();
  CutPowerAndLoseDisk(1);
  Revive({0, 1});
  world().RunFor(30s);
  EXPECT_THAT(user().GetStatus().awaiting, testing::HasSubstr("start node 2 again"));
  Revive({2});
  ExpectKept(evicted);
}

// To nodes 0 and 1 this is the same as if node 2 were dead for good, and node 1 had lost the last
// of two disks. But the cluster is protected, and loses only one.
TEST_P(WitnessesTest, ItMayEvenBeServingWithNodesThatNoCopyInReachKnows) {
  LeaveTheFirstNodeBehind();
  Nodes running{2};
  for (const char* host : {"late3", "late4"}) {
    running.push_back(cluster().Add(host).id);
    Revive({running.back()});
  }
  world().RunFor(30s);
  ASSERT_TRUE(user().GetStatus().is_protected);
  CutPower({0, 1});
  machine(1).disk = cluster().BlankDisk();
  for (const NodeId node : running) machine(node).process->Pause();
  Revive({0, 1});
  world().RunFor(30s);
  for (const NodeId node : running) machine(node).process->Resume();
  world().RunFor(10s);
  for (Step step = 0; step < kBacklog; ++step) EXPECT_TRUE(Ok(Read(step)));
}

TEST_P(WitnessesTest, ANodeThatHasReturnedCannotVouchUntilEnoughOtherDisksKnowOfIt) {
  const Steps evicted = StartWithBacklog(5);
  machine(4).process->Pause();
  AwaitDeath(4, 0);
  const User::StepPtr open = Must(Open(*evicted.begin()));
  HangDisks({0, 1, 2});
  machine(4).process->Resume();
  world().RunFor(5s);
  EXPECT_TRUE(FailsWith(user().Wait(StartRelease(open, 10s)), Code::kUnavailable, "disk"));
  ResumeDisks({0});
  user().Release(open);
}

TEST_P(WitnessesTest, TheDeadCannotVouchWithOneOfThreeThatTheDisksListAsAlive) {
  Start(5);
  for (const NodeId node : {3, 4}) machine(node).process->Pause();
  for (const NodeId node : {3, 4}) AwaitDeath(node, 0);
  cluster().Kill(machine(0));
  HangDisks({1});
  for (const NodeId node : {3, 4}) machine(node).process->Resume();
  AwaitDeath(0, 2);
  EXPECT_LT(StateOf(2).on_disk, StateOf(2).nodes[3].returned_at);
  Revive({0});
  EXPECT_TRUE(world().RunUntil([&] { return StateOf(2).on_disk >= StateOf(2).disk_due; }, 10s));
}

TEST_P(WitnessesTest, TwoLongDeadHostsAreNeitherAwaitedNorLostDisksBesideThreeLiving) {
  for (const bool stand_ins : {false, true}) {
    Start(5);
    for (const NodeId node : {3, 4}) {
      cluster().Kill(machine(node));
      machine(node).disk = cluster().BlankDisk();
      AwaitDeath(node, 0);
    }
    const Steps evicted = FillFlash();
    CutPower({0, 1, 2});
    machine(2).disk = cluster().BlankDisk();
    Revive(stand_ins ? All() : Nodes{0, 1, 2});
    ExpectKept(evicted);
  }
}

TEST_P(WitnessesTest, ALongDeadVoterIsNeitherAwaitedNorALostDisk) {
  for (const bool stand_in : {false, true}) {
    Start(5);
    cluster().Kill(machine(4));
    machine(4).disk = cluster().BlankDisk();
    AwaitDeath(4, 0);
    const Steps evicted = FillFlash();
    CutPower({1, 2, 3});
    machine(3).disk = cluster().BlankDisk();
    Revive({1, 2, 3});
    if (stand_in) Revive({4});
    ExpectKept(evicted);
  }
}

TEST_P(WitnessesTest, ADeadVoterThatBringsItsLogToASalvageTakesItOver) {
  for (const bool removed : {false, true}) {
    Start(5);
    cluster().Kill(machine(4));
    AwaitDeath(4, 0);
    if (removed) {
      Must(user().Wait(user().Start(User::kPatience, &client::Session::Dismiss, 4U, false)));
    }
    const Steps evicted = FillFlash();
    CutPower({0, 1, 2, 3});
    Link link = users_->plan.link;
    link.latency = 30ms;  // So that grants take longer than a poll, as they do on a real disk.
    for (const NodeId node : All()) world().network().SetLink(machine(node).address, link);
    for (const Nodes& nodes : {Nodes{0, 1, 2}, {4}, {3}}) {
      Revive(nodes);
      world().RunFor(7s);
    }
    ASSERT_TRUE(user().GetStatus().has_quorum);
    ExpectKept(evicted);
  }
}

TEST_P(WitnessesTest, ARemovedNodeThatCoordinatesIsNoLostDisk) {
  Start(5);
  cluster().Kill(machine(0));
  AwaitDeath(0, 1);
  Must(user().Wait(user().Start(User::kPatience, &client::Session::Dismiss, 0U, false)));
  const Steps evicted = FillFlash();
  CutPowerAndLoseDisk(3);
  Revive(All());
  ExpectKept(evicted);
}

TEST_P(WitnessesTest, AVoterThatReturnsLastTellsOthersThatWerePutBack) {
  Start(5);
  Must(Put(0));
  std::vector<Disk> copies;
  for (const NodeId node : All()) copies.push_back(machine(node).disk);
  for (Step step = 1; step < 4; ++step) Must(Put(step));
  world().RunFor(2s);
  user_.reset();
  for (const NodeId node : All()) cluster().Kill(machine(node));
  for (const NodeId node : {0, 1, 2, 3}) machine(node).disk = copies[node];
  Revive({0, 1, 2, 3});
  user_.emplace(world(), cluster(), "newcomer");
  EXPECT_TRUE(Ok(Read(0)));
  Revive({4});
  world().RunFor(3s);
  EXPECT_TRUE(FailsWith(Read(3), Code::kDataLost));
}

TEST_P(WitnessesTest, AVoterThatIsFarAheadOfOthersThatWerePutBackRejoinsThem) {
  for (const bool salvaged : {false, true}) {
    Start(5);
    values_ = 16;
    std::vector<Disk> copies;
    for (const NodeId node : All()) copies.push_back(machine(node).disk);
    if (salvaged) Reboot(All());
    RestartModelAt(0);
    for (Step step = 1; step < 200; ++step) Must(Put(step));
    world().RunFor(2s);
    user_.reset();
    for (const NodeId node : All()) cluster().Kill(machine(node));
    for (const NodeId node : {0, 1, 2, 3}) machine(node).disk = copies[node];
    Revive({0, 1, 2, 3});
    AwaitDeath(4, 0);
    Revive({4});
    world().RunFor(5s);
    user_.emplace(world(), cluster(), "newcomer");
    EXPECT_EQ(Voters(), All());
    EXPECT_TRUE(user().GetStatus().is_protected);
    EXPECT_TRUE(FailsWith(Read(3), Code::kDataLost));

    // Neither its log nor its copy brings the old history back.
    RestartModelAt(0);
    for (const NodeId node : All()) cluster().Kill(machine(node));
    PowerUp();
    EXPECT_TRUE(Ok(Put(1)));
    Reboot(All());
    RestartModelAt(0);
    EXPECT_EQ(user().GetStatus().buffers.size(), 1);
  }
}

TEST_P(WitnessesTest, ANodeWithNoVoteSoonKnowsOfAStreamAndARemoval) {
  Start(8);
  const Nodes voters = Voters();
  const NodeId leaving = All().back();
  user().Put(user().OpenWriter("late"), 0);
  cluster().Kill(machine(leaving));
  AwaitDeath(leaving, 0);
  Must(user().Wait(user().Start(User::kPatience, &client::Session::Dismiss, leaving, false)));
  world().RunFor(3s);
  user_.reset();
  CutPower(All());
  for (const NodeId node : voters) machine(node).disk = cluster().BlankDisk();
  Revive({0, 1, 2, 3, 4, 5, 6});
  user_.emplace(world(), cluster(), "newcomer");
  world().RunFor(5s);
  EXPECT_THAT(user().GetStatus().missing_nodes, testing::ElementsAreArray(voters));
  user().AcceptLoss();
  EXPECT_TRUE(FailsWith(Next(User::OpenReader("late")), Code::kDataLost));
}

TEST_P(WitnessesTest, AFounderThatTheFileNoLongerListsIsAwaitedOnlyIfTheDisksVouch) {
  for (const bool vouch : {false, true}) {
    Start(7);
    const Nodes voters = Voters();
    cluster().ListInstead(machine(6), machine(5));
    cluster().AcceptLossAfter(0s);
    CutPower(All());
    for (const NodeId node : vouch ? Nodes() : voters) machine(node).disk = cluster().BlankDisk();
    Revive({0, 1, 2, 3, 4, 5});
    world().RunFor(15s);
    EXPECT_EQ(user().GetStatus().has_quorum, !vouch);
  }
}

TEST_P(WitnessesTest, NorIsAJoinerUnlessItCameAfterTheListWasMade) {
  for (const bool came_after : {false, true}) {
    Start(6);
    const Nodes voters = Voters();
    Machine& joiner = cluster().Add("joiner");
    cluster().ListWithout(joiner, StateOf(0));
    cluster().Start(joiner);
    world().RunFor(10s);
    if (!came_after) cluster().ListWithout(joiner, StateOf(0));
    cluster().AcceptLossAfter(0s);
    CutPower(All());
    for (const NodeId node : voters) machine(node).disk = cluster().BlankDisk();
    Revive({0, 1, 2, 3, 4, 5});
    world().RunFor(15s);
    EXPECT_EQ(user().GetStatus().has_quorum, !came_after);
  }
}

TEST_P(WitnessesTest, TheFirstVotersAfterASalvageAreOnDifferentHosts) {
  Plan plan = PlanFor(9, 0);
  plan.nodes_per_host = 3;
  users_.emplace(GetParam(), std::move(plan));
  const Era before = StateOf(0).era;
  CutPower(All());
  Revive(All());
  ASSERT_TRUE(world().RunUntil([&] { return StateOf(0).era != before; }, 10s));
  world().RunFor(10ms);
  const auto has_log = [&](NodeId node) { return machine(node).disk.log.UsedBytes() > 1000; };
  EXPECT_TRUE(has_log(0) && has_log(3) && has_log(6));
}

}  // namespace
}  // namespace sluice::sim
