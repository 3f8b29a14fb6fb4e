// Ranks whose gateways fail them renew their leases through the voters.
#include <gtest/gtest.h>

#include <cstdlib>
#include <list>
#include <set>

#include "sim/staged/user.h"

namespace sluice::sim {
namespace {

// Each rank is a process of its own, and has put a step with a fill timeout of 2 s.
class Crowd : public Users {
 public:
  Crowd(std::uint64_t seed, NodeId nodes, Rank ranks, Rank per_host = 1)
      : Users(seed, RoomyPlan(nodes)) {
    std::vector<Call<User::WriterPtr>> opens;
    for (Rank rank = 0; rank < ranks; ++rank) {
      User& user = users.emplace_back(world, cluster, fmt::format("user{}", rank / per_host));
      hosts_.insert(user.host());
      opens.push_back(user.StartOpenWriter("s", rank));
    }
    for (auto open = opens.begin(); User & user : users) {
      writers_.push_back(test::Must(user.Wait(*open++)));
    }
    users.front().Put(writers_.front(), 0, ranks);
    Pass(2s);
    for (const NodeStatus& node : users.front().GetStatus().nodes) {
      (node.voter ? voters : others).push_back(&cluster.machines()[node.id]);
    }
  }

  // As the first voter has it.
  [[nodiscard]] std::size_t Lost() const {
    return voters.front()->node->ledger().state().streams.at("s").writers.lost.size();
  }
  bool AnyLostWithin(Duration duration) {
    return world.RunUntil([&] { return Lost() > 0; }, duration);
  }
  // From all ranks, to the voter that has had most.
  std::uint64_t MessagesToAVoter() {
    std::uint64_t most = 0;
    for (const Machine* voter : voters) {
      std::uint64_t sum = 0;
      for (const std::string& host : hosts_)
        sum += world.network().Messages(host, voter->address, kControlPort);
      most = std::max(most, sum);
    }
    return most;
  }
  void PauseOthers() {
    for (const Machine* machine : others) machine->process->Pause();
  }

  std::list<User> users;
  std::vector<Machine*> voters;
  std::vector<Machine*> others;

 private:
  static Plan RoomyPlan(NodeId nodes) {
    Plan plan = PlanFor(nodes, 0);
    plan.ledger_bytes = kGiB;
    return plan;
  }

  std::set<std::string> hosts_;
  std::vector<User::WriterPtr> writers_;
};

TEST(VoterCalls, NoRankIsBlamedWhileAllOtherNodesArePaused) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    Crowd crowd(seed, 12, 200);
    crowd.PauseOthers();
    EXPECT_FALSE(crowd.AnyLostWithin(15s)) << seed;
  }
}

// They go on answering their clients.
TEST(VoterCalls, NoRankIsBlamedWhileAllOtherNodesAreCutOffFromTheVoters) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    Crowd crowd(seed, 24, 200);
    for (const Machine* other : crowd.others) {
      for (const Machine* voter : crowd.voters) {
        crowd.world.network().Cut(other->address, voter->address);
        if (seed % 2 == 0) crowd.world.network().Cut(voter->address, other->address);
      }
    }
    EXPECT_FALSE(crowd.AnyLostWithin(15s)) << seed;
  }
}

TEST(VoterCalls, NoRankIsBlamedWhileOnlyAQuorumRuns) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    Crowd crowd(seed, 12, 200);
    crowd.PauseOthers();
    std::ranges::stable_partition(crowd.voters, [](auto* one) { return !one->node->Leading(); });
    crowd.voters[3]->process->Pause();
    crowd.voters[4]->process->Pause();
    EXPECT_FALSE(crowd.AnyLostWithin(15s)) << seed;
  }
}

TEST(VoterCalls, ADeadRankIsBlamedSoonWhileAllOtherNodesArePaused) {
  for (std::uint64_t seed = 1; seed <= 10; ++seed) {
    Crowd crowd(seed, 12, 200);
    crowd.PauseOthers();
    crowd.users.back().Pause();
    EXPECT_TRUE(crowd.AnyLostWithin(3200ms)) << seed;
    crowd.Pass(1s);
    EXPECT_EQ(crowd.Lost(), 1) << seed;
  }
}

TEST(VoterCalls, NoRankOfACrowdedHostIsBlamedWhileOnlyAQuorumRuns) {
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    Crowd crowd(seed, 12, 100, /*per_host=*/seed % 2 == 0 ? 10 : 100);
    crowd.PauseOthers();
    std::ranges::stable_partition(crowd.voters, [](auto* one) { return !one->node->Leading(); });
    crowd.voters[3]->process->Pause();
    crowd.voters[4]->process->Pause();
    EXPECT_FALSE(crowd.AnyLostWithin(15s)) << seed;
    crowd.users.back().Pause();
    EXPECT_TRUE(crowd.AnyLostWithin(3200ms)) << seed;
  }
}

// Every answer is late, so every rank would call each voter twice a second.
TEST(VoterCalls, ACrowdedHostCallsThemForAllItsRanks) {
  Crowd crowd(1, 32, 200, /*per_host=*/200);
  const std::uint64_t before = crowd.MessagesToAVoter();
  crowd.PauseOthers();
  EXPECT_FALSE(crowd.AnyLostWithin(3s));
  EXPECT_LT(crowd.MessagesToAVoter() - before, 3 * 200);
}

// In a cluster of this size, clients avoid the voters as gateways. RANKS and NODES are for trials.
TEST(VoterCalls, NeverSwampTheVoters) {
  const auto setting = [](const char* name, int usual) {
    const char* text = std::getenv(name);  // NOLINT(concurrency-mt-unsafe)
    return text != nullptr ? std::stoi(text) : usual;
  };
  const Rank ranks = setting("RANKS", 4000);
  // Never destroyed: the end of each rank sweeps every connection and event, which takes minutes.
  static Crowd& crowd = *new Crowd(1, setting("NODES", 32), ranks);
  const auto busiest_second = [&](const char* what, int seconds) {
    std::uint64_t most = 0;
    for (int second = 0; second < seconds; ++second) {
      const std::uint64_t before = crowd.MessagesToAVoter();
      EXPECT_FALSE(crowd.AnyLostWithin(1s)) << what;
      most = std::max(most, crowd.MessagesToAVoter() - before);
    }
    fmt::print("{}: {} messages to a voter in its busiest second\n", what, most);
    std::fflush(stdout);
    return most;
  };
  const std::uint64_t usual = busiest_second("no fault", 1);
  const std::uint64_t of_one_gateway = ranks / crowd.others.size();
  // A connection takes three messages, of which the last is the renewal.
  crowd.others.front()->process->Pause();
  EXPECT_LE(busiest_second("one gateway is silent", 3), usual + 3 * of_one_gateway);
  crowd.PauseOthers();
  // Beside the calls, a voter has a share of the ranks that take it for their gateway.
  EXPECT_LE(busiest_second("only the voters run", 6 + ranks / 4000), 3 * (5000 + ranks / 4));
}

}  // namespace
}  // namespace sluice::sim
