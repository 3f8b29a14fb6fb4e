// The time that a leader writes into each entry, so that all nodes time a step alike, however late
// they apply it. No rule of the ledger depends on it.
#pragma once

#include <algorithm>

#include "base/basics.h"

namespace sluice::node {

// It counts microseconds since 1970 on a steady clock, and is put forward if another leader's was
// ahead.
class LogClock {
 public:
  // `offset` is the time since 1970 at which the loop's clock read 0.
  explicit LogClock(Duration offset) : offset_us_(offset / 1us) {}

  [[nodiscard]] std::uint64_t At(Instant now) const {
    return now.time_since_epoch() / 1us + offset_us_;
  }
  void NoteEntry(std::uint64_t time_us, Instant now) {
    offset_us_ += time_us - std::min(time_us, At(now));
  }

 private:
  std::uint64_t offset_us_;
};

}  // namespace sluice::node
