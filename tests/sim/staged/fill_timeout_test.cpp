// Under the same faults, a dead rank is reported on time, and a live one is not reported.
#include <gtest/gtest.h>

#include <deque>

#include "base/periods.h"
#include "sim/staged/user.h"

namespace sluice::sim {
namespace {

using client::Session;
using test::FailsWith;
using test::Must;

constexpr Timeout kFill = 8s;
constexpr Duration kSlack = 1s;
constexpr Duration kAfterAnElection = 3s;  // With the election itself.
constexpr std::uint64_t kLevels = 200;
constexpr std::uint64_t kLevelBytes = 64 * kKiB;

enum class Fault : std::uint8_t {
  kNone,
  kLeaderDies,
  kLeaderIsPaused,
  kLeaderIsCutOff,
  kEveryLeaderRestarts,
  kOtherNodeDies,  // Its fragments are rebuilt 5 s later.
  kGatewayIsPaused,
};

Declaration StepOf(std::uint32_t participants, std::uint32_t queue_limit = 0) {
  return {.arrays = {{"a", DType::kUint8, {kLevelBytes + kLevels}}},
          .participants = participants,
          .consumers = {{"g", 1}},
          .fill_timeout = kFill,
          .queue_limit = queue_limit};
}

class Ranks : public testing::Test {
 protected:
  Call<void> StartPut(User& user, const User::WriterPtr& writer, Step step,
                      const Declaration& declaration, bool seal = true, const Box& box = {}) {
    client::PutCall put{step, client::Schema::Of(declaration).value(), {}, seal};
    if (!box.count.empty()) put.pieces = {{.array = "a", .box = box, .data = bytes_.data()}};
    return user.Start(kForever, &Session::Put, writer, put);
  }
  void Put(User& user, const User::WriterPtr& writer, Step step, const Declaration& declaration,
           bool seal = true, const Box& box = {}) {
    Must(user.Wait(StartPut(user, writer, step, declaration, seal, box)));
  }
  Call<User::StepPtr> StartNext() { return consumer_.StartOpen(reader_, {}, kForever); }
  // The writer's second put waits until its first step is released.
  Call<void> HoldUp(User& user, const User::WriterPtr& writer) {
    Put(user, writer, 0, StepOf(1, 1));
    return StartPut(user, writer, 1, StepOf(1, 1));
  }

  const Bytes bytes_{kLevelBytes};
  Users users_{1, PlanFor(6, 0), 3s};
  User prompt_ = users_.Connect("prompt");
  User late_ = users_.Connect("late");
  User consumer_ = users_.Connect("consumer");
  User::WriterPtr prompt_writer_ = prompt_.OpenWriter("s", 0);
  User::ReaderPtr reader_ = User::OpenReader("s");
};

class FillTimeout : public Ranks, public testing::WithParamInterface<std::tuple<Fault, int>> {
 protected:
  static Fault fault() { return std::get<0>(GetParam()); }
  static Duration fault_at() { return 1ms * std::get<1>(GetParam()); }

  void Begin() {
    gateway_ = &late_.Gateway();
    Put(prompt_, prompt_writer_, 0, StepOf(2), false, {{0}, {kLevelBytes}});
    began_ = users_.world.Now();
    next_ = StartNext();
  }
  [[nodiscard]] Duration Elapsed() { return users_.world.Now() - began_; }
  // Runs until the reader has an answer, or for `limit` since the step began.
  void Run(
      Duration limit, const std::function<void()>& meanwhile = [] {}) {
    while (!next_.done() && Elapsed() < limit) {
      if (Elapsed() >= next_fault_at_) Strike();
      meanwhile();
      users_.Pass(100ms);
    }
  }
  void RunWhileRankZeroPuts() {
    Call<void> put;
    std::uint64_t level = kLevelBytes;
    Run(2 * kFill, [&] {
      if (put.operation && !put.done()) return;
      put = StartPut(prompt_, prompt_writer_, 0, StepOf(2), false, {{level++}, {1}});
    });
  }
  void ExpectReportedOnTime(const char* words) {
    ASSERT_TRUE(next_.done());
    EXPECT_TRUE(FailsWith(next_.result->value(), Code::kIncomplete, words));
    EXPECT_GE(Elapsed(), kFill - kLongestLeaseGap);
    const bool elects = fault() != Fault::kNone && fault() != Fault::kOtherNodeDies;
    const Duration after_election = elects ? last_fault_at_ + kAfterAnElection : Duration();
    EXPECT_LE(Elapsed(), std::max(kFill + kSlack, after_election));
  }
  void ExpectRead() {
    Run(Elapsed() + kFill);
    ASSERT_TRUE(next_.done());
    EXPECT_TRUE(test::Ok(next_.result->value()));
  }

  Call<User::StepPtr> next_;

 private:
  void Strike() {
    last_fault_at_ = Elapsed();
    next_fault_at_ = Duration::max();
    auto& machines = users_.cluster.machines();
    const auto leads = [](const Machine& machine) { return machine.node->Leading(); };
    Machine& leader = *std::ranges::find_if(machines, leads);
    switch (fault()) {
      case Fault::kNone:
        return;
      case Fault::kLeaderDies:
        return users_.cluster.Kill(leader);
      case Fault::kLeaderIsPaused:
        return leader.process->Pause();
      case Fault::kLeaderIsCutOff:
        return users_.world.network().Isolate(leader.address);
      case Fault::kEveryLeaderRestarts:
        next_fault_at_ = last_fault_at_ + 4s;
        users_.cluster.Kill(leader);
        return users_.cluster.Start(leader);
      case Fault::kOtherNodeDies:
        return users_.cluster.Kill(*std::ranges::find_if_not(machines, leads));
      case Fault::kGatewayIsPaused:
        return gateway_->process->Pause();
    }
  }

  Machine* gateway_ = nullptr;
  Instant began_;
  Duration last_fault_at_{};
  Duration next_fault_at_ = fault_at();
};

TEST_P(FillTimeout, ReportsARankThatNeverCame) {
  Begin();
  Run(3 * kFill);
  ExpectReportedOnTime("1 did not seal");
}

TEST_P(FillTimeout, ReportsADeadRankWhileAnotherGoesOnPutting) {
  const User::WriterPtr writer = late_.OpenWriter("s", 1);
  Begin();
  late_.Pause();
  RunWhileRankZeroPuts();
  ExpectReportedOnTime("rank 1 (on 'late') went silent");
}

TEST_P(FillTimeout, ReportsAScriptThatStopsWhileAnotherRankGoesOnPutting) {
  Put(late_, late_.OpenWithoutLease("s", 1), 0, StepOf(2), false,
      {{kLevelBytes + kLevels - 1}, {1}});
  Begin();
  RunWhileRankZeroPuts();
  ExpectReportedOnTime("rank 1 went silent");
}

TEST_P(FillTimeout, ReportsARankThatHasClosedWhileAnotherGoesOnPutting) {
  late_.Close(late_.OpenWriter("s", 1));
  Begin();
  RunWhileRankZeroPuts();
  ExpectReportedOnTime("rank 1 (on 'late') went silent");
}

TEST_P(FillTimeout, SparesARankThatIsNearlyLate) {
  const User::WriterPtr writer = late_.OpenWriter("s", 1);
  Begin();
  Run(kFill - 500ms);
  const Call<void> last = StartPut(late_, writer, 0, StepOf(2));
  const Call<void> first = StartPut(prompt_, prompt_writer_, 0, StepOf(2));
  ExpectRead();
}

TEST_P(FillTimeout, SparesARankThatIsHeldUpInAnotherStreamAndThenComputes) {
  const User::WriterPtr writer = late_.OpenWriter("s", 1);
  const Call<void> held = HoldUp(late_, late_.OpenWriter("other"));
  Put(prompt_, prompt_writer_, 0, StepOf(2), false);
  users_.Pass(kFill - 1s);
  Begin();
  Put(prompt_, prompt_writer_, 0, StepOf(2));
  Run(2 * kFill);
  const Call<void> freed = consumer_.Start(kForever, &Session::Administer, "other", wire::Abort{0});
  Run(3 * kFill - 1s);
  ASSERT_TRUE(held.done());
  const Call<void> last = StartPut(late_, writer, 0, StepOf(2));
  ExpectRead();
}

INSTANTIATE_TEST_SUITE_P(
    Under, FillTimeout,
    testing::Combine(testing::Values(Fault::kNone, Fault::kLeaderDies, Fault::kLeaderIsPaused,
                                     Fault::kLeaderIsCutOff, Fault::kEveryLeaderRestarts,
                                     Fault::kOtherNodeDies, Fault::kGatewayIsPaused),
                     testing::Values(2'000, 7'300)));

TEST_F(Ranks, ThatAreHeldUpNowAndThenAreLateByTheirFreeTime) {
  const User::WriterPtr stopped = late_.OpenWriter("s", 1);
  const User::WriterPtr busy = late_.OpenWriter("other");
  Put(late_, busy, 0, StepOf(1, 1));
  Put(prompt_, prompt_writer_, 0, StepOf(2));
  const Call<User::StepPtr> next = StartNext();
  Duration free{};
  for (Step step = 1; !next.done() && free < 2 * kFill; ++step, free += 500ms) {
    const Call<void> held = StartPut(late_, busy, step, StepOf(1, 1));
    users_.Pass(500ms);
    consumer_.Administer("other", wire::Abort{step - 1});
    users_.Pass(500ms);
  }
  EXPECT_GE(free, kFill);
  EXPECT_LE(free, kFill + kSlack);
}

TEST_F(Ranks, ThatHangAreReportedThoughTheirStepHoldsTheOthersUp) {
  const User::WriterPtr hung = late_.OpenWriter("s", 1);
  Put(prompt_, prompt_writer_, 0, StepOf(2, 1));
  const Call<void> ahead = StartPut(prompt_, prompt_writer_, 1, StepOf(2, 1));
  const Call<void> beside = HoldUp(prompt_, prompt_.OpenWriter("other"));
  EXPECT_TRUE(FailsWith(consumer_.Wait(consumer_.StartOpen(reader_, 0, kFill + 1s)),
                        Code::kIncomplete, "rank 1"));
}

TEST_F(Ranks, ThatArePutInTurnAreNotLate) {
  constexpr Rank kRanks = 5;
  const Call<User::StepPtr> next = StartNext();
  for (Rank rank = 0; rank < kRanks; ++rank) {
    users_.Pass(kFill / 2);
    Put(prompt_, prompt_.OpenWriter("s", rank), 0, StepOf(kRanks), true, {{rank}, {1}});
  }
  EXPECT_TRUE(test::Ok(consumer_.Wait(next)));
}

TEST_F(Ranks, ThatWereLateHaveTheirWholeTimeAgainOnceTheyPut) {
  const User::WriterPtr writer = late_.OpenWithoutLease("s", 1);
  std::uint64_t level = 0;
  for (int turn = 0; turn < 2; ++turn) {
    Put(late_, writer, 0, StepOf(2), false, {{level++}, {1}});
    const Instant began = users_.world.Now();
    const auto next = consumer_.StartOpen(User::OpenReader("s"));
    for (; !next.done(); users_.Pass(250ms)) {
      Put(prompt_, prompt_writer_, 0, StepOf(2), false, {{level++}, {1}});
    }
    EXPECT_TRUE(FailsWith(next.result->value(), Code::kIncomplete, "rank 1 went silent"));
    EXPECT_GE(users_.world.Now() - began, kFill);
  }
}

TEST_F(Ranks, ThatCatchUpAreNotLateForTheStepsAhead) {
  constexpr Step kAhead = 6;
  const User::WriterPtr writer = late_.OpenWriter("s", 1);
  for (Step step = 0; step < kAhead; ++step) Put(prompt_, prompt_writer_, step, StepOf(2));
  const Call<User::StepPtr> last = consumer_.StartOpen(reader_, kAhead - 1, kForever);
  for (Step step = 0; step < kAhead; ++step) {
    users_.Pass(kFill / 2);
    Put(late_, writer, step, StepOf(2));
  }
  EXPECT_TRUE(test::Ok(consumer_.Wait(last)));
}

// Nothing is committed meanwhile, so only the nodes' heartbeats can tell the leader.
TEST_F(Ranks, AreNotLateWhileAnothersBytesArrive) {
  Declaration declaration = StepOf(2);
  declaration.fill_timeout = 1s;
  Link slow = users_.plan.link;
  slow.bytes_per_s = 25 * kKiB;
  users_.world.network().SetLink(prompt_.host(), slow);
  const Call<User::StepPtr> next = StartNext();
  const Instant began = users_.world.Now();
  Put(prompt_, prompt_writer_, 0, declaration, true, {{0}, {kLevelBytes}});
  ASSERT_GT(users_.world.Now() - began, 2 * declaration.fill_timeout);
  EXPECT_FALSE(next.done());
  EXPECT_TRUE(FailsWith(consumer_.Wait(next), Code::kIncomplete, "rank 1"));
}

// The step may be what the other stream waits for.
TEST_F(Ranks, ThatPassedOverAStepAreLateThoughHeldUpInAnotherStream) {
  const User::WriterPtr writer = late_.OpenWriter("s", 1);
  Put(prompt_, prompt_writer_, 0, StepOf(2));
  Put(late_, writer, 1, StepOf(2));
  const Call<void> held = HoldUp(late_, late_.OpenWriter("other"));
  EXPECT_TRUE(FailsWith(consumer_.Wait(StartNext()), Code::kIncomplete, "rank 1"));
}

TEST_F(Ranks, ThatReturnToWaitForRoomAreNotLate) {
  const Call<void> held = HoldUp(prompt_, prompt_writer_);
  users_.Pass(1s);
  prompt_.Pause();
  ASSERT_TRUE(FailsWith(consumer_.Wait(consumer_.StartOpen(reader_, 1)), Code::kIncomplete));
  prompt_.Resume();
  users_.Pass(2s);
  EXPECT_TRUE(FailsWith(consumer_.Wait(consumer_.StartOpen(reader_, 1, 2 * kFill)), Code::kNotYet,
                        "waiting for room"));
}

TEST_F(Ranks, AreReportedAgainThoughTheReaderChangesItsGateway) {
  Put(prompt_, prompt_writer_, 0, StepOf(2));
  ASSERT_TRUE(FailsWith(consumer_.Wait(StartNext()), Code::kIncomplete));
  const Call<User::StepPtr> again = StartNext();
  for (Duration waited{}; waited < kFill + kSlack; waited += 3s) {
    users_.Pass(3s);
    users_.world.network().Reset(consumer_.host());
  }
  EXPECT_TRUE(again.done());
}

// Whenever the late rank seals, a consumer that was told `incomplete` has not begun to read.
TEST_F(Ranks, ThatSealAsTheirReaderIsToldDoNotKeepItFromGivingUp) {
  Declaration declaration = StepOf(2);
  declaration.consumers[0].ranks = 2;
  declaration.fill_timeout = 100ms;
  int gave_up = 0;
  for (Step step = 0; step < 40; ++step) {
    Put(prompt_, prompt_writer_, step, declaration);
    users_.Pass(2s);
    const Call<void> seal =
        late_.Start(kForever, &Session::Administer, "s", wire::Commit{step, 1, true});
    users_.Pass(20us * step);
    const Call<User::StepPtr> open = consumer_.StartOpen(reader_, step);
    Must(late_.Wait(seal));
    gave_up += consumer_.Wait(open) ? 0 : 1;
    const auto release =
        consumer_.Start<void, User::ReaderPtr, Step>(kForever, &Session::Release, reader_, step);
    ASSERT_TRUE(test::Ok(consumer_.Wait(release))) << step;
  }
  EXPECT_GT(gave_up, 0);
}

// Each look of the rewind is out of date by the time that its command is applied.
TEST_F(Ranks, ThatNeverPauseAreStillRewound) {
  std::deque<std::pair<User::WriterPtr, Call<void>>> busy;
  for (Rank rank = 1; rank <= 16; ++rank)
    busy.emplace_back(late_.OpenWriter("s", rank), Call<void>());
  std::uint64_t level = 0;
  const auto keep_putting = [&] {
    for (auto& [writer, put] : busy) {
      if (put.operation && !put.done()) continue;
      put = StartPut(late_, writer, 0, StepOf(17), false, {{level++ % kLevelBytes}, {1}});
    }
    return false;
  };
  ASSERT_FALSE(users_.world.RunUntil(keep_putting, 20ms));
  const Call<void> rewind = prompt_.Start(kForever, &Session::Administer, "s", wire::Rewind{0});
  ASSERT_TRUE(users_.world.RunUntil([&] { return keep_putting() || rewind.done(); }, 100ms));
  EXPECT_TRUE(test::Ok(rewind.result->value()));
}

}  // namespace
}  // namespace sluice::sim
