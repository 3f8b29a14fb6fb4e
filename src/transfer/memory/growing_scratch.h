// Buffers for payload on its way through: gathered runs, parity, and blocks to be scattered.
#pragma once

#include <list>
#include <memory>

#include "io/loop.h"
#include "io/scratch_pool.h"

namespace sluice::transfer {

// Bytes on loan from a pool, until the last copy of `owner` goes. They start undefined.
struct Scratch {
  ByteSpan bytes;
  std::shared_ptr<const void> owner;
};

// Adds pools as they are needed, and when unused soon holds none. Flow control, and not this,
// limits how much is on loan.
class GrowingScratch {
 public:
  explicit GrowingScratch(io::Loop& loop) : loop_(&loop) {}
  // For a thread that has no loop. It keeps its pools.
  GrowingScratch() = default;

  [[nodiscard]] Scratch Take(std::size_t bytes);
  [[nodiscard]] std::size_t idle_bytes() const;

 private:
  void TrimLater();

  io::Loop* loop_ = nullptr;
  std::list<io::ScratchPool> pools_;  // The oldest, and so the warmest, first.
  bool used_ = false;
  bool trim_due_ = false;
  io::Lifetime lifetime_;
};

}  // namespace sluice::transfer
