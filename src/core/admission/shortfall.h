// Who goes on when more is promised than is free, because steps outgrew their reservations or nodes
// were lost.
//
// An unfinished step cannot leave memory. If all went on, they would fill it between them, and none
// could finish. So those that come later lose their reservations, and wait with what they have.
#pragma once

#include "core/budget/victims.h"
#include "core/records/state.h"

namespace sluice::core {

// The reservation that it gets back: no less than a finished step like it took.
[[nodiscard]] std::uint64_t RoomToResume(const State& state, const StagedStep& staged);

// Evicts what it can, and then deals the room out to the steps that were admitted: each stream's
// first unfinished one before any second one, and otherwise the oldest first. Whether any gained or
// lost its reservation.
bool ShareOutShortfall(State& state, Victims& victims);

}  // namespace sluice::core
