// How long members wait for each other. Each wait must outlast the ones that it is built from.
#pragma once

#include "base/periods.h"

namespace sluice::consensus {

// A voter may campaign early against a leader that the host distrusts, once it has missed this
// much.
inline constexpr Duration kLeastDistrusted = 2 * kRaftHeartbeatPeriod;
// A follower that is silent for longer is not counted on when votes are moved.
inline constexpr Duration kAnswerTime = 150ms;

// It backs off on slow paths, and goes back to its least after a calm.
inline constexpr Duration kElectionTimeout = 300ms;
inline constexpr Duration kMaxElectionTimeout = 3s;
inline constexpr Duration kCalm = 10s;
// A leader heard this recently is defended against candidates. It is under the least election
// timeout, so the first follower to time out is not turned away by the others.
inline constexpr Duration kLoyalty = kElectionTimeout * 3 / 4;
// A follower silent for this long is sent only heartbeats, not the same backlog again and again.
inline constexpr Duration kAbsence = 2 * kElectionTimeout;
// A voter whose log is behind for longer protects nothing.
inline constexpr Duration kLongestLag = 1s;

// A member with no leader asks the others for their testimony this often,
inline constexpr Duration kPollInterval = 50ms;
// or this often while they keep a leader that it lacks, as when it was removed unawares.
inline constexpr Duration kSlowPollInterval = 250ms;
inline constexpr Duration kTestimonyLifetime = 700ms;
// How long seats that look like a majority get to elect a leader. They may be unable to, if they
// know an older membership. It doubles with each refounding, in case they were merely slow.
inline constexpr Duration kLeastPatience = 2s;
inline constexpr Duration kMostPatience = 16s;
// Nodes with a state but no log then look into a salvage one at a time, so that an outage does not
// have every node ask every other.
inline constexpr Duration kStrandedAfter = 2s;
inline constexpr Duration kStrandedLaterPerNode = 50ms;
// Once the living have answered, a salvage gives nodes that it takes for dead this long.
inline constexpr Duration kPatienceForTheDead = 3s;

}  // namespace sluice::consensus
