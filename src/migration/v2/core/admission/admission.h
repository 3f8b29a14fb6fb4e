// Which waiting buffers get their room, and which buffers leave memory to make it.
#pragma once

#include "migration/v2/core/state.h"

namespace sluice::migration::v2 {

// Admits whole buffers, each stream's in step order. The step that a stream's readers need next
// comes before any backlog, and a backlog leaves room for it, also before it is declared.
void Admit(State& state);

}  // namespace sluice::migration::v2
