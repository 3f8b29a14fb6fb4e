// Which writer has each rank of a stream, and the counts that follow from that.
//
// A dormant stream keeps no leases, only how each rank stood and how often it was opened. A rank
// gets a lease back, of no writer in particular, when a command is about it.
#pragma once

#include "core/records/stream.h"

namespace sluice::core {

// Gives the rank to this writer.
void SetLease(Stream& stream, Rank rank, const WriterLease& lease);
// For a writer whose open is withdrawn. The rank stands as before. But a writer that was running
// stays fenced, so the rank will be lost as if that one had been dropped.
void Vacate(Stream& stream, Rank rank);
void MarkLost(Stream& stream, Rank rank, bool lost);

// The rank's lease, or the one that it would get back. None if no writer has opened it.
[[nodiscard]] std::optional<WriterLease> HolderOf(const Stream& stream, Rank rank);
[[nodiscard]] std::optional<Replaced> StandingOf(const Stream& stream, Rank rank);
[[nodiscard]] Tenure TenureOf(const Stream& stream, Rank rank);
// Fails with kFenced if the rank has been opened since. Tenure 0 takes no rank, and passes.
[[nodiscard]] Status CheckOwner(const std::string& name, const Stream& stream, Rank rank,
                                Tenure tenure);
// Whether the rank's owner has no lease, so that its death would not be noticed.
[[nodiscard]] bool LacksLease(const Stream& stream, Rank rank);
// "process 4711 on 'c7'"
[[nodiscard]] std::string Describe(const WriterLease& writer);

// For a stream that goes dormant.
void DropLeases(Stream& stream);
// Does nothing unless the rank's lease was dropped.
void RestoreLease(Stream& stream, Rank rank);
// Readers are told of lost ranks that have leases. So one of the others gets its own back when it
// is the only one left to tell of.
void KeepOneMissed(Stream& stream);

// Whether the writers have done what closes the stream.
[[nodiscard]] bool AllHaveClosed(const Stream& stream);
// For a live step that is about to be discarded. It may close the stream.
void NoteDiscarded(Stream& stream, const StagedStep& staged);

}  // namespace sluice::core
