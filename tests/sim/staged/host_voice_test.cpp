// A crowded host's idle ranks, whose leases one of them renews.
#include <gtest/gtest.h>

#include <list>
#include <ranges>

#include "sim/staged/user.h"

namespace sluice::sim {
namespace {

// All ranks are on one host, have put a step with a fill timeout of 2 s, and are idle.
class IdleHost : public Users {
 public:
  IdleHost(std::uint64_t seed, Rank ranks, bool in_step = false) : Users(seed, RoomyPlan()) {
    for (Rank rank = 0; rank < ranks; ++rank) {
      writers.push_back(users.emplace_back(world, cluster, "host").OpenWriter("s", rank));
      Pass(world.rng().Between(0ms, 10ms));
    }
    users.front().Put(writers.front(), 0, ranks);
    if (in_step) {
      std::vector<Call<ClusterStatus>> calls;
      for (User& user : users) calls.push_back(user.Start(1s, &client::Session::Glance));
      Pass(1s);
    }
    Pass(3s);
  }

  [[nodiscard]] std::size_t Lost() {
    std::size_t lost = 0;
    for (const Machine& machine : cluster.machines()) {
      if (!machine.node) continue;
      lost = std::max(lost, machine.node->ledger().state().streams.at("s").writers.lost.size());
    }
    return lost;
  }
  bool AnyLostWithin(Duration duration) {
    return world.RunUntil([&] { return Lost() > 0; }, duration);
  }
  std::uint64_t MessagesIn(Duration duration) {
    const auto sum = [&] {
      std::uint64_t messages = 0;
      for (const Machine& machine : cluster.machines())
        messages += world.network().Messages("host", machine.address, kControlPort);
      return messages;
    };
    const std::uint64_t before = sum();
    Pass(duration);
    return sum() - before;
  }
  // From nodes that still hear each other, so that no other host notices.
  void CutOff(std::size_t nodes) {
    for (const Machine& machine : cluster.machines()) {
      if (machine.id + nodes < cluster.machines().size()) continue;
      world.network().Cut("host", machine.address);
      world.network().Cut(machine.address, "host");
    }
  }
  Duration SlowestPut() {
    const Instant began = world.Now();
    std::vector<Call<void>> puts;
    for (auto writer = writers.begin(); User & user : users)
      puts.push_back(user.StartPut(*writer++, 1, User::EmptyStep(users.size())));
    for (const Call<void>& put : puts) test::Must(users.front().Wait(put));
    return world.Now() - began;
  }
  User& Any() { return *std::next(users.begin(), world.rng().Below(users.size())); }

  std::list<User> users;
  std::vector<User::WriterPtr> writers;

 private:
  static Plan RoomyPlan() {
    Plan plan = PlanFor(8, 0);
    plan.ledger_bytes = kGiB;
    return plan;
  }
};

// Alone, each sends two a second.
TEST(HostVoice, AnIdleHostSendsATenthOfWhatItsRanksWould) {
  for (const Rank ranks : {128, 400}) {
    for (const bool in_step : {false, true}) {
      IdleHost host(1, ranks, in_step);
      EXPECT_LT(host.MessagesIn(16s), 16 * 2 * ranks / 10) << ranks << " " << in_step;
      EXPECT_EQ(host.Lost(), 0);
    }
  }
}

TEST(HostVoice, AFewRanksSendNoMoreThanAlone) {
  IdleHost host(1, 5);
  EXPECT_LE(host.MessagesIn(10s), 10 * 2 * 5);
}

TEST(HostVoice, NobodySpeaksForARankThatHasStopped) {
  const auto longest_until_blamed = [](Rank ranks) {
    Duration longest{};
    for (std::uint64_t seed = 1; seed <= 10; ++seed) {
      IdleHost host(seed, ranks);
      host.Pass(host.world.rng().Between(0ms, 500ms));
      host.Any().Pause();
      const Instant stopped_at = host.world.Now();
      EXPECT_TRUE(host.AnyLostWithin(5s)) << seed;
      longest = std::max(longest, host.world.Now() - stopped_at);
      host.Pass(1s);
      EXPECT_EQ(host.Lost(), 1) << seed;
    }
    return longest;
  };

  // Its last word may wait for the next speaker.
  EXPECT_LT(longest_until_blamed(32), longest_until_blamed(4) + 250ms);
}

TEST(HostVoice, RanksThatOnlyWaitForACoreAreNotBlamedUntilTheyStop) {
  for (const Rank ranks : {2, 32}) {
    for (std::uint64_t seed = 1; seed <= 6; ++seed) {
      SCOPED_TRACE(fmt::format("{} ranks, seed {}", ranks, seed));
      IdleHost host(seed, ranks);
      for (User& user : host.users | std::views::drop(1)) user.process().Starve();
      ASSERT_FALSE(host.AnyLostWithin(host.world.rng().Between(3s, 4s)));
      // Whether or not it is the gateway of the one that speaks.
      Process& node = *host.cluster.machines()[host.world.rng().Below(8)].process;
      node.Pause();
      ASSERT_FALSE(host.AnyLostWithin(3s));
      node.Resume();
      ASSERT_FALSE(host.AnyLostWithin(3s));

      Process& last = host.users.back().process();
      seed % 3 == 0 ? last.Kill() : seed % 3 == 1 ? last.Pause() : last.loop().Pause();
      EXPECT_TRUE(host.AnyLostWithin(2500ms));
      host.Pass(1s);
      EXPECT_EQ(host.Lost(), 1);
    }
  }
}

TEST(HostVoice, NoRankIsBlamedForSpeakersOrNodesThatPause) {
  for (std::uint64_t seed = 1; seed <= 4; ++seed) {
    IdleHost host(seed, 32);
    Rng& rng = host.world.rng();
    for (int round = 0; round < 8; ++round) {
      Process& node = *host.cluster.machines()[rng.Below(8)].process;
      node.Pause();
      for (int count = 0; count < 6; ++count) {
        User& user = host.Any();
        user.Pause();
        ASSERT_FALSE(host.AnyLostWithin(rng.Between(0ms, 200ms))) << seed;
        user.Resume();
        ASSERT_FALSE(host.AnyLostWithin(300ms)) << seed;
      }
      node.Resume();
      ASSERT_FALSE(host.AnyLostWithin(2s)) << seed;
    }
  }
}

TEST(HostVoice, RanksHaveLeftASilentGatewayBeforeTheirNextCall) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    IdleHost host(seed, 32);
    Machine& silent = *std::ranges::find_if(
        host.cluster.machines(), [](const Machine& one) { return !one.node->Leading(); });
    silent.process->Pause();
    host.Pass(1200ms);
    EXPECT_LT(host.SlowestPut(), 50ms) << seed;
  }
}

TEST(HostVoice, RanksHaveLeftGatewaysThatOnlyTheirHostCannotReach) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    IdleHost host(seed, 64);
    host.CutOff(3);
    ASSERT_FALSE(host.AnyLostWithin(5s)) << seed;
    EXPECT_LT(host.SlowestPut(), 50ms) << seed;
  }
}

TEST(HostVoice, WhateverItsMemoryHoldsCostsNoLease) {
  IdleHost host(1, 32);
  for (int round = 0; round < 20; ++round) {
    for (const ByteSpan memory : host.world.neighbourhoods().MemoriesNamed("voice")) {
      std::ranges::generate(memory,
                            [&] { return static_cast<std::byte>(host.world.rng().Below(256)); });
    }
    ASSERT_FALSE(host.AnyLostWithin(host.world.rng().Between(0ms, 1s)));
  }
  host.Pass(3s);
  EXPECT_LT(host.MessagesIn(8s), 8 * 2 * 32 / 4);
}

}  // namespace
}  // namespace sluice::sim
