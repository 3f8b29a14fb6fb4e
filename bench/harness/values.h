// The values that producers write and consumers expect, as bit patterns of the element's size.
#pragma once

#include <cstddef>
#include <cstdint>
#include <memory>
#include <optional>

#include "harness/workload.h"

namespace sluice::bench {

// Halos hold this byte, as does any memory before its first use.
inline constexpr std::byte kPoison{0xDE};

// Spreads the bits of `value`. The same on every machine and standard library.
[[nodiscard]] std::uint64_t Scramble(std::uint64_t value);

// The element at position i of an array, in C order, is made of `offset + i * slope`, with a
// few vector operations for each store. Any misplaced, stale or foreign run of elements differs,
// unless both it and the right one are land, which lies elsewhere in each step and array.
struct Pattern {
  std::uint64_t offset = 0;
  std::uint64_t slope = 0;
  ValueKind kind = ValueKind::kRamps;
  std::uint64_t tolerance = 0;  // How far a right element's bits may be from that, as a number.

  static Pattern OfData(ValueKind kind, std::uint64_t seed, Step step, std::size_t array);
  static Pattern OfHoles(std::uint64_t seed, std::size_t array);
  // With values that the array can hold, and the error that its precision allows.
  [[nodiscard]] Pattern For(const Array& array) const;
};

// The indices that a rank owns along some neighbouring axes, which its memory has as one.
struct Cells {
  std::vector<std::int64_t> indices;
  std::uint32_t axes = 1;
  IndexList list;
};

// A box of an array, in memory that is contiguous along the last axis.
struct View {
  std::byte* data = nullptr;
  std::size_t element_bytes = 1;  // 1, 4 or 8
  Box box;
  std::vector<std::int64_t> strides;     // in bytes
  std::shared_ptr<const Cells> cells{};  // If set, as for Piece::list. Only Generate takes those.
  std::uint32_t axis = 0;

  // The part that `inner`, which lies inside `box`, covers.
  [[nodiscard]] View Part(const Box& inner) const;
};

// `shape` is the whole array's.
void Generate(const View& view, const Extents& shape, Pattern pattern);
// Leaves no element as Generate would make it.
void Spoil(const View& view, const Extents& shape, Pattern pattern);
// The index in the array of the first element that is not as Generate would make it.
[[nodiscard]] std::optional<Extents> FindWrongValue(const View& view, const Extents& shape,
                                                    Pattern pattern);

}  // namespace sluice::bench
