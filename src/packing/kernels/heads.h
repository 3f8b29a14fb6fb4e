// Splits values into heads and the bits that are not predicted, and joins them again.
#pragma once

#include "packing/kernels/lanes.h"

// NOLINTBEGIN(*-avoid-c-arrays, *-namespaces, *-anonymous-namespace-in-header,
// misc-definitions-in-headers)
namespace sluice::packing {
namespace {

constexpr std::uint32_t kSignBit = 1U << 31U;

// A float's size is its exponent and what remains of its mantissa, in at most 31 bits.
struct Splitter : Split {
  explicit Splitter(const Split& split)
      : Split(split), up(dropped < 32 ? 32 - dropped : 0), down(dropped < 32 ? 0 : dropped - 32) {}

  struct Parts {
    Group head;
    Group size{};
    Group tail_bits{};
  };
  [[nodiscard]] Parts PartsOf(const Values& values, std::size_t at) const {
    const Group high = LoadGroup(values.high + at);
    if (!is_float) return {ShiftSigned(high, down) - All(origin)};
    Group size = ((high & All(~kSignBit)) - All(least)) >> down;
    if (up > 0) size = size << up | LoadGroup(values.low + at) >> dropped;
    if (!aligned) return {(size ^ SignOf(high)) - All(origin)};
    const Group one = All(1U << precision);
    const Group shift = All(top) - (size >> precision);
    const Group fixed = ((size & (one - All(1))) | one) >> shift;
    return {(fixed ^ SignOf(high)) - All(origin), size, IfZero(fixed, All(whole_tail_bits), shift)};
  }

  [[nodiscard]] Group SizeOf(const Group& fixed, unsigned wet, Puller& tails) const {
    const Group shift = All(precision + 1) - WidthOf(fixed);
    const Group tail =
        tails.Pull(Choose(wet, IfZero(fixed, All(whole_tail_bits), shift & All(31))));
    return tail + IfZero(fixed, {}, ((All(top - 1) - shift) << precision) + (fixed << shift));
  }

  unsigned up;  // How far `high` moves to its place in the size.
  unsigned down;
};

[[gnu::flatten]] std::uint32_t HeadOf(const Split& split, std::uint64_t value) {
  std::uint32_t high[kGroup] = {static_cast<std::uint32_t>(value >> 32U)};
  std::uint32_t low[kGroup] = {static_cast<std::uint32_t>(value)};
  return Splitter(split).PartsOf({high, low, nullptr, 1}, 0).head.parts[0][0];
}

[[gnu::flatten]] void SplitAll(const Values& given, const Split& how, std::uint32_t* heads,
                               LaneWriter& writer) {
  const Values values = given;
  const Splitter split(how);
  Pusher out(writer);
  for (std::size_t group = values.groups; group-- > 0;) {
    const std::size_t at = group * kGroup;
    const unsigned wet = values.wet[group];
    if (wet == 0) continue;
    const auto [head, size, tail_bits] = split.PartsOf(values, at);
    StoreGroup(heads + at, head);
    if (split.dropped > split.zeros) {
      out.Push(LoadGroup(values.low + at) >> split.zeros,
               Choose(wet, All(split.dropped - split.zeros)));
    }
    if (split.aligned) out.Push(size, Choose(wet, tail_bits));
  }
  out.SaveTo(writer);
}

[[gnu::flatten]] void JoinAll(const Values& given, const Split& how, const std::uint32_t* heads,
                              LaneReader& reader) {
  const Values values = given;
  const Splitter split(how);
  Puller in(reader);
  for (std::size_t group = 0; group < values.groups; ++group) {
    const std::size_t at = group * kGroup;
    const unsigned wet = values.wet[group];
    if (wet == 0) continue;
    const Group head = LoadGroup(heads + at) + All(split.origin);
    if (!split.is_float) {
      StoreGroup(values.high + at, head << split.down);
      continue;
    }
    Group size = head ^ SignOf(head);
    if (split.aligned) size = split.SizeOf(size, wet, in);
    StoreGroup(values.high + at,
               ((size << split.down >> split.up) + All(split.least)) | (head & All(kSignBit)));
    if (values.low == nullptr) continue;
    Group low = split.up > 0 ? size << split.dropped : Group{};
    if (split.dropped > split.zeros) {
      low = low | in.Pull(Choose(wet, All(split.dropped - split.zeros))) << split.zeros;
    }
    StoreGroup(values.low + at, low);
  }
  in.SaveTo(reader);
}

}  // namespace
}  // namespace sluice::packing
// NOLINTEND(*-avoid-c-arrays, *-namespaces, *-anonymous-namespace-in-header,
// misc-definitions-in-headers)
