#include "node/replication/hash_votes.h"

#include <algorithm>
#include <map>
#include <ranges>

namespace sluice::node {

HashVerdict JudgeHashes(std::span<const core::StateHash> votes, bool over) {
  using Standing = core::StateHash::Standing;
  if (votes.empty() || votes.size() <= votes.back().voters / 2) return {};
  const std::size_t voters = votes.back().voters;
  const auto with = [&](Standing standing) -> std::size_t {
    return std::ranges::count(votes, standing, &core::StateHash::standing);
  };
  const bool only_copies = with(Standing::kCopied) == votes.size();
  std::map<std::uint64_t, std::size_t> witnesses;  // By hash.
  for (const core::StateHash& vote : votes) {
    if (only_copies || vote.standing != Standing::kCopied) ++witnesses[vote.hash];
  }
  const auto [hash, most] = *std::ranges::max_element(
      witnesses, {}, &std::pair<const std::uint64_t, std::size_t>::second);
  if (std::ranges::count(std::views::values(witnesses), most) > 1 ||
      (most == 1 && with(Standing::kDisputed) > 0)) {
    return {.tied = true};
  }
  if (most > voters / 2 || over || votes.size() >= voters) return {hash};
  return {};
}

}  // namespace sluice::node
