// The segments in the flash directory: writing, reading, recovering and removing them.
#pragma once

#include <atomic>
#include <deque>
#include <map>
#include <mutex>
#include <set>

#include "store/flash/absent_files.h"
#include "store/flash/pacing.h"
#include "store/flash/page_cache.h"
#include "store/flash/read_ahead.h"
#include "store/fragment_index.h"
#include "store/reply_plan.h"

namespace sluice::store {

// Every call before AddUsage may block, and is made by one thread at a time. They share one
// buffer, so each call ends the life of the last one's view or builder.
class SegmentFiles {
 public:
  static constexpr std::uint64_t kCacheBytes = 3 * kMiB / 2;
  static constexpr std::uint64_t kHeapBytes = kMaxSegmentBytes + kCacheBytes;

  SegmentFiles(const StoreOptions& options, FragmentIndex& index);

  // Takes back the last segment that an earlier process wrote, and leaves the rest for RecoverMore.
  // Fails only on a later release's format.
  [[nodiscard]] Status Recover();
  [[nodiscard]] bool Recovered() const { return listed_ && unread_.empty(); }
  // One more try. Returns whether it got anywhere.
  [[nodiscard]] bool RecoverMore();
  // From any thread. The segments that are likeliest to hold the generation are taken back next.
  void RecoverSoon(Generation generation) { wanted_ = generation; }
  // As in Store::GiveUpMissingFlash.
  void GiveUpMissing();
  // As in Store::RemoveDamagedFiles. The count may be read from any thread.
  void RemoveDamaged(std::uint64_t first_so_many);
  [[nodiscard]] std::uint64_t damaged_files() const { return damaged_files_; }

  // Nothing if flash is full.
  [[nodiscard]] std::optional<SegmentBuilder> NewSegment();
  // Writes it, reads it back, and only then tells the index.
  [[nodiscard]] bool Write(SegmentBuilder& segment);
  // Writes the segment's live records to a new one, for which flash need have no room.
  [[nodiscard]] bool Rewrite(SegmentNumber segment);
  [[nodiscard]] std::uint64_t BytesOf(SegmentNumber segment) const {
    return files_.at(segment).bytes;
  }

  // The fragment's body, of which only the plan's blocks and checksums are filled in, and
  // verified. Nothing if the device failed, or if the copy was bad and has been discarded.
  [[nodiscard]] std::optional<ByteView> Read(const FragmentId& id, const ReplyPlan& plan);
  // Caches the records, in one read, up to the first that is bad. That one is dealt with as in
  // Read.
  void Prefetch(const ReadAhead::Run& run);
  // Reads the fragment's copy on flash only to check it, and returns its length, or 0 for none.
  // It also sees to it that a restart would find the copy. Pages that were read since the last
  // ForgetPages may not be read again.
  std::uint32_t Verify(const FragmentId& id);
  // Opens the next few files in turn, which shows long before a read that some were deleted.
  void CallRoll();
  // Looks for the next few that have vanished. RecoverMore then takes back those that are there.
  void LookForAbsent();
  [[nodiscard]] const AbsentFiles& absent() const { return absent_; }
  void ForgetPages() { cache_.Clear(); }
  [[nodiscard]] std::uint64_t read_bytes_per_s() const { return reading_.bytes_per_s(); }
  [[nodiscard]] bool empty() const { return files_.empty(); }

  [[nodiscard]] bool HasGarbage();
  // Removes one file.
  [[nodiscard]] bool RemoveGarbage();

  // Since the last call: what counts against the device's rate.
  [[nodiscard]] std::uint64_t TakeTransferredBytes() { return std::exchange(transferred_, 0); }

  void AddUsage(NodeUsage& usage) const;
  void LeaveDiskRoom(std::uint64_t bytes) { room_to_leave_ = bytes; }
  [[nodiscard]] std::uint64_t used_bytes() const { return used_; }
  [[nodiscard]] std::optional<FlashSpeed> speed() const;
  // Counts the reasons to doubt everything on the device: a copy that is discarded or turns
  // unreadable, a file that is missing or short, and writes that begin to fail.
  [[nodiscard]] std::uint64_t signs_of_loss() const { return signs_of_loss_; }
  [[nodiscard]] std::optional<Error> TakeError();

 private:
  using File = SegmentFile;
  struct Unfilled {
    Instant since;
    Instant look_at;
    std::uint64_t taken_bytes = 0;  // Of the records that were sound when it was last taken back.
  };
  struct Damaged {
    File file;
    Instant since;
    Instant look_at;
    std::optional<std::uint64_t> number{};
  };
  struct Garbage {
    File file;
    bool expected = true;  // To be there still. A failed write may or may not have left a file.
  };

  [[nodiscard]] bool List();
  // Whether the device delivered it.
  [[nodiscard]] Result<bool> Load(const SegmentName& name);
  [[nodiscard]] Result<bool> LoadNext();
  // Leaves zeros for those that fail, and returns their number. Nothing if there are many.
  [[nodiscard]] std::optional<int> ReadPageByPage(const File& file, ByteSpan contents);
  void PublishUnread(bool progressing);
  // Returns its number, once it is synced and read back.
  [[nodiscard]] std::optional<SegmentNumber> Create(SegmentBuilder& segment, bool leave_room);
  [[nodiscard]] Status CheckDiskRoom(const File& file);
  // Replaces the file by the start of the buffer, and reads it back.
  [[nodiscard]] Status WriteFile(const File& file);
  // The copy is sound. If the file's mark for it is not, the marks are written anew.
  void KeepFindable(const FragmentId& id, const Copies& copies);
  [[nodiscard]] Status RewriteMarks(const Copies& copies);
  // These two fill in the record at its place in the buffer, and verify it.
  [[nodiscard]] bool Recall(const Copies& copies, BlockRange range);
  bool Fetch(const FragmentId& id, const Copies& copies, BlockRange range);
  // Fails with kDataLost if the bytes are gone, or are not those that were written.
  [[nodiscard]] Status TryFetch(const FragmentId& id, const Copies& copies, BlockRange range);
  [[nodiscard]] bool Matches(const FragmentId& id, const Copies& copies, BlockRange range) const;
  [[nodiscard]] ByteSpan BodyOf(const Copies& copies) const;
  [[nodiscard]] Status ReadRecord(const Copies& copies, BlockRange range);
  [[nodiscard]] Status ReadPages(SegmentNumber segment, std::uint64_t begin, std::uint64_t end);
  [[nodiscard]] Status ReadFile(const File& file, std::uint64_t offset, ByteSpan into);
  // Only opens it, to note whether it is missing.
  void LookFor(const File& file);
  void NoteDamaged(const File& file);
  [[nodiscard]] bool IsWhole(const File& file);
  // The StoredBytes of its records that verify.
  [[nodiscard]] std::uint64_t SoundBytesOf(const File& file);
  // Has RecoverMore take back what an absent file holds. Returns whether all of it is there again.
  [[nodiscard]] bool Readmit(const File& file);
  [[nodiscard]] bool QueueUnread(const File& file);
  void CollectDeadSegments();
  void NoteError(const Error& error);
  template <class T>
  [[nodiscard]] bool Succeeded(const Result<T>& result) {
    if (!result) NoteError(result.error());
    return result.has_value();
  }

  io::Loop& loop_;
  io::Directory& directory_;
  FragmentIndex& index_;
  const std::uint64_t owner_;
  const std::uint64_t capacity_;
  const std::uint64_t mark_;
  io::AlignedBuffer buffer_{kMaxSegmentBytes};
  io::AlignedBuffer last_page_{PageCache::kPageBytes};
  PageCache cache_{kCacheBytes};

  Speedometer reading_;
  Speedometer writing_;

  bool listed_ = false;
  bool some_are_missing_;
  bool progressing_ = false;  // In taking them back.
  SegmentNumber last_number_ = 0;
  SegmentNumber last_called_ = 0;
  std::map<SegmentNumber, File> files_;
  std::deque<SegmentName> unread_;
  std::set<SegmentNumber> partly_read_;  // Of those.
  Generation sorted_for_{};
  std::deque<Garbage> garbage_;
  std::set<std::string> short_or_gone_;
  AbsentFiles absent_{2 * capacity_};  // None is removed, in case it returns just then.
  std::map<std::string, Unfilled> unfilled_;
  // Those of the absent that never vanished, by name. Each is numbered when nothing in it is live.
  std::map<std::string, Damaged> damaged_;
  bool write_was_faulty_ = false;
  std::uint64_t transferred_ = 0;

  std::atomic<std::uint64_t> used_ = 0;  // Garbage counts until it is gone.
  std::atomic<std::uint64_t> room_to_leave_ = 0;
  std::atomic<Generation> wanted_{};
  std::atomic<std::uint64_t> spilled_ = 0;
  std::atomic<std::uint64_t> read_ = 0;
  std::atomic<std::uint64_t> errors_ = 0;
  std::atomic<std::uint64_t> signs_of_loss_ = 0;
  std::atomic<std::uint64_t> damaged_files_ = 0;
  std::mutex error_mutex_;
  std::optional<Error> last_error_;
};

}  // namespace sluice::store
