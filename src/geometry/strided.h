// A regular pattern of bytes: a box of an array, in someone's memory or inside a put.
#pragma once

#include <cstdint>
#include <functional>
#include <limits>
#include <span>

#include <boost/container/small_vector.hpp>

#include "base/basics.h"
#include "geometry/picks.h"
#include "sluice/model.h"

namespace sluice::geometry {

// Runs of `run_bytes`, one at `offset` + sum(i * stride) for each index i along the axes. Taken in
// C order, the runs' bytes are numbered from 0: those numbers are "positions".
struct Strided {
  struct Axis {
    std::uint64_t count = 0;
    std::int64_t stride = 0;
    Picks picks{};  // If there are any, `count` of them: i stands for picks[i] - picks[0].
  };
  std::int64_t offset = 0;
  std::uint64_t run_bytes = 0;
  // Outermost first. Two are enough for a haloed tile, and a get may hold a million patterns.
  boost::container::small_vector<Axis, 2> axes{};

  // `count` elements along each axis, `strides` apart (empty: packed), in the fewest, longest runs.
  static Strided Of(std::span<const std::uint64_t> count, std::span<const std::int64_t> strides,
                    std::size_t element_bytes);
  // Repeats the pattern at each chosen index of a new outermost axis.
  void Repeat(const Choice& indices, std::int64_t stride);

  [[nodiscard]] std::uint64_t bytes() const;
  // For a pattern from a peer: whether it is well formed, its offsets ascend, and positions
  // [from, to) all lie at offsets in [0, limit). Safe on any values.
  [[nodiscard]] bool Within(std::uint64_t from, std::uint64_t to, std::uint64_t limit) const;
  [[nodiscard]] std::int64_t OffsetOf(std::uint64_t position) const;
  // Whether positions [from, to), of which there is at least one, are all in the same run.
  [[nodiscard]] bool InOneRun(std::uint64_t from, std::uint64_t to) const {
    return to <= run_bytes || from / run_bytes == (to - 1) / run_bytes;
  }
  // How many positions lie before `limit`. Offsets must ascend.
  [[nodiscard]] std::uint64_t PositionsBefore(std::int64_t limit) const;
  // Every byte is among so many from `offset` plus a multiple of `pitch`. Offsets must ascend.
  [[nodiscard]] std::uint64_t WidthIn(std::int64_t pitch) const;
};

// Visits patterns that together have just positions [from, to) of this one, and hardly more picks
// than those take. Each comes with the positions that are meant.
using VisitPart = std::function<void(Strided part, std::uint64_t from, std::uint64_t to)>;
void Narrow(Strided pattern, std::uint64_t from, std::uint64_t to, const VisitPart& visit);

// Copy between the positions that start at `from`, counted from `base`, and packed bytes.
void Gather(const std::byte* base, const Strided& pattern, std::uint64_t from, ByteSpan out);
void Scatter(ByteView in, std::byte* base, const Strided& pattern, std::uint64_t from);

// Scatters some of an output of `total_bytes`. If that is too much to stay in cache, it writes past
// the cache, which spares reading the memory that it overwrites. Other threads may see the bytes
// only once this is destroyed.
class Scatterer {
 public:
  static constexpr std::uint64_t kEndless = std::numeric_limits<std::uint64_t>::max();

  // Whether it writes past the cache, which not every processor can.
  [[nodiscard]] static bool Streams(std::uint64_t total_bytes);

  explicit Scatterer(std::uint64_t total_bytes) : streams_(Streams(total_bytes)) {}
  Scatterer(const Scatterer&) = delete;
  Scatterer& operator=(const Scatterer&) = delete;
  ~Scatterer();

  void Scatter(ByteView in, std::byte* base, const Strided& pattern, std::uint64_t from) const;

 private:
  bool streams_;
};

}  // namespace sluice::geometry
