// Which waiting buffers get their room, and which buffers leave memory to make it.
#pragma once

#include "core/state.h"

namespace sluice::core {

// Admits whole buffers, each stream's in step order. A stream's oldest step comes before any
// stream's backlog, and a backlog leaves room for one step of every other stream.
void Admit(State& state);

// Whether a waiting buffer is held by its queue limit, so that more room would not help it.
[[nodiscard]] bool OverQueueLimit(const State& state, const Buffer& buffer);
// Why a waiting buffer waits, in words.
[[nodiscard]] std::string WhyWaiting(const State& state, const Buffer& buffer);

}  // namespace sluice::core
