#include "core/membership/salvage.h"

#include <algorithm>

#include "core/membership/disk_copies.h"
#include "core/membership/lineage.h"
#include "core/steps/buffers.h"
#include "core/streams/news.h"
#include "core/streams/streams.h"

namespace sluice::core {
namespace {

// These take a stream that is still in the era before the salvage.
bool Vouched(const State& state, const Stream& stream) { return state.Continues(stream.era); }

bool Keeps(const State& state, const Stream& stream, Step step) {
  const Buffer* const buffer = state.FindLive(stream, step);
  return buffer != nullptr && buffer->lasting() && Vouched(state, stream);
}

std::vector<Step> StepsToDrop(const State& state, const Stream& stream) {
  std::vector<Step> dropped;
  for (const auto& [step, generation] : stream.live) {
    if (!Keeps(state, stream, step)) dropped.push_back(step);
  }
  return dropped;
}

// The lowest step that may have been acknowledged, and is neither freed nor kept.
Step FirstMissing(const State& state, const Stream& stream) {
  if (Vouched(state, stream) && stream.out_of_order_at == 0) {
    const std::vector<Step> dropped = StepsToDrop(state, stream);
    return dropped.empty() ? stream.End() : dropped.front();
  }
  Step step = 0;
  while (Keeps(state, stream, step) || stream.freed.Has(step)) {
    step = std::max(stream.freed.FirstAbsentFrom(step), step + 1);
  }
  return step;
}

Step FirstInDoubt(const State& state, const Stream& stream) {
  const Step first = FirstMissing(state, stream);
  const std::optional<Loss>& earlier = stream.loss;
  const bool news = earlier && earlier->Covers(earlier->first) && !AllKnowOfLoss(stream, *earlier);
  return news ? std::min(first, earlier->first) : first;
}

void Drop(State& state, Stream& stream, const std::vector<Step>& steps) {
  DropAsLost(state, stream, steps);
  while (!stream.remembered.empty()) ForgetRemembered(state, stream.remembered.begin()->second);
}

}  // namespace

void Salvage(State& state, const NewEra& next) {
  CutReignShort(state);
  state.index = state.era_began_at = state.disk_due = state.map_version = next.first_index;
  state.last_generation = Generation{next.first_index};
  state.era = state.salvaged_into = next.era;
  if (!next.vouched) state.vouched_since = next.era;
  state.may_lack_streams |= !next.vouched;
  for (auto& [name, stream] : state.streams) {
    const std::vector<Step> dropped = StepsToDrop(state, stream);
    SalvageRecord(state, stream);
    Drop(state, stream, dropped);
    ReckonStream(state, name, stream);
  }
  next.accepted ? GiveUpDisks(state, *next.accepted) : AwaitTheDead(state, next.disks);
}

void PutAllInDoubt(State& state, Era era) {
  state.era = state.vouched_since = era;
  state.may_lack_streams = true;
  state.era_began_at = state.disk_due = state.index;
  ++state.map_version;
  state.changes->nodes = true;
  for (auto& [name, stream] : state.streams) {
    SalvageRecord(state, stream);
    Drop(state, stream, {stream.unfinished.begin(), stream.unfinished.end()});
    ReckonStream(state, name, stream);
    state.changes->streams.insert(name);
  }
}

void DropAsLost(State& state, Stream& stream, const std::vector<Step>& steps) {
  const StepSet freed = stream.freed;
  const std::uint64_t freed_steps = stream.freed_steps;
  for (const Step step : steps) Discard(state, *state.FindLive(stream, step));
  stream.freed = freed;
  stream.freed_steps = freed_steps;
}

void SalvageRecord(const State& state, Stream& stream) {
  const bool drops = !StepsToDrop(state, stream).empty();
  const bool in_doubt = drops || !Vouched(state, stream) || !AtRest(stream);
  const Loss loss{.first = FirstInDoubt(state, stream), .last_epoch = stream.epoch()};
  if (!Vouched(state, stream)) NoteUnknownGroups(stream);
  stream.era = state.era;
  in_doubt ? NoteLoss(stream, loss) : NoteUnknownProgress(stream);
  if (drops) stream.ending.Open();
  stream.ForgetWriters();
  stream.attempt_at_era = stream.attempt;
  stream.disk_due = state.disk_due;
}

Epoch EpochForStep(const State& state, const Stream& stream, Epoch epoch, Step step) {
  if (!state.Continues(EraOf(epoch))) return epoch;
  const Buffer* const buffer = state.FindLive(stream, step);
  if (buffer == nullptr || EraOf(buffer->epoch) > EraOf(epoch)) return epoch;
  return stream.era + std::min(AttemptOf(epoch), stream.attempt_at_era);
}

Epoch EpochForRelease(const State& state, const Stream& stream, Epoch epoch, Step step) {
  if (!LostNothingSince(state, stream, epoch)) return EpochForStep(state, stream, epoch, step);
  return stream.era + std::min(AttemptOf(epoch), stream.attempt_at_era);
}

bool WentWithSalvage(const State& state, const Stream& stream, Epoch epoch,
                     const Release& release) {
  if (EraOf(epoch) == stream.era) return false;
  const Buffer* const buffer = state.FindLive(stream, release.step);
  return buffer == nullptr || !state.Continues(EraOf(epoch)) || buffer->declared_at > release.as_of;
}

bool LostNothingSince(const State& state, const Stream& stream, Epoch epoch) {
  return state.Continues(EraOf(epoch)) && (!stream.loss || stream.loss->era <= EraOf(epoch));
}

bool RevealsLoss(const State& state, const StreamCommand& command) {
  if (EraOf(command.epoch) == state.era || state.Continues(EraOf(command.epoch))) return false;
  const auto* resume = std::get_if<Resume>(&command.action);
  if (std::holds_alternative<Sync>(command.action) || (resume != nullptr && resume->is_new)) {
    return command.epoch != 0;  // Otherwise its client has never met the stream.
  }
  return !std::holds_alternative<WithdrawPins>(command.action);
}

void NoteRevealedLoss(Stream& stream, Epoch epoch) {
  if (!stream.loss) {
    NoteUnknownGroups(stream);
    // Newcomers may have begun it anew. That counts as a rewind to where they began.
    NoteLoss(stream, {.last_epoch = epoch, .resumed_at = stream.Lowest()});
  } else if (epoch > stream.loss->last_epoch) {
    // A lost entry rewound the stream, and nothing says how far.
    NoteLoss(stream, {.last_epoch = epoch, .resumed_at = stream.loss->resumed_at});
  }
}

}  // namespace sluice::core
