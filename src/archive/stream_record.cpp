#include "archive/stream_record.h"

#include <algorithm>
#include <ranges>

#include "archive/rewound_steps.h"
#include "archive/saved_step.h"
#include "core/streams/history.h"
#include "core/streams/portable.h"

namespace sluice::archive {
namespace {

// For a step that the cluster no longer has. Only a salvage drops one that has not ended.
bool HasEnded(Step step, const Index::Entry& entry, const core::Stream& record, core::Epoch now) {
  return entry.seen_in == core::EraOf(now) || record.history.freed.Has(step);
}

std::map<Step, Index::Entry> EntriesOf(const wire::StreamImage& image) {
  std::map<Step, Index::Entry> entries;
  for (const wire::StepImage& step : std::views::reverse(image.steps)) {
    if (step.complete) {
      entries[step.step] = {step.fingerprint, step.releases, core::AttemptOf(step.put_in),
                            core::EraOf(image.epoch), step.is_in_doubt};
    } else if (step.has_puts || step.is_imported || !entries.empty()) {
      // Even one that has nothing yet would be a gap before the later ones.
      entries[step.step] = {};
    }
  }
  return entries;
}

// A step that the cluster has lost is not missing if the export has it. Its consumers must still
// hear of the loss, since their releases went with it.
Step FirstUnsaved(const Index::Stream& saved, Step step) {
  while (saved.steps.contains(step) && saved.steps.at(step).fingerprint) ++step;
  return step;
}

}  // namespace

Result<std::set<Step>> Update(const std::filesystem::path& folder, const std::string& name,
                              Index::Stream& saved, const wire::StreamImage& image) {
  Result<core::Stream> record =
      image.record.empty() ? core::Stream() : core::OpenRecord(image.record);
  if (!record) return Fail(record.error());
  FollowRewinds(folder, name, saved, image, image.record.empty() ? saved.record : *record);
  std::map<Step, Index::Entry> entries = EntriesOf(image);
  // An import of that very step is under way.
  for (const wire::StepImage& step : image.steps) {
    const auto entry = saved.steps.find(step.step);
    const bool is_saved =
        entry != saved.steps.end() && entry->second.fingerprint == step.fingerprint;
    if (is_saved && !step.complete) entries[step.step] = entry->second;
  }
  std::set<Step> clashes;
  for (auto& [step, entry] : saved.steps) {
    const auto live = entries.find(step);
    const bool is_taken = live != entries.end();
    if (entry.fingerprint && !is_taken && core::FirstReleasedFrom(*record, step) == step) {
      saved.released[step] = entry;
    }
    if (!entry.fingerprint || (is_taken && live->second.fingerprint == entry.fingerprint) ||
        HasEnded(step, entry, *record, image.epoch) ||
        (is_taken && !FindSaved(folder, {name, step, *entry.fingerprint}))) {
      continue;
    }
    if (is_taken) clashes.insert(step);
    entries[step] = std::move(entry);
  }
  saved.steps = std::move(entries);
  saved.landmark = image.landmark;
  // A stream that the cluster has forgotten, or lost whole, keeps the record that it had.
  if (!image.record.empty()) {
    saved.record = std::move(*record);
    saved.epoch = image.epoch;
    saved.written_from = image.written_from;
    // The record lacks those that began to wait under release 0.4.0.
    for (const wire::StepImage& step : image.steps) {
      if (step.awaits_subscriber) saved.record.subscriptions.waiting.Add(step.step);
    }
    // Steps that a model has put for an archive need no consent, wherever they go.
    const bool has_imported = std::ranges::any_of(image.steps, &wire::StepImage::is_imported);
    for (auto& [group, subscriber] : saved.record.subscriptions.groups) {
      subscriber.is_provisional &= has_imported;
    }
  }
  return clashes;
}

Status CheckNoLoss(const Index::Stream& saved) {
  const std::optional<Step> gap = saved.record.gaps.ahead.FirstFrom(0);
  const std::vector<core::PastRewind>& rewinds = saved.record.epochs.rewinds;
  if (gap && (rewinds.empty() || !rewinds.back().was_followed)) {
    return Fail(
        Code::kDataLost,
        "step {} was lost{}, and no restore has brought it back. Restart the model there, or "
        "its consumers are told of the loss",
        *gap, saved.record.gaps.doubted.Has(*gap) ? " if it was ever put" : "");
  }
  if (!core::HasUntoldLoss(saved.record)) return {};
  const core::Loss& loss = saved.record.loss.value();
  const Step first = FirstUnsaved(saved, loss.first);
  if (!loss.Covers(first)) return {};
  return Fail(Code::kDataLost,
              "from step {} on, steps that the folder lacks may have been lost in a salvage, or "
              "before an import. Consumers are told so after an import",
              first);
}

}  // namespace sluice::archive
