// What an array's declaration does to its values. See docs/precision.md.
//
// It uses only integers, so the caller's rounding mode and traps make no difference.
#pragma once

#include <optional>
#include <vector>

#include "base/basics.h"
#include "sluice/model.h"

namespace sluice::packing {

// What a put that narrows it stores for a mark, in an array of float32 or of 16-bit floats.
[[nodiscard]] float NarrowedMark(DType dtype, double mark);

class Conversion {
 public:
  // From a producer's memory to what is stored. Nothing if those are the same bytes.
  [[nodiscard]] static std::optional<Conversion> ToStore(const ArraySpec& array, DType given);
  // From what is stored to another kind of float.
  [[nodiscard]] static Conversion ToRead(const ArraySpec& array, DType wanted);

  [[nodiscard]] DType to() const { return to_; }
  // Of one element.
  [[nodiscard]] std::size_t in_bytes() const { return SizeOf(from_); }
  [[nodiscard]] std::size_t out_bytes() const { return SizeOf(to_); }

  // Both have the same number of whole elements, at any alignment, and they do not overlap.
  // False if a value that is no mark was too large for its new type. `out` is then of no use.
  bool Apply(ByteView in, ByteSpan out) const;

 private:
  Conversion(const ArraySpec& array, DType from, DType to, std::uint32_t keep_bits);

  // The bits of a value that stands for a missing one.
  struct Mark {
    std::uint64_t wide = 0;
    std::uint32_t narrow = 0;
  };

  [[nodiscard]] std::uint32_t Resized(std::uint64_t value) const;
  [[nodiscard]] std::uint64_t Resized(std::uint32_t value) const;
  template <class Bits>
  bool Resize(ByteView in, std::byte* out) const;
  template <class Bits>
  void Round(ByteView values, std::byte* out) const;
  template <class Other, class Bits>
  bool ApplyAs(ByteView in, ByteSpan out) const;
  [[nodiscard]] bool ApplyToShort(ByteView in, ByteSpan out) const;

  DType from_;
  DType to_;
  std::uint32_t dropped_bits_;
  std::vector<Mark> marks_;
};

}  // namespace sluice::packing
