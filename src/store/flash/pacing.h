// How fast flash is, and when it may next be used: after its rate allows, after a read, and after a
// failure.
#pragma once

#include <algorithm>
#include <atomic>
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

// The rate of the last few transfers, if it is under `limit`. A limit of 0 is none.
class Speedometer {
 public:
  explicit Speedometer(std::uint64_t limit) : limit_(limit == 0 ? kBeyondAnyDevice : limit) {}

  // From any thread. 0 until a transfer has been timed.
  [[nodiscard]] std::uint64_t bytes_per_s() const { return bytes_per_s_; }

  void Note(std::uint64_t bytes, Duration took) {
    const double kept = kRememberedBytes / (kRememberedBytes + static_cast<double>(bytes));
    bytes_ = kept * bytes_ + static_cast<double>(bytes);
    seconds_ =
        kept * seconds_ + std::chrono::duration<double>(std::max<Duration>(took, 1ns)).count();
    bytes_per_s_ =
        static_cast<std::uint64_t>(std::clamp(bytes_ / seconds_, 1.0, static_cast<double>(limit_)));
  }

 private:
  static constexpr double kRememberedBytes = 32 * kMiB;
  static constexpr std::uint64_t kBeyondAnyDevice = 1024 * kGiB;

  std::uint64_t limit_;
  double bytes_ = 0;
  double seconds_ = 0;
  std::atomic<std::uint64_t> bytes_per_s_ = 0;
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
