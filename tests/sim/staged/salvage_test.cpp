// A salvage discards every step, so it must never come while a log that has them may be out there.
#include <gmock/gmock.h>

#include "sim/staged/rig.h"

namespace sluice::sim {
namespace {

using Nodes = std::vector<NodeId>;

// The checker fails any salvage here, and no lost disk stands in the way of one.
class SalvageTest : public testing::Test {
 protected:
  // The first five nodes vote.
  void Start(std::uint32_t nodes) {
    Plan plan = PlanFor(nodes, 1);
    plan.accept_loss_after = 0s;
    rig_.emplace(std::move(plan), 1);
    rig_->checker.AllowLoss();
    ASSERT_TRUE(rig_->Await([&] { return rig_->workload.Finished(); }, 10s));
    Run(1s);
  }

  Machine& machine(NodeId node) { return rig_->cluster.machines()[node]; }
  void Run(Duration duration) { ASSERT_TRUE(rig_->Run(duration)); }
  void Kill(const Nodes& nodes) {
    for (const NodeId node : nodes) rig_->cluster.Kill(machine(node));
  }
  void Revive(const Nodes& nodes) {
    for (const NodeId node : nodes) rig_->cluster.Start(machine(node));
  }
  void Wipe(const Nodes& nodes) {
    Kill(nodes);
    for (const NodeId node : nodes) machine(node).disk = rig_->cluster.BlankDisk();
    Revive(nodes);
  }
  void ExpectServiceAt(NodeId node) {
    EXPECT_TRUE(rig_->Await([&] { return machine(node).node->View().has_quorum; }, 10s));
  }
  // Node 0 keeps a log whose other voters then leave the group, and are wiped, one at a time.
  void OutdateTheFirstLog() {
    Start(10);
    for (const NodeId node : {0, 1, 2, 3, 4}) {
      Kill({node});
      Run(8s);
      if (node != 0) Wipe({node});
      Run(2s);
    }
  }

  std::optional<Rig> rig_;
};

TEST_F(SalvageTest, IsNoticedByTheChecker) {
  Start(5);
  Wipe({0, 1, 2});
  EXPECT_THAT(rig_->Run(5s).message(), testing::HasSubstr("salvaged, though it had not been lost"));
}

TEST_F(SalvageTest, IsNotMadeByReplicasWhileEveryVoterIsDown) {
  Start(8);
  Kill({0, 1, 2, 3, 4});
  Wipe({0, 1});
  Run(15s);
  Revive({2, 3, 4});
  ExpectServiceAt(7);
}

TEST_F(SalvageTest, IsNotMadeByAnOutdatedLogBesideALeader) {
  OutdateTheFirstLog();
  Revive({0});
  Run(5s);
  ExpectServiceAt(0);
}

TEST_F(SalvageTest, IsNotMadeByAnOutdatedLogThatStartsFirst) {
  OutdateTheFirstLog();
  Kill({1, 2, 3, 4, 5, 6, 7, 8, 9});
  Revive({0, 1, 2, 3, 4});
  Run(15s);
  Revive({5, 6, 7, 8, 9});
  ExpectServiceAt(0);
}

// Neither node 0's log nor the cluster file names any of the present voters.
TEST_F(SalvageTest, IsNotMadeByFormerVotersThatStartBeforeTheNodesThatJoined) {
  Start(3);
  Kill({0});
  Run(8s);
  for (const char* host : {"a", "b", "c", "d", "e"}) rig_->cluster.Start(rig_->cluster.Add(host));
  Run(5s);
  for (const NodeId node : {1, 2}) {
    Kill({node});
    Run(8s);
  }
  for (const NodeId node : {1, 2}) {
    Wipe({node});
    Run(3s);
  }
  Kill({1, 2, 3, 4, 5, 6, 7});
  Revive({0, 1, 2});
  Run(15s);
  Revive({3, 4, 5, 6, 7});
  ExpectServiceAt(0);
}

}  // namespace
}  // namespace sluice::sim
