// A deal of memory walks all streams. Where those are many, only some entries make one.
//
// The others admit just the steps that need none: those whose streams have been granted the room,
// or that find plenty. The rest wait for an entry that deals, and the leader sends one if need be.
// That entry too makes only so many deals, and the next goes on where it has stopped.
#pragma once

#include "core/records/state.h"

namespace sluice::core {

[[nodiscard]] bool HasManyStreams(const State& state);
// So many entries share the cost of one walk over all streams.
[[nodiscard]] LogIndex EntriesPerDeal(const State& state);
[[nodiscard]] bool MayDeal(const State& state);
// In one entry, but for those that finish the offer which is under way.
[[nodiscard]] std::size_t MostDeals(const State& state);
// After an entry that has dealt, or has offered room to a line that still waits.
void PutOffNextDeal(State& state);
// Whether the leader should send a DealRoom.
[[nodiscard]] inline bool AwaitsDeal(const State& state) {
  return state.deals.is_owed || state.deals.offers_made > 0;
}

}  // namespace sluice::core
