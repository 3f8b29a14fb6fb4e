// Puts and gets around nodes that their peers have found slow.
#include <algorithm>

#include "unit/transfer/rig.h"

namespace sluice::transfer {
namespace {

class Shunning : public testing::Test {
 protected:
  static bool Uses(const Placement& placement, NodeId node) {
    return std::ranges::count(placement.nodes, node) > 0;
  }
  void Delay(NodeId node, Duration latency) {
    rig.world().network().SetLink(Rig::HostOf(node), {.latency = latency});
  }
  // For each byte that is read.
  double TrafficOfGet(const Placement& placement) {
    const std::uint64_t before = rig.BytesSentByNodes();
    EXPECT_TRUE(Holds(rig.GetAll(placement), contents));
    return static_cast<double>(rig.BytesSentByNodes() - before) / kMiB;
  }

  Rig rig;
  const Bytes contents = rig.RandomBytes(kMiB);
};

TEST_F(Shunning, PutsAvoidShunnedNodesAsFarAsTheirReservationAllows) {
  const std::uint32_t width = rig.MustPut(contents).striping.width();
  rig.SetAilment(1, Ailment::kStarved);
  rig.SetAilment(2, Ailment::kMending);
  const Placement narrower = rig.MustPut(contents);
  EXPECT_FALSE(Uses(narrower, 1) || Uses(narrower, 2));
  EXPECT_EQ(narrower.striping.width(), width - 1);

  rig.SetAilment(3, Ailment::kSlowLink);
  const Placement cornered = rig.MustPut(contents);
  EXPECT_EQ(cornered.striping.width(), width - 1);
  EXPECT_EQ(cornered.striping.parity, 1);
  EXPECT_TRUE(WellPlaced(cornered, rig.map()));
}

TEST_F(Shunning, AShunnedNodeTakesWhatFullOnesCannot) {
  rig.SetAilment(1, Ailment::kStarved);
  rig.Fill(2);
  rig.Fill(3);
  const Placement placement = rig.MustPut(contents);
  EXPECT_TRUE(Uses(placement, 1));
  EXPECT_TRUE(Holds(rig.GetAll(placement), contents));
}

TEST_F(Shunning, ParityIsReadOnlyWhenThatIsQuicker) {
  const Placement placement = rig.MustPut(contents);
  rig.SetAilment(1, Ailment::kSlowLink);
  Delay(1, 1ms);
  EXPECT_LT(TrafficOfGet(placement), 1.02);
  Delay(1, 50ms);
  EXPECT_GT(TrafficOfGet(placement), 1.2);
  EXPECT_LT(rig.took(), 25ms);
}

TEST_F(Shunning, ALateNodeThatIsNotShunnedIsWaitedFor) {
  const Placement placement = rig.MustPut(contents);
  Delay(1, 30ms);
  EXPECT_LT(TrafficOfGet(placement), 1.02);
}

TEST_F(Shunning, TheNewsFreesAGetThatWaitsForTheNode) {
  const Placement placement = rig.MustPut(contents);
  rig.node(1).process->Pause();
  rig.world().After(30ms, [this] { rig.SetAilment(1, Ailment::kSilent); });
  EXPECT_TRUE(Holds(rig.GetAll(placement), contents));
  EXPECT_LT(rig.took(), 40ms);
}

// While both are suspect there is no way around, and the silent one may be the one that is asked.
TEST_F(Shunning, ASecondNodesHiccupDoesNotTieAGetToTheSilentOne) {
  const Placement placement = rig.MustPut(contents);
  rig.node(1).process->Pause();
  EXPECT_TRUE(Holds(rig.GetAll(placement), contents));
  rig.node(2).process->Pause();
  rig.world().After(300ms, [this] { rig.node(2).process->Resume(); });
  rig.path().Suspect(2);
  EXPECT_TRUE(Holds(rig.GetAll(placement), contents));
  EXPECT_LT(rig.took(), 400ms);
}

TEST_F(Shunning, TwoSlowNodesOfAStripeAreStillRead) {
  const Placement placement = rig.MustPut(contents);
  for (const NodeId node : {1, 2}) {
    rig.SetAilment(node, Ailment::kSlowLink);
    Delay(node, 40ms);
  }
  EXPECT_TRUE(Holds(rig.GetAll(placement), contents));
}

}  // namespace
}  // namespace sluice::transfer
