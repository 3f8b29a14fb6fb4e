#include "store/flash/read_cache.h"

#include <algorithm>

namespace sluice::store {
namespace {

// Enough entries to fill the arena with records of half the usual size.
constexpr std::uint64_t kArenaBytesPerEntry = 128 * kKiB;
constexpr std::uint64_t kHeapBytesPerEntry = 112;

}  // namespace

std::uint64_t ReadCache::MaxHeapBytes() const { return MaxEntries() * kHeapBytesPerEntry; }

std::uint64_t ReadCache::stored_bytes() const {
  std::uint64_t bytes = 0;
  for (const Queue& queue : queues_) bytes += queue.stored_bytes;
  return bytes;
}

std::optional<Slot> ReadCache::Find(FlashPlace place) const {
  const auto found = by_place_.find(place);
  if (found == by_place_.end()) return std::nullopt;
  return found->second->slot;
}

bool ReadCache::CouldHold(std::uint32_t length) const {
  return StoredBytes(length) <= arena_.free_bytes() + stored_bytes();
}

bool ReadCache::CouldHoldAhead(std::size_t records, std::uint64_t stored_bytes) const {
  const Queue& served = QueueOf(Use::kServed);
  return stored_bytes <= arena_.free_bytes() + served.stored_bytes &&
         by_place_.size() + records <= MaxEntries() + served.entries.size();
}

std::optional<Slot> ReadCache::Add(FlashPlace place, std::uint32_t length, Use use) {
  if (!CouldHold(length)) return std::nullopt;
  if (by_place_.size() == MaxEntries()) RemoveOne();
  MakeRoom(length);
  const Slot slot = arena_.Allocate(length).value();
  Queue& queue = QueueOf(use);
  const auto entry = queue.entries.insert(queue.entries.end(), {place, slot, length, use});
  Check(by_place_.emplace(place, entry).second, "a record is cached once");
  queue.stored_bytes += StoredBytes(length);
  return slot;
}

void ReadCache::NoteServed(FlashPlace place, std::uint32_t bytes) {
  const auto found = by_place_.find(place);
  if (found == by_place_.end()) return;
  const Entries::iterator entry = found->second;
  entry->unserved_bytes -= std::min(bytes, entry->unserved_bytes);
  const Use use = entry->unserved_bytes == 0 ? Use::kServed : Use::kBeingRead;
  if (use == entry->use) return;
  Queue& from = QueueOf(std::exchange(entry->use, use));
  Queue& to = QueueOf(use);
  from.stored_bytes -= StoredBytes(entry->slot.length);
  to.stored_bytes += StoredBytes(entry->slot.length);
  to.entries.splice(to.entries.end(), from.entries, entry);
}

void ReadCache::MakeRoom(std::uint32_t length) {
  while (!by_place_.empty() && arena_.free_bytes() < StoredBytes(length)) RemoveOne();
}

void ReadCache::MakePagesFree(std::uint32_t bytes) {
  while (!by_place_.empty() && arena_.free_bytes() - arena_.splintered_bytes() < bytes) RemoveOne();
}

void ReadCache::Forget(SegmentNumber segment) {
  auto next = by_place_.lower_bound({segment, 0});
  while (next != by_place_.end() && next->first.segment == segment) Remove((next++)->second);
}

std::size_t ReadCache::MaxEntries() const {
  return DivideUp(arena_.capacity_bytes(), kArenaBytesPerEntry);
}

void ReadCache::RemoveOne() {
  if (Entries& served = QueueOf(Use::kServed).entries; !served.empty()) {
    Remove(served.begin());
  } else if (Entries& expected = QueueOf(Use::kExpected).entries; !expected.empty()) {
    Remove(std::prev(expected.end()));
  } else {
    Remove(QueueOf(Use::kBeingRead).entries.begin());
  }
}

void ReadCache::Remove(Entries::iterator entry) {
  Queue& queue = QueueOf(entry->use);
  arena_.Free(entry->slot);
  queue.stored_bytes -= StoredBytes(entry->slot.length);
  by_place_.erase(entry->place);
  queue.entries.erase(entry);
}

}  // namespace sluice::store
