// What streams cost the ledger, and when finished ones are forgotten.
#pragma once

#include "core/state.h"

namespace sluice::core {

inline constexpr std::size_t kMaxStreams = 16'384;

// After any change to the stream: counts its metadata, and notes whether it is finished.
void ReckonStream(State& state, const std::string& name, Stream& stream);

// For a stream that has just been added. Forgets the streams that finished longest ago, if they
// take too much memory; to the ledger, their names are then new again.
[[nodiscard]] Status MakeRoomForNewStream(State& state);
// For when the ledger is short of room. Cuts the finished streams, other than `spared`, down to an
// eighth of the budget: first their ranks go, and only then whole streams, the oldest first. A
// stream whose producers are restarting counts as finished, and once it is forgotten their repeats
// are new steps. False if nothing went.
bool ShedFinishedStreams(State& state, const Stream& spared);

}  // namespace sluice::core
