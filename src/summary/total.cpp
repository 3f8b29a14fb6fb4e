#include "summary/total.h"

#include <algorithm>
#include <cmath>

#include "packing/marks.h"
#include "packing/plain_arithmetic.h"
#include "packing/real_types.h"
#include "packing/unaligned.h"
#include "summary/scan.h"

namespace sluice::summary {
namespace {

double FloatOfKey(std::uint64_t key) {
  return std::bit_cast<double>(key >= kKeyOfZero ? key ^ kKeyOfZero : ~key);
}

}  // namespace

Total::Total(const ArraySpec& array, bool skips_marks) : elements_{array.dtype} {
  if (!skips_marks) return;
  for (const Bytes& mark : packing::StoredMarks(array)) {
    std::ranges::copy(mark, std::back_inserter(elements_.marks));
  }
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
  packing::WithRealType(elements_.dtype, [&]<class T> {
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
