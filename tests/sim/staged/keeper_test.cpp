// What a node tells the operator about a fragment that it cannot rebuild.
#include <gmock/gmock.h>
#include <spdlog/sinks/ostream_sink.h>
#include <spdlog/spdlog.h>

#include <sstream>

#include "sim/staged/rig.h"

namespace sluice::sim {
namespace {

using testing::HasSubstr;
using testing::Not;

class RepairWarning : public testing::Test {
 protected:
  // Leaves one step in the cluster, which its reader holds.
  void SetUp() override {
    spdlog::set_default_logger(std::make_shared<spdlog::logger>(
        "test", std::make_shared<spdlog::sinks::ostream_sink_st>(log_)));
    spdlog::set_level(spdlog::level::warn);
    rig_.history.holding = true;
    ASSERT_TRUE(rig_.Run(2s));
  }
  void TearDown() override { spdlog::set_default_logger(usual_); }

  Machine& RestartEmpty(NodeId node) {
    Machine& machine = rig_.cluster.machines()[node];
    rig_.cluster.Kill(machine);
    ++machine.data_losses;
    machine.disk.arena = rig_.cluster.BlankDisk().arena;
    rig_.cluster.Start(machine);
    return machine;
  }

  std::shared_ptr<spdlog::logger> usual_ = spdlog::default_logger();
  std::ostringstream log_;
  Rig rig_{PlanFor(7, 1), 1};
};

TEST_F(RepairWarning, IsNotGivenForAStepThatWasFreedUnknownToThisNode) {
  Machine& lagging = RestartEmpty(6);
  FakeLoop& repair = *lagging.loops[2];
  repair.Pause();
  ASSERT_TRUE(rig_.Run(1s));
  rig_.world.network().Cut(rig_.Leader().address, lagging.address);
  rig_.history.holding = false;
  ASSERT_TRUE(rig_.Await([&] { return rig_.workload.Finished(); }, 10s));
  repair.Resume();
  ASSERT_TRUE(rig_.Run(20s));
  ASSERT_FALSE(lagging.node->ledger().state().steps.empty());
  EXPECT_THAT(log_.str(), Not(HasSubstr("cannot rebuild")));
}

TEST_F(RepairWarning, IsGivenForARealLoss) {
  rig_.checker.AllowLoss();
  for (const NodeId node : {4, 5, 6}) RestartEmpty(node);
  ASSERT_TRUE(rig_.Run(10s));
  EXPECT_THAT(log_.str(), HasSubstr("cannot rebuild"));
}

}  // namespace
}  // namespace sluice::sim
