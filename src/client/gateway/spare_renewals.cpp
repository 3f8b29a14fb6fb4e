#include "client/gateway/spare_renewals.h"

#include <algorithm>

#include "base/periods.h"
#include "io/event_loop.h"
#include "io/shortage.h"

namespace sluice::client {
namespace {

constexpr Duration kWatchPeriod = 250ms;
// Periods are counted, so that a suspension is only one. An idle loop turns within two.
constexpr int kPeriodsOfLongTurn = 2;

// Calls the voters, on a loop of its own, for as long as `needed()`. Without the memory or the
// descriptors for that, it returns early, and the client is none the worse.
void RenewWhile(const std::function<bool()>& needed, SessionId session, const WayToVoters& way) {
  io::Shortage own;
  const io::Shortage::Scope scope(&own);
  io::Survive([&] {
    const auto created = io::EventLoop::Create();
    if (!created) return;
    io::EventLoop& loop = **created;
    VoterCalls calls(loop, [] {});
    Instant due = loop.Now() + RandomPartOf(way.spread, loop);
    while (!own.struck() && needed()) {
      if (loop.Now() >= due) {
        calls.Renew(wire::Ping{.session = session, .putting = {}, .bare = true}, way);
        due = loop.Now() + std::max<Duration>(kLeasePeriod, way.spread);
      }
      loop.RunOnce(std::clamp<Duration>(due - loop.Now(), {}, kWatchPeriod));
    }
  });
}

}  // namespace

Status SpareRenewals::Start(SessionId session) {
  return io::Thread::Start([this, session] { Run(session); }).map([this](io::Thread started) {
    thread_ = std::move(started);
  });
}

void SpareRenewals::GiveUp() {
  const std::scoped_lock lock(sleep_mutex_);
  has_ended_ = true;
  ended_.notify_one();
}

void SpareRenewals::Stop() {
  GiveUp();
  thread_.Join();
}

void SpareRenewals::NoteTurn(const std::shared_ptr<const WayToVoters>& way) {
  ++turns_;
  if (way == way_) return;
  const std::scoped_lock lock(way_mutex_);
  way_ = way;
}

void SpareRenewals::Run(SessionId session) {
  std::shared_ptr<const WayToVoters> way;
  std::uint64_t turns = 0;
  int periods = 0;
  std::unique_lock lock(sleep_mutex_);
  while (!ended_.wait_for(lock, kWatchPeriod, [this] { return has_ended_.load(); })) {
    if (const std::unique_lock way_lock(way_mutex_, std::try_to_lock); way_lock) way = way_;
    const std::uint64_t before = std::exchange(turns, turns_);
    periods = turns == before ? periods + 1 : 0;
    if (periods < kPeriodsOfLongTurn || !way) continue;
    lock.unlock();
    RenewWhile([&] { return turns_ == turns && !has_ended_; }, session, *way);
    lock.lock();
  }
}

}  // namespace sluice::client
