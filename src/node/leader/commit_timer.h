// How long the leader's entries take to commit. It times one at a time.
#pragma once

#include <algorithm>
#include <optional>

#include "base/basics.h"

namespace sluice::node {

class CommitTimer {
 public:
  void NoteProposed(LogIndex index, Instant now) {
    if (!timed_) timed_ = {index, now};
  }
  void NoteApplied(LogIndex index, Instant now) {
    if (!timed_ || index < timed_->index) return;
    const Duration took = now - timed_->since;
    mean_ = IsFresh(now) ? mean_ + (took - mean_) / kEntriesInMean : took;
    timed_at_ = now;
    timed_.reset();
  }

  // False if there have been no entries lately.
  [[nodiscard]] bool IsUnder(Duration limit, Instant now) const {
    return IsFresh(now) && mean_ < limit && (!timed_ || now - timed_->since < kOutlier * limit);
  }

 private:
  static constexpr int kEntriesInMean = 16;
  static constexpr int kOutlier = 4;
  static constexpr Duration kMemory = 2s;

  struct Timed {
    LogIndex index = 0;
    Instant since;
  };

  [[nodiscard]] bool IsFresh(Instant now) const { return timed_at_ > now - kMemory; }

  std::optional<Timed> timed_;
  std::optional<Instant> timed_at_;
  Duration mean_{};
};

}  // namespace sluice::node
