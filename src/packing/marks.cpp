#include "packing/marks.h"

#include <cmath>
#include <complex>
#include <limits>
#include <set>

#include "packing/conversion.h"
#include "packing/plain_arithmetic.h"
#include "packing/real_types.h"
#include "packing/unaligned.h"

namespace sluice::packing {
namespace {

DType HalfOf(DType complex) {
  return complex == DType::kComplex64 ? DType::kFloat32 : DType::kFloat64;
}

std::complex<long double> ComplexOf(DType dtype, ByteView number) {
  if (!IsComplex(dtype)) return RealOf(dtype, number);
  return {RealOf(HalfOf(dtype), number), RealOf(HalfOf(dtype), number.subspan(number.size() / 2))};
}

// Floats take the nearest, unless zeros or infinities would then pass for it.
Bytes ElementNear(DType dtype, long double number) {
  Bytes element;
  WithRealType(dtype, [&]<class T> {
    if constexpr (std::is_integral_v<T>) {
      const bool fits =
          number >= std::numeric_limits<T>::min() && number <= std::numeric_limits<T>::max();
      if (fits && number == std::trunc(number)) element = FillValue(static_cast<T>(number));
    } else {
      const auto nearest = static_cast<T>(static_cast<double>(number));
      const double became = nearest;
      const bool fits = (became == 0) == (number == 0) && std::isinf(became) == std::isinf(number);
      if (fits && !std::isnan(number)) element = FillValue(nearest);
    }
  });
  return element;
}

}  // namespace

long double RealOf(DType dtype, ByteView number) {
  long double real = std::numeric_limits<long double>::quiet_NaN();
  WithRealType(dtype, [&]<class T> {
    if constexpr (std::is_same_v<T, bool>) {
      real = number[0] != std::byte{0} ? 1 : 0;
    } else {
      real = Load<T>(number.data());
    }
  });
  return real;
}

// Each unsigned type follows the signed one of its width.
DType TypeAsRead(const ArraySpec& array) {
  const Attribute* const said = FindAttribute(array.attributes, "_Unsigned");
  if (said == nullptr || said->texts.size() != 1 || !IsInteger(array.dtype)) return array.dtype;
  const auto number = static_cast<unsigned>(array.dtype);
  if (said->texts.front() == "true") return DType(number | 1U);
  return said->texts.front() == "false" ? DType(number & ~1U) : array.dtype;
}

bool FillIsMark(const ArraySpec& array) {
  if (array.fill.empty() || array.dtype == DType::kBool || array.dtype == DType::kText)
    return false;
  const PlainArithmetic arithmetic;
  return ComplexOf(array.dtype, array.fill) != 0.0L;
}

Bytes StoredMark(const ArraySpec& array, DType dtype, ByteView mark) {
  if (array.dtype == DType::kText) return {};
  const PlainArithmetic arithmetic;
  const std::complex<long double> number = ComplexOf(dtype, mark);
  if (IsComplex(array.dtype)) {
    Bytes element = ElementNear(HalfOf(array.dtype), number.real());
    std::ranges::copy(ElementNear(HalfOf(array.dtype), number.imag()), std::back_inserter(element));
    return element.size() == SizeOf(array.dtype) ? element : Bytes();
  }
  if (number.imag() != 0) return {};
  if (IsShortFloat(array.dtype) || (array.convertible && array.dtype == DType::kFloat32)) {
    return ElementNear(array.dtype, NarrowedMark(array.dtype, static_cast<double>(number.real())));
  }
  const Bytes as_read = ElementNear(TypeAsRead(array), number.real());
  return as_read.empty() ? ElementNear(array.dtype, number.real()) : as_read;
}

std::vector<Bytes> StoredMarks(const ArraySpec& array) {
  std::vector<Bytes> marks;
  std::set<std::string> seen;
  const auto add = [&](DType dtype, ByteView mark) {
    Bytes element = StoredMark(array, dtype, mark);
    if (element.empty()) return;
    const auto* const letters = reinterpret_cast<const char*>(element.data());  // NOLINT(*-cast)
    if (seen.emplace(letters, element.size()).second) marks.push_back(std::move(element));
  };
  if (FillIsMark(array)) add(array.dtype, array.fill);
  for (const char* name : kMarkAttributes)
    ForEachNumber(FindAttribute(array.attributes, name), add);
  return marks;
}

}  // namespace sluice::packing
