// Shares the flash device out between reads, spills and housekeeping, at the device's pace.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <mutex>

#include "store/flash/read_queue.h"
#include "store/flash/scrubber.h"
#include "store/flash/spiller.h"

namespace sluice::store {

// Thread-safe. All I/O after Recover happens on the flash loop, one operation to a task.
class FlashTier {
 public:
  using Reader = std::function<void(SegmentFiles&)>;

  FlashTier(const StoreOptions& options, FragmentIndex& index);

  // Blocks. Comes before any other call.
  [[nodiscard]] Status Recover();

  // Calls `reader` on the flash loop when its turn comes. The caller bounds how many are waiting.
  void Enqueue(const FragmentId& id, const ReplyPlan& plan, Reader reader);
  // As in Store.
  void ExpectReads(std::vector<FragmentId> fragments);
  void HurrySpills(bool hurry) { hurried_ = hurry; }
  // A reader has asked for a fragment that may be in a segment that has yet to be taken back.
  void RecoverSoon(Generation generation) { files_.RecoverSoon(generation); }
  void LeaveDiskRoom(std::uint64_t bytes) { files_.LeaveDiskRoom(bytes); }
  // Store::Trim, but each fragment leaves memory only once its copy on flash has been read again.
  void TrimOnceChecked(Generation generation, std::uint64_t resident_bytes);
  // A reader has been served from the cache, which may have made room to read further ahead.
  void NoteCacheHit();
  // There may be something new to spill or remove.
  void Wake();
  void AddUsage(NodeUsage& usage) const { files_.AddUsage(usage); }
  [[nodiscard]] std::optional<FlashSpeed> speed() const { return files_.speed(); }
  // As in StoreNews.
  [[nodiscard]] bool Suspect() { return scrubber_.Suspect() || Hung(); }
  [[nodiscard]] std::optional<Error> TakeError() { return files_.TakeError(); }

 private:
  struct Read {
    FragmentId id;
    bool brings_neighbours = false;
    Reader reader;
  };

  // Whether the loop is stuck in the device. Each call asks it again, once it has answered.
  [[nodiscard]] bool Hung();
  void Step();
  // Each of these returns whether it did something. If it can later, it has set the alarm.
  [[nodiscard]] bool RemoveGarbage();
  [[nodiscard]] bool Transfer();
  [[nodiscard]] bool Survey();
  [[nodiscard]] bool CheckAndTrim();
  [[nodiscard]] bool RecoverMore();
  [[nodiscard]] bool Scrub();
  [[nodiscard]] bool ServeRead();
  [[nodiscard]] bool Spill();
  [[nodiscard]] bool Prefetch();
  [[nodiscard]] std::uint64_t RunBytes() const;
  void NoteRead(Instant started);
  // Returns the bytes moved since the last call.
  std::uint64_t Charge(Instant started);
  // For how long an operation that has just been charged takes the device.
  [[nodiscard]] Duration TimeTaken(Instant started) const;
  // If not yet, sets the alarm.
  [[nodiscard]] bool Reached(Instant when);

  io::Loop& loop_;
  FragmentIndex& index_;
  SegmentFiles files_;
  Spiller spiller_;
  Scrubber scrubber_;
  ReadAhead read_ahead_;
  Pacer pacer_;
  Anticipation anticipation_;
  Backoff removal_backoff_;
  Backoff recovery_backoff_;
  std::uint64_t read_since_spill_ = 0;
  std::uint64_t survey_lead_ = 0;  // What the rest may move before the survey goes first again.
  std::optional<Instant> alarm_;

  std::atomic<bool> awake_ = true;  // A step is posted, or recovery is still going on.
  std::atomic<Instant> unanswered_since_ = Instant::max();
  std::atomic<bool> reading_ahead_ = false;
  std::atomic<bool> hurried_ = false;
  std::mutex mutex_;
  ReadQueue<Read> readers_;
  std::map<Generation, std::uint64_t> to_trim_;  // With the bytes that may stay in memory.
  io::Lifetime lifetime_;
};

}  // namespace sluice::store
