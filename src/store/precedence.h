// For how long puts have been going first on a node.
//
// A model waits for its puts, and then computes. So other work can give way for a whole burst, and
// make that up in the pause. Where no pause comes it would starve, so its patience is limited.
#pragma once

#include <atomic>
#include <optional>

#include "base/basics.h"

namespace sluice::store {

// Thread-safe.
class Precedence {
 public:
  // No work gives way for longer.
  static constexpr Duration kMostPatience = 5s;

  // The start or the end of a put's fragment of that size has arrived.
  void NoteFragment(std::uint64_t bytes, Instant now);
  // The time with puts that pauses have not made up for. None during a pause.
  [[nodiscard]] std::optional<Duration> Owed(Instant now) const;

 private:
  std::atomic<Instant> noted_at_ = Instant::min();
  std::atomic<Duration> owed_{};
};

}  // namespace sluice::store
