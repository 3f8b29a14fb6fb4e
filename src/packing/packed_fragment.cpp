#include "packing/packed_fragment.h"

#include <algorithm>
#include <cstring>

#include <boost/container/small_vector.hpp>

#include "base/striping.h"
#include "packing/unaligned.h"

namespace sluice::packing {
namespace {

constexpr std::uint32_t kFormatOfBlocks = 1;
constexpr std::uint32_t kFormatWithBands = 2;

struct DirectoryHead {
  std::uint32_t format;
  std::uint32_t entries;
};
// Or a Band, whose strips' entries follow.
struct DirectoryEntry {
  std::uint32_t raw_bytes;
  std::uint32_t stored_bytes;  // As many if the block is not packed.
  Checksum of_raw;
};
static_assert(sizeof(DirectoryHead) == 8 && sizeof(DirectoryEntry) == sizeof(Band));

template <class T>
T TakeFront(ByteView& bytes) {
  T value;
  std::memcpy(&value, bytes.data(), sizeof value);
  bytes = bytes.subspan(sizeof value);
  return value;
}

// A block, or a band if it has strips.
struct Cut {
  Grid grid;
  std::size_t bytes = 0;
  Band band{};

  [[nodiscard]] bool has_strips() const { return band.strips > 1; }
  [[nodiscard]] std::size_t entries() const { return has_strips() ? 1 + band.strips : 1; }
};

// A stretch's whole elements go in cuts of even size. What a fragment's ends cut off an element is
// a block of its own, which the codec leaves raw.
auto CutUp(std::span<const Stretch> stretches, bool into_bands) {
  boost::container::small_vector<Cut, 16> cuts;
  for (const auto& [grid, bytes, before] : stretches) {
    const std::size_t element = SizeOf(grid.dtype);
    const std::size_t head = std::min(bytes, (element - before % element) % element);
    if (head > 0) cuts.push_back({grid, head});
    std::size_t left = (bytes - head) / element;
    std::uint64_t first = DivideUp(before, element);
    const std::size_t in_band = into_bands && bytes > kMaxBlockBytes ? Band::MostElements(grid) : 0;
    const std::size_t most = std::max(in_band, kMaxBlockBytes / element);
    for (std::size_t count = DivideUp(left, most); count > 0; --count) {
      const std::size_t elements = DivideUp(left, count);
      cuts.push_back({grid, elements * element});
      if (elements * element > kMaxBlockBytes) cuts.back().band = Band::Of(grid, first, elements);
      left -= elements;
      first += elements;
    }
    if (const std::size_t tail = (bytes - head) % element) cuts.push_back({grid, tail});
  }
  return cuts;
}

// Fills a fragment's directory and its blocks side by side.
class FragmentWriter {
 public:
  FragmentWriter(ByteSpan out, DirectoryHead head, ByteSpan work)
      : out_(out), work_(work), filled_(sizeof head + head.entries * sizeof(DirectoryEntry)) {
    if (fits()) Note(head);
  }

  [[nodiscard]] bool fits() const { return filled_ <= out_.size(); }
  [[nodiscard]] std::size_t filled() const { return filled_; }

  void AddBlock(ByteView raw, const Grid& grid) {
    const Checksum of_raw = ChecksumOf(raw);
    const ByteSpan room = work_.subspan(kMaxBlockBytes);
    const std::size_t packed = PackBlock(raw, grid, room);
    const ByteView stored = packed == 0 ? raw : room.first(packed);
    filled_ += stored.size();
    if (!fits()) return;
    Note(DirectoryEntry{static_cast<std::uint32_t>(raw.size()),
                        static_cast<std::uint32_t>(stored.size()), of_raw});
    std::memcpy(&out_[filled_ - stored.size()], stored.data(), stored.size());
  }

  void AddBand(ByteView raw, const Grid& grid, const Band& band) {
    Note(band);
    for (std::size_t index = 0; index < band.strips && fits(); ++index) {
      const Strip strip = band.StripAt(0, index);
      const ByteSpan gathered = work_.first(strip.bytes());
      strip.Gather(raw, gathered);
      AddBlock(gathered, {grid.dtype, strip.width / SizeOf(grid.dtype), grid.rows});
    }
  }

 private:
  void Note(const auto& entry) {
    Store(&out_[noted_], entry);
    noted_ += sizeof entry;
  }

  ByteSpan out_;
  ByteSpan work_;
  std::size_t filled_;
  std::size_t noted_ = 0;
};

// Takes the next entry if it is a band's. Otherwise that block is the one strip of a band.
Band TakeBand(ByteView& entries) {
  const auto band = Load<Band>(entries.data());
  return band.zero == 0 ? TakeFront<Band>(entries) : Band{band.bytes, band.zero, 0, 0, 0, 1};
}

Strip StripOf(const Band& band, std::uint32_t offset, std::size_t index) {
  return band.zero == 0 ? band.StripAt(offset, index) : Strip::Whole(offset, band.bytes);
}

// Empty unless it is as the producer had it.
ByteView Unpacked(ByteView stored, const DirectoryEntry& entry, ByteSpan room, Section* work) {
  ByteView raw = stored;
  if (stored.size() < entry.raw_bytes) {
    room = room.first(entry.raw_bytes);
    if (!UnpackBlock(stored, room, *UsableKernels().front(), work)) return {};
    raw = room;
  }
  return ChecksumOf(raw) == entry.of_raw ? raw : ByteView();
}

}  // namespace

bool IsHopeless(ByteView raw, std::span<const Stretch> stretches) {
  for (const Cut& block : CutUp(stretches, false)) {
    if (!IsHopeless(raw.first(block.bytes), block.grid)) return false;
    raw = raw.subspan(block.bytes);
  }
  return true;
}

std::size_t PackFragment(ByteView raw, std::span<const Stretch> stretches, ByteSpan work,
                         ByteSpan out) {
  const auto cuts = CutUp(stretches, true);
  DirectoryHead head{kFormatOfBlocks, 0};
  for (const Cut& cut : cuts) {
    head.entries += cut.entries();
    if (cut.has_strips()) head.format = kFormatWithBands;
  }
  FragmentWriter writer(out, head, work);
  for (const Cut& cut : cuts) {
    if (!writer.fits()) return 0;
    const ByteView own = raw.first(cut.bytes);
    raw = raw.subspan(cut.bytes);
    cut.has_strips() ? writer.AddBand(own, cut.grid, cut.band) : writer.AddBlock(own, cut.grid);
  }
  Check(raw.empty(), "a fragment's stretches add up to it");
  return writer.fits() ? writer.filled() : 0;
}

std::optional<PackedFragment> PackedFragment::Open(ByteView stored) {
  if (stored.size() < sizeof(DirectoryHead)) return std::nullopt;
  const auto [format, count] = TakeFront<DirectoryHead>(stored);
  if ((format != kFormatOfBlocks && format != kFormatWithBands) ||
      count > stored.size() / sizeof(DirectoryEntry)) {
    return std::nullopt;
  }
  PackedFragment fragment;
  fragment.directory_ = stored.first(count * sizeof(DirectoryEntry));
  fragment.blocks_ = stored.subspan(fragment.directory_.size());
  std::size_t left = fragment.blocks_.size();
  for (ByteView entries = fragment.directory_; !entries.empty();) {
    const Band band = TakeBand(entries);
    if ((band.zero == 0 && (format == kFormatOfBlocks || !band.IsSound())) || band.bytes == 0 ||
        band.bytes > kMaxFragmentBytes - fragment.span_ ||
        band.strips > entries.size() / sizeof(DirectoryEntry)) {
      return std::nullopt;
    }
    for (std::size_t index = 0; index < band.strips; ++index) {
      const auto [raw_bytes, stored_bytes, of_raw] = TakeFront<DirectoryEntry>(entries);
      if (stored_bytes == 0 || stored_bytes > raw_bytes || stored_bytes > left ||
          raw_bytes > kMaxBlockBytes || raw_bytes != StripOf(band, 0, index).bytes()) {
        return std::nullopt;
      }
      left -= stored_bytes;
    }
    fragment.span_ += band.bytes;
  }
  return fragment;
}

bool PackedFragment::Unpack(std::uint32_t begin, std::uint32_t end, ByteSpan room,
                            const Visit& visit, const Wants& wants, Section* work) const {
  if (end > span_) return false;
  ByteView entries = directory_;
  ByteView blocks = blocks_;
  for (std::uint32_t offset = 0; offset < end;) {
    const Band band = TakeBand(entries);
    ByteView whole;
    for (std::size_t index = 0; index < band.strips; ++index) {
      const auto entry = TakeFront<DirectoryEntry>(entries);
      const ByteView stored = blocks.first(entry.stored_bytes);
      blocks = blocks.subspan(stored.size());
      const Strip strip = StripOf(band, offset, index);
      if (strip.end <= begin || (wants && !wants(strip))) continue;
      whole = Unpacked(stored, entry, room, work);
      if (whole.empty()) return false;
      if (band.strips == 1) break;
      const ByteSpan rows = room.subspan(kMaxBlockBytes, band.bytes);
      strip.Scatter(whole, rows);
      whole = rows;
    }
    if (!whole.empty()) visit(offset, whole);
    offset += band.bytes;
  }
  return true;
}

}  // namespace sluice::packing
