// What shows a client's neighbours that it lives while its loop stands still, as when its threads
// wait for a core. They then send bare renewals for it. See journal/starved-hosts.md.
#pragma once

#include <atomic>

#include "io/neighbours.h"

namespace sluice::client {

// It lies in the memory that they share.
class Standstill {
 public:
  void Clear();
  void NoteLoopsThread(io::Neighbours::Thread thread) { loops_thread_ = thread; }
  void NoteKeeper(io::Neighbours::Thread thread) { keeper_ = thread; }

  // The keeper has run, and found another thread in the middle of a turn.
  void LeaveWord(Instant now) { word_at_ = now; }
  [[nodiscard]] bool HasWord(Instant now) const;
  // When a neighbour last sent a renewal for it.
  [[nodiscard]] Instant vouched_at() const { return vouched_at_; }

  // Whether a neighbour is to renew it now, whose loop last ticked at `ran_at`. With `again`, an
  // earlier renewal may have been lost. The caller must send the renewal.
  [[nodiscard]] bool Vouch(io::Neighbours& neighbours, Instant ran_at, Instant now, bool again);
  void NoteVouchedFor(Instant now);

 private:
  [[nodiscard]] bool WantsACore(io::Neighbours& neighbours);

  std::atomic<io::Neighbours::Thread> loops_thread_;
  std::atomic<io::Neighbours::Thread> keeper_;
  std::atomic<Instant> word_at_;
  std::atomic<Instant> vouched_at_;
};

}  // namespace sluice::client
