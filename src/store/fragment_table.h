// Where each fragment of one generation is.
#pragma once

#include <optional>
#include <vector>

#include <boost/container_hash/hash.hpp>
#include <boost/unordered/unordered_flat_map.hpp>

#include "store/arena/arena.h"
#include "store/flash/read_cache.h"
#include "store/flash/segment.h"
#include "store/store.h"

namespace sluice::store {

// A fragment's copies: in the arena, on flash, or both.
struct Copies {
  static constexpr std::uint32_t kNoGranule = 0xFFFF'FFFF;

  std::uint32_t length = 0;
  std::uint32_t granule = kNoGranule;
  SegmentNumber segment = 0;
  std::uint16_t segment_granule = 0;
  bool unreadable = false;  // The device failed the last read of the copy on flash.
  bool unverified = false;  // The copy in memory is an earlier process's, and has yet to be read.

  [[nodiscard]] bool in_memory() const { return granule != kNoGranule; }
  [[nodiscard]] bool on_flash() const { return segment != 0; }
  [[nodiscard]] bool spilled() const { return on_flash() && !unreadable; }
  [[nodiscard]] bool held() const { return in_memory() || on_flash(); }
  [[nodiscard]] Slot slot() const { return {granule, length}; }
  [[nodiscard]] FlashPlace place() const { return {segment, segment_granule}; }
  [[nodiscard]] std::uint64_t segment_offset() const {
    return segment_granule * kArenaGranuleBytes;
  }
  [[nodiscard]] Copies WithoutMemory() const {
    return {length, kNoGranule, segment, segment_granule, unreadable};
  }
  [[nodiscard]] Copies WithoutFlash() const {
    return {.length = length, .granule = granule, .unverified = unverified};
  }
};

// Pure bookkeeping, at 32 bytes a bucket. Not thread-safe.
class FragmentTable {
 public:
  explicit FragmentTable(Generation generation) : generation_(generation) {}

  [[nodiscard]] Copies Get(const FragmentId& id) const;
  // Copies that are not held() erase the fragment.
  void Set(const FragmentId& id, const Copies& copies);
  // Takes the last fragment that came to have both copies, and still has.
  [[nodiscard]] std::optional<FragmentId> PopEvictable();

  template <class Visitor>
  void ForEach(Visitor visit) const {
    for (const auto& [key, copies] : entries_) visit(IdOf(key), copies);
  }

  // As Store::Walk.
  template <class Visitor>
  Walked ForSome(WalkCursor& cursor, std::size_t most, Visitor visit) const {
    auto entry =
        cursor.next ? entries_.find({cursor.next->put, cursor.next->index}) : entries_.begin();
    if (cursor.next && (entry == entries_.end() || cursor.order != order_))
      return Walked::kLostItsPlace;
    for (; entry != entries_.end() && most > 0; ++entry, --most)
      visit(IdOf(entry->first), entry->second);
    if (entry == entries_.end()) return Walked::kToTheEnd;
    cursor = {IdOf(entry->first), order_};
    return Walked::kPart;
  }
  // Before its entries change places. No other table or order has had that number.
  void NoteNewOrder(std::uint64_t order) { order_ = order; }

  [[nodiscard]] std::size_t size() const { return entries_.size(); }
  [[nodiscard]] bool any_on_flash() const { return on_flash_ > 0; }
  [[nodiscard]] std::uint64_t resident_bytes() const { return resident_bytes_; }
  [[nodiscard]] std::uint64_t unspilled_bytes() const { return unspilled_bytes_; }
  [[nodiscard]] std::uint64_t HeapBytes() const;
  // What one more fragment would allocate.
  [[nodiscard]] std::uint64_t GrowthBytes() const;

 private:
  using Key = std::pair<PutId, std::uint32_t>;
  using Entries = boost::unordered_flat_map<Key, Copies>;

  [[nodiscard]] FragmentId IdOf(const Key& key) const {
    return {generation_, key.first, key.second};
  }
  [[nodiscard]] std::uint64_t BucketBytes() const;

  Generation generation_;
  Entries entries_;
  std::uint64_t order_ = 0;
  std::vector<Key> evictable_;
  std::size_t on_flash_ = 0;
  std::uint64_t resident_bytes_ = 0;
  std::uint64_t unspilled_bytes_ = 0;
};

}  // namespace sluice::store
