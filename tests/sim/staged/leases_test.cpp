// A producer that is alive is not called lost for the cluster's own troubles.
#include <gtest/gtest.h>

#include "sim/staged/user.h"

namespace sluice::sim {
namespace {

// Whether any node takes a producer of the stream for lost.
bool Lost(Users& users) {
  return std::ranges::any_of(users.cluster.machines(), [](const Machine& machine) {
    const core::Stream* stream = machine.node->ledger().state().FindStream("s");
    return stream != nullptr && !stream->lost.empty();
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

TEST(Leases, LapseWhenAProducerFallsSilentWithItsGateway) {
  Users users(1, PlanFor(5, 0));
  User user = users.Connect("user");
  const User::WriterPtr writer = user.OpenWriter("s");
  user.Put(writer, 0);
  user.Gateway().process->Pause();
  user.process().Pause();
  EXPECT_TRUE(LostWithin(users, 7s));
}

}  // namespace
}  // namespace sluice::sim
