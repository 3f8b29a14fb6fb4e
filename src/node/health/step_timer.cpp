#include "node/health/step_timer.h"

#include <algorithm>
#include <bit>

namespace sluice::node {
namespace {

// Complaints outlast the load that caused them.
constexpr Duration kAftermath = 2s;

std::uint64_t RanksIn(BufferState phase, const core::StagedStep& staged) {
  if (phase == BufferState::kFilling) return staged.declaration().participants;
  std::uint64_t ranks = 0;
  for (const core::GroupProgress& group : staged.holders.groups)
    ranks += group.released.members.size();
  return ranks;
}

}  // namespace

void StepTimer::OnChanges(const core::Changes& changes, Instant now) {
  for (const Generation generation : changes.steps) Follow(generation, now);
}

void StepTimer::OnRestored(Instant now) {
  for (const auto& [generation, spell] : std::exchange(spells_, {})) --spell.history->under_way;
  for (const auto& [generation, staged] : state_.steps) Follow(generation, now);
}

void StepTimer::Follow(Generation generation, Instant now) {
  const core::StagedStep* staged = state_.FindStep(generation);
  const BufferState phase = staged != nullptr ? staged->state() : BufferState::kReady;
  if (const auto spell = spells_.find(generation); spell != spells_.end()) {
    if (phase == spell->second.phase) return;
    History& history = *spell->second.history;
    history.times.push_back(now - spell->second.since);
    --history.under_way;
    history.left_at = now;
    spells_.erase(spell);
  }
  if (phase != BufferState::kFilling && phase != BufferState::kReading) return;
  Histories& histories = phase == BufferState::kFilling ? filling_ : reading_;
  History& history =
      histories[{std::bit_width(staged->expected_bytes), std::bit_width(RanksIn(phase, *staged))}];
  ++history.under_way;
  spells_[generation] = {phase, &history, now};
}

StepTimes StepTimer::At(Instant now) const {
  return {OfTheLargest(filling_, now), OfTheLargest(reading_, now)};
}

Duration StepTimer::OfTheLargest(const Histories& histories, Instant now) {
  for (const auto& [size, history] : histories) {
    if (history.under_way == 0 && now - history.left_at > kAftermath) continue;
    return history.times.empty() ? Duration::max() : std::ranges::min(history.times);
  }
  return {};
}

}  // namespace sluice::node
