// Asking /proc about the threads of this host. Internal to this layer.
#pragma once

#include "io/descriptor.h"
#include "io/neighbours.h"

namespace sluice::io {

// The calling thread's PID namespace, and its number there.
[[nodiscard]] Neighbours::Thread OwnThread();
// Equal for threads that can look each other up by their numbers.
[[nodiscard]] std::uint32_t SpaceOf(Neighbours::Thread thread);

// Knows only the threads of the caller's space.
[[nodiscard]] Sighting SightByNumber(Neighbours::Thread thread);
// The calling thread's record, which can be read from any space.
[[nodiscard]] Descriptor OpenOwnRecord();
[[nodiscard]] Sighting SightByRecord(const Descriptor& record);

}  // namespace sluice::io
