// A band is a range of an array's rows that is packed in strips, each of some of its columns.
//
// A strip is as large as any block, but has more rows and levels, so it is predicted better. And
// who wants a column unpacks only its strip. See journal/strips.md.
#pragma once

#include "packing/block_codec.h"

namespace sluice::packing {

inline constexpr std::size_t kMaxBandBytes = 256 * kKiB;

// Those of the bytes [begin, end) that are among `width` from `first` plus any multiple of `pitch`.
struct Strip {
  std::int64_t begin = 0;
  std::int64_t end = 0;
  std::int64_t first = 0;  // Less than a pitch from `begin`, on either side.
  std::int64_t width = 0;
  std::int64_t pitch = 0;

  static Strip Whole(std::int64_t begin, std::int64_t bytes) {
    return {begin, begin + bytes, begin, bytes, bytes};
  }

  [[nodiscard]] std::size_t bytes() const;
  // Whether it has any of `bytes` from `offset` plus some multiple of its pitch.
  [[nodiscard]] bool Crosses(std::int64_t offset, std::uint64_t bytes) const;
  // Copy between its bytes in a row, and their places in a band that starts at `begin`.
  void Gather(ByteView band, ByteSpan out) const;
  void Scatter(ByteView in, ByteSpan band) const;
};

// It is stored as these very bytes. A band may start and end anywhere in a row.
struct Band {
  std::uint32_t bytes = 0;
  std::uint32_t zero = 0;  // Where a block has its stored size.
  std::uint16_t row = 0;   // In elements.
  std::uint16_t into_row = 0;
  std::uint16_t element_bytes = 0;
  std::uint16_t strips = 0;

  // The most elements of this grid that one band can have. 0 if its rows do not suit strips.
  [[nodiscard]] static std::size_t MostElements(const Grid& grid);
  // In the fewest strips. `before` elements of the grid lie before it.
  [[nodiscard]] static Band Of(const Grid& grid, std::uint64_t before, std::size_t elements);

  [[nodiscard]] bool IsSound() const;
  [[nodiscard]] Strip StripAt(std::int64_t begin, std::size_t index) const;
};
static_assert(sizeof(Band) == 16 && std::has_unique_object_representations_v<Band>);

}  // namespace sluice::packing
