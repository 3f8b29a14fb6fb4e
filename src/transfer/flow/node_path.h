// What a host has learned of the way to one node, and back. It lies in the board's shared memory.
#pragma once

#include <atomic>

#include "transfer/flow/budget.h"
#include "wire/data_messages.h"

namespace sluice::transfer {

// All zeros at first. Of two answers that race, one may go uncounted.
class NodePath {
 public:
  // What the quickest request takes. 0: unknown.
  [[nodiscard]] Duration quickest() const { return quickest_.load(std::memory_order_relaxed); }

  Legs Note(const RoundTrip& trip, Instant now);
  // For a request that waited for its connection too. The first ones of a burst find the queues
  // empty, and no later one may. Returns the new quickest().
  Duration NoteAtMost(const RoundTrip& trip);

  // The node is told of the latest, once, so that it can keep that queue short: see store::Pace.
  void NoteWayBack(const RoundTrip& trip, Duration queued);
  [[nodiscard]] std::optional<wire::WayBack> TakeWayBack();
  // A host's first request after a pause has a report, however old or empty, which shows the pause.
  void NoteReply();

 private:
  struct alignas(std::uint64_t) News {
    std::uint32_t clock_us;
    std::uint16_t queued_us;
    std::uint8_t clear_run;
    std::uint8_t told;
  };
  static_assert(std::atomic<News>::is_always_lock_free);

  // The quickest crossing has the difference of the two clocks in it, so any excess is queue.
  class OneWay {
   public:
    // Returns the queue, which is at most `possible`, and errs on the short side.
    Duration Note(std::uint32_t crossing_us, Duration possible, Instant now);

   private:
    std::atomic<std::uint32_t> least_us_;
    std::atomic<Instant> least_at_;
  };

  std::atomic<Duration> quickest_;
  OneWay there_;
  OneWay back_;
  std::atomic<News> news_;
};

}  // namespace sluice::transfer
