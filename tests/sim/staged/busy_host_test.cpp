// A crowded host's ranks that put and wait. They share their pings and their requests for room.
#include <gtest/gtest.h>

#include <deque>

#include "sim/staged/user.h"

namespace sluice::sim {
namespace {

constexpr Rank kBusyRanks = 64;
constexpr std::uint64_t kBusyRankBytes = 2 * kKiB;  // Too much for a parcel.

// All ranks are on one host, and have put step 0.
class BusyHost : public Users {
 public:
  explicit BusyHost(std::uint64_t seed = 1) : Users(seed, RoomyPlan()) {
    for (Rank rank = 0; rank < kBusyRanks; ++rank) {
      writers.push_back(users.emplace_back(world, cluster, "host").OpenWriter("s", rank, {{"a"}}));
      Pass(world.rng().Between(0ms, 10ms));
    }
    Finish(StartPuts(0));
    Pass(3s);
  }

  Call<void> StartPut(Rank rank, Step step, Timeout timeout = User::kPatience) {
    const client::PutCall call{
        step,
        client::Schema::Of(declaration).value(),
        {{"a", {{rank * kBusyRankBytes}, {kBusyRankBytes}}, DType::kUint8, values.data()}}};
    return users[rank].Start(timeout, &client::Session::Put, writers[rank], call);
  }
  std::vector<Call<void>> StartPuts(Step step, Rank first = 0) {
    std::vector<Call<void>> puts;
    for (Rank rank = first; rank < kBusyRanks; ++rank) puts.push_back(StartPut(rank, step));
    return puts;
  }
  Duration Finish(const std::vector<Call<void>>& puts) {
    const Instant began = world.Now();
    for (const Call<void>& put : puts) test::Must(users.back().Wait(put));
    return world.Now() - began;
  }

  std::uint64_t Messages() {
    std::uint64_t messages = 0;
    for (const Machine& machine : cluster.machines())
      messages += world.network().Messages("host", machine.address, kControlPort);
    return messages;
  }
  bool AnyIsBlamedWithin(Duration duration) {
    const auto blames = [](const Machine& machine) {
      const core::State& state = machine.node->ledger().state();
      return !state.streams.at("s").writers.lost.empty() ||
             std::ranges::any_of(state.steps, [](const auto& step) {
               return step.second.fill.expired || step.second.fill.late;
             });
    };
    return world.RunUntil([&] { return std::ranges::any_of(cluster.machines(), blames); },
                          duration);
  }
  Machine& AFollower() {
    return *std::ranges::find_if(cluster.machines(),
                                 [](const Machine& one) { return !one.node->Leading(); });
  }

  Declaration declaration{.arrays = {{"a", DType::kUint8, {kBusyRanks * kBusyRankBytes}}},
                          .participants = kBusyRanks,
                          .consumers = {{"g", 1}},
                          .fill_timeout = 2s};
  Bytes values = Bytes(kBusyRankBytes);
  std::deque<User> users;
  std::vector<User::WriterPtr> writers;

 private:
  static Plan RoomyPlan() {
    Plan plan = PlanFor(8, 0);
    plan.arena_bytes = 8 * kMiB;
    plan.ledger_bytes = kGiB;
    return plan;
  }
};

TEST(BusyHost, AsksForAStepsRoomOnce) {
  BusyHost host;
  for (Step step = 1; step < 10; ++step) {
    const std::uint64_t before = host.Messages();
    host.Finish(host.StartPuts(step));
    EXPECT_LT(host.Messages() - before, kBusyRanks + kBusyRanks / 8) << step;
  }
}

TEST(BusyHost, ARankThatStopsWhileItAsksDelaysTheOthersBriefly) {
  BusyHost host;
  const Call<void> first = host.StartPut(0, 1);
  host.users[0].Pause();
  EXPECT_LT(host.Finish(host.StartPuts(1, 1)), 250ms);
}

TEST(BusyHost, ARankThatGivesUpAskingDelaysNobody) {
  BusyHost host;
  Call<void> first = host.StartPut(0, 1);
  const std::vector<Call<void>> others = host.StartPuts(1, 1);
  first = {};
  EXPECT_LT(host.Finish(others), 50ms);
}

TEST(BusyHost, ANeighboursGrantAdmitsNoWriterThatIsFenced) {
  BusyHost host;
  host.Connect("elsewhere").OpenWriter("s", 0, {{"a"}});
  host.Finish(host.StartPuts(1, 1));
  EXPECT_TRUE(test::FailsWith(host.users[0].Wait(host.StartPut(0, 1)), Code::kFenced));
}

TEST(BusyHost, ANeighboursGrantAdmitsNoOtherDeclaration) {
  BusyHost host;
  host.Finish(host.StartPuts(1, 1));
  host.declaration.queue_limit = 7;
  EXPECT_TRUE(test::FailsWith(host.users[0].Wait(host.StartPut(0, 1)), Code::kConflict));
}

TEST(BusyHost, ANeighboursGrantAdmitsNoPutToAStepThatHasEnded) {
  BusyHost host;
  host.Finish(host.StartPuts(1, 1));
  host.users[1].Administer("s", wire::Abort{1});
  EXPECT_TRUE(test::FailsWith(host.users[0].Wait(host.StartPut(0, 1)), Code::kAborted));
}

TEST(BusyHost, WhateverItsMemoryHoldsCostsNoPut) {
  BusyHost host;
  for (Step step = 1; step < 6; ++step) {
    const std::vector<Call<void>> puts = host.StartPuts(step);
    for (const ByteSpan memory : host.world.neighbourhoods().MemoriesNamed("grants")) {
      std::ranges::generate(memory,
                            [&] { return static_cast<std::byte>(host.world.rng().Below(256)); });
    }
    EXPECT_LT(host.Finish(puts), 250ms);
  }
}

// Alone, each would send four pings a second.
TEST(BusyHost, RanksThatWaitForRoomSendLittleAndAreNotLate) {
  BusyHost host;
  host.declaration.queue_limit = 1;
  const std::vector<Call<void>> puts = host.StartPuts(1);
  host.Pass(1s);
  const std::uint64_t before = host.Messages();
  EXPECT_FALSE(host.AnyIsBlamedWithin(10s));
  EXPECT_LT(host.Messages() - before, 10 * 4 * kBusyRanks * 2 / 5);
  EXPECT_TRUE(std::ranges::none_of(puts, &Call<void>::done));
}

TEST(BusyHost, RanksThatWaitSoonLeaveASilentGateway) {
  for (std::uint64_t seed = 1; seed <= 5; ++seed) {
    BusyHost host(seed);
    host.declaration.queue_limit = 1;
    const std::vector<Call<void>> puts = host.StartPuts(1);
    host.Pass(host.world.rng().Between(2s, 3s));
    host.AFollower().process->Pause();
    host.Pass(1s);
    User reader = host.Connect("elsewhere");
    reader.Release(test::Must(reader.Wait(reader.StartOpen(User::OpenReader("s"), 0))));
    EXPECT_LT(host.Finish(puts), 50ms) << seed;
  }
}

TEST(BusyHost, OneRankHearsForAllWhichNodesAreSlow) {
  BusyHost host;
  Network& network = host.world.network();
  const auto heard_in = [&](Duration duration) {
    const auto sum = [&] {
      std::uint64_t messages = 0;
      for (const Machine& machine : host.cluster.machines())
        messages += network.Messages(machine.address, "host", kControlPort);
      return messages;
    };
    const std::uint64_t before = sum();
    host.Pass(duration);
    return sum() - before;
  };
  const Machine& slow = host.AFollower();
  network.SetLink(slow.address, {.latency = 20ms});
  host.Pass(4s);
  EXPECT_LT(host.Finish(host.StartPuts(1)), 20ms);
  const std::uint64_t usual = heard_in(8s);
  ASSERT_GT(usual, 0);
  // It is first said to be mending, and then taken back.
  network.SetLink(slow.address, {});
  const std::uint64_t with_news = heard_in(8s);
  EXPECT_EQ(host.users[0].GetStatus().nodes[slow.id].ailment, Ailment::kNone);
  // Each that pings is still told along with its pong, in the same packet.
  EXPECT_LT(with_news, usual + 3 * kBusyRanks / 2);
}

// Its ranks all send at once, so the last of them wait for half a second or more.
TEST(BusyHost, AQueueBeyondItCostsNoConnection) {
  for (const std::uint64_t bytes_per_s : {512 * kKiB, 256 * kKiB}) {
    BusyHost host;
    Network& network = host.world.network();
    const auto bytes_of = [&](Step step) {
      const std::uint64_t before = network.SentBytes("host");
      host.Finish(host.StartPuts(step));
      return network.SentBytes("host") - before;
    };
    const std::uint64_t needed = bytes_of(1);
    network.SetLink("host", {.bytes_per_s = bytes_per_s, .queues_beyond_host = true});
    EXPECT_LT(bytes_of(2), needed * 5 / 4) << bytes_per_s;
    EXPECT_FALSE(host.AnyIsBlamedWithin(1s));
  }
}

}  // namespace
}  // namespace sluice::sim
