// Puts and gets that need longer than their timeouts.
#include "sim/staged/backlog.h"

namespace sluice::sim {
namespace {

class LongCallsTest : public Backlog {
 protected:
  static constexpr std::uint64_t kSlowBytesPerS = 128 * kKiB;

  // A step's bytes take that long on a slow link, and its parity half as long again.
  void StartWithStepsOf(Duration duration, std::uint64_t node_bytes = 16 * kMiB,
                        std::uint32_t fragment_bytes = 2 * kBlockBytes) {
    Plan plan = PlanFor(4, 0);
    plan.policy.min_fragment_bytes = plan.policy.max_fragment_bytes = fragment_bytes;
    plan.arena_bytes = node_bytes;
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
    Declaration declaration{.arrays = {{"a", DType::kUint32, {values_}}},
                            .consumers = groups_,
                            .queue_limit = queue_limit_};
    declaration.fill_timeout = fill_timeout_;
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
  // Some of what may happen between a put of the step and its repeat.
  void Disturb(Step step) {
    Rng& rng = world().rng();
    if (rng.Below(2) == 0) ++source_[rng.Below(values_)];
    switch (rng.Below(6)) {
      case 0:
        user().Administer("s", wire::Rewind{step});
        writer_ = user().OpenWriter("s");
        break;
      case 1:
        Reboot({static_cast<NodeId>(rng.Below(4))});
        world().RunFor(5s);
        break;
      case 2:
        user().Pause();
        world().RunFor(70s);
        user().Resume();
        break;
      case 3:  // After the fill timeout the nodes drop what it stored, and it does not know.
        world().RunFor(rng.Between(1s, 29s));
        break;
      default:
        break;
    }
  }

  std::vector<std::uint32_t> source_;
  Timeout fill_timeout_ = Declaration().fill_timeout;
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
  // Two windows of two steps reserve 47 MiB, which three nodes of 16 MiB cannot promise.
  StartWithStepsOf(45s, 32 * kMiB);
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

TEST_P(LongCallsTest, APutWhoseFragmentsTakeMinutesIsNotTakenForAbandoned) {
  StartWithStepsOf(12s, 16 * kMiB, 256 * kKiB);
  Link link = users_->plan.link;
  link.bytes_per_s = 8 * kKiB;
  link.window_bytes = kKiB;
  world().network().SetLink("user", link);
  EXPECT_TRUE(Ok(Finish(StartPut(user(), writer_, 0))));
  EXPECT_LT(took_, 400s) << "it was sent twice";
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

TEST_P(LongCallsTest, ARepeatDoesNotCountOnFragmentsThatTheNodesHaveDropped) {
  StartWithStepsOf(8s);
  fill_timeout_ = 2s;
  SetSpeed("user", kSlowBytesPerS);
  ASSERT_FALSE(Finish(StartPut(user(), writer_, 0, 6s)));
  const auto fenced = [&] { return !StateOf(0).steps.begin()->second.fences.puts.empty(); };
  ASSERT_TRUE(world().RunUntil(fenced, 20s));
  world().RunFor(3s);
  EXPECT_TRUE(Ok(Finish(StartPut(user(), writer_, 0))));
  EXPECT_TRUE(Ok(Read(0)));
}

TEST_P(LongCallsTest, ARepeatCommitsItsOwnBytesWhateverHappenedSinceTheLastTry) {
  StartWithStepsOf(6s);
  fill_timeout_ = 2s;
  Rng& rng = world().rng();
  for (Step step = 0; step < 4; ++step) {
    const bool packs = rng.Below(2) == 0;
    user().session().SetPacking(packs ? transfer::Packing::kAlways : transfer::Packing::kForSpeed);
    const std::uint32_t mask = rng.Below(2) == 0 ? 0xFFFFF : ~0U;
    std::ranges::generate(source_, [&] { return rng.Below(1ULL << 32U) & mask; });
    SetSpeed("user", kSlowBytesPerS);
    Status put = Finish(StartPut(user(), writer_, step, 1s));
    ASSERT_FALSE(put);
    for (int repeat = 0; repeat < 2; ++repeat) {
      Disturb(step);
      // The first repeat is too short to commit, so the bytes may change after it too.
      put = Finish(StartPut(user(), writer_, step, repeat == 0 ? 100ms : kDefaultTimeout));
    }
    ASSERT_TRUE(Ok(put));
    SetSpeed("user", users_->plan.link.bytes_per_s);
    CutPower({static_cast<NodeId>(rng.Below(4))});
    std::vector<std::uint32_t> got(values_);
    const std::vector<Target> whole{{"a", {{0}, {values_}}, DType::kUint32, got.data()}};
    const User::StepPtr open = Must(Open(step));
    ASSERT_TRUE(Ok(Finish(user().Start(kDefaultTimeout, &client::Session::Get, open, whole))));
    ASSERT_TRUE(got == source_);
    user().session().Abandon(*open);
    PowerUp();
    world().RunFor(10s);
    ASSERT_TRUE(Ok(Finish(StartPut(user(), writer_, step)))) << "its digest is that of its bytes";
  }
}

TEST_P(LongCallsTest, AMinuteOfSilenceEndsAllOfAHostsPuts) {
  StartWithStepsOf(20s);
  std::list<User> ranks;
  std::vector<User::WriterPtr> writers;
  for (int rank = 0; rank < 4; ++rank) {
    writers.push_back(
        ranks.emplace_back(world(), cluster(), "user").OpenWriter(std::to_string(rank)));
  }
  SetSpeed("user", kSlowBytesPerS);
  std::vector<Call<void>> puts;
  for (User& rank : ranks) puts.push_back(StartPut(rank, writers[puts.size()], 0));
  world().RunFor(15s);
  CutPower(All());
  const Instant died = world().Now();
  for (const Call<void>& put : puts) EXPECT_TRUE(FailsWith(Finish(put), Code::kUnavailable));
  EXPECT_LT((world().Now() - died) / 1s, 75);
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
  const Status ended = Finish(held);
  EXPECT_GT(took_, 59s);
  EXPECT_LT(took_, 62s);
  EXPECT_TRUE(Ok(Finish(moving)));
  EXPECT_TRUE(FailsWith(Finish(StartPut(user(), writer_, 1)), Code::kBackpressure));
  EXPECT_LT(took_, 62s);
  EXPECT_TRUE(FailsWith(ended, Code::kBackpressure));
}

// As when another process fills the host's queue. A new connection would take too long.
TEST_P(LongCallsTest, BackpressureEndsAShortPutWhoseLinkHasJustFilled) {
  StartWithStepsOf(1s);
  queue_limit_ = 1;
  Must(Finish(StartPut(user(), writer_, 0)));
  world().RunFor(10s);
  Link queued = users_->plan.link;
  queued.latency = 350ms;
  world().network().SetLink("user", queued);
  EXPECT_TRUE(FailsWith(Finish(StartPut(user(), writer_, 1, 1s)), Code::kBackpressure));
}

// The gateway is so late that the client leaves it, just before its answer comes.
TEST_P(LongCallsTest, BackpressureEndsAShortPutThatHasLeftItsGateway) {
  StartWithStepsOf(1s);
  queue_limit_ = 1;
  Must(Finish(StartPut(user(), writer_, 0)));
  world().RunFor(10s);
  Must(Finish(StartPut(user(), user().OpenWriter("other"), 0)));  // It connects to the witness.
  FakeLoop& gateway = *user().Gateway().loops.front();
  Link queued = users_->plan.link;
  queued.latency = 300ms;
  world().network().SetLink("user", queued);
  const Call<void> held = StartPut(user(), writer_, 1, 1s);
  gateway.Pause();
  world().RunFor(1s);
  gateway.Resume();
  EXPECT_TRUE(FailsWith(Finish(held), Code::kBackpressure));
}

TEST_P(LongCallsTest, APatientPutIsToldWhyItWaitsOnlyIfThatLasts) {
  StartWithStepsOf(1s);
  queue_limit_ = 1;
  Must(Finish(StartPut(user(), writer_, 0)));
  const std::string gateway = user().Gateway().address;
  const auto unanswered = [&] {
    return world().network().Messages("user", gateway, kControlPort) -
           world().network().Messages(gateway, "user", kControlPort);
  };
  const std::uint64_t before = unanswered();
  const Call<void> held = StartPut(user(), writer_, 1);
  world().RunFor(20ms);
  const auto told = [&] { return unanswered() == before; };
  EXPECT_FALSE(world().RunUntil(told, 70ms));
  EXPECT_TRUE(world().RunUntil(told, 200ms));
  EXPECT_FALSE(held.done());
}

}  // namespace
}  // namespace sluice::sim
