// Finds the boxes that meet a given one, among many.
#pragma once

#include <cstdint>
#include <functional>
#include <span>
#include <vector>

namespace sluice::geometry {

// A few static bounding-box trees of doubling size, merged as boxes arrive. Unlike an R-tree from
// a library, it takes its number of axes at run time.
class BoxIndex {
 public:
  struct Range {
    std::uint64_t low = 0;
    std::uint64_t high = 0;  // one past
  };
  using Ranges = std::span<const Range>;  // One for each axis, none empty.

  explicit BoxIndex(std::size_t axes) : axes_(axes) {}

  // Boxes are numbered from 0 in the order added.
  void Add(Ranges box);
  void ForEachMeeting(Ranges box, const std::function<void(std::size_t)>& visit) const;

 private:
  // Covers order_[first, first + count). Node n's children are 2n + 1 and 2n + 2.
  struct Tree {
    std::size_t first = 0;
    std::size_t count = 0;
    std::vector<Range> bounds;
  };
  struct Subtree {
    std::size_t node = 0;
    std::size_t first = 0;
    std::size_t count = 0;
    [[nodiscard]] Subtree Left() const { return {2 * node + 1, first, count / 2}; }
    [[nodiscard]] Subtree Right() const {
      return {2 * node + 2, first + count / 2, count - count / 2};
    }
  };

  [[nodiscard]] Ranges At(const std::vector<Range>& boxes, std::size_t index) const {
    return Ranges(boxes).subspan(index * axes_, axes_);
  }
  void Build(Tree& tree, Subtree part);
  void Search(const Tree& tree, Subtree part, Ranges box,
              const std::function<void(std::size_t)>& visit) const;

  std::size_t axes_;
  std::vector<Range> boxes_;
  std::vector<std::uint32_t> order_;
  std::vector<Tree> trees_;
};

}  // namespace sluice::geometry
