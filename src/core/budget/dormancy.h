// What streams cost the ledger, and when finished ones go dormant.
#pragma once

#include <functional>

#include "core/records/state.h"

namespace sluice::core {

inline constexpr std::size_t kMaxStreams = 16'384;
inline constexpr std::size_t kMaxDormantStreams = 4'194'304;

// After any change to the stream: counts its metadata, and notes whether it is finished.
void ReckonStream(State& state, const std::string& name, Stream& stream);

// A stream that is not among the state's: as it was when it went dormant, or else as it would
// begin.
[[nodiscard]] Stream Recall(const State& state, const std::string& name);
[[nodiscard]] Stream Recall(const State& state, const NameHash& name);
// Makes finished streams dormant under names that are new, if the ledger can remember more.
[[nodiscard]] Status AddDormant(State& state, Stream stream, std::span<const NameHash> names);
// For a stream that has just been added. The streams that finished longest ago go dormant, if they
// take too much memory. None is ever forgotten, so a name that is not `dormant` is refused once
// the ledger cannot remember more.
[[nodiscard]] Status MakeRoomForNewStream(State& state, bool dormant);
// For a parting note, which must not take what steps or other streams need.
[[nodiscard]] bool HasRoomForNote(const State& state, std::uint64_t bytes);
[[nodiscard]] Status Apply(State& state, const ForgetStreams& forget);
// For a recalled stream that stays among the state's.
void EndDormancy(State& state, const std::string& name);
// For when the ledger is short of room. Finished streams other than `spared` go dormant, the
// largest first, until they fit the eighth of the budget that they share with the dormant ones.
// That would end a crashed stream's floor, so for a few such the ledger borrows instead. False if
// none went.
bool ShedFinishedStreams(State& state, const Stream& spared);
// For dormant streams that an earlier release encoded.
void RewriteDormant(State& state, const std::function<Bytes(ByteView)>& rewrite);

// No more room is kept for the stream, if it has been finished ever since that entry.
void NoteClaimLapsed(State& state, Stream& stream, LogIndex finished_at);
// A finished stream counts as finished just now.
void RenewClaim(State& state, const std::string& name, Stream& stream);

}  // namespace sluice::core
