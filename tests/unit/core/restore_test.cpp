// A restore's rewind undoes nothing but the loss.
#include <gtest/gtest.h>

#include "scenarios/rig.h"

namespace sluice::test {
namespace {

class Restore : public testing::Test {
 protected:
  void Put(Step step) {
    rig.Apply("s", DeclareOf(step, StepOf(100, 1, 2)));
    rig.Apply("s", rig.Store("s", {step, 0, 0, 100}));
  }
  [[nodiscard]] core::Rewind AfterALook() const {
    return {.token = Token{1}, .kind = core::RewindKind::kRestore, .looked_at = rig.state().index};
  }

  Rig rig;
};

TEST_F(Restore, IsRefusedIfAPutCameSinceItsLook) {
  Put(0);
  const core::Rewind rewind = AfterALook();
  Put(1);
  EXPECT_EQ(rig.Apply("s", rewind).error.value().code, Code::kConflict);
  EXPECT_EQ(rig.StreamOf("s").steps.live.size(), 2);
  EXPECT_FALSE(rig.Apply("s", AfterALook()).error);
  EXPECT_TRUE(rig.StreamOf("s").steps.live.empty());
}

TEST_F(Restore, KeepsAbortsAndRetirements) {
  for (const Step step : {0, 1, 2}) Put(step);
  rig.Apply("s", core::Abort{1});
  rig.Apply("s", core::Retire{{"analysis", 1}});
  ASSERT_FALSE(rig.Apply("s", AfterALook()).error);
  const core::Stream& stream = rig.StreamOf("s");
  EXPECT_EQ(stream.history.aborted, std::set<Step>{1});
  EXPECT_EQ(stream.history.freed.Count(), 1);
  EXPECT_EQ(stream.readers.retired.size(), 1);
}

}  // namespace
}  // namespace sluice::test
