// From a reader's second step on, the plan for its usual get comes with the opening. Such a get
// must behave as any other does.
#include "cluster/harness/flow_test.h"

namespace sluice::test {
namespace {

class RepeatedGets : public FlowTest {
 protected:
  // Step 1 of a flow whose reader has a habit.
  static OpenStep OpenSecond(Flow& flow) {
    Must(flow.Produce(0, 2));
    Must(flow.Consume(0));
    return Must(flow.reader().Open(1, kPatience));
  }
};

TEST_F(RepeatedGets, MayAskForOtherBoxes) {
  Start();
  Flow flow = NewFlow({.bytes = 64 * kKiB, .producers = 4, .consumers = 2});
  const OpenStep step = OpenSecond(flow);
  EXPECT_TRUE(Ok(flow.Get(step, 1)));
  EXPECT_TRUE(Ok(flow.Get(step, 0)));
}

TEST_F(RepeatedGets, FailOnceTheConsumerHasReleased) {
  Start();
  Flow flow = NewFlow({.bytes = 64 * kKiB, .consumers = 2});
  const OpenStep step = OpenSecond(flow);
  ASSERT_TRUE(Ok(flow.reader().Release(1, kPatience)));
  EXPECT_TRUE(FailsWith(flow.Get(step), Code::kAlreadyFreed));
}

TEST_F(RepeatedGets, FailOnceTheConsumerIsRetired) {
  Start();
  Flow flow = NewFlow({.bytes = 64 * kKiB, .consumers = 2});
  const OpenStep step = OpenSecond(flow);
  ASSERT_TRUE(Ok(flow.client().Retire(flow.stream(), kGroup, 0, kPatience)));
  EXPECT_TRUE(FailsWith(flow.Get(step), Code::kAborted));
}

TEST_F(RepeatedGets, PinAgainWhatWasUnpinned) {
  Start();
  Flow flow = NewFlow({.bytes = 64 * kKiB});
  const OpenStep step = OpenSecond(flow);
  ASSERT_TRUE(Ok(step.Unpin(kPatience)));
  EXPECT_TRUE(Ok(flow.Get(step)));
  AwaitState(flow, 1, BufferState::kReading);
}

}  // namespace
}  // namespace sluice::test
