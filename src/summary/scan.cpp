#include "summary/scan.h"

#include <algorithm>
#include <cmath>
#include <cstring>
#include <numeric>

#include "packing/marks.h"
#include "packing/real_types.h"
#include "packing/unaligned.h"

namespace sluice::summary {
namespace {

// It stays in the fastest cache, and sums of so many small integers fit 32 bits.
constexpr std::size_t kChunkElements = 2048;

// What an element is compared as. Compilers do not vectorise the loop over bytes.
template <class T>
using NumberFor =
    std::conditional_t<sizeof(T) == 1,
                       std::conditional_t<std::is_signed_v<T>, std::int16_t, std::uint16_t>,
                       std::conditional_t<std::is_arithmetic_v<T>, T, float>>;

template <class T>
NumberFor<T> NumberAt(ByteView elements, std::size_t index) {
  if constexpr (std::is_same_v<T, bool>) {
    return elements[index] != std::byte{0} ? 1 : 0;
  } else {
    return packing::Load<T>(elements.data() + index * sizeof(T));
  }
}

// Lanes that are independent can be vectorised without a licence to reorder, so every processor
// gives the same sum.
template <class N>
struct Lanes {
  static constexpr std::size_t kCount = 32;
  using Limits = std::numeric_limits<N>;
  static constexpr N kTop = Limits::has_infinity ? Limits::infinity() : Limits::max();
  static constexpr N kBottom = Limits::has_infinity ? -Limits::infinity() : Limits::lowest();
  using Sum = std::conditional_t<sizeof(N) <= 2, std::int32_t, double>;
  static_assert(kChunkElements / kCount <= std::numeric_limits<std::int8_t>::max());

  Lanes() {
    least.fill(kTop);
    most.fill(kBottom);
  }

  // `mark` is left out if there is one. NaN always is.
  void Add(std::span<const N> numbers, N mark, bool has_mark) {
    const auto take = [&](std::size_t lane, N number) {
      // NOLINTNEXTLINE(*-redundant-expression, *-implicit-bool-conversion): no branches
      const bool counts = (number == number) & ((number != mark) | !has_mark);
      const N low = counts ? number : kTop;
      const N high = counts ? number : kBottom;
      const N term = counts ? number : 0;
      least[lane] = least[lane] < low ? least[lane] : low;
      most[lane] = most[lane] > high ? most[lane] : high;
      sum[lane] += static_cast<Sum>(term);
      count[lane] += counts ? N{1} : N{0};
    };
    for (; numbers.size() >= kCount; numbers = numbers.subspan(kCount)) {
      const N* const row = numbers.data();
#pragma GCC ivdep
#pragma GCC unroll 1
      for (std::size_t lane = 0; lane < kCount; ++lane) take(lane, row[lane]);
    }
    for (std::size_t lane = 0; lane < numbers.size(); ++lane) take(lane, numbers[lane]);
  }

  std::array<N, kCount> least{};
  std::array<N, kCount> most{};
  std::array<N, kCount> count{};
  std::array<Sum, kCount> sum{};
};

// Adds up to a chunk of whole elements to the count and the extremes, and returns their sum.
template <class T>
long double AddChunk(ByteView elements, ByteView marks, Partial& partial) {
  using N = NumberFor<T>;
  std::array<N, kChunkElements> room;  // NOLINT: written before it is read
  const std::span<N> numbers = std::span(room).first(elements.size() / sizeof(T));
  for (std::size_t at = 0; N & number : numbers) number = NumberAt<T>(elements, at++);
  const N mark = marks.empty() ? N{} : NumberAt<T>(marks, 0);
  for (std::size_t at = 1; at < marks.size() / sizeof(T); ++at) {
    const N other = NumberAt<T>(marks, at);
    for (N& number : numbers) number = number == other ? mark : number;
  }

  Lanes<N> lanes;
  lanes.Add(numbers, mark, !marks.empty());
  std::uint32_t count = 0;
  for (const N each : lanes.count) count += static_cast<std::uint8_t>(each);
  if (count == 0) return 0;
  partial.count += count;
  partial.least = std::min(partial.least, KeyOf(std::ranges::min(lanes.least)));
  partial.most = std::max(partial.most, KeyOf(std::ranges::max(lanes.most)));
  long double sum = std::accumulate(lanes.sum.begin(), lanes.sum.end(), 0.0L);
  if constexpr (std::is_same_v<T, double>) {
    if (std::isfinite(sum)) return sum;
    sum = 0;  // A lane may have overflowed.
    for (const double number : numbers) {
      if (std::isfinite(number) && (marks.empty() || number != mark)) sum += number;
    }
  }
  return sum;
}

#ifdef __x86_64__
template <class T>
[[gnu::target("avx2"), gnu::flatten]] long double AddChunkWithAvx2(ByteView elements,
                                                                   ByteView marks,
                                                                   Partial& partial) {
  return AddChunk<T>(elements, marks, partial);
}
#endif

template <class T>
auto FastestAddChunk() {
#ifdef __x86_64__
  if (__builtin_cpu_supports("avx2")) return AddChunkWithAvx2<T>;
#endif
  return AddChunk<T>;
}

}  // namespace

bool CanScan(const Elements& elements) {
  const std::size_t size = SizeOf(elements.dtype);
  return size > 0 && !IsComplex(elements.dtype) && elements.dtype != DType::kText &&
         elements.marks.size() % size == 0 && elements.marks.size() <= packing::kMostMarks * size;
}

Scan::Scan(std::span<const Part> parts, std::span<const Elements> elements)
    : parts_(parts), elements_(elements), running_(parts.size()) {}

void Scan::Take(std::int64_t origin, ByteView bytes) {
  std::array<std::byte, kChunkElements * sizeof(ElementBytes)> room;  // NOLINT: as above
  for (std::size_t index = 0; index < parts_.size(); ++index) {
    const Part& part = parts_[index];
    if (part.from == part.to) continue;
    std::uint64_t at = std::max(part.from, part.pattern.PositionsBefore(origin));
    const auto end = std::min(part.to, part.pattern.PositionsBefore(origin + std::ssize(bytes)));
    if (at >= end) continue;
    geometry::Strided pattern = part.pattern;
    pattern.offset -= origin;

    const Elements& elements = elements_[index];
    const std::size_t size = SizeOf(elements.dtype);
    Running& running = running_[index];
    Partial& partial = running.partial;
    for (; at < std::min(end, part.from + HeadBytes(part, size)); ++at) {
      partial.head[at - part.from] = bytes[pattern.OffsetOf(at)];
    }
    while (at < end) {
      const ByteSpan chunk =
          ByteSpan(room).first(std::min(kChunkElements * size, running.tail_bytes + end - at));
      std::copy_n(partial.tail.begin(), running.tail_bytes, chunk.begin());
      geometry::Gather(bytes.data(), pattern, at, chunk.subspan(running.tail_bytes));
      at += chunk.size() - running.tail_bytes;
      running.tail_bytes = chunk.size() % size;
      std::ranges::copy(chunk.last(running.tail_bytes), partial.tail.begin());
      packing::WithRealType(elements.dtype, [&]<class T> {
        running.sum += FastestAddChunk<T>()(chunk, elements.marks, partial);
      });
    }
  }
}

void Scan::Write(ByteSpan out) const {
  constexpr int kSumBits = 63;
  for (const Running& running : running_) {
    Partial partial = running.partial;
    if (std::isfinite(running.sum)) {
      const long double fraction = std::frexp(running.sum, &partial.exponent);
      partial.sum = static_cast<std::int64_t>(std::ldexp(fraction, kSumBits));
      partial.exponent -= kSumBits;
    }
    std::memcpy(out.data(), &partial, sizeof partial);
    out = out.subspan(sizeof partial);
  }
}

}  // namespace sluice::summary
