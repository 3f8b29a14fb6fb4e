#include "store/flash/flash_tier.h"

#include <algorithm>

namespace sluice::store {
namespace {

// Reads go first, but after this many bytes of them a hurried spill writes a segment: when both are
// backlogged, reads get three quarters of the device.
constexpr std::uint64_t kReadBytesPerSpill = 3 * kMaxSegmentBytes;
// A read takes in neighbouring records until it lasts this long, which dwarfs the cost of a
// request.
constexpr Duration kRunTime = 2ms;
// No operation moves more than a segment, so a working device never takes this long.
constexpr Duration kHungAfter = 10s;
constexpr int kRollsPerScrub = 10;
constexpr Duration kLookPeriod = 500ms;  // For files that have vanished.

}  // namespace

FlashTier::FlashTier(const StoreOptions& options, FragmentIndex& index)
    : loop_(*options.flash_loop),
      index_(index),
      files_(options, index),
      spiller_(index, files_, loop_),
      scrubber_(index, files_, options.scrub_period),
      read_ahead_(index),
      pacer_(options.flash_bytes_per_s),
      roll_period_(options.scrub_period / kRollsPerScrub) {}

Status FlashTier::Recover() {
  if (Status recovered = files_.Recover(); !recovered) return recovered;
  awake_ = false;
  Wake();
  return {};
}

void FlashTier::Enqueue(const FragmentId& id, const ReplyPlan& plan, Reader reader) {
  std::unique_lock lock(mutex_);
  if (hung_) {
    lock.unlock();
    return reader.give_up();
  }
  readers_.Push(id, loop_.Now(), {id, plan.spans_most() && !plan.for_repair, std::move(reader)},
                plan.for_repair);
  lock.unlock();
  Wake();
}

void FlashTier::ExpectReads(std::vector<FragmentId> fragments) {
  loop_.Post(lifetime_.Guard([this, fragments = std::move(fragments)]() mutable {
    read_ahead_.Expect(std::move(fragments));
    reading_ahead_ = true;
    Wake();
  }));
}

void FlashTier::GiveUpMissing() {
  loop_.Post(lifetime_.Guard([this] { files_.GiveUpMissing(); }));
}

void FlashTier::RemoveDamaged(std::uint64_t first_so_many) {
  loop_.Post(lifetime_.Guard([this, first_so_many] {
    files_.RemoveDamaged(first_so_many);
    Wake();
  }));
}

void FlashTier::AllowUpkeep() {
  if (!upkeep_allowed_.exchange(true)) Wake();
}

void FlashTier::TrimOnceChecked(Generation generation, std::uint64_t resident_bytes) {
  {
    const std::scoped_lock lock(mutex_);
    to_trim_[generation] = resident_bytes;
  }
  Wake();
}

void FlashTier::NoteCacheHit() {
  if (reading_ahead_) Wake();
}

void FlashTier::Wake() {
  if (awake_.exchange(true)) return;
  loop_.Post(lifetime_.Guard([this] {
    awake_ = false;
    Step();
  }));
}

bool FlashTier::WatchForHang() {
  const bool hung = Hung();
  if (hung_.exchange(hung) == hung) return hung;
  index_.SetFlashHung(hung);
  if (!hung) return false;
  std::unique_lock lock(mutex_);
  ReadQueue<Read> waiting = std::exchange(readers_, {});
  const io::Task give_up_current = std::exchange(give_up_current_, nullptr);
  lock.unlock();
  if (give_up_current) give_up_current();
  while (const std::optional<Read> read = waiting.Pop(loop_.Now())) read->reader.give_up();
  return true;
}

bool FlashTier::Hung() {
  if (files_.used_bytes() == 0) return false;
  const Instant now = loop_.Now();
  Instant since = Instant::max();
  if (!unanswered_since_.compare_exchange_strong(since, now)) return now - since >= kHungAfter;
  loop_.Post(lifetime_.Guard([this] { unanswered_since_ = Instant::max(); }));
  return false;
}

void FlashTier::Step() {
  const bool removed = RemoveGarbage();
  CallRoll();
  LookForAbsent();
  if (Transfer() || removed) Wake();
}

// It moves no data, so it is not paced, and a busy device does not put it off.
void FlashTier::CallRoll() {
  if (!upkeep_allowed_ || files_.empty() || !files_.Recovered()) return;
  if (roll_due_at_ && !Reached(*roll_due_at_)) return;
  if (roll_due_at_) files_.CallRoll();
  roll_due_at_ = loop_.Now() + roll_period_;
  std::ignore = Reached(*roll_due_at_);
}

void FlashTier::LookForAbsent() {
  if (files_.absent().empty() || !Reached(look_due_at_)) return;
  files_.LookForAbsent();
  look_due_at_ = loop_.Now() + kLookPeriod;
  std::ignore = Reached(look_due_at_);
}

bool FlashTier::RemoveGarbage() {
  if (!upkeep_allowed_) return false;
  if (!files_.HasGarbage() || !Reached(removal_backoff_.ready_at())) return false;
  const bool removed = files_.RemoveGarbage();
  removal_backoff_.Note(removed, loop_.Now());
  return true;
}

bool FlashTier::Transfer() {
  if (!Reached(pacer_.ready_at())) return false;
  const bool spill_first = hurried_ && read_since_spill_ >= kReadBytesPerSpill;
  if ((survey_lead_ == 0 && Survey()) || (spill_first && Spill()) || ServeRead()) return true;
  // The scan may find on flash what a spill would write again.
  if (RecoverMore()) return true;
  if (Prefetch()) return true;
  if (!Reached(anticipation_.Pause(loop_.Now()))) return Survey();
  return Spill() || CheckAndTrim() || Compact() || Scrub();
}

// Until the node knows what its flash holds, it protects nothing, so this gets half of the device.
// Puts wait for the memory of what is to be trimmed, so that is checked first.
bool FlashTier::Survey() {
  return CheckAndTrim() || RecoverMore() || (scrubber_.Suspect() && Scrub());
}

bool FlashTier::CheckAndTrim() {
  std::optional<FragmentId> id;
  for (const std::scoped_lock lock(mutex_); !id && !to_trim_.empty();) {
    id = index_.TakeNextToTrim(to_trim_.begin()->first, to_trim_.begin()->second);
    if (!id) to_trim_.erase(to_trim_.begin());
  }
  if (!id) return false;
  const Instant started = loop_.Now();
  files_.ForgetPages();
  files_.Verify(*id);
  if (index_.Find(*id).copies.spilled()) index_.Trim(*id);
  survey_lead_ = Charge(started);
  return true;
}

bool FlashTier::RecoverMore() {
  if (files_.Recovered() || !Reached(recovery_backoff_.ready_at())) return false;
  const Instant started = loop_.Now();
  const bool progressed = files_.RecoverMore();
  survey_lead_ = Charge(started);
  recovery_backoff_.Note(progressed, loop_.Now());
  return true;
}

bool FlashTier::Scrub() {
  if (!upkeep_allowed_) return false;
  const Instant started = loop_.Now();
  const std::optional<Instant> due = scrubber_.DueAt(started);
  if (!due || !Reached(*due)) return false;
  scrubber_.Scrub();
  survey_lead_ = Charge(started);
  const Duration took = TimeTaken(started);
  scrubber_.Rest(started + took, took);
  return true;
}

bool FlashTier::ServeRead() {
  const Instant started = loop_.Now();
  std::unique_lock lock(mutex_);
  std::optional<Read> read = readers_.Pop(started);
  if (!read) return false;
  give_up_current_ = std::move(read->reader.give_up);
  lock.unlock();
  const ReadAhead::Run run = read_ahead_.From(read->id, read->brings_neighbours ? RunBytes() : 0);
  if (run.size() > 1) files_.Prefetch(run);
  const io::Task finish = read->reader.read(files_);
  lock.lock();
  const io::Task still_wanted = std::exchange(give_up_current_, nullptr);
  lock.unlock();
  if (still_wanted && finish) finish();
  NoteRead(started);
  return true;
}

bool FlashTier::Prefetch() {
  const Instant started = loop_.Now();
  const ReadAhead::Run run = read_ahead_.Next(RunBytes());
  reading_ahead_ = !read_ahead_.empty();
  if (run.empty()) return false;
  files_.Prefetch(run);
  NoteRead(started);
  return true;
}

std::uint64_t FlashTier::RunBytes() const { return files_.read_bytes_per_s() / (1s / kRunTime); }

void FlashTier::NoteRead(Instant started) {
  // Reads from a cache count a little, or enough of them could hold up the rest for ever.
  const std::uint64_t bytes = std::max(Charge(started), PageCache::kPageBytes);
  read_since_spill_ += bytes;
  survey_lead_ -= std::min(survey_lead_, bytes);
  anticipation_.NoteRead(loop_.Now());
}

bool FlashTier::Spill() {
  read_since_spill_ = 0;
  const Instant started = loop_.Now();
  const std::optional<Instant> due = spiller_.DueAt();
  if (!due || !Reached(*due) || !spiller_.Spill()) return spiller_.Blocked() && Compact();
  survey_lead_ -= std::min(survey_lead_, Charge(started));
  anticipation_.NoteSpill(TimeTaken(started));
  return true;
}

bool FlashTier::Compact() {
  if (!upkeep_allowed_) return false;
  const Instant started = loop_.Now();
  const std::optional<Instant> due = compactor_.DueAt(started, spiller_.Blocked());
  if (!due || !Reached(*due)) return false;
  compactor_.Compact(started, spiller_.Blocked());
  survey_lead_ -= std::min(survey_lead_, Charge(started));
  return true;
}

std::uint64_t FlashTier::Charge(Instant started) {
  const std::uint64_t bytes = files_.TakeTransferredBytes();
  pacer_.Charge(started, bytes);
  return bytes;
}

Duration FlashTier::TimeTaken(Instant started) const {
  return std::max(loop_.Now(), pacer_.ready_at()) - started;
}

bool FlashTier::Reached(Instant when) {
  const Instant now = loop_.Now();
  if (when <= now) return true;
  if (!alarm_ || when < *alarm_) {
    alarm_ = when;
    loop_.After(when - now, lifetime_.Guard([this, when] {
      if (alarm_ != when) return;  // An earlier alarm took its place.
      alarm_.reset();
      Step();
    }));
  }
  return false;
}

}  // namespace sluice::store
