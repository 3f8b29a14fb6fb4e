// Nodes that crash, pause, restart or crawl. Times are the simulator's, and so exact.
#include <algorithm>

#include "unit/transfer/rig.h"

namespace sluice::transfer {
namespace {

class Health : public testing::Test {
 protected:
  static bool Uses(const Placement& placement, NodeId node) {
    return std::ranges::find(placement.nodes, node) != placement.nodes.end();
  }

  void PauseFor(NodeId node, Duration span) {
    rig.node(node).process->Pause();
    rig.world().After(span, [this, node] { rig.node(node).process->Resume(); });
  }

  Rig rig;
  const Bytes contents = rig.RandomBytes(kMiB);
};

TEST_F(Health, ACrashedNodeCostsNoWaitAndIsUsedAgainWhenItReturns) {
  const Placement before = rig.MustPut(contents);
  rig.Crash(1);
  EXPECT_TRUE(Holds(rig.GetAll(before), contents));
  EXPECT_LT(rig.took(), 20ms);
  EXPECT_FALSE(Uses(rig.MustPut(contents), 1));
  EXPECT_LT(rig.took(), 20ms);
  rig.Start(1);
  rig.world().RunFor(2s);
  EXPECT_TRUE(Uses(rig.MustPut(contents), 1));
}

TEST_F(Health, APausedNodeDelaysOnePutBriefly) {
  rig.MustPut(contents);
  rig.node(1).process->Pause();
  EXPECT_FALSE(Uses(rig.MustPut(contents), 1));
  EXPECT_LT(rig.took(), 200ms);
  for (int step = 0; step < 5; ++step) {
    rig.world().RunFor(3s);
    EXPECT_TRUE(Holds(rig.GetAll(rig.MustPut(contents)), contents));
    EXPECT_LT(rig.took(), 20ms);
  }
  rig.node(1).process->Resume();
  rig.world().RunFor(2s);
  EXPECT_TRUE(Uses(rig.MustPut(contents), 1));
}

TEST_F(Health, APausedNodeDelaysOneGetBriefly) {
  const Placement placement = rig.MustPut(contents);
  rig.node(1).process->Pause();
  EXPECT_TRUE(Holds(rig.GetAll(placement), contents));
  EXPECT_LT(rig.took(), 200ms);
  EXPECT_TRUE(Holds(rig.GetAll(placement), contents));
  EXPECT_LT(rig.took(), 20ms);
}

TEST_F(Health, AWholeHostGoingSilentIsOneFailure) {
  Rig hosts({.nodes = 16, .nodes_per_domain = 4});
  for (const NodeId node : {0, 1, 2, 3}) hosts.world().PowerOff(Rig::HostOf(node));
  hosts.MustPut(contents);
  EXPECT_LT(hosts.took(), 300ms);
}

TEST_F(Health, TwoSilentNodesAreCutOffToo) {
  rig.node(1).process->Pause();
  rig.node(2).process->Pause();
  EXPECT_EQ(rig.MustPut(contents).striping.data, 3);
  EXPECT_LT(rig.took(), 1500ms);
}

TEST_F(Health, AStalledClientBlamesNoNode) {
  rig.world().After(300us, [&] { rig.client_loop().Pause(); });
  rig.world().After(10s, [&] { rig.client_loop().Resume(); });
  const Placement placement = rig.MustPut(contents);
  EXPECT_GT(rig.took(), 9s);
  EXPECT_EQ(placement.striping.data, 4);
  EXPECT_LT(rig.world().network().SentBytes(Rig::kClientHost), contents.size() * 13 / 10);
}

TEST_F(Health, TimeThatTheClientWasNotListeningIsNotSilence) {
  PauseFor(1, 100ms);
  rig.world().After(10ms, [&] { rig.client_loop().Pause(); });
  rig.world().After(10s, [&] { rig.client_loop().Resume(); });
  EXPECT_TRUE(Uses(rig.MustPut(contents), 1));
}

TEST_F(Health, WhenAllNodesAreLateTheLatestGetsLonger) {
  for (const NodeId node : {0, 2, 3, 4, 5}) PauseFor(node, 400ms);
  PauseFor(1, 800ms);
  EXPECT_TRUE(Uses(rig.MustPut(contents), 1));
}

TEST_F(Health, NothingIsSentTwiceOnSlowOrDistantLinks) {
  for (const sim::Link link : {sim::Link{.bytes_per_s = 2 * kMiB}, sim::Link{.latency = 150ms}}) {
    Rig slow({.policy = {}, .link = link});
    const Bytes large = slow.RandomBytes(4 * kMiB);
    const Placement placement = slow.MustPut(large);
    EXPECT_TRUE(Holds(slow.GetAll(placement), large));
    EXPECT_LT(slow.world().network().SentBytes(Rig::kClientHost), large.size() * 13 / 10);
    EXPECT_LT(slow.BytesSentByNodes(), large.size() * 21 / 20);
  }
}

TEST_F(Health, PingsOnALongPathEndWithTheCalls) {
  const Placement placement = rig.MustPut(contents);
  sim::Network& network = rig.world().network();
  network.SetLink(Rig::kClientHost, {.latency = 200ms, .jitter = 100ms});
  EXPECT_TRUE(Holds(rig.GetAll(placement), contents));
  rig.world().RunFor(5s);
  const std::uint64_t sent = network.SentBytes(Rig::kClientHost);
  rig.world().RunFor(5s);
  EXPECT_EQ(network.SentBytes(Rig::kClientHost), sent);
}

TEST_F(Health, WhatQueuesInThisHostIsNotSentAgain) {
  sim::Network& network = rig.world().network();
  rig.MustPut(contents);
  const std::uint64_t once = network.SentBytes(Rig::kClientHost);
  network.Stall(Rig::kClientHost, 6s);
  EXPECT_TRUE(rig.Put(contents));
  EXPECT_LT(rig.took(), 6100ms);
  EXPECT_LT(network.SentBytes(Rig::kClientHost) - once, once + once / 100);
}

TEST_F(Health, ASlowNodeIsWaitedForWhenThereIsNoOtherWay) {
  Rig three({.nodes = 3});
  three.Crash(0);
  three.world().network().SetLink(Rig::HostOf(1), {.latency = 200ms});
  const Placement placement = three.MustPut(contents);
  three.Crash(2);
  three.world().RunFor(30s);
  EXPECT_TRUE(Holds(three.GetAll(placement), contents));
}

// The nodes answer each ping at once, so their silences say nothing of how late an answer may be.
TEST_F(Health, WaitingForFlashDoesNotHideASilentNode) {
  const Placement spilled = rig.MustPut(contents);
  rig.SpillAll();
  for (NodeId node = 0; node < rig.map().nodes.size(); ++node) {
    sim::FakeLoop* const flash = rig.node(node).flash_loop;
    flash->Pause();
    rig.world().After(20s, [flash] { flash->Resume(); });
  }
  EXPECT_TRUE(Holds(rig.GetAll(spilled), contents));
  EXPECT_GT(rig.took(), 19s);
  const Placement in_memory = rig.MustPut(contents);
  rig.node(1).process->Pause();
  EXPECT_TRUE(Holds(rig.GetAll(in_memory), contents));
  EXPECT_LT(rig.took() / 1ms, 200);
}

TEST_F(Health, ANodeWhoseFlashIsSlowIsWaitedFor) {
  const Placement placement = rig.MustPut(contents);
  rig.SpillAll();
  rig.node(1).flash_loop->Pause();
  rig.world().After(20s, [&] { rig.node(1).flash_loop->Resume(); });
  EXPECT_TRUE(Holds(rig.GetAll(placement), contents));
  EXPECT_GE(rig.took(), 20s);
  EXPECT_LT(rig.BytesSentByNodes(), contents.size() * 21 / 20);
}

TEST_F(Health, ACutOffClientGetsARetryableErrorAndThenRecovers) {
  const Placement placement = rig.MustPut(contents);
  rig.world().network().Isolate(Rig::kClientHost);
  EXPECT_TRUE(FailsWith(rig.Put(contents), Code::kUnavailable, "silent for"));
  EXPECT_TRUE(FailsWith(rig.GetAll(placement), Code::kUnavailable));
  rig.world().network().Heal();
  EXPECT_TRUE(Holds(rig.GetAll(placement), contents));
  rig.world().RunFor(2s);
  EXPECT_EQ(rig.MustPut(contents).striping.data, 4);
}

TEST_F(Health, BrokenConnectionsAreDialledAgain) {
  rig.MustPut(contents);
  const auto reset_soon = [&] {
    rig.world().After(200us, [&] { rig.world().network().Reset(Rig::kClientHost); });
  };
  reset_soon();
  const Placement placement = rig.MustPut(contents);
  EXPECT_EQ(placement.striping.data, 4);
  reset_soon();
  EXPECT_TRUE(Holds(rig.GetAll(placement), contents));
  rig.Crash(0);
  EXPECT_TRUE(Holds(rig.GetAll(placement), contents)) << "parity that was made again is right";
}

TEST_F(Health, APutNeverCountsOnWhatANodeTookBeforeItRestarted) {
  for (Duration when = 100us; when < 1500us; when += 50us) {
    Rig restarting;
    bool restarted = false;
    restarting.world().After(when, [&] {
      restarting.Wipe(1);
      restarted = true;
    });
    const StoredPut stored = restarting.Put(contents).value();
    if (!restarted) break;
    const auto held = restarting.node(1).store->Inventory(kGeneration);
    const auto of_this_put = std::ranges::count(
        held, stored.placement.put, [](const store::HeldFragment& one) { return one.id.put; });
    // With none held, the receipt is the old incarnation's, which the ledger refuses.
    if (of_this_put > 0) {
      EXPECT_GE(of_this_put, std::ranges::count(stored.placement.nodes, 1)) << when.count();
    }
  }
}

TEST_F(Health, AnotherNodeAtTheAddressIsNotBelieved) {
  const Placement placement = rig.MustPut(contents);
  for (const NodeId node : {0, 1}) {
    rig.Wipe(node);
    rig.Crash(node);
    rig.Start(node, 9);
  }
  EXPECT_TRUE(FailsWith(rig.GetAll(placement), Code::kUnavailable, "node 9 has that address"));
  EXPECT_FALSE(Uses(rig.MustPut(contents), 0));
}

TEST_F(Health, ANewAddressClearsSuspicion) {
  const Address right = rig.map().nodes[1].data;
  rig.SetAddress(1, {right.host, 1});
  EXPECT_FALSE(Uses(rig.MustPut(contents), 1));
  rig.SetAddress(1, right);
  EXPECT_TRUE(Uses(rig.MustPut(contents), 1));
}

TEST_F(Health, ADeadNodeIsAskedOnlyWhenParityIsNotEnough) {
  const Placement placement = rig.MustPut(contents);
  rig.SetState(1, NodeState::kDead);
  const std::uint64_t sent = rig.world().network().SentBytes(Rig::HostOf(1));
  EXPECT_TRUE(Holds(rig.GetAll(placement), contents));
  EXPECT_EQ(rig.world().network().SentBytes(Rig::HostOf(1)), sent);
  rig.Crash(2);
  EXPECT_TRUE(Holds(rig.GetAll(placement), contents));
}

TEST_F(Health, AnIdlePathSetsNoTimers) {
  EXPECT_TRUE(Holds(rig.GetAll(rig.MustPut(contents)), contents));
  rig.world().RunFor(30s);
  const std::uint64_t events = rig.world().events();
  rig.world().RunFor(30s);
  EXPECT_EQ(rig.world().events(), events);
}

}  // namespace
}  // namespace sluice::transfer
