// Hosts that are added, renamed and left. What the status then claims must outlast any one's loss.
#include "sim/staged/backlog.h"

namespace sluice::sim {
namespace {

using testing::HasSubstr;

class HostsTest : public Backlog {
 protected:
  HostsTest() { nodes_per_host_ = 2; }

  NodeId Join(const std::string& host) {
    Machine& joiner = cluster().Add(host);
    cluster().Start(joiner);
    world().RunFor(world().rng().Between(0s, 2s));
    return joiner.id;
  }
  ClusterStatus Settled() {
    world().RunFor(15s);
    return user().GetStatus();
  }
  // Each machine has an even node, and the next.
  Nodes OnAnyMachine() {
    const auto first = static_cast<NodeId>(2 * (GetParam() % (All().size() / 2)));
    return {first, static_cast<NodeId>(first + 1)};
  }
  void ExpectToOutlastAMachine(Step steps) {
    const ClusterStatus status = Settled();
    ASSERT_TRUE(status.is_protected) << status.host_exposure;
    CutPower(OnAnyMachine());
    for (Step step = 0; step < steps; ++step) EXPECT_TRUE(Ok(Read(step))) << step;
  }
};

INSTANTIATE_TEST_SUITE_P(Seeds, HostsTest, testing::Range<std::uint64_t>(1, 9));

TEST_P(HostsTest, AClusterThatHasGrownOutlastsAHost) {
  Start(4);
  values_ = kValuesPerNode;
  Step step = 0;
  for (const char* host : {"host2", "host2", "host3", "host3"}) {
    Must(Put(step++));
    Join(host);
  }
  Must(Put(step++));
  ExpectToOutlastAMachine(step);
}

TEST_P(HostsTest, WhatIsCalledDurableWhileItGrowsOutlastsARebootAndAHostsDisks) {
  Start(4);
  for (Step step = 0; step < kBacklog; ++step) Must(Put(step));
  user().Close(writer_);
  for (const char* host : {"host2", "host2", "host3", "host3"})
    cluster().Start(cluster().Add(host));
  ASSERT_TRUE(world().RunUntil([&] { return StateOf(0).nodes.size() == 8; }, 10s));
  Steps durable;
  for (int look = 0; look < 1000 && durable.empty(); ++look) {
    world().RunFor(20ms);
    for (const BufferStatus& step : user().GetStatus().buffers) {
      if (step.durable) durable.insert(step.step);
    }
  }
  ASSERT_FALSE(durable.empty());
  CutPower(All());
  for (const NodeId node : OnAnyMachine()) machine(node).disk = cluster().BlankDisk();
  PowerUp();
  for (const Step step : durable) EXPECT_TRUE(Ok(Read(step))) << step;
}

TEST_P(HostsTest, AThirdHostThatIsTooSmallTakesNoRoomAndIsNotCalledCovered) {
  nodes_per_host_ = 4;
  Start(8);
  values_ = 500'000;
  Must(Put(0));
  user().Release(Must(Open(0)));
  Join("small");
  const ClusterStatus status = Settled();
  EXPECT_FALSE(status.is_protected);
  EXPECT_THAT(status.host_exposure, HasSubstr("windows"));
  EXPECT_TRUE(Ok(Put(1)));
}

TEST_P(HostsTest, AStripeThatIsWiderThanTheHostsIsNamedUntilItsRelease) {
  nodes_per_host_ = 3;
  Start(6);
  values_ = kValuesPerNode;
  Must(Put(0));
  for (int node = 0; node < 3; ++node) Join("host2");
  const ClusterStatus status = Settled();
  EXPECT_FALSE(status.is_protected);
  EXPECT_THAT(status.host_exposure, HasSubstr("step 0"));
  user().Release(Must(Open(0)));
  EXPECT_TRUE(Settled().is_protected);
}

TEST_P(HostsTest, AClusterOfTwoHostsCanReplaceOne) {
  Start(4);
  values_ = kValuesPerNode;
  Must(Put(0));
  for (int node = 0; node < 2; ++node) Join("host2");
  for (const NodeId leaving : {0, 1}) {
    ASSERT_TRUE(Settled().is_protected);
    Must(user().Wait(
        user().Start(User::kPatience, &client::Session::Dismiss, std::uint32_t{leaving}, true)));
  }
  const ClusterStatus status = Settled();
  EXPECT_TRUE(status.is_protected && !status.domains_are_hosts);
  EXPECT_EQ(status.nodes.size(), 4);
  EXPECT_TRUE(Ok(Read(0)));
}

TEST_P(HostsTest, ARenamedMachineStaysOneDomain) {
  Prepare(6);
  for (const NodeId node : All()) machine(node).boot = 1 + node / 2;
  world().RunFor(2s);
  user_.emplace(world(), cluster(), "user");
  Machine& renamed = machine(OnAnyMachine().back());
  cluster().Kill(renamed);
  renamed.host += ".example";
  cluster().Start(renamed);
  ASSERT_TRUE(Settled().is_protected);
  values_ = kValuesPerNode;
  writer_ = user().OpenWriter("s");
  for (Step step = 0; step < 4; ++step) Must(Put(step));
  ExpectToOutlastAMachine(4);
}

}  // namespace
}  // namespace sluice::sim
