// Renews a lease from another thread, while the client's loop ends no turn.
// See journal/renewing-through-voters.md.
#pragma once

#include <atomic>
#include <condition_variable>
#include <memory>
#include <mutex>

#include "client/gateway/voter_calls.h"
#include "io/threads.h"

namespace sluice::client {

// On a crowded core, a thread that has worked waits seconds for its next turn, and one that has
// slept waits far less. So this one does nothing else, and never waits for a lock that a working
// one holds.
class SpareRenewals {
 public:
  ~SpareRenewals() { Stop(); }

  [[nodiscard]] Status Start(SessionId session);
  // For good, so that the lease lapses.
  void GiveUp();
  void Stop();

  // From the thread that has run the loop. `way` is null until a node has answered.
  void NoteTurn(const std::shared_ptr<const WayToVoters>& way);

 private:
  void Run(SessionId session);

  std::atomic<std::uint64_t> turns_ = 0;
  std::mutex way_mutex_;
  std::shared_ptr<const WayToVoters> way_;
  std::mutex sleep_mutex_;
  std::condition_variable ended_;
  std::atomic<bool> has_ended_ = false;
  io::Thread thread_;
};

}  // namespace sluice::client
