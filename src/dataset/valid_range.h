// CF's `valid_range`, `valid_min` and `valid_max`, which mark the values outside them as missing.
//
// A reader can apply them to a step, but no longer to a mean that took those values in.
#pragma once

#include <optional>
#include <utility>
#include <vector>

#include "base/basics.h"
#include "sluice/model.h"

namespace sluice::dataset {

// Of stored numbers, with the sign that readers give them.
struct ValidRange {
  std::vector<std::pair<long double, long double>> readings;  // The least and the most of each.

  // Where the attributes can be read in two ways, a value is valid if it is so in either.
  [[nodiscard]] static std::optional<ValidRange> Of(const ArraySpec& array);
  // Whether the array has a range, and this integer of its own type lies outside.
  [[nodiscard]] static bool Excludes(const ArraySpec& array, ByteView element);
  [[nodiscard]] bool Covers(long double least, long double most) const;
  // Puts `mark` in place of the others.
  void MarkOthers(DType dtype, ByteView mark, ByteSpan elements) const;
};

[[nodiscard]] bool GivesValidRange(std::string_view attribute);
// Those of its attributes, in the order of their names.
[[nodiscard]] std::vector<Attribute> RangeAttributesOf(const ArraySpec& array);
[[nodiscard]] ArraySpec WithRangeAttributes(ArraySpec array, const std::vector<Attribute>& range);

// CF lets a valid range say that signed bytes or shorts stand for unsigned ones.
[[nodiscard]] bool IsUnsignedByRange(const ArraySpec& array);
// Gives such an array `_Unsigned`, which more readers know.
void SpellOutSign(ArraySpec& array);

}  // namespace sluice::dataset
