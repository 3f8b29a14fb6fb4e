// The attributes by which readers turn an array's stored numbers into values.
#pragma once

#include <array>

namespace sluice::packing {

inline constexpr std::array kDecodingAttributes{
    "units", "calendar", "scale_factor", "add_offset", "_FillValue", "missing_value", "_Unsigned"};

}  // namespace sluice::packing
