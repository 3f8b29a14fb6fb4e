#include "client/gateway/standstill.h"

#include "base/periods.h"

namespace sluice::client {
namespace {

// So that a thread which has got a dead one's number cannot hold its lease for ever.
constexpr Duration kLongestStandstill = 60s;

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
  const bool lives = HasWord(now) || (is_due && WantsACore(neighbours));
  if (lives) NoteVouchedFor(now);
  return lives;
}

// One that is blocked may be frozen, with its whole process. The loop's thread may be the program's
// own, which outlives the client, and an exec. The keeper does not.
bool Standstill::WantsACore(io::Neighbours& neighbours) {
  using enum io::Sighting::State;
  const io::Neighbours::Thread thread = loops_thread_;
  if (thread == 0) return false;
  const io::Sighting::State keeper = neighbours.Sight(keeper_).state;
  if (keeper == kHalted) {
    loops_thread_ = 0;  // Until its next turn.
    return false;
  }
  return keeper == kRunnable || neighbours.Sight(thread).state == kRunnable;
}

void Standstill::NoteVouchedFor(Instant now) {
  word_at_ = Instant::min();
  vouched_at_ = now;
}

}  // namespace sluice::client
