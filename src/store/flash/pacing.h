// When flash may next be used: after its rate allows, after a read, and after a failure.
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

// Reads from a cache empty the queue at once, though their readers are about to ask for more. A
// spill that slipped into each such gap would take most of the device, so it first waits a little.
// Between two spills these pauses add up to half the time of one, at most.
class Anticipation {
 public:
  void NoteRead(Instant now) { until_ = now + pause_; }
  void NoteSpill(Duration took) {
    pause_ = took / (2 * kPauses);
    pauses_left_ = kPauses;
  }
  // Until when to expect another read.
  [[nodiscard]] Instant Pause(Instant now) {
    if (until_ <= now || pauses_left_ == 0) return now;
    --pauses_left_;
    return until_;
  }

 private:
  static constexpr int kPauses = 8;

  Duration pause_{};
  int pauses_left_ = 0;
  Instant until_ = Instant::min();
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
