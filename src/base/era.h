// An era begins whenever the ledger is salvaged. Whatever the ledger counts (terms, indices,
// generations, map versions, epochs) then jumps to the era's start, past any number that the lost
// entries can have handed out. A cluster that has never been salvaged is in the era that starts at
// 0.
#pragma once

#include <cstdint>

namespace sluice {

// Five years of 100,000 entries a second.
inline constexpr std::uint64_t kEraSpan = std::uint64_t{1} << 44U;

constexpr std::uint64_t EraOf(std::uint64_t count) { return count - count % kEraSpan; }

}  // namespace sluice
