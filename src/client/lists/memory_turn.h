// A get from index lists uses its targets as scratch space. So gets that may share memory, as tiles
// with halos do, take turns, also among the clients of one process.
#pragma once

#include <unistd.h>

#include <list>
#include <span>
#include <vector>

#include "client/waiting/tries.h"

namespace sluice::client {

class MemoryTurn {
 public:
  using Line = std::list<MemoryTurn*>;  // The oldest first.

  // `line` and `tries` outlive it.
  MemoryTurn(io::Loop& loop, Line& line, Tries& tries, std::span<const Target> pieces);
  MemoryTurn(const MemoryTurn&) = delete;
  MemoryTurn& operator=(const MemoryTurn&) = delete;
  ~MemoryTurn();

  // Ends once no older get reaches into its memory.
  io::Coroutine<bool> Await();

 private:
  using Span = std::pair<std::uintptr_t, std::uintptr_t>;

  [[nodiscard]] MemoryTurn* NewestInTheWay() const;
  [[nodiscard]] bool IsBehindAnotherClient() const;
  [[nodiscard]] bool Overlaps(const MemoryTurn& other) const;

  io::Loop& loop_;
  Line& line_;
  Tries& tries_;
  std::vector<Span> spans_;  // From each piece's lowest address to past its highest, in order.
  Line::iterator place_;
  Line::iterator place_in_process_;
  pid_t process_ = getpid();  // A forked child inherits its parent's line.
  std::vector<std::function<void(bool)>> waiters_;
};

}  // namespace sluice::client
