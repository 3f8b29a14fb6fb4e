#include "extremes.h"

#include "geometry/box.h"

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

// Reads boxes, many to a get, and keeps only each variable's range.
class Scan {
 public:
  static constexpr std::size_t kMostBytes = 16 * kMiB;

  Scan(const OpenStep& step, const std::vector<Variable>& variables, const Patience& patience)
      : step_(step),
        variables_(variables),
        patience_(patience),
        ranges_(variables.size(), {kInfinity, kInfinity}) {}

  void Add(std::size_t variable, Box box, DType dtype) {
    const std::size_t bytes = ElementsIn(box.count) * SizeOf(dtype);
    if (used_ + bytes > kMostBytes || targets_.size() == kMostBoxes) Flush();
    targets_.push_back({variables_[variable].name, std::move(box), dtype, &buffer_[used_]});
    owners_.push_back(variable);
    used_ += RoundUp(bytes, alignof(std::max_align_t));
  }

  std::vector<Range> Finish() {
    Flush();
    return ranges_;
  }

 private:
  static constexpr std::size_t kMostBoxes = 1024;

  void Flush() {
    if (targets_.empty()) return;
    Must(Patiently(patience_, [&](Timeout each) { return step_.Get(targets_, each); }));
    for (std::size_t index = 0; const Target& target : targets_) {
      const std::size_t variable = owners_[index++];
      const std::size_t element = SizeOf(target.dtype);
      const Dims& count = target.box.count;
      const auto dense =
          geometry::Strided::Of(count, MemoryOf(count, {}, element).strides, element);
      Widen(ranges_[variable],
            RangeOf(variables_[variable].type, static_cast<std::byte*>(target.data), dense));
    }
    targets_.clear();
    owners_.clear();
    used_ = 0;
  }

  const OpenStep& step_;
  const std::vector<Variable>& variables_;
  const Patience& patience_;
  std::vector<Range> ranges_;
  std::vector<Target> targets_;
  std::vector<std::size_t> owners_;
  // NOLINTNEXTLINE(*-avoid-c-arrays): untouched, it costs nothing.
  std::unique_ptr<std::byte[]> buffer_ = std::make_unique_for_overwrite<std::byte[]>(kMostBytes);
  std::size_t used_ = 0;
};

// What was put of the array, in boxes of up to `most` elements.
std::vector<Box> FilledBoxes(const OpenStep& step, const Variable& variable, std::uint64_t most,
                             const Patience& patience) {
  std::vector<Box> boxes =
      geometry::Uncovered(geometry::Whole(variable.shape), HolesOf(step, variable.name, patience));
  std::erase_if(boxes, [](const Box& box) { return ElementsIn(box.count) == 0; });
  for (std::size_t index = 0; index < boxes.size(); ++index) {
    while (ElementsIn(boxes[index].count) > most) {
      Box rest = boxes[index];
      std::size_t axis = 0;
      while (rest.count[axis] == 1) ++axis;
      const std::uint64_t half = boxes[index].count[axis] /= 2;
      rest.start[axis] += half;
      rest.count[axis] -= half;
      boxes.push_back(std::move(rest));
    }
  }
  return boxes;
}

}  // namespace

std::vector<Box> HolesOf(const OpenStep& step, const std::string& array, const Patience& patience) {
  return Must(Patiently(patience, [&](Timeout each) { return step.Holes(array, each); }));
}

void Widen(Range& range, const Range& by) {
  range = {std::min(range.first, by.first), std::min(range.second, by.second)};
}

Range RangeOf(const std::string& type, const std::byte* data, const geometry::Strided& pattern) {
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
  Scan scan(step, variables, patience);
  std::vector<long double> least;
  Together(ranks, [&] {
    std::size_t turn = 0;
    for (std::size_t index = 0; index < variables.size(); ++index) {
      const Variable& variable = variables[index];
      if (!IsArithmetic(variable.type)) continue;
      const DType dtype = DTypeFor(variable.type);
      for (Box& box : FilledBoxes(step, variable, Scan::kMostBytes / SizeOf(dtype), patience)) {
        if (turn++ % ranks.size() == ranks.rank()) scan.Add(index, std::move(box), dtype);
      }
    }
    for (const Range& range : scan.Finish()) least.insert(least.end(), {range.first, range.second});
  });
  least = ranks.Least(std::move(least));
  std::vector<Extremes> extremes(variables.size());
  for (std::size_t index = 0; index < variables.size(); ++index) {
    extremes[index] = ExtremesOf(variables[index].type, {least[2 * index], least[2 * index + 1]});
  }
  return extremes;
}

}  // namespace sluice::adios
