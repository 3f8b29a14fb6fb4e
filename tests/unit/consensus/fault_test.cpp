// Random faults from a seed. SLUICE_SEEDS=FIRST:COUNT runs other seeds than the default.
#include <gtest/gtest.h>

#include <cstdlib>
#include <sstream>

#include "unit/consensus/group.h"

namespace sluice::consensus {
namespace {

constexpr Duration kRecoveryLimit = 30s;

std::size_t Domains(std::uint64_t seed) { return seed % 3 == 0 ? 3 : kMaxNodes; }

class Storm {
 public:
  explicit Storm(std::uint64_t seed)
      : group_(kSizes[seed % kSizes.size()], seed, Domains(seed)),
        rng_(group_.rng),
        voters_(group_.size() < 5 ? std::min<std::size_t>(group_.size(), Domains(seed)) : 5) {
    group_.load.feed = rng_.Percent(70);
    group_.load.propose_percent = rng_.Percent(20) ? 1 : 10;
    group_.load.entry_bytes = rng_.Percent(30) ? 8 * kKiB : 16;
  }

  // What went wrong, if anything.
  std::string Run() {
    constexpr int kRounds = 4;
    group_.Found();
    for (int round = 0; round < kRounds; ++round) {
      const std::uint64_t strikes = rng_.Between(1, 12);
      const std::uint64_t spoil_at = rng_.Below(strikes);
      for (std::uint64_t strike = 0; strike < strikes; ++strike) {
        if (round > 0 && strike == spoil_at) SpoilOneDisk();
        Strike();
        group_.Run(rng_.Between(0ms, rng_.OneOf({10ms, 150ms, 150ms, 1500ms, 1500ms})));
      }
      Heal();
      const bool settled = group_.Settle(voters_, kRecoveryLimit);
      if (!group_.violation().empty()) return group_.violation();
      if (!settled) return fmt::format("stuck in round {}: {}", round, Describe());
      older_disks_.clear();
      for (NodeId node = 0; node < group_.size(); ++node) older_disks_.push_back(group_[node].disk);
      group_.Run(rng_.Between(0ms, 1000ms));
    }
    return group_.violation();
  }

 private:
  static constexpr std::array<std::size_t, 5> kSizes{3, 4, 5, 7, 12};

  NodeId Any() { return static_cast<NodeId>(rng_.Below(group_.size())); }
  NodeId Victim() {
    return group_.Leader() != kNoNode && rng_.Percent(40) ? group_.Leader() : Any();
  }

  // One disk at a time is tolerated, whatever else goes on.
  void SpoilOneDisk() {
    const NodeId node = Victim();
    sim::FakeDirectory& disk = group_[node].disk;
    const std::uint64_t kind = rng_.Below(4);
    if (kind == 0) disk = sim::FakeDirectory();
    if (kind == 1) disk = older_disks_[node];
    if (kind == 2) disk.Corrupt();
    if (kind == 3) disk.TearAppends();
    group_.Restart(node);
  }

  void Strike() {
    const NodeId node = Victim();
    switch (rng_.Below(12)) {
      case 0:
        return group_.Kill(node);
      case 1:
        return group_.Restart(node);
      case 2:
        return RestartMany(100);
      case 3:
        return RestartMany(50);
      case 4:
        group_[node].paused_until =
            std::max(group_[node].paused_until, group_.now() + rng_.Between(0ms, 3000ms));
        return;
      case 5:
        return Isolate(node);
      case 6:
        for (NodeId cuts = 0; cuts < 2 * group_.size(); ++cuts) Cut(Any(), Any());
        return;
      case 7:
        group_.network.drop_percent = rng_.Below(40);
        group_.network.repeat_percent = rng_.Below(30);
        group_.network.jitter = rng_.Between(0ms, 100ms);
        return;
      case 8:
        group_[node].disk.faults().write_failure_percent = rng_.Percent(50) ? 100 : 5;
        return;
      case 9:
        group_[node].draining = true;
        return;
      default:
        return Heal();
    }
  }

  void RestartMany(std::uint64_t percent) {
    for (NodeId node = 0; node < group_.size(); ++node) {
      if (rng_.Percent(percent)) group_.Restart(node);
    }
  }

  void Cut(NodeId from, NodeId to) {
    if (from != to) group_.network.cuts.emplace(from, to);
  }

  void Isolate(NodeId node) {
    const std::uint64_t ways = rng_.Between(1, 3);
    for (NodeId other = 0; other < group_.size(); ++other) {
      if ((ways & 1U) != 0) Cut(node, other);
      if ((ways & 2U) != 0) Cut(other, node);
    }
  }

  void Heal() {
    group_.network = {};
    for (NodeId node = 0; node < group_.size(); ++node) {
      group_[node].disk.faults() = {};
      group_[node].draining = false;
      if (!group_[node].member) group_.Restart(node);
    }
  }

  std::string Describe() {
    std::string text;
    for (NodeId node = 0; node < group_.size(); ++node) {
      const Member& member = *group_[node].member;
      text += fmt::format("\nnode {}: term {}, applied {}, {} voters, {}", node, member.term(),
                          group_[node].Applied(), member.Voters().size(),
                          member.Leading() ? "leading" : member.Awaiting());
    }
    return text;
  }

  Group group_;
  sim::Rng& rng_;
  const std::size_t voters_;
  std::vector<sim::FakeDirectory> older_disks_;
};

TEST(Faults, NeverLoseACommittedEntryAndAlwaysRecover) {
  std::uint64_t first = 0;
  std::uint64_t count = 60;
  if (const char* seeds = std::getenv("SLUICE_SEEDS")) {
    char colon = 0;
    ASSERT_TRUE(std::istringstream(seeds) >> first >> colon >> count) << "give FIRST:COUNT";
  }
  for (std::uint64_t seed = first; seed < first + count; ++seed) {
    EXPECT_EQ(Storm(seed).Run(), "") << "seed " << seed;
  }
}

}  // namespace
}  // namespace sluice::consensus
