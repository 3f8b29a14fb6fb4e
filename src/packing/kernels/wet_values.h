// Tells fill values from the others.
#pragma once

#include "packing/kernels/group.h"

// NOLINTBEGIN(*-avoid-c-arrays, *-namespaces, *-anonymous-namespace-in-header,
// misc-definitions-in-headers)
namespace sluice::packing {
namespace {

[[gnu::flatten]] void Match(const Values& values, std::uint64_t fill, std::uint16_t* places) {
  const auto [high, low, wet, groups] = values;
  for (std::size_t group = 0; group < groups; ++group) {
    unsigned equal = WhereEqual(LoadGroup(high + group * kGroup), All(fill >> 32U));
    if (low != nullptr) equal &= WhereEqual(LoadGroup(low + group * kGroup), All(fill));
    places[group] = equal & wet[group];
  }
}

[[gnu::flatten]] void Fill(const Values& values, std::uint64_t fill, const std::uint16_t* places) {
  const auto fill_half = [places, groups = values.groups](std::uint32_t* half, std::uint32_t with) {
    for (std::size_t group = 0; group < groups; ++group, half += kGroup) {
      StoreGroup(half, Choose(places[group], All(with), LoadGroup(half)));
    }
  };
  fill_half(values.high, fill >> 32U);
  if (values.low != nullptr) fill_half(values.low, fill);
}

[[gnu::flatten]] Survey SurveyOf(const Values& values) {
  const auto [high, low, wet, groups] = values;
  Group any_high{};
  Group any_low{};
  Group most{};
  Group least = All(~0U);
  for (std::size_t group = 0; group < groups; ++group) {
    const unsigned chosen = wet[group];
    const Group value = Choose(chosen, LoadGroup(high + group * kGroup));
    any_high = any_high | value;
    most = Max(most, value << 1);
    least = Min(least, Choose(chosen, value << 1, All(~0U)));
    if (low != nullptr) any_low = any_low | Choose(chosen, LoadGroup(low + group * kGroup));
  }
  const auto either = [](auto a, auto b) { return a | b; };
  return {Reduce(any_high, either), Reduce(any_low, either),
          Reduce(least >> 1, [](auto a, auto b) { return a < b ? a : b; }),
          Reduce(most >> 1, [](auto a, auto b) { return a < b ? b : a; })};
}

[[gnu::flatten]] void KeepWet(const Values& values, std::uint32_t* heads) {
  const std::uint16_t* const wet = values.wet;
  auto* kept = reinterpret_cast<std::byte*>(heads);
  for (std::size_t group = 0, groups = values.groups; group < groups; ++group) {
    const Group all = LoadGroup(heads + group * kGroup);
    ForParts([&](std::size_t part) {
      const unsigned chosen = LanesOf(wet[group], part);
      StoreChosen(kept, chosen, all.parts[part]);
      kept += 4 * CountOf(chosen);
    });
  }
}

[[gnu::flatten]] void Spread(const Values& values, const std::uint32_t* kept,
                             std::uint32_t* heads) {
  const std::uint16_t* const wet = values.wet;
  for (std::size_t group = 0, groups = values.groups; group < groups; ++group) {
    ForParts([&](std::size_t part) {
      const unsigned chosen = LanesOf(wet[group], part);
      Write(heads + group * kGroup, LoadChosen(reinterpret_cast<const std::byte*>(kept), chosen),
            part);
      kept += CountOf(chosen);
    });
  }
}

}  // namespace
}  // namespace sluice::packing
// NOLINTEND(*-avoid-c-arrays, *-namespaces, *-anonymous-namespace-in-header,
// misc-definitions-in-headers)
