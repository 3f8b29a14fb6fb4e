// A producer that is alive is not called lost for the cluster's own troubles.
#include <gtest/gtest.h>

#include <list>

#include "sim/staged/user.h"

namespace sluice::sim {
namespace {

// Whether any node takes a producer of the stream for lost.
bool Lost(Users& users) {
  return std::ranges::any_of(users.cluster.machines(), [](const Machine& machine) {
    const core::Stream* stream = machine.node->ledger().state().FindStream("s");
    return stream != nullptr && !stream->writers.lost.empty();
  });
}

bool LostWithin(Users& users, Duration duration) {
  return users.world.RunUntil([&] { return Lost(users); }, duration);
}

// As on an overloaded machine. The client goes from one to the next, and waits longer for each.
TEST(Leases, OutlastAStallOfMostGateways) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    Users users(seed, PlanFor(32, 0));
    User user = users.Connect("user");
    const User::WriterPtr writer = user.OpenWriter("s");
    user.Put(writer, 0);
    std::vector<Process*> stalled;
    for (const NodeStatus& node : user.GetStatus().nodes) {
      if (!node.voter) stalled.push_back(users.cluster.machines()[node.id].process);
    }
    std::ranges::for_each(stalled, &Process::Pause);
    ASSERT_FALSE(LostWithin(users, 3s)) << seed;
    std::ranges::for_each(stalled, &Process::Resume);
    ASSERT_FALSE(LostWithin(users, 3s)) << seed;
  }
}

TEST(Leases, BeginAnewWhenAWriterOpens) {
  for (Duration pause = 3s; pause < 3500ms; pause += 25ms) {
    Users users;
    User user = users.Connect("user");
    const User::WriterPtr first = user.OpenWriter("s");
    user.Put(first, 0);
    user.Close(first);
    users.Pass(1s);
    user.process().Pause();
    users.Pass(pause);
    user.process().Resume();
    const User::WriterPtr second = user.OpenWriter("s");
    user.process().Pause();
    ASSERT_FALSE(LostWithin(users, 1900ms)) << pause.count();
    ASSERT_TRUE(LostWithin(users, 1s));
  }
}

// The leader is cut off with its verdict, and is heard again after the producer is.
TEST(Leases, AreNotJudgedByALeaderThatWasDeposed) {
  for (Duration before = 1500ms; before < 2500ms; before += 50ms) {
    Users users(1, PlanFor(5, 0));
    User user = users.Connect("user");
    const User::WriterPtr writer = user.OpenWriter("s");
    user.Put(writer, 0);
    user.process().Pause();
    users.Pass(before);
    const auto leads = [](const Machine& machine) { return machine.node->Leading(); };
    users.world.network().Isolate(std::ranges::find_if(users.cluster.machines(), leads)->address);
    const bool judged_in_time = Lost(users);
    users.Pass(300ms);
    user.process().Resume();
    users.Pass(3s);
    users.world.network().Heal();
    ASSERT_TRUE(judged_in_time || !LostWithin(users, 3s)) << before.count();
  }
}

TEST(Leases, LapseOnTimeThoughANodeIsSilent) {
  for (NodeId node = 0; node < 7; ++node) {
    Users users(1, PlanFor(7, 0));
    User user = users.Connect("user");
    const User::WriterPtr writer = user.OpenWriter("s");
    user.Put(writer, 0);
    if (user.GetStatus().nodes[node].leader || user.Gateway().id == node) continue;
    users.cluster.machines()[node].process->Pause();
    user.Pause();
    EXPECT_TRUE(LostWithin(users, 3s)) << node;
  }
}

// The client's gateway is among them in every other trial, and then it stays alive.
TEST(Leases, AreJudgedRightlyThoughSeveralNodesAreSilent) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    Users users(seed, PlanFor(9, 0));
    User user = users.Connect("user");
    const User::WriterPtr writer = user.OpenWriter("s");
    user.Put(writer, 0);
    const NodeId gateway = user.Gateway().id;
    const bool dies = seed % 2 == 0;
    std::vector<NodeId> silent;
    if (!dies) silent.push_back(gateway);
    for (const NodeStatus& node : user.GetStatus().nodes) {
      if (!node.voter && node.id != gateway && silent.size() < 3) silent.push_back(node.id);
    }
    for (const NodeId node : silent) users.cluster.machines()[node].process->Pause();
    if (dies) user.Pause();
    EXPECT_EQ(LostWithin(users, dies ? 3s : 8s), dies) << seed;
  }
}

// Its own link has failed again and again, so it would wait long for a gateway.
TEST(Leases, OutlastAPauseOfAPatientClientsGateway) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    Users users(seed, PlanFor(3 + seed % 5, 0));
    User user = users.Connect("user");
    users.world.network().Isolate(user.host());
    users.Pass(8s);
    users.world.network().Heal();
    const User::WriterPtr writer = user.OpenWriter("s");
    user.Put(writer, 0);
    user.Gateway().process->Pause();
    ASSERT_FALSE(LostWithin(users, 8s)) << seed;
  }
}

// The node goes on answering its clients, and takes a while to notice.
TEST(Leases, OutlastACutBetweenAGatewayAndItsPeers) {
  constexpr NodeId kNodes = 5;
  for (int trial = 0; trial < 4 * kNodes; ++trial) {
    Users users(trial, PlanFor(kNodes, 0));
    std::list<User> clients;
    std::vector<User::WriterPtr> writers;
    for (Rank rank = 0; rank < 20; ++rank) {
      User& user = clients.emplace_back(users.world, users.cluster, fmt::format("user{}", rank));
      user.Put(writers.emplace_back(user.OpenWriter("s", rank)), 0, 20);
      users.Pass(20ms);
    }
    const std::string& cut_off = users.cluster.machines()[trial % kNodes].address;
    for (const Machine& peer : users.cluster.machines()) {
      if (peer.address == cut_off) continue;
      users.world.network().Cut(cut_off, peer.address);
      if (trial % 2 == 0) users.world.network().Cut(peer.address, cut_off);
    }
    EXPECT_FALSE(LostWithin(users, 8s)) << trial;
  }
}

// No term lasts as long as a new leader waits for its clients.
TEST(Leases, AndFillsAreJudgedThoughLeadersKeepChanging) {
  Users users(1, PlanFor(5, 0));
  User live = users.Connect("live");
  User dead = users.Connect("dead");
  const std::array writers{live.OpenWriter("s"), dead.OpenWriter("dead"), live.OpenWriter("half")};
  live.Put(writers[0], 0);
  dead.Put(writers[1], 0);
  live.Put(writers[2], 0, 2);
  dead.Pause();
  users.Pass(1600ms);
  const auto leads = [](const Machine& machine) { return machine.node->Leading(); };
  const auto leader = [&] { return std::ranges::find_if(users.cluster.machines(), leads); };
  const Instant began = users.world.Now();
  while (users.world.Now() - began < 12s) {
    Machine& deposed = *leader();
    users.cluster.Kill(deposed);
    users.cluster.Start(deposed);
    ASSERT_TRUE(
        users.world.RunUntil([&] { return leader() != users.cluster.machines().end(); }, 5s));
    ASSERT_FALSE(LostWithin(users, 1500ms));
  }
  const core::State& state = leader()->node->ledger().state();
  EXPECT_FALSE(state.streams.at("dead").writers.lost.empty());
  EXPECT_TRUE(state.FindLive(state.streams.at("half"), 0)->fill.expired);
}

TEST(Leases, LapseWhenAProducerFallsSilentWithItsGateway) {
  Users users(1, PlanFor(5, 0));
  User user = users.Connect("user");
  const User::WriterPtr writer = user.OpenWriter("s");
  user.Put(writer, 0);
  user.Gateway().process->Pause();
  user.process().Pause();
  EXPECT_TRUE(LostWithin(users, 3500ms));
}

}  // namespace
}  // namespace sluice::sim
