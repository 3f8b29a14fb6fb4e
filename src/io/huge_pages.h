// Huge pages for shared memory, which most systems give it only when asked.
#pragma once

#include "base/basics.h"

namespace sluice::io {

inline constexpr std::size_t kHugePageBytes = 2 * kMiB;

// Only advice. It works on each aligned stretch that has a page already, and copies those that it
// has, so it is best given while the rest is still holes.
void MakeHuge(ByteSpan memory);

// For a ring that a host's processes fill in turn. Each would fault on each small page, which costs
// it several times the copy. So whoever is the first to take `bytes` from `start` on, counted in
// all that was ever taken, asks for the huge pages that begin there.
void MakeHugeOnFirstLap(ByteSpan ring, std::uint64_t start, std::uint64_t bytes);

}  // namespace sluice::io
