#include "core/membership/salvage.h"

#include <algorithm>

#include "core/steps/buffers.h"
#include "core/streams/news.h"
#include "core/streams/streams.h"

namespace sluice::core {
namespace {

// In a stream that is numbered consecutively, the first live step may have overtaken others.
Step FirstUnfreed(const Stream& stream) {
  const auto& freed = stream.freed.intervals;
  const Step start = freed.empty() ? 0 : freed.rbegin()->first;
  const Step end = freed.empty() ? 0 : freed.rbegin()->second;
  if (stream.live.empty()) return end;
  const Step live = stream.live.begin()->first;
  return end - start > 1 ? std::min(end, live) : live;
}

Step FirstInDoubt(const Stream& stream) {
  const Step first = FirstUnfreed(stream);
  const std::optional<Loss>& earlier = stream.loss;
  const bool news = earlier && earlier->Covers(earlier->first) && !AllKnowOfLoss(stream, *earlier);
  return news ? std::min(first, earlier->first) : first;
}

// Its steps stay out of the freed ones, so that they read as lost.
void DropSteps(State& state, Stream& stream) {
  const StepSet freed = stream.freed;
  const std::uint64_t freed_steps = stream.freed_steps;
  while (!stream.live.empty()) Discard(state, state.buffers.at(stream.live.begin()->second));
  while (!stream.remembered.empty()) ForgetRemembered(state, stream.remembered.begin()->second);
  stream.freed = freed;
  stream.freed_steps = freed_steps;
}

}  // namespace

void Salvage(State& state, std::uint64_t era) {
  state.index = era;
  state.map_version = era;
  state.last_generation = Generation{era};
  for (auto& [name, stream] : state.streams) {
    SalvageRecord(stream, era);
    DropSteps(state, stream);
    ReckonStream(state, name, stream);
  }
}

void SalvageRecord(Stream& stream, std::uint64_t era) {
  NoteLoss(stream, {.first = FirstInDoubt(stream), .last_epoch = stream.epoch()});
  stream.closed = stream.closed && stream.live.empty();
  stream.ForgetWriters();
  stream.claim_lapsed = true;
  stream.era = era;
  stream.attempt_at_era = stream.attempt;
}

void NoteEarlierEpoch(Stream& stream, Epoch epoch, bool unknown) {
  if (unknown) NoteLoss(stream, {.last_epoch = epoch});
  if (!stream.loss || epoch <= stream.loss->last_epoch) return;
  // A lost entry rewound the stream, and nothing says how far.
  NoteLoss(stream, {.last_epoch = epoch, .resumed_at = stream.loss->resumed_at});
}

}  // namespace sluice::core
