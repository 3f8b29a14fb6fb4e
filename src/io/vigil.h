// How long a neighbour's thread has been silent. Time in which it or its watcher only waits for a
// core is not silence. See journal/starved-hosts.md.
#pragma once

#include "io/neighbours.h"

namespace sluice::io {

class Vigil {
 public:
  // The watcher looks this often, and a thread that is well shows life at least as often.
  explicit Vigil(Duration period) : period_(period) {}

  // At the start, and at each sign of life.
  void Heard(Instant now);
  // At each look that finds none. Gives the silence, which has no end once the thread has halted.
  // A sign of life that came during the call is the caller's to notice.
  [[nodiscard]] Duration Look(Neighbours& neighbours, Neighbours::Thread thread, Instant now);

 private:
  Duration period_;
  Instant heard_at_;
  Instant looked_at_;
  Duration silence_{};
  Neighbours::Thread sighted_ = 0;  // Since it was last heard,
  Duration cpu_time_{};             // when it had used so much.
};

}  // namespace sluice::io
