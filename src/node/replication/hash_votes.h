// Which state is right, by the hashes that the voters have put in the log for one entry.
#pragma once

#include <optional>
#include <span>

#include "protocol/commands.h"

namespace sluice::node {

// In a vote that stands up for no state.
inline constexpr std::uint64_t kNoHash = 0;

[[nodiscard]] bool IsWitness(const core::StateHash& vote);
[[nodiscard]] bool HashesDiffer(std::span<const core::StateHash> votes);

struct HashVerdict {
  std::optional<std::uint64_t> right_hash;
  // Most voters have voted, and nothing shows which of their states is right.
  bool tied = false;
  // A node with the right hash, if that has only one source, and some voter has not voted.
  NodeId rests_on = kNoNode;
};

// A replica that was copied from another only repeats that one's word, so it is no witness,
// and witnesses that may have one source count as one.
// The state with most witnesses is right: at once if
// those are most voters, and otherwise when most have voted and the vote is `over`.
// It takes two witnesses if any vote differs, or is disputed.
// It also does while an absent voter may only be late: while fewer nodes are `dead` than absent.
[[nodiscard]] HashVerdict JudgeHashes(std::span<const core::StateHash> votes, bool over,
                                      std::size_t dead);

}  // namespace sluice::node
