// A neighbour's bell, which is a socket for datagrams. Internal to this layer.
//
// Threads of different PID namespaces cannot look each other up. So a ring to another namespace
// carries the ringing thread's record in /proc, and the bell keeps the last few.
#pragma once

#include <deque>

#include "io/descriptor.h"
#include "io/neighbours.h"

namespace sluice::io {

class Doorbell {
 public:
  explicit Doorbell(std::uint64_t random);

  [[nodiscard]] Neighbours::Bell name() const { return name_; }
  // Empty if nobody can ring it.
  [[nodiscard]] const Descriptor& socket() const { return socket_; }

  void Ring(Neighbours::Bell other);
  // Takes the rings that have come.
  void Answer();
  // Null unless that thread has lately rung from another namespace.
  [[nodiscard]] const Descriptor* RecordOf(Neighbours::Thread thread) const;

 private:
  struct Caller {
    Neighbours::Thread thread = 0;
    Descriptor record;
  };

  [[nodiscard]] bool RingWithRecord(Neighbours::Bell other);
  // False if there is none.
  [[nodiscard]] bool TakeOneRing();

  Neighbours::Bell name_;
  Descriptor socket_;
  bool has_foreign_callers_ = false;
  std::deque<Caller> callers_;  // The latest last.
};

}  // namespace sluice::io
