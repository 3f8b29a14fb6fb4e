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

// How granules lie in the system's pages.
struct Paging {
  std::uint32_t granules = 1;  // In a page,
  std::uint32_t before = 0;    // and in the first one, before granule 0.
};

// Best fit, lowest address first, so the holes that a freed step leaves are used before memory
// that has gone cold. Not thread-safe.
class ExtentAllocator {
 public:
  explicit ExtentAllocator(std::uint32_t granules, Paging paging = {});

  [[nodiscard]] std::uint32_t free_granules() const { return free_granules_; }
  // Those of them that make up whole pages, in holes of two pages or more.
  [[nodiscard]] std::uint32_t free_in_pages() const { return free_in_pages_; }

  [[nodiscard]] std::optional<Extent> Take(std::uint32_t count);
  // In as few extents as possible. At least `count` granules must be free.
  [[nodiscard]] std::vector<Extent> TakeScattered(std::uint32_t count);
  // The lowest that are free, or none unless all of those lie before `end`.
  [[nodiscard]] std::vector<Extent> TakeLowest(std::uint32_t count, std::uint32_t end);
  // Whole pages from one hole, with up to `count` granules. None if there is no such page.
  [[nodiscard]] std::optional<Extent> TakePages(std::uint32_t count);
  // Takes exactly these granules, or none if any of them is not free.
  [[nodiscard]] bool Claim(Extent extent);
  void Free(Extent extent);

 private:
  using Holes = std::map<std::uint32_t, std::uint32_t>;  // From a hole's end to its size.

  [[nodiscard]] Extent PagesIn(Extent hole) const;
  void Add(Extent hole);
  void Resize(Holes::iterator hole, std::uint32_t count);

  Paging paging_;
  Holes holes_;  // By end, which stays put when a hole's front is taken.
  std::set<std::pair<std::uint32_t, std::uint32_t>> by_size_;  // Size, then end.
  std::uint32_t free_granules_ = 0;
  std::uint32_t free_in_pages_ = 0;
};

}  // namespace sluice
