// A step that is only kept for observers is on flash, when a later one frees it.
#include "sim/staged/backlog.h"
#include "store/store.h"

namespace sluice::sim {
namespace {

class KeptStepsTest : public Backlog {
 protected:
  // The nodes' copies on disk are left behind that.
  void FreeKeptStep() {
    Start(3);
    mesh_ = user().OpenWriter("mesh");
    Must(PutMesh(0));
    kept_ = StateOf(0).FindStream("mesh")->steps.live.at(0);
    for (Step step = 0; step < kBacklog; ++step) Must(Put(step));
    world().RunFor(5s);
    ASSERT_TRUE(StateOf(0).steps.at(kept_).flash.was_whole());
    HangDisks(All());
    Must(PutMesh(1));
    world().RunFor(2s);
  }
  Status PutMesh(Step step) {
    const Declaration declaration{.arrays = {{"a", DType::kUint32, {values_}}},
                                  .keep_newest = true};
    const std::vector<std::uint32_t> values = ValuesOf(step);
    const client::PutCall put{step,
                              client::Schema::Of(declaration).value(),
                              {{"a", {{0}, {values_}}, DType::kUint32, values.data()}}};
    return user().Wait(user().Start(User::kPatience, &client::Session::Put, mesh_, put));
  }

  User::WriterPtr mesh_;
  Generation kept_{};
};

INSTANTIATE_TEST_SUITE_P(Seeds, KeptStepsTest, testing::Range<std::uint64_t>(1, 4));

TEST_P(KeptStepsTest, ItIsWholeIfARebootUndoesThat) {
  FreeKeptStep();
  Reboot(All());
  world().RunFor(20s);
  const core::StagedStep* back = StateOf(0).FindStep(kept_);
  ASSERT_NE(back, nullptr);
  EXPECT_FALSE(back->storage.lost);
}

TEST_P(KeptStepsTest, ItsFilesGoOnceThatIsOnDisk) {
  FreeKeptStep();
  ResumeDisks(All());
  world().RunFor(2s);
  for (const NodeId node : All()) EXPECT_EQ(machine(node).node->store().Count(kept_), 0);
}

}  // namespace
}  // namespace sluice::sim
