// Which waiting steps get their room, and which steps leave memory to make it.
#pragma once

#include "core/records/state.h"

namespace sluice::core {

// Whether a repair, or a step that has been admitted, waits for memory.
[[nodiscard]] bool RoomIsVital(const State& state);

// Admits whole steps, each stream's in order. A step is admitted if it fits its stream's window, or
// if it fits under the stream's quota in what all windows and the reserve for a lost host leave.
void Admit(State& state);

// See deal_pace.h.
[[nodiscard]] Status Apply(State& state, const DealRoom& deal);

}  // namespace sluice::core
