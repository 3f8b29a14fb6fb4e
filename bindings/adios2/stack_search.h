// Finds an object that a caller holds and does not pass on. See journal/adios2-plugin.md.
#pragma once

#include <functional>

#include "base/basics.h"

namespace sluice::adios {

using IsSought = std::function<bool(const void* address, ByteView copy)>;

// The first address in the callers' registers and frames, from the nearest on, that is sought, to
// judge by a copy of `bytes` bytes there. Null if none is. Those that cannot be read are left out.
[[nodiscard]] void* FindInCallers(std::size_t bytes, const IsSought& is_sought);

}  // namespace sluice::adios
