// Copies of records that are on flash, kept in the arena's free room. Readers that cut across the
// producers' pieces each want part of the same record, at different times.
#pragma once

#include <array>
#include <compare>
#include <list>
#include <map>
#include <optional>

#include "store/arena/arena.h"
#include "store/flash/segment.h"

namespace sluice::store {

// Segment numbers are not reused, so a place never comes to mean other bytes.
struct FlashPlace {
  SegmentNumber segment = 0;
  std::uint16_t granule = 0;
  auto operator<=>(const FlashPlace&) const = default;
};

// Copies that have served as many bytes as they hold go first, then those that were fetched
// furthest ahead, and then the oldest. None is ever published, so a later process sees only free
// room. Pure bookkeeping, and not thread-safe.
class ReadCache {
 public:
  enum class Use : std::uint8_t { kExpected, kBeingRead, kServed };

  explicit ReadCache(Arena& arena) : arena_(arena) {}

  [[nodiscard]] std::uint64_t stored_bytes() const;
  [[nodiscard]] std::uint64_t MaxHeapBytes() const;

  [[nodiscard]] std::optional<Slot> Find(FlashPlace place) const;
  [[nodiscard]] bool CouldHold(std::uint32_t length) const;
  // At the expense of none but copies that have been served.
  [[nodiscard]] bool CouldHoldAhead(std::size_t records, std::uint64_t stored_bytes) const;
  // Room for the caller to fill, at the expense of other copies. The place must not be cached.
  [[nodiscard]] std::optional<Slot> Add(FlashPlace place, std::uint32_t length, Use use);
  void NoteServed(FlashPlace place, std::uint32_t bytes);
  // Gives up copies until the arena can allocate this length, or none is left.
  void MakeRoom(std::uint32_t length);
  // Likewise, for so many bytes of whole pages.
  void MakePagesFree(std::uint32_t bytes);
  void Forget(SegmentNumber segment);

 private:
  struct Entry {
    FlashPlace place;
    Slot slot;
    std::uint32_t unserved_bytes = 0;
    Use use{};
  };
  using Entries = std::list<Entry>;
  struct Queue {
    Entries entries;
    std::uint64_t stored_bytes = 0;
  };

  [[nodiscard]] Queue& QueueOf(Use use) { return queues_[static_cast<std::size_t>(use)]; }
  [[nodiscard]] const Queue& QueueOf(Use use) const {
    return queues_[static_cast<std::size_t>(use)];
  }
  [[nodiscard]] std::size_t MaxEntries() const;
  void RemoveOne();
  void Remove(Entries::iterator entry);

  Arena& arena_;
  std::array<Queue, 3> queues_;
  std::map<FlashPlace, Entries::iterator> by_place_;
};

}  // namespace sluice::store
