#include "core/steps/progress.h"

#include "core/steps/buffers.h"

namespace sluice::core {
namespace {

StepStanding::Reading ReadingOf(const GroupProgress& group) {
  using enum StepStanding::Reading;
  if (!group.released.full()) return kHolding;
  if (group.gave_up) return kGaveUp;
  return group.contact == Contact::kSkipped ? kSkipped : kReleased;
}

}  // namespace

StepStanding StandingOf(const Buffer& buffer) {
  StepStanding standing{.stream = buffer.stream,
                        .step = buffer.step,
                        .attempt = AttemptOf(buffer.epoch),
                        .fingerprint = buffer.fingerprint,
                        .declared_at = buffer.declared_at,
                        .participants = buffer.declaration().participants,
                        .complete = buffer.complete(),
                        .released = AllReleased(buffer)};
  standing.groups.reserve(buffer.groups.size());
  for (std::size_t group = 0; group < buffer.groups.size(); ++group) {
    standing.groups.emplace_back(buffer.GroupName(group), ReadingOf(buffer.groups[group]));
  }
  return standing;
}

void NoteCommitted(State& state, const Buffer& buffer, const Commit& commit) {
  StepProgress& progress = state.changes->progress[buffer.generation];
  const StepProgress::TimedPut put{commit.participant, commit.spent_ms};
  if (!progress.longest_put || put.spent_ms > progress.longest_put->spent_ms) {
    progress.longest_put = put;
  }
  if (commit.seal) progress.last_seal = put;
}

}  // namespace sluice::core
