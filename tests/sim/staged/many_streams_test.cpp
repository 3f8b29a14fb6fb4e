// One client writes several streams and waits for any of them, while nodes fail. Each seed draws
// the order of its calls. Every consumer must get each step once, in order and whole.
#include <gmock/gmock.h>

#include "sim/staged/user.h"

namespace sluice::sim {
namespace {

class ManyStreamsTest : public testing::TestWithParam<std::uint64_t> {
 protected:
  // Who reads a stream, once it has a backlog.
  enum class Readers : std::uint8_t { kDeclared, kGrowing, kSubscribed };
  struct Member {
    std::string stream;
    Declaration declaration;
    std::vector<User::WriterPtr> ranks;  // The second has no lease.
    Step next = 0;
  };
  using Session = client::Session;

  void Begin(Readers readers) {
    const std::string stream = fmt::format("s{}", members_.size());
    Member& member = members_.emplace_back(Member{
        stream,
        {.arrays = {{.name = "a", .dtype = DType::kUint32, .shape = {2}, .fill = FillValue(0U)}},
         .participants = 2,
         .consumers = {{"g", 1}},
         .fill_timeout = 1h},
        {test::Must(Insist(&Session::OpenWriter, stream, 0, {})),
         test::Must(Insist(&Session::OpenWithoutLease, stream, 1, {}))}});
    if (readers == Readers::kSubscribed) member.declaration.consumers.clear();
    for (auto backlog = rng().Between(2, 4); backlog > 0; --backlog) PutStep(member);
    if (readers == Readers::kSubscribed) {
      EXPECT_TRUE(test::FailsWith(Insist(&Session::Subscribe, stream, "monitor", {.max_lag = 1}),
                                  Code::kConflict));
      test::Must(Insist(&Session::Subscribe, stream, "g", {}));
    }
    const Rank consumers = readers == Readers::kGrowing ? 3 : 1;
    for (ConsumerGroup& group : member.declaration.consumers) group.ranks = consumers;
    PutStep(member);
    for (Rank rank = 0; rank < consumers; ++rank) {
      readers_.emplace_back(User::OpenReader(stream))->consumer.rank = rank;
      if (readers == Readers::kGrowing) readers_.back()->ranks = consumers;
      read_.emplace_back(&member, 0);
    }
  }

  // Each rank seals whatever has become of its non-blocking put, and repeats that only if told to.
  void PutStep(Member& member) {
    const client::PutCall seal{member.next++, client::Schema::Of(member.declaration).value()};
    for (const User::WriterPtr& writer : member.ranks) {
      const std::uint32_t value = ValueOf(seal.step, writer->participant);
      client::PutCall put = seal;
      put.pieces = {{"a", {{writer->participant}, {1}}, DType::kUint32, &value}};
      put.seal = false;
      put.notice = std::make_shared<client::UnsavedPuts::Notice>();
      Call<void> started = user_.Start(1s, &Session::Put, writer, put);
      users_.Pass(rng().Percent(50) ? rng().Between(0us, 500us) : 100ms);
      started.operation.reset();
      if (const Status sealed = Insist(&Session::Put, writer, seal); !sealed) {
        EXPECT_TRUE(test::FailsWith(sealed, Code::kCancelled));
        EXPECT_FALSE(started.done() && started.result->value());
        put.notice.reset();
        test::Must(Insist(&Session::Put, writer, put));
        test::Must(Insist(&Session::Put, writer, seal));
      }
    }
  }

  void ReadAny() {
    const std::size_t place = test::Must(Insist(&Session::AwaitAny, readers_));
    const User::StepPtr open = test::Must(Insist(&Session::Open, readers_[place], std::nullopt));
    const Step step = read_[place].second++;
    EXPECT_EQ(open->pin.step, step);
    std::array<std::uint32_t, 2> values{};
    const std::vector<Target> whole{{"a", {{0}, {2}}, DType::kUint32, values.data()}};
    test::Must(Insist(&Session::Get, open, whole));
    EXPECT_THAT(values, testing::ElementsAre(ValueOf(step, 0), ValueOf(step, 1)));
    test::Must(Insist<void, User::StepPtr>(&Session::Release, open));
  }
  [[nodiscard]] bool IsAnyOwed() const {
    return std::ranges::any_of(read_, [](const auto& of) { return of.second < of.first->next; });
  }

  template <class T, class... Parameters, class Part>
  Result<T> Insist(Session::Steps<T> (Part::*method)(client::Tries&, Parameters...),
                   const std::type_identity_t<Parameters>&... arguments) {
    for (int left = 1000;; --left) {
      const Call<T> call = user_.Start(rng().OneOf<Timeout>({200ms, 5s}), method, arguments...);
      if (!has_fault_ && rng().Percent(5)) StartFault();
      Result<T> result = user_.Wait(call);
      if (result || !IsRetryable(result.error().code) || left == 0) return result;
    }
  }

  Rng& rng() { return users_.world.rng(); }

  Users users_{GetParam(), PlanFor(4, 0)};
  User user_ = users_.Connect("coupler");
  std::deque<Member> members_;
  std::vector<User::ReaderPtr> readers_;

 private:
  static std::uint32_t ValueOf(Step step, Rank rank) { return 1 + 2 * step + rank; }

  void StartFault() {
    World& world = users_.world;
    users_.Pass(rng().Between(0us, 500us));
    Machine& victim = users_.cluster.machines()[rng().Below(users_.plan.nodes)];
    const std::uint64_t kind = rng().Below(3);
    if (kind == 0) users_.cluster.Kill(victim);
    if (kind == 1) victim.process->Pause();
    if (kind == 2) world.network().Isolate(victim.address);
    has_fault_ = true;
    world.After(rng().Between(10ms, 8s), [this, kind, &victim] {
      if (kind == 1) victim.process->Resume();
      users_.cluster.Start(victim);
      users_.world.network().Heal();
      has_fault_ = false;
    });
  }

  std::vector<std::pair<const Member*, Step>> read_;  // How far each of `readers_` has.
  bool has_fault_ = false;
};

TEST_P(ManyStreamsTest, ArriveWhole) {
  for (const Readers readers : {Readers::kDeclared, Readers::kGrowing, Readers::kSubscribed})
    Begin(readers);
  for (int turn = 0; turn < 30; ++turn) {
    IsAnyOwed() && rng().Percent(60) ? ReadAny() : PutStep(members_[rng().Below(members_.size())]);
  }
  for (const Member& member : members_)
    test::Must(Insist(&Session::Administer, member.stream, wire::CloseStream{}));
  while (IsAnyOwed()) ReadAny();
  EXPECT_TRUE(test::FailsWith(Insist(&Session::AwaitAny, readers_), Code::kEndOfStream));
}

INSTANTIATE_TEST_SUITE_P(Seeds, ManyStreamsTest, testing::Range<std::uint64_t>(1, 41));

}  // namespace
}  // namespace sluice::sim
