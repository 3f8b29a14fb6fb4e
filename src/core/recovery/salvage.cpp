#include "core/recovery/salvage.h"

#include <algorithm>

#include "core/budget/dormancy.h"
#include "core/budget/reckoning.h"
#include "core/cluster/disk_copies.h"
#include "core/recovery/lineage.h"
#include "core/steps/lifecycle.h"
#include "core/streams/doubt.h"
#include "core/streams/news.h"
#include "core/streams/origin.h"

namespace sluice::core {
namespace {

void Drop(State& state, Stream& stream, const std::vector<Step>& steps) {
  DropAsLost(state, stream, steps);
  while (!stream.steps.remembered.empty())
    ForgetRemembered(state, stream.steps.remembered.begin()->second);
}

std::vector<Step> Unfinished(const Stream& stream) {
  return {stream.steps.unfinished.begin(), stream.steps.unfinished.end()};
}

// Nobody need put a step again that all its groups have released.
void FreeWhatOnlyObserversLose(State& state, Stream& stream) {
  for (const Step step : StepsToDrop(state, stream)) {
    StagedStep& staged = *state.FindLive(stream, step);
    if (!staged.complete() || staged.holders.groups.empty() || !AllReleased(staged)) continue;
    stream.history.lost_to_observers = {step, staged.epoch};
    Discard(state, staged);
  }
}

Epoch InPresentEra(const Stream& stream, Epoch epoch) {
  return stream.epochs.era + std::min(AttemptOf(epoch), stream.epochs.attempt_at_era);
}

// These two are about the step that had this number in `epoch`, which is of an earlier era.
bool IsStillLive(const State& state, const Stream& stream, Epoch epoch, Step step) {
  const StagedStep* const staged = state.FindLive(stream, step);
  return staged != nullptr && EraOf(staged->epoch) <= EraOf(epoch);
}

// By a release, an abort or a rewind, and not with a salvage.
bool HasEnded(const State& state, const Stream& stream, Epoch epoch, Step step) {
  const auto& observed = stream.history.lost_to_observers;
  if (observed && observed->first == step) return false;
  const Attempt attempt = AttemptOf(InPresentEra(stream, epoch));
  if (attempt < stream.epochs.attempt && FirstDiscardedSince(stream, attempt) <= step) {
    return LostNothingSince(state, stream, epoch) || step < stream.loss.value().first ||
           stream.loss.value().kept.Has(step);
  }
  return stream.history.freed.Has(step) && !(stream.loss && stream.loss->dropped.Has(step));
}

}  // namespace

bool NeedsItsDisks(const State& state) {
  const auto on_flash = [](const auto& step) { return step.second.flash.sent(); };
  const auto subscribed = [](const auto& named) {
    return !named.second.subscriptions.groups.empty();
  };
  const auto was_subscribed = [](const auto& record) {
    return !Decode<Stream>(record.second.encoded).value().subscriptions.groups.empty();
  };
  return !state.quotas.empty() || state.kept_files || std::ranges::any_of(state.steps, on_flash) ||
         std::ranges::any_of(state.streams, subscribed) ||
         std::ranges::any_of(state.dormant.records, was_subscribed);
}

void Salvage(State& state, const NewEra& next) {
  if (next.tied && next.vouched && state.disputed_since == 0) state.disputed_since = state.index;
  CutReignShort(state);
  state.index = state.era_began_at = state.disk_due = state.map_version = next.first_index;
  state.last_generation = std::max(state.last_generation, Generation{next.first_index});
  state.era = state.salvaged_into = next.era;
  if (!next.vouched) state.vouched_since = next.era;
  state.may_lack_streams |= !next.vouched;
  if (next.keeps_in_doubt) state.doubted_before = state.index;
  for (auto& [name, stream] : state.streams) {
    if (next.vouched) FreeWhatOnlyObserversLose(state, stream);
    const std::vector<Step> dropped =
        next.keeps_in_doubt ? Unfinished(stream) : StepsToDrop(state, stream);
    SalvageRecord(state, stream);
    Drop(state, stream, dropped);
    ReckonStream(state, name, stream);
  }
  if (next.accepted) state.kept_files = {state.index, state.last_generation};
  next.accepted ? GiveUpDisks(state, *next.accepted) : AwaitTheDead(state, next.disks);
}

bool IsInDoubt(const State& state, const StagedStep& staged) {
  return staged.declared_at < state.doubted_before ||
         staged.doubted_at > state.dormant.forgotten_at;
}

LogIndex DoubtedSince(const State& state) {
  return std::max(state.doubted_before, state.dormant.forgotten_at + 1);
}

bool LossTellsOfDoubt(const State& state, const StagedStep& staged, const std::string& group) {
  const Stream& stream = state.streams.at(staged.stream);
  return stream.loss && stream.loss->Concerns(group) &&
         (staged.declared_at < state.doubted_before || ComesByImport(stream, staged.step));
}

void PutAllInDoubt(State& state, Era era) {
  state.era = state.vouched_since = era;
  state.may_lack_streams = true;
  state.kept_files = {state.index, state.last_generation};
  state.era_began_at = state.disk_due = state.index;
  ++state.map_version;
  state.changes->nodes = true;
  for (auto& [name, stream] : state.streams) {
    SalvageRecord(state, stream);
    Drop(state, stream, Unfinished(stream));
    ReckonStream(state, name, stream);
    state.changes->streams.insert(name);
  }
}

void DropAsLost(State& state, Stream& stream, const std::vector<Step>& steps) {
  const StepSet freed = stream.history.freed;
  const std::uint64_t freed_steps = stream.history.freed_steps;
  for (const Step step : steps) Discard(state, *state.FindLive(stream, step));
  stream.history.freed = freed;
  stream.history.freed_steps = freed_steps;
}

Epoch EpochForStep(const State& state, const Stream& stream, Epoch epoch, Step step) {
  if (!state.Continues(EraOf(epoch))) return epoch;
  const bool is_known =
      IsStillLive(state, stream, epoch, step) || HasEnded(state, stream, epoch, step);
  return is_known ? InPresentEra(stream, epoch) : epoch;
}

Epoch EpochForRelease(const State& state, const Stream& stream, Epoch epoch, Step step) {
  if (!state.Continues(EraOf(epoch))) return epoch;
  const bool is_kept =
      LostNothingSince(state, stream, epoch) || IsStillLive(state, stream, epoch, step);
  return is_kept ? InPresentEra(stream, epoch) : epoch;
}

bool WentWithSalvage(const State& state, const Stream& stream, Epoch epoch,
                     const Release& release) {
  if (EraOf(epoch) == stream.epochs.era) return false;
  const StagedStep* const staged = state.FindLive(stream, release.step);
  return staged == nullptr || !state.Continues(EraOf(epoch)) || staged->declared_at > release.as_of;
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
  return !std::holds_alternative<WithdrawPins>(command.action) &&
         !std::holds_alternative<ClaimGroup>(command.action);
}

void NoteRevealedLoss(Stream& stream, Epoch epoch) {
  if (!stream.loss) {
    NoteUnknownGroups(stream);
    // Newcomers may have begun it anew. That counts as a rewind to where they began.
    std::optional<Step> began = stream.Lowest();
    if (!began && !stream.origin && stream.epochs.attempt > stream.epochs.attempt_at_era) {
      began = stream.epochs.rewinds.back().first;
    }
    NoteLoss(stream, {.last_epoch = epoch, .resumed_at = began});
  } else if (epoch > stream.loss->last_epoch) {
    // A lost entry rewound the stream, and nothing says how far.
    NoteLoss(stream, {.last_epoch = epoch, .resumed_at = stream.loss->resumed_at});
  }
}

}  // namespace sluice::core
