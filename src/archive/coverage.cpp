#include "archive/coverage.h"

#include <algorithm>

#include "dataset/points.h"
#include "geometry/box.h"

namespace sluice::archive {
namespace {

std::uint64_t AllPoints(const Band& band) {
  return geometry::Elements(std::span(band.box.count).subspan(band.axis, band.axes));
}

}  // namespace

Band Band::Of(const std::vector<Box>& boxes, const Box& bounds) {
  std::vector<std::pair<std::uint64_t, std::uint64_t>> rows;
  for (const Box& box : boxes) {
    dataset::ForEachRow(box, [&](const Dims& first, std::uint64_t length) {
      rows.emplace_back(dataset::PlaceOf(first, bounds), length);
    });
  }
  std::ranges::sort(rows);
  Runs::Builder points;
  std::uint64_t end = 0;
  for (const auto& [place, length] : rows) {
    if (place >= end) points.Add(place, end = place + length);
  }
  return {bounds, 0, static_cast<std::uint32_t>(bounds.count.size()), std::move(points).Finish()};
}

bool Band::Sound() const {
  return axes > 0 && std::uint64_t{axis} + axes <= box.count.size() &&
         geometry::Elements(box.count) > 0 && points.end() <= AllPoints(*this);
}

std::uint64_t Band::Elements() const {
  return geometry::Elements(box.count) / AllPoints(*this) * points.numbers();
}

void Band::ForEachBox(const Box& within, const std::function<void(const Box&)>& visit) const {
  const std::optional<Box> part = geometry::Intersect(box, within);
  if (!part) return;
  const std::size_t last = axis + axes - 1;
  Box rows = *part;
  Box run = *part;
  for (std::size_t each = 0; each < rows.count.size(); ++each) {
    (each >= axis && each < last ? run : rows).count[each] = 1;
  }
  Runs::Cursor cursor(points);
  dataset::ForEachPoint(rows, [&](const Dims& first) {
    const std::uint64_t origin = dataset::PlaceOf(first, box, axis, axes);
    run.start = first;
    cursor.ForEachIn(origin, origin + part->count[last], [&](std::uint64_t from, std::uint64_t to) {
      run.start[last] = first[last] + from - origin;
      run.count[last] = to - from;
      visit(run);
    });
  });
}

std::uint64_t Coverage::Elements() const {
  std::uint64_t elements = 0;
  for (const Box& box : boxes) elements += geometry::Elements(box.count);
  for (const Band& band : bands) elements += band.Elements();
  return elements;
}

void Coverage::ForEachBox(const Box& within, const std::function<void(const Box&)>& visit) const {
  for (const Box& box : boxes) {
    if (const auto part = geometry::Intersect(box, within)) visit(*part);
  }
  for (const Band& band : bands) band.ForEachBox(within, visit);
}

}  // namespace sluice::archive
