#include "archive/restore.h"

#include <algorithm>
#include <ranges>

#include "archive/lineage.h"
#include "archive/rewound_steps.h"
#include "base/text.h"
#include "launch/readiness.h"

namespace sluice::archive {
namespace {

// Then an export can mend its copy.
bool HasWhole(const StreamNow& now, Step step) {
  const auto live = std::ranges::find(now.image.steps, step, &wire::StepImage::step);
  return live != now.image.steps.end() && live->complete && !live->is_lost;
}

// As one is that no subscriber takes. Nobody has a result of it.
bool WasFreedUnread(const core::Stream& record, Step step) {
  return record.history.freed.Has(step) && record.news.dropped_groups_reached <= step &&
         std::ranges::all_of(std::views::values(record.news.groups),
                             [&](const core::Group& group) { return group.reached <= step; });
}

// Whether the stream's attempts go on from those of the saved record.
bool SharesHistory(const Lineage& lineage) { return lineage.IsOwn() || lineage.BeganIn(); }

// The first saved step that the cluster can neither give nor has freed, or an outdated one before
// that. With neither, a salvaged stream goes on from its end.
std::optional<Step> WhereToRewind(const Lineage& lineage) {
  const auto& [context, name, saved, now] = lineage;
  const std::optional<Step> outdated = lineage.FirstOutdated();
  for (const auto& [step, entry] : saved.steps) {
    if (entry.fingerprint && !now.record.history.freed.Has(step) && !HasWhole(now, step))
      return std::min(step, outdated.value_or(step));
  }
  if (outdated) return outdated;
  const std::optional<core::Loss>& loss = now.record.loss;
  if (!loss || loss->resumed_at || !SharesHistory(lineage)) return std::nullopt;
  const Step saved_end =
      std::max(saved.record.End(), saved.steps.empty() ? 0 : saved.steps.rbegin()->first + 1);
  // The rewind would open it, and the folder cannot close it again.
  if (now.record.closed() && now.image.end > saved_end) return std::nullopt;
  // The disks may lack the last steps that the folder shows to have been read.
  const bool was_rewound = lineage.KnownAttempt() < now.record.epochs.attempt;
  return std::min(std::max(now.image.end, was_rewound ? 0 : saved.record.End()), kMaxStep);
}

// The rewind will fence the stream's writers, so none may be running.
Result<StreamNow> LookWithoutWriters(const StepImport::Context& context, const std::string& name,
                                     const Index::Stream& saved, const Verdicts& verdicts) {
  Result<StreamNow> now = LookAtStream(context, name, saved);
  if (!now || !now->image.has_live_writer || verdicts.is_closed) return now;
  const Timeout patience = context.options.patience;
  const auto await_answer = [&]() -> Status {
    now = LookAtStream(context, name, saved);
    if (!now) return Fail(now.error());
    if (!now->image.calls_writers) return {};
    return Fail(Code::kNotYet, "its writer may still run: stop the model, or give a longer --wait");
  };
  const Status answered =
      context.calls.Import(name, now->image.epoch, wire::CallWriters{}, patience)
          .and_then([&](core::Epoch) { return launch::Retry(patience, await_answer); });
  if (!answered) return Fail(answered.error());
  if (!now.value().image.has_live_writer || now->image.writers_are_silent) return now;
  return Fail(Code::kConflict, "it has a writer that is running: stop the model");
}

struct Discards {
  std::vector<LiveStep> saved;
  std::set<Step> gone;  // The folder lacks them, and no export could mend that.
};

// What a rewind to `first` would discard, if an export could save none of it.
Result<Discards> Discarded(const Lineage& lineage, Step first) {
  const auto& [context, name, saved, now] = lineage;
  const Index::Entry seen{.attempt = lineage.KnownAttempt()};
  const Step replaced_from = lineage.FirstOutdated().value_or(kMaxStep + 1);
  Discards discarded;
  for (const wire::StepImage& live : now.image.steps) {
    if (live.step < first || (!live.complete && !live.has_puts)) continue;
    // One of a later era may have been put since the cluster went back.
    if (live.step >= replaced_from && core::EraOf(live.put_in) == core::EraOf(saved.epoch))
      continue;
    const auto entry = saved.steps.find(live.step);
    if (entry == saved.steps.end() || entry->second.fingerprint != live.fingerprint) {
      if (!live.is_lost) {
        return Fail(Code::kConflict, "the folder lacks its step {}: export that, or abort it",
                    live.step);
      }
      discarded.gone.insert(live.step);
      continue;
    }
    discarded.saved.push_back({name, live.step, live.fingerprint});
  }
  // Consumers would be told to discard results that they could not make again.
  core::EndedSteps ended = now.record.history;
  if (first <= replaced_from && replaced_from <= kMaxStep) ended = saved.record.history;
  const core::StepSet& freed = ended.freed;
  for (auto step = freed.FirstFrom(first); step; step = freed.FirstFrom(*step + 1)) {
    if (ended.aborted.contains(*step) || ended.given_up.contains(*step)) continue;
    if (WasFreedUnread(saved.record, *step) && !WasRewound(*step, seen, now.record)) continue;
    if (saved.released.contains(*step) && SharesHistory(lineage) &&
        !WasRewound(*step, seen, now.record)) {
      discarded.saved.push_back({name, *step, saved.released.at(*step).fingerprint.value()});
      continue;
    }
    const auto entry = saved.steps.find(*step);
    const auto fingerprint = entry != saved.steps.end() ? entry->second.fingerprint : std::nullopt;
    if (!fingerprint || lineage.DiscardedFrom(*step)) {
      if (discarded.gone.size() < core::Rewind::kMostUnrestored) discarded.gone.insert(*step);
      continue;
    }
    discarded.saved.push_back({name, *step, *fingerprint});
  }
  return discarded;
}

}  // namespace

std::vector<Step> ReleasedAndRewound(const Lineage& lineage) {
  const auto& [context, name, saved, now] = lineage;
  std::vector<Step> steps;
  if (!SharesHistory(lineage)) return steps;
  const core::Attempt known = lineage.KnownAttempt();
  for (const Step step : std::views::keys(saved.released)) {
    if (WasRewound(step, {.attempt = known}, now.record) &&
        !WasDiscarded(step, known, now.record.epochs)) {
      steps.push_back(step);
    }
  }
  return steps;
}

Result<Step> RewindToRestore(StepImport::Context& context, const std::string& name,
                             const Index::Stream& saved, const Verdicts& verdicts,
                             std::optional<Step> lost, bool skips_gaps) {
  Result<StreamNow> now = LookWithoutWriters(context, name, saved, verdicts);
  if (!now) return Fail(now.error());
  const std::optional<Step> first = lost ? lost : WhereToRewind({context, name, saved, *now});
  if (!first) return Fail(Code::kConflict, "it lacks none of the folder's steps");
  if (verdicts.discarded && verdicts.discarded->first <= *first) {
    return Fail(Code::kConflict, "the folder's steps from {} on have been rewound: {}",
                verdicts.discarded->first, verdicts.discarded->advice.message);
  }
  std::set<LiveStep> checked;
  std::set<Step> damaged;
  std::set<Step> gone;
  // Reading the files takes long, so the stream is looked at again afterwards.
  for (;;) {
    Result<Discards> discarded = Discarded({context, name, saved, *now}, *first);
    if (!discarded) return Fail(discarded.error());
    gone = std::move(discarded->gone);
    if (!gone.empty() && !skips_gaps) {
      const Step step = *gone.begin();
      return Fail(
          Code::kConflict,
          "the folder lacks its step {}, which has been {}. Give --skip-gaps to restore the "
          "others, and consumers are then told of the loss",
          step,
          now->record.history.freed.Has(step) || saved.record.history.freed.Has(step) ? "freed"
                                                                                      : "lost");
    }
    // It may be the folder's copy that is lost, which no rewind mends.
    if (lost) discarded->saved.push_back({name, *lost, saved.steps.at(*lost).fingerprint.value()});
    for (auto each = saved.steps.lower_bound(*first); skips_gaps && each != saved.steps.end();
         ++each) {
      if (const auto fingerprint = each->second.fingerprint;
          fingerprint && !now->record.history.aborted.contains(each->first))
        discarded->saved.push_back({name, each->first, *fingerprint});
    }
    const std::size_t before = checked.size();
    for (const LiveStep& step : discarded->saved) {
      if (!checked.insert(step).second) continue;
      const Status whole = VerifySaved(context.folder, step, context.crew);
      if (whole) continue;
      if (whole.error().code != Code::kDataLost || HasWhole(*now, step.step))
        return Fail(whole.error());
      if (!skips_gaps) {
        return Fail(Code::kDataLost, "{}. Give --skip-gaps to restore the other steps",
                    whole.error().message);
      }
      damaged.insert(step.step);
    }
    if (checked.size() == before) break;
    now = LookWithoutWriters(context, name, saved, verdicts);
    if (!now) return Fail(now.error());
  }
  for (auto step = verdicts.unsaved.FirstFrom(*first);
       step && gone.size() < core::Rewind::kMostUnrestored;
       step = verdicts.unsaved.FirstFrom(*step + 1)) {
    gone.insert(*step);
  }
  gone.merge(damaged);
  const wire::Rewind rewind{.first = *first,
                            .kind = core::RewindKind::kRestore,
                            .looked_at = now->image.index,
                            .unrestored = std::move(gone),
                            .may_leap = true};
  return context.calls.Rewind(name, rewind, context.options.patience).map([&] { return *first; });
}

}  // namespace sluice::archive
