// Lets threads of several processes sleep until something changes. std::atomic's own waiting works
// only within a process.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <optional>

#include "base/basics.h"

namespace sluice::bench {

// Lives in shared memory. To wait for a condition: read Rings, test the condition, then Wait.
class alignas(64) Bell {
 public:
  [[nodiscard]] std::uint32_t Rings() const { return rings_; }

  // Returns at once unless the count is still `rings`, and may return early.
  void Wait(std::uint32_t rings, std::optional<Duration> limit = std::nullopt);
  void Ring();

 private:
  using Word = std::atomic<std::uint32_t>;

  // Those who wait for one ring sleep apart from those who already wait for the next.
  Word& RoomFor(std::uint32_t rings) { return rooms_[rings % rooms_.size()]; }

  Word rings_ = 0;
  std::array<Word, 32> rooms_{};
};

}  // namespace sluice::bench
