// Buffers for payload on its way through: gathered runs, parity, and blocks to be scattered.
#pragma once

#include <list>
#include <memory>
#include <optional>

#include "io/loop.h"
#include "io/scratch_pool.h"

namespace sluice::transfer {

// Bytes on loan from a pool, until the last copy of `owner` goes. They start undefined.
struct Scratch {
  ByteSpan bytes;
  std::shared_ptr<const void> owner;
};

// Adds pools as they are needed, and when unused soon holds none. But if they are then needed
// again, as in each of a model's steps, it keeps a few for minutes, since fresh pages cost more
// than a small put's copies do. Flow control, and not this, limits how much is on loan.
class GrowingScratch {
 public:
  explicit GrowingScratch(io::Loop& loop) : loop_(&loop) {}
  // For a thread that has no loop. It keeps its pools.
  GrowingScratch() = default;

  [[nodiscard]] Scratch Take(std::size_t bytes);
  [[nodiscard]] std::size_t idle_bytes() const;

 private:
  [[nodiscard]] std::size_t LastingPools() const;
  void TrimLater();

  io::Loop* loop_ = nullptr;
  std::list<io::ScratchPool> pools_;  // The oldest, and so the warmest, first.
  bool used_ = false;
  bool recurs_ = false;  // The pools, if any, have been needed after earlier ones were given up.
  bool trim_is_late_ = false;
  std::optional<io::Lifetime> trim_;
};

}  // namespace sluice::transfer
