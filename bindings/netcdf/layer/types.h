// netCDF's types, attributes and variables in Sluice's terms. PnetCDF numbers its types alike.
#pragma once

#include "layer/header.h"

namespace sluice::netcdf {

// None for strings and the types that users define.
[[nodiscard]] std::optional<DType> DTypeFor(int type);

// A text loses the NULs at its end. One that has others becomes a list of its bytes.
[[nodiscard]] Attribute MakeAttribute(std::string name, DType dtype, Bytes values);

// Fails, and says why, if no step can hold such a variable.
[[nodiscard]] Status CheckVariable(std::string_view name, int type, std::span<const int> dimensions,
                                   std::optional<std::size_t> record_dimension);
[[nodiscard]] Result<Variable> MakeVariable(std::string name, int type,
                                            std::span<const int> dimensions,
                                            std::vector<Attribute> attributes,
                                            const Header& header);

}  // namespace sluice::netcdf
