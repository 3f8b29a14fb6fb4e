#include "store/fragment_index.h"

#include <algorithm>

#include <boost/sort/spreadsort/integer_sort.hpp>

namespace sluice::store {
namespace {

// Bulk changes let go of the lock this often, in fragments.
constexpr std::size_t kBatch = 1024;

// Nothing if a fresh copy is wanted.
std::optional<Storing> AnswerToDuplicate(const Copies& copies, std::uint32_t length,
                                         bool flash_hung) {
  if (!copies.held()) return std::nullopt;
  if (copies.length != length) return Storing::kOtherLength;
  if (copies.in_memory() || !(copies.unreadable || flash_hung)) return Storing::kHeld;
  return std::nullopt;
}

HeldFragment Described(const FragmentId& id, const Copies& copies) {
  const bool shadowed = copies.in_memory() && copies.unreadable;
  return {id,
          copies.length,
          copies.in_memory(),
          copies.on_flash() && !shadowed,
          copies.unreadable && !shadowed,
          shadowed,
          copies.unverified};
}

template <class Set>
std::vector<Generation> Drain(Set& generations) {
  std::vector<Generation> drained(generations.begin(), generations.end());
  generations.clear();
  return drained;
}

}  // namespace

// Holds the lock, and afterwards wakes the flash tier if the change gave it work.
class FragmentIndex::Change {
 public:
  explicit Change(FragmentIndex& index) : index_(index), lock_(index.mutex_) {}
  Change(const Change&) = delete;
  Change& operator=(const Change&) = delete;
  ~Change() {
    const bool wake = std::exchange(index_.flash_has_work_, false);
    lock_.unlock();
    if (wake && index_.wake_flash_) index_.wake_flash_();
  }

 private:
  FragmentIndex& index_;
  std::unique_lock<PoliteMutex> lock_;
};

RecordPin::~RecordPin() {
  if (index_) index_->Unpin(slot_);
}

FragmentIndex::FragmentIndex(ByteSpan arena, std::uint64_t owner, std::uint64_t least_heap_bytes)
    : owner_(owner),
      arena_(arena, owner),
      own_heap_bytes_(std::max(IndexBytesFor(arena.size()), least_heap_bytes) -
                      cache_.MaxHeapBytes()) {}

Status FragmentIndex::Recover() {
  const std::scoped_lock lock(mutex_);
  const auto take = [this](bool unverified, const FragmentId& id, Slot slot) {
    if (Get(id).held()) return false;
    Set(id, {}, {.length = slot.length, .granule = slot.granule, .unverified = unverified});
    return true;
  };
  return arena_.Label().map([&] {
    if (arena_.RecoverUnverified(std::bind_front(take, true))) return;
    tables_.clear();
    heap_bytes_ = 0;
    arena_.RecoverVerified(std::bind_front(take, false));
  });
}

void FragmentIndex::Verify(Extent stretch, Which which) {
  std::unique_lock lock(mutex_);
  for (const FragmentId& id : arena_.RecordsIn(stretch)) Verify(id, lock, which);
}

void FragmentIndex::Verify(const FragmentId& id, std::unique_lock<PoliteMutex>& lock, Which which) {
  const Copies found = Get(id);
  if (which == Which::kAll ? !found.in_memory() : !found.unverified) return;
  RecordPin pin = PinSlot(found.slot());
  lock.unlock();
  const bool sound = BodyMatches(pin.Body(), found.length);
  lock.lock();
  if (const Copies before = Get(id); before.granule == found.granule) {
    Copies after = sound ? before : before.WithoutMemory();
    after.unverified = false;
    Set(id, before, after);
    if (!sound) damaged_.insert(id.generation);
  }
  pin.index_.reset();
  ReleasePin(found.slot());
}

FragmentIndex::Reservation FragmentIndex::Reserve(const FragmentId& id, std::uint32_t length) {
  std::unique_lock cache_bytes(cache_bytes_mutex_, std::defer_lock);
  std::unique_lock lock(mutex_);
  Verify(id, lock);
  for (bool grew = true; grew && arena_.free_bytes() < StoredBytes(length); lock.lock()) {
    lock.unlock();
    grew = grow_();
  }
  if (cache_.stored_bytes() > 0 && arena_.free_bytes() < StoredBytes(length)) {
    lock.unlock();
    cache_bytes.lock();
    lock.lock();
  }
  if (const auto answer = AnswerToDuplicate(Get(id), length, flash_hung_)) return {*answer};
  cache_.MakeRoom(length);
  const std::optional<Slot> slot = arena_.Allocate(length);
  if (!slot) return {Refuse()};
  pinned_[slot->granule].retired = true;
  return {Storing::kReserved, PinSlot(*slot)};
}

Storing FragmentIndex::Commit(const FragmentId& id, RecordPin room) {
  if (!BodyMatches(room.Body(), room.slot_.length)) return Storing::kDamaged;
  return Publish(id, std::move(room));
}

Storing FragmentIndex::Commit(const FragmentId& id, RecordPin room, ByteView body) {
  const std::uint32_t length = room.slot_.length;
  if (!BlocksMatch(body, length, {0, length})) return Storing::kDamaged;
  CopyIn(body, room.Body());
  return Publish(id, std::move(room));
}

Storing FragmentIndex::Publish(const FragmentId& id, RecordPin room) {
  const Slot slot = room.slot_;
  WriteHeader({owner_, id, slot.length, room.scattered()}, room.record_.front());

  const Change change(*this);
  const Copies before = Get(id);
  if (const auto answer = AnswerToDuplicate(before, slot.length, flash_hung_)) return *answer;
  if (!before.held() && !IndexHasRoom(id.generation)) return Refuse();
  arena_.Publish(slot);
  pinned_.erase(slot.granule);
  room.index_.reset();
  Copies after = before;
  after.length = slot.length;
  after.granule = slot.granule;
  Set(id, before, after);
  written_.insert(id.generation);
  return Storing::kHeld;
}

FragmentIndex::Found FragmentIndex::Find(const FragmentId& id) {
  std::unique_lock lock(mutex_);
  Verify(id, lock);
  const Copies copies = Get(id);
  if (!copies.in_memory()) return {copies, std::nullopt};
  return {copies, PinSlot(copies.slot())};
}

bool FragmentIndex::ProvablyAbsent(const FragmentId& id) const {
  const std::scoped_lock lock(mutex_);
  return !Get(id).held() && id.generation > std::max(unread_through_, unseen_through_);
}

void FragmentIndex::SetUnseenThrough(std::optional<Generation> newest) {
  const std::scoped_lock lock(mutex_);
  unseen_through_ = newest;
}

bool FragmentIndex::Scanning(Generation generation) const {
  const std::scoped_lock lock(mutex_);
  return scan_progressing_ && unread_through_ >= generation;
}

void FragmentIndex::DiscardFromMemory(const FragmentId& id, const RecordPin& copy) {
  const Change change(*this);
  const Copies copies = Get(id);
  if (copies.granule != copy.slot_.granule) return;
  memory_was_damaged_ = true;
  Set(id, copies, copies.WithoutMemory());
  damaged_.insert(id.generation);
}

void FragmentIndex::DiscardFromFlash(const FragmentId& id, SegmentNumber segment) {
  const Change change(*this);
  const Copies copies = Get(id);
  if (copies.segment != segment) return;
  Set(id, copies, copies.WithoutFlash());
  damaged_.insert(id.generation);
}

void FragmentIndex::NoteFlashRead(const FragmentId& id, SegmentNumber segment, bool succeeded) {
  const Change change(*this);
  const Copies before = Get(id);
  if (before.segment != segment) return;
  Copies after = before;
  after.unreadable = !succeeded;
  Set(id, before, after);
  (succeeded ? spilled_ : damaged_).insert(id.generation);
}

void FragmentIndex::SetFlashHung(bool hung) {
  const std::scoped_lock lock(mutex_);
  flash_hung_ = hung;
}

bool FragmentIndex::CouldCache(std::uint32_t length) const {
  const std::scoped_lock lock(mutex_);
  return cache_.CouldHold(length);
}

bool FragmentIndex::CouldCacheAhead(std::size_t records, std::uint64_t stored_bytes) const {
  const std::scoped_lock lock(mutex_);
  return cache_.CouldHoldAhead(records, stored_bytes);
}

bool FragmentIndex::Cached(const Copies& copies) const {
  const std::scoped_lock lock(mutex_);
  return cache_.Find(copies.place()).has_value();
}

void FragmentIndex::Cache(const Copies& copies, ByteView body, ReadCache::Use use) {
  const std::scoped_lock cache_bytes(cache_bytes_mutex_);
  std::unique_lock lock(mutex_);
  const std::optional<Slot> slot = cache_.Add(copies.place(), copies.length, use);
  if (!slot) return;
  const Spans record = arena_.Record(*slot);
  lock.unlock();
  CopyIn(body, Slice(record, kRecordHeaderBytes, body.size()));
}

bool FragmentIndex::LookAtCached(const Copies& copies,
                                 const std::function<bool(const Spans&)>& look) {
  const std::shared_lock cache_bytes(cache_bytes_mutex_);
  std::unique_lock lock(mutex_);
  const std::optional<Slot> slot = cache_.Find(copies.place());
  if (!slot) return false;
  const Spans record = arena_.Record(*slot);
  lock.unlock();
  return look(Slice(record, kRecordHeaderBytes, BodyBytes(copies.length)));
}

void FragmentIndex::NoteServed(const Copies& copies, std::uint32_t bytes) {
  const std::scoped_lock lock(mutex_);
  cache_.NoteServed(copies.place(), bytes);
}

void FragmentIndex::Uncache(SegmentNumber segment) {
  const std::scoped_lock cache_bytes(cache_bytes_mutex_);
  const std::scoped_lock lock(mutex_);
  cache_.Forget(segment);
}

std::vector<Generation> FragmentIndex::Generations() const {
  const std::scoped_lock lock(mutex_);
  std::vector<Generation> generations;
  generations.reserve(tables_.size());
  for (const auto& [generation, table] : tables_) generations.push_back(generation);
  return generations;
}

Walked FragmentIndex::Walk(Generation generation, WalkCursor& cursor, std::size_t most,
                           const FragmentVisitor& visit) const {
  const std::scoped_lock lock(mutex_);
  const auto table = tables_.find(generation);
  if (table == tables_.end()) return cursor.next ? Walked::kLostItsPlace : Walked::kToTheEnd;
  return table->second.ForSome(cursor, most, [&](const FragmentId& id, const Copies& copies) {
    visit(Described(id, copies));
  });
}

std::optional<HeldFragment> FragmentIndex::Describe(const FragmentId& id) const {
  const std::scoped_lock lock(mutex_);
  const Copies copies = Get(id);
  return copies.held() ? std::optional(Described(id, copies)) : std::nullopt;
}

std::size_t FragmentIndex::Count(Generation generation) const {
  const std::scoped_lock lock(mutex_);
  const auto table = tables_.find(generation);
  return table == tables_.end() ? 0 : table->second.size();
}

std::vector<HeldFragment> FragmentIndex::Inventory(Generation generation) const {
  std::vector<HeldFragment> held;
  held.reserve(Count(generation));
  WalkCursor start;
  Walk(generation, start, std::numeric_limits<std::size_t>::max(),
       [&](const HeldFragment& fragment) { held.push_back(fragment); });
  return held;
}

bool FragmentIndex::Holds(Generation generation) const {
  const std::scoped_lock lock(mutex_);
  return tables_.contains(generation);
}

bool FragmentIndex::AnyOnFlash(Generation generation) const {
  const std::scoped_lock lock(mutex_);
  const auto table = tables_.find(generation);
  return table != tables_.end() && table->second.any_on_flash();
}

StoreNews FragmentIndex::TakeNews() {
  const std::scoped_lock lock(mutex_);
  const bool refused = std::exchange(reported_refusals_, refusals_) != refusals_;
  StoreNews news{Drain(written_), Drain(spilled_), Drain(damaged_), refused};
  news.unread_through = unread_through_;
  news.splintered_bytes = arena_.splintered_bytes();
  return news;
}

void FragmentIndex::Drop(Generation generation) {
  decltype(tables_)::node_type table;
  {
    const std::scoped_lock lock(mutex_);
    table = tables_.extract(generation);
    if (table.empty()) return;
    heap_bytes_ -= table.mapped().HeapBytes();
  }
  std::vector<Copies> dropped;
  dropped.reserve(table.mapped().size());
  table.mapped().ForEach([&](const FragmentId&, const Copies& one) { dropped.push_back(one); });
  boost::sort::spreadsort::integer_sort(
      dropped.begin(), dropped.end(),
      [](const Copies& copies, unsigned shift) { return copies.granule >> shift; },
      [](const Copies& a, const Copies& b) { return a.granule < b.granule; });
  std::vector<Slot> unused;
  for (std::size_t next = 0; next < dropped.size(); mutex_.LetOthersIn()) {
    const Change change(*this);
    for (const std::size_t end = std::min(next + kBatch, dropped.size()); next < end; ++next) {
      const Copies& copies = dropped[next];
      if (copies.in_memory() && Withdraw(copies.slot())) unused.push_back(copies.slot());
      if (copies.on_flash()) ReleaseSegment(copies.segment, StoredBytes(copies.length));
    }
    arena_.Free(unused);
    unused.clear();
  }
}

void FragmentIndex::Drop(const FragmentId& id) {
  const Change change(*this);
  if (const Copies copies = Get(id); copies.held()) Set(id, copies, {});
}

void FragmentIndex::SetSpillOrder(std::vector<Generation> generations) {
  GenerationSet members(generations.begin(), generations.end());
  const Change change(*this);
  if (generations == spill_order_) return;
  spill_order_ = std::move(generations);
  spilling_ = std::move(members);
  flash_has_work_ = true;
}

void FragmentIndex::Trim(Generation generation, std::uint64_t resident_bytes) {
  for (;; mutex_.LetOthersIn()) {
    const Change change(*this);
    for (std::size_t evicted = 0; evicted < kBatch; ++evicted) {
      const std::optional<FragmentId> id = PopEvictable(generation, resident_bytes);
      if (!id) return;
      const Copies copies = Get(*id);
      Check(copies.on_flash(), "memory is given up only for a copy on flash");
      Set(*id, copies, copies.WithoutMemory());
    }
  }
}

void FragmentIndex::Trim(const FragmentId& id) {
  const Change change(*this);
  const Copies copies = Get(id);
  if (copies.in_memory() && copies.on_flash()) Set(id, copies, copies.WithoutMemory());
}

std::optional<FragmentId> FragmentIndex::TakeNextToTrim(Generation generation,
                                                        std::uint64_t resident_bytes) {
  const std::scoped_lock lock(mutex_);
  return PopEvictable(generation, resident_bytes);
}

std::optional<FragmentId> FragmentIndex::PopEvictable(Generation generation,
                                                      std::uint64_t resident_bytes) {
  const auto found = tables_.find(generation);
  if (found == tables_.end() || found->second.resident_bytes() <= resident_bytes) return {};
  FragmentTable& table = found->second;
  heap_bytes_ -= table.HeapBytes();
  const std::optional<FragmentId> id = table.PopEvictable();
  heap_bytes_ += table.HeapBytes();
  return id;
}

ByteSpan FragmentIndex::SetAside(std::uint32_t bytes) {
  const std::scoped_lock cache_bytes(cache_bytes_mutex_);
  const std::scoped_lock lock(mutex_);
  cache_.MakePagesFree(bytes);
  const ByteSpan part = arena_.SetAside(bytes);
  aside_bytes_ += part.size();
  return part;
}

bool FragmentIndex::SetAside(ByteSpan part) {
  const std::scoped_lock lock(mutex_);
  if (!arena_.SetAside(part)) return false;
  aside_bytes_ += part.size();
  return true;
}

void FragmentIndex::PutBack(ByteSpan part) {
  const std::scoped_lock lock(mutex_);
  arena_.PutBack(part);
  aside_bytes_ -= part.size();
}

// The highest records go into the lowest holes.
bool FragmentIndex::GatherFreePages() {
  constexpr std::uint32_t kStretchGranules = 1024;
  constexpr std::uint64_t kWorkBytes = 2 * kMiB;  // A look at a stretch or a record counts 1 KiB.
  std::unique_lock lock(mutex_);
  if (gathered_from_ == 0) gathered_from_ = arena_.capacity_bytes() / kArenaGranuleBytes;
  for (std::uint64_t work = 0; work < kWorkBytes && gathered_from_ > 0; work += kKiB) {
    const std::uint32_t count = std::min(gathered_from_, kStretchGranules);
    gathered_from_ -= count;
    for (const FragmentId& id : arena_.RecordsIn({gathered_from_, count})) {
      work += kKiB + MoveDown(id, lock);
    }
  }
  return gathered_from_ > 0;
}

// The copy is published before the original is withdrawn. If the process is killed between the two,
// the next one keeps either.
std::uint64_t FragmentIndex::MoveDown(const FragmentId& id, std::unique_lock<PoliteMutex>& lock) {
  const Copies found = Get(id);
  // One that is in use would take its room twice for as long as that lasts.
  if (!found.in_memory() || found.unverified || pinned_.contains(found.granule)) return 0;
  const std::optional<Slot> slot = arena_.AllocateBelow(found.slot());
  if (!slot) return 0;
  const Spans record = arena_.Record(*slot);
  RecordPin original = PinSlot(found.slot());
  lock.unlock();
  std::uint64_t copied = 0;
  for (const ByteSpan part : original.Body()) {
    CopyIn(part, Slice(record, kRecordHeaderBytes + copied, part.size()));
    copied += part.size();
  }
  const bool sound = BodyMatches(Slice(record, kRecordHeaderBytes, copied), found.length);
  lock.lock();
  const Copies before = Get(id);
  const bool moves = sound && before.granule == found.granule;
  if (moves) {
    WriteHeader({owner_, id, found.length, record.size() > 1}, record.front());
    arena_.Publish(*slot);
    Copies after = before;
    after.granule = slot->granule;
    Set(id, before, after);
  } else {
    arena_.Free(*slot);
  }
  original.index_.reset();
  ReleasePin(found.slot());
  if (!sound) {
    memory_was_damaged_ = true;
    Verify(id, lock, Which::kAll);
  }
  return copied;
}

void FragmentIndex::AllowHeap(std::uint64_t bytes) {
  const std::scoped_lock lock(mutex_);
  max_heap_bytes_ = own_heap_bytes_ + bytes;
}

NodeUsage FragmentIndex::MemoryUsage() const {
  const std::scoped_lock lock(mutex_);
  return {.memory_used = arena_.used_bytes() - cache_.stored_bytes() - aside_bytes_,
          .memory_capacity = arena_.capacity_bytes() - aside_bytes_};
}

std::uint64_t FragmentIndex::refusals() const {
  const std::scoped_lock lock(mutex_);
  return refusals_;
}

FragmentIndex::SpillWork FragmentIndex::NextToSpill(std::uint64_t enough) const {
  const std::scoped_lock lock(mutex_);
  SpillWork work;
  for (const Generation generation : spill_order_) {
    const auto table = tables_.find(generation);
    if (table == tables_.end() || table->second.unspilled_bytes() == 0) continue;
    if (std::ranges::count(work.generations, generation) > 0) continue;
    work.generations.push_back(generation);
    work.bytes += table->second.unspilled_bytes();
    if (work.bytes >= enough) break;
  }
  return work;
}

std::optional<Generation> FragmentIndex::NextOnFlash(std::optional<Generation> after) const {
  const std::scoped_lock lock(mutex_);
  const auto next =
      std::find_if(after ? tables_.upper_bound(*after) : tables_.begin(), tables_.end(),
                   [](const auto& table) { return table.second.any_on_flash(); });
  return next != tables_.end() ? std::optional(next->first) : std::nullopt;
}

void FragmentIndex::AddSegment(SegmentNumber segment, std::span<const SegmentRecord> records,
                               Origin origin) {
  const Change change(*this);
  live_bytes_.try_emplace(segment, kHold);
  for (const SegmentRecord& record : records) {
    const Copies before = Get(record.id);
    const bool wanted = before.held() ? !before.spilled() && before.segment != segment &&
                                            before.length == record.length
                                      : origin != Origin::kSpilled;
    if (!wanted) continue;
    PlaceOnFlash(before, segment, record);
    spilled_.insert(record.id.generation);
    if (!before.held()) written_.insert(record.id.generation);
  }
  if (origin != Origin::kPartlyRead) ReleaseSegment(segment, kHold);
}

void FragmentIndex::AddRewrite(SegmentNumber segment, std::span<const SegmentRecord> records,
                               SegmentNumber earlier) {
  const Change change(*this);
  live_bytes_.emplace(segment, kHold);
  for (const SegmentRecord& record : records) {
    const Copies before = Get(record.id);
    if (before.segment == earlier) PlaceOnFlash(before, segment, record);
  }
  ReleaseSegment(segment, kHold);
}

void FragmentIndex::PlaceOnFlash(const Copies& before, SegmentNumber segment,
                                 const SegmentRecord& record) {
  if (before.unreadable) spilled_.insert(record.id.generation);
  live_bytes_.at(segment) += StoredBytes(record.length);
  Set(record.id, before,
      {record.length, before.granule, segment,
       static_cast<std::uint16_t>(record.offset / kArenaGranuleBytes), false, before.unverified});
}

bool FragmentIndex::HoldSegment(SegmentNumber segment) {
  const std::scoped_lock lock(mutex_);
  const auto live = live_bytes_.find(segment);
  if (live != live_bytes_.end()) live->second += kHold;
  return live != live_bytes_.end();
}

std::map<SegmentNumber, std::uint32_t> FragmentIndex::TakeThinnedSegments() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(thinned_segments_, {});
}

std::vector<SegmentNumber> FragmentIndex::TakeDeadSegments() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(dead_segments_, {});
}

void FragmentIndex::SetUnreadThrough(std::optional<Generation> newest, bool progressing) {
  const std::scoped_lock lock(mutex_);
  unread_through_ = newest;
  scan_progressing_ = progressing;
}

void FragmentIndex::ExpectUnread(Generation newest) {
  const std::scoped_lock lock(mutex_);
  unread_through_ = std::max(unread_through_, std::optional(newest));
}

void FragmentIndex::Unpin(Slot slot) {
  const std::scoped_lock lock(mutex_);
  ReleasePin(slot);
}

void FragmentIndex::ReleasePin(Slot slot) {
  const auto pinned = pinned_.find(slot.granule);
  if (--pinned->second.pins > 0) return;
  if (pinned->second.retired) arena_.Free(slot);
  pinned_.erase(pinned);
}

Copies FragmentIndex::Get(const FragmentId& id) const {
  const auto table = tables_.find(id.generation);
  return table == tables_.end() ? Copies{} : table->second.Get(id);
}

void FragmentIndex::Set(const FragmentId& id, const Copies& before, const Copies& after) {
  if (before.in_memory() && before.granule != after.granule && Withdraw(before.slot())) {
    arena_.Free(before.slot());
  }
  if (before.on_flash() && before.segment != after.segment) {
    ReleaseSegment(before.segment, StoredBytes(before.length));
  }
  if (after.in_memory() && !after.spilled() && spilling_.contains(id.generation)) {
    flash_has_work_ = true;
  }

  const auto [entry, created] = tables_.try_emplace(id.generation, id.generation);
  FragmentTable& table = entry->second;
  if (!created) heap_bytes_ -= table.HeapBytes();
  if (created || (!before.held() && table.GrowthBytes() > 0)) table.NoteNewOrder(++orders_);
  table.Set(id, after);
  if (table.size() == 0) {
    tables_.erase(entry);
  } else {
    heap_bytes_ += table.HeapBytes();
  }
}

bool FragmentIndex::IndexHasRoom(Generation generation) const {
  const auto table = tables_.find(generation);
  if (table == tables_.end()) return heap_bytes_ < max_heap_bytes_;
  const std::uint64_t growth = table->second.GrowthBytes();
  return growth == 0 || heap_bytes_ + growth <= max_heap_bytes_;
}

RecordPin FragmentIndex::PinSlot(Slot slot) {
  ++pinned_[slot.granule].pins;
  return {shared_from_this(), slot, arena_.Record(slot)};
}

// The mark goes before the memory can be reused, so recovery never meets a half-written record.
bool FragmentIndex::Withdraw(Slot slot) {
  arena_.Withdraw(slot);
  const auto pinned = pinned_.find(slot.granule);
  if (pinned == pinned_.end()) return true;
  pinned->second.retired = true;
  return false;
}

void FragmentIndex::ReleaseSegment(SegmentNumber segment, std::uint32_t bytes) {
  const auto live = live_bytes_.find(segment);
  live->second -= bytes;
  flash_has_work_ |= thinned_segments_.insert_or_assign(segment, live->second).second;
  if (live->second > 0) return;
  live_bytes_.erase(live);
  dead_segments_.push_back(segment);
  flash_has_work_ = true;
}

Storing FragmentIndex::Refuse() {
  ++refusals_;
  return Storing::kFull;
}

}  // namespace sluice::store
