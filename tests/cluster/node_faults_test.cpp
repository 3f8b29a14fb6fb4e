// Nodes that die, pause, restart, join and leave while steps are resident and others pass through.
#include <sched.h>

#include <algorithm>
#include <filesystem>
#include <thread>

#include "cluster/harness/flow_test.h"

namespace sluice::test {
namespace {

namespace fs = std::filesystem;

std::vector<NodeId> Voters(const ClusterStatus& status) {
  std::vector<NodeId> voters;
  for (const NodeStatus& node : status.nodes) {
    if (node.voter) voters.push_back(node.id);
  }
  return voters;
}

// Three steps are put before the harm and read after it. Meanwhile no call of a running model and
// its analysis may fail.
class UnderLoad : public FlowTest {
 protected:
  void StartLoaded(launch::LocalOptions options) {
    options.memory = kSmallestNode;
    Start(options);
    AwaitProtected();
    resident_.emplace(Connect(), FlowSpec{.bytes = 4 * kMiB, .producers = 5, .consumers = 2});
    Must(resident_->Produce(0, 3));
    traffic_ = StartTraffic();
    Must(traffic_->AwaitProgress());
  }
  void TearDown() override {
    if (traffic_ && !HasFailure()) {
      ExpectService();
      EXPECT_TRUE(Ok(traffic_->Finish()));
    }
    FlowTest::TearDown();
  }

  void ExpectService() {
    EXPECT_TRUE(Ok(traffic_->AwaitProgress()));
    EXPECT_TRUE(Ok(resident_->Read(0, 3)));
  }
  void LoseForGood(const std::vector<NodeId>& lost) {
    for (const NodeId node : lost) Must(cluster().Wipe(node));
    ExpectService();
    for (const NodeId node : lost) AwaitNode(node, NodeState::kDead);
    AwaitProtected();
  }
  // No node runs on while another dies.
  void KillAtOnce(const std::vector<NodeId>& victims) {
    for (const NodeId node : victims) Must(cluster().Pause(node));
    for (const NodeId node : victims) Must(cluster().Kill(node));
  }
  NodeId Join() {
    const NodeId node = Must(cluster().Add());
    AwaitNode(node, NodeState::kUp);
    return node;
  }
  void Drain(NodeId node) {
    Must(resident_->client().DrainNode(node, kPatience));
    AwaitNode(node, NodeState::kRemoved);
    EXPECT_TRUE(Eventually([&] { return !cluster().Pid(node); }));
  }

 private:
  std::optional<Flow> resident_;
  std::unique_ptr<Traffic> traffic_;
};

using NodeLoss = UnderLoad;

TEST_F(NodeLoss, EveryNodeIsLostInTurnWithAllItStored) {
  StartLoaded({.nodes = 6});
  for (NodeId node = 0; node < nodes(); ++node) {
    Must(cluster().Wipe(node));
    ExpectService();
    Revive(node);
  }
}

TEST_F(NodeLoss, RepairNeedsNoOperatorAndNoReplacement) {
  StartLoaded({.nodes = 6});
  LoseForGood({Leader()});
  EXPECT_GT(TotalNow(&NodeUsage::repaired_bytes), 0);
  Must(cluster().Wipe(Leader()));
}

TEST_F(NodeLoss, LostVotersAreReplaced) {
  StartLoaded({.nodes = 8, .policy = {.data = 3}});
  const std::vector<NodeId> founding = Voters(
      AwaitStatus("five voters", [](const ClusterStatus& now) { return Voters(now).size() == 5; }));
  for (const NodeId voter : std::span(founding).first(3)) {
    LoseForGood({voter});
    AwaitStatus("a new voter", [&](const ClusterStatus& status) {
      return Voters(status).size() == 5 && !FindNode(status, voter)->voter;
    });
  }
}

TEST_F(NodeLoss, AHostWithSeveralNodesIsOneFailureDomain) {
  StartLoaded({.nodes = 9, .hosts = {"alpha", "beta", "gamma"}});
  ASSERT_TRUE(GetStatus().domains_are_hosts);
  for (const std::vector<NodeId>& together : {std::vector<NodeId>{0, 3, 6}, {1, 4, 7}, {2, 5, 8}}) {
    KillAtOnce(together);
    for (const NodeId node : together) Must(cluster().Wipe(node));
    ExpectService();
    Must(cluster().Up());
    AwaitProtected();
  }
}

TEST_F(NodeLoss, TwoParitiesSurviveTwoLossesAtOnce) {
  StartLoaded({.nodes = 7, .policy = {.parity = 2}});
  for (int round = 0; round < 3; ++round) {
    const ClusterStatus status = AwaitStatus("five voters", [](const ClusterStatus& now) {
      return now.is_protected && Voters(now).size() == 5;
    });
    const NodeId leader = Leader();
    const std::vector<NodeId> pair{leader, Voters(status)[Voters(status)[0] == leader ? 1 : 0]};
    KillAtOnce(pair);
    for (const NodeId node : pair) Must(cluster().Wipe(node));
    ExpectService();
    Must(cluster().Up());
  }
}

using Pauses = UnderLoad;

TEST_F(Pauses, OfAnyNodeCostOnlyTime) {
  StartLoaded({.nodes = 5});
  for (NodeId node = 0; node < nodes(); ++node) {
    Must(cluster().Pause(node));
    ExpectService();
    Must(cluster().Resume(node));
    AwaitProtected();
  }
}

TEST_F(Pauses, OfALeaderUntilItIsDeclaredDeadEndInItsReturn) {
  StartLoaded({.nodes = 4});
  const NodeId old_leader = Leader();
  Must(cluster().Pause(old_leader));
  AwaitNode(old_leader, NodeState::kDead);
  ExpectService();
  Must(cluster().Resume(old_leader));
  AwaitNode(old_leader, NodeState::kUp);
  AwaitProtected();
  Must(cluster().Wipe((old_leader + 1) % nodes()));
}

TEST_F(Pauses, OfTheWholeClusterGetNobodyDeclaredDead) {
  StartLoaded({.nodes = 5});
  for (NodeId node = 0; node < nodes(); ++node) Must(cluster().Pause(node));
  std::this_thread::sleep_for(7s);
  for (NodeId node = 0; node < nodes(); ++node) Must(cluster().Resume(node));
  ExpectService();
  for (const NodeStatus& node : GetStatus().nodes) EXPECT_EQ(node.times_declared_dead, 0);
}

using Restarts = UnderLoad;

TEST_F(Restarts, RollThroughEveryNodeWithItsOwnDisk) {
  StartLoaded({.nodes = 5});
  for (NodeId node = 0; node < nodes(); ++node) {
    Must(cluster().Stop(node));
    ExpectService();
    Revive(node);
  }
}

TEST_F(Restarts, WithAnOlderDiskAreRepaired) {
  StartLoaded({.nodes = 3});
  for (NodeId node = 0; node < nodes(); ++node) {
    const fs::path disk = cluster().DataDirs(node).at(0);
    const fs::path backup = scratch() / std::to_string(node);
    Must(cluster().Kill(node));
    fs::copy(disk, backup, fs::copy_options::recursive);
    Revive(node);
    Flow newer = NewFlow({.stream = "newer", .producers = 3});
    Must(newer.Produce(node));

    Must(cluster().Kill(node));
    fs::remove_all(disk);
    fs::copy(backup, disk, fs::copy_options::recursive);
    Revive(node);
    const NodeId other = (node + 1) % nodes();
    Must(cluster().Kill(other));
    EXPECT_TRUE(Ok(newer.Consume(node)));
    Revive(other);
  }
}

TEST_F(Restarts, OfEveryNodeAtOnceLoseNothing) {
  StartLoaded({.nodes = 6});
  for (int round = 0; round < 3; ++round) {
    KillAtOnce({0, 1, 2, 3, 4, 5});
    Must(cluster().Up());
    ExpectService();
    AwaitProtected();
  }
}

TEST_F(Restarts, OfEveryNodeAtOnceLoseNothingEvenIfOneDiskIsGone) {
  StartLoaded({.nodes = 5});
  const NodeId leader = Leader();
  KillAtOnce({0, 1, 2, 3, 4});
  Must(cluster().Wipe(leader));
  Must(cluster().Up());
  AwaitProtected();
}

TEST_F(Restarts, OfAMajorityAreAwaitedInStatus) {
  StartLoaded({.nodes = 3});
  KillAtOnce({0, 1});
  const ClusterStatus status =
      AwaitStatus("no quorum", [](const ClusterStatus& now) { return !now.has_quorum; });
  EXPECT_FALSE(status.is_protected);
  EXPECT_NE(status.awaiting, "");
  Must(cluster().Up());
}

using Membership = UnderLoad;

TEST_F(Membership, ANewNodeJoinsAndTakesPuts) {
  StartLoaded({.nodes = 3});
  const NodeId joined = Join();
  AwaitStatus("puts to the new node", [&](const ClusterStatus& status) {
    return FindNode(status, joined)->usage.received_bytes > 0;
  });
  LoseForGood({0});
  Must(cluster().Wipe(1));
}

TEST_F(Membership, ADrainedLeaderLeavesEverythingProtected) {
  StartLoaded({.nodes = 5});
  Drain(Leader());
  AwaitProtected();
  Must(cluster().Wipe(Leader()));
}

TEST_F(Membership, ADeadVoterIsDrainedWithNoNodeToTakeItsVote) {
  StartLoaded({.nodes = 5});
  AwaitStatus("all to vote", [](const ClusterStatus& now) { return Voters(now).size() == 5; });
  Must(cluster().Kill(4));
  AwaitNode(4, NodeState::kDead);
  Drain(4);
  AwaitProtected();
  Must(cluster().Wipe(Leader()));
}

TEST_F(Membership, ARollingUpgradeReplacesEveryNode) {
  StartLoaded({.nodes = 3});
  for (NodeId founder = 0; founder < 3; ++founder) {
    Join();
    Drain(founder);
    ExpectService();
  }
  AwaitProtected();
}

using VanishedLog = ClusterTest;

TEST_F(VanishedLog, IsReportedAndWrittenAgain) {
  Start();
  AwaitProtected();
  const std::filesystem::path folder = cluster().DataDirs(1).front() / "log";
  DeleteUnderRunningNodes(folder);
  const Writer writer = Must(Connect().OpenWriter("ocean", 0));
  EXPECT_TRUE(Eventually([&] { return cluster().Log(1).find(folder) != std::string::npos; }));
  EXPECT_TRUE(Eventually([&] { return std::filesystem::exists(folder / "ledger.log"); }));
}

// Data that two voters held is out of reach.
class PastTheParity : public FlowTest {
 protected:
  void LoseTwoOf(std::uint32_t count) {
    Start({.nodes = count});
    AwaitProtected();
    flow_.emplace(Connect(), FlowSpec{.bytes = 8 * kMiB, .producers = 4});
    Must(flow().Produce(0));
    AwaitStatus("all to vote", [&](const auto& now) { return Voters(now).size() == count; });
    for (const NodeId node : {1, 3}) Must(cluster().Kill(node));
  }
  Flow& flow() { return *flow_; }

  Status GetBriefly() { return flow().Get(Must(flow().reader().Open(0, kPatience)), 0, 1s); }
  void ExpectLossAndThenNewSteps() {
    const Status got = flow().Read(0);
    ASSERT_TRUE(FailsWith(got, Code::kDataLost, "step 0"));
    const Outcome command =
        Sluice({"get", flow().stream(), "0", "--observe", "--array", kArray, "-o", "/dev/null"});
    EXPECT_EQ(command.exit_code, 6) << command;
    EXPECT_TRUE(Ok(flow().Produce(1, 4)));
    EXPECT_TRUE(Ok(flow().Consume(1, 4)));
    EXPECT_FALSE(GetStatus().is_protected);
    Must(flow().reader().Release(0));
    AwaitEmpty();
  }

 private:
  std::optional<Flow> flow_;
};

TEST_F(PastTheParity, UnreachableIsRetryableAndNotLost) {
  LoseTwoOf(5);
  EXPECT_TRUE(FailsWith(GetBriefly(), Code::kUnavailable));
  for (const NodeId node : {1, 3}) AwaitNode(node, NodeState::kDead);
  EXPECT_TRUE(FailsWith(GetBriefly(), Code::kUnavailable));
  Must(cluster().Start(3));
  EXPECT_TRUE(Ok(flow().Consume(0)));
}

TEST_F(PastTheParity, WipedNodesProveTheLossAndNewStepsGoOn) {
  LoseTwoOf(5);
  for (const NodeId node : {1, 3}) Must(cluster().Wipe(node));
  Must(cluster().Up());
  for (const NodeId node : {1, 3}) AwaitNode(node, NodeState::kUp);
  AwaitStatus("the loss",
              [](const auto& now) { return now.buffers.at(0).state == BufferState::kLost; });
  ExpectLossAndThenNewSteps();
}

TEST_F(PastTheParity, TheLedgerOutlivesHalfOfFourNodes) {
  LoseTwoOf(4);
  for (const NodeId node : {1, 3}) Must(cluster().Wipe(node));
  Must(cluster().Up());
  ExpectLossAndThenNewSteps();
}

TEST_F(PastTheParity, ANodeIsRemovedOnlyOnceNoStepNeedsIt) {
  LoseTwoOf(5);
  for (const NodeId node : {1, 3}) AwaitNode(node, NodeState::kDead);
  for (const NodeId node : {1, 3}) {
    EXPECT_TRUE(FailsWith(flow().client().RemoveNode(node, kPatience), Code::kConflict, "step 0"));
  }
  Must(cluster().Start(3));
  EXPECT_TRUE(Eventually([&] { return flow().client().RemoveNode(1, kPatience).has_value(); }));
  EXPECT_TRUE(Ok(flow().Consume(0)));
}

TEST_F(PastTheParity, RemovedNodesProveTheLossAndNewStepsGoOn) {
  LoseTwoOf(5);
  for (const NodeId node : {1, 3}) {
    AwaitNode(node, NodeState::kDead);
    Must(flow().client().DiscardNode(node, kPatience));
  }
  ExpectLossAndThenNewSteps();

  // The three that are left are a whole cluster, which waits for no removed voter.
  for (const NodeId node : {0, 2, 4}) Must(cluster().Kill(node));
  for (const NodeId node : {0, 2, 4}) Must(cluster().Start(node));
  EXPECT_TRUE(Ok(flow().Produce(4)));
}

using StarvedCpu = FlowTest;

TEST_F(StarvedCpu, GetsNoHealthyNodeDeclaredDead) {
  cpu_set_t all;
  ASSERT_EQ(::sched_getaffinity(0, sizeof all, &all), 0);
  cpu_set_t one;
  CPU_ZERO(&one);
  CPU_SET(::sched_getcpu(), &one);
  // Nodes and threads inherit this.
  ASSERT_EQ(::sched_setaffinity(0, sizeof one, &one), 0);
  Start({.nodes = 6});
  {
    const auto traffic = StartTraffic(16 * kMiB);
    std::vector<std::jthread> hogs(8);
    for (std::jthread& hog : hogs) {
      hog = std::jthread([](const std::stop_token& stop) {
        while (!stop.stop_requested()) continue;
      });
    }
    std::this_thread::sleep_for(8s);
    EXPECT_TRUE(Ok(traffic->AwaitProgress()));
    EXPECT_TRUE(Ok(traffic->Finish()));
  }
  ASSERT_EQ(::sched_setaffinity(0, sizeof all, &all), 0);
  for (const NodeStatus& node : GetStatus().nodes) EXPECT_EQ(node.times_declared_dead, 0);
}

}  // namespace
}  // namespace sluice::test
