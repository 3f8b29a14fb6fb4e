// The types of an array's elements.
#pragma once

#include <complex>
#include <cstddef>
#include <cstdint>
#include <string_view>
#include <type_traits>

#include "sluice/error.h"
#include "sluice/short_float.h"

namespace sluice {

// The numbers never change.
enum class DType : std::uint8_t {
  kInt8 = 0,
  kUint8 = 1,
  kInt16 = 2,
  kUint16 = 3,
  kInt32 = 4,
  kUint32 = 5,
  kInt64 = 6,
  kUint64 = 7,
  kFloat32 = 8,
  kFloat64 = 9,
  kComplex64 = 10,
  kComplex128 = 11,
  kFloat16 = 12,
  kBfloat16 = 13,
  kBool = 14,  // One byte, which is 0 for false.
  kText = 15,  // One byte of text, as netCDF's char. A text runs along the last axis.
};

constexpr bool IsInteger(DType dtype) { return dtype <= DType::kUint64; }
constexpr bool IsComplex(DType dtype) {
  return dtype == DType::kComplex64 || dtype == DType::kComplex128;
}
constexpr bool IsShortFloat(DType dtype) {
  return dtype == DType::kFloat16 || dtype == DType::kBfloat16;
}

// Bytes in one element; 0 for a value that is no DType.
SLUICE_API std::size_t SizeOf(DType dtype);
// NumPy's name for the type, such as "float32". That of kText is "text".
SLUICE_API std::string_view DTypeName(DType dtype);

template <class T>
constexpr DType DTypeOf() {
  if constexpr (std::is_same_v<T, float>) {
    return DType::kFloat32;
  } else if constexpr (std::is_same_v<T, double>) {
    return DType::kFloat64;
  } else if constexpr (std::is_same_v<T, std::complex<float>>) {
    return DType::kComplex64;
  } else if constexpr (std::is_same_v<T, std::complex<double>>) {
    return DType::kComplex128;
  } else if constexpr (std::is_same_v<T, Float16>) {
    return DType::kFloat16;
  } else if constexpr (std::is_same_v<T, Bfloat16>) {
    return DType::kBfloat16;
  } else if constexpr (std::is_same_v<T, bool>) {
    return DType::kBool;
  } else {
    static_assert(std::is_integral_v<T> || std::is_same_v<T, std::byte>, "not an element type");
    return static_cast<DType>(2 * __builtin_ctz(sizeof(T)) + (std::is_signed_v<T> ? 0 : 1));
  }
}

}  // namespace sluice
