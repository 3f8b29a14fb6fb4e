#include "transfer/memory/packer.h"

#include <algorithm>
#include <cstring>

#include "packing/packed_fragment.h"
#include "transfer/memory/packed_copy.h"

namespace sluice::transfer {
namespace {

// A block has a fixed cost, so neighbouring parts of less than this share one.
constexpr std::size_t kLeastStretchBytes = 2 * kKiB;
// To save less than one part in so many is not worth the readers' time.
constexpr std::uint32_t kLeastSaving = 16;

std::vector<packing::Stretch> StretchesOf(const PutBytes& put, std::uint64_t offset,
                                          std::size_t length) {
  std::vector<packing::Stretch> stretches;
  const std::uint64_t end = offset + length;
  bool last_was_small = false;
  for (std::size_t part = put.PartAt(offset); offset < end; ++part) {
    const packing::Grid& grid = put.parts()[part].grid;
    const std::size_t bytes = std::min(end, put.EndOf(part)) - offset;
    const bool small = put.EndOf(part) - put.StartOf(part) < kLeastStretchBytes;
    if (small && last_was_small && stretches.back().grid.dtype == grid.dtype) {
      stretches.back().bytes += bytes;
    } else {
      stretches.push_back({grid, bytes, offset - put.StartOf(part)});
    }
    last_was_small = small;
    offset += bytes;
  }
  return stretches;
}

}  // namespace

const EncodedFragment* ReadyMade(const PutBytes& put, const Striping& striping,
                                 std::uint64_t fragment) {
  const PackedCopy* copy = put.whole_copy();
  return copy != nullptr ? copy->Find(striping, fragment) : nullptr;
}

bool IsHopeless(const PutBytes& put, const Striping& striping, std::uint64_t fragment) {
  const std::uint64_t offset = striping.OffsetOf(fragment);
  const ByteView raw = put.Borrow(offset, striping.Span(fragment));
  return !raw.empty() && packing::IsHopeless(raw, StretchesOf(put, offset, raw.size()));
}

EncodedFragment EncodeData(const PutBytes& put, const Striping& striping, std::uint64_t fragment,
                           bool pack, GrowingScratch& pool) {
  const std::uint32_t span = striping.Span(fragment);
  if (span == 0) return {};
  const EncodedFragment* ready = ReadyMade(put, striping, fragment);
  if (ready != nullptr && ready->packed() == pack) return *ready;
  const std::uint64_t offset = striping.OffsetOf(fragment);
  // The codec reads its input several times, so the caller must be unable to change that.
  const SharedFragment raw = pack ? put.Copy(offset, span) : put.Cut(offset, span);
  const Digest digest = raw->DigestAt(offset);
  if (!pack) return {raw, digest};

  const Scratch draft = pool.Take(span - span / kLeastSaving);
  const std::size_t bytes =
      packing::PackFragment(raw->bytes, StretchesOf(put, offset, span),
                            pool.Take(packing::kWorkBytes).bytes, draft.bytes);
  const std::byte code = LengthCode(striping, bytes);
  const std::uint32_t length = LengthFor(striping, code, span);
  if (length == span) return {raw, digest};

  // Flow control counts only its length, so it must hold no more memory than that.
  Scratch packed = pool.Take(length);
  std::memcpy(packed.bytes.data(), draft.bytes.data(), bytes);
  std::ranges::fill(packed.bytes.subspan(bytes), std::byte{0});
  return {std::make_shared<Fragment>(packed.bytes, std::move(packed.owner)), digest, code};
}

}  // namespace sluice::transfer
