#include "node/replication/hash_votes.h"

#include <algorithm>
#include <map>
#include <ranges>
#include <set>
#include <vector>

#include "consensus/voters.h"

namespace sluice::node {

bool IsWitness(const core::StateHash& vote) {
  return vote.hash != kNoHash && vote.standing != core::StateHash::Standing::kCopied;
}

namespace {

bool HasSkipped(const core::StateHash& vote) {
  return vote.standing == core::StateHash::Standing::kSkipped;
}

// Nodes that would all have any damage that is older than their copies.
using Kin = std::set<NodeId>;

void AddWitness(const core::StateHash& vote, std::vector<Kin>& kins) {
  Kin kin{vote.node, vote.shares_with};
  kin.erase(kNoNode);
  std::erase_if(kins, [&](const Kin& other) {
    if (!other.contains(vote.node) && !other.contains(vote.shares_with)) return false;
    kin.insert(other.begin(), other.end());
    return true;
  });
  kins.push_back(std::move(kin));
}

// A vote names only its nearest source. If that is silent, it may have been a copy of any other.
// That does not matter where all but that one agree, since nobody else can be outvoted.
bool HasKnownSource(const core::StateHash& vote, std::span<const core::StateHash> votes) {
  const core::StateHash* link = &vote;
  for (std::size_t left = votes.size(); left > 0 && link->shares_with != kNoNode; --left) {
    const auto source = std::ranges::find(votes, link->shares_with, &core::StateHash::node);
    if (source == votes.end()) {
      const auto agrees = [&](const core::StateHash& other) { return other.hash == vote.hash; };
      return votes.size() + 1 >= vote.voters && std::ranges::all_of(votes, agrees);
    }
    if (!IsWitness(*source)) return false;
    link = &*source;
  }
  return true;
}

// For each hash that a vote stands up for. States that have skipped entries differ from all others,
// however sound. So only the first of them stands, and only if no whole one does.
std::map<std::uint64_t, std::size_t> CountWitnesses(std::span<const core::StateHash> votes) {
  bool one_stands = std::ranges::any_of(
      votes, [](const core::StateHash& vote) { return IsWitness(vote) && !HasSkipped(vote); });
  std::map<std::uint64_t, std::vector<Kin>> kins;
  std::map<std::uint64_t, std::size_t> witnesses;
  for (const core::StateHash& vote : votes) {
    if (vote.hash == kNoHash || (HasSkipped(vote) && std::exchange(one_stands, true))) continue;
    if (IsWitness(vote) && HasKnownSource(vote, votes)) AddWitness(vote, kins[vote.hash]);
    std::size_t& count = witnesses[vote.hash];
    count = std::max<std::size_t>(
        {kins[vote.hash].size(), IsWitness(vote) ? 1U : 0U, std::min<std::size_t>(count, 1)});
  }
  return witnesses;
}

// Where all are copies, as after a salvage, the first stands for what they have in common.
NodeId FirstWith(std::uint64_t hash, std::span<const core::StateHash> votes) {
  const auto rank = [&](const core::StateHash& vote) {
    return std::pair(vote.hash != hash, !IsWitness(vote));
  };
  return std::ranges::min(votes, {}, rank).node;
}

}  // namespace

bool HashesDiffer(std::span<const core::StateHash> votes) {
  return CountWitnesses(votes).size() > 1;
}

HashVerdict JudgeHashes(std::span<const core::StateHash> votes, bool over, std::size_t dead) {
  if (votes.empty() || votes.size() <= votes.back().voters / 2) return {};
  const std::size_t voters = votes.back().voters;
  const auto witnesses = CountWitnesses(votes);
  if (witnesses.empty()) return {.tied = true};
  const auto [hash, most] = *std::ranges::max_element(
      witnesses, {}, &std::pair<const std::uint64_t, std::size_t>::second);
  const bool contested =
      witnesses.size() > 1 || std::ranges::count(votes, core::StateHash::Standing::kDisputed,
                                                 &core::StateHash::standing) > 0;
  if (std::ranges::count(std::views::values(witnesses), most) > 1 || (contested && most < 2)) {
    return {.tied = true};
  }
  const auto stands_by_it = [right = hash](const core::StateHash& vote) {
    return IsWitness(vote) && !HasSkipped(vote) && vote.hash == right;
  };
  const std::size_t whatever_source = std::ranges::count_if(votes, stands_by_it);
  const bool decided = std::max(most, whatever_source) > voters / 2 || votes.size() >= voters ||
                       (over && (most >= 2 || votes.size() + dead >= voters));
  if (!decided) return {};
  if (most >= 2 || votes.size() >= std::max(voters, consensus::kSmallSet)) return {hash};
  return {.right_hash = hash, .rests_on = FirstWith(hash, votes)};
}

}  // namespace sluice::node
