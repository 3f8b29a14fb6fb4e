#include "packing/block_codec.h"

#include <algorithm>
#include <bit>
#include <memory>

#include "packing/float_bits.h"
#include "packing/section_plan.h"

namespace sluice::packing {
namespace {

// They are packed as the same numbers in float32.
enum Float16Number : std::uint16_t {};
enum Bfloat16Number : std::uint16_t {};

// Calls `visit` with a type of number, its kind, and how many of those make an element. Each of
// them goes to sections of its own.
bool WithNumbers(DType dtype, auto visit) {
  using enum NumberKind;
  const std::integral_constant<std::size_t, 1> one;
  const std::integral_constant<std::size_t, 2> two;
  switch (dtype) {
    case DType::kInt8:
      return visit(std::int8_t{}, kInteger, one);
    case DType::kUint8:
    case DType::kBool:
    case DType::kText:
      return visit(std::uint8_t{}, kInteger, one);
    case DType::kInt16:
      return visit(std::int16_t{}, kInteger, one);
    case DType::kUint16:
      return visit(std::uint16_t{}, kInteger, one);
    case DType::kInt32:
    case DType::kUint32:
      return visit(std::uint32_t{}, kInteger, one);
    case DType::kInt64:
    case DType::kUint64:
      return visit(std::uint32_t{}, kInteger, two);
    case DType::kFloat16:
      return visit(Float16Number{}, kFloat32, one);
    case DType::kBfloat16:
      return visit(Bfloat16Number{}, kFloat32, one);
    case DType::kFloat32:
      return visit(std::uint32_t{}, kFloat32, one);
    case DType::kFloat64:
      return visit(std::uint64_t{}, kFloat64, one);
    case DType::kComplex64:
      return visit(std::uint32_t{}, kFloat32, two);
    case DType::kComplex128:
      return visit(std::uint64_t{}, kFloat64, two);
  }
  return false;
}

template <class Number, std::size_t kStride>
void LoadNumbers(const std::byte* __restrict from, Section& section) {
  const Values values = section.values();
  for (std::size_t at = 0, count = section.count; at < count; ++at) {
    const auto number = Load<Number>(from + at * kStride);
    if constexpr (sizeof number == 8) {
      values.high[at] = number >> 32U;
      values.low[at] = number;
    } else if constexpr (std::is_same_v<Number, Float16Number>) {
      values.high[at] = FromFloat16(number);
    } else if constexpr (std::is_same_v<Number, Bfloat16Number>) {
      values.high[at] = std::uint32_t{number} << 16U;
    } else {
      values.high[at] = number;  // NOLINT(*-signed-char-misuse): the sign is to be extended
    }
  }
}

template <class Number, std::size_t kStride>
void StoreNumbers(Section& section, std::byte* __restrict to) {
  const Values values = section.values();
  for (std::size_t at = 0, count = section.count; at < count; ++at) {
    std::uint32_t high = values.high[at];
    if constexpr (std::is_same_v<Number, Float16Number>) high = BackToFloat16(high);
    if constexpr (std::is_same_v<Number, Bfloat16Number>) high >>= 16U;
    auto number = static_cast<Number>(high);
    if constexpr (sizeof number == 8) number = number << 32U | values.low[at];
    Store(to + at * kStride, number);
  }
}

// Whether a sample's neighbours have next to no bits in common, at either end.
template <class Number, std::size_t kStride>
bool LooksLikeNoise(const std::byte* from, std::size_t count, NumberKind kind, std::uint64_t row) {
  using Bits = std::make_unsigned_t<Number>;
  constexpr std::size_t kPlaces = 16;
  constexpr std::size_t kRun = 8;
  const std::size_t lag = row > 0 && row <= count / 4 ? row : 1;
  const auto at = [&](std::size_t index) { return Load<Bits>(from + index * kStride); };
  const auto common_bits = [&](Bits a, Bits b) {
    const auto difference =
        static_cast<Bits>(Bits(a - b) << (kind == NumberKind::kInteger ? 0U : 1U));
    return std::countl_zero(std::min<Bits>(difference, -difference));
  };
  std::size_t along = 0;
  std::size_t across = 0;
  Bits any = 0;
  for (std::size_t place = 0; place < kPlaces; ++place) {
    const std::size_t first = lag + SamplePlace(place, kPlaces, count - lag - kRun);
    for (std::size_t index = first; index < first + kRun; ++index) {
      along += common_bits(at(index), at(index - 1));
      across += common_bits(at(index), at(index - lag));
      any |= at(index);
    }
  }
  // Random numbers have 2 by this count, and the code itself takes about one.
  constexpr std::size_t kEnough = 3 + sizeof(Number) / 4;
  return std::max(along, across) / (kPlaces * kRun) + std::countr_zero(any) < kEnough;
}

// The low bits of a float64 are not predicted, and those of an integer are. That matters if most
// values equal a neighbour in just one direction, as coordinates do.
DType TypeToPackAs(ByteView raw, const Grid& grid) {
  constexpr std::size_t kPlaces = 16;
  const std::size_t count = raw.size() / sizeof(double);
  if (grid.dtype != DType::kFloat64 || grid.row == 0 || grid.row > count / 4) return grid.dtype;
  const auto at = [&](std::size_t index) {
    return Load<std::uint64_t>(&raw[index * sizeof(double)]);
  };
  std::size_t repeats = 0;
  for (std::size_t place = 0; place < kPlaces; ++place) {
    const std::size_t index = grid.row + SamplePlace(place, kPlaces, count - grid.row);
    repeats += (at(index) == at(index - 1)) != (at(index) == at(index - grid.row)) ? 1 : 0;
  }
  return repeats > kPlaces / 2 ? DType::kUint64 : grid.dtype;
}

Section& SectionFor(const Kernels& kernels, NumberKind kind, Section* section = nullptr) {
  if (section == nullptr) {
    thread_local const auto of_thread = std::make_unique<Section>();
    section = of_thread.get();
  }
  section->kernels = &kernels;
  section->kind = kind;
  return *section;
}

// Calls `visit` with the offset of each section's first number, having set its count.
template <class Number, std::size_t kStride>
bool AllSections(Section& section, std::size_t elements, auto visit) {
  for (std::size_t offset = 0; offset < kStride; offset += sizeof(Number)) {
    for (std::size_t first = 0; first < elements; first += kMaxSectionValues) {
      section.count = std::min(elements - first, kMaxSectionValues);
      if (!visit(first * kStride + offset)) return false;
    }
  }
  return true;
}

}  // namespace

std::span<const Kernels* const> UsableKernels() {
#ifdef __x86_64__
  static constexpr std::array kAll{&kAvx512Kernels, &kAvx2Kernels, &kPlainKernels};
  if (!__builtin_cpu_supports("avx2") || !__builtin_cpu_supports("bmi2"))
    return std::span(kAll).last(1);
  const bool widest = __builtin_cpu_supports("avx512cd") && __builtin_cpu_supports("avx512bw") &&
                      __builtin_cpu_supports("avx512dq") && __builtin_cpu_supports("avx512vl");
  return std::span(kAll).last(widest ? 3 : 2);
#else
  static constexpr std::array kAll{&kPlainKernels};
  return kAll;
#endif
}

bool IsHopeless(ByteView raw, const Grid& grid) {
  return WithNumbers(TypeToPackAs(raw, grid),
                     [&]<class Number>(Number, NumberKind kind, auto each) {
                       constexpr std::size_t kStride = sizeof(Number) * decltype(each)::value;
                       const std::size_t elements = raw.size() / kStride;
                       return raw.size() % kStride != 0 || elements < kGroup ||
                              LooksLikeNoise<Number, kStride>(&raw[kStride - sizeof(Number)],
                                                              elements, kind, grid.row);
                     });
}

std::size_t PackBlock(ByteView raw, const Grid& grid, ByteSpan out, const Kernels& kernels) {
  Check(raw.size() <= kMaxBlockBytes && out.size() >= RoomToPack(raw.size()),
        "a block has room to be packed");
  std::byte* end = out.data();
  const DType dtype = TypeToPackAs(raw, grid);
  *end++ = static_cast<std::byte>(dtype);
  if (IsHopeless(raw, grid)) return 0;
  const std::byte* const worthwhile = out.data() + raw.size() - raw.size() / 32;
  const bool packed = WithNumbers(dtype, [&]<class Number>(Number, NumberKind kind, auto each) {
    constexpr std::size_t kStride = sizeof(Number) * decltype(each)::value;
    const std::size_t elements = raw.size() / kStride;
    Section& section = SectionFor(kernels, kind);
    return AllSections<Number, kStride>(section, elements, [&](std::size_t offset) {
      LoadNumbers<Number, kStride>(&raw[offset], section);
      end = PackSection(section, grid.row, grid.rows, end);
      return end < worthwhile;
    });
  });
  return packed ? end - out.data() : 0;
}

bool UnpackBlock(ByteView packed, ByteSpan raw, const Kernels& kernels, Section* work) {
  if (packed.empty() || raw.empty() || raw.size() > kMaxBlockBytes) return false;
  ByteView in = packed.subspan(1);
  const auto unpack = [&]<class Number>(Number, NumberKind kind, auto each) {
    constexpr std::size_t kStride = sizeof(Number) * decltype(each)::value;
    if (raw.size() % kStride != 0) return false;
    Section& section = SectionFor(kernels, kind, work);
    return AllSections<Number, kStride>(section, raw.size() / kStride, [&](std::size_t offset) {
      if (!UnpackSection(section, in)) return false;
      StoreNumbers<Number, kStride>(section, &raw[offset]);
      return true;
    });
  };
  return WithNumbers(static_cast<DType>(packed.front()), unpack) && in.empty();
}

}  // namespace sluice::packing
