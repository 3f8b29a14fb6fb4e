#include "packing/packed_fragment.h"

#include <algorithm>
#include <cstring>

#include <boost/container/small_vector.hpp>

#include "base/striping.h"

namespace sluice::packing {
namespace {

constexpr std::uint32_t kFragmentFormat = 1;

struct DirectoryHead {
  std::uint32_t format;
  std::uint32_t blocks;
};
struct DirectoryEntry {
  std::uint32_t raw_bytes;
  std::uint32_t stored_bytes;  // As many if the block is not packed.
  Checksum of_raw;
};
static_assert(sizeof(DirectoryHead) == 8 && sizeof(DirectoryEntry) == 16);

template <class T>
T TakeFront(ByteView& bytes) {
  T value;
  std::memcpy(&value, bytes.data(), sizeof value);
  bytes = bytes.subspan(sizeof value);
  return value;
}

// A stretch's whole elements go in blocks of even size. What a fragment's ends cut off an element
// is a block of its own, which the codec leaves raw.
auto CutIntoBlocks(std::span<const Stretch> stretches) {
  boost::container::small_vector<Stretch, 16> blocks;
  for (const auto& [grid, bytes, into_element] : stretches) {
    const std::size_t element = SizeOf(grid.dtype);
    const std::size_t head = std::min(bytes, (element - into_element) % element);
    if (head > 0) blocks.push_back({grid, head});
    std::size_t left = (bytes - head) / element;
    for (std::size_t count = DivideUp(left * element, kMaxBlockBytes); count > 0; --count) {
      const std::size_t elements = DivideUp(left, count);
      blocks.push_back({grid, elements * element});
      left -= elements;
    }
    if (const std::size_t tail = (bytes - head) % element) blocks.push_back({grid, tail});
  }
  return blocks;
}

}  // namespace

bool IsHopeless(ByteView raw, std::span<const Stretch> stretches) {
  for (const Stretch& block : CutIntoBlocks(stretches)) {
    if (!IsHopeless(raw.first(block.bytes), block.grid)) return false;
    raw = raw.subspan(block.bytes);
  }
  return true;
}

std::size_t PackFragment(ByteView raw, std::span<const Stretch> stretches, ByteSpan work,
                         ByteSpan out) {
  const auto blocks = CutIntoBlocks(stretches);
  const DirectoryHead head{kFragmentFormat, static_cast<std::uint32_t>(blocks.size())};
  std::size_t filled = sizeof head + blocks.size() * sizeof(DirectoryEntry);
  if (filled > out.size()) return 0;
  std::memcpy(out.data(), &head, sizeof head);
  std::size_t entry_at = sizeof head;
  for (const Stretch& block : blocks) {
    const ByteView own = raw.first(block.bytes);
    raw = raw.subspan(block.bytes);
    const Checksum of_raw = ChecksumOf(own);
    const std::size_t packed = PackBlock(own, block.grid, work);
    const ByteView stored = packed == 0 ? own : work.first(packed);
    if (stored.size() > out.size() - filled) return 0;
    const DirectoryEntry entry{static_cast<std::uint32_t>(own.size()),
                               static_cast<std::uint32_t>(stored.size()), of_raw};
    std::memcpy(&out[entry_at], &entry, sizeof entry);
    std::memcpy(&out[filled], stored.data(), stored.size());
    entry_at += sizeof entry;
    filled += stored.size();
  }
  Check(raw.empty(), "a fragment's stretches add up to it");
  return filled;
}

std::optional<PackedFragment> PackedFragment::Open(ByteView stored) {
  if (stored.size() < sizeof(DirectoryHead)) return std::nullopt;
  const auto [format, blocks] = TakeFront<DirectoryHead>(stored);
  if (format != kFragmentFormat || blocks > stored.size() / sizeof(DirectoryEntry)) {
    return std::nullopt;
  }
  PackedFragment fragment;
  fragment.directory_ = stored.first(blocks * sizeof(DirectoryEntry));
  fragment.blocks_ = stored.subspan(fragment.directory_.size());
  std::size_t left = fragment.blocks_.size();
  for (ByteView entries = fragment.directory_; !entries.empty();) {
    const auto [raw_bytes, stored_bytes, of_raw] = TakeFront<DirectoryEntry>(entries);
    if (stored_bytes == 0 || stored_bytes > raw_bytes || stored_bytes > left ||
        raw_bytes > kMaxBlockBytes || raw_bytes > kMaxFragmentBytes - fragment.span_) {
      return std::nullopt;
    }
    left -= stored_bytes;
    fragment.span_ += raw_bytes;
  }
  return fragment;
}

bool PackedFragment::Unpack(std::uint32_t begin, std::uint32_t end, ByteSpan room,
                            const Visit& visit, Section* work) const {
  if (end > span_) return false;
  ByteView entries = directory_;
  ByteView blocks = blocks_;
  for (std::uint32_t offset = 0; offset < end;) {
    const auto [raw_bytes, stored_bytes, of_raw] = TakeFront<DirectoryEntry>(entries);
    if (offset + raw_bytes > begin) {
      ByteView block = blocks.first(stored_bytes);
      if (stored_bytes < raw_bytes) {
        if (!UnpackBlock(block, room.first(raw_bytes), *UsableKernels().front(), work))
          return false;
        block = room.first(raw_bytes);
      }
      if (ChecksumOf(block) != of_raw) return false;
      visit(offset, block);
    }
    offset += raw_bytes;
    blocks = blocks.subspan(stored_bytes);
  }
  return true;
}

}  // namespace sluice::packing
