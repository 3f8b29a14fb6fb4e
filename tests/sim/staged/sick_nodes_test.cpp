// What a slow or vanished node costs, how it is named, and that load alone gets nobody shunned.
#include "sim/staged/rig.h"

namespace sluice::sim {
namespace {

constexpr Duration kHealthyLatency = 500us;

// Eight ranks put full stripes, step after step, with next to no time between them.
Plan BusyPlan(std::uint32_t nodes) {
  Plan plan = PlanFor(nodes, 1'000'000);
  plan.link = {.latency = kHealthyLatency, .jitter = kHealthyLatency};
  StreamPlan& stream = plan.streams.front();
  stream.declaration.participants = 8;
  stream.declaration.arrays.front().shape = {128, 512};
  stream.declaration.queue_limit = 2;
  stream.producer_pace = 1ms;
  return plan;
}

class Ward {
 public:
  Ward(Plan plan, std::uint64_t seed, Step warm_up = 20) : rig(std::move(plan), seed) {
    EXPECT_TRUE(Await([&] { return rig.StepsRead() >= warm_up; }, 30s));
    // A reader whose gateway leads is a quarter quicker, which no rate after a new leader matches.
    const std::string& reader = rig.workload.ranks().back()->address();
    if (GatewayOf(reader).id == rig.Leader().id) rig.world.network().Reset(reader);
  }

  // The ranks check what they read. Looking at every node after every event would take too long.
  bool Await(const std::function<bool()>& done, Duration limit) {
    return rig.world.RunUntil(done, limit) && rig.report.failure.empty();
  }

  Machine& At(NodeId node) { return rig.cluster.machines()[node]; }
  // The gateway of a rank, where there are few nodes, and the top relay where there are many.
  Machine& Last() { return rig.cluster.machines().back(); }

  // The one that the rank has used most.
  Machine& GatewayOf(const std::string& rank) {
    return *std::ranges::max_element(rig.cluster.machines(), {}, [&](const Machine& machine) {
      return rig.world.network().Messages(rank, machine.address, kControlPort);
    });
  }

  NodeStatus StatusOf(const Machine& machine) {
    return At(machine.id == 1 ? 2 : 1).node->View().nodes.at(machine.id);
  }
  bool AnyShunned() {
    return std::ranges::any_of(At(1).node->View().nodes, [](const NodeStatus& node) {
      return node.ailment != Ailment::kNone;
    });
  }

  Step StepsIn(Duration period) {
    const Step before = rig.StepsRead();
    rig.world.RunFor(period);
    EXPECT_EQ(rig.report.failure, "");
    return rig.StepsRead() - before;
  }
  Duration LongestWaitIn(Duration period) {
    Duration longest{};
    for (const Instant end = rig.world.Now() + period; rig.world.Now() < end;) {
      const Instant began = rig.world.Now();
      EXPECT_TRUE(Await([&, read = rig.StepsRead()] { return rig.StepsRead() > read; }, 10s));
      longest = std::max(longest, rig.world.Now() - began);
    }
    return longest;
  }

  // Until Cure.
  void Throttle(Machine& machine, Duration pause, Duration run) {
    machine.process->Pause();
    rig.world.After(pause, [&machine] { machine.process->Resume(); });
    rig.world.After(pause + run,
                    sickness_->Guard([=, this, &machine] { Throttle(machine, pause, run); }));
  }
  void Cure() { sickness_.emplace(); }

  Rig rig;

 private:
  std::optional<io::Lifetime> sickness_{std::in_place};
};

struct Sickness {
  const char* name;
  bool of_leader;
  Duration pause;
  Duration run;
};

class SickNode : public testing::TestWithParam<Sickness> {};

TEST_P(SickNode, LeavesMostOfTheRateAndIsTakenBack) {
  Ward ward(BusyPlan(10), 1);
  const Step healthy = ward.StepsIn(1s);
  Machine& sick = GetParam().of_leader ? ward.rig.Leader() : ward.Last();
  ward.Throttle(sick, GetParam().pause, GetParam().run);
  ward.StepsIn(1500ms);
  const std::uint64_t received = sick.node->Usage().received_bytes;
  EXPECT_GE(ward.StepsIn(2s), 2 * healthy * 9 / 10);
  EXPECT_EQ(sick.node->Usage().received_bytes, received);
  EXPECT_NE(ward.rig.Leader().id, sick.id);
  EXPECT_TRUE(ward.Await([&] { return ward.StatusOf(sick).ailment == Ailment::kStarved; }, 2s));
  EXPECT_GT(ward.StatusOf(sick).answer_us, 3 * ward.StatusOf(sick).peers_answer_us);

  ward.Cure();
  EXPECT_TRUE(ward.Await([&] { return sick.node->Usage().received_bytes > received; }, 5s));
  EXPECT_EQ(ward.StatusOf(sick).times_declared_dead, 0);
}

INSTANTIATE_TEST_SUITE_P(Kinds, SickNode,
                         testing::Values(Sickness{"Starved", false, 57ms, 3ms},
                                         Sickness{"StarvedLeader", true, 57ms, 3ms},
                                         Sickness{"PausedHalfTheTime", false, 25ms, 25ms},
                                         Sickness{"PausedForLong", false, 500ms, 500ms},
                                         Sickness{"PausedLeader", true, 50ms, 50ms}),
                         [](const auto& info) { return info.param.name; });

TEST(LossyLink, CostsTheLeaderItsLead) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    Ward ward(BusyPlan(9), seed);
    const Step healthy = ward.StepsIn(1s);
    Machine& sick = ward.rig.Leader();
    ward.rig.world.network().SetLink(sick.address, {.latency = 15ms, .loss_percent = 10});
    ward.StepsIn(2s);
    EXPECT_GE(ward.StepsIn(1s), healthy * 9 / 10) << "seed " << seed;
    EXPECT_NE(ward.rig.Leader().id, sick.id);
    EXPECT_TRUE(ward.Await([&] { return ward.StatusOf(sick).ailment == Ailment::kSlowLink; }, 2s));
  }
}

TEST(Relapses, KeepANodeShunnedForLonger) {
  Ward ward(BusyPlan(5), 1);
  Machine& sick = ward.Last();
  std::vector<Duration> spells;
  for (int bout = 0; bout < 2; ++bout) {
    ward.Throttle(sick, 57ms, 3ms);
    ASSERT_TRUE(ward.Await([&] { return ward.AnyShunned(); }, 2s));
    ward.Cure();
    const Instant cured = ward.rig.world.Now();
    ASSERT_TRUE(ward.Await([&] { return !ward.AnyShunned(); }, 10s));
    spells.push_back(ward.rig.world.Now() - cured);
  }
  EXPECT_GT(spells[1], spells[0] + 2s);
}

TEST(EqualTrouble, GetsNobodyShunned) {
  Ward ward(BusyPlan(10), 1);
  const NodeId leader = ward.rig.Leader().id;
  for (const Duration jitter : {5ms, 100ms, 20ms, 1ms}) {
    for (const Machine& machine : ward.rig.cluster.machines()) {
      ward.rig.world.network().SetLink(machine.address, {.latency = 1ms, .jitter = jitter});
    }
    const Instant end = ward.rig.world.Now() + 4s;
    while (ward.rig.world.Now() < end) {
      ward.StepsIn(100ms);
      ASSERT_FALSE(ward.AnyShunned()) << jitter / 1ms << " ms";
    }
  }
  EXPECT_EQ(ward.rig.Leader().id, leader);
}

// The ranks of a step arrive over seconds.
TEST(ASlowerMachine, IsShunnedOnlyIfThatPaysBesideTheLengthOfAStep) {
  Plan plan = BusyPlan(10);
  plan.streams.front().producer_pace = 4s;
  Ward ward(plan, 1, 2);
  const auto shunned_with = [&](Duration latency) {
    ward.rig.world.network().SetLink(ward.Last().address, {.latency = latency});
    return ward.rig.world.RunUntil([&] { return ward.AnyShunned(); }, 15s);
  };
  EXPECT_FALSE(shunned_with(10ms));
  EXPECT_TRUE(shunned_with(150ms));
  EXPECT_EQ(ward.rig.report.failure, "");
}

// The most that it adds to the wait for a step. Then the machine returns.
Duration CostOfVanishing(Ward& ward, Machine& (*choose)(Ward&)) {
  const Duration usual = ward.LongestWaitIn(100ms);
  ward.rig.world.network().Isolate(choose(ward).address);
  const Duration cost = ward.LongestWaitIn(300ms) - usual;
  ward.rig.world.network().Heal();
  return cost;
}

Machine& Leader(Ward& ward) { return ward.rig.Leader(); }
Machine& TopRelay(Ward& ward) { return ward.Last(); }
// Of the first producer.
Machine& Gateway(Ward& ward) {
  return ward.GatewayOf(ward.rig.workload.ranks().front()->address());
}

TEST(VanishedMachine, CostsLittleAmong64) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    Ward ward(BusyPlan(64), seed);
    EXPECT_LT(CostOfVanishing(ward, Gateway), 250ms) << "seed " << seed;
    EXPECT_LT(CostOfVanishing(ward, TopRelay), 250ms) << "seed " << seed;
    EXPECT_LT(CostOfVanishing(ward, Leader), 400ms) << "seed " << seed;
  }
}

// When pulses stop for a while, every node leaves its place in the tree, and a few end up at its
// top.
TEST(VanishedMachine, IsKnownAtOnceToNodesThatADetourTookToIt) {
  Ward ward(BusyPlan(400), 1);
  for (Machine& machine : ward.rig.cluster.machines()) machine.process->Pause();
  ward.rig.world.RunFor(660ms);
  const Machine& leader = ward.rig.Leader();
  for (Machine& machine : ward.rig.cluster.machines()) machine.process->Resume();
  ward.StepsIn(200ms);
  ASSERT_EQ(ward.rig.Leader().id, leader.id);

  ward.rig.world.network().Isolate(leader.address);
  ward.rig.world.RunFor(550ms);
  for (const Machine& machine : ward.rig.cluster.machines()) {
    if (machine.id == leader.id) continue;
    EXPECT_EQ(machine.node->View().nodes.at(leader.id).ailment, Ailment::kSilent) << machine.id;
  }
}

TEST(VanishedMachine, CostsLittleAmong1000) {
#if defined(__SANITIZE_ADDRESS__) || defined(__SANITIZE_THREAD__)
  GTEST_SKIP() << "it would take minutes, and runs the same code as with 64 nodes";
#endif
  Ward ward(BusyPlan(1000), 1);
  EXPECT_LT(CostOfVanishing(ward, Gateway), 1s);
  EXPECT_LT(CostOfVanishing(ward, TopRelay), 1s);
  EXPECT_LT(CostOfVanishing(ward, Leader), 1s);
}

}  // namespace
}  // namespace sluice::sim
