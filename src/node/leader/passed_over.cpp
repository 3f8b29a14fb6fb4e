#include "node/leader/passed_over.h"

#include <algorithm>
#include <ranges>

#include "core/streams/skips.h"

namespace sluice::node {
namespace {

// The ranks below this have completed a later step. Only the last few steps are looked at.
Rank RanksPast(const core::State& state, const core::Stream& stream, const core::Buffer& buffer) {
  constexpr std::size_t kLiveLooks = 4;
  Rank ranks = 0;
  const auto look_at = [&](const core::Buffer& later) {
    if (later.step > buffer.step && later.complete() && later.epoch == buffer.epoch) {
      ranks = std::max(ranks, later.declaration().participants);
    }
  };
  for (const auto& [step, generation] :
       stream.live | std::views::reverse | std::views::take(kLiveLooks)) {
    look_at(state.buffers.at(generation));
  }
  for (const auto& [step, generation] : stream.remembered) look_at(state.remembered.at(generation));
  return ranks;
}

}  // namespace

bool IsPassedOver(const core::State& state, const core::Buffer& buffer,
                  const std::function<Step(Token)>& step_of) {
  const core::Stream& stream = state.streams.at(buffer.stream);
  if (core::IsFirmlyHeld(buffer) || stream.End() == buffer.step + 1) return false;
  const Rank past = RanksPast(state, stream, buffer);
  return std::ranges::any_of(
      std::views::iota(0U, buffer.declaration().participants), [&](Rank rank) {
        if (buffer.sealed.Has(rank)) return false;
        if (rank < past) return true;
        const std::optional<core::WriterLease> writer = stream.writers.leases.Find(rank);
        return (writer && step_of(writer->token) > buffer.step) ||
               step_of(core::TokenWithoutLease(buffer.stream, rank)) > buffer.step;
      });
}

}  // namespace sluice::node
