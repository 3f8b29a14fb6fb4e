#include "directory/cells.h"

#include <algorithm>

#include "base/effort.h"
#include "geometry/box.h"

namespace sluice::directory {

Numbering NumberingOf(const TableEntry& entry, std::span<const ArraySpec> arrays) {
  const std::vector<std::uint64_t>& shape = arrays[entry.arrays[0]].shape;
  return {Dims(shape.begin(), shape.end()), entry.axis, entry.axes};
}

Stretch AllOf(const Numbering& numbering) {
  const std::span<const std::uint64_t> shape = numbering.shape;
  return {0, geometry::Elements(shape.subspan(numbering.axis, numbering.axes))};
}

Stretch BandOf(const Numbering& numbering, std::uint32_t band, std::uint32_t bands) {
  const auto width = static_cast<std::int64_t>(DivideUp(AllOf(numbering).second, bands));
  return {band * width, (band + 1) * width};
}

Cells Join(std::vector<Stretch> stretches) {
  Exert(stretches.size());
  if (!std::ranges::is_sorted(stretches)) std::ranges::sort(stretches);
  std::vector<std::int64_t> ends;
  for (const auto& [first, end] : stretches) {
    if (first >= end) continue;
    if (ends.empty() || ends.back() < first) ends.insert(ends.end(), {first, end});
    ends.back() = std::max(ends.back(), end);
  }
  return Cells(std::move(ends));
}

Cells Within(const Cells& cells, Stretch stretch, std::size_t most_runs) {
  std::vector<std::int64_t> ends;
  for (std::size_t at = cells.CountBelow(stretch.first + 1) / 2 * 2;
       at + 1 < cells.size() && ends.size() / 2 < most_runs; at += 2) {
    const std::int64_t first = std::max(cells[at], stretch.first);
    if (first >= stretch.second) break;
    ends.insert(ends.end(), {first, std::min(cells[at + 1], stretch.second)});
  }
  return Cells(std::move(ends));
}

std::uint64_t CountOf(const Cells& cells) {
  std::uint64_t count = 0;
  for (std::size_t at = 0; at + 1 < cells.size(); at += 2) count += cells[at + 1] - cells[at];
  return count;
}

}  // namespace sluice::directory
