// The port through which the processes of one host work together.
#pragma once

#include "base/basics.h"

namespace sluice::io {

// Those who met under one name: see Loop::Meet. Any of them may stop or die at any instruction, so
// nothing in their memory can be a lock, and nothing there is to be trusted.
class Neighbours {
 public:
  using Bell = std::uint64_t;

  virtual ~Neighbours() = default;
  // The same bytes for them all, aligned to a cache line, and zeros at first.
  [[nodiscard]] virtual ByteSpan memory() = 0;
  [[nodiscard]] virtual Bell own_bell() const = 0;
  // Never blocks. Rings may merge, or be lost.
  virtual void Ring(Bell bell) = 0;
};

// Processes in different time namespaces may see each other's times as in the future.
[[nodiscard]] inline bool Within(Duration span, Instant then, Instant now) {
  return then > now - span && then < now + span;
}

}  // namespace sluice::io
