#include "core/streams/gaps.h"

#include <algorithm>
#include <ranges>

#include "core/streams/holders.h"
#include "core/streams/news.h"

namespace sluice::core {
namespace {

// It errs towards telling.
void LimitNotes(Gaps& gaps) {
  gaps.ahead.CloseOldestGaps(kMostNotesOfLostSteps);
  gaps.passed.CloseOldestGaps(kMostNotesOfLostSteps);
  gaps.doubted.EraseOldest(kMostNotesOfLostSteps);
}

// The news includes any that is still due.
void TellOfGap(Stream& stream, Step lost, Step next, bool is_listed) {
  Loss loss{.first = lost, .resumed_at = next, .is_of_gaps = is_listed};
  const std::optional<Loss>& earlier = stream.loss;
  if (earlier && earlier->Covers(earlier->first) &&
      (!earlier->resumed_at || !AllKnowOfLoss(stream, *earlier))) {
    loss = *earlier;
    loss.first = std::min(loss.first, lost);
    if (!loss.Covers(next)) loss.resumed_at = next;
    loss.told.clear();
    for (Step& later : std::views::values(loss.later_for)) later = std::min(later, lost);
    loss.is_of_gaps &= is_listed;
  }
  loss.last_epoch = stream.epoch();
  NoteLoss(stream, std::move(loss));
  ++stream.news.gaps_told;
  for (Postponed& shown : std::views::values(stream.news.postponed)) shown.lost_from.reset();
}

// The first that the loss may have cost, besides its `dropped`.
Step FirstUnlisted(const Stream& stream, const Loss& loss) {
  Step step = loss.first;
  for (;;) {
    if (loss.listed_from && *loss.listed_from <= step) step = std::max(step, loss.dropped.End());
    if (!stream.steps.live.contains(step) && !stream.history.freed.Has(step)) return step;
    step = stream.history.freed.FirstAbsentFrom(step + 1);
  }
}

// The step has come after all, so whoever has yet to hear of its loss need not.
void FillGap(Stream& stream, Step step) {
  stream.gaps.ahead.Erase(step);
  stream.gaps.passed.Erase(step);
  stream.gaps.doubted.Erase(step);
  std::optional<Loss>& loss = stream.loss;
  if (!loss || !loss->is_of_gaps || loss->first != step || !loss->Covers(step)) return;
  const std::optional<Step> next = stream.gaps.passed.FirstFrom(step);
  if (next && loss->Covers(*next)) {
    loss->first = *next;
  } else {
    loss->resumed_at = step;
  }
}

}  // namespace

void NoteNotImported(Stream& stream, Step step) {
  stream.gaps.doubted.Erase(step);
  if (stream.gaps.passed.Has(step)) return;
  stream.gaps.ahead.Add(step);
  LimitNotes(stream.gaps);
  if (stream.End() <= step + 1) return;
  const auto live = stream.steps.live.upper_bound(step);
  const Step freed = stream.history.freed.FirstFrom(step + 1).value_or(kMaxStep);
  PassGaps(stream, live != stream.steps.live.end() ? std::min(live->first, freed) : freed);
}

void PassGaps(Stream& stream, Step next) {
  Gaps& gaps = stream.gaps;
  const bool refills = gaps.passed.Has(next);
  FillGap(stream, next);
  const StepSet passed = gaps.ahead.TakeBefore(next);
  Step first = passed.FirstFrom(0).value_or(next);
  if (gaps.untold_from)
    first = std::min(first, gaps.passed.FirstFrom(*gaps.untold_from).value_or(next));
  // Those that come next may be about to be filled too, so their news waits until they are passed.
  if (refills) gaps.untold_from = next;
  if (gaps.untold_from) gaps.untold_from = gaps.passed.FirstFrom(std::max(*gaps.untold_from, next));
  gaps.passed.AddAll(passed);
  LimitNotes(gaps);
  if (first < next) TellOfGap(stream, first, next, true);
}

void NoteStepsInDoubt(Stream& stream, Step lost, Step next) {
  TellOfGap(stream, lost, next, false);
}

void TellOfEarlierGaps(Stream& stream, const std::string& group, Step first) {
  std::optional<Loss>& loss = stream.loss;
  const std::optional<Step> gap = stream.gaps.passed.FirstFrom(first);
  if (loss && gap && *gap < loss->FirstFor(group)) loss->earlier_for[group] = *gap;
}

void TellOfReturn(Stream& stream, const StagedStep& staged) {
  std::optional<Loss>& loss = stream.loss;
  if (!loss || staged.step < loss->first || !loss->Covers(staged.step)) return;
  for (auto& [group, first] : loss->later_for) {
    const std::optional<std::size_t> place = FindGroup(staged, group);
    if (first <= staged.step || !place || !StillHolds(staged.holders.groups[*place])) continue;
    first = staged.step;
    loss->told.erase(group);
  }
}

void KeepGapsOfLoss(Stream& stream) {
  const std::optional<Loss>& loss = stream.loss;
  // The next loss covers one that nobody has resumed.
  if (!loss || !loss->resumed_at || loss->is_of_gaps) return;
  StepSet lost = loss->dropped;
  const Step unlisted = FirstUnlisted(stream, *loss);
  Gaps& gaps = stream.gaps;
  const bool is_noted = lost.Has(unlisted) || gaps.ahead.Has(unlisted) || gaps.passed.Has(unlisted);
  lost.Add(unlisted);
  lost.TakeBefore(loss->first);
  lost.EraseFrom(std::min(*loss->resumed_at, kMaxStep + 1));
  for (const Step step : stream.history.aborted) lost.Erase(step);
  for (const auto& [step, generation] : stream.steps.live) lost.Erase(step);
  gaps.passed.AddAll(lost);
  if (!is_noted && lost.Has(unlisted)) gaps.doubted.Add(unlisted);
  LimitNotes(gaps);
}

void ReturnBeforeGaps(Stream& stream, Step first) {
  KeepGapsOfLoss(stream);
  Gaps& gaps = stream.gaps;
  StepSet before = gaps.passed.TakeBefore(first);
  gaps.ahead.AddAll(std::exchange(gaps.passed, std::move(before)));
  LimitNotes(gaps);
}

void RewindGaps(Stream& stream, const Rewind& rewind) {
  if (rewind.kind != RewindKind::kRestore) {
    stream.gaps.ahead.EraseFrom(rewind.first);
    stream.gaps.passed.EraseFrom(rewind.first);
    stream.gaps.doubted.EraseFrom(rewind.first);
    return;
  }
  for (const Step step : rewind.unrestored) stream.gaps.ahead.Add(std::min(step, kMaxStep));
  ReturnBeforeGaps(stream, rewind.first);
}

}  // namespace sluice::core
