#include "packing/short_conversion.h"

#include "packing/float_bits.h"
#include "packing/unaligned.h"

namespace sluice::packing {
namespace {

using Float16Bits = Float<std::uint16_t, 10>;
using Bfloat16Bits = Float<std::uint16_t, 7>;

template <class F>
constexpr bool kIsShort = sizeof(typename F::Bits) == 2;

bool WithFormat(DType dtype, auto use) {
  if (dtype == DType::kFloat16) return use(Float16Bits{});
  if (dtype == DType::kBfloat16) return use(Bfloat16Bits{});
  return dtype == DType::kFloat32 ? use(Float32{}) : use(Float64{});
}

template <class F>
bool IsInfinite(typename F::Bits value) {
  return (value & (F::kSign - 1)) == F::kInfinity;
}

// The nearest, or infinity.
template <class From, class To>
typename To::Bits Cast(typename From::Bits value) {
  if constexpr (std::is_same_v<From, To>) {
    return value;
  } else if constexpr (std::is_same_v<From, Float16Bits>) {
    return Cast<Float32, To>(FromFloat16(value));
  } else if constexpr (std::is_same_v<From, Bfloat16Bits>) {
    return Cast<Float32, To>(std::uint32_t{value} << 16U);
  } else if constexpr (std::is_same_v<From, Float32>) {
    return Cast<Float64, To>(Widened(value));
  } else if constexpr (kIsShort<To>) {
    return ShortFloat<To::kMantissaBits>(std::bit_cast<double>(value)).bits;
  } else {
    return Narrowed(value);
  }
}

// The nearest that is finite, and is not 0 unless the mark is.
template <class F>
typename F::Bits MarkAs(std::uint64_t mark) {
  const typename F::Bits nearest = Cast<Float64, F>(mark);
  if (IsInfinite<F>(nearest)) return nearest - 1;
  return (nearest & (F::kSign - 1)) == 0 && mark << 1U != 0 ? nearest + 1 : nearest;
}

constexpr std::uint16_t kNotUsual = 0xffff;

// As Cast, for zeros and for numbers that stay normal, in a form that is vectorised.
template <class From, class To>
std::uint16_t ShortenedIfUsual(const std::byte* value) {
  constexpr bool kIsDouble = std::is_same_v<From, Float64>;
  constexpr unsigned kHighMantissa = From::kMantissaBits % 32;
  constexpr auto kRebase = static_cast<std::uint32_t>(From::kBias - To::kBias) << kHighMantissa;
  auto high = Load<std::uint32_t>(value + (kIsDouble ? 4 : 0));
  if constexpr (kIsDouble) high |= Load<std::uint32_t>(value) != 0 ? 1 : 0;  // It breaks a tie.
  const std::uint32_t sign = high >> 16U & To::kSign;
  const std::uint32_t rebased = (high & ~Float32::kSign) - kRebase;
  const std::uint32_t narrow = ShiftRounding(rebased, kHighMantissa - To::kMantissaBits);
  const std::uint32_t otherwise = high << 1U == 0 ? sign : kNotUsual;
  return (rebased >> kHighMantissa) - 1 < 2 * To::kBias ? sign | narrow : otherwise;
}

template <class From, class To>
bool RecastAs(const std::byte* __restrict in, std::size_t count, std::byte* __restrict out,
              WideMarks marks) {
  using Given = typename From::Bits;
  using Made = typename To::Bits;
  const auto given = [=](std::size_t index) { return Load<Given>(in + index * sizeof(Given)); };
  const auto made = [=](std::size_t index) { return Load<Made>(out + index * sizeof(Made)); };
  const auto make = [=](std::size_t index, Made value) {
    Store(out + index * sizeof value, value);
  };
  constexpr bool kShortens = !kIsShort<From>;
  if constexpr (kShortens) {
    for (std::size_t index = 0; index < count; ++index)
      make(index, ShortenedIfUsual<From, To>(in + index * sizeof(Given)));
  }
  for (std::size_t index = 0; index < count; ++index) {
    if (!kShortens || made(index) == kNotUsual) make(index, Cast<From, To>(given(index)));
  }
  for (auto mark = marks.begin(); mark != marks.end(); ++mark) {
    const Given before = MarkAs<From>(*mark);
    const Made after = MarkAs<To>(*mark);
    // Of marks that are stored alike, the first that was changed by storing comes back.
    const auto wins = [&](std::uint64_t other) {
      return MarkAs<From>(other) == before && MarkAs<To>(other) != Cast<From, To>(before);
    };
    if (std::ranges::find_if(marks, wins) != mark) continue;
    for (std::size_t index = 0; index < count; ++index)
      make(index, given(index) == before ? after : made(index));
  }
  std::size_t overflows = 0;
  for (std::size_t index = 0; index < (kIsShort<To> ? count : 0); ++index)
    overflows += IsInfinite<To>(made(index)) != IsInfinite<From>(given(index)) ? 1 : 0;
  return overflows == 0;
}

template <class F>
void RoundShortAs(unsigned dropped_bits, const std::byte* __restrict in, std::size_t bytes,
                  std::byte* __restrict out, WideMarks marks) {
  for (std::size_t at = 0; at < bytes; at += 2) {
    const std::uint32_t value = Load<std::uint16_t>(in + at);
    const std::uint32_t magnitude = value % F::kSign;
    const std::uint32_t rounded = ShiftRounding(magnitude, dropped_bits) << dropped_bits;
    const bool changes = magnitude >= F::kLeastNormal && rounded < F::kInfinity;
    Store(out + at, static_cast<std::uint16_t>(changes ? value - magnitude + rounded : value));
  }
  for (const std::uint64_t wide : marks) {
    const std::uint16_t mark = MarkAs<F>(wide);
    for (std::size_t at = 0; at < bytes; at += 2) {
      const auto value = Load<std::uint16_t>(in + at);
      const auto rounded = Load<std::uint16_t>(out + at);
      Store(out + at, value == mark || rounded == mark ? value : rounded);
    }
  }
}

}  // namespace

float ShortMark(DType dtype, double mark) {
  const auto wide = std::bit_cast<std::uint64_t>(mark);
  if ((wide & ~Float64::kSign) >= Float64::kInfinity) return std::bit_cast<float>(Narrowed(wide));
  if (dtype == DType::kFloat16) return std::bit_cast<Float16>(MarkAs<Float16Bits>(wide));
  return std::bit_cast<Bfloat16>(MarkAs<Bfloat16Bits>(wide));
}

bool Recast(DType from, ByteView in, DType to, ByteSpan out, WideMarks marks) {
  return WithFormat(from, [&]<class From>(From) {
    return WithFormat(to, [&]<class To>(To) -> bool {
      if constexpr (kIsShort<From> || kIsShort<To>) {
        return RecastAs<From, To>(in.data(), in.size() / SizeOf(from), out.data(), marks);
      } else {
        Panic("one end of a recast has 16 bits");
      }
    });
  });
}

void RoundShort(DType dtype, unsigned dropped_bits, ByteView in, ByteSpan out, WideMarks marks) {
  WithFormat(dtype, [&]<class F>(F) {
    if constexpr (kIsShort<F>)
      RoundShortAs<F>(dropped_bits, in.data(), in.size(), out.data(), marks);
    return true;
  });
}

}  // namespace sluice::packing
