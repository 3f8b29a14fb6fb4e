// A section is up to 16,384 numbers of a block that are packed together.
#pragma once

#include "packing/bitmap.h"

namespace sluice::packing {

inline constexpr std::size_t kMaxFills = 4;
inline constexpr std::size_t kMaxLag = kMaxSectionValues / 2;

enum class NumberKind : std::uint8_t { kInteger, kFloat32, kFloat64 };

// A packed section starts with these very bytes.
struct SectionHead {
  std::uint32_t origin = 0;
  std::uint16_t row = 0;
  std::uint16_t level = 0;  // If not 0, differences between levels are taken.
  std::uint16_t least_exponent = 0;
  std::uint16_t most_exponent = 0;
  std::uint16_t words = 0;  // That the lanes have filled.
  std::uint8_t zeros = 0;
  std::uint8_t aligned = 0;
  std::uint8_t row_order = 0;
  std::uint8_t column_order = 0;
  std::uint16_t fills = 0;
};
static_assert(sizeof(SectionHead) == 20 && std::has_unique_object_representations_v<SectionHead>);

// The numbers, with all the memory that packing or unpacking them takes. It is used many times.
struct Section {
  const Kernels* kernels = nullptr;
  NumberKind kind{};
  std::size_t count = 0;  // Not 0. Of float64 there are at most half as many as of others.

  alignas(kCacheLineBytes) std::array<std::uint32_t, kMaxSectionValues + kGroup> halves;
  alignas(kCacheLineBytes) std::array<std::uint32_t, kMaxLag + kMaxSectionValues> zeros_and_heads;
  alignas(kCacheLineBytes) std::array<std::uint8_t, kMaxSectionValues + kCacheLineBytes> excesses;
  std::array<std::uint8_t, kMaxSectionValues / kGroup + kCacheLineBytes> scales;
  Bitmap wet;
  struct Fill {
    std::uint64_t value = 0;
    Bitmap places;
  };
  std::array<Fill, kMaxFills> fills;

  [[nodiscard]] Values values() {
    return {halves.data(), kind == NumberKind::kFloat64 ? &halves[kMaxSectionValues / 2] : nullptr,
            wet.groups(), DivideUp(count, kGroup)};
  }
  // A number of 32 bits is the high half.
  [[nodiscard]] std::uint64_t ValueAt(std::size_t at) const {
    return std::uint64_t{halves[at]} << 32U |
           (kind == NumberKind::kFloat64 ? halves[kMaxSectionValues / 2 + at] : 0);
  }
  // Of those 64 bits, the ones that lie below a float's exponent.
  [[nodiscard]] unsigned mantissa_bits() const { return kind == NumberKind::kFloat64 ? 52 : 55; }
  [[nodiscard]] std::uint32_t* heads() { return &zeros_and_heads[kMaxLag]; }
  [[nodiscard]] Widths widths() { return {scales.data(), excesses.data()}; }

  [[nodiscard]] Split SplitFor(const SectionHead& head) const;
};

// Returns the end of what it has written. `row` and `rows` are as in a Grid.
[[nodiscard]] std::byte* PackSection(Section& section, std::uint64_t row, std::uint64_t rows,
                                     std::byte* out);
// Takes it from the start of `in`. Safe on any bytes.
[[nodiscard]] bool UnpackSection(Section& section, ByteView& in);

}  // namespace sluice::packing
