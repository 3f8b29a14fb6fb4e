#include "store/fragment_table.h"

namespace sluice::store {
namespace {

std::uint64_t ResidentBytes(const Copies& copies) {
  return copies.in_memory() ? StoredBytes(copies.length) : 0;
}
std::uint64_t UnspilledBytes(const Copies& copies) {
  return copies.spilled() ? 0 : ResidentBytes(copies);
}
bool Evictable(const Copies& copies) { return copies.in_memory() && copies.spilled(); }

}  // namespace

Copies FragmentTable::Get(const FragmentId& id) const {
  const auto entry = entries_.find({id.put, id.index});
  return entry == entries_.end() ? Copies{} : entry->second;
}

void FragmentTable::Set(const FragmentId& id, const Copies& copies) {
  const auto entry = entries_.try_emplace({id.put, id.index}).first;
  const Copies before = std::exchange(entry->second, copies);
  on_flash_ = on_flash_ - (before.on_flash() ? 1 : 0) + (copies.on_flash() ? 1 : 0);
  resident_bytes_ = resident_bytes_ - ResidentBytes(before) + ResidentBytes(copies);
  unspilled_bytes_ = unspilled_bytes_ - UnspilledBytes(before) + UnspilledBytes(copies);
  if (Evictable(copies) && !Evictable(before)) evictable_.push_back(entry->first);
  if (!copies.held()) entries_.erase(entry);
}

std::optional<FragmentId> FragmentTable::PopEvictable() {
  while (!evictable_.empty()) {
    const FragmentId id = IdOf(evictable_.back());
    evictable_.pop_back();
    if (evictable_.empty()) evictable_.shrink_to_fit();
    if (Evictable(Get(id))) return id;
  }
  return std::nullopt;
}

std::uint64_t FragmentTable::BucketBytes() const {
  return entries_.bucket_count() * (sizeof(Entries::value_type) + 1);
}

std::uint64_t FragmentTable::HeapBytes() const {
  return sizeof(*this) + BucketBytes() + evictable_.capacity() * sizeof(Key);
}

std::uint64_t FragmentTable::GrowthBytes() const {
  return entries_.size() < entries_.max_load() ? 0 : 2 * BucketBytes();
}

}  // namespace sluice::store
