// Keeps a node's process away from its `--memory`.
//
// The shares of memory_shares.h bound what is in use. But a page stays resident once it has been
// used: each heap keeps the most that it ever held, and code stays that ran only at the start.
#pragma once

#include "base/basics.h"

namespace sluice::node {

inline constexpr std::uint64_t kSlackBytes = 8 * kMiB;

// What an arena takes back from the ledger is allocated at once, but the kernel counts it as the
// process's only once it is used.
[[nodiscard]] std::uint64_t ResidentBytes(std::uint64_t allocated_in_arena = 0);

class Slack {
 public:
  explicit Slack(std::uint64_t memory, int arena_descriptor = -1)
      : memory_(memory), arena_descriptor_(arena_descriptor) {}

  // Gives such pages back, if less than kSlackBytes is left. Returns how soon to call it again.
  Duration Keep(Instant now);

 private:
  [[nodiscard]] bool Lacks(std::uint64_t bytes) const;

  std::uint64_t memory_;
  int arena_descriptor_;
  Instant unmapped_at_ = Instant::min();
};

}  // namespace sluice::node
