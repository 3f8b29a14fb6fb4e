// Puts and gets around nodes that their peers have found slow.
#include <algorithm>

#include "sim/fakes/rng.h"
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

TEST_F(Shunning, ANodeThatRefusedIsAskedAgainWhileAnotherIsSilent) {
  const Placement placement = rig.MustPut(contents);
  rig.node(1).process->Pause();
  rig.path().Suspect(1);
  rig.Crash(2);
  rig.world().After(200ms, [this] { rig.Start(2); });
  EXPECT_TRUE(Holds(rig.GetAll(placement), contents));
  EXPECT_LT(rig.took(), 500ms);
}

// After long waits a client is patient for seconds, so only the news can free it.
class SilentNode : public Shunning {
 protected:
  SilentNode() {
    for (NodeId node = 0; node < rig.map().nodes.size(); ++node) PauseFor(node, 900ms);
    EXPECT_TRUE(Holds(rig.GetAll(placement), contents));
    rig.node(1).process->Pause();
  }
  void PauseFor(NodeId node, Duration span) {
    rig.node(node).process->Pause();
    rig.world().After(span, [this, node] { rig.node(node).process->Resume(); });
  }
  void At(Duration delay, NodeId node, Ailment ailment) {
    rig.world().After(delay, [=, this] { rig.SetAilment(node, ailment); });
  }
  Duration TimeOfGet() {
    EXPECT_TRUE(Holds(rig.GetAll(placement), contents));
    return rig.took();
  }

  // Its stripes need every node, so no other can take a fragment.
  Duration TimeOfPut() {
    const Placement narrower = rig.MustPut(contents);
    const Duration took = rig.took();
    EXPECT_FALSE(Uses(narrower, 1));
    EXPECT_TRUE(Holds(rig.GetAll(narrower), contents));
    return took;
  }

  const Placement placement = rig.MustPut(contents);
};

TEST_F(SilentNode, IsLeftByAPutAtTheNews) {
  At(100ms, 1, Ailment::kSilent);
  EXPECT_LT(TimeOfPut(), 150ms);
}

TEST_F(SilentNode, IsLeftByAPutWhenItIsDeclaredDead) {
  rig.world().After(100ms, [this] { rig.SetState(1, NodeState::kDead); });
  EXPECT_LT(TimeOfPut(), 150ms);
}

TEST_F(SilentNode, IsNotAskedAgainByAPutThatHadNoCoreUntilItWasDead) {
  rig.world().After(10ms, [this] { rig.client_loop().Starve(); });
  rig.world().After(6s, [this] {
    rig.SetState(1, NodeState::kDead);
    rig.client_loop().Resume();
  });
  EXPECT_LT(TimeOfPut(), 6050ms);
}

TEST_F(SilentNode, IsNotAskedInPlaceOfASlowOne) {
  rig.SetAilment(1, Ailment::kSilent);
  rig.SetAilment(2, Ailment::kStarved);
  EXPECT_LT(TimeOfGet(), 50ms);
}

TEST_F(SilentNode, IsLeftAtTheNewsThoughAnotherIsSlow) {
  rig.SetAilment(2, Ailment::kStarved);
  At(100ms, 1, Ailment::kSilent);
  EXPECT_LT(TimeOfGet(), 150ms);
}

TEST_F(SilentNode, IsLeftOnceASecondOneAnswersAgain) {
  PauseFor(2, 200ms);
  At(50ms, 2, Ailment::kSilent);
  At(100ms, 1, Ailment::kSilent);
  At(250ms, 2, Ailment::kMending);
  EXPECT_LT(TimeOfGet(), 300ms);
}

TEST_F(SilentNode, IsLeftWhenItIsDeclaredDead) {
  rig.world().After(100ms, [this] { rig.SetState(1, NodeState::kDead); });
  EXPECT_LT(TimeOfGet(), 150ms);
}

// A second node of the stripes has troubles and verdicts of every kind, for half a second.
TEST(SilentNodeAndAnother, HoldAGetOnlyWhileBothAreAway) {
  constexpr auto kAilments =
      std::to_array({Ailment::kNone, Ailment::kStarved, Ailment::kSilent, Ailment::kMending});
  for (std::uint64_t seed = 1; seed <= 200; ++seed) {
    Rig rig({.seed = seed});
    sim::Rng rng(seed);
    const auto draw = [&](Duration most) { return rng.Between(0s, most); };
    const Bytes contents = rig.RandomBytes(256 * kKiB);
    const Placement placement = rig.MustPut(contents);
    rig.node(1).process->Pause();
    if (rng.Percent(50)) rig.path().Suspect(1);
    rig.world().After(draw(300ms), [&] { rig.SetAilment(1, Ailment::kSilent); });

    const bool crashes = rng.Percent(50);
    crashes ? rig.Crash(2) : rig.node(2).process->Pause();
    rig.world().After(draw(500ms), [&] { crashes ? rig.Start(2) : rig.node(2).process->Resume(); });
    if (rng.Percent(50)) rig.path().Suspect(2);
    rig.world().After(draw(500ms), [&] { rig.SetAilment(2, kAilments[rng.Below(4)]); });
    rig.world().After(500ms, [&] { rig.SetAilment(2, kAilments[rng.Below(2)]); });

    EXPECT_TRUE(Holds(rig.GetAll(placement), contents)) << "seed " << seed;
    EXPECT_LT(rig.took(), 800ms) << "seed " << seed;
  }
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
