#include "geometry/strided.h"

#include <algorithm>
#include <cstdlib>
#include <cstring>
#include <utility>

namespace sluice::geometry {
namespace {

using Axis = Strided::Axis;

constexpr std::size_t kPrefetchBytes = 8 * kKiB;

template <std::size_t kBytes>
constexpr std::integral_constant<std::size_t, kBytes> kFixed;

// Which side is const gives the direction, so one walk serves Gather and Scatter.
void Move(const std::byte* strided, std::byte* packed, std::size_t bytes) {
  std::memcpy(packed, strided, bytes);
}
void Move(std::byte* strided, const std::byte* packed, std::size_t bytes) {
  std::memcpy(strided, packed, bytes);
}

std::int64_t Along(const Axis& axis, std::uint64_t index) {
  return static_cast<std::int64_t>(index) * axis.stride;
}

// Whole runs along two axes. A `Run` that is a constant turns each memcpy into one instruction.
template <class Run, class Spread, class Packed>
void MoveRuns(Run run, Spread* strided, Axis rows, Axis columns, Packed* packed) {
  // In a transposed view, neighbouring rows share cache lines: use each line while it is there.
  constexpr std::uint64_t kTile = 16;
  const bool transposed = rows.count > 1 && std::abs(rows.stride) < std::abs(columns.stride);
  const std::uint64_t tile_rows = transposed ? kTile : rows.count;
  const std::uint64_t tile_columns = transposed ? kTile : columns.count;
  for (std::uint64_t top = 0; top < rows.count; top += tile_rows) {
    const std::uint64_t bottom = std::min(rows.count, top + tile_rows);
    for (std::uint64_t left = 0; left < columns.count; left += tile_columns) {
      const std::uint64_t right = std::min(columns.count, left + tile_columns);
      for (std::uint64_t row = top; row < bottom; ++row) {
        Spread* strided_row = strided + Along(rows, row);
        Packed* packed_row = packed + row * columns.count * run;
        for (std::uint64_t column = left; column < right; ++column) {
          Move(strided_row + Along(columns, column), packed_row + column * run, run);
        }
      }
    }
  }
}

// The offsets of a plane's runs, in order.
struct RunWalk {
  Axis rows;
  Axis columns;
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
template <class Spread, class Packed>
void MoveShortRuns(std::size_t run, Spread* strided, Axis rows, Axis columns, Packed* packed) {
  const std::uint64_t lead = kPrefetchBytes / run;
  const std::uint64_t runs = rows.count * columns.count;
  RunWalk to_fetch{rows, columns};
  RunWalk to_move{rows, columns};
  for (std::uint64_t i = 0; i < runs + lead; ++i) {
    if (i < runs) {
      Spread* ahead = strided + to_fetch.Next();
      for (std::size_t at = 0; at < run; at += kCacheLineBytes) __builtin_prefetch(ahead + at);
    }
    if (i >= lead) Move(strided + to_move.Next(), packed + (i - lead) * run, run);
  }
}

template <class Spread, class Packed>
void MovePlane(std::size_t run, Spread* strided, Axis rows, Axis columns, Packed* packed) {
  if (run >= kCacheLineBytes && run <= kPrefetchBytes / 4) {
    return MoveShortRuns(run, strided, rows, columns, packed);
  }
  const auto move = [&](auto bytes) { MoveRuns(bytes, strided, rows, columns, packed); };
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
template <class Spread, class Packed>
std::size_t MoveSome(Spread* base, const Strided& pattern, std::uint64_t position, Packed* packed,
                     std::size_t bytes) {
  Spread* strided = base + pattern.OffsetOf(position);
  const std::uint64_t run = pattern.run_bytes;
  if (pattern.axes.empty() || position % run != 0 || bytes < run) {
    const std::size_t part = std::min(bytes, run - position % run);
    Move(strided, packed, part);
    return part;
  }
  Axis columns = pattern.axes.back();
  Axis rows{.count = 1};
  const std::uint64_t column = position / run % columns.count;
  const std::uint64_t row_bytes = run * columns.count;
  if (column != 0 || bytes < row_bytes || pattern.axes.size() == 1) {
    columns.count = std::min(columns.count - column, bytes / run);
  } else {
    rows = pattern.axes[pattern.axes.size() - 2];
    rows.count = std::min(rows.count - position / row_bytes % rows.count, bytes / row_bytes);
  }
  MovePlane(run, strided, rows, columns, packed);
  return rows.count * columns.count * run;
}

template <class Spread, class Packed>
void MoveAll(Spread* base, const Strided& pattern, std::uint64_t from, std::span<Packed> packed) {
  Check(from + packed.size() <= pattern.bytes(), "a copy stays inside its pattern");
  if (pattern.axes.empty() && !packed.empty()) {
    return Move(base + pattern.OffsetOf(from), packed.data(), packed.size());
  }
  for (std::size_t done = 0; done < packed.size();) {
    done += MoveSome(base, pattern, from + done, &packed[done], packed.size() - done);
  }
}

// Whether runs follow one another without overlap, and every offset fits its type.
bool Ascends(const Strided& pattern) {
  std::int64_t extent = 0;  // From the first byte to just past the last, over the axes so far.
  if (__builtin_add_overflow(pattern.run_bytes, 0, &extent)) return false;
  for (std::size_t i = pattern.axes.size(); i-- > 0;) {
    const Axis& axis = pattern.axes[i];
    if (axis.count == 0 || extent == 0) return false;
    if (axis.count > 1 && axis.stride < extent) return false;
    std::int64_t reach = 0;
    if (__builtin_mul_overflow(axis.count - 1, axis.stride, &reach)) return false;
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

std::uint64_t Strided::bytes() const {
  std::uint64_t total = run_bytes;
  for (const Axis& axis : axes) total *= axis.count;
  return total;
}

bool Strided::Within(std::uint64_t from, std::uint64_t to, std::uint64_t limit) const {
  if (axes.size() > kMaxAxes || !Ascends(*this) || from > to || to > bytes()) return false;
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
  for (const Axis& axis : axes) {
    if (axis.count == 1) continue;
    inner_bytes /= axis.count;
    const auto stride = static_cast<std::uint64_t>(axis.stride);
    const std::uint64_t whole = std::min(ahead / stride, axis.count - 1);
    before += whole * inner_bytes;
    ahead -= whole * stride;
  }
  return before + std::min(ahead, run_bytes);
}

void Gather(const std::byte* base, const Strided& pattern, std::uint64_t from, ByteSpan out) {
  MoveAll(base, pattern, from, out);
}

void Scatter(ByteView in, std::byte* base, const Strided& pattern, std::uint64_t from) {
  MoveAll(base, pattern, from, in);
}

}  // namespace sluice::geometry
