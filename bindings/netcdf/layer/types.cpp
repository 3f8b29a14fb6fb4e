#include "layer/types.h"

#include <netcdf.h>

#include <map>

#include "base/text.h"
#include "dataset/roles.h"
#include "layer/values.h"

namespace sluice::netcdf {
namespace {

// Each knows its own DType.
const std::map<int, FillBytes>& DefaultFills() {
  static const auto& fills =
      *new std::map<int, FillBytes>{{NC_BYTE, FillValue<std::int8_t>(NC_FILL_BYTE)},
                                    {NC_UBYTE, FillValue<std::uint8_t>(NC_FILL_UBYTE)},
                                    {NC_SHORT, FillValue<std::int16_t>(NC_FILL_SHORT)},
                                    {NC_USHORT, FillValue<std::uint16_t>(NC_FILL_USHORT)},
                                    {NC_INT, FillValue<std::int32_t>(NC_FILL_INT)},
                                    {NC_UINT, FillValue<std::uint32_t>(NC_FILL_UINT)},
                                    {NC_INT64, FillValue<std::int64_t>(NC_FILL_INT64)},
                                    {NC_UINT64, FillValue<std::uint64_t>(NC_FILL_UINT64)},
                                    {NC_FLOAT, FillValue<float>(NC_FILL_FLOAT)},
                                    {NC_DOUBLE, FillValue<double>(NC_FILL_DOUBLE)}};
  return fills;
}

}  // namespace

std::optional<DType> DTypeFor(int type) {
  if (type == NC_CHAR) return DType::kText;
  const auto found = DefaultFills().find(type);
  return found != DefaultFills().end() ? found->second.given_as : std::nullopt;
}

Attribute MakeAttribute(std::string name, DType dtype, Bytes values) {
  if (dtype == DType::kText) {
    if (const std::optional<std::string> text = dataset::TextOfLetters(name, values))
      return Attribute::Of(std::move(name), *text);
    dtype = DType::kUint8;
  }
  return {std::move(name), false, values.size() != SizeOf(dtype), dtype, std::move(values)};
}

Status CheckVariable(std::string_view name, int type, std::span<const int> dimensions,
                     std::optional<std::size_t> record_dimension) {
  const auto refuse = [&](std::string_view why) {
    return Fail(Code::kInvalidArgument, "no step can hold {}, which {}", Quoted(name), why);
  };
  const auto is_record = [&](int id) { return static_cast<std::size_t>(id) == record_dimension; };
  if (!DTypeFor(type)) return refuse("is neither of numbers nor of char");
  if (!dimensions.empty() && is_record(dimensions[0])) dimensions = dimensions.subspan(1);
  if (std::ranges::any_of(dimensions, is_record)) {
    return refuse("has the unlimited dimension elsewhere than first");
  }
  return dimensions.size() > kMaxAxes ? refuse("has over 8 other dimensions") : Status();
}

Result<Variable> MakeVariable(std::string name, int type, std::span<const int> dimensions,
                              std::vector<Attribute> attributes, const Header& header) {
  if (const Status fits = CheckVariable(name, type, dimensions, header.record_dimension); !fits) {
    return Fail(fits.error());
  }
  Variable variable{std::move(name), DTypeFor(type).value_or(DType::kUint8)};
  for (const std::size_t dimension : dimensions) {
    variable.has_records |= dimension == header.record_dimension;
    if (dimension == header.record_dimension) continue;
    variable.dimensions.push_back(dimension);
    variable.shape.push_back(header.dimensions.at(dimension).length);
  }
  const Attribute* const own = FindAttribute(attributes, "_FillValue");
  if (type == NC_CHAR) {
    variable.fill = {static_cast<std::byte>(TextOf(attributes, "_FillValue").c_str()[0])};
  } else {
    variable.fill = DefaultFills().at(type);
    if (own != nullptr && !own->numbers.empty()) {
      std::ignore = Convert({own->numbers.data(), own->dtype},
                            {variable.fill.data(), variable.dtype}, 1, DefaultFills().at(type));
    }
  }
  variable.attributes = std::move(attributes);
  return variable;
}

}  // namespace sluice::netcdf
