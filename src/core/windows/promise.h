// What an admitted step is promised of memory, however it is cut into puts.
//
// A reservation allows for the puts that the step declares, or for one for each participant. More
// and smaller puts take more. So the promise grows with what the step's puts have cost so far, and
// admission then takes the difference back from steps that come later: see admission/shortfall.h.
#pragma once

#include "core/records/state.h"

namespace sluice::core {

// What the rest of a step will add to a cost of `so_far`, going by its bytes and by its ranks. The
// first puts may be unlike the rest, so it is the lesser, and no more than as much again until a
// rank has sealed.
[[nodiscard]] std::uint64_t ForeseenRest(const StagedStep& staged, std::uint64_t so_far);

// The part of a cost of the whole step that falls to its unwritten bytes.
[[nodiscard]] std::uint64_t PartToCome(const StagedStep& staged, std::uint64_t whole);
// The room that an unfinished step with this reservation has yet to fill.
[[nodiscard]] std::uint64_t RoomToFill(const StagedStep& staged, std::uint64_t reservation);
// What it would take beyond its promise, if all the rest came in puts that are mirrored.
[[nodiscard]] std::uint64_t MoreForSmallPuts(const State& state, const StagedStep& staged);
// It has more puts than ranks, and they have taken more than their part of its reservation.
[[nodiscard]] bool OutrunsReservation(const StagedStep& staged);
// Its puts take more than was reserved for them.
[[nodiscard]] inline bool Outgrown(const StagedStep& staged) {
  return staged.room.reservation &&
         staged.contents.stored_bytes + staged.room.promised_bytes > *staged.room.reservation;
}

// What the stream's unfinished steps after this one have stored. They cannot leave memory.
[[nodiscard]] std::uint64_t StoredAhead(const State& state, const StagedStep& staged);

// Refuses a put of so many bytes if it would take the step past all that the cluster can hold. That
// is kBackpressure if the stream's later steps are in its way. They wait for the same ranks, so
// only an abort frees them. Whether uneven nodes have a place for it is only an estimate, so a put
// that is still `unrefused` by them may try.
[[nodiscard]] Status CheckStillFits(const State& state, const StagedStep& staged,
                                    std::uint64_t bytes, bool unrefused = false);

// For a step that has just been completed. The stream's next ones are probably cut alike, and its
// record may be gone by then.
void NoteCut(const State& state, Stream& stream, const StagedStep& staged);
// What the stream's last complete step took, if it had so many bytes and outgrew the usual
// reservation. Otherwise 0.
[[nodiscard]] std::int64_t TookBefore(const Stream& stream, std::uint64_t expected_bytes);

// The live step before this one, if it is declared alike, and so probably cut alike.
[[nodiscard]] const StagedStep* ModelFor(const State& state, const StagedStep& staged);
// What that step takes, if it is cut finely. Otherwise 0.
[[nodiscard]] std::int64_t TakenByModel(const State& state, const StagedStep& staged);

}  // namespace sluice::core
