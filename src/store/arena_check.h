// Verifies the records that an earlier process left in the arena, while the store already serves.
// Once one record has gone bad, it verifies them all, since nobody reads parity.
#pragma once

#include <atomic>

#include "store/fragment_index.h"

namespace sluice::store {

class ArenaCheck {
 public:
  ArenaCheck(FragmentIndex& index, std::uint64_t arena_bytes);

  // The loops share the work. With none, it is done when this returns. It must not be running.
  void Start(std::span<io::Loop* const> loops, FragmentIndex::Which which);
  // Thread-safe.
  [[nodiscard]] bool running() const { return workers_ > 0; }

 private:
  void Work(io::Loop& loop);
  // False if there is none left.
  bool CheckNextStretch();

  FragmentIndex& index_;
  const std::uint64_t granules_;
  FragmentIndex::Which which_{};
  std::atomic<std::uint64_t> next_granule_ = 0;
  std::atomic<std::size_t> workers_ = 0;
};

}  // namespace sluice::store
