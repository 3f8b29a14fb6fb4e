#include "core/membership/salvage.h"

#include <algorithm>

#include "core/steps/buffers.h"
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
  const bool news = earlier && earlier->Covers(earlier->first) &&
                    (earlier->read_past.empty() || earlier->read_past != stream.groups);
  return news ? std::min(first, earlier->first) : first;
}

void Salvage(State& state, Stream& stream) {
  stream.loss = Loss{.first = FirstInDoubt(stream), .last_epoch = stream.epoch()};
  stream.closed = stream.closed && stream.live.empty();
  const StepSet freed = stream.freed;
  const std::uint64_t freed_steps = stream.freed_steps;
  while (!stream.live.empty()) Discard(state, state.buffers.at(stream.live.begin()->second));
  while (!stream.remembered.empty()) ForgetRemembered(state, stream.remembered.begin()->second);
  stream.freed = freed;
  stream.freed_steps = freed_steps;
  stream.ForgetWriters();
  stream.rewinds.clear();
  stream.era = state.era();
}

}  // namespace

void Salvage(State& state, std::uint64_t era) {
  state.index = era;
  state.map_version = era;
  state.last_generation = Generation{era};
  for (auto& [name, stream] : state.streams) {
    Salvage(state, stream);
    ReckonStream(state, name, stream);
  }
}

void NoteEarlierEpoch(Stream& stream, Epoch epoch, bool unknown) {
  if (unknown) stream.loss = Loss{.last_epoch = epoch};
  if (!stream.loss || epoch <= stream.loss->last_epoch) return;
  // A lost entry rewound the stream, and nothing says how far.
  stream.loss->first = 0;
  stream.loss->last_epoch = epoch;
}

void NoteReadPastLoss(Stream& stream, const Declaration& declaration) {
  if (!stream.loss) return;
  for (const ConsumerGroup& group : declaration.consumers) {
    if (stream.groups.contains(group.name)) stream.loss->read_past.insert(group.name);
  }
}

}  // namespace sluice::core
