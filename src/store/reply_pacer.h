// Holds large replies back, so that the queue on a node's outbound link stays short.
//
// Calls to writers, acknowledgements and the ledger's messages all stand in that queue, whereas a
// reply that waits here is in nobody's way. How many bytes may be in flight follows how long
// flights take, so it grows with the link. See journal/pacing-replies.md.
#pragma once

#include <atomic>
#include <deque>
#include <vector>

#include "io/loop.h"
#include "store/reply_pacing.h"
#include "store/turnstile.h"

namespace sluice::store {

class ReplyPacer {
 public:
  // `turnstile` is that of the same link.
  ReplyPacer(io::Loop& loop, const Turnstile& turnstile, const ReplyPacing& pacing);

  // Calls `send`, which puts `bytes` on `channel`: at once, or later from a task of the loop.
  void Offer(const io::Channel& channel, std::uint32_t bytes, io::Task send);
  // Call it before the channel goes. Its replies are dropped.
  void Forget(const io::Channel& channel);
  // How many have had to wait so far. From any thread.
  [[nodiscard]] std::uint64_t held_replies() const { return held_replies_; }

 private:
  struct Reply {
    const io::Channel* channel = nullptr;
    std::uint32_t bytes = 0;
    io::Task send;
  };
  // A reply that has been sent, and is not known to have arrived.
  struct Flight {
    std::uint32_t bytes = 0;
    Instant began;
    bool late = false;
  };
  struct Route {
    const io::Channel* channel = nullptr;
    std::vector<Flight> flights{};  // Oldest first.
  };

  [[nodiscard]] bool HasRoom() const;
  void Launch(const Reply& reply);
  void NoteArrivals();
  void NoteArrivals(Route& route);
  [[nodiscard]] bool Prompt(Duration flown) const;
  [[nodiscard]] std::uint32_t StepFor(const Flight& flight) const;
  void ReleaseSoon();

  io::Loop& loop_;
  const Turnstile& turnstile_;
  const ReplyPacing pacing_;
  std::deque<Reply> held_;
  std::atomic<std::uint64_t> held_replies_ = 0;
  std::vector<Route> routes_;  // Those that have flights.
  std::uint64_t flying_bytes_ = 0;
  std::uint64_t limit_bytes_;
  Duration quickest_;  // of all flights
  bool release_due_ = false;
  io::Lifetime lifetime_;
};

}  // namespace sluice::store
