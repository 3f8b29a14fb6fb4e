// Differences between rows and levels, and what each choice of them would cost.
#pragma once

#include "packing/kernels/heads.h"

// NOLINTBEGIN(*-avoid-c-arrays, *-namespaces, *-anonymous-namespace-in-header,
// misc-definitions-in-headers)
namespace sluice::packing {
namespace {

bool IsWet(const std::uint16_t* wet, std::size_t at) {
  return (wet[at / kGroup] >> at % kGroup & 1U) != 0;
}
unsigned WetFrom(const std::uint16_t* wet, std::size_t at) {
  return Read<std::uint32_t>(wet + at / kGroup) >> at % kGroup & kAllLanes;
}

[[gnu::flatten]] void Subtract(const Values& values, std::size_t lag, std::uint32_t* heads) {
  const std::uint16_t* const wet = values.wet;
  const std::size_t count = values.groups * kGroup;
  const std::uint32_t* const before = heads - lag;
  for (std::size_t at = 0; at < count; at += kGroup) {
    if (wet[at / kGroup] == kAllLanes) continue;
    if (lag >= kGroup) {
      StoreGroup(heads + at,
                 Choose(wet[at / kGroup], LoadGroup(heads + at), LoadGroup(before + at)));
      continue;
    }
    for (std::size_t one = at; one < at + kGroup; ++one)
      heads[one] = IsWet(wet, one) ? heads[one] : before[one];
  }
  for (std::size_t at = count; at > 0;) {
    at -= kGroup;
    StoreGroup(heads + at, LoadGroup(heads + at) - LoadGroup(before + at));
  }
}

// A load that straddles two recent stores must wait for both, so a short row stays in registers
// until the next. Returns how many heads it has done.
template <std::size_t kGroups>
std::size_t AddShortRows(const std::uint16_t* wet, std::size_t count, std::size_t lag,
                         std::uint32_t* heads) {
  Group sums[kGroups]{};
  Group first = LoadGroup(heads);  // The row before is stored over the start of this one.
  std::size_t at = 0;
  for (; at + lag + kGroups * kGroup <= count; at += lag) {
#pragma GCC unroll 4
    for (std::size_t group = 0; group < kGroups; ++group) {
      const std::size_t from = at + group * kGroup;
      sums[group] =
          sums[group] + Choose(WetFrom(wet, from), group == 0 ? first : LoadGroup(heads + from));
    }
    first = LoadGroup(heads + at + lag);
#pragma GCC unroll 4
    for (std::size_t group = 0; group < kGroups; ++group)
      StoreGroup(heads + at + group * kGroup, sums[group]);
  }
  StoreGroup(heads + at, first);
  return at;
}

[[gnu::flatten]] void Add(const Values& values, std::size_t lag, std::uint32_t* heads) {
  const std::uint16_t* const wet = values.wet;
  const std::size_t count = values.groups * kGroup;
  const std::uint32_t* const before = heads - lag;
  if (lag >= 4 * kGroup || lag % kGroup == 0) {
    for (std::size_t at = 0; at < count; at += kGroup) {
      StoreGroup(heads + at,
                 LoadGroup(before + at) + Choose(wet[at / kGroup], LoadGroup(heads + at)));
    }
    return;
  }
  std::size_t at = 0;
  if (lag / kGroup == 1) at = AddShortRows<2>(wet, count, lag, heads);
  if (lag / kGroup == 2) at = AddShortRows<3>(wet, count, lag, heads);
  if (lag / kGroup == 3) at = AddShortRows<4>(wet, count, lag, heads);
  for (; at < count; ++at) heads[at] = before[at] + (IsWet(wet, at) ? heads[at] : 0);
}

// Differences of some order, and where all the values that went into them are wet.
struct Difference {
  Group value;
  unsigned sound;

  Difference operator-(const Difference& other) const {
    return {value - other.value, sound & other.sound};
  }
};

// Turns neighbours, the nearest first, into differences of each order.
template <std::size_t kOrders>
void TakeDifferences(Difference (&terms)[kOrders]) {
#pragma GCC unroll 4
  for (std::size_t order = 1; order < kOrders; ++order) {
#pragma GCC unroll 4
    for (std::size_t at = kOrders - 1; at >= order; --at) terms[at] = terms[at - 1] - terms[at];
  }
}

[[gnu::flatten]] Costs Estimate(const Values& values, const Split& how, const Sampling& sampling) {
  const Splitter split(how);
  const auto head_at = [&](std::size_t at) {
    return Difference{split.PartsOf(values, at).head, WetFrom(values.wet, at)};
  };
  Group sums[kRowOrders][kColumnOrders]{};
  Group tails{};
  for (std::size_t sample = 0; sample < sampling.count; ++sample) {
    const std::size_t at = sampling.groups[sample] * kGroup;
    const unsigned wet = values.wet[at / kGroup];
    tails = tails + Choose(wet, split.PartsOf(values, at).tail_bits);
    Difference terms[kRowOrders][kColumnOrders];
    for (std::size_t left = 0; left < kColumnOrders; ++left) {
      Difference column[kRowOrders];
      for (std::size_t up = 0; up < kRowOrders; ++up) {
        const std::size_t from = at - left - up * sampling.row;
        column[up] = head_at(from);
        if (sampling.level > 0) column[up] = column[up] - head_at(from - sampling.level);
      }
      TakeDifferences(column);
      for (std::size_t up = 0; up < kRowOrders; ++up) terms[up][left] = column[up];
    }
    // A difference across a coast is taken to be a bit wider than what it is taken of.
    Group first_width = WidthOf(Zigzag(head_at(at).value));
    for (std::size_t up = 0; up < kRowOrders; ++up) {
      TakeDifferences(terms[up]);
      Group width = first_width;
      for (std::size_t left = 0; left < kColumnOrders; ++left) {
        width =
            Choose(terms[up][left].sound, WidthOf(Zigzag(terms[up][left].value)), width + All(1));
        sums[up][left] = sums[up][left] + Choose(wet, width);
        if (left == 0) first_width = width;
      }
    }
  }
  Costs costs{};
  for (std::size_t up = 0; up < kRowOrders; ++up) {
    for (std::size_t left = 0; left < kColumnOrders; ++left) {
      costs.of[up][left] = Reduce(sums[up][left] + tails, [](auto a, auto b) { return a + b; });
    }
  }
  return costs;
}

}  // namespace
}  // namespace sluice::packing
// NOLINTEND(*-avoid-c-arrays, *-namespaces, *-anonymous-namespace-in-header,
// misc-definitions-in-headers)
