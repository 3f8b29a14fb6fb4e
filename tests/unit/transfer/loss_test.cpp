// Fragments that are corrupt or gone, and the difference between lost and unreachable.
#include "unit/transfer/rig.h"

namespace sluice::transfer {
namespace {

// One stripe, whose last data fragment is short.
class Loss : public testing::Test {
 protected:
  explicit Loss(std::uint32_t parity = 1) : rig({.nodes = 8, .policy = {4, parity, 8 * kKiB}}) {}

  NodeId NodeOf(std::uint32_t fragment) { return placement.nodes[fragment]; }
  void Drop(std::uint32_t fragment) {
    rig.node(NodeOf(fragment)).store->Drop({kGeneration, placement.put, fragment});
  }
  void Corrupt(std::uint32_t fragment) {
    rig.Corrupt(NodeOf(fragment),
                ByteView(contents).subspan(fragment * placement.striping.fragment_bytes, 32));
  }

  Rig rig;
  const Bytes contents = rig.RandomBytes(100'001);
  const Placement placement = rig.MustPut(contents);
};

class LossWithTwoParities : public Loss {
 protected:
  LossWithTwoParities() : Loss(2) {}
};

TEST_F(Loss, ACorruptFragmentIsRebuiltAndItsNodeDiscardsIt) {
  Corrupt(1);
  EXPECT_TRUE(Holds(rig.GetAll(placement), contents));
  rig.world().RunFor(1s);
  EXPECT_EQ(rig.HeldBytes(NodeOf(1)), 0);
}

TEST_F(Loss, CorruptionBeyondTheParityIsNeverReturned) {
  Corrupt(0);
  Corrupt(1);
  EXPECT_FALSE(rig.GetAll(placement));
  rig.world().RunFor(1s);
  EXPECT_TRUE(FailsWith(rig.GetAll(placement), Code::kDataLost));
}

TEST_F(Loss, TwoAbsentFragmentsAreLostAndBothNodesAreNamed) {
  Drop(0);
  rig.Wipe(NodeOf(4));
  const Result<Bytes> result = rig.GetAll(placement);
  EXPECT_TRUE(FailsWith(result, Code::kDataLost, Rig::HostOf(NodeOf(0))));
  EXPECT_TRUE(FailsWith(result, Code::kDataLost, Rig::HostOf(NodeOf(4))));
  EXPECT_TRUE(FailsWith(rig.Recover(placement, 4), Code::kDataLost));
  EXPECT_TRUE(rig.Recover(placement, 1));
}

TEST_F(Loss, RemovedNodesLackEverything) {
  for (const NodeId node : placement.nodes) rig.SetState(node, NodeState::kRemoved);
  EXPECT_TRUE(FailsWith(rig.GetAll(placement), Code::kDataLost));
}

TEST_F(Loss, UnreachableIsNotLost) {
  Drop(0);
  rig.Crash(NodeOf(1));
  rig.SetState(NodeOf(1), NodeState::kDead);
  EXPECT_TRUE(FailsWith(rig.GetAll(placement), Code::kUnavailable, Rig::HostOf(NodeOf(1))));
  rig.Start(NodeOf(1));
  EXPECT_TRUE(Holds(rig.GetAll(placement), contents));
}

TEST_F(Loss, UnreadableFlashIsNotLost) {
  rig.SpillAll();
  for (const NodeId node : placement.nodes)
    rig.node(node).flash.faults().read_failure_percent = 100;
  EXPECT_TRUE(FailsWith(rig.GetAll(placement), Code::kUnavailable));
  for (const NodeId node : placement.nodes) rig.node(node).flash.faults().read_failure_percent = 0;
  EXPECT_TRUE(Holds(rig.GetAll(placement), contents));
}

TEST_F(Loss, ANodeNewerThanTheMapIsNotLost) {
  Placement newer = placement;
  newer.nodes[0] = 100;
  EXPECT_TRUE(Holds(rig.GetAll(newer), contents));
  newer.nodes[1] = 101;
  EXPECT_TRUE(FailsWith(rig.GetAll(newer), Code::kUnavailable));
}

TEST_F(Loss, FragmentsThatAreAbsentOneAfterTheOtherAreNotLost) {
  const Bytes first = rig.Recover(placement, 0).value();
  Drop(0);
  // The other's answer comes late: by then the first is back, and the other has gone.
  rig.node(NodeOf(1)).process->Pause();
  rig.world().After(10ms, [&] {
    EXPECT_TRUE(rig.node(NodeOf(0)).store->Insert({kGeneration, placement.put, 0},
                                                  placement.Length(0), first));
    Drop(1);
    rig.node(NodeOf(1)).process->Resume();
  });
  EXPECT_TRUE(Holds(rig.GetAll(placement), contents));
}

TEST_F(Loss, OnlyTheBlocksThatAreWantedAreRebuilt) {
  Drop(0);
  Bytes found(10);
  GetJob job = GetOf(placement, found);
  job.parts[0].source.offset = 5000;
  const std::uint64_t sent_before = rig.BytesSentByNodes();
  ASSERT_TRUE(rig.Get(job));
  EXPECT_TRUE(Holds(found, Bytes(&contents[5000], &contents[5010])));
  EXPECT_LT(rig.BytesSentByNodes() - sent_before, 5 * kBlockBytes);
}

TEST_F(LossWithTwoParities, AnyTwoFragmentsAreRecoveredWithTheirChecksums) {
  std::vector<Bytes> bodies;
  for (std::uint32_t i = 0; i < placement.nodes.size(); ++i) {
    const Bytes& body = bodies.emplace_back(rig.Recover(placement, i).value());
    const std::uint32_t length = placement.Length(i);
    ASSERT_TRUE(ChecksumsMatch(ByteView(body).first(length), ByteView(body).subspan(length)));
  }
  for (std::uint32_t a = 0; a < bodies.size(); ++a) {
    for (std::uint32_t b = 0; b < a; ++b) {
      Drop(a);
      rig.Crash(NodeOf(b));
      EXPECT_TRUE(Holds(rig.Recover(placement, a), bodies[a]));
      EXPECT_TRUE(Holds(rig.Recover(placement, b), bodies[b]));
      EXPECT_TRUE(Holds(rig.GetAll(placement), contents));
      ASSERT_TRUE(rig.node(NodeOf(a)).store->Insert({kGeneration, placement.put, a},
                                                    placement.Length(a), bodies[a]));
      rig.Start(NodeOf(b));
    }
  }
}

TEST_F(LossWithTwoParities, ThreeAbsentAreLostEvenIfOthersAreUnreachable) {
  rig.Crash(NodeOf(1));
  Drop(0);
  Drop(2);
  EXPECT_TRUE(FailsWith(rig.Recover(placement, 0), Code::kUnavailable));
  Drop(5);
  EXPECT_TRUE(FailsWith(rig.Recover(placement, 0), Code::kDataLost));
}

}  // namespace
}  // namespace sluice::transfer
