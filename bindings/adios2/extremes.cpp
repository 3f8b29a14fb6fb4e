#include "extremes.h"

#include <map>
#include <tuple>

#include "packing/conversion.h"
#include "packing/plain_arithmetic.h"
#include "packing/real_types.h"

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

// A get that widens a mark gives the number that was declared.
template <class T>
long double AsGot(const ArraySpec& array, double stored) {
  T got{};
  packing::WithRealType(array.dtype, [&]<class Held> {
    packing::Conversion::ToRead(array, DTypeOf<T>())
        .Apply(FillValue(static_cast<Held>(stored)), std::as_writable_bytes(std::span(&got, 1)));
  });
  return got;
}

Range RangeOfStatistics(const ArraySpec& array, DType dtype, const Statistics& found) {
  if (found.count == 0) return {kInfinity, kInfinity};
  if (array.convertible && dtype != array.dtype) {
    const PlainArithmetic arithmetic;
    const auto as_got = dtype == DType::kFloat32 ? AsGot<float> : AsGot<double>;
    return {as_got(array, found.minimum), -as_got(array, found.maximum)};
  }
  if (!IsInteger(dtype)) return {found.minimum, -found.maximum};
  const auto exact = [&](std::int64_t integer) -> long double {
    if (dtype == DType::kUint64) return static_cast<std::uint64_t>(integer);
    return integer;
  };
  return {exact(found.integer_minimum), -exact(found.integer_maximum)};
}

// The nodes do not know that type.
Range RangeOfText(const OpenStep& step, const ArraySpec& array, const std::optional<Box>& part,
                  const Patience& patience) {
  const Box box = part.value_or(Box{Dims(array.shape.size()), array.shape});
  Bytes values(ElementsIn(box.count));
  const std::array all{Target{array.name, box, DType::kText, values.data()}};
  Must(Patiently(patience, [&](Timeout each) { return step.Get(all, each); }));
  return RangeOf(adios2::GetType<std::uint8_t>(), values.data(), {.run_bytes = values.size()});
}

Range RangeOfLongDoubles(const OpenStep& step, const ArraySpec& array,
                         const std::optional<Box>& part, const Patience& patience) {
  const std::string type = adios2::GetType<long double>();
  const Dims shape = ShapeInElements(DTypeFor(type), array);
  const Box box = part.value_or(Box{Dims(shape.size()), shape});
  Bytes values(ElementsIn(box.count) * sizeof(long double));
  const std::array all{FittedTo(array, Target{array.name, box, DTypeFor(type), values.data()})};
  Must(Patiently(patience, [&](Timeout each) { return step.Get(all, each); }));
  return RangeOf(type, values.data(), {.run_bytes = values.size()});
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

std::vector<Range> ReadRanges(const OpenStep& step, std::span<const Region> regions,
                              const std::vector<Variable>& variables, const Patience& patience) {
  std::map<std::string_view, std::pair<const ArraySpec*, DType>> known;
  for (const ArraySpec& array : step.declaration().arrays) known[array.name].first = &array;
  for (const Variable& variable : variables) known[variable.name].second = DTypeFor(variable.type);
  std::vector<Region> plain;
  const auto is_plain = [&](const Region& region) {
    const auto [array, dtype] = known[region.array];
    return !IsComplex(dtype) && array->dtype != DType::kText;
  };
  std::ranges::copy_if(regions, std::back_inserter(plain), is_plain);
  const std::vector<Statistics> found =
      Must(Patiently(patience, [&](Timeout each) { return step.GetStatistics(plain, each); }));
  std::vector<Range> ranges;
  for (auto next = found.begin(); const Region& region : regions) {
    const auto [array, dtype] = known[region.array];
    const auto by_reading = array->dtype == DType::kText ? RangeOfText : RangeOfLongDoubles;
    ranges.push_back(is_plain(region) ? RangeOfStatistics(*array, dtype, *next++)
                                      : by_reading(step, *array, region.box, patience));
  }
  return ranges;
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
    const std::vector<Range> found = ReadRanges(step, regions, variables, patience);
    for (std::size_t at = 0; const std::size_t index : own) {
      std::tie(least[2 * index], least[2 * index + 1]) = found[at++];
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
