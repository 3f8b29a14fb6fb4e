// Buffers for payload on its way through: gathered runs, parity, and blocks to be scattered.
#pragma once

#include <memory>

#include "io/loop.h"

namespace sluice::transfer {

// Bytes on loan from a pool, until the last copy of `owner` goes. They start undefined.
struct Scratch {
  ByteSpan bytes;
  std::shared_ptr<const void> owner;
};

// Lends the buffer that came back last, which is likely still in cache and never faults. An unused
// pool soon holds nothing. Flow control, not the pool, limits how much is on loan.
class ScratchPool {
 public:
  explicit ScratchPool(io::Loop& loop);

  [[nodiscard]] Scratch Take(std::size_t bytes);
  [[nodiscard]] std::size_t idle_bytes() const;

 private:
  struct Shelf;
  struct Loan;

  void TrimLater();

  io::Loop& loop_;
  std::shared_ptr<Shelf> shelf_;  // Each loan shares it.
  bool used_ = false;
  bool trim_due_ = false;
  io::Lifetime lifetime_;
};

}  // namespace sluice::transfer
