#include "client/pieces/fixed_sum.h"

#include <cstring>
#include <ranges>

#include "base/checksum.h"
#include "client/pieces/pieces.h"
#include "client/pieces/sorted_list.h"

namespace sluice::client {
namespace {

constexpr std::uint64_t kChunkBytes = 64 * kKiB;

// SplitMix64's finaliser.
constexpr std::uint64_t Mixed(std::uint64_t bits) {
  bits = (bits ^ bits >> 30U) * 0xBF58476D1CE4E5B9;
  bits = (bits ^ bits >> 27U) * 0x94D049BB133111EB;
  return bits ^ bits >> 31U;
}

// The place in its array of index 0 of the selection's row of that number.
std::uint64_t PlaceOfRow(const geometry::Selection& selection, std::uint64_t row) {
  const auto& axes = selection.axes;
  std::uint64_t place = 0;
  std::uint64_t stride = 1;
  for (std::size_t axis = axes.size(); axis > 1; --axis) {
    const geometry::Choice& indices = axes[axis - 2].indices;
    stride *= axes[axis - 1].extent;
    place += stride * indices[row % indices.count];
    row /= indices.count;
  }
  return place;
}

// A net over an array's last two axes that have more than one index, or over its only one.
class Bands {
 public:
  Bands(const ArraySpec& array, core::FixedCounts& counts) : counts_(counts) {
    for (const std::uint64_t extent : array.shape) {
      if (extent > 1) rows_ = std::exchange(columns_, extent);
    }
    across_ = rows_ > 1 ? kSide : core::kBands;
  }

  core::FixedCount& At(std::uint64_t place) {
    if (place - first_ >= run_) Seek(place);
    return *count_;
  }

 private:
  static constexpr std::uint64_t kSide = 8;
  static_assert(kSide * kSide == core::kBands);

  void Seek(std::uint64_t place) {
    const std::uint64_t column = place % columns_;
    const std::uint64_t width = DivideUp(columns_, across_);
    const std::uint64_t down = place / columns_ % rows_ / DivideUp(rows_, kSide);
    first_ = place;
    run_ = std::min(width - column % width, columns_ - column);
    count_ = &counts_[core::kFirstBand + down * across_ + column / width];
  }

  core::FixedCounts& counts_;
  std::uint64_t rows_ = 1;
  std::uint64_t columns_ = 1;
  std::uint64_t across_ = 1;
  std::uint64_t first_ = 0;  // So many places from there on have that count.
  std::uint64_t run_ = 0;
  core::FixedCount* count_ = nullptr;
};

// Some elements of one row.
struct RowRun {
  ByteView values;
  std::uint64_t row = 0;    // The place of its index 0.
  std::uint64_t first = 0;  // Among the chosen columns.
};

template <std::size_t kBytes>
std::uint64_t HashOfRun(const RowRun& run, const geometry::Choice& columns, ByteView fill,
                        std::uint64_t key, Bands& bands) {
  using Words = std::array<std::uint64_t, (kBytes + 7) / 8>;
  const auto load = [](const std::byte* element) {
    Words words{};
    std::memcpy(words.data(), element, kBytes);
    return words;
  };
  const bool has_fill = !fill.empty();
  const Words hole = has_fill ? load(fill.data()) : Words{};
  std::uint64_t sum = 0;
  for (std::size_t at = 0; at < run.values.size() / kBytes; ++at) {
    const Words words = load(&run.values[at * kBytes]);
    const std::uint64_t place = run.row + columns[run.first + at];
    std::uint64_t hash = Mixed(key + place);
    for (const std::uint64_t word : words) hash = Mixed(hash ^ word);
    const bool is_hole = has_fill && words.front() == hole.front() && words.back() == hole.back();
    sum += is_hole ? 0 : hash;
    bands.At(place) += {1, is_hole ? 0U : 1U};
  }
  return sum;
}

}  // namespace

FixedTally TallyOf(const Source& piece, const ArraySpec& array) {
  static constexpr std::array kBySize{HashOfRun<1>, HashOfRun<2>, HashOfRun<4>, HashOfRun<8>,
                                      HashOfRun<16>};
  const std::size_t element_bytes = SizeOf(array.dtype);
  const geometry::Selection selection = SelectionOf(piece, array.shape);
  const transfer::PutJob::Part part =
      StoredPart(piece, array, PatternOf(selection.spreads(), SizeOf(piece.dtype)));
  const std::uint64_t key = DigestOf(std::as_bytes(std::span(array.name))).low;
  const std::uint64_t bytes = selection.elements() * element_bytes;
  const geometry::Choice columns =
      selection.axes.empty() ? geometry::Choice{0, 1} : selection.axes.back().indices;
  const auto hash_of = kBySize.at(std::countr_zero(element_bytes));
  Bytes chunk;
  FixedTally tally;
  Bands bands(array, tally.bands);
  for (std::uint64_t done = 0; done < bytes; done += chunk.size()) {
    chunk.resize(std::min(kChunkBytes, bytes - done));
    part.Gather(done, chunk);
    for (std::size_t at = 0; at < chunk.size();) {
      const std::uint64_t element = (done + at) / element_bytes;
      const std::uint64_t first = element % columns.count;
      const std::size_t run = std::min((columns.count - first) * element_bytes, chunk.size() - at);
      tally.hash += hash_of(
          {ByteView(chunk).subspan(at, run), PlaceOfRow(selection, element / columns.count), first},
          columns, array.fill, key, bands);
      at += run;
    }
  }
  for (const core::FixedCount& band : std::views::values(tally.bands)) tally.count += band;
  return tally;
}

}  // namespace sluice::client
