// How long a host's requests stand in the queue that they all share, be that at its card, at a
// switch or in a hypervisor. A peer is not silent while its answer may still be in that queue, and
// a new connection would only lengthen it. See journal/jammed-hosts.md.
#pragma once

#include <algorithm>
#include <atomic>

#include "base/periods.h"
#include "io/neighbours.h"

namespace sluice::io {

// For memory that the host's processes share. It goes by the last request to be sent, of those that
// were answered. So one prompt peer outweighs any slow ones, and nothing is left once answers stop.
class QueueDelay {
 public:
  // The first answer on a connection has taken three round trips.
  void Note(Duration took, bool first, Instant answered_at) {
    const Instant sent_at = answered_at - took / (first ? 3 : 1);
    const Instant latest = sent_at_.load(std::memory_order_relaxed);
    if (sent_at < latest && Within(kLongest, latest, answered_at)) return;
    sent_at_.store(sent_at, std::memory_order_relaxed);
    answered_at_.store(answered_at, std::memory_order_relaxed);
  }

  [[nodiscard]] Duration At(Instant now) const {
    const Instant sent_at = sent_at_.load(std::memory_order_relaxed);
    const Instant answered_at = answered_at_.load(std::memory_order_relaxed);
    if (!Within(2 * kLongest, sent_at, now) || !Within(kLongest, answered_at, now)) return {};
    const Duration delay = std::min(answered_at - sent_at, kLongest);
    return delay >= kTickPeriod && now - answered_at < kLeastSilence + delay ? delay : Duration();
  }

 private:
  static constexpr Duration kLongest = 10s;

  std::atomic<Instant> sent_at_;
  std::atomic<Instant> answered_at_;
};

// The part of one wait that such a queue explains.
class Excuse {
 public:
  // What is left of `awake`, for io::Silence. It is never nothing, which would be a sign of life.
  Duration Deduct(Duration awake, Duration queue_delay) {
    // A connection takes two round trips before its peer shows life.
    const Duration excused = std::min(awake, 5 * queue_delay / 2 - excused_) - 1ns;
    if (excused <= 0s) return awake;
    excused_ += excused;
    return awake - excused;
  }
  // The peer has shown life, or something more has been sent for it to answer.
  void Renew() { excused_ = {}; }

 private:
  Duration excused_{};
};

}  // namespace sluice::io
