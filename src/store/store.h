// A node's fragments, in its arena and on flash. It holds whatever it is given until told
// otherwise: what to keep, spill and evict is the ledger's decision.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "base/flash_speed.h"
#include "base/striping.h"
#include "io/directory.h"
#include "io/loop.h"
#include "io/pages.h"
#include "sluice/cluster_status.h"

namespace sluice::store {

// Heap that a store and its data servers share for payload, at most: spill, flash reads,
// selections.
inline constexpr std::uint64_t kScratchBytes = 8 * kMiB;

// Heap that a data server may have to itself besides, at most.
inline constexpr std::uint64_t kLocalScratchBytes = 520 * kKiB;

// Heap that the index of fragments, in memory and on flash, may use. Past it the store is full.
// A fragment takes 40 to 110 bytes, so an arena of 4 KiB fragments fits. The ledger pays for the
// rest.
constexpr std::uint64_t IndexBytesFor(std::uint64_t arena_bytes) { return kMiB + arena_bytes / 64; }

struct Served;

struct StoreOptions {
  ByteSpan arena;                  // Zeros, or what an earlier process left.
  std::uint64_t owner = 0;         // Of this cluster and node. Another owner's records are ignored.
  io::Directory* flash = nullptr;  // Direct. Null: no spilling.
  io::Loop* flash_loop = nullptr;  // Does all flash I/O, and may block in it.
  std::uint64_t flash_bytes = 0;
  std::uint64_t flash_bytes_per_s = 0;   // Reads and writes together. 0: the device's own pace.
  std::uint64_t least_index_bytes = 0;   // If more than IndexBytesFor gives.
  std::size_t servers_with_scratch = 1;  // The first so many get kLocalScratchBytes each.
  io::Pages* arena_pages = nullptr;      // Null: a loan stays in memory.
  Duration scrub_period = 10s;           // From the end of one check of all flash to the next.
  std::uint64_t flash_mark = 0;          // See SegmentName.
  // Spill files lie in a folder that is out of reach, so no fragment is proven absent.
  bool some_flash_is_missing = false;
  // They verify what the arena holds, and fill its holes. With none, Open and LendToLedger do.
  std::vector<io::Loop*> arena_loops{};
};

struct HeldFragment {
  FragmentId id;
  std::uint32_t length = 0;
  bool in_memory = false;
  bool on_flash = false;
  // Reads of the flash copy keep failing. The fault may pass, so this is no proof of loss, but the
  // fragment is worth rebuilding.
  bool unreadable = false;
  // Such a copy lies beside the one in memory, and is kept until that is spilled. It does not count
  // as `on_flash` or `unreadable`.
  bool shadowed = false;
  bool unverified = false;  // The copy in memory is an earlier process's, and may yet prove bad.
};
using FragmentVisitor = std::function<void(const HeldFragment&)>;

// How far a walk has come. A new one is at the start.
struct WalkCursor {
  std::optional<FragmentId> next;
  std::uint64_t order = 0;
};
enum class Walked : std::uint8_t { kPart, kToTheEnd, kLostItsPlace };

// What happened since the last look.
struct StoreNews {
  std::vector<Generation> written;  // Fragments arrived.
  std::vector<Generation> spilled;  // Fragments reached flash.
  std::vector<Generation> damaged;  // A bad copy was discarded, or one became unreadable.
  bool refused = false;             // There was no room for a fragment.
  // Flash has shown a sign of loss and has yet to be checked, or it hangs. Every look says so.
  bool flash_suspect = false;
  // Reads of flash are failed meanwhile, and a fragment that is only there can be stored again.
  bool flash_hung = false;
  // It hangs, there is none, or something is to be spilled and it is full or takes no writes.
  bool flash_blocked = false;
  bool verifying = false;  // Some of what an earlier process left in memory may yet prove bad.
  // How many damaged spill files have so far had their last sound record taken out.
  std::uint64_t damaged_files = 0;
  bool served_ranks = false;  // A put or a get has come.
  // Spill files that have yet to be taken back may hold generations up to this one.
  std::optional<Generation> unread_through{};
  std::optional<Error> flash_error{};  // The last.
  std::uint64_t splintered_bytes = 0;  // Free, but of no use to a loan. Every look says so,
  std::uint64_t directory_bytes = 0;   // and what is lent to directories.
};

// Thread-safe. Nothing here waits for flash, except Open, for one segment. Destroy it after its
// loops have stopped and its data servers are gone.
class Store {
 public:
  // Takes back every record, those on flash mostly in the background. None is used before it is
  // verified. They may include dropped ones, whose segment was still in use. Fails only on a format
  // from a later release, or a sparse copy of an arena that cannot be allocated.
  [[nodiscard]] static Result<std::unique_ptr<Store>> Open(const StoreOptions& options);
  virtual ~Store() = default;

  // The StoredBytes that an arena of this size can hold, however its free space is scattered.
  [[nodiscard]] static std::uint64_t Capacity(std::uint64_t arena_bytes);

  // Copies in a fragment followed by its checksums. False if they differ, or the arena is full.
  [[nodiscard]] virtual bool Insert(const FragmentId& id, std::uint32_t length, ByteView body) = 0;

  [[nodiscard]] virtual std::vector<Generation> Generations() const = 0;
  // Shows `visit` up to `most` more fragments, in no order. It must not call the store, which is
  // locked meanwhile. A walk that comes to the end has shown once each that was held throughout.
  virtual Walked Walk(Generation generation, WalkCursor& cursor, std::size_t most,
                      const FragmentVisitor& visit) const = 0;
  // All at once.
  void Walk(Generation generation, const FragmentVisitor& visit) const;
  [[nodiscard]] virtual std::optional<HeldFragment> Describe(const FragmentId& id) const = 0;
  [[nodiscard]] std::vector<HeldFragment> Inventory(Generation generation) const;
  [[nodiscard]] virtual std::size_t Count(Generation generation) const = 0;
  [[nodiscard]] virtual bool AnyOnFlash(Generation generation) const = 0;
  // Whether flash that may hold more of it is still being taken back, with no error just now.
  [[nodiscard]] virtual bool Scanning(Generation generation) const = 0;
  virtual StoreNews TakeNews() = 0;
  // All but peak_rss_bytes and repaired_bytes.
  [[nodiscard]] virtual NodeUsage Usage() const = 0;
  // Nothing until something has been spilled.
  [[nodiscard]] virtual std::optional<FlashSpeed> flash_speed() const = 0;

  // Until this call, no spill file is removed, compacted or mended: the node may be waiting for
  // missing folders, and its operator may yet choose which files to go on from.
  virtual void AllowFlashUpkeep() = 0;

  // Room comes back once transfers in progress have finished with it.
  virtual void Drop(Generation generation) = 0;
  virtual void Drop(const FragmentId& id) = 0;

  // Replaces the list of what to copy to flash, first to last. Fragments of these generations that
  // arrive later are copied too, and none twice. Failures are retried, at a gentle pace.
  virtual void SetSpillOrder(std::vector<Generation> generations) = 0;
  // Spills take the device only when no read wants it. While they are hurried they get a quarter.
  virtual void HurrySpills(bool hurry) = 0;
  // Ends StoreOptions::some_flash_is_missing.
  virtual void GiveUpMissingFlash() = 0;
  // A file that seems damaged may be a copy that is still being made. So it stays, and is read
  // again, until this call with a StoreNews::damaged_files that counts it.
  virtual void RemoveDamagedFiles(std::uint64_t first_so_many) = 0;
  // Memory that is out of reach may hold generations up to this one, so none is proven absent.
  virtual void SetUnseenThrough(std::optional<Generation> newest) = 0;
  // Spills leave this much of the file system free, and count it as full otherwise.
  virtual void LeaveDiskRoom(std::uint64_t bytes) = 0;
  // Gives up memory, of fragments that are synced on flash only, until the generation has at most
  // `resident_bytes` (in StoredBytes) left in the arena. While flash is suspect this happens in the
  // background, since each copy there is read first.
  virtual void Trim(Generation generation, std::uint64_t resident_bytes) = 0;
  // Gives up the fragment's memory at once, if it has a copy on flash, readable or not.
  virtual void Trim(const FragmentId& id) = 0;

  // Readers are about to want these, which are of one generation. Any that are only on flash are
  // fetched as the device and the arena's free room allow.
  virtual void ExpectReads(std::vector<FragmentId> fragments) = 0;

  // Keeps `arena_bytes` free of fragments and out of memory, as far as they are free now and a
  // moment's work allows, so call it again. Lets the index of fragments take `index_bytes` more.
  // Returns how much more is out of the arena, because the system will not give it back.
  virtual std::uint64_t LendToLedger(std::uint64_t arena_bytes, std::uint64_t index_bytes) = 0;
  // Raises the loan to this, however long that takes. What an earlier process had lent stays lent.
  virtual void LendAtOnce(std::uint64_t arena_bytes) = 0;
  // Lends so much beside the ledger's loan. A rise takes effect at once.
  virtual void LendToDirectories(std::uint64_t arena_bytes) = 0;
  // Moves fragments together for a moment, so that the free room between them can be lent. False
  // once it has been through the arena. The next call then starts again.
  virtual bool GatherFreePages() = 0;

  // For DataServer.
  [[nodiscard]] virtual Served& served() = 0;
};

}  // namespace sluice::store
