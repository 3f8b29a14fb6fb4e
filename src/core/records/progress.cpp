#include "core/records/progress.h"

#include "core/records/state.h"

namespace sluice::core {
namespace {

StepStanding::Reading ReadingOf(const GroupProgress& group) {
  using enum StepStanding::Reading;
  if (!group.released.full()) return kHolding;
  if (group.gave_up) return kGaveUp;
  return group.contact == Contact::kSkipped ? kSkipped : kReleased;
}

}  // namespace

StepStanding StandingOf(const StagedStep& staged) {
  StepStanding standing{.stream = staged.stream,
                        .step = staged.step,
                        .attempt = AttemptOf(staged.epoch),
                        .fingerprint = staged.fingerprint,
                        .declared_at = staged.declared_at,
                        .participants = staged.declaration().participants,
                        .complete = staged.complete(),
                        .released = AllReleased(staged)};
  standing.groups.reserve(staged.holders.groups.size());
  for (std::size_t group = 0; group < staged.holders.groups.size(); ++group) {
    standing.groups.emplace_back(staged.GroupName(group), ReadingOf(staged.holders.groups[group]));
  }
  return standing;
}

void NoteCommitted(State& state, const StagedStep& staged, const Commit& commit) {
  StepProgress& progress = state.changes->progress[staged.generation];
  const StepProgress::TimedPut put{commit.participant, commit.spent_ms};
  if (!progress.longest_put || put.spent_ms > progress.longest_put->spent_ms) {
    progress.longest_put = put;
  }
  progress.ranks.push_back(commit.participant);
  if (commit.seal) progress.last_seal = put;
}

}  // namespace sluice::core
