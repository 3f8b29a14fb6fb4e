// The port through which the processes of one host work together.
#pragma once

#include "base/basics.h"
#include "io/sighting.h"

namespace sluice::io {

// Those who met under one name: see Loop::Meet. Any of them may stop or die at any instruction, so
// nothing in their memory can be a lock, and nothing there is to be trusted.
class Neighbours {
 public:
  using Bell = std::uint64_t;
  using Thread = std::uint64_t;  // 0: nobody.

  virtual ~Neighbours() = default;
  // The same bytes for them all, aligned to a cache line, and zeros at first.
  [[nodiscard]] virtual ByteSpan memory() = 0;
  // For memory that is mostly a ring: this process has taken `bytes` from `start` on, counted in
  // all that was ever taken. Each process faults on each small page that it touches, which costs it
  // several times the copy. So a ring that gets much use is given huge ones.
  virtual void NoteTaken(std::uint64_t /*start*/, std::uint64_t /*bytes*/) {}
  [[nodiscard]] virtual Bell own_bell() const = 0;
  // Never blocks. Rings may merge, or be lost.
  virtual void Ring(Bell bell) = 0;
  // The one that calls. It is cheap enough to leave in the memory with each sign of life.
  [[nodiscard]] virtual Thread own_thread() const = 0;
  // It asks the kernel, so it is for a thread that is late: see io/vigil.h. Of another PID
  // namespace it knows only those that have lately rung its bell.
  [[nodiscard]] virtual Sighting Sight(Thread thread) = 0;
};

// Processes in different time namespaces may see each other's times as in the future.
[[nodiscard]] inline bool Within(Duration span, Instant then, Instant now) {
  return then > now - span && then < now + span;
}

}  // namespace sluice::io
