#include "client/gateway/host_voice.h"

#include <algorithm>
#include <atomic>

#include "base/periods.h"
#include "client/gateway/shared_text.h"
#include "client/gateway/standstill.h"
#include "transfer/flow/board.h"

namespace sluice::client {
namespace {

// Part of the shared memory's name. Change it with anything in HostVoice::Memory.
constexpr int kVoiceVersion = 4;
constexpr std::size_t kVoiceSlots = 2048;
constexpr Duration kSlotLapse = 2s;
// Two pings fall within each idle tick, so one may be lost.
constexpr Duration kSpeakingPeriod = kLongestLeaseGap / 4;
constexpr Duration kWordPeriod = kLeasePeriod / 2;
// An older word does not show that its client still runs.
constexpr Duration kWordLife = kLongestLeaseGap * 3 / 5;
// A longer ping would wait for the gateway's memory.
constexpr std::size_t kMostSpokenBytes = 6 * kKiB;
constexpr std::size_t kMostLate = 160;
constexpr std::size_t kLeastCrowd = 8;
// Sooner than TCP would probe.
constexpr Duration kOwnPingPeriod = 8s;
constexpr Duration kVoterCallPeriod = kLongestLeaseGap / 2;

// The budget of pings that watch a gateway: one in this time, and so many at once.
constexpr Duration kWatchPeriod = 50ms;
constexpr int kWatchBurst = 16;
// Those who have waited longer leave half of the burst to the others,
constexpr Duration kLongWait = 500ms;
// but nobody goes without for longer than this.
constexpr Duration kLongestUnwatched = 1s;

// True for one of the callers in each period.
bool TakeTurn(std::atomic<Instant>& last, Duration period, Instant now) {
  Instant then = last;
  return !io::Within(period, then, now) && last.compare_exchange_strong(then, now);
}

}  // namespace

struct HostVoice::Slot {
  // `again` also gives one that has been taken. Its owner writes only while none is to be taken.
  std::optional<wire::Word> Take(bool again) {
    if (!again && untaken == 0) return std::nullopt;
    std::optional<wire::Word> taken = word.Read();
    const bool was_untaken = untaken.exchange(0) != 0;
    return taken && taken->session == session && (was_untaken || again) ? taken : std::nullopt;
  }

  std::atomic<SessionId> session;
  std::atomic<Instant> ran_at;
  std::atomic<Instant> left_at;
  std::atomic<Instant> spoken_for_at;
  std::atomic<Instant> called_for_at;
  std::atomic<std::uint64_t> untaken;
  Standstill standstill;
  SharedText<wire::Word> word;
};

struct HostVoice::Memory {
  std::atomic<Instant> spoke_at;
  std::atomic<Instant> met_silence_at;
  std::atomic<Instant> counted_at;
  std::atomic<Instant> sought_late_at;
  std::atomic<Instant> answered_at;  // By a node with a leader.
  std::atomic<Instant> keeper_called_at;
  std::atomic<Instant> watched_until;  // The budget is spent up to then.
  std::atomic<std::uint64_t> crowd;
  std::atomic<std::uint64_t> view;  // The last that came from a gateway.
  std::atomic<std::uint64_t> used;  // No later slot is.
  io::QueueDelay delay;
  std::atomic<std::uint64_t> shunning_count;  // Of its version, even if it is too long to be here.
  SharedText<std::pair<std::uint64_t, wire::Shunning>, 2 * kKiB> shunning;  // With its view.
  alignas(64) std::array<Slot, kVoiceSlots> slots;
};

HostVoice::HostVoice(io::Loop& loop, const wire::Credentials& credentials, SessionId own)
    : loop_(loop),
      own_(own),
      neighbours_(
          loop.Meet(fmt::format("{}-voice-{}", transfer::BoardName(credentials), kVoiceVersion),
                    sizeof(Memory), [] {})),
      memory_(*reinterpret_cast<Memory*>(neighbours_->memory().data())) {}

bool HostVoice::HasSlot() const { return slot_ != nullptr && slot_->session == own_; }

std::span<HostVoice::Slot> HostVoice::UsedSlots() const {
  return std::span(memory_.slots).first(std::min<std::uint64_t>(memory_.used, kVoiceSlots));
}

// The first that is free, so that a speaker touches few pages.
void HostVoice::ClaimSlot() {
  const Instant now = loop_.Now();
  for (Slot& slot : memory_.slots) {
    Instant ran_at = slot.ran_at;
    const Instant alive_at = std::max(ran_at, slot.standstill.vouched_at());
    if (slot.session != SessionId{} && io::Within(kSlotLapse, alive_at, now)) continue;
    if (!slot.ran_at.compare_exchange_strong(ran_at, now)) continue;
    slot.untaken = 0;
    slot.standstill.Clear();
    slot.spoken_for_at = slot.called_for_at = Instant::min();
    slot.session = own_;
    slot_ = &slot;
    return;
  }
}

bool HostVoice::Attend() {
  if (!HasSlot()) ClaimSlot();
  if (!HasSlot()) return false;
  const Instant now = loop_.Now();
  slot_->ran_at = now;
  slot_->standstill.NoteLoopsThread(neighbours_->own_thread());
  const std::uint64_t needed = slot_ - memory_.slots.data() + 1;
  if (memory_.used < needed) memory_.used = needed;
  if (TakeTurn(memory_.counted_at, kWordPeriod, now)) {
    memory_.crowd = std::ranges::count_if(UsedSlots(), [&](const Slot& slot) {
      return slot.session != SessionId{} && io::Within(kSlotLapse / 2, slot.ran_at, now);
    });
  }
  return memory_.crowd >= kLeastCrowd;
}

bool HostVoice::WantsWord() const {
  return HasSlot() && slot_->untaken == 0 && !unshared_ && left_at_ <= loop_.Now() - kWordPeriod;
}

void HostVoice::Leave(wire::Word word) {
  left_at_ = loop_.Now();
  if (!HasSlot() || !slot_->word.Write(word)) {
    unshared_ = std::move(word);
    return;
  }
  slot_->left_at = left_at_;
  slot_->untaken = 1;
}

Instant HostVoice::SpokenForAt() const {
  const Instant at = HasSlot() ? slot_->spoken_for_at.load() : Instant::min();
  return at <= loop_.Now() ? at : Instant::min();
}

io::QueueDelay& HostVoice::delay() { return memory_.delay; }

// Also over a later one, which the next speaker puts back. So nothing wrong can stay.
void HostVoice::NoteView(std::uint64_t view, const wire::Shunning& shunning) {
  if (memory_.view == view && memory_.shunning_count == shunning.version.second) return;
  memory_.shunning.Write({view, shunning});
  memory_.shunning_count = shunning.version.second;
  memory_.view = view;
}

std::optional<wire::Shunning> HostVoice::NewsFor(std::uint64_t view,
                                                 const wire::Shunning& own) const {
  if (memory_.shunning_count <= own.version.second) return std::nullopt;
  auto posted = memory_.shunning.Read();
  return posted && posted->first == view ? std::optional(std::move(posted->second)) : std::nullopt;
}

void HostVoice::NoteSilentGateway() { memory_.met_silence_at = loop_.Now(); }

bool HostVoice::HasCauseToPing(Instant pinged_at, std::uint64_t view,
                               const wire::Shunning& own) const {
  const Instant met_silence_at = memory_.met_silence_at;
  return memory_.view != view || memory_.shunning_count > own.version.second ||
         (pinged_at < met_silence_at && met_silence_at <= loop_.Now());
}

// Each has its own moment in the period, so that the host tries some gateway all the time.
bool HostVoice::OwesOwnPing(Instant pinged_at) const {
  const Duration phase(static_cast<std::uint64_t>(own_) % kOwnPingPeriod.count());
  const auto round = [&](Instant at) { return (at + phase).time_since_epoch() / kOwnPingPeriod; };
  return round(pinged_at) != round(loop_.Now());
}

// Two that spend at once may pay for one ping.
bool HostVoice::MayWatch(Duration waited, Duration unheard) {
  const Instant now = loop_.Now();
  Instant until = memory_.watched_until;
  if (until < now || until > now + 2 * kWatchBurst * kWatchPeriod) until = now;
  const int burst = waited < kLongWait ? kWatchBurst : kWatchBurst / 2;
  if (until - now >= burst * kWatchPeriod) return unheard >= kLongestUnwatched;
  memory_.watched_until = until + kWatchPeriod;
  return true;
}

std::vector<wire::Word> HostVoice::TakeWords() {
  const Instant now = loop_.Now();
  if (!TakeTurn(memory_.spoke_at, kSpeakingPeriod, now)) return {};
  taken_.clear();
  std::vector<wire::Word> words;
  std::size_t bytes = 0;
  for (Slot& slot : UsedSlots()) {
    if (bytes >= kMostSpokenBytes) {
      memory_.spoke_at = now - kSpeakingPeriod;  // The next to tick speaks for the rest.
      break;
    }
    if (!io::Within(kWordLife, slot.ran_at, now)) continue;
    std::optional<wire::Word> word = slot.Take(/*again=*/false);
    if (!word) continue;
    bytes += slot.word.size();
    taken_.emplace_back(&slot, word->session);
    words.push_back(*std::move(word));
  }
  return words;
}

void HostVoice::AddOwnWord(std::vector<wire::Word>& words) {
  std::optional<wire::Word> word = std::exchange(unshared_, std::nullopt);
  if (!word && HasSlot()) word = slot_->Take(/*again=*/false);
  if (word) words.push_back(*std::move(word));
}

void HostVoice::NoteAnswered(Instant at) {
  memory_.answered_at = loop_.Now();
  Mark(taken_, at);
}

// A word that has been taken may lie in a silent gateway.
std::optional<std::vector<wire::Word>> HostVoice::TakeWordsForVoters() {
  const Instant now = loop_.Now();
  if (HasSlot() && io::Within(kVoterCallPeriod, slot_->called_for_at, now)) return std::nullopt;
  taken_to_voters_.clear();
  std::vector<wire::Word> words;
  for (Slot& slot : UsedSlots()) {
    if (&slot == slot_ || !io::Within(kWordLife, slot.ran_at, now)) continue;
    std::optional<wire::Word> word = slot.Take(io::Within(kLongestLeaseGap, slot.left_at, now));
    if (!word) continue;
    slot.called_for_at = now;
    taken_to_voters_.emplace_back(&slot, word->session);
    words.push_back(*std::move(word));
  }
  AddOwnWord(words);
  return words;
}

void HostVoice::NoteVotersAnswered() {
  memory_.answered_at = loop_.Now();
  Mark(taken_to_voters_, loop_.Now());
}

std::vector<SessionId> HostVoice::TakeLate(bool again) {
  const Instant now = loop_.Now();
  std::vector<SessionId> late;
  if (!again && !TakeTurn(memory_.sought_late_at, kSpeakingPeriod / 2, now)) return late;
  for (Slot& slot : UsedSlots()) {
    const SessionId session = slot.session;
    if (session == SessionId{} || session == own_ || late.size() == kMostLate) continue;
    if (slot.standstill.Vouch(*neighbours_, slot.ran_at, now, again) && slot.session == session) {
      late.push_back(session);
    }
  }
  return late;
}

HostVoice::ForKeeper HostVoice::for_keeper() const {
  return HasSlot() ? ForKeeper(*this, *slot_) : ForKeeper();
}

bool HostVoice::ForKeeper::HasSlot() const {
  return slot_ != nullptr && slot_->session == voice_->own_;
}

void HostVoice::ForKeeper::NoteTurn() const {
  if (HasSlot()) slot_->standstill.NoteLoopsThread(voice_->neighbours_->own_thread());
}

void HostVoice::ForKeeper::NoteKeeper() const {
  if (HasSlot()) slot_->standstill.NoteKeeper(voice_->neighbours_->own_thread());
}

bool HostVoice::ForKeeper::LeaveWord(Instant now) const {
  if (!HasSlot()) return false;
  const bool passed_on = io::Within(kLongestLeaseGap, slot_->standstill.vouched_at(), now) &&
                         io::Within(kLongestLeaseGap, voice_->memory_.answered_at, now);
  slot_->standstill.LeaveWord(now);
  return passed_on;
}

bool HostVoice::ForKeeper::TakeCall(Instant now, std::vector<SessionId>& late) const {
  if (!HasSlot()) return true;
  if (!TakeTurn(voice_->memory_.keeper_called_at, kVoterCallPeriod, now)) return false;
  late.clear();
  for (const Slot& slot : voice_->UsedSlots()) {
    if (&slot != slot_ && slot.standstill.HasWord(now)) late.push_back(slot.session);
  }
  return true;
}

void HostVoice::ForKeeper::NoteVotersAnswered(const std::vector<SessionId>& late,
                                              Instant now) const {
  if (late.empty()) return;
  voice_->memory_.answered_at = now;
  for (Slot& slot : voice_->UsedSlots()) {
    if (std::ranges::count(late, slot.session.load()) > 0) slot.standstill.NoteVouchedFor(now);
  }
}

void HostVoice::Mark(SpokenFor& clients, Instant at) {
  for (const auto& [slot, session] : std::exchange(clients, {})) {
    if (slot->session == session) slot->spoken_for_at = at;
  }
}

}  // namespace sluice::client
