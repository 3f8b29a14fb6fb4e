#include "archive/lineage.h"

#include <algorithm>
#include <ranges>

#include "archive/receipts.h"
#include "archive/record_json.h"
#include "archive/rewound_steps.h"
#include "core/streams/attempts.h"
#include "core/streams/news.h"
#include "core/streams/portable.h"
#include "dataset/cluster_name.h"

namespace sluice::archive {
namespace {

std::optional<ImportReceipt> ReceiptOf(const Lineage& lineage, Step step) {
  const auto& [context, name, saved, now] = lineage;
  const std::optional<std::uint64_t>& fingerprint = saved.steps.at(step).fingerprint;
  if (!fingerprint) return std::nullopt;
  const LiveStep live{name, step, *fingerprint};
  std::optional<ImportReceipt> last = ReadReceipt(context.folder, live, context.cluster);
  for (const std::string& cluster : now.earlier_names) {
    const std::optional<ImportReceipt> earlier = ReadReceipt(context.folder, live, cluster);
    // The record that outlasted the loss may be from before that import.
    if (!earlier || earlier->attempt > now.record.epochs.unvouched_in) continue;
    if (!last || last->attempt < earlier->attempt) last = earlier;
  }
  return last;
}

std::optional<core::Attempt> ImportedIn(const Lineage& lineage, Step step) {
  const auto& [context, name, saved, now] = lineage;
  if (!saved.steps.at(step).fingerprint) return std::nullopt;
  if (const auto receipt = ReceiptOf(lineage, step)) return receipt->attempt;
  // The folder may be read-only, or the import may have been cut short.
  return FindRewound(saved, step) == nullptr ? lineage.BeganIn() : std::nullopt;
}

std::optional<core::Attempt> ExportedIn(const Lineage& lineage, Step step) {
  if (!lineage.IsOwn() || !lineage.saved.steps.at(step).attempt) return std::nullopt;
  return lineage.KnownAttempt();
}

// For a number that the cluster has used. The import itself refuses another step under a saved
// one's number, unless an earlier import's receipt misleads it.
bool IsAWriters(const Lineage& lineage, Step step) {
  if (OutlastedRestore(lineage.now.record, step)) return false;
  if (lineage.saved.steps.contains(step)) {
    return lineage.now.record.history.freed.Has(step) && ImportedIn(lineage, step) &&
           lineage.DiscardedFrom(step);
  }
  return std::ranges::none_of(lineage.saved.rewound, [&](const Index::Rewound& old) {
    return old.step == step && old.fate == Index::Rewound::Fate::kRestored &&
           !WasRewound(step, old.entry, lineage.now.record);
  });
}

}  // namespace

std::uint64_t SourceOf(const Index::Stream& saved) {
  return saved.landmark.index == 0 ? 0 : HashOf(ChecksumOfText(saved.cluster), saved.epoch);
}

std::vector<core::Ancestor> AncestorsAfterImport(const Index::Stream& saved) {
  std::vector<core::Ancestor> ancestors = saved.record.ancestors;
  if (ancestors.size() == core::kMostAncestors) ancestors.erase(ancestors.begin());
  ancestors.push_back(
      {ChecksumOfText(saved.cluster), saved.life, saved.record.epochs.attempt, saved.written_from});
  return ancestors;
}

Result<StreamNow> LookAtStream(const StepImport::Context& context, const std::string& name,
                               const Index::Stream& saved) {
  Result<wire::StreamImage> image =
      context.calls.Read({.stream = name, .seen = saved.landmark}, context.options.patience);
  if (!image) return Fail(image.error());
  if (image->record.empty()) return StreamNow{std::move(*image)};
  return core::OpenRecord(image->record).map([&](core::Stream record) {
    StreamNow now{std::move(*image), std::move(record)};
    for (const FoundingId founding : now.image.given_up) {
      now.earlier_names.push_back(dataset::ClusterName(context.client, founding));
    }
    return now;
  });
}

const Index::Rewound* FindRewound(const Index::Stream& saved, Step step) {
  const auto found = std::ranges::find_if(saved.rewound, [&](const Index::Rewound& old) {
    return old.step == step && old.entry.fingerprint == saved.steps.at(step).fingerprint;
  });
  return found != saved.rewound.end() ? &*found : nullptr;
}

bool Lineage::IsOwn() const {
  return saved.cluster == context.cluster ||
         std::ranges::count(now.earlier_names, saved.cluster) > 0;
}

core::Attempt Lineage::KnownAttempt() const {
  const core::Epochs& epochs = saved.record.epochs;
  if (!IsOwn() || now.image.has_passed) return epochs.attempt;
  return core::LastCommonAttempt(epochs, now.record.epochs);
}

std::optional<Step> Lineage::RewoundUnknownFrom() const {
  const core::Attempt known = KnownAttempt();
  if (known == saved.record.epochs.attempt) return std::nullopt;
  return core::FirstDiscardedSince(saved.record, known);
}

std::optional<Step> Lineage::FirstOutdated() const {
  const std::optional<Step> from = RewoundUnknownFrom();
  if (!from) return std::nullopt;
  const core::Attempt known = KnownAttempt();
  // A rewind here has done away with the others.
  const Step end = known < now.record.epochs.attempt ? core::FirstDiscardedSince(now.record, known)
                                                     : kMaxStep + 1;
  const core::EndedSteps& ended = now.record.history;
  std::optional<Step> freed = ended.freed.FirstFrom(*from);
  while (freed && saved.record.history.freed.Has(*freed)) {
    freed = ended.freed.FirstFrom(saved.record.history.freed.FirstAbsentFrom(*freed));
  }
  Step first = freed.value_or(end);
  const auto live = std::ranges::lower_bound(now.image.steps, *from, {}, &wire::StepImage::step);
  if (live != now.image.steps.end()) first = std::min(first, live->step);
  return first < end ? std::optional(first) : std::nullopt;
}

bool Lineage::NeverHad(Step step) const {
  return RewoundUnknownFrom().value_or(kMaxStep + 1) <= step && !ImportedIn(*this, step);
}

std::optional<core::Attempt> Lineage::BeganIn() const {
  const wire::StreamImage& image = now.image;
  const auto epoch = image.origin_epoch ? image.origin_epoch : image.earlier_origin;
  const std::uint64_t source = image.origin_epoch ? image.origin_source : image.earlier_source;
  if (!epoch || source == 0 || source != SourceOf(saved)) return std::nullopt;
  return core::AttemptOf(*epoch);
}

std::optional<core::Attempt> Lineage::HadIn(Step step) const {
  std::optional<core::Attempt> exported_in = ExportedIn(*this, step);
  const Index::Rewound* const old = FindRewound(saved, step);
  if (exported_in && old != nullptr) exported_in = std::min(exported_in, old->entry.attempt);
  return std::max(exported_in, ImportedIn(*this, step));
}

std::optional<core::Attempt> Lineage::DiscardedAt(Step step) const {
  const core::Epochs& epochs = now.record.epochs;
  const std::optional<core::Attempt> had_in = epochs.attempt > 0 ? HadIn(step) : std::nullopt;
  if (!had_in) return std::nullopt;
  for (const core::PastRewind& rewind : core::RewindsSince(epochs, *had_in)) {
    const std::optional<Step> from =
        rewind.kind == core::RewindKind::kRestore ? rewind.written_from : rewind.first;
    if (from && *from <= step) return core::AttemptBegunBy(epochs, rewind);
  }
  return std::nullopt;
}

std::optional<Step> Lineage::DiscardedFrom(Step step) const {
  std::optional<Step> from;
  const auto note = [&](std::optional<core::Attempt> had_in, const core::Stream& record) {
    if (!had_in || !WasRewound(step, {.attempt = had_in}, record)) return;
    from = std::min(from.value_or(step), core::FirstDiscardedSince(record, *had_in));
  };
  const std::optional<core::Attempt> exported_in = ExportedIn(*this, step);
  if (const auto imported_in = ImportedIn(*this, step); imported_in && imported_in >= exported_in) {
    note(imported_in, now.record);
    return from;
  }
  note(exported_in, now.record);
  if (const Index::Rewound* const old = FindRewound(saved, step)) {
    note(old->entry.attempt, saved.record);
  }
  return from;
}

bool Lineage::WasAborted(Step step) const {
  if (now.record.history.rewound_aborts.empty() && saved.record.history.rewound_aborts.empty())
    return false;
  if (NeverHad(step) && FindRewound(saved, step) == nullptr) return false;
  if (const auto had_in = HadIn(step)) return WasAbortedAndRewound(step, *had_in, now.record);
  const Index::Rewound* const old = FindRewound(saved, step);
  return old != nullptr && WasAbortedAndRewound(step, old->entry.attempt.value_or(0), saved.record);
}

bool Lineage::WasImportedAndForgotten() const {
  return now.image.end == 0 && now.record.epochs.attempt == 0 && !now.record.loss &&
         std::ranges::any_of(std::views::keys(saved.steps),
                             [&](Step step) { return ReceiptOf(*this, step).has_value(); });
}

bool Lineage::IsOfOtherRun() const {
  if (IsOwn() || BeganIn()) return false;
  for (const auto& [step, entry] : saved.steps) {
    if (!entry.fingerprint) continue;
    if (ReceiptOf(*this, step)) return false;
    const auto live = std::ranges::find(now.image.steps, step, &wire::StepImage::step);
    if (live != now.image.steps.end()) return live->fingerprint != entry.fingerprint;
    return now.record.history.freed.Has(step);
  }
  return false;
}

std::optional<Step> Lineage::UsedByBoth() const {
  const auto is_this_cluster = [&](const core::Ancestor& ancestor) {
    const auto is_its = [&](const std::string& cluster) {
      return ChecksumOfText(cluster) == ancestor.cluster;
    };
    return is_its(context.cluster) || std::ranges::any_of(now.earlier_names, is_its);
  };
  const auto has_receipt = [&](Step step) { return ReceiptOf(*this, step).has_value(); };
  if (IsOwn() || BeganIn() || std::ranges::any_of(saved.record.ancestors, is_this_cluster) ||
      std::ranges::any_of(std::views::keys(saved.steps), has_receipt)) {
    return std::nullopt;
  }
  const core::StepSet& there = saved.record.history.freed;
  for (const wire::StepImage& live : now.image.steps) {
    if (!live.is_imported && there.Has(live.step)) return live.step;
  }
  // A salvage forgets where writers began, but no other than an import could have put these.
  const bool has_imported = now.image.origin_epoch || now.image.earlier_origin;
  std::optional<Step> step = now.image.written_from;
  if (!step && !has_imported && !now.image.has_learnt) step = 0;
  while (step && !(there.Has(*step) && now.record.history.freed.Has(*step))) {
    step = (there.Has(*step) ? now.record.history.freed : there).FirstFrom(*step);
  }
  return step;
}

std::optional<Lineage::Mixture> Lineage::FirstMixture() const {
  core::StepSet used = now.record.history.freed;
  for (const wire::StepImage& live : now.image.steps) used.Add(live.step);
  Step checked = 0;
  for (const auto& [step, entry] : saved.steps) {
    const std::optional<Step> from = used.Has(step) ? std::nullopt : DiscardedFrom(step);
    if (!from) continue;
    for (auto before = used.FirstFrom(std::max(*from, checked)); before && *before < step;
         before = used.FirstFrom(*before + 1)) {
      if (IsAWriters(*this, *before)) return Mixture{step, *before};
    }
    checked = step;
  }
  return std::nullopt;
}

}  // namespace sluice::archive
