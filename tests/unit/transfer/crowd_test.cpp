// Puts that await their turns at crowded nodes. Times are the simulator's, and so exact.
#include <algorithm>

#include "unit/transfer/rig.h"

namespace sluice::transfer {
namespace {

class Crowd : public testing::Test {
 protected:
  static constexpr NodeId kNodes = 6;

  // Makes every node late for a while, which is what a client sees of a crowd.
  void SetUp() override {
    rig.MustPut(contents);
    for (NodeId node = 0; node < kNodes; ++node) SetLatency(node, 30ms);
    for (int put = 0; put < 4; ++put) PutAndDrop();
    for (NodeId node = 0; node < kNodes; ++node) SetLatency(node, 50us);
  }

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

TEST_F(Crowd, FragmentsGoToTheNodesThatCallFirst) {
  SetLatency(2, 15ms);
  ExpectAGoodPutWithout(2);
}

TEST_F(Crowd, APausedNodeCostsNothing) {
  rig.node(2).process->Pause();
  ExpectAGoodPutWithout(2);
}

TEST_F(Crowd, ACrashedNodeCostsNothing) {
  rig.Crash(2);
  ExpectAGoodPutWithout(2);
}

TEST_F(Crowd, AFullNodeIsPassedOverThoughItCalls) {
  rig.Fill(2);
  ExpectAGoodPutWithout(2);
}

TEST_F(Crowd, MoreSilentNodesThanAreSpareAreCutOff) {
  for (const NodeId node : {1, 2, 3}) rig.node(node).process->Pause();
  EXPECT_TRUE(Holds(rig.GetAll(rig.MustPut(contents)), contents));
}

TEST_F(Crowd, PutsStopAskingOnceTheirTurnsComeAtOnce) {
  for (int put = 0; put < 10; ++put) PutAndDrop();
  SetLatency(2, 5ms);
  EXPECT_GT(PutAndDrop(2), 0);
}

TEST_F(Crowd, ManyPutsOfOneClientAllFinish) {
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
