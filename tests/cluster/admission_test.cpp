// The late producer, and freedom from deadlock.
#include <algorithm>
#include <numeric>
#include <random>

#include "client/archive_calls.h"
#include "cluster/harness/flow_test.h"

namespace sluice::test {
namespace {

constexpr std::uint64_t kFlash = 32 * kMiB;
constexpr Duration kSpillTime = 2s;

class Admission : public FlowTest {
 protected:
  void StartWith(std::uint64_t flash) {
    Start({.nodes = 4, .memory = kSmallestNode, .flash = flash});
    grace_ = flash > 0 ? kSpillTime : Duration();
  }

  // Nobody releases anything until the late put is in.
  void ExpectALatePutToGetIn() {
    Flow flow = NewFlow({.bytes = 8 * kMiB, .producers = 2, .consumers = 3});
    Must(flow.Put(0, 0));
    const Step waiting = FillUp(flow, 1, grace_);
    EXPECT_EQ(BufferOf(flow, 0).state, BufferState::kFilling);
    EXPECT_TRUE(Ok(flow.Put(0, 1)));
    EXPECT_TRUE(Ok(flow.Consume(0, waiting)));
  }

  // One rank runs ahead until every step that has room is half full.
  void ExpectALaggingRankToCatchUp() {
    constexpr Step kSteps = 30;
    Flow flow = NewFlow({.bytes = 8 * kMiB, .producers = 2});
    const auto produce = [&](Rank rank) {
      Status put;
      for (Step step = 0; put && step < kSteps; ++step) put = flow.Put(step, rank);
      return put;
    };
    auto ahead = InBackground([&] { return produce(0); });
    AwaitStatus("a step that waits for room", [](const ClusterStatus& status) {
      return !status.buffers.empty() && status.buffers.back().state == BufferState::kWaiting;
    });
    auto behind = InBackground([&] { return produce(1); });
    EXPECT_TRUE(Ok(flow.Consume(0, kSteps)));
    EXPECT_TRUE(Ok(ahead.get()));
    EXPECT_TRUE(Ok(behind.get()));
  }

  // It has a client of its own, so that it waits behind no other put, and it fences none.
  Status PutAsAScript(const FlowSpec& spec, Step step, Rank rank) {
    const Flow own = NewFlow(spec);
    return Must(client::ArchiveCalls(own.client())
                    .OpenWithoutLease(spec.stream, rank, {.run = "flow"}, kPatience))
        .Put(step, spec.declaration(), Slice::Produced(spec, step, rank).Sources(),
             {.timeout = kPatience});
  }

  void ExpectAnyOrderToDrain() {
    constexpr Step kSteps = 12;
    std::mt19937 random(1);
    for (int round = 0; round < 4; ++round) {
      const FlowSpec spec{.stream = std::to_string(round), .bytes = 8 * kMiB, .producers = 2};
      Flow flow = NewFlow(spec);
      std::vector<Step> turns(3 * kSteps);
      std::iota(turns.begin(), turns.end(), 0);
      std::ranges::shuffle(turns, random);
      std::vector<std::future<Status>> puts;
      for (const Step turn : turns) {
        const Step step = turn / 3;
        const Rank rank = turn % 3;
        Must(flow.Declare(step));
        if (rank == spec.producers) continue;
        puts.push_back(InBackground([=, this] { return PutAsAScript(spec, step, rank); }));
      }
      ASSERT_TRUE(Ok(flow.Consume(0, kSteps)));
      for (std::future<Status>& put : puts) EXPECT_TRUE(Ok(put.get()));
      Must(flow.client().CloseStream(spec.stream));
    }
    AwaitEmpty();
  }

  void ExpectCoupledProgramsToPassABacklog() {
    constexpr Step kSteps = 10;
    Flow backlog = NewFlow({.stream = "archive", .bytes = 4 * kMiB});
    const Step waiting = FillUp(backlog, 0, grace_);
    Flow ocean = NewFlow({.stream = "ocean", .bytes = 4 * kMiB});
    Flow air = NewFlow({.stream = "air", .bytes = 4 * kMiB});
    const auto couple = [](Flow& own, Flow& other) {
      Status done;
      for (Step step = 0; done && step < kSteps; ++step) {
        done = own.Produce(step).and_then([&] { return other.Consume(step); });
      }
      return done;
    };
    auto atmosphere = InBackground([&] { return couple(air, ocean); });
    EXPECT_TRUE(Ok(couple(ocean, air)));
    EXPECT_TRUE(Ok(atmosphere.get()));
    EXPECT_TRUE(Ok(backlog.Consume(0, waiting)));
  }

 private:
  Duration grace_{};
};

TEST_F(Admission, ALatePutGetsInWhenNewerStepsFillMemory) {
  StartWith(0);
  ExpectALatePutToGetIn();
}

TEST_F(Admission, ALatePutGetsInWhenNewerStepsFillMemoryAndFlash) {
  StartWith(kFlash);
  ExpectALatePutToGetIn();
}

TEST_F(Admission, ALatePutOfManyBoxesGetsInWhenNewerStepsFillTheLedger) {
  constexpr std::uint64_t kBoxes = 8'000;
  StartWith(0);
  Flow late = NewFlow({.bytes = kBoxes * sizeof(std::uint64_t)});
  Must(late.Declare(0));
  Flow newer = NewFlow({.bytes = 4 * kKiB, .producers = 512});
  // Before the ledger is full, a step may wait for a moment and then be admitted.
  Step waiting = 1;
  ASSERT_TRUE(Eventually([&] {
    waiting = FillUp(newer, waiting);
    return BufferOf(newer, waiting).waiting_for.find("the ledger is full") != std::string::npos;
  }));

  const Slice slice = Slice::Produced(late.spec(), 0, 0);
  const auto* values = static_cast<const std::uint64_t*>(slice.Sources()[0].data);
  std::vector<Source> pieces;
  for (std::uint64_t at = 0; at < kBoxes; ++at) {
    pieces.push_back({kArray, {{at}, {1}}, DType::kUint64, &values[at]});
  }
  EXPECT_TRUE(Ok(late.writer().Put(0, pieces, {.timeout = kPatience})));
  EXPECT_TRUE(Ok(late.Consume(0)));
}

TEST_F(Admission, ARankFarBehindCatchesUpWithoutFlash) {
  StartWith(0);
  ExpectALaggingRankToCatchUp();
}

TEST_F(Admission, ARankFarBehindCatchesUpWithFlash) {
  StartWith(kFlash);
  ExpectALaggingRankToCatchUp();
}

TEST_F(Admission, NoOrderOfDeclarationsAndPutsDeadlocksWithoutFlash) {
  StartWith(0);
  ExpectAnyOrderToDrain();
}

TEST_F(Admission, NoOrderOfDeclarationsAndPutsDeadlocksWithFlash) {
  StartWith(kFlash);
  ExpectAnyOrderToDrain();
}

TEST_F(Admission, CoupledProgramsPassAThirdStreamsBacklogWithoutFlash) {
  StartWith(0);
  ExpectCoupledProgramsToPassABacklog();
}

TEST_F(Admission, CoupledProgramsPassAThirdStreamsBacklogWithFlash) {
  StartWith(kFlash);
  ExpectCoupledProgramsToPassABacklog();
}

TEST_F(Admission, AnOlderStepGetsInAfterNewerOnesHaveFilledMemory) {
  StartWith(0);
  Flow flow = NewFlow({.bytes = 12 * kMiB});
  const Step waiting = FillUp(flow, 3);
  for (Step step = 0; step < 3; ++step) {
    ASSERT_TRUE(Ok(flow.Produce(step)));
    ASSERT_TRUE(Ok(flow.Consume(step)));
  }
  EXPECT_TRUE(Ok(flow.Consume(3, waiting)));
}

TEST_F(Admission, StepsDeclaredNewestFirstGiveUpTheirRoomToOlderOnes) {
  constexpr Step kSteps = 20;
  StartWith(0);
  Flow flow = NewFlow({.bytes = 16 * kMiB});
  for (Step step = kSteps; step-- > 0;) Must(flow.Declare(step));
  for (Step step = 0; step < kSteps; ++step) {
    ASSERT_TRUE(Ok(flow.Produce(step)));
    ASSERT_TRUE(Ok(flow.Consume(step)));
  }
}

TEST_F(Admission, ABacklogLeavesRoomForALargerStepOfAnotherStream) {
  StartWith(0);
  Flow large = NewFlow({.stream = "restart", .bytes = 32 * kMiB});
  Must(large.Produce(0));
  Must(large.Consume(0));
  Flow backlog = NewFlow({.bytes = 2 * kMiB});
  FillUp(backlog);
  EXPECT_TRUE(Ok(large.Produce(1)));
  EXPECT_TRUE(Ok(large.Consume(1)));
}

TEST_F(Admission, TheLargestStepThatIsAcceptedFitsEvenWithANodeDown) {
  StartWith(0);
  FlowSpec spec{.bytes = 128 * kMiB, .producers = 3};
  while (!NewFlow(spec).Declare(0)) spec.bytes -= kMiB;
  Flow flow = NewFlow(spec);
  ASSERT_TRUE(Ok(flow.Produce(0)));
  ASSERT_TRUE(Ok(flow.Consume(0)));

  Must(cluster().Kill(1));
  AwaitNode(1, NodeState::kDead);
  ASSERT_TRUE(Ok(flow.Produce(1)));
  EXPECT_TRUE(Ok(flow.Consume(1)));
}

TEST_F(Admission, StatusNamesWhoIsHoldingTheWorkflowUp) {
  StartWith(0);
  Flow flow = NewFlow({.bytes = 8 * kMiB, .producers = 3, .consumers = 2});
  Must(flow.Put(0, 0));
  ASSERT_TRUE(WasKilled(RunRank(flow.spec(), 1, {{Verb::kAttach}, {Verb::kDie}})));
  const BufferStatus stuck = BufferOf(flow, 0);
  ASSERT_EQ(stuck.missing.size(), 2);
  EXPECT_EQ(stuck.missing[0].rank, 1);
  EXPECT_EQ(stuck.missing[0].host, GetStatus().nodes[0].host);
  EXPECT_EQ(stuck.missing[1].host, "");

  const Step waiting = FillUp(flow, 1);
  EXPECT_THAT(BufferOf(flow, waiting).waiting_for, testing::HasSubstr("unreleased step is 0"));
}

}  // namespace
}  // namespace sluice::test
