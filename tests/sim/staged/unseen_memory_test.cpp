// Nodes that start where they cannot see their memory, though their hosts still have it.
#include "sim/staged/backlog.h"

namespace sluice::sim {
namespace {

using node::UnseenMemory;

class UnseenMemoryTest : public Backlog {
 protected:
  void Hide(const Nodes& nodes, UnseenMemory how = UnseenMemory::kAfterCrash) {
    for (const NodeId node : nodes) cluster().Kill(machine(node));
    for (const NodeId node : nodes) {
      hidden_.emplace(node, machine(node).disk);
      const Disk blank = cluster().BlankDisk();
      machine(node).disk.arena = blank.arena;
      machine(node).disk.log = blank.log;
      machine(node).unseen_memory = how;
    }
  }
  void Uncover(const Nodes& nodes) {
    for (const NodeId node : nodes) {
      cluster().Kill(machine(node));
      machine(node).disk.arena = hidden_.at(node).arena;
      machine(node).disk.log = hidden_.at(node).log;
      machine(node).unseen_memory = UnseenMemory::kNone;
      cluster().Start(machine(node));
    }
  }
  void ExpectToWaitFor(const Nodes& nodes) {
    world().RunFor(30s);
    const ClusterStatus status = user().GetStatus();
    EXPECT_THAT(status.missing_nodes, testing::ElementsAreArray(nodes));
    EXPECT_EQ(status.loss_at_stake, LossAtStake::kStepsInMemory);
    EXPECT_THAT(status.awaiting, testing::HasSubstr("--memory-dir"));
  }

  std::map<NodeId, Disk> hidden_;
};

INSTANTIATE_TEST_SUITE_P(Seeds, UnseenMemoryTest, testing::Range<std::uint64_t>(1, 4));

TEST_P(UnseenMemoryTest, ASalvageWaitsUntilEnoughOfItIsBack) {
  for (const UnseenMemory how : {UnseenMemory::kAfterStop, UnseenMemory::kAfterCrash}) {
    hidden_.clear();
    Start(3);
    Must(Put(0));
    world().RunFor(2s);
    Hide(All(), how);
    PowerUp();
    ExpectToWaitFor(All());
    Uncover({0, 2});
    EXPECT_TRUE(Ok(Read(0)));
  }
}

TEST_P(UnseenMemoryTest, OneIsAwaitedIfItWouldMakeUpForAHostThatRebooted) {
  Start(3);
  Must(Put(0));
  CutPower({0});
  Hide({1});
  PowerUp();
  ExpectToWaitFor({1});
  Uncover({1});
  EXPECT_TRUE(Ok(Read(0)));
}

TEST_P(UnseenMemoryTest, OneAloneIsRebuilt) {
  Start(3);
  Must(Put(0));
  Hide({1});
  PowerUp();
  world().RunFor(10s);
  EXPECT_TRUE(user().GetStatus().is_protected);
  EXPECT_TRUE(Ok(Read(0)));
}

TEST_P(UnseenMemoryTest, GivingItUpKeepsTheStepsOnFlash) {
  const Steps evicted = StartWithBacklog(5);
  Hide(All());
  PowerUp();
  ExpectToWaitFor(All());
  user().AcceptLoss();
  ExpectKept(evicted);
}

TEST_P(UnseenMemoryTest, ThatOfNodesWithNoVoteIsGivenUpOnlyByConsent) {
  Start(7);
  Must(Put(0));
  Nodes others = All();
  std::erase_if(others, [voters = Voters()](NodeId id) { return std::ranges::count(voters, id); });
  Hide(others);
  PowerUp();
  ExpectToWaitFor(others);
  EXPECT_TRUE(FailsWith(Read(0), Code::kUnavailable));
  user().AcceptLoss();
  EXPECT_TRUE(FailsWith(Read(0), Code::kDataLost));
  EXPECT_TRUE(Ok(Put(1)));
}

TEST_P(UnseenMemoryTest, NoneIsAwaitedAfterAStopThatLeftNothingInIt) {
  Start(3);
  Must(Put(0));
  user().Release(Must(Open(0)));
  world().RunFor(2s);
  Hide(All(), UnseenMemory::kAfterStop);
  PowerUp();
  world().RunFor(15s);
  EXPECT_TRUE(user().GetStatus().has_quorum);
}

}  // namespace
}  // namespace sluice::sim
