#include "core/records/stream.h"

#include <algorithm>

namespace sluice::core {

Phase Stream::phase() const {
  if (closed()) return Phase::kClosed;
  if (!writers.missed.empty()) return Phase::kProducerLost;
  if (!Finished()) return Phase::kActive;
  return dormancy.claim_lapsed ? Phase::kAbandoned : Phase::kIdle;
}

bool Stream::Unused() const {
  const bool had_writers =
      !writers.leases.empty() || !writers.former.detached.empty() || !writers.former.closed.empty();
  return steps.live.empty() && history.freed_steps == 0 && !had_writers && epochs.attempt == 0 &&
         !closed() && !loss && !origin;
}

Step Stream::End() const {
  return std::max(steps.live.empty() ? 0 : steps.live.rbegin()->first + 1, history.freed.End());
}

std::optional<Step> Stream::Lowest() const {
  std::set<Step> firsts;
  if (!steps.live.empty()) firsts.insert(steps.live.begin()->first);
  if (!history.freed.intervals.empty()) firsts.insert(history.freed.intervals.begin()->first);
  return firsts.empty() ? std::nullopt : std::optional(*firsts.begin());
}

void Stream::NoteDeclaration(const StagedStep& staged) {
  const std::uint32_t participants = staged.declaration().participants;
  newest = {staged.declared_at, participants, staged.expected_bytes,
            staged.declaration().fill_timeout};
  writers.last_seals.reserve(participants);
  writers.last_seals.resize(std::max<std::size_t>(writers.last_seals.size(), participants));
  writers.missed = {writers.lost.begin(), writers.lost.lower_bound(participants)};
  writers.former.missed.EraseFrom(participants);
  writers.newest_discarded = false;
  parting_note.reset();
  ending.OnStepDeclared(staged.declared_at);
  beginning.written_from = std::min(beginning.written_from.value_or(staged.step), staged.step);
}

void Stream::ForgetWriters() {
  writers = {.opens_from = writers.opens_from, .newest_discarded = writers.newest_discarded};
  ending.ForgetWriters();
  roll_call = {};
  newest.participants = 0;
}

}  // namespace sluice::core
