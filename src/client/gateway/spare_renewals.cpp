#include "client/gateway/spare_renewals.h"

#include <algorithm>

#include "base/periods.h"
#include "io/event_loop.h"
#include "io/shortage.h"

namespace sluice::client {

void RenewWhile(const std::function<bool()>& needed, SessionId session, const WayToVoters& way,
                const HostVoice::ForKeeper& voice) {
  constexpr Duration kLookPeriod = kLeasePeriod / 4;
  io::Shortage own;
  const io::Shortage::Scope scope(&own);
  io::Survive([&] {
    const auto created = io::EventLoop::Create();
    if (!created) return;
    io::EventLoop& loop = **created;
    std::vector<SessionId> late;
    VoterCalls calls(loop, [&] { voice.NoteVotersAnswered(std::exchange(late, {}), loop.Now()); });
    Instant due = loop.Now() + RandomPartOf(way.spread, loop);
    while (!own.struck() && needed()) {
      const Instant now = loop.Now();
      if (now >= due && !voice.LeaveWord(now) && voice.TakeCall(now, late)) {
        calls.Renew({.session = session, .putting = {}, .bare = true, .late = late}, way);
        due = now + std::max<Duration>(kLeasePeriod, way.spread);
      } else if (now >= due) {
        due = now + kLongestLeaseGap / 2;
      }
      loop.RunOnce(std::min(kLookPeriod, due - now));
    }
  });
}

}  // namespace sluice::client
