#include "precision.h"

#include <cmath>

#include "packing/conversion.h"
#include "packing/decoding_attributes.h"
#include "packing/marks.h"
#include "packing/plain_arithmetic.h"

namespace sluice::adios {

namespace {

ArraySpec PrecisionFor(const Variable& variable, const Settings& settings) {
  const DType dtype = DTypeFor(variable.type);
  ArraySpec array{variable.name, dtype, {}, FillBytes(SizeOf(dtype))};
  if (!variable.IsArray() || MantissaBits(dtype) == 0) return array;
  const auto names_it = [&](const std::string& name) {
    return name == variable.name || name == "*";
  };
  if (dtype == DType::kFloat64 && std::ranges::any_of(settings.float32, names_it)) {
    array = {.name = variable.name,
             .dtype = DType::kFloat32,
             .fill = FillValue(0.F),
             .convertible = true};
  }
  auto bits = settings.keep_bits.find(variable.name);
  if (bits == settings.keep_bits.end()) bits = settings.keep_bits.find("");
  if (bits != settings.keep_bits.end()) {
    array.keep_bits = std::min(bits->second, MantissaBits(array.dtype));
  }
  return array;
}

// The program chooses what stands between the two names.
const Attribute* AttributeOf(const Variable& variable, std::string_view name,
                             const Catalog& catalog) {
  for (const char* separator : {"/", "::", ":", ".", "@"}) {
    const std::string whole = fmt::format("{}{}{}", variable.name, separator, name);
    const auto found = std::ranges::lower_bound(catalog.attributes, whole, {}, &Attribute::name);
    if (found != catalog.attributes.end() && found->name == whole) return &*found;
  }
  return nullptr;
}

// By these, an archive knows the time, and what belongs to a variable.
constexpr std::array kRoleAttributes{"standard_name", "axis",          "coordinates",
                                     "bounds",        "climatology",   "grid_mapping",
                                     "cell_measures", "formula_terms", "geometry"};

void Declare(const std::string& name, const Attribute& given, ArraySpec& array) {
  const DType dtype = DTypeFor(given.type);
  const bool is_text = name == "units" || name == "calendar" || name == "_Unsigned" ||
                       std::ranges::count(kRoleAttributes, name) > 0;
  if (is_text && given.strings.size() == 1) {
    const std::string text = given.strings.front().substr(0, given.strings.front().find('\0'));
    if (name == "units" && text.size() <= kMaxNameBytes) {
      array.units = text;
    } else {
      array.attributes.push_back(sluice::Attribute::Of(name, text));
    }
  } else if (!is_text && !given.numbers.empty() && given.type != adios2::GetType<long double>()) {
    array.attributes.push_back({.name = name,
                                .is_list = given.numbers.size() > SizeOf(dtype),
                                .dtype = dtype,
                                .numbers = given.numbers});
  }
}

// What its attributes call missing, if an element can hold that.
std::optional<FillBytes> MarkForHoles(const ArraySpec& array) {
  const PlainArithmetic arithmetic;
  std::optional<FillBytes> first;
  const auto consider = [&](DType dtype, ByteView mark) {
    Bytes element = packing::StoredMark(array, dtype, mark);
    if (MantissaBits(dtype) > 0 && std::isnan(packing::RealOf(dtype, mark))) {
      if (array.dtype == DType::kFloat32) element = FillValue(std::nanf(""));
      if (array.dtype == DType::kFloat64) element = FillValue(std::nan(""));
    }
    if (!first && !element.empty()) first = std::move(element);
  };
  for (const char* name : packing::kMarkAttributes) {
    packing::ForEachNumber(FindAttribute(array.attributes, name), consider);
  }
  return first;
}

}  // namespace

std::vector<std::string> ExemptionsOf(const Settings& settings) {
  const auto others = settings.keep_bits.find("");
  std::vector<std::string> names;
  if (others == settings.keep_bits.end() || others->second == 0) return names;
  for (const auto& [name, bits] : settings.keep_bits) {
    if (bits == 0 || bits > others->second) names.push_back(name);
  }
  return names;
}

ArraySpec ArrayFor(const Variable& variable, const Catalog& catalog, const Settings& settings) {
  if (variable.IsLongDouble()) return {variable.name, DType::kUint8, {}, FillBytes(1)};
  ArraySpec array = PrecisionFor(variable, settings);
  if (variable.IsString()) return array;
  const auto declare = [&](const char* name) {
    const Attribute* const given = AttributeOf(variable, name, catalog);
    if (given != nullptr) Declare(name, *given, array);
  };
  std::ranges::for_each(packing::kDecodingAttributes, declare);
  for (const char* name : {"valid_range", "valid_min", "valid_max"}) declare(name);
  std::ranges::for_each(kRoleAttributes, declare);
  array.fill = MarkForHoles(array).value_or(array.fill);
  return array;
}

Range AsStored(const Range& range, const Variable& variable, const ArraySpec& array) {
  if (variable.IsLongDouble()) return range;
  const DType given = DTypeFor(variable.type);
  const std::optional<packing::Conversion> storing = packing::Conversion::ToStore(array, given);
  if (!storing) return range;
  const auto as = [&]<class T>(T) {
    std::array ends{static_cast<T>(range.first), static_cast<T>(-range.second)};
    const ByteSpan bytes = std::as_writable_bytes(std::span(ends));
    Bytes stored(ends.size() * storing->out_bytes());
    storing->Apply(bytes, stored);
    if (array.dtype == given) {
      std::ranges::copy(stored, bytes.begin());
    } else {
      packing::Conversion::ToRead(array, given).Apply(stored, bytes);
    }
    return Range(ends[0], -ends[1]);
  };
  return given == DType::kFloat32 ? as(0.F) : as(0.);
}

}  // namespace sluice::adios
