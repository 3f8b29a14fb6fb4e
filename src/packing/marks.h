// Marks are the values that stand for missing ones: an array's fill value, and those that the CF
// conventions name. Statistics, exports, archives and Python all learn here what is missing.
#pragma once

#include <array>
#include <string_view>
#include <vector>

#include "base/basics.h"
#include "sluice/model.h"

namespace sluice::packing {

inline constexpr std::array kMarkAttributes{"_FillValue", "missing_value"};
// For statistics. Each costs a node a pass over the data.
inline constexpr std::size_t kMostMarks = 256;

// Visits the type and the bytes of each of its numbers, if there is such an attribute.
void ForEachNumber(const Attribute* attribute, auto visit) {
  if (attribute == nullptr) return;
  const std::size_t size = SizeOf(attribute->dtype);
  for (std::size_t at = 0; at + size <= attribute->numbers.size(); at += size) {
    visit(attribute->dtype, ByteView(attribute->numbers).subspan(at, size));
  }
}

// NaN for a complex number.
[[nodiscard]] long double RealOf(DType dtype, ByteView number);

// The type that readers give its elements. netCDF's `_Unsigned` may change an integer's sign.
[[nodiscard]] DType TypeAsRead(const ArraySpec& array);

// False without a fill value, and for zero and true, which may well be data.
[[nodiscard]] bool FillIsMark(const ArraySpec& array);

// The element that a put stores for a mark of that type. Empty if no element stands for it.
[[nodiscard]] Bytes StoredMark(const ArraySpec& array, DType dtype, ByteView mark);

// All of them but NaN, each once: the fill value, `_FillValue`, and then `missing_value`.
[[nodiscard]] std::vector<Bytes> StoredMarks(const ArraySpec& array);

}  // namespace sluice::packing
