// What an array's declaration does to its values. See docs/precision.md.
//
// It uses only integers, so the caller's rounding mode and traps make no difference.
#pragma once

#include <optional>
#include <vector>

#include "base/basics.h"
#include "sluice/model.h"

namespace sluice::packing {

class Conversion {
 public:
  // From a producer's memory to what is stored. Nothing if those are the same bytes.
  [[nodiscard]] static std::optional<Conversion> ToStore(const ArraySpec& array);

  // Of one element.
  [[nodiscard]] std::size_t in_bytes() const { return SizeOf(from_); }
  [[nodiscard]] std::size_t out_bytes() const { return SizeOf(to_); }

  // Both have the same number of whole elements, at any alignment, and they do not overlap.
  void Apply(ByteView in, ByteSpan out) const;

 private:
  Conversion(const ArraySpec& array, DType from, DType to, std::uint32_t keep_bits);

  DType from_;
  DType to_;
  std::uint32_t dropped_bits_;
  std::vector<std::uint64_t> marks_;  // The bits of the values that stand for missing ones.
};

}  // namespace sluice::packing
