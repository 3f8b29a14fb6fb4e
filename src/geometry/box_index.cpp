#include "geometry/box_index.h"

#include <algorithm>

namespace sluice::geometry {
namespace {

constexpr std::size_t kLeafBoxes = 8;

bool Meet(BoxIndex::Ranges a, BoxIndex::Ranges b) {
  return std::ranges::equal(a, b, [](auto x, auto y) { return x.low < y.high && y.low < x.high; });
}

}  // namespace

void BoxIndex::Add(Ranges box) {
  Tree tree{.first = order_.size(), .count = 1};
  order_.push_back(order_.size());
  boxes_.insert(boxes_.end(), box.begin(), box.end());
  for (; !trees_.empty() && trees_.back().count == tree.count; trees_.pop_back()) {
    tree.first = trees_.back().first;
    tree.count *= 2;
  }
  tree.bounds.resize((2 * std::max<std::size_t>(tree.count / kLeafBoxes, 1) - 1) * axes_);
  Build(tree, {0, tree.first, tree.count});
  trees_.push_back(std::move(tree));
}

void BoxIndex::Build(Tree& tree, Subtree part) {
  const std::span members = std::span(order_).subspan(part.first, part.count);
  // Split where the boxes are most spread out for their size.
  std::size_t best_axis = 0;
  double best_spread = 0;
  for (std::size_t axis = 0; axis < axes_; ++axis) {
    Range bound = At(boxes_, members[0])[axis];
    double widths = 0;
    for (const std::uint32_t member : members) {
      const Range range = At(boxes_, member)[axis];
      bound = {std::min(bound.low, range.low), std::max(bound.high, range.high)};
      widths += static_cast<double>(range.high - range.low);
    }
    tree.bounds[part.node * axes_ + axis] = bound;
    const double spread = static_cast<double>(bound.high - bound.low) / widths;
    if (spread > best_spread) std::tie(best_spread, best_axis) = std::pair(spread, axis);
  }
  if (part.count <= kLeafBoxes) return;
  std::ranges::nth_element(members, members.begin() + std::ssize(members) / 2, {},
                           [&](std::uint32_t member) { return At(boxes_, member)[best_axis].low; });
  Build(tree, part.Left());
  Build(tree, part.Right());
}

void BoxIndex::ForEachMeeting(Ranges box, const std::function<void(std::size_t)>& visit) const {
  for (const Tree& tree : trees_) Search(tree, {0, tree.first, tree.count}, box, visit);
}

void BoxIndex::Search(const Tree& tree, Subtree part, Ranges box,
                      const std::function<void(std::size_t)>& visit) const {
  if (!Meet(At(tree.bounds, part.node), box)) return;
  if (part.count > kLeafBoxes) {
    Search(tree, part.Left(), box, visit);
    Search(tree, part.Right(), box, visit);
    return;
  }
  for (const std::uint32_t member : std::span(order_).subspan(part.first, part.count)) {
    if (Meet(At(boxes_, member), box)) visit(member);
  }
}

}  // namespace sluice::geometry
