#include "archive/verdicts.h"

#include <algorithm>
#include <ranges>

#include "core/streams/attempts.h"
#include "core/streams/beginnings.h"

namespace sluice::archive {
namespace {

bool IsUsed(const StreamNow& now, Step step) {
  return now.record.history.freed.Has(step) ||
         std::ranges::binary_search(now.image.steps, step, {}, &wire::StepImage::step);
}

// Of the last saved step, as --of-attempt counts.
core::Attempt LastAttemptOf(const Index::Stream& saved) {
  core::Attempt last = 0;
  for (const auto& [step, entry] : saved.steps) {
    if (!entry.fingerprint) continue;
    const Index::Rewound* const old = FindRewound(saved, step);
    last = old != nullptr ? old->put_in : entry.attempt.value_or(0);
  }
  return last;
}

// Why the import may not put back a step that the rewind which began `attempt` has discarded.
std::optional<Error> Objection(const Lineage& lineage, const ImportChoices& choices,
                               core::Attempt attempt) {
  // A writer's steps would show, had a salvage or another rewind not dropped them.
  const auto since =
      std::views::reverse(core::RewindsSince(lineage.now.record.epochs, attempt - 1));
  const bool may_be_replaced =
      (lineage.now.record.loss && attempt <= lineage.now.image.attempt_at_salvage) ||
      std::ranges::any_of(since | std::views::drop(1), &core::PastRewind::was_followed);
  if (may_be_replaced && !choices.attempt) {
    return Error{
        Code::kDataLost,
        fmt::format(
            "a writer may have replaced them since they were saved. "
            "If you do want the old ones, name this stream and give --restore --of-attempt {}",
            LastAttemptOf(lineage.saved))};
  }
  if (choices.restore) return std::nullopt;
  return Error{Code::kConflict, "give --restore to put them"};
}

std::optional<Verdicts::Discarded> FirstDiscarded(const Lineage& lineage,
                                                  const ImportChoices& choices) {
  for (const auto& [step, entry] : lineage.saved.steps) {
    if (!entry.fingerprint || IsUsed(lineage.now, step)) continue;
    const std::optional<core::Attempt> attempt = lineage.DiscardedAt(step);
    std::optional<Error> objection = attempt ? Objection(lineage, choices, *attempt) : std::nullopt;
    if (objection) return Verdicts::Discarded{step, std::move(*objection)};
  }
  return std::nullopt;
}

// A plain import asks a freed step for its receipt.
std::map<Step, Verdicts::End> EndedSteps(const Lineage& lineage, const ImportChoices& choices) {
  const core::EndedSteps& history = lineage.now.record.history;
  std::map<Step, Verdicts::End> ended;
  for (const Step step : std::views::keys(lineage.saved.steps)) {
    const bool is_aborted = history.aborted.contains(step);
    if (!is_aborted && (!choices.restore || !history.freed.Has(step))) continue;
    if (!lineage.HadIn(step) || lineage.DiscardedAt(step)) continue;
    if (is_aborted && lineage.NeverHad(step)) continue;
    ended[step] = is_aborted ? Verdicts::End::kAborted : Verdicts::End::kFreed;
    if (WasAbortedAsGap(lineage.now.record, step)) ended[step] = Verdicts::End::kAbortedAsGap;
  }
  return ended;
}

std::map<Step, Error> AbortedAndRewound(const Lineage& lineage) {
  std::map<Step, Error> aborted;
  for (const auto& [step, entry] : lineage.saved.steps) {
    if (lineage.now.record.history.aborted.contains(step) && lineage.NeverHad(step)) {
      aborted[step] = {Code::kDataLost,
                       "the cluster has gone back to when an earlier step of that number was "
                       "aborted. Rewind the stream to it, and restore again"};
    }
    if (!entry.fingerprint || !entry.attempt || IsUsed(lineage.now, step)) continue;
    const Index::Rewound* const old = FindRewound(lineage.saved, step);
    if (!lineage.WasAborted(step)) continue;
    aborted[step] = {
        Code::kDataLost,
        fmt::format(
            "it was aborted before the stream was rewound. Give --skip-gaps to "
            "leave it out. To put it back, name this stream and give --restore --of-attempt {}",
            old != nullptr ? old->put_in : *entry.attempt)};
  }
  return aborted;
}

core::StepSet UnsavedSteps(const Lineage& lineage, const core::Loss& loss) {
  core::StepSet unsaved;
  for (auto step = loss.dropped.FirstFrom(0); step; step = loss.dropped.FirstFrom(*step + 1)) {
    if (!lineage.saved.steps.contains(*step) && !lineage.saved.released.contains(*step) &&
        !IsUsed(lineage.now, *step)) {
      unsaved.Add(*step);
    }
  }
  for (const auto& [step, entry] : lineage.saved.steps) {
    if (!entry.fingerprint && !IsUsed(lineage.now, step)) unsaved.Add(step);
  }
  return unsaved;
}

// What the folder shows to have been released before the loss is not in doubt.
Step FirstUnknown(const Lineage& lineage, const core::Loss& loss) {
  const Index::Stream& saved = lineage.saved;
  const Step end = saved.steps.empty() ? 0 : saved.steps.rbegin()->first + 1;
  return std::max({loss.first, end, saved.record.End()});
}

}  // namespace

Result<Verdicts> Judge(const Lineage& lineage, const ImportChoices& choices) {
  if (!choices.restore && lineage.WasImportedAndForgotten()) {
    return Fail(Code::kConflict,
                "this cluster has been given it before, and has since forgotten the stream, so its "
                "consumers may have had these steps; give --restore to put them again");
  }
  if (const auto step = choices.skip_gaps ? std::nullopt : lineage.UsedByBoth()) {
    return Fail(
        Code::kConflict,
        "the folder seems to be another run's, since it has had a step {} and so has a "
        "writer here. Import it where the stream is new, or give --skip-gaps to mix the two",
        *step);
  }
  Verdicts verdicts{FirstDiscarded(lineage, choices), EndedSteps(lineage, choices)};
  verdicts.is_own = lineage.IsOwn();
  verdicts.outdated_from = lineage.FirstOutdated();
  verdicts.began_with_folder = lineage.BeganIn().has_value();
  verdicts.is_of_other_run = !choices.skip_gaps && lineage.IsOfOtherRun();
  if (!choices.skip_gaps) verdicts.mixture = lineage.FirstMixture();
  if (!choices.attempt) verdicts.aborted = AbortedAndRewound(lineage);
  const std::optional<Step>& kept = lineage.now.image.lost_to_observers;
  if (kept && verdicts.ended.erase(*kept) > 0) verdicts.for_observers = kept;
  // It says more, and the import stops there.
  if (verdicts.mixture && verdicts.discarded &&
      verdicts.mixture->saved <= verdicts.discarded->first) {
    verdicts.discarded.reset();
  }
  const std::optional<core::Loss>& loss = lineage.now.record.loss;
  if (!choices.restore) return verdicts;
  verdicts.is_closed = lineage.now.record.closed();
  const bool is_salvaged = loss && lineage.now.image.awaits_writer;
  // Disks that lost the record of its groups may have lost its close too.
  verdicts.was_reopened = is_salvaged && !loss->was_closed && lineage.saved.record.closed() &&
                          !lineage.now.record.news.groups_lost_in &&
                          (lineage.now.image.has_passed || !verdicts.is_own);
  if (is_salvaged) verdicts.unsaved = UnsavedSteps(lineage, *loss);
  if (is_salvaged && loss->lacks_list) verdicts.unknown_from = FirstUnknown(lineage, *loss);
  core::StepSet gaps = lineage.now.record.gaps.ahead;
  const core::StepSet& doubted = lineage.now.record.gaps.doubted;
  for (auto step = doubted.FirstFrom(0); step; step = doubted.FirstFrom(*step + 1))
    gaps.Erase(*step);
  for (const auto& [step, entry] : lineage.saved.steps) {
    if (entry.fingerprint) gaps.Erase(step);
  }
  verdicts.unsaved.AddAll(gaps);
  verdicts.was_closed =
      verdicts.unsaved.empty() &&
      ((is_salvaged && loss->was_closed) || core::WasClosedBeforeRestore(lineage.now.record));
  return verdicts;
}

bool WasAbortedAsGap(const core::Stream& record, Step step) {
  return record.history.aborted.contains(step) &&
         (record.gaps.ahead.Has(step) || record.gaps.passed.Has(step));
}

}  // namespace sluice::archive
