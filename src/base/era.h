// An era begins when a cluster is founded, and whenever its ledger is salvaged.
#pragma once

#include <cstdint>
#include <map>

namespace sluice {

// At a salvage, what the ledger counts (terms, indices, generations, map versions) jumps to the
// next multiple of this, past any number that the lost entries can have handed out. It is five
// years of 100,000 entries a second.
inline constexpr std::uint64_t kEraSpan = std::uint64_t{1} << 44U;

// One that goes on without missing disks leaps by this many, past the salvages that only they know.
inline constexpr std::uint64_t kErasLeapt = 64;

// The count with which that one's era began.
constexpr std::uint64_t EraStart(std::uint64_t count) { return count - count % kEraSpan; }

// Names an era. A cluster that has lost every disk counts anew, and clients from before must not
// take it for their own, so this is drawn at random. It is a multiple of kAttemptsPerEra.
using Era = std::uint64_t;
inline constexpr std::uint64_t kAttemptsPerEra = std::uint64_t{1} << 24U;

constexpr Era FirstEra(std::uint64_t random) { return (random >> 25U) * kAttemptsPerEra; }
// Higher than `last`, so that the eras which followed from one founding form a range.
constexpr Era NextEra(Era last, std::uint64_t random) {
  return last + (1 + (random >> 44U)) * kAttemptsPerEra;
}
// Higher than the kErasLeapt that can follow `last`.
constexpr Era EraAfterLeap(Era last, std::uint64_t random) {
  return NextEra(last + kErasLeapt * NextEra(0, UINT64_MAX), random);
}

// Names one founding of a cluster, whatever salvages follow it. A cluster that goes on without
// missing disks keeps its id and key, but has another of these. 0 stands for none.
using FoundingId = std::uint64_t;
// That of every cluster which a release without them founded.
inline constexpr FoundingId kUnnamedFounding = 1;
// Those from which a founding has gone on by an accepted loss, with the index at which it did.
using GivenUpFoundings = std::map<FoundingId, std::uint64_t>;

constexpr FoundingId NewFounding(std::uint64_t random) { return random | FoundingId{1} << 63U; }

}  // namespace sluice
