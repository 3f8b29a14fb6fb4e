#include "archive/large_integers.h"

#include <algorithm>

#include "archive/live_step.h"
#include "archive/storage.h"
#include "packing/marks.h"

namespace sluice::archive {
namespace {

bool IsLarge(std::uint64_t bits, bool is_signed) {
  return (is_signed ? std::min(bits, -bits) : bits) > kMostExactInteger;
}

Result<bool> ReadForLargeIntegers(const OpenStep& step, const Manifest& manifest,
                                  std::size_t number, bool is_signed, Timeout patience) {
  std::vector<Bytes> marks = OwnMarks(manifest.declaration.arrays[number]);
  marks.push_back(manifest.FormOf(number).fill);
  for (const Batch& batch : BatchesOf(manifest)) {
    for (Chunk chunk : batch) {
      if (chunk.array != number) continue;
      chunk.offset = 0;
      std::vector<std::uint64_t> values(chunk.bytes / sizeof(std::uint64_t));
      const auto got =
          GetChunks(step, manifest, {chunk}, as_writable_bytes(std::span(values)), patience);
      if (!got) return Fail(got.error());
      const auto is_rounded = [&](std::uint64_t bits) {
        return IsLarge(bits, is_signed) && std::ranges::count(marks, FillValue(bits)) == 0;
      };
      if (std::ranges::any_of(values, is_rounded)) return true;
    }
  }
  return false;
}

}  // namespace

Result<bool> HasLargeIntegers(const OpenStep& step, const Manifest& manifest, std::size_t number,
                              Timeout patience) {
  const ArraySpec& array = manifest.declaration.arrays[number];
  if (!IsInteger(array.dtype) || SizeOf(array.dtype) < sizeof kMostExactInteger ||
      FindAttribute(array.attributes, "scale_factor") != nullptr ||
      FindAttribute(array.attributes, "add_offset") != nullptr) {
    return false;
  }
  const bool is_signed = packing::TypeAsRead(array) == DType::kInt64;
  // Statistics take their extremes in the declared type's order.
  if (!HasStatistics(array) || packing::TypeAsRead(array) != array.dtype) {
    return ReadForLargeIntegers(step, manifest, number, is_signed, patience);
  }
  const auto has_large = [&](const Statistics& part) {
    return IsLarge(part.integer_minimum, is_signed) || IsLarge(part.integer_maximum, is_signed);
  };
  return GetStatisticsInParts(step, array, patience).map([&](const std::vector<Statistics>& parts) {
    return std::ranges::any_of(parts, has_large);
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
