// Steps on flash outlive a reboot of every host, however their fragments have moved before it.
#include "core/cluster/room.h"
#include "sim/staged/backlog.h"

namespace sluice::sim {
namespace {

class FlashMovesTest : public Backlog {
 protected:
  // Five nodes have the backlog, in stripes of four, and two more are empty.
  Steps StartWithSpareNodes() {
    Steps evicted = StartWithBacklog(5);
    for (const char* host : {"late5", "late6"}) cluster().Start(cluster().Add(host));
    world().RunFor(5s);
    return evicted;
  }
  Status Drain(NodeId node) {
    return user().Wait(user().Start(User::kPatience, &client::Session::Dismiss, node, true));
  }
  bool Leaves(NodeId node) {
    return world().RunUntil([&] { return machine(node).gone; }, 30s);
  }
  bool Listed(NodeId node) {
    return std::ranges::count(user().GetStatus().nodes, node, &NodeStatus::id) > 0;
  }
  void FillFlash(const Nodes& nodes) {
    for (const NodeId node : nodes) machine(node).disk.flash.faults().capacity_bytes = 0;
  }
  void MendFlash() {
    for (const NodeId node : All()) machine(node).disk.flash.faults() = {};
  }
  void KillAndRepairAround(NodeId node) {
    cluster().Kill(machine(node));
    ASSERT_TRUE(world().RunUntil([&] { return StateOf(0).nodes[node].stored_bytes == 0; }, 60s));
  }
  // Only the last of them stays, so that memory has room for a repair.
  Steps ReleaseAllButOne(const Steps& evicted) {
    for (Step step = 0; step < kBacklog; ++step) {
      if (step != *evicted.rbegin()) user().Release(Must(Open(step)));
    }
    world().RunFor(1s);
    return {*evicted.rbegin()};
  }
  // Two that have parts of the step, other than node 0.
  Nodes TwoHolders(Step step) {
    const core::State& state = StateOf(0);
    const auto& shares = state.steps.at(state.FindStream("s")->steps.live.at(step)).storage.shares;
    return {shares.rbegin()->first, std::next(shares.rbegin())->first};
  }
  void ExpectReadable(const Steps& steps) {
    for (const Step step : steps) EXPECT_TRUE(Ok(Read(step))) << "step " << step;
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, FlashMovesTest, testing::Range<std::uint64_t>(1, 4));

TEST_P(FlashMovesTest, ADrainWaitsForFlashToTakeWhatWasOnFlash) {
  const Steps evicted = StartWithSpareNodes();
  FillFlash(All());
  Must(Drain(4));
  EXPECT_FALSE(Leaves(4));
  MendFlash();
  ASSERT_TRUE(Leaves(4));
  Must(Drain(3));
  ASSERT_TRUE(Leaves(3));
  Reboot(All());
  ExpectKept(evicted);
}

// The ledger sees room on every flash but one, and that is the only one that has any.
TEST_P(FlashMovesTest, ADrainFindsFlashThatTheLedgerCountsAsFull) {
  Start(5);
  values_ *= 2;  // The files' padding must fit in the tenth that the ledger leaves.
  for (Step step = 0; step < kBacklog; ++step) Must(Put(step));
  const Steps kept = ReleaseAllButOne(Evicted());
  const NodeId holder = TwoHolders(*kept.begin()).front();
  const std::uint64_t leaving = StateOf(0).nodes[holder].stored_bytes;
  Machine& spare = cluster().Add("late5");
  spare.flash_bytes = leaving / 10 * 11;
  cluster().Start(spare);
  world().RunFor(5s);
  ASSERT_FALSE(core::HasFlashFor(StateOf(0).nodes[5], leaving));
  FillFlash({0, 1, 2, 3, 4});
  Must(Drain(holder));
  ASSERT_TRUE(world().RunUntil([&] { return machine(holder).gone; }, 300s));
  Reboot(All());
  ExpectReadable(kept);
}

TEST_P(FlashMovesTest, AStepThatIsBeingReadStaysOnFlashThroughDrains) {
  StartWithSpareNodes();
  const auto only_copied = [](const BufferStatus& step) {
    return step.flash_bytes > 0 && step.flash_bytes == step.memory_bytes;
  };
  const ClusterStatus status = user().GetStatus();
  const auto copied = std::ranges::find_if(status.buffers, only_copied);
  ASSERT_NE(copied, status.buffers.end());
  const User::StepPtr open = Must(Open(copied->step));
  for (const NodeId node : TwoHolders(copied->step)) {
    Must(Drain(node));
    ASSERT_TRUE(Leaves(node));
  }
  Reboot(All());
  EXPECT_TRUE(Ok(Get(open)));
}

TEST_P(FlashMovesTest, ANodeThatReturnsTakesBackWhatNoOtherFlashHas) {
  const Steps kept = ReleaseAllButOne(StartWithSpareNodes());
  FillFlash(All());
  const BufferStatus before = user().GetStatus().buffers.at(0);
  for (const NodeId node : TwoHolders(*kept.begin())) {
    KillAndRepairAround(node);
    EXPECT_LT(user().GetStatus().buffers.at(0).flash_bytes, before.flash_bytes);
    cluster().Start(machine(node));
    world().RunFor(5s);
    EXPECT_TRUE(user().GetStatus().is_protected);
  }
  Reboot(All());
  ExpectReadable(kept);
}

TEST_P(FlashMovesTest, NothingIsLostWhileNodesThatHaveTheOnlyCopiesMayReturn) {
  const Steps kept = ReleaseAllButOne(StartWithSpareNodes());
  FillFlash(All());
  const Nodes late = TwoHolders(*kept.begin());
  for (const NodeId node : late) KillAndRepairAround(node);
  world().RunFor(5s);
  CutPower(All());
  for (const NodeId node : All()) {
    if (std::ranges::count(late, node) == 0) cluster().Start(machine(node));
  }
  world().RunFor(20s);
  EXPECT_NE(user().GetStatus().buffers.at(0).state, BufferState::kLost);
  EXPECT_TRUE(FailsWith(Read(*kept.begin()), Code::kUnavailable, "only on the flash of node"));
  PowerUp();
  world().RunFor(20s);
  ExpectReadable(kept);
  EXPECT_TRUE(user().GetStatus().is_protected);
}

TEST_P(FlashMovesTest, ItIsLostOnceTheyAreRemovedOrHaveReturnedEmpty) {
  const Steps kept = ReleaseAllButOne(StartWithSpareNodes());
  FillFlash(All());
  const Nodes late = TwoHolders(*kept.begin());
  for (const NodeId node : late) KillAndRepairAround(node);
  world().RunFor(5s);
  Must(user().Wait(user().Start(User::kPatience, &client::Session::Dismiss, late[0], false)));
  machine(late[0]).gone = true;
  world().RunFor(5s);
  machine(late[1]).disk = cluster().BlankDisk();
  Reboot(All());
  world().RunFor(20s);
  EXPECT_EQ(user().GetStatus().buffers.at(0).state, BufferState::kLost);
  EXPECT_TRUE(FailsWith(Read(*kept.begin()), Code::kDataLost));
}

TEST_P(FlashMovesTest, OldCopiesGoOnceTheNewOnesAreOnFlash) {
  StartWithSpareNodes();
  KillAndRepairAround(4);
  world().RunFor(5s);
  cluster().Start(machine(4));
  world().RunFor(5s);
  EXPECT_EQ(machine(4).disk.flash.UsedBytes(), 0);
  EXPECT_EQ(machine(4).node->Usage().memory_used, 0);
}

TEST_P(FlashMovesTest, ADrainedNodeStaysUntilItsRemovalIsOnDisk) {
  const Steps evicted = StartWithSpareNodes();
  FillDisks({0, 1, 2, 5, 6});
  for (const NodeId node : {4, 3}) {
    Must(Drain(node));
    EXPECT_FALSE(Leaves(node));
    EXPECT_TRUE(Listed(node));
  }
  EXPECT_FALSE(user().GetStatus().is_protected);
  CutPower(All());
  MendDisks(All());
  PowerUp();
  ExpectKept(evicted);
}

TEST_P(FlashMovesTest, ADrainedNodeLeavesOnceTheDisksWorkAgain) {
  StartWithSpareNodes();
  HangDisks(All());
  Must(Drain(4));
  EXPECT_FALSE(Leaves(4));
  ResumeDisks(All());
  EXPECT_TRUE(Leaves(4));
  EXPECT_FALSE(Listed(4));
}

TEST_P(FlashMovesTest, SpillsLeaveRoomForTheLedgersCopy) {
  Start(3);
  const std::uint64_t disk_bytes = users_->plan.ledger_bytes + 5 * kMiB;
  for (const NodeId node : All()) machine(node).disk.flash.faults().capacity_bytes = disk_bytes;
  Step step = 0;
  while (Put(step, 5s)) ++step;
  for (const NodeId node : All()) {
    EXPECT_GT(machine(node).disk.flash.UsedBytes(), 0);
    EXPECT_LE(machine(node).disk.flash.UsedBytes(), disk_bytes - users_->plan.ledger_bytes);
  }
}

TEST_P(FlashMovesTest, ADrainThatWouldTakeStepsOffFlashIsRefused) {
  Start(4);
  Step step = 0;
  while (Put(step, 5s)) ++step;
  EXPECT_TRUE(FailsWith(Drain(3), Code::kBackpressure, "add a node with flash"));
}

TEST_P(FlashMovesTest, ADrainThatWouldLeaveTooFewDomainsForAStripeIsRefused) {
  Start(5);
  Must(Put(0));
  Must(Drain(4));
  ASSERT_TRUE(Leaves(4));
  EXPECT_TRUE(FailsWith(Drain(3), Code::kBackpressure, "is striped over 4"));
  user().Release(Must(Open(0)));
  Must(Drain(3));
  EXPECT_TRUE(Leaves(3));
}

}  // namespace
}  // namespace sluice::sim
