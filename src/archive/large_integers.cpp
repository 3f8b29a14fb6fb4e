#include "archive/large_integers.h"

#include <algorithm>

#include "archive/storage.h"
#include "packing/marks.h"

namespace sluice::archive {

Result<bool> HasLargeIntegers(const OpenStep& step, const ArraySpec& array, Timeout patience) {
  if (!IsInteger(array.dtype) || SizeOf(array.dtype) < sizeof kMostExactInteger ||
      !HasStatistics(array) || FindAttribute(array.attributes, "scale_factor") != nullptr ||
      FindAttribute(array.attributes, "add_offset") != nullptr) {
    return false;
  }
  const bool is_signed = packing::TypeAsRead(array) == DType::kInt64;
  const auto is_large = [&](std::uint64_t bits) {
    return (is_signed ? std::min(bits, -bits) : bits) > kMostExactInteger;
  };
  return step.GetStatistics(std::array{Region{array.name}}, patience)
      .map([&](const std::vector<Statistics>& held) {
        return is_large(held.front().integer_minimum) || is_large(held.front().integer_maximum);
      });
}

void HideMarks(ArraySpec& stored) {
  std::vector<Bytes> marks = packing::StoredMarks(stored);
  if (std::ranges::count(marks, stored.fill) == 0) marks.insert(marks.begin(), stored.fill);
  Attribute hidden{.name = kHiddenMarkAttribute,
                   .is_list = marks.size() > 1,
                   .dtype = packing::TypeAsRead(stored)};
  for (const Bytes& mark : marks) std::ranges::copy(mark, std::back_inserter(hidden.numbers));
  std::erase_if(stored.attributes, [](const Attribute& each) {
    return std::ranges::count(packing::kMarkAttributes, each.name) > 0;
  });
  stored.attributes.push_back(std::move(hidden));
  stored.fill.clear();
}

}  // namespace sluice::archive
