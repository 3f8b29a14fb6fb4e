// Puts and gets that need longer than their timeouts.
#include "sim/staged/backlog.h"

namespace sluice::sim {
namespace {

class LongCallsTest : public Backlog {
 protected:
  static constexpr std::uint64_t kSlowBytesPerS = 128 * kKiB;

  // A step's bytes take that long on a slow link, and its parity half as long again.
  void StartWithStepsOf(Duration duration) {
    Plan plan = PlanFor(4, 0);
    plan.policy.min_fragment_bytes = plan.policy.max_fragment_bytes = 2 * kBlockBytes;
    plan.arena_bytes = 32 * kMiB;
    plan.ledger_bytes = 64 * kMiB;
    users_.emplace(GetParam(), std::move(plan));
    user_.emplace(world(), cluster(), "user");
    values_ = duration / 1s * kSlowBytesPerS / sizeof(std::uint32_t);
    writer_ = user().OpenWriter("s");
    source_ = ValuesOf(0);
  }
  void SetSpeed(const std::string& host, std::uint64_t bytes_per_s) {
    Link link = users_->plan.link;
    link.bytes_per_s = bytes_per_s;
    world().network().SetLink(host, link);
  }
  Call<void> StartPut(User& by, const User::WriterPtr& writer, Step step,
                      Timeout timeout = kDefaultTimeout) {
    const Declaration declaration{.arrays = {{"a", DType::kUint32, {values_}}},
                                  .consumers = groups_,
                                  .queue_limit = queue_limit_};
    const client::PutCall put{step,
                              client::Schema::Of(declaration).value(),
                              {{"a", {{0}, {values_}}, DType::kUint32, source_.data()}}};
    return by.Start(timeout, &client::Session::Put, writer, put);
  }
  Status Finish(const Call<void>& call) {
    const Instant began = world().Now();
    Check(world().RunUntil([&] { return call.done(); }, 10min), "the call ends");
    took_ = world().Now() - began;
    return call.result->value();
  }

  std::vector<std::uint32_t> source_;
  std::uint32_t queue_limit_ = 0;
  Duration took_{};
};

INSTANTIATE_TEST_SUITE_P(Seeds, LongCallsTest, testing::Values(1, 2));

TEST_P(LongCallsTest, TheDefaultTimeoutSparesAPutAndAGetThatMove) {
  StartWithStepsOf(70s);
  SetSpeed("user", kSlowBytesPerS);
  ASSERT_TRUE(Ok(Finish(StartPut(user(), writer_, 0))));
  EXPECT_GT(took_, 100s);

  SetSpeed("user", kSlowBytesPerS / 4);  // From each node.
  std::vector<std::uint32_t> got(values_);
  const std::vector<Target> whole{{"a", {{0}, {values_}}, DType::kUint32, got.data()}};
  EXPECT_TRUE(
      Ok(Finish(user().Start(kDefaultTimeout, &client::Session::Get, Must(Open(0)), whole))));
  EXPECT_GT(took_, 65s);
  EXPECT_TRUE(got == source_);
}

TEST_P(LongCallsTest, ItSparesCallsBehindTheirHostsAndTheirWritersPuts) {
  StartWithStepsOf(45s);
  User neighbour(world(), cluster(), "user");
  const User::WriterPtr other = neighbour.OpenWriter("other");
  SetSpeed("user", kSlowBytesPerS);
  const Call<void> ahead = StartPut(neighbour, other, 0);
  world().RunFor(1s);
  const std::array calls{StartPut(user(), writer_, 0), StartPut(user(), writer_, 1),
                         user().Start(kDefaultTimeout, &client::Session::EndWriter, writer_,
                                      core::Attachment::kClosed)};
  EXPECT_TRUE(Ok(Finish(ahead)));
  for (const Call<void>& call : calls) EXPECT_TRUE(Ok(Finish(call)));
}

TEST_P(LongCallsTest, ACallersOwnMinuteEndsAPutThatMoves) {
  StartWithStepsOf(70s);
  SetSpeed("user", kSlowBytesPerS);
  EXPECT_TRUE(FailsWith(Finish(StartPut(user(), writer_, 0, 1min)), Code::kUnavailable));
  EXPECT_LT(took_, 62s);
}

TEST_P(LongCallsTest, ARepeatGoesOnFromWhereItsPutWasCutOff) {
  StartWithStepsOf(8s);
  SetSpeed("user", kSlowBytesPerS);
  int repeats = 0;
  while (!Finish(StartPut(user(), writer_, 0, 3s))) ASSERT_LT(++repeats, 8);
  EXPECT_GE(repeats, 2);
  SetSpeed("user", users_->plan.link.bytes_per_s);
  EXPECT_TRUE(Ok(Read(0)));
  for (const NodeId node : All()) {
    CutPower({node});
    EXPECT_TRUE(Ok(Read(0)));
    PowerUp();
    world().RunFor(10s);
  }
  EXPECT_TRUE(Ok(Finish(StartPut(user(), writer_, 0)))) << "its digest is that of its bytes";
}

TEST_P(LongCallsTest, ARepeatWithOtherBytesKeepsNothing) {
  StartWithStepsOf(8s);
  SetSpeed("user", kSlowBytesPerS);
  ++source_[5000];
  ASSERT_FALSE(Finish(StartPut(user(), writer_, 0, 6s)));
  --source_[5000];
  EXPECT_TRUE(Ok(Finish(StartPut(user(), writer_, 0))));
  EXPECT_TRUE(Ok(Read(0)));
}

TEST_P(LongCallsTest, ARepeatDoesNotCountOnANodeThatHasLostItsFragments) {
  StartWithStepsOf(8s);
  SetSpeed("user", kSlowBytesPerS);
  ASSERT_FALSE(Finish(StartPut(user(), writer_, 0, 6s)));
  Reboot({1});
  world().RunFor(5s);
  EXPECT_TRUE(Ok(Finish(StartPut(user(), writer_, 0))));
  CutPower({2});
  EXPECT_TRUE(Ok(Read(0)));
}

TEST_P(LongCallsTest, AMinuteOfSilenceEndsAPut) {
  StartWithStepsOf(70s);
  SetSpeed("user", kSlowBytesPerS);
  const Call<void> put = StartPut(user(), writer_, 0);
  world().RunFor(80s);
  world().network().Isolate("user");
  EXPECT_TRUE(FailsWith(Finish(put), Code::kUnavailable));
  EXPECT_GT(took_, 55s);
  EXPECT_LT(took_, 62s);
}

TEST_P(LongCallsTest, BackpressureEndsAPutWhileItsHostsOthersMove) {
  StartWithStepsOf(70s);
  queue_limit_ = 1;
  Must(Finish(StartPut(user(), writer_, 0)));
  const User::WriterPtr other = user().OpenWriter("other");
  SetSpeed("user", kSlowBytesPerS);
  const Call<void> held = StartPut(user(), writer_, 1);
  const Call<void> moving = StartPut(user(), other, 0);
  // Behind seconds of queue, its gateway may seem silent just then.
  const Status ended = Finish(held);
  EXPECT_TRUE(FailsWith(ended, Code::kBackpressure) || FailsWith(ended, Code::kUnavailable));
  EXPECT_GT(took_, 59s);
  EXPECT_LT(took_, 62s);
  EXPECT_TRUE(Ok(Finish(moving)));
  EXPECT_TRUE(FailsWith(Finish(StartPut(user(), writer_, 1)), Code::kBackpressure));
  EXPECT_LT(took_, 62s);
}

}  // namespace
}  // namespace sluice::sim
