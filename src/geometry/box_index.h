// Finds the boxes that meet a given one, among many.
#pragma once

#include <cstdint>
#include <functional>
#include <optional>
#include <span>
#include <utility>
#include <vector>

#include "geometry/box_join.h"

namespace sluice::geometry {

// A few runs of boxes, of doubling size, each in the Z-order of their corners and under a tree of
// bounds. Two runs merge in one pass. Unlike an R-tree from a library, it takes its number of axes
// at run time.
class BoxIndex {
 public:
  using Range = geometry::Range;
  using Ranges = std::span<const Range>;  // One for each axis, none empty.

  explicit BoxIndex(std::size_t axes) : axes_(axes) {}

  // Boxes are numbered from 0 in the order added.
  void Add(Ranges box);
  // Gives its work, in comparisons.
  std::size_t ForEachMeeting(Ranges box, const std::function<void(std::size_t)>& visit) const;
  // For many boxes, one after the other, which are numbered from 0. Offers each with every one here
  // that it meets, until a pair is accepted, and says whether one was.
  bool FindMeeting(Ranges boxes, const AcceptPair& accept) const;

 private:
  struct Run {
    std::vector<std::uint32_t> numbers;
    std::vector<Range> boxes;
    // Each level bounds the one before it, a few at a time. The first bounds the boxes.
    std::vector<std::vector<Range>> bounds;
  };

  [[nodiscard]] Ranges At(const std::vector<Range>& boxes, std::size_t index) const {
    return {boxes.data() + index * axes_, axes_};
  }
  void Append(Run& run, const Run& from, std::size_t index) const;
  [[nodiscard]] Run Sorted(const Run& run) const;
  [[nodiscard]] Run Merged(const Run& first, const Run& second) const;
  void Bound(Run& run) const;
  [[nodiscard]] bool SearchIsCheaperThanJoin(Ranges boxes) const;
  std::size_t Search(const Run& run, std::size_t level, std::size_t first, std::size_t count,
                     Ranges box, const std::function<void(std::size_t)>& visit) const;

  std::size_t axes_;
  std::uint32_t added_ = 0;
  std::vector<Run> runs_;  // The longest first.
  Run newest_;             // In no order, and with no bounds.
};

// Two of these boxes that meet, if any do. The lower number is first.
[[nodiscard]] std::optional<std::pair<std::uint32_t, std::uint32_t>> FindOverlap(
    std::size_t axes, BoxIndex::Ranges boxes);

}  // namespace sluice::geometry
