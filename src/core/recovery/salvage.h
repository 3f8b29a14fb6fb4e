// Going on from a state whose last entries may be missing.
//
// Those entries may have released, aborted or rewound any step that was only in memory, so none of
// those is kept. The end of a step that was sent to flash is on disk before anyone is told of it
// (cluster/disk_copies.h), so those stay if the disks vouch for the state (missing_disks.h). Each
// stream that may have lost a step remembers where, and takes no more until it is rewound.
//
// If the operator has named the voters as gone, every complete step stays instead, and is in doubt:
// each consumer's Next tells of that first, and so does each handle's first open of one by number.
// An export carries that for each step, and it lasts where the step is imported until `sluice
// forget`.
#pragma once

#include "core/records/state.h"
#include "core/recovery/missing_disks.h"

namespace sluice::core {

struct NewEra {
  LogIndex first_index = 0;
  Era era = 0;
  bool vouched = false;  // The state has every entry that was reported on disk.
  DiskIds disks{};
  std::optional<AcceptedLoss> accepted{};
  bool tied = false;  // As many witnesses have another state of this entry. See disputes.h.
  bool keeps_in_doubt = false;  // Never with `vouched`.
};

// Whether it has more that outlasts a reboot than the records of finished streams: a step on flash,
// a subscription, a quota, or the files of a loss.
[[nodiscard]] bool NeedsItsDisks(const State& state);

void Salvage(State& state, const NewEra& next);
// For a ledger that turns out to lack calls that it had vouched for. It may have been serving other
// clients meanwhile, so its complete steps stay. So do the files of steps that it lacks.
void PutAllInDoubt(State& state, Era era);

[[nodiscard]] bool IsInDoubt(const State& state, const StagedStep& staged);
// The same for all steps in doubt, and never 0. It changes when a handle must be told again.
[[nodiscard]] LogIndex DoubtedSince(const State& state);
// Whether the group's Next tells of the step's doubt with the stream's loss. A stream that had a
// history here has not taken the loss that came with an imported step.
[[nodiscard]] bool LossTellsOfDoubt(const State& state, const StagedStep& staged,
                                    const std::string& group);

// They stay out of the freed steps, so that they read as lost.
void DropAsLost(State& state, Stream& stream, const std::vector<Step>& steps);

// For a caller in `epoch` who has the step open. Unless a salvage since may have lost that very
// step, this is the epoch that stands for the caller's in the present era. Otherwise it is the
// caller's own.
[[nodiscard]] Epoch EpochForStep(const State& state, const Stream& stream, Epoch epoch, Step step);
// The same for its release, which may be by number.
[[nodiscard]] Epoch EpochForRelease(const State& state, const Stream& stream, Epoch epoch,
                                    Step step);
// Whether a release in that epoch has nothing left to do. Otherwise one of an earlier era names a
// step that has been written since, and its caller has yet to hear of the loss.
[[nodiscard]] bool WentWithSalvage(const State& state, const Stream& stream, Epoch epoch,
                                   const Release& release);

// Whether `epoch` is of an earlier era, and the salvages since have cost the stream nothing.
[[nodiscard]] bool LostNothingSince(const State& state, const Stream& stream, Epoch epoch);

// Whether the command is from an era of which this ledger may lack even what was on disk. It shows
// that its stream existed then, and had reached its epoch.
[[nodiscard]] bool RevealsLoss(const State& state, const StreamCommand& command);
void NoteRevealedLoss(Stream& stream, Epoch epoch);

}  // namespace sluice::core
