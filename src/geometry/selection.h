// Elements of an array that ranges and index lists choose, and where some memory holds each.
#pragma once

#include <optional>
#include <span>

#include <boost/container/small_vector.hpp>

#include "geometry/picks.h"
#include "geometry/strided.h"

namespace sluice::geometry {

// One axis of a pattern of bytes.
struct Spread {
  Choice places;
  std::int64_t stride = 0;
  std::size_t axis = 0;  // The first of its selection's axes that it stands for.
};
using Spreads = boost::container::small_vector<Spread, 4>;

// Runs of `run_bytes`, repeated along each spread. The first is outermost.
[[nodiscard]] Strided PatternOf(std::span<const Spread> spreads, std::uint64_t run_bytes);
[[nodiscard]] inline Strided PatternOf(const Spreads& spreads, std::uint64_t run_bytes) {
  return PatternOf({spreads.data(), spreads.size()}, run_bytes);
}

// Every combination of its axes' indices. It is never empty.
struct Selection {
  struct Axis {
    std::uint32_t span = 1;    // It numbers the points of this many of the array's axes.
    std::uint64_t extent = 0;  // How many points those have.
    Choice indices;            // They ascend.
    Choice places;             // Of each index, in strides.
    std::int64_t stride = 0;
  };
  // What takes the place of a box's range along `axis`.
  struct List {
    std::uint32_t axis = 0;
    std::uint32_t span = 1;
    Choice indices;
    Choice places;
  };

  // A box inside `shape`, in memory that has the box's counts and these strides (empty: packed).
  static Selection Of(std::span<const std::uint64_t> shape, const Box& box,
                      std::span<const std::int64_t> strides, std::size_t element_bytes,
                      const std::optional<List>& list = std::nullopt);

  // Spreads the indices of each range so far apart, from the same first one.
  void TakeEvery(std::span<const std::uint64_t> every);

  [[nodiscard]] std::uint64_t elements() const;
  [[nodiscard]] Spreads spreads() const;
  // A box that holds it.
  [[nodiscard]] Box Bounds(std::span<const std::uint64_t> shape) const;

  boost::container::small_vector<Axis, 4> axes;
};

// The elements that two selections of one array share, in the array's order, in the memory of each.
// Both have the same counts. Axes that a list in either spans are one spread.
struct Overlap {
  Spreads in_first;
  Spreads in_second;
  std::uint64_t elements = 1;
  std::uint64_t position = 0;  // Of the first of them in the array, in C order.
};
// Unless lists span different axes that overlap, it takes no more time or memory than the lists do.
[[nodiscard]] std::optional<Overlap> Meet(const Selection& first, const Selection& second);

// The index along each axis of the element at `position`.
[[nodiscard]] Dims IndexAt(std::uint64_t position, std::span<const std::uint64_t> shape);

}  // namespace sluice::geometry
