// Counts the messages in series that a hand-off takes, by timing an exchange over equal links.
#include <cmath>

#include "sim/staged/coupling.h"

namespace sluice::sim {
namespace {

using test::Must;

struct Exchange {
  std::uint32_t nodes = 0;
  std::size_t bytes = 8 * kKiB;
  bool awaits_release = true;
  bool uses_next = false;
};

// Each rank opens, gets, releases and puts, and then opens again.
class Turns {
 public:
  Turns(CoupledRank& rank, const Exchange& exchange) : rank_(rank), exchange_(exchange) {}

  void Open(Step step) {
    open_ = rank_.StartOpen(exchange_.uses_next ? std::nullopt : std::optional(step));
  }
  void Put(Step step, Step then_open) {
    put_ = rank_.StartPut(step);
    then_open_ = then_open;
  }
  void GoOn() {
    if (!then_open_ || !put_.done()) return;
    Must(rank_.user().Wait(put_));
    Open(std::exchange(then_open_, std::nullopt).value());
  }
  void Read(World& world, Turns& other) {
    const auto await = [&](const auto& call) {
      const auto done = [&] {
        GoOn();
        other.GoOn();
        return !then_open_ && !other.then_open_ && call.done();
      };
      ASSERT_TRUE(world.RunUntil(done, User::kPatience));
    };
    await(open_);
    const User::StepPtr step = Must(rank_.user().Wait(open_));
    rank_.ExpectValues(step);
    release_ = rank_.StartRelease(step);
    if (exchange_.awaits_release) Must(rank_.user().Wait(release_));
  }

 private:
  CoupledRank& rank_;
  const Exchange& exchange_;
  Call<void> put_;
  std::optional<Step> then_open_;
  Call<User::StepPtr> open_;
  Call<void> release_;
};

// The median, for one way. No disk takes a write meanwhile, so none is waited for.
double HopsOf(const Exchange& exchange) {
  constexpr Step kStride = 10;
  constexpr Step kWarm = 10 * kStride;
  Coupling coupling(exchange.nodes, exchange.bytes);
  World& world = coupling.users.world;
  Turns a(coupling.a, exchange);
  Turns b(coupling.b, exchange);
  std::vector<Duration> times;
  b.Open(0);
  for (Step step = 0; step < 2 * kWarm; step += kStride) {
    for (Machine& machine : coupling.users.cluster.machines()) {
      machine.disk.ledger.faults().write_failure_percent = step < kWarm ? 0 : 100;
    }
    const Instant began = world.Now();
    a.Put(step, step);
    b.Read(world, a);
    b.Put(step, step + kStride);
    a.Read(world, b);
    if (step >= kWarm) times.push_back(world.Now() - began);
  }
  std::ranges::sort(times);
  return std::round(1.0 * times[times.size() / 2] / Coupling::kHop) / 2;
}

TEST(Hops, OfAParcel) {
  EXPECT_EQ(HopsOf({.nodes = 10}), 14);
  EXPECT_EQ(HopsOf({.nodes = 3}), 10);
}

TEST(Hops, OfAParcelWhoseReleaseIsNotAwaited) {
  EXPECT_EQ(HopsOf({.nodes = 10, .awaits_release = false}), 8);
  EXPECT_EQ(HopsOf({.nodes = 10, .awaits_release = false, .uses_next = true}), 8);
  EXPECT_EQ(HopsOf({.nodes = 3, .awaits_release = false}), 6);
}

TEST(Hops, OfALargerPut) {
  EXPECT_EQ(HopsOf({.nodes = 10, .bytes = 64 * kKiB}), 22);
  EXPECT_EQ(HopsOf({.nodes = 3, .bytes = 64 * kKiB}), 16);
}

}  // namespace
}  // namespace sluice::sim
