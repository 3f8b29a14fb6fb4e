#include "client/gateway/standstill.h"

#include "base/periods.h"

namespace sluice::client {
namespace {

// So that a thread which has got a dead one's number cannot hold its lease for ever.
constexpr Duration kLongestStandstill = 60s;

// One that is blocked may be frozen, with its whole process.
bool WantsACore(io::Neighbours& neighbours, std::atomic<io::Neighbours::Thread>& named) {
  io::Neighbours::Thread thread = named;
  if (thread == 0) return false;
  const io::Sighting::State state = neighbours.Sight(thread).state;
  if (state == io::Sighting::State::kHalted) named.compare_exchange_strong(thread, 0);
  return state == io::Sighting::State::kRunnable;
}

}  // namespace

void Standstill::Clear() {
  loops_thread_ = keeper_ = 0;
  word_at_ = vouched_at_ = Instant::min();
}

bool Standstill::HasWord(Instant now) const { return io::Within(kLongestLeaseGap, word_at_, now); }

bool Standstill::Vouch(io::Neighbours& neighbours, Instant ran_at, Instant now, bool again) {
  const bool is_due = !io::Within(kLongestLeaseGap, ran_at, now) &&
                      io::Within(kLongestStandstill, ran_at, now) &&
                      (again || !io::Within(kLeasePeriod, vouched_at_, now));
  const bool lives =
      HasWord(now) ||
      (is_due && (WantsACore(neighbours, loops_thread_) || WantsACore(neighbours, keeper_)));
  if (lives) NoteVouchedFor(now);
  return lives;
}

void Standstill::NoteVouchedFor(Instant now) {
  word_at_ = Instant::min();
  vouched_at_ = now;
}

}  // namespace sluice::client
