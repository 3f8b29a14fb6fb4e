// Renews a lease from another thread, while one turn of the client's loop lasts too long.
// See journal/renewing-through-voters.md.
#pragma once

#include <functional>

#include "client/gateway/host_voice.h"
#include "client/gateway/voter_calls.h"

namespace sluice::client {

// For as long as `needed()`, it leaves word for its neighbours. While none passes that on, it calls
// the voters, on a loop of its own. Without the memory or the descriptors for that, it returns
// early, and the client is none the worse.
void RenewWhile(const std::function<bool()>& needed, SessionId session, const WayToVoters& way,
                const HostVoice::ForKeeper& voice);

}  // namespace sluice::client
