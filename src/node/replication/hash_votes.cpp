#include "node/replication/hash_votes.h"

#include <algorithm>
#include <map>
#include <ranges>

namespace sluice::node {

bool IsWitness(const core::StateHash& vote) {
  return vote.hash != kNoHash && vote.standing != core::StateHash::Standing::kCopied;
}

namespace {

bool HasSkipped(const core::StateHash& vote) {
  return vote.standing == core::StateHash::Standing::kSkipped;
}

// For each hash that a vote stands up for. States that have skipped entries differ from all others,
// however sound. So only the first of them stands, and only if no whole one does.
std::map<std::uint64_t, std::size_t> CountWitnesses(std::span<const core::StateHash> votes) {
  bool one_stands = std::ranges::any_of(
      votes, [](const core::StateHash& vote) { return IsWitness(vote) && !HasSkipped(vote); });
  std::map<std::uint64_t, std::size_t> witnesses;
  for (const core::StateHash& vote : votes) {
    if (HasSkipped(vote) && std::exchange(one_stands, true)) continue;
    if (vote.hash != kNoHash) witnesses[vote.hash] += IsWitness(vote) ? 1 : 0;
  }
  return witnesses;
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
  if (most > voters / 2 || votes.size() >= voters) return {hash};
  if (over && (most >= 2 || votes.size() + dead >= voters)) return {hash};
  return {};
}

}  // namespace sluice::node
