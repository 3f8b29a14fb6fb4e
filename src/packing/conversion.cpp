#include "packing/conversion.h"

#include "packing/float_bits.h"
#include "packing/unaligned.h"

namespace sluice::packing {
namespace {

// The bits of a real number as a float64. Nothing for a complex one.
std::optional<std::uint64_t> AsFloat64(DType dtype, const std::byte* element) {
  if (dtype == DType::kFloat32) return Widened(Load<std::uint32_t>(element));
  if (dtype == DType::kFloat64) return Load<std::uint64_t>(element);
  if (dtype > DType::kUint64) return std::nullopt;
  const std::size_t bytes = SizeOf(dtype);
  const bool is_signed = dtype == DType::kInt8 || dtype == DType::kInt16 ||
                         dtype == DType::kInt32 || dtype == DType::kInt64;
  std::int64_t whole = is_signed && Load<std::int8_t>(element + bytes - 1) < 0 ? -1 : 0;
  std::memcpy(&whole, element, bytes);
  return std::bit_cast<std::uint64_t>(is_signed
                                          ? static_cast<double>(whole)
                                          : static_cast<double>(static_cast<std::uint64_t>(whole)));
}

// The values that stand for missing ones, as float64: the fill value, and those that the CF
// conventions name. Each costs a pass over the data, so only so many of one attribute count.
std::vector<std::uint64_t> DeclaredMarks(const ArraySpec& array) {
  constexpr std::size_t kMostOfOne = 16;
  std::vector<std::uint64_t> marks;
  const auto add = [&](DType dtype, ByteView elements) {
    const std::size_t count = std::min(elements.size() / SizeOf(dtype), kMostOfOne);
    for (std::size_t index = 0; index < count; ++index) {
      const std::optional<std::uint64_t> mark = AsFloat64(dtype, &elements[index * SizeOf(dtype)]);
      if (mark && std::ranges::count(marks, *mark) == 0) marks.push_back(*mark);
    }
  };
  add(array.dtype, array.fill);
  for (const std::string_view name : {"_FillValue", "missing_value"}) {
    if (const Attribute* named = FindAttribute(array.attributes, name)) {
      add(named->dtype, named->numbers);
    }
  }
  return marks;
}

template <class Bits>
void RoundAll(ByteView values, unsigned dropped_bits, std::span<const std::uint64_t> marks,
              std::byte* __restrict out) {
  const std::byte* __restrict const in = values.data();
  const std::size_t count = values.size() / sizeof(Bits);
  for (std::size_t index = 0; index < count; ++index) {
    const std::size_t at = index * sizeof(Bits);
    Store(out + at, Rounded(Load<Bits>(in + at), dropped_bits));
  }
  for (const auto mark : marks) {
    if (static_cast<Bits>(mark << 1U) == 0) continue;  // Nothing rounds to zero, or from it.
    for (std::size_t index = 0; index < count; ++index) {
      const std::size_t at = index * sizeof(Bits);
      const auto value = Load<Bits>(in + at);
      const auto rounded = Load<Bits>(out + at);
      Store(out + at, value == Bits(mark) || rounded == Bits(mark) ? value : rounded);
    }
  }
}

}  // namespace

std::optional<Conversion> Conversion::ToStore(const ArraySpec& array) {
  if (array.keep_bits == 0 || array.keep_bits == MantissaBits(array.dtype)) return std::nullopt;
  return Conversion(array, array.dtype, array.dtype, array.keep_bits);
}

Conversion::Conversion(const ArraySpec& array, DType from, DType to, std::uint32_t keep_bits)
    : from_(from), to_(to), dropped_bits_(keep_bits > 0 ? MantissaBits(to) - keep_bits : 0) {
  for (const std::uint64_t mark : DeclaredMarks(array)) {
    marks_.push_back(to == DType::kFloat32 ? Narrowed(mark) : mark);
  }
}

void Conversion::Apply(ByteView in, ByteSpan out) const {
  Check(in.size() * out_bytes() == out.size() * in_bytes(), "a conversion keeps every element");
  if (to_ == DType::kFloat32) return RoundAll<std::uint32_t>(in, dropped_bits_, marks_, out.data());
  RoundAll<std::uint64_t>(in, dropped_bits_, marks_, out.data());
}

}  // namespace sluice::packing
