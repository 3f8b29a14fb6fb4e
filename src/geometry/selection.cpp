#include "geometry/selection.h"

#include <numeric>
#include <ranges>

#include "base/effort.h"
#include "geometry/box.h"

namespace sluice::geometry {
namespace {

using Axis = Selection::Axis;
using Axes = std::span<const Axis>;

// What two selections share along some of the array's axes.
struct Shared {
  Spread in_first;
  Spread in_second;
  std::int64_t first_index = 0;
};

std::optional<Shared> Swapped(std::optional<Shared> shared) {
  if (shared) std::swap(shared->in_first, shared->in_second);
  return shared;
}

std::int64_t ExtentOf(const Axis& axis) { return static_cast<std::int64_t>(axis.extent); }

std::uint64_t PointsOf(Axes axes) {
  std::uint64_t points = 1;
  for (const Axis& axis : axes) points *= axis.indices.count;
  return points;
}

// The longest stride in which every place along these axes can be counted.
std::int64_t CommonStride(Axes axes) {
  std::int64_t common = 0;
  for (const Axis& axis : axes) common = std::gcd(common, axis.stride);
  return std::max<std::int64_t>(common, 1);
}

// Lists every point of neighbouring axes.
Axis Fuse(Axes axes) {
  Axis fused{.span = 0, .extent = 1, .stride = CommonStride(axes)};
  std::vector<std::int64_t> indices{0};
  std::vector<std::int64_t> places{0};
  for (const Axis& axis : axes) {
    fused.span += axis.span;
    fused.extent *= axis.extent;
    const std::vector<std::int64_t> outer_indices = std::exchange(indices, {});
    const std::vector<std::int64_t> outer_places = std::exchange(places, {});
    for (std::size_t outer = 0; outer < outer_indices.size(); ++outer) {
      Exert(axis.indices.count);
      for (std::uint64_t at = 0; at < axis.indices.count; ++at) {
        indices.push_back(outer_indices[outer] * ExtentOf(axis) + axis.indices[at]);
        places.push_back(outer_places[outer] + axis.places[at] * (axis.stride / fused.stride));
      }
    }
  }
  fused.indices = Choice::Of(Picks(std::move(indices)));
  fused.places = Choice::Of(Picks(std::move(places)));
  return fused;
}

// Where `axes` keep the point that they number `index`, in units of `stride`, if they choose it.
std::optional<std::int64_t> PlaceOf(std::int64_t index, Axes axes, std::int64_t stride) {
  std::int64_t bytes = 0;
  for (const Axis& axis : std::views::reverse(axes)) {
    const std::int64_t along = index % ExtentOf(axis);
    index /= ExtentOf(axis);
    const std::uint64_t at = axis.indices.CountBelow(along);
    if (at == axis.indices.count || axis.indices[at] != along) return std::nullopt;
    bytes += axis.places[at] * axis.stride;
  }
  return bytes / stride;
}

// Looks each index of `list` up along the several axes that it spans.
std::optional<Shared> Probe(const Axis& list, Axes axes) {
  std::int64_t lowest = 0;
  std::int64_t highest = 0;
  for (const Axis& axis : axes) {
    lowest = lowest * ExtentOf(axis) + axis.indices[0];
    highest = highest * ExtentOf(axis) + axis.indices[axis.indices.count - 1];
  }
  const std::int64_t stride = CommonStride(axes);
  std::vector<std::int64_t> in_list;
  std::vector<std::int64_t> in_axes;
  std::int64_t first_index = 0;
  const std::uint64_t end = list.indices.CountBelow(highest + 1);
  for (std::uint64_t at = list.indices.CountBelow(lowest); at < end; ++at) {
    Exert(axes.size());
    const std::optional<std::int64_t> place = PlaceOf(list.indices[at], axes, stride);
    if (!place) continue;
    if (in_list.empty()) first_index = list.indices[at];
    in_list.push_back(list.places[at]);
    in_axes.push_back(*place);
  }
  if (in_list.empty()) return std::nullopt;
  return Shared{{Choice::Of(Picks(std::move(in_list))), list.stride},
                {Choice::Of(Picks(std::move(in_axes))), stride},
                first_index};
}

// Both stand for the same axes of the array.
std::optional<Shared> MeetAlong(Axes first, Axes second) {
  if (first.size() > 1 && (second.size() == 1 || PointsOf(second) < PointsOf(first))) {
    return Swapped(MeetAlong(second, first));
  }
  if (first.size() > 1) return Probe(Fuse(first), second);
  if (second.size() > 1) return Probe(first[0], second);
  const SharedIndices met = Meet(first[0].indices, second[0].indices);
  if (met.in_first.count == 0) return std::nullopt;
  return Shared{{Compose(first[0].places, met.in_first), first[0].stride},
                {Compose(second[0].places, met.in_second), second[0].stride},
                first[0].indices[met.in_first[0]]};
}

}  // namespace

Strided PatternOf(std::span<const Spread> spreads, std::uint64_t run_bytes) {
  Strided pattern{.run_bytes = run_bytes};
  for (const Spread& spread : std::views::reverse(spreads)) {
    pattern.Repeat(spread.places, spread.stride);
  }
  return pattern;
}

Selection Selection::Of(std::span<const std::uint64_t> shape, const Box& box,
                        std::span<const std::int64_t> strides, std::size_t element_bytes,
                        const std::optional<List>& list) {
  Selection selection;
  selection.axes.resize(box.count.size());
  auto packed = static_cast<std::int64_t>(element_bytes);
  for (std::size_t at = box.count.size(); at-- > 0;) {
    Axis& axis = selection.axes[at];
    if (list && list->axis == at) {
      axis = {.span = list->span, .indices = list->indices, .places = list->places};
    } else {
      axis.indices = {static_cast<std::int64_t>(box.start[at]), box.count[at]};
      axis.places = {0, box.count[at]};
    }
    axis.extent = Elements(shape.last(axis.span));
    shape = shape.first(shape.size() - axis.span);
    axis.stride = strides.empty() ? packed : strides[at];
    packed *= static_cast<std::int64_t>(box.count[at]);
  }
  return selection;
}

void Selection::TakeEvery(std::span<const std::uint64_t> every) {
  for (std::size_t at = 0; at < every.size(); ++at) {
    Choice& indices = axes[at].indices;
    if (indices.count > 1) indices.step = static_cast<std::int64_t>(every[at]);
  }
}

std::uint64_t Selection::elements() const { return PointsOf({axes.data(), axes.size()}); }

Spreads Selection::spreads() const {
  Spreads all;
  for (const Axis& axis : axes) all.push_back({axis.places, axis.stride, all.size()});
  return all;
}

Box Selection::Bounds(std::span<const std::uint64_t> shape) const {
  Box bounds = Whole(shape);
  std::size_t at = 0;
  for (const Axis& axis : axes) {
    const std::uint64_t inner = axis.extent / shape[at];
    bounds.start[at] = axis.indices[0] / inner;
    bounds.count[at] = axis.indices[axis.indices.count - 1] / inner + 1 - bounds.start[at];
    at += axis.span;
  }
  return bounds;
}

std::optional<Overlap> Meet(const Selection& first, const Selection& second) {
  Exert(4 * first.axes.size());
  Overlap overlap;
  for (std::size_t i = 0, j = 0; i < first.axes.size();) {
    const std::size_t i_from = i;
    const std::size_t j_from = j;
    std::uint64_t extent = 1;
    std::int64_t lead = 0;  // By how many of the array's axes `first` is ahead.
    do {
      if (lead > 0) {
        lead -= second.axes[j++].span;
      } else {
        extent *= first.axes[i].extent;
        lead += first.axes[i++].span;
      }
    } while (lead != 0);
    std::optional<Shared> shared =
        MeetAlong({&first.axes[i_from], i - i_from}, {&second.axes[j_from], j - j_from});
    if (!shared) return std::nullopt;
    overlap.elements *= shared->in_first.places.count;
    overlap.position = overlap.position * extent + shared->first_index;
    overlap.in_first.emplace_back(std::move(shared->in_first)).axis = i_from;
    overlap.in_second.emplace_back(std::move(shared->in_second)).axis = j_from;
  }
  return overlap;
}

Dims IndexAt(std::uint64_t position, std::span<const std::uint64_t> shape) {
  Dims index(shape.size());
  for (std::size_t axis = shape.size(); axis-- > 0; position /= shape[axis]) {
    index[axis] = position % shape[axis];
  }
  return index;
}

}  // namespace sluice::geometry
