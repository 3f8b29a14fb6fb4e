// From an element type's name to the type.
#pragma once

#include <complex>

#include "sluice/model.h"

namespace sluice::archive {

// Calls `use` with a zero of the type. For bool and text that is a uint8, which may hold any byte.
template <class Use>
auto WithType(DType dtype, Use use) {
  if (dtype == DType::kBool || dtype == DType::kText) dtype = DType::kUint8;
  decltype(use(0)) result{};
  const auto among = [&](auto... zeros) {
    ((DTypeOf<decltype(zeros)>() == dtype ? void(result = use(zeros)) : void()), ...);
  };
  among(std::int8_t{}, std::uint8_t{}, std::int16_t{}, std::uint16_t{}, std::int32_t{},
        std::uint32_t{}, std::int64_t{}, std::uint64_t{}, float{}, double{}, std::complex<float>{},
        std::complex<double>{}, Float16{}, Bfloat16{});
  return result;
}

}  // namespace sluice::archive
