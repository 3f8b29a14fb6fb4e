// The largest of the durations noted lately.
#pragma once

#include "base/basics.h"

namespace sluice {

class RecentPeak {
 public:
  // Long enough to span the time that a model computes between two bursts of load.
  static constexpr Duration kMemory = 10s;

  void Note(Duration value, Instant now) {
    if (value < At(now)) return;
    peak_ = value;
    expires_ = now + kMemory;
  }
  [[nodiscard]] Duration At(Instant now) const { return now < expires_ ? peak_ : Duration(); }

 private:
  Duration peak_{};
  Instant expires_;
};

}  // namespace sluice
