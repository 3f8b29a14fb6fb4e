// How fast a node may send large replies by one card, so that no queue stands beyond its host.
//
// A rack's uplink or a switch's port holds puts up as the card's own queue does, but the node's
// kernel cannot see it. Readers can, and report it with their next requests. While they find one,
// replies leave evenly, at the rate that keeps it short. See journal/queues-beyond-the-host.md.
#pragma once

#include <atomic>
#include <map>
#include <mutex>
#include <string>

#include "wire/data_messages.h"

namespace sluice::store {

// Thread-safe.
class Pace {
 public:
  // Otherwise Book would give the present time.
  [[nodiscard]] bool binds() const { return binds_.load(std::memory_order_relaxed); }
  // When a reply of that size may leave. The caller's turn is kept until then.
  [[nodiscard]] Instant Book(std::uint64_t bytes, Instant asked_at, Instant now);

  void NoteSent(std::uint64_t bytes) { sent_bytes_.fetch_add(bytes, std::memory_order_relaxed); }
  void NoteReport(const wire::WayBack& report, bool puts_go_first, Instant now);

 private:
  // What the node sends, and what queue that meets, while there is no pace.
  struct Survey {
    Instant began_at;
    std::uint64_t sent_before = 0;
    Duration excess{};  // Over the aim. The sum
    int reports = 0;    // of so many.
  };

  void Watch(Duration excess, Instant now);
  void Steer(const wire::WayBack& report, Duration aim, Duration step, Instant now);
  void Lift(Instant now);

  std::atomic<bool> binds_ = false;
  std::atomic<std::uint64_t> sent_bytes_ = 0;
  std::mutex mutex_;
  Instant news_of_;  // When the reply of the latest report left.
  Duration lag_{};   // The usual age of a report.
  Duration line_{};  // The usual wait of a read.
  Survey survey_;
  Instant welcomed_at_;  // A survey was last begun for a host that had paused.
  // In bytes a second: what the survey found, what the link is thought to carry, and the pace.
  double free_rate_ = 0;
  double link_rate_ = 0;
  double rate_ = 0;
  Instant free_at_;          // All booked replies have left.
  Instant held_at_;          // A reply last had to wait.
  std::int64_t heeded_ = 0;  // Negative if this pace has hardly ever made the queue short.
  Instant futile_at_;
  Duration respite_{};  // From then, with no pace.
};

// Thread-safe.
class Paces {
 public:
  [[nodiscard]] Pace& Of(const std::string& card) {
    const std::scoped_lock lock(mutex_);
    return paces_[card];
  }

 private:
  std::mutex mutex_;
  std::map<std::string, Pace> paces_;
};

}  // namespace sluice::store
