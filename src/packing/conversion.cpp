#include "packing/conversion.h"

#include <array>
#include <charconv>

#include <boost/container/small_vector.hpp>

#include "packing/float_bits.h"
#include "packing/marks.h"
#include "packing/plain_arithmetic.h"
#include "packing/short_conversion.h"
#include "packing/unaligned.h"

namespace sluice::packing {
namespace {

// As float64.
std::vector<std::uint64_t> DeclaredMarks(const ArraySpec& array) {
  std::vector<std::uint64_t> marks;
  const auto add = [&](DType dtype, ByteView element) {
    const auto mark = std::bit_cast<std::uint64_t>(static_cast<double>(RealOf(dtype, element)));
    if (std::ranges::count(marks, mark) == 0) marks.push_back(mark);
  };
  if (!array.fill.empty()) add(array.dtype, array.fill);
  for (const char* name : kMarkAttributes)
    ForEachNumber(FindAttribute(array.attributes, name), add);
  return marks;
}

// What a program that has this float32 for a mark would have as a float64: the same digits, or
// likewise the largest number.
std::uint64_t AsWrittenInFloat64(std::uint32_t mark) {
  if ((mark & ~Float32::kSign) == Float32::kInfinity - 1) {
    return (Widened(mark) & Float64::kSign) | (Float64::kInfinity - 1);
  }
  const std::string digits = fmt::format("{}", std::bit_cast<float>(mark));
  double wide = 0;
  std::from_chars(digits.data(), digits.data() + digits.size(), wide);
  return std::bit_cast<std::uint64_t>(wide);
}

constexpr std::uint32_t kUnusual = ~0U;

// As Narrowed, for zeros and for numbers well within the range, in a form that is vectorised.
std::uint32_t NarrowedIfUsual(const std::byte* value) {
  constexpr std::uint32_t kExponent = Float64::kLeastNormal >> 32U;
  constexpr std::uint32_t kLowBits = 2U << kWiderMantissa;
  const auto low = Load<std::uint32_t>(value);
  const auto high = Load<std::uint32_t>(value + 4);
  const std::uint32_t sign = high & Float32::kSign;
  const std::uint32_t rebased = high - sign - std::uint32_t{kWiderBias} * kExponent;
  const std::uint32_t narrow =
      (rebased << 3U) + low / kLowBits * 2 + ShiftRounding(low % kLowBits, kWiderMantissa);
  const std::uint32_t otherwise = (high << 1U | low) == 0 ? sign : kUnusual;
  return rebased - kExponent < 253 * kExponent ? sign | narrow : otherwise;
}

}  // namespace

float NarrowedMark(DType dtype, double mark) {
  if (IsShortFloat(dtype)) return ShortMark(dtype, mark);
  const auto wide = std::bit_cast<std::uint64_t>(mark);
  const std::uint32_t nearest = Narrowed(wide);
  const bool vanishes = nearest << 1U == 0 && wide << 1U != 0;  // Zeros would pass for it.
  return std::bit_cast<float>(vanishes ? nearest + 1 : nearest);
}

std::optional<Conversion> Conversion::ToStore(const ArraySpec& array, DType given) {
  const bool rounds = array.keep_bits > 0 && array.keep_bits < MantissaBits(array.dtype);
  if (given == array.dtype && !rounds) return std::nullopt;
  return Conversion(array, given, array.dtype, array.keep_bits);
}

Conversion Conversion::ToRead(const ArraySpec& array, DType wanted) {
  Conversion conversion(array, array.dtype, wanted, 0);
  if (!array.convertible) conversion.marks_.clear();  // It is only widened, and no value changes.
  return conversion;
}

Conversion::Conversion(const ArraySpec& array, DType from, DType to, std::uint32_t keep_bits)
    : from_(from), to_(to), dropped_bits_(keep_bits > 0 ? MantissaBits(to) - keep_bits : 0) {
  const PlainArithmetic arithmetic;
  for (const std::uint64_t mark : DeclaredMarks(array)) {
    if ((mark & ~Float64::kSign) >= Float64::kInfinity) continue;  // Nothing else becomes that.
    const float narrow = NarrowedMark(DType::kFloat32, std::bit_cast<double>(mark));
    marks_.push_back({mark, std::bit_cast<std::uint32_t>(narrow)});
  }
  // A float32 becomes its first mark, which must be the one that was declared in float64.
  std::ranges::stable_partition(marks_,
                                [](Mark mark) { return mark.wide != Widened(mark.narrow); });
  if (from != DType::kFloat64 || array.dtype != DType::kFloat32) return;
  for (const Mark mark : std::vector(marks_)) {
    marks_.push_back({AsWrittenInFloat64(mark.narrow), mark.narrow});
  }
}

inline std::uint32_t Conversion::Resized(std::uint64_t value) const {
  const std::uint32_t nearest = Narrowed(value);
  if (const auto mark = std::ranges::find(marks_, value, &Mark::wide); mark != marks_.end()) {
    return mark->narrow;
  }
  const auto is_taken = [&](std::uint32_t bits) {
    return std::ranges::any_of(marks_, [&](Mark mark) {
      return bits == mark.narrow || (bits | mark.narrow) == Float32::kSign;
    });
  };
  if (!is_taken(nearest) || value << 1U == 0) return nearest;
  // Marks may lie side by side. It stays finite, and keeps its sign.
  const std::uint32_t towards = value < Widened(nearest) ? -1 : 1;
  for (std::uint32_t distance = 1;; ++distance) {
    for (const std::uint32_t beside :
         {nearest + towards * distance, nearest - towards * distance}) {
      if ((beside & ~Float32::kSign) < Float32::kInfinity && !is_taken(beside)) return beside;
    }
  }
}

inline std::uint64_t Conversion::Resized(std::uint32_t value) const {
  const auto mark = std::ranges::find(marks_, value, &Mark::narrow);
  return mark != marks_.end() ? mark->wide : Widened(value);
}

template <class Bits>
bool Conversion::Resize(ByteView in, std::byte* __restrict out) const {
  const std::size_t count = in.size() / sizeof(Bits);
  constexpr bool kNarrows = sizeof(Bits) == sizeof(double);
  if constexpr (kNarrows) {
    for (std::size_t index = 0; index < count; ++index)
      Store(out + 4 * index, NarrowedIfUsual(&in[8 * index]));
    for (const auto [wide, narrow] : marks_) {
      for (std::size_t index = 0; index < (wide << 1U != 0 ? count : 0); ++index) {
        const auto usual = Load<std::uint32_t>(out + 4 * index);
        Store(out + 4 * index, usual == narrow ? kUnusual : usual);
      }
    }
  }
  bool fits = true;
  for (std::size_t index = 0; index < count; ++index) {
    if (kNarrows && Load<std::uint32_t>(out + 4 * index) != kUnusual) continue;
    const auto value = Load<Bits>(&in[index * sizeof(Bits)]);
    const auto resized = Resized(value);
    Store(out + index * sizeof resized, resized);
    if (kNarrows && ExceedsFloat32(value) && std::ranges::count(marks_, value, &Mark::wide) == 0) {
      fits = false;
    }
  }
  return fits;
}

template <class Bits>
void Conversion::Round(ByteView values, std::byte* __restrict out) const {
  const std::byte* __restrict const in = values.data();
  const std::size_t count = values.size() / sizeof(Bits);
  for (std::size_t index = 0; index < count; ++index) {
    const std::size_t at = index * sizeof(Bits);
    Store(out + at, Rounded(Load<Bits>(in + at), dropped_bits_));
  }
  for (const auto& [wide, narrow] : marks_) {
    const auto mark = static_cast<Bits>(sizeof(Bits) == sizeof wide ? wide : narrow);
    if (mark << 1U == 0) continue;  // Nothing rounds to zero, or from it.
    for (std::size_t index = 0; index < count; ++index) {
      const std::size_t at = index * sizeof(Bits);
      const auto value = Load<Bits>(in + at);
      const auto rounded = Load<Bits>(out + at);
      Store(out + at, value == mark || rounded == mark ? value : rounded);
    }
  }
}

template <class Other, class Bits>
bool Conversion::ApplyAs(ByteView in, ByteSpan out) const {
  if (from_ == to_) {
    Round<Bits>(in, out.data());
    return true;
  }
  if (dropped_bits_ == 0) return Resize<Other>(in, out.data());
  std::array<std::byte, 4 * kKiB> resized;  // NOLINT: written before it is read
  bool fits = true;
  for (std::size_t at = 0; at < out.size(); at += resized.size()) {
    const std::size_t count = std::min(resized.size(), out.size() - at) / sizeof(Bits);
    fits &= Resize<Other>(in.subspan(at / sizeof(Bits) * sizeof(Other), count * sizeof(Other)),
                          resized.data());
    Round<Bits>(ByteView(resized).first(count * sizeof(Bits)), &out[at]);
  }
  return fits;
}

bool Conversion::ApplyToShort(ByteView in, ByteSpan out) const {
  boost::container::small_vector<std::uint64_t, 4> wide;
  for (const Mark& mark : marks_) wide.push_back(mark.wide);
  const WideMarks marks(wide.data(), wide.size());
  if (dropped_bits_ == 0) return Recast(from_, in, to_, out, marks);
  std::array<std::byte, 4 * kKiB> recast;  // NOLINT: written before it is read
  bool fits = true;
  for (std::size_t at = 0; at < out.size(); at += recast.size()) {
    const ByteSpan some = out.subspan(at, std::min(recast.size(), out.size() - at));
    ByteView values =
        in.subspan(at / out_bytes() * in_bytes(), some.size() / out_bytes() * in_bytes());
    if (from_ != to_) {
      fits &= Recast(from_, values, to_, recast, marks);
      values = ByteView(recast).first(some.size());
    }
    if (IsShortFloat(to_)) {
      RoundShort(to_, dropped_bits_, values, some, marks);
    } else if (to_ == DType::kFloat32) {
      Round<std::uint32_t>(values, some.data());
    } else {
      Round<std::uint64_t>(values, some.data());
    }
  }
  return fits;
}

bool Conversion::Apply(ByteView in, ByteSpan out) const {
  Check(in.size() * out_bytes() == out.size() * in_bytes(), "a conversion keeps every element");
  if (IsShortFloat(from_) || IsShortFloat(to_)) return ApplyToShort(in, out);
  if (to_ == DType::kFloat32) return ApplyAs<std::uint64_t, std::uint32_t>(in, out);
  return ApplyAs<std::uint32_t, std::uint64_t>(in, out);
}

}  // namespace sluice::packing
