// Which waiting buffers get their room, and which buffers leave memory to make it.
#pragma once

#include "core/state.h"

namespace sluice::core {

// Whether a repair, or a step that has been admitted, waits for memory.
[[nodiscard]] bool RoomIsVital(const State& state);

// Admits whole buffers, each stream's in step order. The step that a stream's readers need next
// comes before any backlog, and a backlog leaves room for it, also before it is declared.
void Admit(State& state);

}  // namespace sluice::core
