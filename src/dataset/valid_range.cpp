#include "dataset/valid_range.h"

#include <algorithm>
#include <cmath>
#include <limits>

#include "packing/marks.h"
#include "packing/real_types.h"
#include "packing/unaligned.h"

namespace sluice::dataset {
namespace {

constexpr long double kNoBound = std::numeric_limits<long double>::infinity();

std::vector<long double> NumbersCalled(const ArraySpec& array, std::string_view name) {
  std::vector<long double> numbers;
  packing::ForEachNumber(FindAttribute(array.attributes, name), [&](DType dtype, ByteView number) {
    numbers.push_back(packing::RealOf(dtype, number));
  });
  return numbers;
}

long double OnlyNumberOr(const ArraySpec& array, std::string_view name, long double otherwise) {
  const std::vector<long double> numbers = NumbersCalled(array, name);
  return numbers.size() == 1 ? numbers.front() : otherwise;
}

std::vector<long double> GivenRange(const ArraySpec& array) {
  std::vector<long double> given = NumbersCalled(array, "valid_range");
  if (given.size() == 2) return given;
  return {OnlyNumberOr(array, "valid_min", -kNoBound), OnlyNumberOr(array, "valid_max", kNoBound)};
}

// With `_Unsigned`, a byte's bound of -6 means 250.
long double WithSignAsRead(const ArraySpec& array, long double bound) {
  const DType read = packing::TypeAsRead(array);
  if (read == array.dtype) return bound;
  const long double span = std::ldexp(1.0L, 8 * static_cast<int>(SizeOf(read)));
  if (read > array.dtype) return bound < 0 && bound >= -span / 2 ? bound + span : bound;
  return bound >= span / 2 && bound < span ? bound - span : bound;
}

bool HasBoundsOfOwnType(const ArraySpec& array) {
  return std::ranges::all_of(array.attributes, [&](const Attribute& each) {
    return !each.name.starts_with("valid_") || each.is_text || each.dtype == array.dtype;
  });
}

// Rounding may carry a valid value past its bound, but no further than it carries the bound.
long double AsRounded(const ArraySpec& array, long double bound) {
  for (const std::uint32_t bits : {MantissaBits(array.dtype), array.keep_bits}) {
    if (bits == 0 || !std::isnormal(bound)) continue;
    const int shift = static_cast<int>(bits) - std::ilogb(bound);
    bound = std::ldexp(std::nearbyint(std::ldexp(bound, shift)), -shift);
  }
  return bound;
}

}  // namespace

std::optional<ValidRange> ValidRange::Of(const ArraySpec& array) {
  if (IsComplex(array.dtype) || array.dtype == DType::kBool || array.dtype == DType::kText)
    return std::nullopt;
  std::vector<long double> given = GivenRange(array);
  ValidRange range;
  const auto admit = [&](long double least, long double most) {
    if (!(least <= most)) return;
    range.readings.emplace_back(std::min(least, AsRounded(array, least)),
                                std::max(most, AsRounded(array, most)));
  };
  // A bound that the type as read cannot hold has only the other sign's meaning.
  const auto is_as_read = [&](long double bound) { return WithSignAsRead(array, bound) == bound; };
  const bool is_lone = std::isinf(given[0]) || std::isinf(given[1]);
  if (!is_lone || std::ranges::all_of(given, is_as_read)) admit(given[0], given[1]);
  admit(WithSignAsRead(array, given[0]), WithSignAsRead(array, given[1]));
  // CF wants stored numbers, in the array's type. Many programs give the decoded ones.
  const long double scale = OnlyNumberOr(array, "scale_factor", 1);
  const long double offset = OnlyNumberOr(array, "add_offset", 0);
  const bool is_integer = IsInteger(array.dtype);
  if ((scale != 1 || offset != 0) && !(is_integer && HasBoundsOfOwnType(array))) {
    if (scale < 0) std::swap(given[0], given[1]);
    for (long double& bound : given) bound = (bound - offset) / scale;
    is_integer ? admit(std::floor(given[0]), std::ceil(given[1])) : admit(given[0], given[1]);
  }
  const bool says_nothing = range.readings.empty() || range.Covers(-kNoBound, kNoBound);
  return says_nothing ? std::nullopt : std::optional(range);
}

bool GivesValidRange(std::string_view attribute) {
  return attribute == "valid_range" || attribute == "valid_min" || attribute == "valid_max";
}

std::vector<Attribute> RangeAttributesOf(const ArraySpec& array) {
  std::vector<Attribute> range;
  std::ranges::copy_if(array.attributes, std::back_inserter(range), GivesValidRange,
                       &Attribute::name);
  std::ranges::sort(range, {}, &Attribute::name);
  return range;
}

ArraySpec WithRangeAttributes(ArraySpec array, const std::vector<Attribute>& range) {
  std::erase_if(array.attributes, [](const Attribute& each) { return GivesValidRange(each.name); });
  array.attributes.insert(array.attributes.end(), range.begin(), range.end());
  return array;
}

bool IsUnsignedByRange(const ArraySpec& array) {
  if (array.dtype != DType::kInt8 && array.dtype != DType::kInt16) return false;
  if (FindAttribute(array.attributes, "_Unsigned") != nullptr) return false;
  const long double half = std::ldexp(1.0L, 8 * static_cast<int>(SizeOf(array.dtype)) - 1);
  const std::vector<long double> given = GivenRange(array);
  const auto is_in_upper_half = [&](long double bound) {
    return bound >= half && bound < 2 * half;
  };
  const long double scale = OnlyNumberOr(array, "scale_factor", 1);
  const long double offset = OnlyNumberOr(array, "add_offset", 0);
  // In the array's own type, a byte's range of 0 to 250 is written as 0 to -6.
  if (HasBoundsOfOwnType(array)) return given[0] == 0 && given[1] < 0 && scale > 0;
  if (given[0] < 0 && given[0] != -kNoBound) return false;
  if (!is_in_upper_half(given[1] != kNoBound ? given[1] : given[0])) return false;
  if (scale == 1 && offset == 0) return true;
  // A scaled array's range is of decoded numbers if it has floats, or if signed elements fill it.
  const bool has_floats = std::ranges::any_of(array.attributes, [](const Attribute& each) {
    return each.name.starts_with("valid_") && !each.is_text && !IsInteger(each.dtype);
  });
  const auto [least, most] =
      std::minmax({(given[0] - offset) / scale, (given[1] - offset) / scale});
  const auto is_signed = [&](long double end) {
    return std::isinf(end) || std::abs(end) <= half + 1;
  };
  return !has_floats && !(least < 0 && is_signed(least) && is_signed(most));
}

void SpellOutSign(ArraySpec& array) {
  if (IsUnsignedByRange(array)) array.attributes.push_back(Attribute::Of("_Unsigned", "true"));
}

bool ValidRange::Excludes(const ArraySpec& array, ByteView element) {
  const std::optional<ValidRange> range = Of(array);
  if (!range) return false;
  const long double value = packing::RealOf(packing::TypeAsRead(array), element);
  return !range->Covers(value, value);
}

bool ValidRange::Covers(long double least, long double most) const {
  return std::ranges::any_of(readings, [&](const auto& reading) {
    return reading.first <= least && most <= reading.second;
  });
}

void ValidRange::MarkOthers(DType dtype, ByteView mark, ByteSpan elements) const {
  packing::WithRealType(dtype, [&]<class T> {
    for (std::size_t at = 0; at < elements.size(); at += sizeof(T)) {
      const long double value = packing::Load<T>(&elements[at]);
      if (!std::isnan(value) && !Covers(value, value)) std::ranges::copy(mark, &elements[at]);
    }
  });
}

}  // namespace sluice::dataset
