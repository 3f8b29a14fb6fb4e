// Doing things no more often than is useful.
#pragma once

#include <optional>

#include "io/loop.h"

namespace sluice::node {

// How often a lasting trouble is logged.
inline constexpr Duration kWarningPeriod = 60s;

// Between the leader's passes over so many steps and streams, which then take only a small part of
// its time.
[[nodiscard]] constexpr Duration PassPeriodFor(std::size_t records) {
  return 50us * static_cast<Duration::rep>(records);
}

// Says yes at most once a period.
class Pace {
 public:
  bool Due(Instant now, Duration period) {
    if (last_ && now - *last_ < period) return false;
    last_ = now;
    return true;
  }
  void Reset() { last_.reset(); }

 private:
  std::optional<Instant> last_;
};

// Runs a task once for any number of requests, so that work gathers in between.
class Flusher {
 public:
  Flusher(io::Loop& loop, io::Task flush) : loop_(loop), flush_(std::move(flush)) {}

  // After the events that are already due, and after any hold.
  void Soon() {
    if (std::exchange(requested_, true)) return;
    io::Task task = lifetime_.Guard([this] {
      requested_ = false;
      flush_();
    });
    Held() ? loop_.After(held_until_ - loop_.Now(), std::move(task)) : loop_.Post(std::move(task));
  }
  void HoldFor(Duration gap) { held_until_ = loop_.Now() + gap; }
  // Timers are coarse, so a short hold is not worth waiting out.
  [[nodiscard]] bool Held() const { return held_until_ - loop_.Now() > 500us; }

 private:
  io::Loop& loop_;
  io::Task flush_;
  Instant held_until_;
  bool requested_ = false;
  io::Lifetime lifetime_;
};

}  // namespace sluice::node
