#include "precision.h"

#include "packing/conversion.h"

namespace sluice::adios {

ArraySpec ArrayFor(const Variable& variable, const Catalog& catalog, const Settings& settings) {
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
  if (array.keep_bits == 0 && !array.convertible) return array;
  for (const char* mark : {"_FillValue", "missing_value"}) {
    const auto found =
        std::ranges::find(catalog.attributes, variable.name + "/" + mark, &Attribute::name);
    if (found == catalog.attributes.end() || found->numbers.empty()) continue;
    array.attributes.push_back({.name = mark,
                                .is_list = !found->is_value,
                                .dtype = DTypeFor(found->type),
                                .numbers = found->numbers});
  }
  return array;
}

Range AsStored(const Range& range, const Variable& variable, const ArraySpec& array) {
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
