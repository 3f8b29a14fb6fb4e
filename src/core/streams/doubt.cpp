#include "core/streams/doubt.h"

#include <algorithm>
#include <ranges>

#include "core/cluster/disk_copies.h"
#include "core/streams/beginnings.h"
#include "core/streams/holders.h"
#include "core/streams/news.h"
#include "core/streams/portable.h"

namespace sluice::core {
namespace {

constexpr std::size_t kMostNotesOfSalvage = 16;

// These take a stream that is still in the era before the salvage.
bool Vouched(const State& state, const Stream& stream) {
  return state.Continues(stream.epochs.era);
}

bool Keeps(const State& state, const Stream& stream, Step step) {
  const StagedStep* const staged = state.FindLive(stream, step);
  return staged != nullptr && staged->lasting() && Vouched(state, stream);
}

// The lowest step that may have been acknowledged, and is neither freed, kept nor only lagging.
Step FirstMissing(const State& state, const Stream& stream) {
  if (Vouched(state, stream) && stream.disk.out_of_order_at == 0) {
    for (const Step step : StepsToDrop(state, stream)) {
      if (!OnlyLags(*state.FindLive(stream, step))) return step;
    }
    return stream.End();
  }
  Step step = 0;
  while (Keeps(state, stream, step) || stream.history.freed.Has(step)) {
    step = std::max(stream.history.freed.FirstAbsentFrom(step), step + 1);
  }
  return step;
}

Step FirstInDoubt(const State& state, const Stream& stream) {
  const Step first = FirstMissing(state, stream);
  const std::optional<Loss>& earlier = stream.loss;
  const bool news = earlier && earlier->Covers(earlier->first) && !AllKnowOfLoss(stream, *earlier);
  return news ? std::min(first, earlier->first) : first;
}

std::map<std::string, Step> FirstLostToLaggards(const State& state, const Stream& stream) {
  std::map<std::string, Step> firsts;
  if (const std::optional<Loss>& earlier = stream.loss) {
    for (const auto& [group, first] : earlier->earlier_for) {
      if (earlier->Covers(first) && !GroupKnowsOfLoss(stream, *earlier, group))
        firsts[group] = first;
    }
  }
  for (const Step step : StepsToDrop(state, stream)) {
    const StagedStep& staged = *state.FindLive(stream, step);
    if (!OnlyLags(staged)) break;
    for (const GroupProgress& group : staged.holders.groups) {
      if (StillHolds(group)) firsts.try_emplace(group.subscriber, step);
    }
  }
  return firsts;
}

// Only other groups have lost anything with it.
bool IsOnlyOthers(const StagedStep& staged, const std::string& group) {
  const std::optional<std::size_t> place = FindGroup(staged, group);
  return !(place && StillHolds(staged.holders.groups[*place])) &&
         !staged.holders.awaits_subscriber &&
         std::ranges::any_of(staged.holders.groups, StillHolds);
}

// Where that is after the stream's `first`.
std::map<std::string, Step> FirstLostToEach(const State& state, const Stream& stream, Step first) {
  std::map<std::string, Step> firsts;
  if (!Vouched(state, stream) || stream.disk.out_of_order_at != 0) return firsts;
  const std::vector<Step> dropped = StepsToDrop(state, stream);
  const std::optional<Loss>& earlier = stream.loss;
  for (const std::string& group : std::views::keys(stream.news.groups)) {
    // Only a stream at rest waits for the disks when it is opened again.
    Step own = stream.closed() && AtRest(stream) ? kMaxStep + 1 : stream.End();
    if (earlier && !earlier->resumed_at) {
      own = earlier->FirstFor(group);  // Nothing can have been put since.
    } else if (earlier && earlier->Concerns(group) && !AllKnowOfLoss(stream, *earlier)) {
      own = std::min(own, earlier->FirstFor(group));
    }
    const auto held = std::ranges::find_if_not(
        dropped, [&](Step step) { return IsOnlyOthers(*state.FindLive(stream, step), group); });
    if (held != dropped.end()) own = std::min(own, *held);
    if (own > first) firsts.emplace(group, own);
  }
  return firsts;
}

StepSet DroppedWithPuts(const State& state, const Stream& stream) {
  StepSet dropped = AwaitsWriter(stream) ? stream.loss.value().dropped : StepSet();
  for (const Step step : StepsToDrop(state, stream)) {
    const StagedStep& staged = *state.FindLive(stream, step);
    if (HasAcknowledgedPut(staged)) dropped.Add(step);
  }
  dropped.EraseOldest(kMostNotesOfSalvage);
  return dropped;
}

StepSet Kept(const State& state, const Stream& stream) {
  StepSet kept;
  for (const auto& [step, generation] : stream.steps.live) {
    if (Keeps(state, stream, step)) kept.Add(step);
  }
  kept.EraseOldest(kMostNotesOfSalvage);
  return kept;
}

// Of a stream that is put in order, the disks lack only steps after all those that they know.
std::optional<Step> ListedFrom(const State& state, const Stream& stream, const StepSet& dropped) {
  if (!Vouched(state, stream) || stream.disk.out_of_order_at != 0 || AwaitsWriter(stream) ||
      HasUntoldLoss(stream)) {
    return std::nullopt;
  }
  Step from = 0;
  for (const Step step : StepsToDrop(state, stream)) {
    if (step < dropped.End() && !dropped.Has(step)) from = step + 1;
  }
  return from;
}

}  // namespace

bool HasAcknowledgedPut(const StagedStep& staged) {
  const StepContents& contents = staged.contents;
  return !contents.puts.empty() || contents.written_bytes > 0 || !contents.shared.empty() ||
         staged.sealed.count > 0;
}

std::vector<Step> StepsToDrop(const State& state, const Stream& stream) {
  std::vector<Step> dropped;
  for (const auto& [step, generation] : stream.steps.live) {
    if (!Keeps(state, stream, step)) dropped.push_back(step);
  }
  return dropped;
}

void SalvageRecord(const State& state, Stream& stream) {
  const bool drops = !StepsToDrop(state, stream).empty();
  const bool in_doubt = drops || !Vouched(state, stream) || !AtRest(stream);
  const bool closed = stream.closed() || (AwaitsWriter(stream) && stream.loss.value().was_closed);
  const StepSet dropped = DroppedWithPuts(state, stream);
  const Step first = FirstInDoubt(state, stream);
  const Loss loss{.first = first,
                  .last_epoch = stream.epoch(),
                  .dropped = dropped,
                  .was_closed = closed && Vouched(state, stream),
                  .earlier_for = FirstLostToLaggards(state, stream),
                  .listed_from = ListedFrom(state, stream, dropped),
                  .lacks_list = AwaitsWriter(stream) && stream.loss.value().lacks_list,
                  .kept = Kept(state, stream),
                  .later_for = drops || stream.loss ? FirstLostToEach(state, stream, first)
                                                    : decltype(Loss::later_for)()};
  if (!Vouched(state, stream)) {
    NoteUnknownGroups(stream);
    if (!stream.Unused()) stream.epochs.unvouched_in = stream.epochs.attempt;
  }
  stream.epochs.era = state.era;
  in_doubt ? NoteLoss(stream, loss) : NoteUnknownProgress(stream);
  if (drops) stream.ending.Open();
  stream.ForgetWriters();
  NoteWhereWritten(stream);
  stream.beginning.written_from.reset();
  stream.epochs.attempt_at_era = stream.epochs.attempt;
  stream.disk.due = state.disk_due;
}

}  // namespace sluice::core
