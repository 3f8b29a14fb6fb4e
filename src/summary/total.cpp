#include "summary/total.h"

#include <algorithm>
#include <cmath>
#include <optional>

#include "packing/conversion.h"
#include "packing/marks.h"
#include "packing/plain_arithmetic.h"
#include "packing/unaligned.h"
#include "summary/scan.h"

namespace sluice::summary {
namespace {

// NaN for a complex number.
long double RealOf(DType dtype, ByteView element) {
  long double real = std::numeric_limits<long double>::quiet_NaN();
  WithRealType(dtype, [&]<class T> {
    if constexpr (std::is_same_v<T, bool>) {
      real = element[0] != std::byte{0} ? 1 : 0;
    } else {
      real = packing::Load<T>(element.data());
    }
  });
  return real;
}

// An attribute may have another type than its array. Floats take the nearest, as a put does.
template <class T>
std::optional<T> AsMark(long double mark, bool is_convertible) {
  if constexpr (std::is_integral_v<T>) {
    const bool fits = mark >= std::numeric_limits<T>::lowest() &&
                      mark <= std::numeric_limits<T>::max() && mark == std::trunc(mark);
    return fits ? std::optional(static_cast<T>(mark)) : std::nullopt;
  } else {
    if (IsShortFloat(DTypeOf<T>()) || (is_convertible && std::is_same_v<T, float>)) {
      mark = packing::NarrowedMark(DTypeOf<T>(), static_cast<double>(mark));
    }
    const auto nearest = static_cast<T>(static_cast<double>(mark));
    const double became = nearest;
    const bool fits =
        !std::isnan(mark) && (became == 0) == (mark == 0) && std::isinf(became) == std::isinf(mark);
    return fits ? std::optional(nearest) : std::nullopt;
  }
}

Bytes MarksOf(const ArraySpec& array) {
  Bytes marks;
  std::vector<long double> seen;
  const auto add = [&](DType dtype, ByteView element) {
    WithRealType(array.dtype, [&]<class T> {
      const std::optional<T> mark = AsMark<T>(RealOf(dtype, element), array.convertible);
      if (!mark || std::ranges::count(seen, static_cast<long double>(*mark)) > 0) return;
      seen.push_back(*mark);
      std::ranges::copy(std::as_bytes(std::span(&*mark, 1)), std::back_inserter(marks));
    });
  };
  // Zero and true are too often real data.
  if (!array.fill.empty() && array.dtype != DType::kBool && RealOf(array.dtype, array.fill) != 0) {
    add(array.dtype, array.fill);
  }
  packing::ForEachNamedMark(array, add);
  return marks;
}

double FloatOfKey(std::uint64_t key) {
  return std::bit_cast<double>(key >= kKeyOfZero ? key ^ kKeyOfZero : ~key);
}

}  // namespace

Total::Total(const ArraySpec& array, bool skips_marks) : elements_{array.dtype} {
  const PlainArithmetic arithmetic;
  if (skips_marks) elements_.marks = MarksOf(array);
}

void Total::Add(ByteView encoded, const Part& part, Place fragment) {
  const auto partial = packing::Load<Partial>(encoded.data());
  count_ += partial.count;
  least_ = std::min(least_, partial.least);
  most_ = std::max(most_, partial.most);

  constexpr std::int64_t kBase = std::int64_t{1} << kDigitBits;
  const int shift = std::clamp(partial.exponent, kLeastExponent, kMostExponent) - kLeastExponent;
  const std::int64_t factor = std::int64_t{1} << (shift % kDigitBits);
  for (int digit = shift / kDigitBits;
       const std::int64_t half : {partial.sum % kBase, partial.sum / kBase}) {
    digits_[digit] += half * factor % kBase;
    digits_[++digit] += half * factor / kBase;
  }

  const std::size_t size = SizeOf(elements_.dtype);
  const auto add_share = [&](std::uint64_t position, ByteView share) {
    if (share.empty()) return;
    const std::size_t offset = position % size;
    const std::int64_t start = part.pattern.OffsetOf(position) - static_cast<std::int64_t>(offset);
    AddShare({fragment.first, fragment.second + start}, offset, share);
  };
  const std::size_t head = HeadBytes(part, size);
  const std::size_t tail = (part.to - part.from - head) % size;
  add_share(part.from, ByteView(partial.head).first(head));
  add_share(part.to - tail, ByteView(partial.tail).first(tail));
}

void Total::AddShare(Place element, std::size_t offset, ByteView share) {
  Divided& divided = divided_[element];
  std::ranges::copy(share, ByteSpan(divided.bytes).subspan(offset).begin());
  divided.known += share.size();
  if (divided.known < SizeOf(elements_.dtype)) return;
  AddValues(ByteView(divided.bytes).first(divided.known));
  divided_.erase(element);
}

void Total::AddValues(ByteView values) {
  const Part all{{.run_bytes = values.size()}, 0, values.size()};
  Scan scan({&all, 1}, {&elements_, 1});
  scan.Take(0, values);
  std::array<std::byte, sizeof(Partial)> encoded{};
  scan.Write(encoded);
  Add(encoded, all, {});
}

long double Total::Sum() const {
  long double sum = 0;
  for (std::size_t digit = digits_.size(); digit-- > 0;) {
    sum = std::ldexp(sum, kDigitBits) + static_cast<long double>(digits_[digit]);
  }
  return std::ldexp(sum, kLeastExponent);
}

Statistics Total::Finish() const {
  Check(divided_.empty(), "every fragment of a region has been summarized");
  if (count_ == 0) return {};
  const PlainArithmetic arithmetic;
  Statistics found{.count = count_};
  WithRealType(elements_.dtype, [&]<class T> {
    if constexpr (std::is_integral_v<T>) {
      using Wide = std::conditional_t<std::is_signed_v<T>, std::int64_t, std::uint64_t>;
      found.integer_minimum = static_cast<std::int64_t>(least_ ^ KeyOf(Wide{0}));
      found.integer_maximum = static_cast<std::int64_t>(most_ ^ KeyOf(Wide{0}));
      found.minimum = static_cast<double>(static_cast<Wide>(found.integer_minimum));
      found.maximum = static_cast<double>(static_cast<Wide>(found.integer_maximum));
    } else {
      found.minimum = FloatOfKey(least_);
      found.maximum = FloatOfKey(most_);
    }
  });
  if (std::isinf(found.minimum) || std::isinf(found.maximum)) {
    found.mean = found.minimum + found.maximum;
  } else {
    const auto mean = static_cast<double>(Sum() / static_cast<long double>(count_));
    found.mean = std::min(std::max(mean, found.minimum), found.maximum);
  }
  return found;
}

}  // namespace sluice::summary
