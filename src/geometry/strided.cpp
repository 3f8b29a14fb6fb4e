#include "geometry/strided.h"

#include <algorithm>
#include <cstdlib>
#include <cstring>
#include <utility>

#ifdef __SSE2__
#include <emmintrin.h>
#endif

namespace sluice::geometry {
namespace {

using StridedAxis = Strided::Axis;

constexpr std::size_t kPrefetchBytes = 8 * kKiB;
// More than a busy core's share of the caches.
constexpr std::uint64_t kLeastStreamedBytes = 4 * kMiB;

template <std::size_t kBytes>
constexpr std::integral_constant<std::size_t, kBytes> kFixed;

// One walk serves three ways of moving bytes.
struct Cached {
  static void Prefetch(const std::byte* run, std::size_t bytes) {
    for (std::size_t at = 0; at < bytes; at += kCacheLineBytes) __builtin_prefetch(run + at);
  }
};

struct Gathering : Cached {
  using Spread = const std::byte;
  using Packed = std::byte;

  static void Move(Spread* strided, Packed* packed, std::size_t bytes) {
    std::memcpy(packed, strided, bytes);
  }
};

struct Scattering : Cached {
  using Spread = std::byte;
  using Packed = const std::byte;

  static void Move(Spread* strided, Packed* packed, std::size_t bytes) {
    std::memcpy(strided, packed, bytes);
  }
};

#ifdef __SSE2__
// Whole cache lines go straight to memory. Only those at a run's ends are read first.
struct Streaming : Scattering {
  static constexpr bool kAvailable = true;

  static void Move(Spread* strided, Packed* packed, std::size_t bytes) {
    if (bytes < 2 * kCacheLineBytes) return Scattering::Move(strided, packed, bytes);
    const std::size_t head = -reinterpret_cast<std::uintptr_t>(strided) % kCacheLineBytes;
    const std::size_t end = bytes - (bytes - head) % kCacheLineBytes;
    std::memcpy(strided, packed, head);
    for (std::size_t at = head; at < end; at += kCacheLineBytes) {
      const auto* from = reinterpret_cast<const __m128i*>(packed + at);
      auto* to = reinterpret_cast<__m128i*>(strided + at);
      // All loads come first, since one may wait for a store to the same place in another page.
      const __m128i a = _mm_loadu_si128(from);
      const __m128i b = _mm_loadu_si128(from + 1);
      const __m128i c = _mm_loadu_si128(from + 2);
      const __m128i d = _mm_loadu_si128(from + 3);
      _mm_stream_si128(to, a);
      _mm_stream_si128(to + 1, b);
      _mm_stream_si128(to + 2, c);
      _mm_stream_si128(to + 3, d);
    }
    std::memcpy(strided + end, packed + end, bytes - end);
  }
  static void Prefetch(Spread* run, std::size_t bytes) {
    __builtin_prefetch(run);
    __builtin_prefetch(run + bytes - 1);
  }
  static void Finish() { _mm_sfence(); }
};
#else
struct Streaming : Scattering {
  static constexpr bool kAvailable = false;

  static void Finish() {}
};
#endif

// Some of an axis, borrowed. Offsets count from its first index.
struct Line {
  std::uint64_t count = 0;
  std::int64_t stride = 0;
  const std::int64_t* picks = nullptr;
};

Line LineOf(const StridedAxis& axis, std::uint64_t from, std::uint64_t most) {
  return {std::min(axis.count - from, most), axis.stride,
          axis.picks.empty() ? nullptr : &axis.picks.values()[from]};
}

std::int64_t Along(const Line& line, std::uint64_t index) {
  return line.stride * (line.picks != nullptr ? line.picks[index] - line.picks[0]
                                              : static_cast<std::int64_t>(index));
}

std::int64_t Along(const StridedAxis& axis, std::uint64_t index) {
  return Along(LineOf(axis, 0, axis.count), index);
}

// Picks in no order, as of a mesh's cells, miss the caches one by one. If they will touch most
// lines of a stretch that fits there, it is quicker to fetch that from end to end. A sample shows
// where it lies. Returns its offset and length, in bytes.
std::pair<std::int64_t, std::uint64_t> StretchToFetch(Line line) {
  constexpr std::size_t kSampled = 64;
  constexpr std::uint64_t kMostStretchBytes = 512 * kKiB;
  if (line.count < 4 * kSampled) return {};
  const std::span sample(line.picks, kSampled);
  if (std::ranges::is_sorted(sample)) return {};
  const auto [lowest, highest] = std::ranges::minmax(sample);
  const auto [first, last] = std::minmax(
      {(lowest - line.picks[0]) * line.stride, (highest - line.picks[0]) * line.stride});
  const auto bytes = static_cast<std::uint64_t>(last - first);
  if (bytes > std::min(kMostStretchBytes, line.count * kCacheLineBytes)) return {};
  return {first, bytes};
}

// Whole runs at the picks of each row.
template <class Way, class Run>
void MovePicks(Run run, typename Way::Spread* strided, Line rows, Line columns,
               typename Way::Packed* packed) {
  const std::int64_t origin = columns.picks[0];
  const auto [stretch_at, stretch_bytes] = StretchToFetch(columns);
  for (std::uint64_t row = 0; row < rows.count; ++row) {
    auto* strided_row = strided + Along(rows, row);
    Cached::Prefetch(strided_row + stretch_at, stretch_bytes);
#pragma GCC unroll 4
    for (const std::int64_t pick : std::span(columns.picks, columns.count)) {
      Way::Move(strided_row + (pick - origin) * columns.stride, packed, run);
      packed += run;
    }
  }
}

// Whole runs along two axes. A `Run` that is a constant turns each memcpy into one instruction.
template <class Way, class Run>
void MoveRuns(Run run, typename Way::Spread* strided, Line rows, Line columns,
              typename Way::Packed* packed) {
  if (columns.picks != nullptr) return MovePicks<Way>(run, strided, rows, columns, packed);
  // In a transposed view, neighbouring rows share cache lines: use each line while it is there.
  constexpr std::uint64_t kTile = 16;
  const bool transposed =
      rows.count > 1 && rows.picks == nullptr && std::abs(rows.stride) < std::abs(columns.stride);
  const std::uint64_t tile_rows = transposed ? kTile : rows.count;
  const std::uint64_t tile_columns = transposed ? kTile : columns.count;
  for (std::uint64_t top = 0; top < rows.count; top += tile_rows) {
    const std::uint64_t bottom = std::min(rows.count, top + tile_rows);
    for (std::uint64_t left = 0; left < columns.count; left += tile_columns) {
      const std::uint64_t right = std::min(columns.count, left + tile_columns);
      for (std::uint64_t row = top; row < bottom; ++row) {
        auto* strided_row = strided + Along(rows, row);
        auto* packed_row = packed + row * columns.count * run;
        for (std::uint64_t column = left; column < right; ++column) {
          Way::Move(strided_row + static_cast<std::int64_t>(column) * columns.stride,
                    packed_row + column * run, run);
        }
      }
    }
  }
}

// The offsets of a plane's runs, in order.
struct RunWalk {
  Line rows;
  Line columns;
  std::uint64_t row = 0;
  std::uint64_t column = 0;

  std::int64_t Next() {
    const std::int64_t offset = Along(rows, row) + Along(columns, column);
    if (++column == columns.count) {
      column = 0;
      ++row;
    }
    return offset;
  }
};

// Runs of a few cache lines, such as a tile's rows between their halos, end before the processor
// sees a stream in them. So each is fetched well before it is moved.
template <class Way>
void MoveShortRuns(std::size_t run, typename Way::Spread* strided, Line rows, Line columns,
                   typename Way::Packed* packed) {
  const std::uint64_t lead = kPrefetchBytes / run;
  const std::uint64_t runs = rows.count * columns.count;
  RunWalk to_fetch{rows, columns};
  RunWalk to_move{rows, columns};
  for (std::uint64_t i = 0; i < runs + lead; ++i) {
    if (i < runs) Way::Prefetch(strided + to_fetch.Next(), run);
    if (i >= lead) Way::Move(strided + to_move.Next(), packed + (i - lead) * run, run);
  }
}

template <class Way>
void MovePlane(std::size_t run, typename Way::Spread* strided, Line rows, Line columns,
               typename Way::Packed* packed) {
  if (run >= kCacheLineBytes && run <= kPrefetchBytes / 4) {
    return MoveShortRuns<Way>(run, strided, rows, columns, packed);
  }
  const auto move = [&](auto bytes) { MoveRuns<Way>(bytes, strided, rows, columns, packed); };
  switch (run) {
    case 1:
      return move(kFixed<1>);
    case 2:
      return move(kFixed<2>);
    case 4:
      return move(kFixed<4>);
    case 8:
      return move(kFixed<8>);
    case 16:
      return move(kFixed<16>);
    default:
      return move(run);
  }
}

// Moves the largest regular shape that starts at `position` and fits in `bytes`: part of a run,
// part of a row, or whole rows. Returns its size.
template <class Way>
std::size_t MoveSome(typename Way::Spread* base, const Strided& pattern, std::uint64_t position,
                     typename Way::Packed* packed, std::size_t bytes) {
  auto* strided = base + pattern.OffsetOf(position);
  const std::uint64_t run = pattern.run_bytes;
  if (pattern.axes.empty() || position % run != 0 || bytes < run) {
    const std::size_t part = std::min(bytes, run - position % run);
    Way::Move(strided, packed, part);
    return part;
  }
  const StridedAxis& last = pattern.axes.back();
  const std::uint64_t column = position / run % last.count;
  const std::uint64_t row_bytes = run * last.count;
  const Line columns = LineOf(last, column, bytes / run);
  Line rows{.count = 1};
  if (columns.count == last.count && pattern.axes.size() > 1) {
    const StridedAxis& outer = pattern.axes[pattern.axes.size() - 2];
    rows = LineOf(outer, position / row_bytes % outer.count, bytes / row_bytes);
  }
  MovePlane<Way>(run, strided, rows, columns, packed);
  return rows.count * columns.count * run;
}

template <class Way>
void MoveAll(typename Way::Spread* base, const Strided& pattern, std::uint64_t from,
             std::span<typename Way::Packed> packed) {
  Check(from + packed.size() <= pattern.bytes(), "a copy stays inside its pattern");
  if (pattern.axes.empty() && !packed.empty()) {
    return Way::Move(base + pattern.OffsetOf(from), packed.data(), packed.size());
  }
  for (std::size_t done = 0; done < packed.size();) {
    done += MoveSome<Way>(base, pattern, from + done, &packed[done], packed.size() - done);
  }
}

// Whether runs follow one another without overlap, and every offset fits its type.
bool Ascends(const Strided& pattern) {
  std::int64_t extent = 0;  // From the first byte to just past the last, over the axes so far.
  if (__builtin_add_overflow(pattern.run_bytes, 0, &extent)) return false;
  for (std::size_t i = pattern.axes.size(); i-- > 0;) {
    const StridedAxis& axis = pattern.axes[i];
    if (axis.count == 0 || extent == 0) return false;
    if (axis.count > 1 && axis.stride < extent) return false;
    const Picks& picks = axis.picks;
    if (!picks.empty() && (picks.size() != axis.count || !picks.ascends())) return false;
    const std::uint64_t steps = picks.empty() ? axis.count - 1 : picks.values().back() - picks[0];
    std::int64_t reach = 0;
    if (__builtin_mul_overflow(steps, axis.stride, &reach)) return false;
    if (__builtin_add_overflow(extent, reach, &extent)) return false;
  }
  return !__builtin_add_overflow(pattern.offset, extent, &extent);
}

}  // namespace

Strided Strided::Of(std::span<const std::uint64_t> count, std::span<const std::int64_t> strides,
                    std::size_t element_bytes) {
  Check(count.size() <= kMaxAxes && (strides.empty() || strides.size() == count.size()),
        "one stride an axis");
  if (std::ranges::find(count, 0) != count.end()) return {};
  Strided pattern{.run_bytes = element_bytes};
  auto& axes = pattern.axes;  // Innermost first, until reversed.
  for (std::size_t i = count.size(); i-- > 0;) {
    if (count[i] == 1) continue;
    if (strides.empty() || (axes.empty() && std::cmp_equal(strides[i], pattern.run_bytes))) {
      pattern.run_bytes *= count[i];
    } else if (!axes.empty() && strides[i] == Along(axes.back(), axes.back().count)) {
      axes.back().count *= count[i];
    } else {
      axes.push_back({count[i], strides[i]});
    }
  }
  std::ranges::reverse(axes);
  return pattern;
}

void Strided::Repeat(const Choice& indices, std::int64_t stride) {
  offset += indices.first * stride;
  if (indices.count == 1) return;
  stride *= indices.step;
  const bool even = indices.picks.empty();
  if (even && axes.empty() && std::cmp_equal(stride, run_bytes)) {
    run_bytes *= indices.count;
  } else if (even && !axes.empty() && axes.front().picks.empty() &&
             stride == Along(axes.front(), axes.front().count)) {
    axes.front().count *= indices.count;
  } else {
    axes.insert(axes.begin(), {indices.count, stride, indices.picks});
  }
}

std::uint64_t Strided::bytes() const {
  std::uint64_t total = run_bytes;
  for (const StridedAxis& axis : axes) total *= axis.count;
  return total;
}

bool Strided::Within(std::uint64_t from, std::uint64_t to, std::uint64_t limit) const {
  // One more axis than an array has may run through several arrays.
  if (axes.size() > kMaxAxes + 1 || !Ascends(*this) || from > to || to > bytes()) return false;
  return from == to || (OffsetOf(from) >= 0 && std::cmp_less(OffsetOf(to - 1), limit));
}

std::int64_t Strided::OffsetOf(std::uint64_t position) const {
  if (position < run_bytes) return offset + static_cast<std::int64_t>(position);
  Check(run_bytes > 0, "an empty pattern has no positions");
  std::int64_t at = offset + static_cast<std::int64_t>(position % run_bytes);
  std::uint64_t runs = position / run_bytes;
  for (std::size_t i = axes.size(); i-- > 0;) {
    at += Along(axes[i], runs % axes[i].count);
    runs /= axes[i].count;
  }
  return at;
}

std::uint64_t Strided::PositionsBefore(std::int64_t limit) const {
  std::uint64_t inner_bytes = bytes();
  if (limit <= offset || inner_bytes == 0) return 0;
  std::uint64_t ahead = static_cast<std::uint64_t>(limit) - static_cast<std::uint64_t>(offset);
  std::uint64_t before = 0;
  for (const StridedAxis& axis : axes) {
    if (axis.count == 1) continue;
    inner_bytes /= axis.count;
    const auto stride = static_cast<std::uint64_t>(axis.stride);
    std::uint64_t whole = std::min(ahead / stride, axis.count - 1);
    if (const Picks& picks = axis.picks; !picks.empty()) {
      const std::uint64_t steps = std::min<std::uint64_t>(ahead / stride, picks.values().back());
      whole = picks.CountBelow(picks[0] + static_cast<std::int64_t>(steps) + 1) - 1;
    }
    before += whole * inner_bytes;
    ahead -= Along(axis, whole);
  }
  return before + std::min(ahead, run_bytes);
}

std::uint64_t Strided::WidthIn(std::int64_t pitch) const {
  std::uint64_t width = run_bytes;
  for (const StridedAxis& axis : axes) {
    if (axis.stride % pitch != 0) width += Along(axis, axis.count - 1);
  }
  return width;
}

void Narrow(Strided pattern, std::uint64_t from, std::uint64_t to, const VisitPart& visit) {
  const auto has_picks = [](const StridedAxis& axis) { return !axis.picks.empty(); };
  while (std::ranges::any_of(pattern.axes, has_picks)) {
    StridedAxis& outer = pattern.axes.front();
    const std::uint64_t inner_bytes = pattern.bytes() / outer.count;
    const std::uint64_t first = from / inner_bytes;
    const std::uint64_t count = (to - 1) / inner_bytes + 1 - first;
    if (count == 2 && std::any_of(pattern.axes.begin() + 1, pattern.axes.end(), has_picks)) {
      // The end of one row and the start of the next may be little of either.
      Narrow(pattern, from, (first + 1) * inner_bytes, visit);
      from = (first + 1) * inner_bytes;
      continue;
    }
    pattern.offset += Along(outer, first);
    from -= first * inner_bytes;
    to -= first * inner_bytes;
    outer.count = count;
    if (has_picks(outer)) outer.picks = outer.picks.Slice(first, count);
    if (count > 1) break;
    pattern.axes.erase(pattern.axes.begin());
  }
  visit(std::move(pattern), from, to);
}

void Gather(const std::byte* base, const Strided& pattern, std::uint64_t from, ByteSpan out) {
  MoveAll<Gathering>(base, pattern, from, out);
}

void Scatter(ByteView in, std::byte* base, const Strided& pattern, std::uint64_t from) {
  MoveAll<Scattering>(base, pattern, from, in);
}

bool Scatterer::Streams(std::uint64_t total_bytes) {
  return Streaming::kAvailable && total_bytes >= kLeastStreamedBytes;
}

Scatterer::~Scatterer() {
  if (streams_) Streaming::Finish();
}

void Scatterer::Scatter(ByteView in, std::byte* base, const Strided& pattern,
                        std::uint64_t from) const {
  if (streams_) return MoveAll<Streaming>(base, pattern, from, in);
  geometry::Scatter(in, base, pattern, from);
}

}  // namespace sluice::geometry
