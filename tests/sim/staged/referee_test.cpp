// A replica whose state has come to differ from the others', as a bad build or bad memory would do.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include "base/periods.h"
#include "sim/staged/user.h"

namespace sluice::sim {
namespace {

core::State& StateOf(const Machine& machine) {
  return const_cast<core::State&>(machine.node->ledger().state());
}

// The leader, the other voters and a node with no vote each take their turn.
TEST(Referee, AReplicaThatDiffersIsReloadedWhileStepsGoOn) {
  Rig rig(PlanFor(6, 1000), 1);
  for (const Machine& odd : rig.cluster.machines()) {
    const Step read = rig.StepsRead();
    ASSERT_TRUE(rig.Await([&] { return rig.StepsRead() > read + 2; }, 10s));
    const core::State& sound = StateOf(rig.cluster.machines()[(odd.id + 1) % 6]);
    StateOf(odd).nodes[0].times_declared_dead = 7;
    ASSERT_TRUE(rig.world.RunUntil(
        [&] {
          return StateOf(odd).nodes[0].times_declared_dead == sound.nodes[0].times_declared_dead;
        },
        3s));
    EXPECT_EQ(sound.nodes[0].times_declared_dead, 0);
  }
}

TEST(Referee, AReplicaThatDiffersAnswersNobodyUntilItIsReloaded) {
  Users users;
  User user = users.Connect("user");
  const User::WriterPtr writer = user.OpenWriter("s");
  user.Put(writer, 0);
  users.Pass(3s);
  const Machine& gateway = user.Gateway();
  // The first put is compared at once, and the second a period later.
  user.Put(writer, 1);
  users.Pass(200ms);
  user.Put(writer, 2);
  StateOf(gateway).streams.at("s").given_up.insert(0);
  ASSERT_TRUE(users.world.RunUntil([&] { return !gateway.node->View().has_quorum; }, 3s));
  const auto opened = user.StartOpen(User::OpenReader("s"), 0);
  EXPECT_TRUE(test::Ok(user.Wait(opened)));
  users.Pass(2s);
  EXPECT_TRUE(gateway.node->View().has_quorum);
}

// An open bug, k05_tie_goes_to_damaged_replica: this passes for as long as the last check fails.
TEST(Referee, ATieDoesNotGoToTheDamagedReplica) {
  int spread = 0;
  for (const NodeId odd : {0, 1}) {
    Users users;
    users.cluster.Kill(users.cluster.machines()[2]);
    users.Pass(3s);
    User user = users.Connect("user");
    StateOf(users.cluster.machines()[odd]).nodes[0].times_declared_dead = 7;
    user.Administer("s", core::Rewind{0});
    users.Pass(10s);
    spread += StateOf(users.cluster.machines()[1 - odd]).nodes[0].times_declared_dead == 7;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(spread, 0), "spread");
}

TEST(Referee, AnIdleClusterStopsComparing) {
  Users users;
  users.Pass(3s);
  const core::State& state = StateOf(users.cluster.machines()[0]);
  const LogIndex index = state.index;
  users.Pass(10s);
  EXPECT_EQ(state.index, index);
}

// It takes a step for freed, so it refuses a declaration that the others accept.
TEST(Referee, AReplicaThatDecidesDifferentlyStopsAnsweringWithinAPulse) {
  for (NodeId odd = 0; odd < 6; ++odd) {
    Users users(1, PlanFor(6, 0));
    User user = users.Connect("user");
    const User::WriterPtr writer = user.OpenWriter("s");
    users.Pass(3s);
    // The leader compares after this put, and then not for a second.
    user.Put(writer, 0);
    users.Pass(100ms);
    const Machine& machine = users.cluster.machines()[odd];
    StateOf(machine).streams.at("s").freed.Add(1);
    const auto declared = user.Start(User::kPatience, &client::Session::Administer, "s",
                                     core::Declare{1, {{writer->schema->digest()}}});
    const auto answers = [&] { return machine.node->View().has_quorum; };
    ASSERT_TRUE(users.world.RunUntil([&] { return !answers(); }, 2 * kPulsePeriod)) << odd;
    ASSERT_TRUE(users.world.RunUntil(answers, 500ms)) << odd;
    EXPECT_TRUE(StateOf(machine).streams.at("s").live.contains(1)) << odd;
  }
}

}  // namespace
}  // namespace sluice::sim
