// The short cuts of a small step: early pins, guessed generations and enclosed puts.
#include "sim/staged/coupling.h"
#include "store/store.h"

namespace sluice::sim {
namespace {

using test::FailsWith;
using test::Must;

class SmallSteps : public testing::TestWithParam<int> {
 protected:
  static constexpr Step kNext = 4;

  SmallSteps() {
    for (Step step = 0; step < kNext; ++step) {
      b_.user().Release(Coupling::HandOver(a_, b_, step));
      a_.user().Release(Coupling::HandOver(b_, a_, step));
    }
    PassHops(10);
  }

  void PassHops(int hops) { coupling_.users.Pass(hops * Coupling::kHop); }
  Machine& Leader() {
    return *std::ranges::find_if(cluster_.machines(), [](const Machine& machine) {
      return machine.node && machine.node->Leading();
    });
  }
  const core::State& state() { return Leader().node->ledger().state(); }
  bool HoldsFragments() {
    return std::ranges::any_of(cluster_.machines(), [](const Machine& machine) {
      return machine.node && !machine.node->store().Generations().empty();
    });
  }
  bool Empties() {
    return coupling_.users.world.RunUntil([&] { return !HoldsFragments(); }, 10s);
  }
  static void Read(CoupledRank& rank, Step step) {
    const User::StepPtr opened = Must(rank.user().Wait(rank.StartOpen(step)));
    rank.ExpectValues(opened);
    rank.user().Release(opened);
  }

  Coupling coupling_{5};
  Cluster& cluster_ = coupling_.users.cluster;
  CoupledRank& a_ = coupling_.a;
  CoupledRank& b_ = coupling_.b;
};

// The parameter is the head start, in hops, of whatever races with the put.
INSTANTIATE_TEST_SUITE_P(HeadStarts, SmallSteps, testing::Values(0, 2, 7, 9));

TEST_P(SmallSteps, OfTwoStreamsMayGuessAlike) {
  const auto first = b_.StartPut(kNext);
  PassHops(GetParam());
  Must(a_.user().Wait(a_.StartPut(kNext + 1)));
  Must(b_.user().Wait(first));
  Read(a_, kNext);
  Read(b_, kNext + 1);
  EXPECT_TRUE(Empties());
}

TEST_P(SmallSteps, StillConflictWithAnotherDeclaration) {
  Declaration other = a_.declaration();
  other.arrays.front().units = "K";
  const wire::Declare declare{kNext, {{client::Schema::Of(other).value()->digest(), other}}};
  const std::string stream = "a";
  const auto declaring =
      b_.user().Start(User::kPatience, &client::Session::Administer, stream, declare);
  PassHops(GetParam());
  const Status put = a_.user().Wait(a_.StartPut(kNext));
  const Status declared = b_.user().Wait(declaring);
  EXPECT_TRUE(FailsWith(declared ? put : declared, Code::kConflict));
}

TEST_P(SmallSteps, LeaveNothingBehindARewind) {
  const auto open = b_.StartOpen(kNext + 1);
  const std::string stream = "a";
  const auto rewinding =
      b_.user().Start(User::kPatience, &client::Session::Administer, stream, wire::Rewind{0});
  PassHops(GetParam());
  const Status put = a_.user().Wait(a_.StartPut(kNext));
  EXPECT_TRUE(put || FailsWith(put, Code::kRewound));
  Must(b_.user().Wait(rewinding));
  EXPECT_TRUE(FailsWith(b_.user().Wait(open), Code::kRewound));
  EXPECT_TRUE(Empties());

  a_.user().Put(a_.user().OpenWriter("a"), kNext + 1);
  EXPECT_EQ(state().steps.begin()->second.state(), BufferState::kReady);
}

class OneSmallStep : public SmallSteps {};

TEST_F(OneSmallStep, IsDroppedIfItsDeclarationDiesWithItsGateway) {
  Machine& gateway = *coupling_.gateways.front();
  coupling_.users.world.network().Cut(gateway.address, Leader().address);
  {
    const auto put = a_.StartPut(kNext);
    PassHops(4);
    ASSERT_TRUE(HoldsFragments());
    cluster_.Kill(gateway);
  }
  EXPECT_TRUE(Empties());
  EXPECT_TRUE(state().steps.empty());
  Must(a_.user().Wait(a_.StartPut(kNext)));
  Read(b_, kNext);
}

TEST_F(OneSmallStep, IsNotPinnedByAnOpenThatTimedOut) {
  const auto open = b_.user().StartOpen(b_.reader(), kNext, 100ms);
  PassHops(10);
  ASSERT_EQ(state().streams.at("a").early_pins.waiting.size(), 1);
  ASSERT_TRUE(FailsWith(b_.user().Wait(open), Code::kNotYet));
  Must(a_.user().Wait(a_.StartPut(kNext)));
  EXPECT_EQ(state().steps.begin()->second.state(), BufferState::kReady);
}

TEST_F(OneSmallStep, IsReadElsewhereIfItCameDamaged) {
  const User::StepPtr step = Coupling::HandOver(a_, b_, kNext);
  ASSERT_EQ(step->enclosed.size(), 1);
  step->enclosed.front().body.front() ^= std::byte{1};
  b_.ExpectValues(step);
}

TEST_F(OneSmallStep, CannotBeReadFromItsEnclosureOnceReleased) {
  const User::StepPtr step = Coupling::HandOver(a_, b_, kNext);
  ASSERT_EQ(step->enclosed.size(), 1);
  b_.user().Release(step);
  std::uint32_t value = 0;
  const std::vector<Target> first{{"a", {{0}, {1}}, DType::kUint32, &value}};
  const auto get = b_.user().Start(User::kPatience, &client::Session::Get, step, first);
  EXPECT_TRUE(FailsWith(b_.user().Wait(get), Code::kAlreadyFreed));
}

}  // namespace
}  // namespace sluice::sim
