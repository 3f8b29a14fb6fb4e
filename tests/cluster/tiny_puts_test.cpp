// From a writer's second step on, a tiny put travels with its request for room. It must behave as
// any other put does.
#include "cluster/harness/flow_test.h"

namespace sluice::test {
namespace {

using TinyPuts = FlowTest;

TEST_F(TinyPuts, SurviveTheLossOfAnyNodeOnceAcknowledged) {
  Start({.nodes = 4});
  Flow flow = NewFlow({.bytes = 16 * kKiB, .producers = 8, .consumers = 2});
  for (NodeId node = 0; node < nodes(); ++node) {
    ASSERT_TRUE(Ok(flow.Produce(2 * node, 2 * node + 2)));
    ASSERT_TRUE(Ok(cluster().Kill(node)));
    ASSERT_TRUE(Ok(flow.Consume(2 * node, 2 * node + 2)));
    Revive(node);
  }
  AwaitEmpty();
}

TEST_F(TinyPuts, MayBeRepeatedButNotChanged) {
  Start();
  Flow flow = NewFlow({.bytes = 4 * kKiB});
  ASSERT_TRUE(Ok(flow.Produce(0, 2)));
  EXPECT_TRUE(Ok(flow.Put(1, 0)));
  Slice other = Slice::Produced(flow.spec(), 1, 0);
  other.Scribble();
  EXPECT_TRUE(
      FailsWith(flow.writer().Put(1, flow.spec().declaration(), other.Sources()), Code::kConflict));
  ASSERT_TRUE(Ok(flow.Consume(0, 2)));
  AwaitEmpty();
}

TEST_F(TinyPuts, ARanksLastMayBeRepeatedAfterItsStepIsForgotten) {
  Start();
  Flow both = NewFlow({.bytes = 4 * kKiB, .producers = 2});
  ASSERT_TRUE(Ok(both.Produce(0, 2)));
  ASSERT_TRUE(Ok(both.Consume(0, 2)));
  Flow alone = NewFlow({.bytes = 4 * kKiB});
  ASSERT_TRUE(Ok(alone.Produce(2, 6)));
  ASSERT_TRUE(Ok(alone.Consume(2, 6)));

  EXPECT_TRUE(Ok(both.Put(1, 1)));
  EXPECT_TRUE(FailsWith(both.Put(0, 1), Code::kAlreadyFreed));
}

TEST_F(TinyPuts, LeaveNothingBehindWhenRefused) {
  Start();
  Flow flow = NewFlow({.bytes = 4 * kKiB, .queue_limit = 1});
  ASSERT_TRUE(Ok(flow.Produce(0)));
  const Status refused = Impatiently([&](Timeout timeout) { return flow.Put(1, 0, timeout); });
  EXPECT_TRUE(FailsWith(refused, Code::kBackpressure));
  ASSERT_TRUE(Ok(flow.Consume(0)));
  AwaitState(flow, 1, BufferState::kFilling);
  EXPECT_EQ(BufferOf(flow, 1).written_bytes, 0);
}

}  // namespace
}  // namespace sluice::test
