// Fragments go to the nodes that are ready. Times are the simulator's, and so exact.
#include <algorithm>

#include "unit/transfer/rig.h"

namespace sluice::transfer {
namespace {

class Readiness : public testing::Test {
 protected:
  static constexpr NodeId kNodes = 6;

  void SetUp() override { PutAndDrop(); }

  void SetLatency(NodeId node, Duration latency) {
    rig.world().network().SetLink(Rig::HostOf(node), {.latency = latency});
  }

  void DropAll() {
    for (NodeId node = 0; node < kNodes; ++node) rig.node(node).store->Drop(kGeneration);
  }

  std::ptrdiff_t PutAndDrop(NodeId count_on = 0) {
    const Placement placement = rig.MustPut(contents);
    DropAll();
    return std::ranges::count(placement.nodes, count_on);
  }

  void ExpectAGoodPutWithout(NodeId node) {
    const Placement placement = rig.MustPut(contents);
    EXPECT_LT(rig.took(), 20ms);
    EXPECT_EQ(std::ranges::count(placement.nodes, node), 0);
    EXPECT_TRUE(WellPlaced(placement, rig.map()));
    EXPECT_TRUE(Holds(rig.GetAll(placement), contents));
  }

  Rig rig{{.nodes = kNodes, .policy = {.data = 3}, .arena_bytes = 8 * kMiB}};
  const Bytes contents = rig.RandomBytes(3 * kMiB);
};

TEST_F(Readiness, FragmentsAvoidANodeThatIsLate) {
  SetLatency(2, 15ms);
  ExpectAGoodPutWithout(2);
}

TEST_F(Readiness, APausedNodeCostsNothing) {
  rig.node(2).process->Pause();
  ExpectAGoodPutWithout(2);
}

TEST_F(Readiness, ACrashedNodeCostsNothing) {
  rig.Crash(2);
  ExpectAGoodPutWithout(2);
}

TEST_F(Readiness, AFullNodeIsPassedOver) {
  rig.Fill(2);
  ExpectAGoodPutWithout(2);
}

TEST_F(Readiness, MoreSilentNodesThanAreSpareAreCutOff) {
  for (const NodeId node : {1, 2, 3}) rig.node(node).process->Pause();
  EXPECT_TRUE(Holds(rig.GetAll(rig.MustPut(contents)), contents));
}

TEST_F(Readiness, ANodeThatHasCaughtUpIsUsedAgain) {
  SetLatency(2, 15ms);
  ASSERT_EQ(PutAndDrop(2), 0);
  SetLatency(2, 50us);
  rig.world().RunFor(1s);
  EXPECT_GT(PutAndDrop(2), 0);
}

TEST_F(Readiness, ManyPutsOfOneClientAllFinish) {
  const Bytes stripe = rig.RandomBytes(384 * kKiB);
  std::vector<std::unique_ptr<Transfer>> puts;
  std::size_t stored = 0;
  while (puts.size() < 60) {
    puts.push_back(rig.path().Put(PutOf(stripe), [&](const Result<StoredPut>& result) {
      stored += result && WellPlaced(result->placement, rig.map()) ? 1 : 0;
    }));
  }
  EXPECT_TRUE(rig.world().RunUntil([&] { return stored == puts.size(); }, 1s));
}

}  // namespace
}  // namespace sluice::transfer
