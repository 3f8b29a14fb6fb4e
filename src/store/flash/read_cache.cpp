#include "store/flash/read_cache.h"

#include <algorithm>

namespace sluice::store {
namespace {

// Enough entries to fill the arena with records of half the usual size.
constexpr std::uint64_t kArenaBytesPerEntry = 128 * kKiB;
constexpr std::uint64_t kHeapBytesPerEntry = 112;

}  // namespace

std::uint64_t ReadCache::MaxHeapBytes() const { return MaxEntries() * kHeapBytesPerEntry; }

std::optional<Slot> ReadCache::Find(FlashPlace place) const {
  const auto found = by_place_.find(place);
  if (found == by_place_.end()) return std::nullopt;
  return found->second->slot;
}

bool ReadCache::CouldHold(std::uint32_t length) const {
  return StoredBytes(length) <= arena_.free_bytes() + stored_bytes_;
}

std::optional<Slot> ReadCache::Add(FlashPlace place, std::uint32_t length) {
  if (!CouldHold(length)) return std::nullopt;
  if (queue_.size() == MaxEntries()) Remove(queue_.begin());
  MakeRoom(length);
  const Slot slot = arena_.Allocate(length).value();
  const bool added =
      by_place_.emplace(place, queue_.insert(queue_.end(), {place, slot, length})).second;
  Check(added, "a record is cached once");
  stored_bytes_ += StoredBytes(length);
  return slot;
}

void ReadCache::NoteServed(FlashPlace place, std::uint32_t bytes) {
  const auto found = by_place_.find(place);
  if (found == by_place_.end()) return;
  const Entries::iterator entry = found->second;
  entry->unserved_bytes -= std::min(bytes, entry->unserved_bytes);
  if (entry->unserved_bytes == 0) queue_.splice(queue_.begin(), queue_, entry);
}

void ReadCache::MakeRoom(std::uint32_t length) {
  while (!queue_.empty() && arena_.free_bytes() < StoredBytes(length)) Remove(queue_.begin());
}

void ReadCache::Forget(SegmentNumber segment) {
  auto next = by_place_.lower_bound({segment, 0});
  while (next != by_place_.end() && next->first.segment == segment) Remove((next++)->second);
}

std::size_t ReadCache::MaxEntries() const {
  return DivideUp(arena_.capacity_bytes(), kArenaBytesPerEntry);
}

void ReadCache::Remove(Entries::iterator entry) {
  arena_.Free(entry->slot);
  stored_bytes_ -= StoredBytes(entry->slot.length);
  by_place_.erase(entry->place);
  queue_.erase(entry);
}

}  // namespace sluice::store
