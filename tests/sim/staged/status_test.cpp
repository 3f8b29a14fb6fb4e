// What the status says about protection, and about a ledger that has no leader.
#include <gmock/gmock.h>

#include "sim/operator.h"
#include "sim/staged/user.h"

namespace sluice::sim {
namespace {

using testing::HasSubstr;

Plan TwoParitiesOnFiveNodes() {
  Plan plan = PlanFor(5, 1);
  plan.policy.parity = 2;
  return plan;
}

class StatusTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(rig_.Await([&] { return rig_.workload.Finished(); }, 10s));
    ASSERT_TRUE(rig_.Run(1s));
  }

  void Do(Script script) {
    bool done = false;
    script.Start([&](Ended) { done = true; });
    ASSERT_TRUE(rig_.Await([&] { return done; }, 30s));
  }
  ClusterStatus Ask() {
    ClusterStatus answer;
    Do(operator_.AwaitStatus("an answer", [&](const ClusterStatus& status) {
      answer = status;
      return true;
    }));
    return answer;
  }

  Machine& machine(NodeId node) { return rig_.cluster.machines()[node]; }
  void Wipe(NodeId node) {
    rig_.cluster.Kill(machine(node));
    machine(node).disk = rig_.cluster.BlankDisk();
  }

  Rig rig_{TwoParitiesOnFiveNodes(), 1};
  Operator operator_{rig_.stage, rig_.world.Spawn("operator").loop()};
};

TEST_F(StatusTest, ProtectedMeansTwoLossesUntilTheOperatorSettlesForOne) {
  EXPECT_TRUE(Ask().is_protected);
  Wipe(0);
  ASSERT_TRUE(rig_.Run(10s));
  EXPECT_EQ(Ask().nodes[0].state, NodeState::kDead);
  EXPECT_FALSE(Ask().is_protected);
  EXPECT_EQ(Ask().losses_covered, 2);

  Do(operator_.Remove(0));
  Do(operator_.AwaitProtection());
  EXPECT_EQ(Ask().losses_covered, 1);
}

// As when a crowded link loses one packet several times over.
TEST_F(StatusTest, ANodeThatIsHeldUpButNotDeclaredDeadStillProtects) {
  ASSERT_NE(rig_.Leader().id, 4);
  ASSERT_TRUE(Ask().is_protected);
  rig_.world.network().Isolate(machine(4).address);
  rig_.world.Spawn("switch").loop().After(3500ms, [this] { rig_.world.network().Heal(); });
  const ClusterStatus status = Ask();
  EXPECT_TRUE(status.is_protected);
  EXPECT_TRUE(status.nodes[4].up);
  EXPECT_EQ(status.nodes[4].times_declared_dead, 0);
}

// Its watchers hear it meanwhile.
TEST_F(StatusTest, AGlanceWaitsForAnAnswerThatIsOnlyHeldUp) {
  ASSERT_NE(rig_.Leader().id, 4);
  // The user then has node 1 for its gateway.
  for (const NodeId node : {0, 2, 3, 4}) rig_.world.network().Cut("user", machine(node).address);
  User user(rig_.world, rig_.cluster, "user");
  ASSERT_TRUE(user.Glance().is_protected);
  rig_.world.network().Cut(machine(4).address, machine(1).address);
  rig_.world.Spawn("switch").loop().After(3500ms, [this] { rig_.world.network().Heal(); });
  const Instant asked_at = rig_.world.Now();
  const ClusterStatus status = user.Glance();
  EXPECT_TRUE(status.is_protected);
  EXPECT_TRUE(status.nodes[4].up);
  EXPECT_EQ(status.nodes[4].times_declared_dead, 0);
  EXPECT_GE(rig_.world.Now() - asked_at, 3s);
}

TEST_F(StatusTest, AGlanceWaitsForANodeThatIsSilentForAMoment) {
  User user(rig_.world, rig_.cluster, "user");
  ASSERT_TRUE(user.Glance().is_protected);
  rig_.world.network().Isolate(machine(4).address);
  rig_.world.Spawn("switch").loop().After(100ms, [this] { rig_.world.network().Heal(); });
  EXPECT_TRUE(user.Glance().is_protected);
}

TEST_F(StatusTest, ANodeThatStaysSilentDoesNot) {
  ASSERT_TRUE(Ask().is_protected);
  rig_.world.network().Isolate(machine(4).address);
  const ClusterStatus status = Ask();
  EXPECT_FALSE(status.is_protected);
  EXPECT_FALSE(status.nodes[4].up);
}

TEST_F(StatusTest, ACrashedNodeIsNotWaitedFor) {
  ASSERT_TRUE(Ask().is_protected);
  rig_.cluster.Kill(machine(4));
  const Instant asked_at = rig_.world.Now();
  EXPECT_FALSE(Ask().is_protected);
  EXPECT_LT(rig_.world.Now() - asked_at, 500ms);
}

TEST_F(StatusTest, AHurriedClientFindsTheOneNodeThatAnswers) {
  for (const NodeId node : {0, 1, 3, 4}) rig_.world.network().Isolate(machine(node).address);
  const auto source = [&]() -> Result<wire::ClusterFile> { return rig_.cluster.file(); };
  for (int tried = 0; tried < 10; ++tried) {
    Process& process = rig_.world.Spawn(fmt::format("user{}", tried));
    client::Session session(process.loop(), source, process.host());
    std::optional<Status> connected;
    const auto call = session.Run<void>(
        400ms, [&](client::Tries& tries) { return session.Connect(tries); },
        [&](Status ended) { connected = std::move(ended); });
    EXPECT_TRUE(rig_.world.RunUntil([&] { return connected.has_value(); }, 5s) && *connected);
    process.Kill();
  }
}

TEST_F(StatusTest, NamesTheVotersThatAreAwaitedAlsoWhenTheFirstNodeIsEmpty) {
  Wipe(0);
  for (const NodeId node : {3, 4}) rig_.cluster.Kill(machine(node));
  rig_.cluster.Start(machine(0));
  ASSERT_TRUE(rig_.Run(3s));
  EXPECT_THAT(Ask().awaiting, HasSubstr("no leader; start nodes 3, 4 again"));
}

TEST_F(StatusTest, NamesTheNodeThatASalvageAwaits) {
  for (const NodeId node : {0, 1, 3, 4}) Wipe(node);
  for (const NodeId node : {0, 1, 3}) rig_.cluster.Start(machine(node));
  ASSERT_TRUE(rig_.Run(3s));
  EXPECT_THAT(Ask().awaiting, HasSubstr("to be whole; start node 4 again"));

  rig_.checker.AllowSalvage(true);
  rig_.cluster.Start(machine(4));
  ASSERT_TRUE(rig_.Run(3s));
  EXPECT_THAT(Ask().missing_nodes, testing::ElementsAre(0, 1, 3, 4));
  rig_.checker.AllowAcceptedLoss(true);
  Do(operator_.AcceptLoss());
  Do(operator_.AwaitProtection());
  EXPECT_GT(rig_.checker.era(), 0);
}

TEST(VoterStatus, ARestartedNodeIsNoVoterUntilItHasItsVoteAgain) {
  Users users;
  User user = users.Connect("user");
  Machine& follower = *std::ranges::find_if(
      users.cluster.machines(), [](const Machine& machine) { return !machine.node->Leading(); });
  // With no disk to note its new one, it is given no vote.
  for (Machine& machine : users.cluster.machines()) machine.loops.back()->Pause();
  users.cluster.Kill(follower);
  follower.disk = users.cluster.BlankDisk();
  users.cluster.Start(follower);
  const auto shown = [&] { return user.GetStatus().nodes.at(follower.id); };
  for (int looks = 0; looks < 20; ++looks) {
    const NodeStatus node = shown();
    EXPECT_FALSE(node.up && node.voter);
    users.Pass(10ms);
  }
  for (Machine& machine : users.cluster.machines()) machine.loops.back()->Resume();
  users.Pass(5s);
  EXPECT_TRUE(shown().voter);
}

// An operator who restarts nodes one at a time goes by this, and a node that changes folders leaves
// its memory behind. Its vote waits for the disks, which are slow here.
TEST(NodeStateTest, OnceAVoterIsShownAsUpTheNextMayLoseItsMemory) {
  Users users;
  User user = users.Connect("user");
  user.Put(user.OpenWriter("s"), 0);
  const auto fail_disks = [&](std::uint64_t percent) {
    for (Machine& machine : users.cluster.machines()) {
      machine.disk.ledger.faults().write_failure_percent = percent;
    }
  };
  fail_disks(100);
  users.world.Spawn("disks").loop().After(3s, [&] { fail_disks(0); });
  for (const NodeId node : {1, 2}) {
    Machine& machine = users.cluster.machines()[node];
    users.cluster.CutPower(machine);
    users.cluster.Start(machine);
    const Instant deadline = users.world.Now() + 30s;
    for (bool up = false; !up; users.Pass(10ms)) {
      ASSERT_LT(users.world.Now(), deadline);
      const ClusterStatus status = user.GetStatus();
      up = status.has_quorum && status.nodes[node].up && status.nodes[node].state == NodeState::kUp;
    }
  }
  const Result<User::StepPtr> step = user.Wait(user.StartOpen(User::OpenReader("s"), 0));
  EXPECT_TRUE(step) << step.error().message;
}

}  // namespace
}  // namespace sluice::sim
