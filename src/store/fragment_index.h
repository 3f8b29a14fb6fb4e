// What the store holds and where, and who is using it.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <memory>
#include <mutex>
#include <shared_mutex>
#include <span>
#include <vector>

#include <boost/container/flat_set.hpp>

#include "store/fragment_table.h"
#include "store/polite_mutex.h"
#include "store/store.h"

namespace sluice::store {

class FragmentIndex;

// Keeps a record's memory from being reused, whatever is dropped or trimmed. It may outlive the
// store, but its bytes may not be used then.
class RecordPin {
 public:
  RecordPin(RecordPin&&) noexcept = default;
  RecordPin& operator=(RecordPin&&) = delete;
  ~RecordPin();

  [[nodiscard]] Spans Body() const { return Body(0, BodyBytes(slot_.length)); }
  [[nodiscard]] Spans Body(std::uint64_t offset, std::uint64_t bytes) const {
    return Slice(record_, kRecordHeaderBytes + offset, bytes);
  }
  [[nodiscard]] bool scattered() const { return record_.size() > 1; }

 private:
  friend class FragmentIndex;
  RecordPin(std::shared_ptr<FragmentIndex> index, Slot slot, Spans record)
      : index_(std::move(index)), slot_(slot), record_(std::move(record)) {}

  std::shared_ptr<FragmentIndex> index_;
  Slot slot_;
  Spans record_;
};

enum class Storing : std::uint8_t {
  kHeld,         // A complete copy is held.
  kReserved,     // Fill the room's body, then Commit it. Destroying it gives the room back.
  kFull,         // The arena or the index has no room.
  kOtherLength,  // A fragment of this name and another length is held.
  kDamaged,      // The body does not match its checksums, so it was not kept.
};

// Thread-safe. Its lock is never held over payload or I/O.
class FragmentIndex : public std::enable_shared_from_this<FragmentIndex> {
 public:
  enum class Which : bool { kUnverified, kAll };

  struct Found {
    Copies copies;
    std::optional<RecordPin> pin;  // Set if there is a copy in memory.
  };
  struct Reservation {
    Storing state = Storing::kFull;
    std::optional<RecordPin> room{};
  };

  FragmentIndex(ByteSpan arena, std::uint64_t owner, std::uint64_t least_heap_bytes);

  // These three come before any other call. `wake` is called, without the lock, when there is
  // something to spill or a segment to remove.
  void OnFlashWork(std::function<void()> wake) { wake_flash_ = std::move(wake); }
  // `grow` is called without the lock, and returns whether the arena may have more room now.
  void OnShortOfRoom(std::function<bool()> grow) { grow_ = std::move(grow); }
  [[nodiscard]] Status Recover();

  [[nodiscard]] Reservation Reserve(const FragmentId& id, std::uint32_t length);
  // Both check the body: the first where it lies in the room, the second before copying it there.
  [[nodiscard]] Storing Commit(const FragmentId& id, RecordPin room);
  [[nodiscard]] Storing Commit(const FragmentId& id, RecordPin room, ByteView body);
  // It first verifies a copy in memory that an earlier process left, and discards a bad one.
  [[nodiscard]] Found Find(const FragmentId& id);
  // Likewise, for all that start in these granules.
  void Verify(Extent stretch, Which which = Which::kUnverified);
  // No copy is held, and none can be in a segment that has yet to be read, or in unseen memory.
  [[nodiscard]] bool ProvablyAbsent(const FragmentId& id) const;
  void SetUnseenThrough(std::optional<Generation> newest);

  // Each names the copy that was found bad, in case it has been replaced since.
  void DiscardFromMemory(const FragmentId& id, const RecordPin& copy);
  // Whether that has happened since this was last asked.
  [[nodiscard]] bool TakeSignOfBadMemory() { return memory_was_damaged_.exchange(false); }
  void DiscardFromFlash(const FragmentId& id, SegmentNumber segment);
  void NoteFlashRead(const FragmentId& id, SegmentNumber segment, bool succeeded);

  // While it hangs, a copy on flash does not make a fragment a duplicate. The copy is kept.
  void SetFlashHung(bool hung);

  // The read cache, whose room counts as free: Reserve takes it back, waiting for one copy at most.
  [[nodiscard]] bool CouldCache(std::uint32_t length) const;
  [[nodiscard]] bool CouldCacheAhead(std::size_t records, std::uint64_t stored_bytes) const;
  void Cache(const Copies& copies, ByteView body, ReadCache::Use use);
  [[nodiscard]] bool Cached(const Copies& copies) const;
  // Shows `look` the cached body, unverified, and returns its answer. False if there is none.
  [[nodiscard]] bool LookAtCached(const Copies& copies,
                                  const std::function<bool(const Spans&)>& look);
  void NoteServed(const Copies& copies, std::uint32_t bytes);
  void Uncache(SegmentNumber segment);

  // As in Store.
  [[nodiscard]] std::vector<Generation> Generations() const;
  Walked Walk(Generation generation, WalkCursor& cursor, std::size_t most,
              const FragmentVisitor& visit) const;
  [[nodiscard]] std::optional<HeldFragment> Describe(const FragmentId& id) const;
  [[nodiscard]] std::size_t Count(Generation generation) const;
  [[nodiscard]] std::vector<HeldFragment> Inventory(Generation generation) const;
  [[nodiscard]] bool Holds(Generation generation) const;
  [[nodiscard]] bool AnyOnFlash(Generation generation) const;
  StoreNews TakeNews();
  void Drop(Generation generation);
  void Drop(const FragmentId& id);
  void SetSpillOrder(std::vector<Generation> generations);
  void Trim(Generation generation, std::uint64_t resident_bytes);
  void Trim(const FragmentId& id);
  // The fragment that such a Trim would take next. The caller is to trim it, or discard its copy
  // on flash: it is not offered again.
  [[nodiscard]] std::optional<FragmentId> TakeNextToTrim(Generation generation,
                                                         std::uint64_t resident_bytes);

  // As in Arena. What is set aside does not count as capacity.
  [[nodiscard]] ByteSpan SetAside(std::uint32_t bytes);
  [[nodiscard]] bool SetAside(ByteSpan part);
  void PutBack(ByteSpan part);
  // As in Store.
  bool GatherFreePages();
  // On top of its own.
  void AllowHeap(std::uint64_t bytes);

  [[nodiscard]] NodeUsage MemoryUsage() const;
  [[nodiscard]] std::uint64_t refusals() const;

  // The start of the spill order: generations with work left, until they hold `enough` of it.
  struct SpillWork {
    std::vector<Generation> generations;
    std::uint64_t bytes = 0;
  };
  [[nodiscard]] SpillWork NextToSpill(std::uint64_t enough) const;
  // The oldest generation that has a fragment on flash, of those after this one if it is given.
  [[nodiscard]] std::optional<Generation> NextOnFlash(std::optional<Generation> after) const;

  enum class Origin : std::uint8_t {
    kSpilled,     // Fragments that were dropped during the write stay dropped.
    kRecovered,   // Every fragment is taken back.
    kPartlyRead,  // Likewise, and the segment is kept until it is added again.
  };
  // The segment must be verified and synced.
  void AddSegment(SegmentNumber segment, std::span<const SegmentRecord> records, Origin origin);
  // Likewise. It takes the place of `earlier` for the records that are still there.
  void AddRewrite(SegmentNumber segment, std::span<const SegmentRecord> records,
                  SegmentNumber earlier);
  // Keeps a live segment until it is added again. False if it is not live.
  [[nodiscard]] bool HoldSegment(SegmentNumber segment);
  // Those that have lost records, with the StoredBytes of the rest.
  [[nodiscard]] std::map<SegmentNumber, std::uint32_t> TakeThinnedSegments();
  // Those whose last record has gone.
  [[nodiscard]] std::vector<SegmentNumber> TakeDeadSegments();
  // Segments that have not been read may hold generations up to this one.
  void SetUnreadThrough(std::optional<Generation> newest, bool progressing);
  void ExpectUnread(Generation newest);  // Of one more.
  [[nodiscard]] bool Scanning(Generation generation) const;

 private:
  friend class RecordPin;
  using GenerationSet = boost::container::flat_set<Generation>;
  struct Pinned {
    std::uint32_t pins = 0;
    bool retired = false;  // It belongs to no fragment, so the last pin frees it.
  };
  class Change;
  // Counted among a segment's live bytes while more of its records may yet be added.
  static constexpr std::uint32_t kHold = 1;

  void Unpin(Slot slot);
  // It lets go of the lock while it reads.
  void Verify(const FragmentId& id, std::unique_lock<PoliteMutex>& lock,
              Which which = Which::kUnverified);
  // Likewise. Returns how many bytes it copied.
  std::uint64_t MoveDown(const FragmentId& id, std::unique_lock<PoliteMutex>& lock);

  // The rest need the lock.
  [[nodiscard]] Copies Get(const FragmentId& id) const;
  // Every change to one fragment: gives up the copies that `after` lacks.
  void Set(const FragmentId& id, const Copies& before, const Copies& after);
  [[nodiscard]] std::optional<FragmentId> PopEvictable(Generation generation,
                                                       std::uint64_t resident_bytes);
  [[nodiscard]] bool IndexHasRoom(Generation generation) const;
  [[nodiscard]] Storing Publish(const FragmentId& id, RecordPin room);
  [[nodiscard]] RecordPin PinSlot(Slot slot);
  void ReleasePin(Slot slot);
  // Whether the caller is to free it. Otherwise its last pin will.
  [[nodiscard]] bool Withdraw(Slot slot);
  void PlaceOnFlash(const Copies& before, SegmentNumber segment, const SegmentRecord& record);
  void ReleaseSegment(SegmentNumber segment, std::uint32_t bytes);
  [[nodiscard]] Storing Refuse();

  const std::uint64_t owner_;
  std::function<void()> wake_flash_;
  std::function<bool()> grow_ = [] { return false; };

  // Shared to read the cache's bytes, and held alone to write them or to take their room. Locked
  // before `mutex_`.
  std::shared_mutex cache_bytes_mutex_;
  mutable PoliteMutex mutex_;
  Arena arena_;
  ReadCache cache_{arena_};
  const std::uint64_t own_heap_bytes_;
  std::uint64_t max_heap_bytes_ = own_heap_bytes_;
  std::uint64_t aside_bytes_ = 0;
  std::uint32_t gathered_from_ = 0;  // The granule that GatherFreePages has come down to.
  std::map<Generation, FragmentTable> tables_;
  std::uint64_t orders_ = 0;  // See FragmentTable::NoteNewOrder.
  std::uint64_t heap_bytes_ = 0;
  boost::unordered_flat_map<std::uint32_t, Pinned> pinned_;  // By first granule.
  boost::unordered_flat_map<SegmentNumber, std::uint32_t> live_bytes_;
  std::map<SegmentNumber, std::uint32_t> thinned_segments_;
  std::vector<SegmentNumber> dead_segments_;
  std::vector<Generation> spill_order_;
  GenerationSet spilling_;  // The same generations.
  bool flash_has_work_ = false;
  std::optional<Generation> unread_through_;
  std::optional<Generation> unseen_through_;
  bool scan_progressing_ = false;
  bool flash_hung_ = false;
  GenerationSet written_, spilled_, damaged_;
  std::uint64_t refusals_ = 0;
  std::uint64_t reported_refusals_ = 0;
  std::atomic<bool> memory_was_damaged_ = false;
};

}  // namespace sluice::store
