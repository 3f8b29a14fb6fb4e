// How often each party shows that it is alive. The timeouts that wait for these signs are written
// in terms of them, in node/timeouts.h and beside their users. A duration that only one file cares
// about stays in that file.
#pragma once

#include "base/basics.h"

namespace sluice {

// Nodes and data links look at their clocks this often, so no timeout of theirs is finer.
inline constexpr Duration kTickPeriod = 20ms;
// The leader's to the other voters,
inline constexpr Duration kRaftHeartbeatPeriod = 2 * kTickPeriod;
// and down the tree to every node.
inline constexpr Duration kPulsePeriod = 50ms;
// A node's to the one that feeds it.
inline constexpr Duration kSubscriptionPeriod = 500ms;
// A watcher's to the leader, for as long as it has a complaint.
inline constexpr Duration kComplaintPeriod = 200ms;
// A client's to its gateway. It looks at its clock less often when idle, hence the longer gap.
inline constexpr Duration kLeasePeriod = 400ms;
inline constexpr Duration kLongestLeaseGap = 500ms;
// A client that has had to move often waits this long for a silent gateway.
inline constexpr Duration kMostGatewayPatience = 4s;

// However quick its peers are, a node is not called silent sooner than this.
inline constexpr Duration kLeastSilence = 100ms;

}  // namespace sluice
