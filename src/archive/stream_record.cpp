#include "archive/stream_record.h"

#include <algorithm>
#include <ranges>

#include "archive/receipts.h"
#include "core/streams/news.h"
#include "core/streams/portable.h"

namespace sluice::archive {
namespace {

bool WasRewound(Step step, const Index::Entry& entry, const core::Stream& record) {
  const core::Attempt attempt = entry.attempt.value_or(0);
  return attempt < record.attempt && core::FirstDiscardedSince(record, attempt) <= step;
}

// For a step that the cluster no longer has. Only a salvage drops one that has not ended.
bool HasEnded(Step step, const Index::Entry& entry, const core::Stream& record, core::Epoch now) {
  return entry.seen_in == core::EraOf(now) || record.freed.Has(step) ||
         WasRewound(step, entry, record);
}

// A restore begins with a rewind, which then does not say that the steps are unwanted.
Status CheckNotRestoring(const Index::Stream& saved, const wire::StreamImage& image,
                         const core::Stream& record) {
  if (!image.awaits_restore) return {};
  for (const auto& [step, entry] : saved.steps) {
    const auto live = std::ranges::find(image.steps, step, &wire::StepImage::step);
    const bool back = record.freed.Has(step) || (live != image.steps.end() && live->complete);
    if (back || !entry.fingerprint || !WasRewound(step, entry, record)) continue;
    return Fail(Code::kConflict,
                "it was rewound after a loss, and the folder may have the only copy of step {}: "
                "finish importing it, let the model go on, or choose another folder",
                step);
  }
  return {};
}

// Release 0.2.0 did not say whether a step came before a rewind or after it. Nor does an import
// that could leave no receipt here.
Status CheckAttemptsKnown(const Index::Stream& saved, const std::map<Step, Index::Entry>& live,
                          const core::Stream& record, core::Attempt imported_in) {
  for (const auto& [step, entry] : saved.steps) {
    const bool may_be_lost = record.loss && record.loss->Covers(step) && !record.freed.Has(step);
    if (!entry.fingerprint || live.contains(step) || !may_be_lost ||
        !WasRewound(step, entry, record)) {
      continue;
    }
    if (entry.attempt &&
        (imported_in <= *entry.attempt || WasRewound(step, {.attempt = imported_in}, record))) {
      continue;
    }
    return Fail(
        Code::kConflict,
        "the folder may have the only copy of step {}, which the cluster may have had since "
        "its rewind, and lost: rewind the stream and import it, or choose another folder",
        step);
  }
  return {};
}

std::map<Step, Index::Entry> EntriesOf(const wire::StreamImage& image) {
  std::map<Step, Index::Entry> entries;
  for (const wire::StepImage& step : std::views::reverse(image.steps)) {
    if (step.complete) {
      entries[step.step] = {step.fingerprint, step.releases, core::AttemptOf(step.put_in),
                            core::EraOf(image.epoch)};
    } else if (step.has_puts || !entries.empty()) {
      // Even one that has nothing yet would be a gap before the later ones.
      entries[step.step] = {};
    }
  }
  return entries;
}

// A step that the cluster has lost is not missing if the export has it.
void NarrowLoss(Index::Stream& saved) {
  const auto is_saved = [&](Step step) {
    const auto entry = saved.steps.find(step);
    return entry != saved.steps.end() && entry->second.fingerprint;
  };
  std::optional<core::Loss>& loss = saved.record.loss;
  while (loss && loss->Covers(loss->first) && is_saved(loss->first)) ++loss->first;
}

}  // namespace

Result<std::set<Step>> Update(const std::filesystem::path& folder, const std::string& name,
                              Index::Stream& saved, const wire::StreamImage& image) {
  Result<core::Stream> record =
      image.record.empty() ? core::Stream() : core::OpenRecord(image.record);
  if (!record) return Fail(record.error());
  if (Status free = CheckNotRestoring(saved, image, *record); !free) return Fail(free.error());
  std::map<Step, Index::Entry> entries = EntriesOf(image);
  // The rewind with which a step was restored has not discarded it.
  for (auto& [step, entry] : saved.steps) {
    if (!entry.fingerprint || record->freed.Has(step) || !WasRewound(step, entry, *record))
      continue;
    const auto receipt = ReadReceipt(folder, {name, step, *entry.fingerprint}, saved.cluster);
    if (receipt) entry.attempt = std::max(entry.attempt, receipt->attempt);
  }
  if (Status known = CheckAttemptsKnown(saved, entries, *record, image.imported_in); !known) {
    return Fail(known.error());
  }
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
    if (!entry.fingerprint || (is_taken && live->second.fingerprint == entry.fingerprint) ||
        HasEnded(step, entry, *record, image.epoch) ||
        (is_taken && !ReadSaved(folder, {name, step, *entry.fingerprint}))) {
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
    NarrowLoss(saved);
  }
  return clashes;
}

Status CheckNoLoss(const Index::Stream& saved) {
  if (!core::HasUntoldLoss(saved.record)) return {};
  return Fail(Code::kDataLost,
              "its ledger was salvaged, so from step {} on, steps that the folder lacks may have "
              "been lost. Consumers are told so after an import",
              saved.record.loss.value().first);
}

}  // namespace sluice::archive
