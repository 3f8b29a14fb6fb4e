// Two histories of one ledger, which began with salvages that had no disk in common.
//
// Only one can go on, and the higher index says nothing of which came later. So when a copy of the
// other turns up, the steps that ended on its side end here too, and every stream is in doubt. A
// step counts only if it is surely the one that was ended: its number may have been used anew.
#pragma once

#include <set>

#include "core/state.h"

namespace sluice::core {

// Otherwise `other` is an earlier state of this one's history, or has only what a salvage cut off.
[[nodiscard]] bool IsRival(const Overview& other, const Overview& state);
// It has ends only if `other` has gone on while it missed disks. If it had them all, somebody has
// put this one back on purpose, and its steps stay.
[[nodiscard]] MeetRival WhatEndedIn(const State& other, const State& state);
[[nodiscard]] Status Apply(State& state, const MeetRival& rival);

// Whether one of the `holders` of the other copy has left this history for it, with its disk.
[[nodiscard]] bool WasLeftFor(const Overview& state, const Overview& other,
                              const std::set<NodeId>& holders);

}  // namespace sluice::core
