// Marks are the values that stand for missing ones: an array's fill value, and those that the CF
// conventions name.
#pragma once

#include <algorithm>
#include <string_view>

#include "base/basics.h"
#include "sluice/model.h"

namespace sluice::packing {

// Each costs a pass over the data, so only so many of one attribute count.
inline constexpr std::size_t kMostMarksOfOneName = 16;
inline constexpr std::size_t kMostMarks = 2 * kMostMarksOfOneName + 1;

// Visits the type and the bytes of each that an attribute names.
template <class Visit>
void ForEachNamedMark(const ArraySpec& array, Visit visit) {
  for (const std::string_view name : {"_FillValue", "missing_value"}) {
    const Attribute* const named = FindAttribute(array.attributes, name);
    if (named == nullptr) continue;
    const std::size_t size = SizeOf(named->dtype);
    const std::size_t count = std::min(named->numbers.size() / size, kMostMarksOfOneName);
    for (std::size_t index = 0; index < count; ++index) {
      visit(named->dtype, ByteView(named->numbers).subspan(index * size, size));
    }
  }
}

}  // namespace sluice::packing
