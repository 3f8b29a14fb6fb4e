// Renews a lease from another thread, while one turn of the client's loop lasts too long.
// See journal/renewing-through-voters.md.
#pragma once

#include <functional>

#include "client/gateway/voter_calls.h"

namespace sluice::client {

// Calls the voters, on a loop of its own, for as long as `needed()`. Without the memory or the
// descriptors for that, it returns early, and the client is none the worse.
void RenewWhile(const std::function<bool()>& needed, SessionId session, const WayToVoters& way);

}  // namespace sluice::client
