// Finds boxes that meet between two large sets, by cutting both in half again and again. It needs
// no bounds around groups of boxes, which prune little where thin ones run in several directions.
#pragma once

#include <cstdint>
#include <functional>
#include <span>

namespace sluice::geometry {

struct Range {
  std::uint64_t low = 0;
  std::uint64_t high = 0;  // one past
};

[[nodiscard]] inline bool Meet(std::size_t axes, const Range* a, const Range* b) {
  bool meet = true;
  for (std::size_t axis = 0; axis < axes; ++axis) {
    meet &= (a[axis].low < b[axis].high) & (b[axis].low < a[axis].high);
  }
  return meet;
}

struct NumberedBox {
  const Range* ranges = nullptr;  // One for each axis, none empty.
  std::uint32_t number = 0;
};

using AcceptPair = std::function<bool(std::uint32_t ours, std::uint32_t theirs)>;

// Offers each pair that meets once, until one is accepted, and says whether one was. It reorders
// both sets. The order of the offers depends only on the arguments.
bool JoinBoxes(std::size_t axes, std::span<NumberedBox> ours, std::span<NumberedBox> theirs,
               const AcceptPair& accept);

}  // namespace sluice::geometry
