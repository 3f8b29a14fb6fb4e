// Shares the flash device out between reads, spills and housekeeping, at the device's pace.
#pragma once

#include <atomic>
#include <functional>
#include <map>
#include <mutex>

#include "store/flash/compactor.h"
#include "store/flash/read_queue.h"
#include "store/flash/scrubber.h"
#include "store/flash/spiller.h"

namespace sluice::store {

// Thread-safe. All I/O after Recover happens on the flash loop, one operation to a task.
class FlashTier {
 public:
  struct Reader {
    // Called on the flash loop. It returns what is left to do once the device has answered.
    std::function<io::Task(SegmentFiles&)> read;
    io::Task give_up;  // Called in place of that, on any thread, if the device hangs.
  };

  FlashTier(const StoreOptions& options, FragmentIndex& index);

  // Blocks. Comes before any other call.
  [[nodiscard]] Status Recover();

  // The caller bounds how many are waiting for their turn.
  void Enqueue(const FragmentId& id, const ReplyPlan& plan, Reader reader);
  // As in Store.
  void ExpectReads(std::vector<FragmentId> fragments);
  void GiveUpMissing();
  void RemoveDamaged(std::uint64_t first_so_many);
  [[nodiscard]] std::uint64_t damaged_files() const { return files_.damaged_files(); }
  void AllowUpkeep();
  void HurrySpills(bool hurry) { hurried_ = hurry; }
  // A reader has asked for a fragment that may be in a segment that has yet to be taken back.
  void RecoverSoon(Generation generation) { files_.RecoverSoon(generation); }
  // Whether a file that has vanished may hold it. A read then looks whether that is back.
  [[nodiscard]] bool MayBeAbsent(Generation generation) const {
    return files_.absent().MayHold(generation);
  }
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
  [[nodiscard]] bool Suspect() const { return scrubber_.Suspect() || hung_; }
  [[nodiscard]] bool Blocked() const { return spiller_.Blocked() || hung_; }
  // Returns whether the device hangs, and if so gives up every read until a later call finds that
  // it has answered.
  bool WatchForHang();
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
  void CallRoll();
  void LookForAbsent();
  [[nodiscard]] bool ServeRead();
  [[nodiscard]] bool Spill();
  [[nodiscard]] bool Compact();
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
  Compactor compactor_{index_, files_};
  Scrubber scrubber_;
  ReadAhead read_ahead_;
  Pacer pacer_;
  const Duration roll_period_;
  std::optional<Instant> roll_due_at_;
  Instant look_due_at_;
  Anticipation anticipation_;
  Backoff removal_backoff_;
  Backoff recovery_backoff_;
  std::uint64_t read_since_spill_ = 0;
  std::uint64_t survey_lead_ = 0;  // What the rest may move before the survey goes first again.
  std::optional<Instant> alarm_;

  std::atomic<bool> awake_ = true;  // A step is posted, or recovery is still going on.
  std::atomic<Instant> unanswered_since_ = Instant::max();
  std::atomic<bool> reading_ahead_ = false;
  std::atomic<bool> upkeep_allowed_ = false;
  std::atomic<bool> hurried_ = false;
  std::atomic<bool> hung_ = false;
  std::mutex mutex_;
  ReadQueue<Read> readers_;
  io::Task give_up_current_;  // For the read that has the device, unless it has been given up.
  std::map<Generation, std::uint64_t> to_trim_;  // With the bytes that may stay in memory.
  io::Lifetime lifetime_;
};

}  // namespace sluice::store
