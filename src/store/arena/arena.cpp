#include "store/arena/arena.h"

#include <algorithm>
#include <array>
#include <climits>
#include <cstring>
#include <limits>

#include "geometry/strided.h"

namespace sluice::store {
namespace {

using NextGranule = std::uint32_t;

// The label, and the padding that starts the records on a granule boundary.
constexpr std::uint64_t kFixedBytes = kRecordHeaderBytes + kArenaGranuleBytes;
constexpr std::uint64_t kBitsPerGranule = (kArenaGranuleBytes + sizeof(NextGranule)) * CHAR_BIT + 1;

std::uint32_t GranulesFor(std::uint32_t length) {
  return static_cast<std::uint32_t>(StoredBytes(length) / kArenaGranuleBytes);
}

std::uint64_t StartOfRecords(std::uint32_t granules) {
  return RoundUp(kRecordHeaderBytes + DivideUp(granules, CHAR_BIT) + granules * sizeof(NextGranule),
                 kArenaGranuleBytes);
}

Paging PagingOf(std::uint32_t granules) {
  return {kBlockBytes / kArenaGranuleBytes,
          static_cast<std::uint32_t>(StartOfRecords(granules) % kBlockBytes / kArenaGranuleBytes)};
}

}  // namespace

Spans Slice(const Spans& spans, std::uint64_t offset, std::uint64_t bytes) {
  Spans slice;
  for (const ByteSpan span : spans) {
    if (bytes == 0) break;
    if (offset < span.size()) {
      slice.push_back(span.subspan(offset, std::min(bytes, span.size() - offset)));
      bytes -= slice.back().size();
    }
    offset -= std::min(offset, span.size());
  }
  return slice;
}

void CopyOut(const Spans& from, ByteSpan to) {
  for (const ByteSpan span : from) {
    std::memcpy(to.data(), span.data(), span.size());
    to = to.subspan(span.size());
  }
}

void CopyIn(ByteView from, const Spans& to) {
  const geometry::Scatterer out(geometry::Scatterer::kEndless);
  for (const ByteSpan span : to) {
    out.Scatter(from.first(span.size()), span.data(), {.run_bytes = span.size()}, 0);
    from = from.subspan(span.size());
  }
}

bool BodyMatches(const Spans& body, std::uint32_t length) {
  if (body.size() == 1) return BlocksMatch(body.front(), length, {0, length});
  std::array<std::byte, kBlockBytes> joined{};
  std::array<std::byte, sizeof(Checksum)> sum{};
  for (std::uint64_t at = 0; at < length; at += kBlockBytes) {
    const ByteSpan block = ByteSpan(joined).first(std::min(kBlockBytes, length - at));
    CopyOut(Slice(body, at, block.size()), block);
    CopyOut(Slice(body, length + ChecksumBytes(at), sum.size()), sum);
    if (!ChecksumsMatch(block, sum)) return false;
  }
  return true;
}

std::uint32_t Arena::GranulesIn(std::uint64_t arena_bytes) {
  if (arena_bytes < kFixedBytes) return 0;
  return static_cast<std::uint32_t>(
      std::min<std::uint64_t>((arena_bytes - kFixedBytes) * CHAR_BIT / kBitsPerGranule,
                              std::numeric_limits<NextGranule>::max()));
}

Arena::Arena(ByteSpan memory, std::uint64_t owner)
    : memory_(memory),
      owner_(owner),
      granules_(GranulesIn(memory.size())),
      allocator_(granules_, PagingOf(granules_)) {
  if (granules_ == 0) return;
  const std::uint64_t mark_bytes = DivideUp(granules_, CHAR_BIT);
  marks_ = Marks(memory.subspan(kRecordHeaderBytes, mark_bytes));
  links_ = memory.subspan(kRecordHeaderBytes + mark_bytes, granules_ * sizeof(NextGranule));
  records_ = memory.subspan(StartOfRecords(granules_), granules_ * kArenaGranuleBytes);
}

Status Arena::Label() {
  if (granules_ == 0) return {};
  return CheckLabel(memory_).map([this] { WriteLabel(owner_, memory_); });
}

bool Arena::RecoverUnverified(const Found& found) { return Recover(found, false); }

void Arena::RecoverVerified(const Found& found) {
  *this = Arena(memory_, owner_);
  std::ignore = Recover(found, true);
}

bool Arena::Recover(const Found& found, bool verify) {
  for (auto mark = marks_.Next(0); mark; mark = marks_.Next(*mark + 1)) {
    const auto granule = static_cast<std::uint32_t>(*mark);
    const auto header = *mark < granules_ ? ParseHeader(BytesOf({granule, 1})) : std::nullopt;
    const bool sound = header && header->owner == owner_;
    if (sound && RecoverRecord(*header, granule, found, verify)) continue;
    if (sound && !verify) return false;
    marks_.Clear(*mark);
  }
  return true;
}

std::vector<FragmentId> Arena::RecordsIn(Extent stretch) const {
  std::vector<FragmentId> records;
  const Marks marks = marks_.Before(stretch.end());
  for (auto mark = marks.Next(stretch.first); mark && *mark < stretch.end();
       mark = marks.Next(*mark + 1)) {
    const auto header = ParseHeader(BytesOf({static_cast<std::uint32_t>(*mark), 1}));
    if (header) records.push_back(header->id);
  }
  return records;
}

Generation Arena::NewestGeneration() const {
  Generation newest{};
  for (auto mark = marks_.Next(0); mark && *mark < granules_; mark = marks_.Next(*mark + 1)) {
    const auto header = ParseHeader(BytesOf({static_cast<std::uint32_t>(*mark), 1}));
    if (header) newest = std::max(newest, header->id.generation);
  }
  return newest;
}

std::optional<Slot> Arena::Allocate(std::uint32_t length) {
  const std::uint32_t count = GranulesFor(length);
  if (count > allocator_.free_granules()) return std::nullopt;
  if (const std::optional<Extent> whole = allocator_.Take(count)) {
    WipeHeader(whole->first);
    return Slot{whole->first, length};
  }
  return Occupy(allocator_.TakeScattered(count), length);
}

std::optional<Slot> Arena::AllocateBelow(Slot slot) {
  std::uint32_t end = 0;
  for (const ByteSpan part : Record(slot)) end = std::max(end, ExtentOf(part).end());
  std::vector<Extent> extents = allocator_.TakeLowest(GranulesFor(slot.length), end);
  if (extents.empty()) return std::nullopt;
  return Occupy(std::move(extents), slot.length);
}

Slot Arena::Occupy(std::vector<Extent> extents, std::uint32_t length) {
  const Slot slot{extents.front().first, length};
  WipeHeader(slot.granule);
  if (extents.size() == 1) return slot;
  WriteLinks(extents);
  scattered_.emplace(slot.granule, std::move(extents));
  return slot;
}

Spans Arena::Record(Slot slot) const {
  const auto scattered = scattered_.find(slot.granule);
  if (scattered == scattered_.end()) return {BytesOf({slot.granule, GranulesFor(slot.length)})};
  Spans spans;
  for (const Extent extent : scattered->second) spans.push_back(BytesOf(extent));
  return spans;
}

void Arena::Withdraw(Slot slot) {
  marks_.Clear(slot.granule);
  WipeHeader(slot.granule);
}

// Marks have no checksum, and a body's checksums do not name its fragment. So a header that
// outlived its record would, with one wrong mark, give its name to the next body there. A slot may
// still have one of a record that was never published, or that an earlier release withdrew.
void Arena::WipeHeader(std::uint32_t granule) {
  std::ranges::fill(BytesOf({granule, 1}).first(kRecordHeaderBytes), std::byte{0});
}

void Arena::Free(Slot slot) {
  const auto scattered = scattered_.find(slot.granule);
  if (scattered == scattered_.end()) {
    allocator_.Free({slot.granule, GranulesFor(slot.length)});
    return;
  }
  for (const Extent extent : scattered->second) allocator_.Free(extent);
  scattered_.erase(scattered);
}

void Arena::Free(std::span<const Slot> slots) {
  Extent run;
  for (const Slot slot : slots) {
    if (scattered_.contains(slot.granule)) {
      Free(slot);
      continue;
    }
    if (run.count > 0 && run.end() != slot.granule) allocator_.Free(std::exchange(run, {}));
    if (run.count == 0) run.first = slot.granule;
    run.count += GranulesFor(slot.length);
  }
  if (run.count > 0) allocator_.Free(run);
}

ByteSpan Arena::SetAside(std::uint32_t bytes) {
  return BytesOf(allocator_.TakePages(bytes / kArenaGranuleBytes).value_or(Extent{}));
}

bool Arena::SetAside(ByteSpan part) {
  const std::ptrdiff_t offset = part.data() - records_.data();
  return offset >= 0 && offset + part.size() <= records_.size() &&
         (offset | part.size()) % kArenaGranuleBytes == 0 && allocator_.Claim(ExtentOf(part));
}

Extent Arena::ExtentOf(ByteSpan part) const {
  return {static_cast<std::uint32_t>((part.data() - records_.data()) / kArenaGranuleBytes),
          static_cast<std::uint32_t>(part.size() / kArenaGranuleBytes)};
}

ByteSpan Arena::BytesOf(Extent extent) const {
  return records_.subspan(extent.first * kArenaGranuleBytes, extent.count * kArenaGranuleBytes);
}

void Arena::WriteLinks(const std::vector<Extent>& extents) {
  std::optional<NextGranule> previous;
  for (const Extent extent : extents) {
    for (NextGranule granule = extent.first; granule < extent.end(); ++granule) {
      if (previous)
        std::memcpy(&links_[*previous * sizeof(NextGranule)], &granule, sizeof(NextGranule));
      previous = granule;
    }
  }
}

// Empty if a link leads outside the arena.
std::vector<Extent> Arena::FollowLinks(Slot slot) const {
  std::vector<Extent> extents{{slot.granule, 1}};
  NextGranule granule = slot.granule;
  for (std::uint32_t left = GranulesFor(slot.length) - 1; left > 0; --left) {
    std::memcpy(&granule, &links_[granule * sizeof(NextGranule)], sizeof(NextGranule));
    if (granule >= granules_) return {};
    if (granule != extents.back().end()) extents.push_back({granule, 0});
    ++extents.back().count;
  }
  return extents;
}

// All of them or none.
bool Arena::Claim(const std::vector<Extent>& extents) {
  std::size_t claimed = 0;
  while (claimed < extents.size() && allocator_.Claim(extents[claimed])) ++claimed;
  if (claimed == extents.size()) return true;
  for (const Extent extent : std::span(extents).first(claimed)) allocator_.Free(extent);
  return false;
}

bool Arena::RecoverRecord(const RecordHeader& header, std::uint32_t granule, const Found& found,
                          bool verify) {
  const Slot slot{granule, header.length};
  std::vector<Extent> extents = header.scattered
                                    ? FollowLinks(slot)
                                    : std::vector<Extent>{{granule, GranulesFor(slot.length)}};
  if (extents.empty() || !Claim(extents)) return false;
  if (extents.size() > 1) scattered_.emplace(granule, std::move(extents));
  const bool sound =
      !verify ||
      BodyMatches(Slice(Record(slot), kRecordHeaderBytes, BodyBytes(slot.length)), slot.length);
  if (sound && found(header.id, slot)) return true;
  Free(slot);
  return false;
}

}  // namespace sluice::store
