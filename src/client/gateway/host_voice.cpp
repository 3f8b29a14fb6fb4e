#include "client/gateway/host_voice.h"

#include <atomic>

#include "base/periods.h"
#include "transfer/flow/board.h"

namespace sluice::client {
namespace {

// Part of the shared memory's name. Change it with anything in HostVoice::Memory.
constexpr int kVoiceVersion = 2;
constexpr std::size_t kVoiceSlots = 4096;
constexpr std::size_t kSlotsTried = 32;
constexpr Duration kSlotLapse = 2s;
// Two pings fall within each idle tick, so one may be lost.
constexpr Duration kSpeakingPeriod = kLongestLeaseGap / 4;
// An older word does not show that its client still runs.
constexpr Duration kWordLife = kLongestLeaseGap * 3 / 5;
// Fewer send less by themselves.
constexpr std::size_t kLeastCrowd = 8;
// Sooner than TCP would probe.
constexpr Duration kOwnPingPeriod = 8s;

}  // namespace

struct HostVoice::Slot {
  std::atomic<SessionId> session;
  std::atomic<Instant> ran_at;
  std::atomic<std::uint64_t> has_word;
  std::atomic<Instant> spoken_for_at;
};

struct HostVoice::Memory {
  std::atomic<Instant> spoke_at;
  std::atomic<Instant> met_silence_at;
  std::atomic<std::uint64_t> view;  // Of the last speaker to have been answered.
  std::array<Slot, kVoiceSlots> slots;
};

HostVoice::HostVoice(io::Loop& loop, const wire::Credentials& credentials, SessionId own)
    : loop_(loop),
      own_(own),
      neighbours_(
          loop.Meet(fmt::format("{}-voice-{}", transfer::BoardName(credentials), kVoiceVersion),
                    sizeof(Memory), [] {})),
      memory_(*reinterpret_cast<Memory*>(neighbours_->memory().data())) {}

bool HostVoice::HasSlot() const { return slot_ != nullptr && slot_->session == own_; }

void HostVoice::LeaveWord() {
  const Instant now = loop_.Now();
  for (std::size_t tried = 0; tried < kSlotsTried && !HasSlot(); ++tried) {
    Slot& slot = memory_.slots[(static_cast<std::uint64_t>(own_) + tried) % kVoiceSlots];
    Instant ran_at = slot.ran_at;
    if (slot.session != SessionId{} && io::Within(kSlotLapse, ran_at, now)) continue;
    if (!slot.ran_at.compare_exchange_strong(ran_at, now)) continue;
    slot.spoken_for_at = Instant::min();
    slot.session = own_;
    slot_ = &slot;
  }
  if (!HasSlot()) return;
  slot_->ran_at = now;
  slot_->has_word = 1;
}

void HostVoice::TakeWordBack() {
  if (HasSlot()) slot_->has_word = 0;
}

Instant HostVoice::SpokenForAt(std::uint64_t view) const {
  if (!HasSlot() || memory_.view != view) return Instant::min();
  const Instant at = slot_->spoken_for_at;
  return at <= loop_.Now() ? at : Instant::min();
}

// Each has its own moment in the period, so that the host tries some gateway all the time.
bool HostVoice::OwesOwnPing(Instant pinged_at) const {
  const Instant now = loop_.Now();
  const Instant met_silence_at = memory_.met_silence_at;
  if (pinged_at < met_silence_at && met_silence_at <= now) return true;
  const Duration phase(static_cast<std::uint64_t>(own_) % kOwnPingPeriod.count());
  const auto round = [&](Instant at) { return (at + phase).time_since_epoch() / kOwnPingPeriod; };
  return round(pinged_at) != round(now);
}

void HostVoice::NoteSilentGateway() { memory_.met_silence_at = loop_.Now(); }

std::vector<SessionId> HostVoice::TakeWords() {
  const Instant now = loop_.Now();
  Instant spoke_at = memory_.spoke_at;
  if (io::Within(kSpeakingPeriod, spoke_at, now) ||
      !memory_.spoke_at.compare_exchange_strong(spoke_at, now)) {
    return {};
  }
  std::vector<Slot*> crowd;
  for (Slot& slot : memory_.slots) {
    if (slot.session != SessionId{} && io::Within(kWordLife, slot.ran_at, now))
      crowd.push_back(&slot);
  }
  if (crowd.size() < kLeastCrowd) return {};

  taken_.clear();
  taken_at_ = now;
  std::vector<SessionId> sessions;
  for (Slot* const slot : crowd) {
    if (sessions.size() == kMostSpokenFor) {
      memory_.spoke_at = spoke_at;  // The next to tick speaks for the rest.
      break;
    }
    const SessionId session = slot->session;
    if (slot->has_word.exchange(0) == 0) continue;
    taken_.emplace_back(slot, session);
    sessions.push_back(session);
  }
  return sessions;
}

void HostVoice::NoteAnswered(std::uint64_t view) {
  if (taken_.empty()) return;
  memory_.view = view;
  for (const auto& [slot, session] : std::exchange(taken_, {})) {
    if (slot->session == session) slot->spoken_for_at = taken_at_;
  }
}

}  // namespace sluice::client
