// Keeps a node's process away from its `--memory`.
//
// The shares of memory_shares.h bound what is in use. But a page stays resident once it has been
// used: each heap keeps the most that it ever held, and code stays that ran only at the start.
#pragma once

#include "base/basics.h"

namespace sluice::node {

inline constexpr std::uint64_t kSlackBytes = 8 * kMiB;

[[nodiscard]] std::uint64_t ResidentBytes();

class Slack {
 public:
  explicit Slack(std::uint64_t memory) : memory_(memory) {}

  // Gives such pages back, if less than kSlackBytes is left. Returns how soon to call it again.
  Duration Keep(Instant now);

 private:
  [[nodiscard]] bool Lacks(std::uint64_t bytes) const { return ResidentBytes() + bytes > memory_; }

  std::uint64_t memory_;
  Instant unmapped_at_ = Instant::min();
};

}  // namespace sluice::node
