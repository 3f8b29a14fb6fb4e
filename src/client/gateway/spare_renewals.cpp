#include "client/gateway/spare_renewals.h"

#include <algorithm>

#include "base/periods.h"
#include "io/event_loop.h"
#include "io/shortage.h"

namespace sluice::client {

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
      loop.RunOnce(kTickPeriod);
    }
  });
}

}  // namespace sluice::client
