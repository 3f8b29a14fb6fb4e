// Records in memory that outlives the process. See docs/formats.md.
#pragma once

#include <functional>
#include <optional>
#include <vector>

#include <boost/container/small_vector.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "base/extent_allocator.h"
#include "store/record.h"

namespace sluice::store {

// Bytes that belong together, in order, in one place or several.
using Spans = boost::container::small_vector<ByteSpan, 2>;

[[nodiscard]] Spans Slice(const Spans& spans, std::uint64_t offset, std::uint64_t bytes);
void CopyOut(const Spans& from, ByteSpan to);
// Writes past the cache, which no arena fits.
void CopyIn(ByteView from, const Spans& to);
// Whether the body of a record of `length` bytes agrees with its own checksums.
[[nodiscard]] bool BodyMatches(const Spans& body, std::uint32_t length);

// Where a record is: its first granule, and its fragment's length.
struct Slot {
  std::uint32_t granule = 0;
  std::uint32_t length = 0;
};

// A record is allocated, written, published, withdrawn and freed, in that order. A later process
// finds exactly the published ones, wherever this one was killed. Not thread-safe.
class Arena {
 public:
  // Returns whether to keep the record.
  using Found = std::function<bool(const FragmentId&, Slot)>;

  [[nodiscard]] static std::uint32_t GranulesIn(std::uint64_t arena_bytes);

  Arena(ByteSpan memory, std::uint64_t owner);

  // Comes first. It fails on a later release's format.
  [[nodiscard]] Status Label();
  // Offers each published record whose header is sound, and erases the rest. False, and unfinished,
  // if two claim one name or one place: only their bodies can tell which is right.
  [[nodiscard]] bool RecoverUnverified(const Found& found);
  // Starts afresh, and offers only the records that verify whole.
  void RecoverVerified(const Found& found);
  // The published records that start there.
  [[nodiscard]] std::vector<FragmentId> RecordsIn(Extent stretch) const;

  // Of the published records, or 0. It writes nothing, so it may look at another process's arena.
  [[nodiscard]] Generation NewestGeneration() const;

  [[nodiscard]] std::uint64_t capacity_bytes() const { return records_.size(); }
  [[nodiscard]] std::uint64_t free_bytes() const {
    return allocator_.free_granules() * kArenaGranuleBytes;
  }
  // The part of that which cannot be given to the system, since it shares its pages with records.
  [[nodiscard]] std::uint64_t splintered_bytes() const {
    return free_bytes() - allocator_.free_in_pages() * kArenaGranuleBytes;
  }
  [[nodiscard]] std::uint64_t used_bytes() const { return capacity_bytes() - free_bytes(); }

  // Takes exactly StoredBytes(length), and fails only if fewer are free.
  [[nodiscard]] std::optional<Slot> Allocate(std::uint32_t length);
  // Room for a copy of the record, as low as there is any. None unless it would end sooner.
  [[nodiscard]] std::optional<Slot> AllocateBelow(Slot slot);
  // All of the record, header first.
  [[nodiscard]] Spans Record(Slot slot) const;
  void Publish(Slot slot) { marks_.Set(slot.granule); }
  // Its body stays readable until it is freed.
  void Withdraw(Slot slot);
  // Touches only the heap, so it is safe after the memory is unmapped.
  void Free(Slot slot);
  // Neighbours that come in the order of their addresses are freed as one.
  void Free(std::span<const Slot> slots);

  // These take what is free, for no record: whole pages of up to so many bytes, which may be none,
  // or just this part.
  [[nodiscard]] ByteSpan SetAside(std::uint32_t bytes);
  [[nodiscard]] bool SetAside(ByteSpan part);
  void PutBack(ByteSpan part) { allocator_.Free(ExtentOf(part)); }

 private:
  [[nodiscard]] Extent ExtentOf(ByteSpan part) const;
  [[nodiscard]] ByteSpan BytesOf(Extent extent) const;
  [[nodiscard]] Slot Occupy(std::vector<Extent> extents, std::uint32_t length);
  void WipeHeader(std::uint32_t granule);
  void WriteLinks(const std::vector<Extent>& extents);
  [[nodiscard]] std::vector<Extent> FollowLinks(Slot slot) const;
  [[nodiscard]] bool Claim(const std::vector<Extent>& extents);
  [[nodiscard]] bool Recover(const Found& found, bool verify);
  [[nodiscard]] bool RecoverRecord(const RecordHeader& header, std::uint32_t granule,
                                   const Found& found, bool verify);

  ByteSpan memory_;
  std::uint64_t owner_;
  std::uint32_t granules_;
  Marks marks_{{}};
  ByteSpan links_;
  ByteSpan records_;
  ExtentAllocator allocator_;
  boost::unordered_flat_map<std::uint32_t, std::vector<Extent>> scattered_;  // By first granule.
};

}  // namespace sluice::store
