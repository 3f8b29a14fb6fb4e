// The five promises of docs/guarantees.md, one suite each.
#include <csignal>
#include <thread>

#include "cluster/harness/flow_test.h"

namespace sluice::test {
namespace {

using testing::HasSubstr;

using WholeSteps = FlowTest;

TEST_F(WholeSteps, OpenOnlyAfterTheLastSeal) {
  Start();
  Flow flow = NewFlow({.producers = 4, .consumers = 3});
  Pending<OpenStep> early = flow.reader(0).StartOpen(0, kPatience);
  for (const Rank rank : {3, 0, 1}) Must(flow.Put(0, rank));

  const auto open = [&](Timeout timeout) { return flow.reader(1).Open(0, timeout); };
  EXPECT_TRUE(FailsWith(Impatiently(open), Code::kNotYet, "rank 2"));
  EXPECT_FALSE(early.Done());

  Must(flow.Put(0, 2));
  EXPECT_TRUE(Ok(flow.Get(Must(early.Wait()))));
  EXPECT_TRUE(Ok(flow.Consume(0)));
}

TEST_F(WholeSteps, WaitForTheSealEvenWhenEveryByteIsIn) {
  Start();
  Flow flow = NewFlow();
  Must(flow.writer().Put(0, flow.spec().declaration(), Slice::Produced(flow.spec(), 0, 0).Sources(),
                         {.seal = false}));
  const auto open = [&](Timeout timeout) { return flow.reader().Open(0, timeout); };
  EXPECT_TRUE(FailsWith(Impatiently(open), Code::kNotYet, "rank 0"));

  Must(flow.writer().Put(0, {}));
  EXPECT_TRUE(Ok(flow.Consume(0)));
}

TEST_F(WholeSteps, NeverMixWhenTheyFillSideBySide) {
  Start({.nodes = 5});
  Flow ocean = NewFlow({.stream = "ocean", .producers = 5, .consumers = 3});
  Flow ice = NewFlow({.stream = "ice", .producers = 5, .consumers = 7});
  for (Rank rank = 0; rank < 5; ++rank) {
    for (const Step step : {2, 0, 3, 1}) {
      Must(ocean.Put(step, rank));
      Must(ice.Put(step, 4 - rank));
    }
  }
  EXPECT_TRUE(Ok(ocean.Consume(0, 4)));
  EXPECT_TRUE(Ok(ice.Consume(0, 4)));
  AwaitEmpty();
}

TEST_F(WholeSteps, HoldAllOrNothingOfAPutThatItsProcessDiedIn) {
  Start();
  const FlowSpec dying{.bytes = 16 * kMiB, .attempt = 1};
  Flow first = NewFlow(dying);
  Flow second = NewFlow({.bytes = dying.bytes, .attempt = 2});
  const auto rank = StartRank(dying, 0, {{Verb::kPut}, {Verb::kFreeze}});
  AwaitStatus("the first fragment", [](const ClusterStatus& status) {
    return Total(status, &NodeUsage::received_bytes) > 0;
  });
  rank->Signal(SIGKILL);
  ASSERT_TRUE(WasKilled(rank->Wait()));

  const Status replaced = second.Produce(0);
  ASSERT_TRUE(replaced || FailsWith(replaced, Code::kConflict));
  EXPECT_TRUE(Ok((replaced ? second : first).Consume(0)));
  AwaitEmpty();
}

TEST_F(WholeSteps, StayExactWhenANodesMemoryIsCorrupted) {
  Start({.nodes = 4, .memory = kSmallestNode});
  Flow flow = NewFlow({.bytes = 16 * kMiB, .producers = 4, .consumers = 3});
  Must(flow.Produce(0));
  Corrupt(cluster().DataDirs(1).at(0) / "arena", kMiB);
  EXPECT_TRUE(Ok(flow.Read(0)));
  AwaitStatus("repair", [](const ClusterStatus& status) {
    return status.is_protected && Total(status, &NodeUsage::repaired_bytes) > 0;
  });
  EXPECT_TRUE(Ok(flow.Consume(0)));
}

class AcknowledgedPuts : public FlowTest {
 protected:
  // A step of its own each time, whose last acknowledgement comes just before the harm.
  void ExpectToSurvive(Status (launch::LocalCluster::*harm)(NodeId), NodeId node) {
    SCOPED_TRACE(fmt::format("node {}", node));
    Flow flow = NewFlow({.bytes = 3 * kMiB + 8, .producers = 3, .consumers = 2});
    Must(flow.Produce(step_));
    Must((cluster().*harm)(node));
    EXPECT_TRUE(Ok(NewFlow(flow.spec()).Consume(step_++)));
    Revive(node);
  }

 private:
  Step step_ = 0;
};

TEST_F(AcknowledgedPuts, SurviveAKillOfAnyOfThreeNodes) {
  Start({.nodes = 3});
  for (NodeId node = 0; node < nodes(); ++node) ExpectToSurvive(&launch::LocalCluster::Kill, node);
}

TEST_F(AcknowledgedPuts, SurviveAKillOfAnyOfSevenNodes) {
  Start({.nodes = 7, .memory = kSmallestNode});
  for (NodeId node = 0; node < nodes(); ++node) ExpectToSurvive(&launch::LocalCluster::Kill, node);
}

TEST_F(AcknowledgedPuts, SurviveAKillOfTheLeader) {
  Start({.nodes = 5});
  for (int round = 0; round < 4; ++round) ExpectToSurvive(&launch::LocalCluster::Kill, Leader());
}

TEST_F(AcknowledgedPuts, SurviveTheLeadersLossWithAllItStored) {
  Start({.nodes = 3});
  for (int round = 0; round < 4; ++round) ExpectToSurvive(&launch::LocalCluster::Wipe, Leader());
}

TEST_F(AcknowledgedPuts, SurviveAnImmediateRestartOfAnyNode) {
  Start({.nodes = 4});
  for (NodeId node = 0; node < nodes(); ++node) {
    ExpectToSurvive(&launch::LocalCluster::Restart, node);
  }
}

TEST_F(AcknowledgedPuts, SurviveInAStepThatIsStillFilling) {
  Start({.nodes = 4});
  Flow flow = NewFlow({.bytes = 4 * kMiB, .producers = 4});
  for (NodeId node = 0; node < nodes(); ++node) {
    Must(flow.Put(0, node));
    Must(cluster().Wipe(node));
    Revive(node);
  }
  EXPECT_TRUE(Ok(flow.Consume(0)));
}

TEST_F(AcknowledgedPuts, SurviveWhenTheyAreTiny) {
  Start({.nodes = 4});
  Flow flow = NewFlow({.bytes = 64 * sizeof(std::uint64_t), .producers = 64});
  for (NodeId node = 0; node < nodes(); ++node) {
    Must(flow.Produce(node));
    Must(cluster().Wipe(node));
    EXPECT_TRUE(Ok(flow.Consume(node)));
    Revive(node);
  }
}

TEST_F(AcknowledgedPuts, AreNeverOnesThatCouldNotBeProtected) {
  Start({.nodes = 3});
  Flow flow = NewFlow();
  Must(flow.Produce(0));
  Must(flow.Declare(1));
  Must(cluster().Kill(0));
  Must(cluster().Kill(1));
  EXPECT_TRUE(FailsWith(flow.Put(1, 0, 1s), Code::kUnavailable));

  Must(cluster().Up());
  Must(flow.Produce(1));
  EXPECT_TRUE(Ok(flow.Consume(0, 2)));
}

using Freeing = FlowTest;

TEST_F(Freeing, WaitsForEveryRankOfEveryGroup) {
  Start();
  Flow flow = NewFlow({.consumers = 2});
  Declaration declaration = flow.spec().declaration();
  declaration.consumers.push_back({"movie", 1});
  Must(flow.writer().Put(0, declaration, Slice::Produced(flow.spec(), 0, 0).Sources()));
  Must(flow.Consume(0));
  EXPECT_EQ(BufferOf(flow, 0).lagging.at(0).name, "movie");

  const Reader movie = Must(flow.client().OpenReader(flow.stream(), "movie", 0));
  const OpenStep open = Must(movie.Open(0));
  EXPECT_TRUE(Ok(flow.Get(open)));
  Must(open.Release());
  AwaitEmpty();
  EXPECT_TRUE(FailsWith(movie.Open(0), Code::kAlreadyFreed));
  EXPECT_TRUE(FailsWith(flow.Get(open), Code::kAlreadyFreed));
}

TEST_F(Freeing, CountsARepeatedReleaseOnceAndAGetNever) {
  Start();
  Flow flow = NewFlow({.consumers = 2});
  Must(flow.Produce(0));
  for (int round = 0; round < 3; ++round) Must(flow.Read(0));
  for (int round = 0; round < 3; ++round) {
    ASSERT_TRUE(Succeeded(RunRank(flow.spec(), 0, {{Verb::kRelease}})));
  }
  EXPECT_EQ(BufferOf(flow, 0).lagging.at(0).unreleased, std::vector<Rank>{1});
  EXPECT_TRUE(Ok(flow.Get(Must(flow.reader(1).Open(0)), 1)));
}

TEST_F(Freeing, DoesNotTakeAConsumersDeathForARelease) {
  Start();
  Flow flow = NewFlow();
  Must(flow.Produce(0));
  ASSERT_TRUE(WasKilled(RunRank(flow.spec(), 0, {{Verb::kGetNext}, {Verb::kDie}})));
  AwaitState(flow, 0, BufferState::kReady);
  EXPECT_TRUE(Ok(flow.Consume(0)));
}

TEST_F(Freeing, RemembersReleasesAcrossALeadersDeath) {
  Start({.nodes = 5});
  Flow flow = NewFlow({.consumers = 2});
  Must(flow.Produce(0));
  Must(flow.reader(0).Release(0));
  Must(cluster().Kill(Leader()));
  EXPECT_EQ(BufferOf(flow, 0).lagging.at(0).unreleased, std::vector<Rank>{1});
  EXPECT_TRUE(Ok(flow.Get(Must(flow.reader(1).Open(0)), 1)));
}

using Retries = FlowTest;

TEST_F(Retries, FromARestartedProducerCountOnce) {
  Start();
  Flow flow = NewFlow({.producers = 2});
  for (int round = 0; round < 3; ++round) {
    ASSERT_TRUE(WasKilled(RunRank(flow.spec(), 0, {{Verb::kPut}, {Verb::kDie}})));
  }
  const BufferStatus buffer = BufferOf(flow, 0);
  EXPECT_EQ(buffer.written_bytes, flow.spec().bytes / 2);
  EXPECT_EQ(buffer.missing_count, 1);

  Must(flow.Put(0, 1));
  EXPECT_TRUE(Ok(flow.Consume(0)));
}

TEST_F(Retries, OfAnUnsealedPutTakeNoMoreRoom) {
  Start();
  Flow flow = NewFlow();
  for (int round = 0; round < 3; ++round) {
    ASSERT_TRUE(WasKilled(RunRank(flow.spec(), 0, {{Verb::kPutHalf}, {Verb::kDie}})));
  }
  const Slice slice = Slice::Produced(flow.spec(), 0, 0);
  Source rest = slice.Sources()[0];
  rest.box.start[0] = rest.box.count[0] /= 2;
  rest.data = static_cast<const std::uint64_t*>(rest.data) + rest.box.start[0];
  Must(flow.writer().Put(0, {&rest, 1}));

  const BufferStatus buffer = BufferOf(flow, 0);
  EXPECT_EQ(buffer.written_bytes, flow.spec().bytes);
  AwaitStatus("the repeats' fragments to go", [&](const ClusterStatus& status) {
    return Total(status, &NodeUsage::memory_used) == buffer.memory_bytes;
  });
  EXPECT_TRUE(Ok(flow.Consume(0)));
}

TEST_F(Retries, SucceedAfterTheStepIsFreedAndDoNotBringItBack) {
  Start();
  Flow flow = NewFlow();
  ASSERT_TRUE(WasKilled(RunRank(flow.spec(), 0, {{Verb::kPut}, {Verb::kDie}})));
  Must(flow.Consume(0));
  EXPECT_TRUE(Succeeded(RunRank(flow.spec(), 0, {{Verb::kPut}, {Verb::kClose}})));
  EXPECT_TRUE(FailsWith(NewFlow().reader().Next(), Code::kEndOfStream));
  AwaitEmpty();
}

TEST_F(Retries, AreRecognisedWhenTheStripesHaveChanged) {
  Start({.nodes = 5});
  Flow flow = NewFlow({.bytes = 4 * kMiB});
  const Slice slice = Slice::Produced(flow.spec(), 0, 0);
  Must(flow.writer().Put(0, flow.spec().declaration(), slice.Sources(), {.seal = false}));
  Must(cluster().Kill(2));
  AwaitNode(2, NodeState::kDead);

  EXPECT_TRUE(Succeeded(RunRank(flow.spec(), 0, {{Verb::kPut}})));
  EXPECT_EQ(BufferOf(flow, 0).written_bytes, flow.spec().bytes);
  EXPECT_TRUE(Ok(flow.Consume(0)));
}

using Pressure = FlowTest;

TEST_F(Pressure, RefusesPutsAsRetryableAndDropsNothing) {
  Start({.memory = kSmallestNode});
  Flow flow = NewFlow({.bytes = 4 * kMiB, .producers = 2, .consumers = 3});
  const Step refused = FillUp(flow);
  const Status put = Impatiently([&](Timeout timeout) { return flow.Put(refused, 0, timeout); });
  ASSERT_TRUE(FailsWith(put, Code::kBackpressure, "the oldest unreleased step is 0"));
  EXPECT_TRUE(IsRetryable(put.error().code));

  EXPECT_TRUE(Ok(flow.Consume(0, refused)));
  EXPECT_TRUE(Ok(flow.Produce(refused)));
  EXPECT_TRUE(Ok(flow.Consume(refused)));
  AwaitEmpty();
}

TEST_F(Pressure, DelaysAPutUntilAReleaseMakesRoom) {
  Start({.memory = kSmallestNode});
  Flow flow = NewFlow({.bytes = 4 * kMiB});
  const Step waiting = FillUp(flow);
  auto put = InBackground([&] { return flow.Produce(waiting); });
  EXPECT_EQ(put.wait_for(kMoment), std::future_status::timeout);
  Must(flow.Consume(0, waiting));
  EXPECT_TRUE(Ok(put.get()));
  EXPECT_TRUE(Ok(flow.Consume(waiting)));
}

TEST_F(Pressure, AloneNeverMakesAStepIncomplete) {
  Start({.memory = kSmallestNode});
  Flow flow = NewFlow({.bytes = 4 * kMiB, .fill_timeout = 2s});
  const Step waiting = FillUp(flow);
  Pending<OpenStep> open = flow.reader().StartOpen(waiting, kPatience);
  auto put = InBackground([&] { return flow.Produce(waiting); });
  std::this_thread::sleep_for(2 * flow.spec().fill_timeout);
  Must(flow.Consume(0, waiting));
  EXPECT_TRUE(Ok(put.get()));
  EXPECT_TRUE(Ok(flow.Get(Must(open.Wait()))));
}

TEST_F(Pressure, DropsNothingWhenAFullClusterLosesANode) {
  Start({.nodes = 5, .memory = kSmallestNode});
  Flow flow = NewFlow({.bytes = 4 * kMiB, .producers = 3});
  const Step end = FillUp(flow);
  Must(cluster().Wipe(1));
  AwaitNode(1, NodeState::kDead);
  AwaitProtected();
  Must(cluster().Wipe(3));
  EXPECT_TRUE(Ok(flow.Consume(0, end)));
}

class DeadProducers : public FlowTest {
 protected:
  // Rank 1 of three is a child process that does `actions`, and the other two seal.
  void ExpectIncomplete(
      const std::vector<Action>& actions, const std::function<void()>& meanwhile = [] {}) {
    Flow flow = NewFlow({.producers = 3, .consumers = 2, .fill_timeout = 1s});
    const auto rank = StartRank(flow.spec(), 1, actions);
    Must(flow.Put(0, 0));
    Must(flow.Put(0, 2));
    meanwhile();
    for (const Rank consumer : {0, 1}) {
      const Result<OpenStep> open = flow.reader(consumer).Open(0, kPatience);
      ASSERT_TRUE(FailsWith(open, Code::kIncomplete, "rank 1"));
      EXPECT_EQ(open.error().step, 0);
    }
  }
};

TEST_F(DeadProducers, AreNamedWhenKilledBeforeSealing) {
  Start();
  ExpectIncomplete({{Verb::kPutHalf}, {Verb::kDie}});
}

TEST_F(DeadProducers, AreNamedWhenFrozen) {
  Start();
  ExpectIncomplete({{Verb::kPutHalf}, {Verb::kFreeze}});
}

TEST_F(DeadProducers, AreNamedWhenTheyNeverCame) {
  Start();
  ExpectIncomplete({});
}

TEST_F(DeadProducers, AreNamedWhenTheLeaderDiesToo) {
  Start();
  ExpectIncomplete({{Verb::kAttach}, {Verb::kDie}}, [this] { Must(cluster().Kill(Leader())); });
}

TEST_F(DeadProducers, WakeAReaderThatWasAlreadyWaitingOnlyAfterTheTimeout) {
  Start();
  Flow flow = NewFlow({.fill_timeout = 2s});
  Pending<OpenStep> open = flow.reader().StartNext(kForever);
  const auto began = std::chrono::steady_clock::now();
  ASSERT_TRUE(WasKilled(RunRank(flow.spec(), 0, {{Verb::kPutHalf}, {Verb::kDie}})));
  ASSERT_TRUE(Eventually([&] { return open.Done(); }));
  EXPECT_GE(std::chrono::steady_clock::now() - began, flow.spec().fill_timeout);
  ASSERT_TRUE(FailsWith(open.Wait(), Code::kIncomplete, "rank 0 (on "));
  EXPECT_THAT(open.Wait().error().message, HasSubstr("2000 ms"));
}

TEST_F(DeadProducers, CostAGroupTheSameStepOnEveryRank) {
  Start();
  Flow flow = NewFlow({.producers = 2, .consumers = 2, .fill_timeout = 1s});
  Must(flow.Put(0, 0));
  ASSERT_TRUE(FailsWith(flow.reader(0).Next(kPatience), Code::kIncomplete));
  Must(flow.reader(0).Release(0));

  EXPECT_TRUE(FailsWith(flow.Put(0, 1), Code::kAborted));
  Must(flow.Produce(1));
  EXPECT_TRUE(FailsWith(flow.reader(1).Next(), Code::kIncomplete, "step 0"));
  EXPECT_TRUE(FailsWith(flow.reader(1).Open(0), Code::kIncomplete));
  EXPECT_TRUE(Ok(flow.Consume(1)));
  AwaitEmpty();
}

TEST_F(DeadProducers, AndADeadClusterStillEndAWaitAtItsDeadline) {
  Start();
  Flow flow = NewFlow({.producers = 2});
  Must(flow.Put(0, 0));
  for (NodeId node = 0; node < nodes(); ++node) Must(cluster().Pause(node));
  EXPECT_TRUE(FailsWith(flow.reader().Open(0, 1s), Code::kUnavailable));
  for (NodeId node = 0; node < nodes(); ++node) Must(cluster().Resume(node));
}

}  // namespace
}  // namespace sluice::test
