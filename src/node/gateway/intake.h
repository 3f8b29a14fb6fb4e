// Keeps clients' long requests within a fixed amount of memory, from their first byte until the
// ledger has them. The others wait their turn in the kernel.
#pragma once

#include <deque>
#include <functional>
#include <memory>

#include "io/loop.h"

namespace sluice::node {

class Intake {
 public:
  // A request's part of the memory, until it is destroyed. It must not outlive the intake.
  using Room = std::shared_ptr<const void>;
  // `let_in` is called in a task of its own, with a key that TryTake refused.
  using LetIn = std::function<void(std::uint64_t key, Room)>;

  Intake(io::Loop& loop, std::uint64_t arena_bytes, LetIn let_in);

  // Null if the request must wait. One of any size may go while there is room at all.
  [[nodiscard]] Room TryTake(std::uint64_t key, std::size_t bytes);
  // For a request that has arrived already.
  [[nodiscard]] Room Take(std::size_t bytes);

 private:
  [[nodiscard]] bool crowded() const { return !waiting_.empty(); }
  void LetMoreIn();

  io::Loop& loop_;
  std::size_t most_bytes_;
  LetIn let_in_;
  std::size_t held_bytes_ = 0;
  std::deque<std::pair<std::uint64_t, std::size_t>> waiting_;
  io::Lifetime lifetime_;
};

}  // namespace sluice::node
