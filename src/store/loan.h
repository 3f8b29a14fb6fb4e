// The part of the arena that has no memory: what the ledger has borrowed, and what a new arena has
// yet to be given. Both are holes in its file, which no record uses until they are filled.
#pragma once

#include <atomic>
#include <mutex>
#include <vector>

#include "io/pages.h"
#include "store/fragment_index.h"

namespace sluice::store {

// Thread-safe.
class Loan {
 public:
  // More than a moment's worth is taken back on the `loops`, if there are any.
  Loan(FragmentIndex& index, io::Pages* pages, std::vector<io::Loop*> loops)
      : index_(index), pages_(pages), loops_(std::move(loops)) {}

  // Once the index is recovered. Every hole stays lent until the first Set.
  [[nodiscard]] Status Resume();
  // Moves towards `bytes`. Returns how much more stays lent because the system has no memory for
  // it.
  std::uint64_t Set(std::uint64_t bytes);
  // All the way, as far as that is free.
  void RaiseTo(std::uint64_t bytes);

  // What the loops have yet to take back.
  [[nodiscard]] std::uint64_t ReturningBytes() const;
  // Does a moment of their work. False if there is none, or the system refuses.
  bool TakeBackMore();

 private:
  [[nodiscard]] bool Resume(ByteSpan hole);
  void Lend(ByteSpan piece);
  void Work(io::Loop& loop);
  [[nodiscard]] std::uint64_t LentBytes() const;
  [[nodiscard]] bool TakeBack(std::uint64_t most_bytes);

  FragmentIndex& index_;
  io::Pages* pages_;
  const std::vector<io::Loop*> loops_;
  std::atomic<std::size_t> workers_ = 0;
  std::atomic<bool> refused_ = false;

  mutable std::mutex mutex_;
  std::vector<ByteSpan> pieces_;  // The last is taken back first, from its start.
  std::uint64_t bytes_ = 0;       // Theirs.
  std::uint64_t wanted_bytes_ = 0;
};

}  // namespace sluice::store
