// Codes what prediction leaves, in an exponential Golomb code whose scale changes with each group.
#pragma once

#include "packing/kernels/lanes.h"

// NOLINTBEGIN(*-avoid-c-arrays, *-namespaces, *-anonymous-namespace-in-header,
// misc-definitions-in-headers)
namespace sluice::packing {
namespace {

using GroupBytes = std::uint8_t __attribute__((vector_size(kGroup)));

// None is over 32.
unsigned SumOf(GroupBytes bytes) {
  constexpr std::uint64_t kEvenBytes = 0x00FF00FF00FF00FF;
  const std::uint64_t pairs = Read<std::uint64_t>(&bytes) + Read<std::uint64_t>(&bytes, 1);
  return ((pairs + (pairs >> 8U)) & kEvenBytes) * 0x0001000100010001 >> 48U;
}

template <unsigned kOrder>
Group DifferenceAt(const std::uint32_t* heads) {
  if constexpr (kOrder == 0) {
    return LoadGroup(heads);
  } else {
    return DifferenceAt<kOrder - 1>(heads) - DifferenceAt<kOrder - 1>(heads - 1);
  }
}

template <unsigned kOrder>
void MakeResiduals(std::uint32_t* heads, std::size_t groups, std::uint8_t* widths) {
  for (std::size_t group = groups; group-- > 0;) {
    const Group residuals = Zigzag(DifferenceAt<kOrder>(heads + group * kGroup));
    StoreGroup(heads + group * kGroup, residuals);
    StoreGroup(widths + group * kGroup, WidthOf(residuals));
  }
}

[[gnu::flatten]] std::size_t PushResiduals(std::uint32_t* heads, std::size_t count, unsigned order,
                                           const Widths& told, LaneWriter& writer) {
  const auto [scales, excesses] = told;
  const std::size_t groups = (count + kGroup - 1) / kGroup;
  if (order == 0) MakeResiduals<0>(heads, groups, excesses);
  if (order == 1) MakeResiduals<1>(heads, groups, excesses);
  if (order == 2) MakeResiduals<2>(heads, groups, excesses);
  if (order == 3) MakeResiduals<3>(heads, groups, excesses);
  for (std::size_t at = count; at < groups * kGroup; ++at) heads[at] = excesses[at] = 0;

  std::size_t told_groups = 0;
  for (std::size_t group = 0; group < groups; ++group) {
    const auto widths = Read<GroupBytes>(excesses, group);
    const unsigned sum = SumOf(widths);
    const auto bits = static_cast<std::uint8_t>(sum < 32 * kGroup ? sum / kGroup : 31);
    scales[group] = sum == 0 ? 0 : bits + 1;
    Write(excesses, (widths - bits) & GroupBytes(widths > bits), told_groups);
    told_groups += sum == 0 ? 0 : 1;
  }

  Pusher out(writer);
  for (std::size_t group = groups; group-- > 0;) {
    if (scales[group] == 0) continue;
    const Group residuals = LoadGroup(heads + group * kGroup);
    out.Push(residuals, Max(WidthOf(residuals), All(scales[group])) - All(1));
  }
  out.SaveTo(writer);
  return told_groups * kGroup;
}

[[gnu::flatten]] void PullResiduals(std::uint32_t* heads, std::size_t count, unsigned order,
                                    const Widths& told, LaneReader& reader) {
  const std::uint8_t* scale = told.scales;
  const std::uint8_t* excesses = told.excesses;
  Puller in(reader);
  for (std::size_t at = 0; at < count; at += kGroup, ++scale) {
    Group values{};
    if (*scale != 0) {
      const Group excess = LoadGroup(excesses);
      excesses += kGroup;
      const Group top_bit = Min(excess, All(1));
      const Group lengths = (All(*scale - 1U) + excess - top_bit) & All(31);
      values = Unzigzag(in.Pull(lengths) | top_bit << lengths);
    }
    StoreGroup(heads + at, values);
  }
  in.SaveTo(reader);
  // In one pass, the chain of operations would be too long for the processor to overlap groups.
  for (; order > 0; --order) {
    Part sum{};
    for (std::size_t at = 0; at < count; at += kGroup) {
      StoreGroup(heads + at, RunningSums(LoadGroup(heads + at), sum));
    }
  }
}

[[gnu::flatten]] std::byte* WriteUnary(const std::uint8_t* numbers, std::size_t count,
                                       std::byte* out) {
  constexpr std::uint64_t kMostAtOnce = 56;
  std::uint64_t held = 0;
  std::uint64_t held_bits = 0;
  const auto append = [&](std::uint64_t code, std::uint64_t bits) {
    held |= code << held_bits;
    held_bits += bits;
    Write(out, held);
    out += held_bits / 8;
    held >>= held_bits & kMostAtOnce;
    held_bits %= 8;
  };
  const auto append_each = [&](std::size_t from, std::size_t to) {
    for (; from < to; ++from) {
      const unsigned half = numbers[from] / 2;
      append(0, numbers[from] - half);
      append(std::uint64_t{1} << half, half + 1);
    }
  };
  // Each lane makes the code of eight numbers.
  using Eights = std::uint64_t __attribute__((vector_size(sizeof(Part))));
  std::size_t at = 0;
  while (at + sizeof(Eights) <= count) {
    const auto eights = Read<Eights>(numbers + at);
    Eights codes{};
    Eights bits = codes + 8;
#pragma GCC unroll 8
    for (unsigned shift = 64; shift > 0; shift -= 8) {
      const Eights number = eights >> (shift - 8) & 255U;
      codes = (codes + codes + 1) << (number & 63U);
      bits += number;
    }
    for (std::size_t lane = 0; lane < sizeof(Eights) / 8; ++lane, at += 8) {
      if (bits[lane] <= kMostAtOnce) [[likely]] {
        append(codes[lane], bits[lane]);
      } else {
        append_each(at, at + 8);
      }
    }
  }
  append_each(at, count);
  return out + (held_bits > 0 ? 1 : 0);
}

}  // namespace
}  // namespace sluice::packing
// NOLINTEND(*-avoid-c-arrays, *-namespaces, *-anonymous-namespace-in-header,
// misc-definitions-in-headers)
