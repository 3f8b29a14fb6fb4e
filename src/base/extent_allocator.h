// Which granules of a region are free.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <utility>
#include <vector>

namespace sluice {

struct Extent {
  std::uint32_t first = 0;
  std::uint32_t count = 0;

  [[nodiscard]] std::uint32_t end() const { return first + count; }
  bool operator==(const Extent&) const = default;
};

// Best fit, lowest address first, so the holes that a freed step leaves are used before memory
// that has gone cold. Not thread-safe.
class ExtentAllocator {
 public:
  explicit ExtentAllocator(std::uint32_t granules);

  [[nodiscard]] std::uint32_t free_granules() const { return free_granules_; }

  [[nodiscard]] std::optional<Extent> Take(std::uint32_t count);
  // In as few extents as possible. At least `count` granules must be free.
  [[nodiscard]] std::vector<Extent> TakeScattered(std::uint32_t count);
  // Takes exactly these granules, or none if any of them is not free.
  [[nodiscard]] bool Claim(Extent extent);
  void Free(Extent extent);

 private:
  using Holes = std::map<std::uint32_t, std::uint32_t>;  // From a hole's end to its size.

  void Add(Extent hole);
  void Resize(Holes::iterator hole, std::uint32_t count);

  Holes holes_;  // By end, which stays put when a hole's front is taken.
  std::set<std::pair<std::uint32_t, std::uint32_t>> by_size_;  // Size, then end.
  std::uint32_t free_granules_ = 0;
};

}  // namespace sluice
