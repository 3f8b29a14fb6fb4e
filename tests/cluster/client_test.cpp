// The client in its host's process: threads, calls in the background, and waiting.
#include <atomic>
#include <ctime>
#include <list>

#include "cluster/harness/flow_test.h"

namespace sluice::test {
namespace {

// Runs `work(0)` to `work(count - 1)` at once, and returns the first error.
Status InParallel(Rank count, const std::function<Status(Rank)>& work) {
  std::vector<std::future<Status>> threads;
  for (Rank rank = 0; rank < count; ++rank) {
    threads.push_back(std::async(std::launch::async, work, rank));
  }
  Status all;
  for (std::future<Status>& thread : threads) all = all.and_then([&] { return thread.get(); });
  return all;
}

using Threads = FlowTest;

TEST_F(Threads, ShareOneClientAsProducersAndConsumers) {
  constexpr Step kSteps = 40;
  Start({.nodes = 4});
  Flow flow = NewFlow({.producers = 5, .consumers = 3, .queue_limit = 2});
  const auto take_part = [&](Rank rank, Step step) {
    if (rank >= 3) return flow.Put(step, rank - 3);
    return flow.reader(rank).Next(kPatience).and_then([&](const OpenStep& open) {
      EXPECT_EQ(open.step(), step);
      return flow.Get(open, rank).and_then([&] { return open.Release(kPatience); });
    });
  };
  EXPECT_TRUE(Ok(InParallel(8, [&](Rank rank) {
    Status done;
    for (Step step = 0; done && step < kSteps; ++step) done = take_part(rank, step);
    return done;
  })));
  AwaitEmpty();
}

TEST_F(Threads, ShareOneWriterAndOneOpenStep) {
  Start();
  Flow flow = NewFlow({.producers = 8, .consumers = 8});
  Declaration declaration = flow.spec().declaration();
  declaration.participants = 1;
  ASSERT_TRUE(Ok(InParallel(8, [&](Rank part) {
    return flow.writer().Put(0, declaration, Slice::Produced(flow.spec(), 0, part).Sources(),
                             {.seal = false, .timeout = kPatience});
  })));
  Must(flow.writer().Put(0, {}));
  const OpenStep open = Must(flow.reader().Open(0));
  EXPECT_TRUE(Ok(InParallel(8, [&](Rank part) { return flow.Get(open, part); })));
}

TEST_F(Threads, ThatShareOneReaderEachGetOtherSteps) {
  constexpr Step kSteps = 60;
  Start();
  Flow flow = NewFlow({.bytes = 64 * kKiB});
  Must(flow.Produce(0, kSteps));
  Must(flow.Close());
  std::vector<std::atomic<int>> times_read(kSteps);
  const auto consume = [&](const OpenStep& open) {
    ++times_read.at(open.step());
    return flow.Get(open).and_then([&] { return open.Release(kPatience); });
  };
  EXPECT_TRUE(Ok(InParallel(6, [&](Rank) {
    Status done;
    while (done) done = flow.reader().Next(kPatience).and_then(consume);
    return done.error().code == Code::kEndOfStream ? Status() : done;
  })));
  for (const std::atomic<int>& times : times_read) EXPECT_EQ(times.load(), 1);
}

TEST_F(Threads, AreNotHeldUpByOneThatWaits) {
  Start();
  Flow flow = NewFlow();
  auto waiting = InBackground([&] { return flow.Consume(9); });
  Must(flow.Produce(0, 9));
  EXPECT_TRUE(Ok(flow.Consume(0, 9)));
  Must(flow.Produce(9));
  EXPECT_TRUE(Ok(waiting.get()));
}

using BackgroundCalls = FlowTest;

TEST_F(BackgroundCalls, FinishWithNobodyWaitingForThem) {
  Start();
  Flow flow = NewFlow({.bytes = 8 * kMiB});
  Pending<OpenStep> open = flow.reader().StartOpen(0, kPatience);
  EXPECT_FALSE(open.Done());
  const Slice produced = Slice::Produced(flow.spec(), 0, 0);
  Pending<void> put = flow.writer().StartPut(0, flow.spec().declaration(), produced.Sources());
  ASSERT_TRUE(Eventually([&] { return put.Done() && open.Done(); }));
  EXPECT_TRUE(Ok(put.Wait()));

  Slice got(flow.spec(), 0, 0, 1);
  Pending<void> get = Must(open.Wait()).StartGet(got.Targets());
  ASSERT_TRUE(Eventually([&] { return get.Done(); }));
  EXPECT_TRUE(Ok(get.Wait()));
  EXPECT_TRUE(Ok(got.Verify()));
  Pending<void> release = Must(open.Wait()).StartRelease();
  AwaitEmpty();
  EXPECT_TRUE(Ok(release.Wait()));
}

TEST_F(BackgroundCalls, OpenAndCloseManyWritersAtOnce) {
  constexpr Rank kWriters = 100;
  Start();
  Flow flow = NewFlow();
  std::vector<Pending<Writer>> opens;
  for (Rank rank = 0; rank < kWriters; ++rank) {
    opens.push_back(flow.client().StartOpenWriter(flow.stream(), rank, kPatience));
  }
  std::vector<Writer> writers;
  for (Pending<Writer>& open : opens) writers.push_back(Must(open.Wait()));

  std::vector<Pending<void>> closes;
  for (const Writer& writer : std::span(writers).subspan(1)) closes.push_back(writer.StartClose());
  for (Pending<void>& close : closes) EXPECT_TRUE(Ok(close.Wait()));
  const auto next = [&](Timeout timeout) { return flow.reader().Next(timeout); };
  EXPECT_TRUE(FailsWith(Impatiently(next), Code::kNotYet));
  EXPECT_TRUE(Ok(writers.front().StartClose().Wait()));
  EXPECT_TRUE(FailsWith(next(kPatience), Code::kEndOfStream));
  EXPECT_TRUE(FailsWith(flow.client().StartOpenWriter("", 0).Wait(), Code::kInvalidArgument));
}

TEST_F(BackgroundCalls, ThatOpenAWriterWhichNobodyTakesLeaveNoTrace) {
  Start();
  Flow flow = NewFlow();
  Must(flow.Produce(0));
  Must(flow.Close());
  {
    const Pending<Writer> open = flow.client().StartOpenWriter(flow.stream(), 0, kPatience);
    ASSERT_TRUE(Eventually([&] { return open.Done(); }));
    ASSERT_FALSE(Must(flow.client().GetStatus(kPatience)).streams.at(0).closed);
  }
  EXPECT_TRUE(FailsWith(flow.reader().Open(1, kPatience), Code::kEndOfStream));
}

TEST_F(BackgroundCalls, OfOneWriterTakeEffectInOrder) {
  constexpr Step kSteps = 20;
  Start();
  Flow flow = NewFlow({.queue_limit = 2});
  std::list<Slice> slices;
  std::vector<Pending<void>> puts;
  for (Step step = 0; step < kSteps; ++step) {
    const Slice& slice = slices.emplace_back(Slice::Produced(flow.spec(), step, 0));
    puts.push_back(flow.writer().StartPut(step, flow.spec().declaration(), slice.Sources(),
                                          {.seal = false, .timeout = kPatience}));
    puts.push_back(flow.writer().StartPut(step, {}, {.timeout = kPatience}));
  }
  auto closed = InBackground([&] { return flow.Close(); });
  EXPECT_TRUE(Ok(flow.Consume(0, kSteps)));
  EXPECT_TRUE(Ok(closed.get()));
  for (Pending<void>& put : puts) EXPECT_TRUE(Ok(put.Wait()));
}

TEST_F(BackgroundCalls, ThatFailedKeepALaterSealFromLeavingAHole) {
  Start();
  Flow flow = NewFlow();
  const Slice slice = Slice::Produced(flow.spec(), 0, 0);
  Must(flow.Declare(0));
  std::vector<Source> wrong = slice.Sources();
  wrong[0].dtype = DType::kInt64;
  Pending<void> put = flow.writer().StartPut(0, wrong, {.seal = false});
  EXPECT_TRUE(FailsWith(flow.writer().Put(0, {}), Code::kCancelled, "earlier non-blocking put"));
  EXPECT_TRUE(FailsWith(put.Wait(), Code::kInvalidArgument));

  Must(flow.writer().Put(0, slice.Sources()));
  EXPECT_TRUE(Ok(flow.Consume(0)));
}

TEST_F(BackgroundCalls, WithABadDeclarationKeepALaterSealFromLeavingAHole) {
  Start();
  Flow flow = NewFlow();
  const Slice slice = Slice::Produced(flow.spec(), 0, 0);
  Must(flow.Declare(0));
  Declaration wrong = flow.spec().declaration();
  wrong.participants = 0;
  Pending<void> put = flow.writer().StartPut(0, wrong, slice.Sources(), {.seal = false});
  EXPECT_TRUE(FailsWith(flow.writer().Put(0, {}), Code::kCancelled, "earlier non-blocking put"));
  EXPECT_TRUE(FailsWith(put.Wait(), Code::kInvalidArgument, "one participant"));
}

class CancelledTransfers : public FlowTest {
 protected:
  static constexpr std::uint64_t kBytes = 24 * kMiB;
  static constexpr int kCatches = 4;

  // Cancels the call once the nodes have moved some of its bytes. Returns whether it was still
  // under way then.
  bool CancelMidway(std::uint64_t NodeUsage::*moved, const std::function<Pending<void>()>& start) {
    const std::uint64_t before = TotalNow(moved);
    const Pending<void> call = start();
    while (TotalNow(moved) == before && !call.Done()) continue;
    return !call.Done();
  }
};

TEST_F(CancelledTransfers, APutNeverReadsTheCallersMemoryAgain) {
  Start({.nodes = 4});
  Flow flow = NewFlow({.bytes = kBytes});
  Step step = 0;
  int caught = 0;
  EXPECT_TRUE(Eventually([&] {
    Slice slice = Slice::Produced(flow.spec(), step, 0);
    const auto put = [&] {
      return flow.writer().StartPut(step, flow.spec().declaration(), slice.Sources());
    };
    if (CancelMidway(&NodeUsage::received_bytes, put)) ++caught;
    slice.Scribble();
    Must(flow.Produce(step));
    Must(flow.Consume(step++));
    return caught == kCatches;
  }));
  AwaitEmpty();
}

TEST_F(CancelledTransfers, AGetNeverWritesTheCallersMemoryAgain) {
  Start({.nodes = 4});
  Flow flow = NewFlow({.bytes = kBytes});
  Must(flow.Produce(0));
  const OpenStep open = Must(flow.reader().Open(0));
  const Slice other = Slice::Produced(flow.spec(), 1, 0);
  int caught = 0;
  EXPECT_TRUE(Eventually([&] {
    Slice slice = other;
    const auto get = [&] { return open.StartGet(slice.Targets()); };
    if (CancelMidway(&NodeUsage::sent_bytes, get)) ++caught;
    slice = other;
    Must(flow.Get(open));
    Must(slice.Verify());
    return caught == kCatches;
  }));
}

TEST_F(BackgroundCalls, ACancelledOpenLeavesNoPinAndSkipsNoStep) {
  Start();
  Flow flow = NewFlow({.producers = 2});
  Must(flow.Put(0, 0));
  {
    const Pending<OpenStep> waiting = flow.reader().StartNext(kPatience);
    AwaitEarlierOpens(flow.client());
    ASSERT_FALSE(waiting.Done());
  }
  Must(flow.Put(0, 1));
  {
    const Pending<OpenStep> unseen = flow.reader().StartNext(kPatience);
    ASSERT_TRUE(Eventually([&] { return unseen.Done(); }));
  }
  AwaitState(flow, 0, BufferState::kReady);
  EXPECT_EQ(Must(flow.reader().Next(10s)).step(), 0);
}

TEST_F(BackgroundCalls, ACancelledOpenHidesNoRewind) {
  Start();
  Flow flow = NewFlow();
  Must(flow.Produce(0, 2));
  Must(flow.Consume(0, 2));
  Must(flow.client().Rewind(flow.stream(), 1));
  Must(NewFlow({.attempt = 1}).Produce(1));
  DropTheNextAnswer(flow.reader());
  DropTheNextAnswer(flow.reader());

  const Result<OpenStep> told = flow.reader().Next(kPatience);
  ASSERT_TRUE(FailsWith(told, Code::kRewound));
  EXPECT_EQ(told.error().step, 1);
  EXPECT_EQ(Must(flow.reader().Next(kPatience)).step(), 1);
}

TEST_F(BackgroundCalls, TwoCancelledOpensHideNoRewoundStep) {
  Start();
  Flow flow = NewFlow();
  Must(flow.Produce(0, 3));
  Must(flow.Consume(0, 3));
  Must(flow.client().Rewind(flow.stream(), 1));
  Must(NewFlow({.attempt = 1}).Produce(1, 3));
  Must(flow.client().Rewind(flow.stream(), 2));
  std::optional<Pending<OpenStep>> first = flow.reader().StartNext(kPatience);
  ASSERT_TRUE(Eventually([&] { return first->Done(); }));
  std::optional<Pending<OpenStep>> second = flow.reader().StartNext(kPatience);
  ASSERT_TRUE(Eventually([&] { return second->Done(); }));
  first.reset();
  second.reset();

  const Result<OpenStep> told = flow.reader().Next(kPatience);
  ASSERT_TRUE(FailsWith(told, Code::kRewound));
  EXPECT_EQ(told.error().step, 1);
}

TEST_F(BackgroundCalls, WhoseRewindIsUnseenLetNoReleaseReachTheNewAttempt) {
  Start();
  Flow flow = NewFlow();
  Must(flow.Produce(0));
  Must(flow.reader().Next(kPatience));
  std::optional<Pending<OpenStep>> ahead = flow.reader().StartNext(kPatience);
  Must(flow.client().Rewind(flow.stream(), 0));
  Must(NewFlow({.attempt = 1}).Produce(0, 2));
  ASSERT_TRUE(Eventually([&] { return ahead->Done(); }));
  EXPECT_TRUE(FailsWith(flow.reader().Release(0), Code::kRewound));
  ahead.reset();
  EXPECT_TRUE(FailsWith(flow.reader().Release(0), Code::kRewound));

  ASSERT_TRUE(FailsWith(flow.reader().Next(kPatience), Code::kRewound));
  EXPECT_TRUE(Ok(flow.reader().Release(1)));
  EXPECT_EQ(Must(flow.reader().Next(kPatience)).step(), 0);
}

TEST_F(BackgroundCalls, ACancelledOpenHidesNoStepThatWasGivenUp) {
  Start();
  Flow flow = NewFlow({.consumers = 2, .fill_timeout = 100ms});
  Must(flow.Declare(0));
  ASSERT_TRUE(FailsWith(flow.reader(0).Next(kPatience), Code::kIncomplete));
  Must(flow.reader(0).Release(0));
  Must(flow.Produce(1));
  DropTheNextAnswer(flow.reader(1));

  const Result<OpenStep> told = flow.reader(1).Next(kPatience);
  ASSERT_TRUE(FailsWith(told, Code::kIncomplete));
  EXPECT_EQ(told.error().step, 0);
}

TEST_F(BackgroundCalls, OutliveTheHandlesThatStartedThem) {
  Start();
  const FlowSpec spec;
  const Slice slice = Slice::Produced(spec, 0, 0);
  Pending<OpenStep> open = NewFlow().reader().StartOpen(0, kPatience);
  Pending<void> put = NewFlow().writer().StartPut(0, spec.declaration(), slice.Sources());
  EXPECT_TRUE(Ok(put.Wait()));
  EXPECT_TRUE(Ok(NewFlow().Get(Must(open.Wait()))));
}

using Waiting = FlowTest;

Duration CpuTime() {
  timespec used{};
  ::clock_gettime(CLOCK_PROCESS_CPUTIME_ID, &used);
  return std::chrono::seconds(used.tv_sec) + std::chrono::nanoseconds(used.tv_nsec);
}

TEST_F(Waiting, BurnsNoCoreOnAFullOrDeadCluster) {
  Start();
  Flow flow = NewFlow({.bytes = kKiB, .queue_limit = 1});
  Must(flow.Produce(0));
  const auto cost_of_waiting = [&] {
    const Duration before = CpuTime();
    EXPECT_TRUE(IsRetryable(flow.Put(1, 0, 2s).error().code));
    return CpuTime() - before;
  };
  EXPECT_LT(cost_of_waiting(), 500ms);
  for (NodeId node = 0; node < nodes(); ++node) Must(cluster().Kill(node));
  EXPECT_LT(cost_of_waiting(), 500ms);
}

TEST_F(Waiting, OutlastsARestartOfEveryNode) {
  Start();
  Flow flow = NewFlow({.queue_limit = 1});
  Must(flow.Produce(0));
  auto put = InBackground([&] { return flow.Produce(1); });
  auto got = InBackground([&] { return flow.Consume(1); });
  AwaitState(flow, 1, BufferState::kWaiting);
  for (NodeId node = 0; node < nodes(); ++node) {
    Must(cluster().Kill(node));
    Revive(node);
  }
  Must(flow.Consume(0));
  EXPECT_TRUE(Ok(put.get()));
  EXPECT_TRUE(Ok(got.get()));
}

TEST_F(Waiting, EndsForAWriterAndAPinThatWereDroppedWhileTheClusterWasDown) {
  Start();
  Flow flow = NewFlow({.fill_timeout = 1s});
  {
    Flow dropped(flow.client(), flow.spec());
    Must(dropped.Produce(0));
    const OpenStep open = Must(dropped.reader().Open(0, kPatience));
    for (NodeId node = 0; node < nodes(); ++node) Must(cluster().Kill(node));
  }
  ASSERT_TRUE(FailsWith(flow.client().GetStatus(kMoment), Code::kUnavailable));
  Must(cluster().Up());
  EXPECT_TRUE(FailsWith(flow.reader().Open(1, kPatience), Code::kProducerLost));
  AwaitState(flow, 0, BufferState::kReady);
}

TEST_F(Waiting, CanBeInterruptedAndTheClientGoesOn) {
  Start();
  std::atomic<bool> interrupted = false;
  Flow flow(Must(Client::Connect({.cluster_file = cluster().cluster_file(),
                                  .interrupted = [&] { return interrupted.exchange(false); }})),
            {.queue_limit = 1});
  Must(flow.Produce(0));
  interrupted = true;
  EXPECT_TRUE(FailsWith(flow.Put(1, 0, kForever), Code::kCancelled));
  interrupted = true;
  EXPECT_TRUE(FailsWith(flow.reader().Open(1, kForever), Code::kCancelled));

  Must(flow.Consume(0));
  Must(flow.Produce(1));
  EXPECT_TRUE(Ok(flow.Consume(1)));
}

}  // namespace
}  // namespace sluice::test
