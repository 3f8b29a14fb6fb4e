// The part of the arena whose memory the ledger has borrowed.
#pragma once

#include <vector>

#include "io/pages.h"
#include "store/fragment_index.h"

namespace sluice::store {

// For one thread.
class Loan {
 public:
  Loan(FragmentIndex& index, io::Pages* pages) : index_(index), pages_(pages) {}

  // Moves towards `bytes`.
  void Set(std::uint64_t bytes);

 private:
  struct Piece {
    Slot slot;
    Spans spans;
  };

  [[nodiscard]] bool TakeBackLast();

  FragmentIndex& index_;
  io::Pages* pages_;
  std::vector<Piece> pieces_;
  std::uint64_t bytes_ = 0;
};

}  // namespace sluice::store
