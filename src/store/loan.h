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

  // Once the index is recovered: what an earlier process had lent stays lent.
  [[nodiscard]] Status Resume();
  // Moves towards `bytes`. Returns how much more stays lent because the system has no memory for
  // it.
  std::uint64_t Set(std::uint64_t bytes);
  // All the way, as far as that is free.
  void RaiseTo(std::uint64_t bytes);

 private:
  void Lend(ByteSpan piece);
  [[nodiscard]] bool TakeBackLast();

  FragmentIndex& index_;
  io::Pages* pages_;
  std::vector<ByteSpan> pieces_;
  std::uint64_t bytes_ = 0;
};

}  // namespace sluice::store
