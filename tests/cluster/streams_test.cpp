// Starting, ending and restarting a stream, and the ways out of a backlog.
#include <array>
#include <csignal>
#include <thread>

#include "client/archive_calls.h"
#include "cluster/harness/flow_test.h"

namespace sluice::test {
namespace {

using testing::ElementsAre;
using testing::Field;

std::vector<Action> Puts(Step first, Step end, const std::vector<Action>& then) {
  std::vector<Action> actions;
  for (Step step = first; step < end; ++step) actions.push_back({Verb::kPut, step});
  actions.insert(actions.end(), then.begin(), then.end());
  return actions;
}

// Walks the stream with Next through the steps [first, end).
Status Follow(Flow& flow, Step first, Step end) {
  for (Step step = first; step < end; ++step) {
    const Status read = flow.reader().Next(kPatience).and_then([&](const OpenStep& open) {
      EXPECT_EQ(open.step(), step);
      return flow.Get(open).and_then([&] { return open.Release(kPatience); });
    });
    if (!read) return read;
  }
  return {};
}

class StartOrder : public FlowTest {
 protected:
  enum Part { kNodes, kModel, kAnalysis };

  void ExpectToComplete(const std::array<Part, 3>& order) {
    const std::string file = scratch() / "cluster/cluster.json";
    const auto connect = [&] { return Flow(Must(Client::Connect({file, kPatience})), {}); };
    const auto model = [&] {
      Flow flow = connect();
      return flow.Produce(0, 5).and_then([&] { return flow.Close(); });
    };
    const auto analysis = [&] {
      Flow flow = connect();
      return Follow(flow, 0, 5).and_then([&] { return flow.reader().Next(kPatience); });
    };
    std::future<Status> produced;
    std::future<Result<OpenStep>> consumed;
    bool nodes_are_up = false;
    for (const Part part : order) {
      if (part == kNodes) Start();
      if (part == kModel) produced = InBackground(model);
      if (part == kAnalysis) consumed = InBackground(analysis);
      nodes_are_up = nodes_are_up || part == kNodes;
      // The model never waits for analysis.
      if (nodes_are_up && produced.valid()) produced.wait();
      std::this_thread::sleep_for(kMoment);
    }
    EXPECT_TRUE(Ok(produced.get()));
    EXPECT_TRUE(FailsWith(consumed.get(), Code::kEndOfStream));
  }
};

TEST_F(StartOrder, NodesModelAnalysis) { ExpectToComplete({kNodes, kModel, kAnalysis}); }
TEST_F(StartOrder, NodesAnalysisModel) { ExpectToComplete({kNodes, kAnalysis, kModel}); }
TEST_F(StartOrder, ModelNodesAnalysis) { ExpectToComplete({kModel, kNodes, kAnalysis}); }
TEST_F(StartOrder, ModelAnalysisNodes) { ExpectToComplete({kModel, kAnalysis, kNodes}); }
TEST_F(StartOrder, AnalysisNodesModel) { ExpectToComplete({kAnalysis, kNodes, kModel}); }
TEST_F(StartOrder, AnalysisModelNodes) { ExpectToComplete({kAnalysis, kModel, kNodes}); }

class Streams : public FlowTest {
 protected:
  void SetUp() override { Start({.memory = kSmallestNode}); }
};

TEST_F(Streams, ACloseDoesNotWaitForReadersWhoStillGetEveryStep) {
  Flow flow = NewFlow({.producers = 2});
  for (const Rank rank : {0, 1}) {
    ASSERT_TRUE(Succeeded(RunRank(flow.spec(), rank, Puts(0, 5, {{Verb::kClose}}))));
  }
  EXPECT_TRUE(Ok(Follow(flow, 0, 5)));
  EXPECT_TRUE(FailsWith(flow.reader().Next(kPatience), Code::kEndOfStream));
  EXPECT_TRUE(FailsWith(flow.reader().Open(5, kPatience), Code::kEndOfStream));
}

TEST_F(Streams, EndOnlyOnceEveryProducerHasClosed) {
  Flow flow = NewFlow({.producers = 2});
  Must(flow.Produce(0));
  Must(Follow(flow, 0, 1));
  Must(flow.writer(0).Close());
  const auto next = [&](Timeout timeout) { return flow.reader().Next(timeout); };
  EXPECT_TRUE(FailsWith(Impatiently(next), Code::kNotYet));
  Pending<OpenStep> waiting = flow.reader().StartNext(kPatience);
  Must(flow.writer(1).Close());
  EXPECT_TRUE(FailsWith(waiting.Wait(), Code::kEndOfStream));
}

TEST_F(Streams, AProducerThatDiesBetweenStepsIsReportedLostUntilItReturns) {
  Flow flow = NewFlow({.fill_timeout = 2s});
  ASSERT_TRUE(WasKilled(RunRank(flow.spec(), 0, Puts(0, 5, {{Verb::kDie}}))));
  EXPECT_TRUE(Ok(Follow(flow, 0, 5)));
  EXPECT_TRUE(FailsWith(flow.reader().Next(kPatience), Code::kProducerLost, "rank 0"));

  ASSERT_TRUE(Succeeded(RunRank(flow.spec(), 0, Puts(5, 6, {{Verb::kClose}}))));
  EXPECT_TRUE(Ok(Follow(flow, 5, 6)));
  EXPECT_TRUE(FailsWith(flow.reader().Next(kPatience), Code::kEndOfStream));
}

TEST_F(Streams, AProducerThatComputesForTenTimeoutsIsWaitedFor) {
  Flow model = NewFlow({.fill_timeout = 1s});
  Flow analysis = NewFlow(model.spec());
  Must(model.Produce(0, 5));
  auto followed = InBackground([&] { return Follow(analysis, 0, 6); });
  EXPECT_EQ(followed.wait_for(10 * model.spec().fill_timeout), std::future_status::timeout);
  Must(model.Produce(5));
  EXPECT_TRUE(Ok(followed.get()));
}

TEST_F(Streams, AWithheldStepIsWaitedForAndSealedByAnotherClient) {
  Flow model = NewFlow({.fill_timeout = 1s});
  Flow analysis = NewFlow(model.spec());
  const FlowSpec& spec = model.spec();
  Writer writer = Must(model.client().OpenWriter(spec.stream, 0, {.run = "model"}, kPatience));
  Must(writer.Put(0, spec.declaration(), Slice::Produced(spec, 0, 0).Sources(), {.seal = false}));
  const std::uint64_t fixed = Must(client::ArchiveCalls::Withhold(writer, 0, kPatience));
  auto read = InBackground([&] { return analysis.Consume(0); });
  EXPECT_EQ(read.wait_for(5 * spec.fill_timeout), std::future_status::timeout);
  Must(client::ArchiveCalls(analysis.client())
           .SealWithheld(spec.stream, 0, "model", 0, fixed, kPatience));
  EXPECT_TRUE(Ok(read.get()));
}

TEST_F(Streams, ADroppedWriterIsLostButADetachedOneIsNot) {
  Flow detached = NewFlow({.stream = "detached", .fill_timeout = 1s});
  Flow dropped = NewFlow({.stream = "dropped", .fill_timeout = 1s});
  Must(detached.Produce(0));
  Must(detached.writer().Detach());
  Must(Flow(dropped.client(), dropped.spec()).Produce(0));

  EXPECT_TRUE(FailsWith(dropped.reader().Open(1, kPatience), Code::kProducerLost));
  const auto open = [&](Timeout timeout) { return detached.reader().Open(1, timeout); };
  EXPECT_TRUE(FailsWith(Impatiently(open), Code::kNotYet));
}

TEST_F(Streams, ARewindStartsANewAttemptAndNoStepMixesTheTwo) {
  Flow old = NewFlow({.producers = 2});
  Must(old.Produce(0, 15));
  Must(Follow(old, 0, 12));
  const OpenStep stale = Must(old.reader().Next());
  Must(old.Put(15, 0));
  ASSERT_TRUE(WasKilled(RunRank(old.spec(), 1, {{Verb::kPutHalf, 15}, {Verb::kDie}})));

  Flow restarted = NewFlow({.producers = 3, .attempt = 1});
  Must(restarted.client().Rewind(restarted.stream(), 10));
  EXPECT_TRUE(FailsWith(old.Put(15, 1), Code::kRewound));
  EXPECT_TRUE(FailsWith(old.Put(10, 0), Code::kRewound));
  Must(restarted.Produce(10, 17));
  EXPECT_TRUE(FailsWith(old.Get(stale), Code::kRewound));
  EXPECT_TRUE(FailsWith(stale.Release(), Code::kRewound));

  const Result<OpenStep> told = old.reader().Next();
  ASSERT_TRUE(FailsWith(told, Code::kRewound));
  EXPECT_EQ(told.error().step, 10);
  const OpenStep again = Must(old.reader().Next());
  EXPECT_EQ(again.step(), 10);
  EXPECT_TRUE(Ok(restarted.Get(again)));
  EXPECT_TRUE(Ok(restarted.Consume(10, 17)));
  AwaitEmpty();
}

TEST_F(Streams, ARewindKeepsEarlierStepsAndWakesAWaitingReader) {
  Flow flow = NewFlow();
  Must(flow.Produce(0, 4));
  Must(flow.Read(0));
  Pending<OpenStep> waiting = flow.reader().StartOpen(4, kPatience);
  Must(flow.client().Rewind(flow.stream(), 2));
  EXPECT_TRUE(FailsWith(waiting.Wait(), Code::kRewound));
  EXPECT_TRUE(Ok(flow.Consume(0, 2)));
  AwaitEmpty();
}

TEST_F(Streams, AConsumerThatRestartsWithTheModelIsToldOfTheRewindOnce) {
  {
    Flow old = NewFlow();
    Must(old.Produce(0, 5));
    Must(Follow(old, 0, 5));
    Must(old.client().Rewind(old.stream(), 3));
  }
  Must(NewFlow({.attempt = 1}).Produce(3, 6));

  // The first dies of the error, and destroys its reader on the way out.
  ASSERT_TRUE(FailsWith(NewFlow({.attempt = 1}).reader().Next(kPatience), Code::kRewound));
  {
    Flow second = NewFlow({.attempt = 1});
    const Result<OpenStep> told = second.reader().Next(kPatience);
    ASSERT_TRUE(FailsWith(told, Code::kRewound));
    EXPECT_EQ(told.error().step, 3);
    Must(second.reader().Confirm(kPatience));
  }
  Flow restarted = NewFlow({.attempt = 1});
  EXPECT_EQ(Must(restarted.reader().Open(3, kPatience)).attempt(), 1);
  EXPECT_TRUE(Ok(restarted.Consume(3, 6)));
  EXPECT_EQ(GetStatus().streams.at(0).attempt, 1);
}

TEST_F(Streams, AConsumerThatMakesANewReaderAfterEachErrorIsToldOfARewindOnce) {
  Flow old = NewFlow();
  Must(old.Produce(0, 2));
  Must(Follow(old, 0, 2));
  Must(old.client().Rewind(old.stream(), 1));
  Flow flow = NewFlow({.attempt = 1});
  Must(flow.Produce(1, 2));
  const auto next = [&] {
    return Must(flow.client().OpenReader(flow.stream(), kGroup, 0)).Next(kPatience);
  };
  EXPECT_TRUE(FailsWith(next(), Code::kRewound));
  EXPECT_EQ(Must(next()).attempt(), 1);
}

TEST_F(Streams, OneThatFinishedLongAgoIsRememberedUntilAnOperatorForgetsIt) {
  Flow flow = NewFlow();
  Must(flow.Produce(0, 1));
  Must(Follow(flow, 0, 1));
  Must(flow.client().CloseStream(flow.stream(), kPatience));
  int others = 0;
  const auto push_out = [&] {
    while (std::ranges::count(GetStatus().streams, flow.stream(), &StreamStatus::name) > 0) {
      do {
        Must(flow.client().CloseStream(std::to_string(++others), kPatience));
      } while (others % 100 != 0);
    }
  };
  const auto declare = [&] {
    return flow.client().Declare(flow.stream(), 0, flow.spec().declaration(), kPatience);
  };
  push_out();
  EXPECT_TRUE(FailsWith(declare(), Code::kAlreadyFreed));
  push_out();
  EXPECT_EQ(Sluice({"forget"}).exit_code, 0);
  EXPECT_TRUE(Ok(declare()));
}

TEST_F(Streams, ARestartWithoutARewindIsNeverAcknowledged) {
  Flow old = NewFlow({.producers = 2});
  Must(old.Produce(0, 15));
  Must(old.Consume(0, 12));
  Must(old.Put(15, 0));

  Flow restarted = NewFlow({.producers = 2, .attempt = 1});
  for (Step step = 10; step <= 15; ++step) {
    EXPECT_TRUE(FailsWith(restarted.Put(step, 0), Code::kConflict, "rewind")) << step;
  }
  // Too old for its bytes to be compared.
  EXPECT_TRUE(FailsWith(restarted.Put(0, 0), Code::kAlreadyFreed, "rewind"));
  Flow wider = NewFlow({.producers = 3, .attempt = 1});
  EXPECT_TRUE(FailsWith(wider.Put(15, 2), Code::kConflict, "participants"));
  EXPECT_TRUE(Ok(old.Consume(12, 15)));
}

TEST_F(Streams, AConsumerKilledFiftyTimesResumesAtItsFirstUnreleasedStep) {
  constexpr Step kSteps = 25;
  Flow flow = NewFlow({.bytes = 64 * kKiB, .consumers = 2});
  Must(flow.Produce(0, kSteps));
  for (Step step = 0; step < kSteps; ++step) {
    ASSERT_TRUE(WasKilled(RunRank(flow.spec(), 1, {{Verb::kGetNext, step}, {Verb::kDie}})));
    ASSERT_TRUE(WasKilled(
        RunRank(flow.spec(), 1, {{Verb::kGetNext, step}, {Verb::kRelease, step}, {Verb::kDie}})));
  }
  EXPECT_TRUE(Ok(Follow(flow, 0, kSteps)));
  AwaitEmpty();
}

TEST_F(Streams, AConsumerThatWillNeverReturnIsNamedAndCanBeRetired) {
  Flow flow = NewFlow({.bytes = 4 * kMiB, .consumers = 2});
  const Step waiting = FillUp(flow);
  ASSERT_TRUE(WasKilled(RunRank(flow.spec(), 1, {{Verb::kGetNext}, {Verb::kDie}})));
  Must(Follow(flow, 0, waiting - 1));
  auto put = InBackground([&] { return flow.Produce(waiting, 3 * waiting); });
  EXPECT_THAT(BufferOf(flow, 0).lagging,
              ElementsAre(Field(&LaggingGroup::unreleased, ElementsAre(1))));
  EXPECT_EQ(BufferOf(flow, waiting).state, BufferState::kWaiting);

  Must(flow.client().Retire(flow.stream(), kGroup, 1));
  EXPECT_TRUE(Ok(Follow(flow, waiting - 1, 3 * waiting)));
  EXPECT_TRUE(Ok(put.get()));
  EXPECT_TRUE(FailsWith(flow.reader(1).Next(), Code::kAborted, "retired"));
  AwaitEmpty();
}

TEST_F(Streams, AnAbortDiscardsOneStepAndTellsBothSides) {
  Flow flow = NewFlow({.producers = 2});
  Must(flow.Produce(0));
  Must(flow.Put(1, 0));
  Must(flow.Produce(2));
  Pending<OpenStep> waiting = flow.reader().StartOpen(1, kPatience);
  Must(flow.client().Abort(flow.stream(), 1));

  EXPECT_TRUE(FailsWith(waiting.Wait(), Code::kAborted));
  EXPECT_TRUE(FailsWith(flow.Put(1, 1), Code::kAborted));
  EXPECT_TRUE(Ok(Follow(flow, 0, 1)));
  EXPECT_TRUE(Ok(Follow(flow, 2, 3)));
  AwaitEmpty();
}

TEST_F(Streams, AQueueLimitBoundsTheUnreadSteps) {
  Flow flow = NewFlow({.queue_limit = 2});
  EXPECT_EQ(FillUp(flow), 2);
  const auto put = [&](Timeout timeout) { return flow.Put(2, 0, timeout); };
  EXPECT_TRUE(FailsWith(Impatiently(put), Code::kBackpressure, "queue limit of 2"));
  Must(flow.Consume(0));
  EXPECT_EQ(FillUp(flow, 2), 3);
}

TEST_F(Streams, AConsumerThatWasFrozenPastItsLeaseCarriesOn) {
  Flow flow = NewFlow();
  Must(flow.Produce(0, 2));
  const auto consumer = StartRank(flow.spec(), 0,
                                  {{Verb::kGetNext, 0},
                                   {Verb::kFreeze},
                                   {Verb::kRelease, 0},
                                   {Verb::kGetNext, 1},
                                   {Verb::kRelease, 1}});
  AwaitState(flow, 0, BufferState::kReading);
  AwaitState(flow, 0, BufferState::kReady);
  consumer->Signal(SIGCONT);
  EXPECT_TRUE(Succeeded(consumer->Wait()));
  AwaitEmpty();
}

}  // namespace
}  // namespace sluice::test
