#include "packing/section.h"

#include <algorithm>
#include <bit>

#include "packing/section_plan.h"

namespace sluice::packing {
namespace {

constexpr unsigned kMaxScale = 32;
constexpr std::size_t kLaneEndBytes = kGroup * sizeof(std::uint32_t);

template <class T>
bool TakeValue(ByteView& in, T& value) {
  if (in.size() < sizeof value) return false;
  value = Load<T>(in.data());
  in = in.subspan(sizeof value);
  return true;
}

// What each byte of a unary code holds.
constexpr struct UnaryBytes {
  std::array<std::uint64_t, 256> numbers{};  // A byte for each that ends in it.
  std::array<std::uint8_t, 256> count{};
  std::array<std::uint8_t, 256> zeros_after{};

  constexpr UnaryBytes() {
    for (unsigned byte = 0; byte < 256; ++byte) {
      for (unsigned bit = 0; bit < 8; ++bit) {
        const std::uint64_t zeros = zeros_after[byte]++;
        if ((byte >> bit & 1U) == 0) continue;
        numbers[byte] |= zeros << 8U * count[byte]++;
        zeros_after[byte] = 0;
      }
    }
  }
} kUnaryBytes;

// It may write 8 numbers too many.
bool ReadUnary(ByteView& in, std::uint8_t* numbers, std::size_t count) {
  const ByteView code = in;
  std::size_t at = 0;
  std::size_t found = 0;
  for (std::uint64_t zeros = 0; found < count && at < code.size(); ++at) {
    const auto byte = std::to_integer<std::size_t>(code[at]);
    Store(numbers + found, kUnaryBytes.numbers[byte] + zeros);
    found += kUnaryBytes.count[byte];
    zeros = (zeros & (byte - 1) >> 8U) + kUnaryBytes.zeros_after[byte];
  }
  in = code.subspan(at);
  return found == count;
}

// The first bitmap has the places of all fill values, and each later one those of its own.
std::byte* WriteFills(Section& section, const SectionHead& head, std::byte* out) {
  if (head.fills > 1) {
    section.fills[0].places = section.wet;
    section.fills[0].places.Invert(section.count);
  }
  for (const auto& [value, places] : std::span(section.fills).first(head.fills)) {
    Store(out, value);
    out = places.Write(section.count, head.row, out + sizeof value);
  }
  return out;
}

bool ReadFills(Section& section, const SectionHead& head, ByteView& in) {
  for (auto& [value, places] : std::span(section.fills).first(head.fills)) {
    if (!TakeValue(in, value) || !places.Read(section.count, head.row, in)) return false;
  }
  section.wet.SetAll(section.count);
  if (head.fills > 0) section.wet.Remove(section.fills[0].places, section.count);
  return true;
}

// Each is written as its difference from the one before.
std::byte* WriteScales(Section& section, std::size_t groups, std::byte* out) {
  decltype(section.scales) steps;  // NOLINT: written before it is read
  steps[0] = 2 * section.scales[0];
  for (std::size_t group = 1; group < groups; ++group) {
    const int step = section.scales[group] - section.scales[group - 1];
    steps[group] = 2 * step ^ (step < 0 ? -1 : 0);
  }
  return section.kernels->write_unary(steps.data(), groups, out);
}

bool ReadWidths(Section& section, std::size_t groups, ByteView& in) {
  if (!ReadUnary(in, section.scales.data(), groups)) return false;
  unsigned scale = 0;
  std::size_t excesses = 0;
  for (std::uint8_t& step : std::span(section.scales).first(groups)) {
    scale += step / 2U ^ -(step % 2U);
    if (scale > kMaxScale) return false;
    step = scale;
    excesses += scale > 0 ? kGroup : 0;
  }
  return ReadUnary(in, section.excesses.data(), excesses);
}

// What each lane still holds follows the words, under a bit that is set.
std::byte* EndLanes(const LaneWriter& writer) {
  for (std::size_t lane = 0; lane < kGroup; ++lane) {
    Store(writer.end + 4 * lane, writer.lanes.bits[lane] | 1U << writer.lanes.counts[lane]);
  }
  return writer.end + kLaneEndBytes;
}

bool OpenLanes(std::size_t words, ByteView& in, LaneReader& reader) {
  if (in.size() < 4 * words) return false;
  reader.words = in.data();
  reader.left = static_cast<std::ptrdiff_t>(words);
  in = in.subspan(4 * words);
  for (std::size_t lane = 0; lane < kGroup; ++lane) {
    std::uint32_t end = 0;
    if (!TakeValue(in, end) || end == 0) return false;
    reader.lanes.counts[lane] = std::bit_width(end) - 1;
    reader.lanes.bits[lane] = end - std::bit_floor(end);
  }
  return true;
}

std::byte* PackWet(Section& section, SectionHead& head, std::size_t wet, std::byte* out) {
  const Kernels& kernels = *section.kernels;
  const Values values = section.values();
  LaneWriter lanes{.end = out};
  kernels.split(values, section.SplitFor(head), section.heads(), lanes);
  if (head.level > 0) kernels.subtract(values, head.level, section.heads());
  for (unsigned order = 0; order < head.row_order; ++order)
    kernels.subtract(values, head.row, section.heads());
  if (wet < section.count) kernels.keep_wet(values, section.heads());
  const std::size_t excesses =
      kernels.push_residuals(section.heads(), wet, head.column_order, section.widths(), lanes);
  head.words = (lanes.end - out) / 4;
  out = WriteScales(section, DivideUp(wet, kGroup), EndLanes(lanes));
  return kernels.write_unary(section.excesses.data(), excesses, out);
}

bool UnpackWet(Section& section, const SectionHead& head, std::size_t wet, ByteView& in) {
  const Kernels& kernels = *section.kernels;
  const Values values = section.values();
  LaneReader lanes{};
  if (!OpenLanes(head.words, in, lanes) || !ReadWidths(section, DivideUp(wet, kGroup), in))
    return false;
  std::uint32_t* const kept = wet < section.count ? values.high : section.heads();
  kernels.pull_residuals(kept, wet, head.column_order, section.widths(), lanes);
  if (wet < section.count) kernels.spread(values, kept, section.heads());
  for (unsigned order = 0; order < head.row_order; ++order)
    kernels.add(values, head.row, section.heads());
  if (head.level > 0) kernels.add(values, head.level, section.heads());
  kernels.join(values, section.SplitFor(head), section.heads(), lanes);
  return lanes.left == 0 && std::ranges::max(lanes.lanes.counts) == 0;
}

bool IsSound(const SectionHead& head, const Section& section) {
  const unsigned least_zeros = section.kind == NumberKind::kFloat64 ? 0 : 32;
  return head.row <= kMaxLag && head.level <= kMaxLag && head.fills <= kMaxFills &&
         head.row_order < (head.row > 0 ? kRowOrders : 1) && head.column_order < kColumnOrders &&
         head.zeros >= least_zeros && head.zeros <= section.mantissa_bits() &&
         head.aligned <= (section.kind == NumberKind::kInteger ? 0 : 1) &&
         head.least_exponent <= head.most_exponent &&
         head.most_exponent < 1U << (63 - section.mantissa_bits());
}

}  // namespace

Split Section::SplitFor(const SectionHead& head) const {
  const unsigned mantissa = mantissa_bits();
  const unsigned top = head.most_exponent - head.least_exponent;
  const unsigned dropped = std::max<unsigned>(head.zeros, mantissa + std::bit_width(top | 1U) - 31);
  const unsigned precision = mantissa - dropped;
  const unsigned small_exponents = std::max(top, precision + 1) - (precision + 1);
  return {.is_float = kind != NumberKind::kInteger,
          .aligned = head.aligned != 0,
          .origin = head.origin,
          .least = std::uint32_t{head.least_exponent} << (mantissa - 32),
          .zeros = head.zeros,
          .dropped = dropped,
          .precision = precision,
          .top = top,
          .whole_tail_bits = precision + static_cast<unsigned>(std::bit_width(small_exponents))};
}

std::byte* PackSection(Section& section, std::uint64_t row, std::uint64_t rows, std::byte* out) {
  SectionHead head = PlanSection(section, row, rows);
  std::byte* end = WriteFills(section, head, out + sizeof head);
  const std::size_t wet = head.fills > 0 ? section.wet.CountSet(section.count) : section.count;
  if (wet > 0) end = PackWet(section, head, wet, end);
  Store(out, head);
  return end;
}

bool UnpackSection(Section& section, ByteView& in) {
  SectionHead head;
  if (!TakeValue(in, head) || !IsSound(head, section) || !ReadFills(section, head, in))
    return false;
  const std::size_t wet = head.fills > 0 ? section.wet.CountSet(section.count) : section.count;
  if (wet > 0 && !UnpackWet(section, head, wet, in)) return false;
  for (const auto& [value, places] : std::span(section.fills).first(head.fills)) {
    section.kernels->fill(section.values(), value, places.groups());
  }
  return true;
}

}  // namespace sluice::packing
