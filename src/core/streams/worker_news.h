// Which of a group's workers are still to be told of a rewind.
//
// Each may keep results of its own, so the word that one has had says nothing of the others. A
// worker that had taken a discarded step is owed word under its name, whenever it returns. It may
// return under another, as on another host. So a new worker that is owed nothing takes over what
// one absent worker is, and that one stays owed only under its own name. But workers that
// have only ever run one after another may well share their results, so one is told for them all.
#pragma once

#include "core/records/stream.h"

namespace sluice::core {

void NoteWorkerReached(Group& group, WorkerName worker, Step step);
// For a rewind to `first`, which ends that attempt.
void LeaveWorkersBehind(Group& group, Step first, Attempt ending);
// For a worker that begins.
void NoteWorkerArrived(Group& group, const Resume& resume, Attempt present);
void NoteWorkerShown(Group& group, WorkerName worker, Attempt shown);
void NoteWorkerHeard(Group& group, WorkerName worker, Attempt heard, Attempt present);
// Another process confirms all that workers have been shown.
void ConfirmShownToWorkers(Group& group, Attempt present);
// An operator has answered for the group's rewinds up to that attempt, so no stranger need be told.
void CoverWorkers(Group& group, Attempt heard);

// The last attempt that it knows of, if it is owed word of a later one.
[[nodiscard]] std::optional<Attempt> HeardByWorker(const Group& group, WorkerName worker);

}  // namespace sluice::core
