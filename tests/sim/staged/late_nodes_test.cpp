// A node of which only one thread is late is neither dead nor unfit to lead.
#include "sim/staged/rig.h"

namespace sluice::sim {
namespace {

class LateNodes : public testing::TestWithParam<std::uint64_t> {
 protected:
  void SetUp() override {
    ASSERT_TRUE(rig_.Await([&] { return rig_.StepsRead() >= 10; }, 30s));
  }

  static FakeLoop& ControlOf(Machine& machine) { return *machine.loops[0]; }
  static FakeLoop& DataOf(Machine& machine) { return *machine.loops[1]; }

  void Stall(FakeLoop& loop, Duration duration) {
    loop.Pause();
    rig_.world.RunFor(duration);
    loop.Resume();
  }
  NodeStatus StatusOf(const Machine& machine) {
    return rig_.cluster.machines()[machine.id == 1 ? 2 : 1].node->View().nodes.at(machine.id);
  }
  bool AnotherLeads(const Machine& than) {
    return std::ranges::any_of(rig_.cluster.machines(), [&](const Machine& machine) {
      return machine.id != than.id && machine.node->Leading();
    });
  }
  Duration TimeUntil(const std::function<bool()>& done) {
    const Instant began = rig_.world.Now();
    EXPECT_TRUE(rig_.world.RunUntil(done, 30s));
    return rig_.world.Now() - began;
  }

  Rig rig_{PlanFor(7, 1'000'000), GetParam()};
  Machine& last_ = rig_.cluster.machines().back();
};

TEST_P(LateNodes, ALeaderKeepsItsLeadThroughLongTurns) {
  Machine& leader = rig_.Leader();
  for (int turn = 0; turn < 5; ++turn) {
    Stall(ControlOf(leader), 700ms);
    ASSERT_TRUE(rig_.Run(200ms));
    ASSERT_EQ(rig_.Leader().id, leader.id);
  }
}

TEST_P(LateNodes, ALeaderWhoseControlThreadHangsIsReplaced) {
  Machine& leader = rig_.Leader();
  ControlOf(leader).Pause();
  EXPECT_LT(TimeUntil([&] { return AnotherLeads(leader); }), 2s);
}

TEST_P(LateNodes, ALeaderThatStopsAfterALongTurnIsReplacedAtOnce) {
  Machine& leader = rig_.Leader();
  ControlOf(leader).Pause();
  rig_.world.RunFor(400ms);
  leader.process->Pause();
  EXPECT_LT(TimeUntil([&] { return AnotherLeads(leader); }), 300ms);
}

TEST_P(LateNodes, ALeaderWithBusyDataThreadsIsShunnedButLeadsOn) {
  Machine& leader = rig_.Leader();
  bool was_shunned = false;
  for (int turn = 0; turn < 50; ++turn) {
    Stall(DataOf(leader), 70ms);
    rig_.world.RunFor(3ms);
    was_shunned = was_shunned || StatusOf(leader).ailment == Ailment::kSlowLink;
    ASSERT_FALSE(AnotherLeads(leader));
  }
  EXPECT_TRUE(was_shunned);
}

TEST_P(LateNodes, ANodeThatServesItsDataOutlivesALongTurn) {
  Stall(ControlOf(last_), 10s);
  ASSERT_TRUE(rig_.Run(2s));
  EXPECT_EQ(StatusOf(last_).times_declared_dead, 0);
}

TEST_P(LateNodes, OneWhoseControlThreadHangsIsGivenUpInTheEnd) {
  ControlOf(last_).Pause();
  EXPECT_LT(TimeUntil([&] { return StatusOf(last_).times_declared_dead > 0; }), 15500ms);
}

TEST_P(LateNodes, OneThatStopsIsGivenUpNoLaterForHavingAnswered) {
  ControlOf(last_).Pause();
  rig_.world.RunFor(2s);
  last_.process->Pause();
  EXPECT_LT(TimeUntil([&] { return StatusOf(last_).times_declared_dead > 0; }), 3200ms);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LateNodes, testing::Values(1, 2, 3));

}  // namespace
}  // namespace sluice::sim
