#include "node/leader/passed_over.h"

#include <algorithm>
#include <ranges>

#include "core/streams/holders.h"

namespace sluice::node {
namespace {

// The ranks below this have completed a later step. Only the last few steps are looked at.
Rank RanksPast(const core::State& state, const core::Stream& stream,
               const core::StagedStep& staged) {
  constexpr std::size_t kLiveLooks = 4;
  Rank ranks = 0;
  const auto look_at = [&](const core::StagedStep& later) {
    if (later.step > staged.step && later.complete() && later.epoch == staged.epoch) {
      ranks = std::max(ranks, later.declaration().participants);
    }
  };
  for (const auto& [step, generation] :
       stream.steps.live | std::views::reverse | std::views::take(kLiveLooks)) {
    look_at(state.steps.at(generation));
  }
  for (const auto& [step, generation] : stream.steps.remembered)
    look_at(state.remembered.at(generation));
  return ranks;
}

}  // namespace

bool IsPassedOver(const core::State& state, const core::StagedStep& staged,
                  const std::function<Step(Token)>& step_of) {
  const core::Stream& stream = state.streams.at(staged.stream);
  if (core::IsFirmlyHeld(staged) || stream.End() == staged.step + 1) return false;
  const Rank past = RanksPast(state, stream, staged);
  return std::ranges::any_of(
      std::views::iota(0U, staged.declaration().participants), [&](Rank rank) {
        if (staged.sealed.Has(rank)) return false;
        if (rank < past) return true;
        const std::optional<core::WriterLease> writer = stream.writers.leases.Find(rank);
        return (writer && step_of(writer->token) > staged.step) ||
               step_of(core::TokenWithoutLease(staged.stream, rank)) > staged.step;
      });
}

}  // namespace sluice::node
