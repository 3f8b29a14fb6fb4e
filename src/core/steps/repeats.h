// A step opens only once one run has put or repeated all of it.
//
// A run that follows a dead one may have other values, so it finishes that one's step only by
// repeating its puts and seals. Ranks may come in any order, even from one thread, so no seal is
// kept waiting for that. If the last comes too soon, the ranks whose puts are still to be repeated
// count as missing again.
//
// A rank that goes on to later steps, or closes, shows nothing. It may be of a stage that has taken
// the dead run's work up, or of a model that will yet put other values. Only its user knows, who
// gives both runs one name or accepts the part.
#pragma once

#include <string_view>

#include "core/records/state.h"

namespace sluice::core {

// A Slurm job's name stands for any of its steps, since not every process of a launch knows that.
// Likewise, a job's name that tells of no mpiexec stands for any.
[[nodiscard]] bool IsSameRun(std::string_view one, std::string_view other);

// For an open that is about to replace the rank's lease. Two launches of one job may pass for one
// run. But a launch whose rank has died opens no more ranks, so that rank must seal again.
void NoteRelaunch(State& state, const Stream& stream, const SetWriter& open);

// What a commit makes or repeats.
struct RunsPart {
  std::string_view run;  // Empty if the writer's name does not count. It is then the step's last.
  std::optional<std::uint32_t> put;  // A place among the step's puts.
  std::optional<Rank> seal;
};

// Once its put is in the step, but before its seal is counted, and before the step's run changes.
void NoteRunHas(State& state, StagedStep& staged, const RunsPart& part, bool is_new_put);
// Whether the rank has a put that a run of that name has yet to repeat.
[[nodiscard]] bool LacksPutOf(const StagedStep& staged, std::string_view run, Rank rank);
// Counts all of the rank's part as repeated.
void AdoptPart(State& state, StagedStep& staged, std::string_view run, Rank rank);
// Whether that repeat is the last that the step awaits.
[[nodiscard]] bool IsLastRepeat(const StagedStep& staged, const RunsPart& part);
// For a step whose last rank has just sealed, or that awaits repeats. It works out which ranks are
// missing.
void AwaitRepeats(StagedStep& staged);

}  // namespace sluice::core
