// When flash may next be used: after its rate allows, and after a failure.
#pragma once

#include <algorithm>
#include <chrono>

#include "base/basics.h"

namespace sluice::store {

// Holds transfers to an average rate. 0 is no limit.
class Pacer {
 public:
  explicit Pacer(std::uint64_t bytes_per_s) : bytes_per_s_(bytes_per_s) {}

  [[nodiscard]] Instant ready_at() const { return ready_at_; }

  void Charge(Instant started, std::uint64_t bytes) {
    if (bytes_per_s_ == 0) return;
    const std::chrono::duration<double> cost(static_cast<double>(bytes) /
                                             static_cast<double>(bytes_per_s_));
    ready_at_ = std::max(ready_at_, started - kCatchUp) + std::chrono::ceil<Duration>(cost);
  }

 private:
  // Time lost to a late timer or a slow sync is made up, but idle time earns no more than this.
  static constexpr Duration kCatchUp = 50ms;

  std::uint64_t bytes_per_s_;
  Instant ready_at_ = Instant::min();
};

class Backoff {
 public:
  [[nodiscard]] Instant ready_at() const { return ready_at_; }

  void Note(bool succeeded, Instant now) {
    delay_ = succeeded ? Duration::zero() : std::clamp(2 * delay_, kFirstDelay, kLongestDelay);
    ready_at_ = now + delay_;
  }

 private:
  static constexpr Duration kFirstDelay = 50ms;
  static constexpr Duration kLongestDelay = 2s;

  Duration delay_{};
  Instant ready_at_ = Instant::min();
};

}  // namespace sluice::store
