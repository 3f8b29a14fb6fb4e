#include "client/pieces/fixed_sum.h"

#include <cstring>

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

// `values` are those of `columns` from `first` on.
template <std::size_t kBytes>
FixedSum SumOf(ByteView values, ByteView fill, std::uint64_t key, const geometry::Choice& columns,
               std::uint64_t first) {
  using Words = std::array<std::uint64_t, (kBytes + 7) / 8>;
  const auto load = [](const std::byte* element) {
    Words words{};
    std::memcpy(words.data(), element, kBytes);
    return words;
  };
  const bool has_fill = !fill.empty();
  const Words hole = has_fill ? load(fill.data()) : Words{};
  FixedSum sum{.count = {.cells = values.size() / kBytes}};
  for (std::size_t at = 0; at < values.size() / kBytes; ++at) {
    const Words words = load(&values[at * kBytes]);
    std::uint64_t hash = Mixed(key + columns[first + at]);
    for (const std::uint64_t word : words) hash = Mixed(hash ^ word);
    const bool is_hole = has_fill && words.front() == hole.front() && words.back() == hole.back();
    sum.hash += is_hole ? 0 : hash;
    sum.count.values += is_hole ? 0 : 1;
  }
  return sum;
}

}  // namespace

FixedSum FixedSumOf(const Source& piece, const ArraySpec& array) {
  static constexpr std::array kBySize{SumOf<1>, SumOf<2>, SumOf<4>, SumOf<8>, SumOf<16>};
  const std::size_t element_bytes = SizeOf(array.dtype);
  const geometry::Selection selection = SelectionOf(piece, array.shape);
  const transfer::PutJob::Part part =
      StoredPart(piece, array, PatternOf(selection.spreads(), SizeOf(piece.dtype)));
  const std::uint64_t key = DigestOf(std::as_bytes(std::span(array.name))).low;
  const std::uint64_t bytes = selection.elements() * element_bytes;
  const geometry::Choice columns =
      selection.axes.empty() ? geometry::Choice{0, 1} : selection.axes.back().indices;
  const auto sum_of = kBySize.at(std::countr_zero(element_bytes));
  Bytes chunk;
  FixedSum sum;
  for (std::uint64_t done = 0; done < bytes; done += chunk.size()) {
    chunk.resize(std::min(kChunkBytes, bytes - done));
    part.Gather(done, chunk);
    for (std::size_t at = 0; at < chunk.size();) {
      const std::uint64_t element = (done + at) / element_bytes;
      const std::uint64_t first = element % columns.count;
      const std::size_t run = std::min((columns.count - first) * element_bytes, chunk.size() - at);
      const FixedSum row =
          sum_of(ByteView(chunk).subspan(at, run), array.fill,
                 key + PlaceOfRow(selection, element / columns.count), columns, first);
      sum.hash += row.hash;
      sum.count += row.count;
      at += run;
    }
  }
  return sum;
}

}  // namespace sluice::client
