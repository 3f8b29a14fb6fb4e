#include "extremes.h"

#include <tuple>

#include "packing/plain_arithmetic.h"

namespace sluice::adios {
namespace {

bool IsArithmetic(const std::string& type) {
  return WithType(type, []<class T> { return std::is_arithmetic_v<T>; });
}

template <class T>
Range RangeOfRun(const std::byte* run, std::size_t count) {
  // Lanes that are independent can be vectorised without a licence to reorder.
  constexpr std::size_t kLanes = 16;
  using Limits = std::numeric_limits<T>;
  std::array<T, kLanes> least{};
  std::array<T, kLanes> most{};
  least.fill(Limits::has_infinity ? Limits::infinity() : Limits::max());
  most.fill(Limits::has_infinity ? -Limits::infinity() : Limits::lowest());
  const T* values = reinterpret_cast<const T*>(run);
  const auto take = [&](std::size_t lane, T value) {
    least[lane] = value < least[lane] ? value : least[lane];
    most[lane] = value > most[lane] ? value : most[lane];
  };
  std::size_t at = 0;
  for (; at + kLanes <= count; at += kLanes) {
#pragma GCC unroll 1
    for (std::size_t lane = 0; lane < kLanes; ++lane) take(lane, values[at + lane]);
  }
  for (; at < count; ++at) take(0, values[at]);
  return {std::ranges::min(least), -static_cast<long double>(std::ranges::max(most))};
}

Range RangeOfStatistics(DType dtype, const Statistics& found) {
  if (found.count == 0) return {kInfinity, kInfinity};
  if (!IsInteger(dtype)) return {found.minimum, -found.maximum};
  const auto exact = [&](std::int64_t integer) -> long double {
    if (dtype == DType::kUint64) return static_cast<std::uint64_t>(integer);
    return integer;
  };
  return {exact(found.integer_minimum), -exact(found.integer_maximum)};
}

}  // namespace

std::vector<Box> HolesOf(const OpenStep& step, const std::string& array, const Patience& patience) {
  return Must(Patiently(patience, [&](Timeout each) { return step.Holes(array, each); }));
}

void Widen(Range& range, const Range& by) {
  range = {std::min(range.first, by.first), std::min(range.second, by.second)};
}

Range RangeOf(const std::string& type, const std::byte* data, const geometry::Strided& pattern) {
  const PlainArithmetic arithmetic;
  return WithType(type, [&]<class T> {
    Range range(kInfinity, kInfinity);
    if constexpr (std::is_arithmetic_v<T>) {
      for (std::uint64_t at = 0; at < pattern.bytes(); at += pattern.run_bytes) {
        Widen(range, RangeOfRun<T>(data + pattern.OffsetOf(at), pattern.run_bytes / sizeof(T)));
      }
    }
    return range;
  });
}

Extremes ExtremesOf(const std::string& type, const Range& range) {
  Extremes extremes;
  WithType(type, [&]<class T> {
    if constexpr (std::is_arithmetic_v<T>) {
      if (range.first > -range.second) return;
      const std::array both = {static_cast<T>(range.first), static_cast<T>(-range.second)};
      std::memcpy(extremes.least.data(), both.data(), sizeof(T));
      std::memcpy(extremes.most.data(), &both[1], sizeof(T));
    }
  });
  return extremes;
}

Extremes ExtremesOfValue(const std::string& type, const std::string& value) {
  Extremes extremes;
  if (IsArithmetic(type) && value.size() <= extremes.least.size()) {
    std::memcpy(extremes.least.data(), value.data(), value.size());
  }
  extremes.most = extremes.least;
  return extremes;
}

std::vector<Extremes> ReadExtremes(const OpenStep& step, const std::vector<Variable>& variables,
                                   const Ranks& ranks, const Patience& patience) {
  std::vector<long double> least(2 * variables.size(), kInfinity);
  Together(ranks, [&] {
    std::vector<std::size_t> own;
    std::vector<Region> regions;
    for (std::size_t index = ranks.rank(); index < variables.size(); index += ranks.size()) {
      if (!IsArithmetic(variables[index].type)) continue;
      own.push_back(index);
      regions.push_back({.array = variables[index].name, .skips_marks = false});
    }
    const std::vector<Statistics> found =
        Must(Patiently(patience, [&](Timeout each) { return step.GetStatistics(regions, each); }));
    for (std::size_t at = 0; const std::size_t index : own) {
      std::tie(least[2 * index], least[2 * index + 1]) =
          RangeOfStatistics(DTypeFor(variables[index].type), found[at++]);
    }
  });
  least = ranks.Least(std::move(least));
  std::vector<Extremes> extremes(variables.size());
  for (std::size_t index = 0; index < variables.size(); ++index) {
    extremes[index] = ExtremesOf(variables[index].type, {least[2 * index], least[2 * index + 1]});
  }
  return extremes;
}

}  // namespace sluice::adios
