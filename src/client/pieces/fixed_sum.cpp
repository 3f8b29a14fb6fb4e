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

// The places of a selection's elements in their array, in the selection's order.
class Places {
 public:
  explicit Places(const geometry::Selection& selection)
      : axes_(selection.axes), at_(axes_.size()) {}

  std::uint64_t Next() {
    if (axes_.empty()) return 0;
    if (at_.back() == 0) FindRow();
    const std::uint64_t place = row_ + axes_.back().indices[at_.back()];
    for (std::size_t axis = axes_.size(); axis-- > 0 && ++at_[axis] == axes_[axis].indices.count;)
      at_[axis] = 0;
    return place;
  }

 private:
  void FindRow() {
    row_ = 0;
    for (std::size_t axis = 0; axis + 1 < axes_.size(); ++axis)
      row_ = (row_ + axes_[axis].indices[at_[axis]]) * axes_[axis + 1].extent;
  }

  decltype(geometry::Selection::axes) axes_;
  std::vector<std::uint64_t> at_;
  std::uint64_t row_ = 0;
};

template <std::size_t kBytes>
std::uint64_t SumOf(ByteView values, ByteView fill, std::uint64_t key, Places& places) {
  std::uint64_t sum = 0;
  for (std::size_t at = 0; at < values.size(); at += kBytes) {
    const std::uint64_t place = places.Next();
    if (!fill.empty() && std::memcmp(&values[at], fill.data(), kBytes) == 0) continue;
    std::array<std::uint64_t, (kBytes + 7) / 8> words{};
    std::memcpy(words.data(), &values[at], kBytes);
    std::uint64_t hash = Mixed(key + place);
    for (const std::uint64_t word : words) hash = Mixed(hash ^ word);
    sum += hash;
  }
  return sum;
}

}  // namespace

std::uint64_t FixedSumOf(const Source& piece, const ArraySpec& array) {
  static constexpr std::array kBySize{SumOf<1>, SumOf<2>, SumOf<4>, SumOf<8>, SumOf<16>};
  const std::size_t element_bytes = SizeOf(array.dtype);
  const geometry::Selection selection = SelectionOf(piece, array.shape);
  const transfer::PutJob::Part part =
      StoredPart(piece, array, PatternOf(selection.spreads(), SizeOf(piece.dtype)));
  const std::uint64_t key = DigestOf(std::as_bytes(std::span(array.name))).low;
  const std::uint64_t bytes = selection.elements() * element_bytes;
  Places places(selection);
  Bytes chunk;
  std::uint64_t sum = 0;
  for (std::uint64_t done = 0; done < bytes; done += chunk.size()) {
    chunk.resize(std::min(kChunkBytes, bytes - done));
    part.Gather(done, chunk);
    sum += kBySize.at(std::countr_zero(element_bytes))(chunk, array.fill, key, places);
  }
  return sum;
}

}  // namespace sluice::client
