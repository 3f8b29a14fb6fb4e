#pragma once

#include "sluice/model.h"

namespace sluice::packing {

// Calls `visit<T>()` with the C++ type of an element. False if it is no real number.
template <class Visit>
bool WithRealType(DType dtype, Visit visit) {
  const auto any_of = [&]<class... T> {
    return ((dtype == DTypeOf<T>() && (visit.template operator()<T>(), true)) || ...);
  };
  return any_of.template
  operator()<std::int8_t, std::uint8_t, std::int16_t, std::uint16_t, std::int32_t, std::uint32_t,
             std::int64_t, std::uint64_t, float, double, Float16, Bfloat16, bool>();
}

}  // namespace sluice::packing
