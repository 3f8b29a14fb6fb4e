#include "archive/lineage.h"

#include <algorithm>

#include "archive/receipts.h"
#include "archive/rewound_steps.h"
#include "core/streams/news.h"
#include "core/streams/portable.h"

namespace sluice::archive {
namespace {

std::optional<core::Attempt> ImportedIn(const Lineage& lineage, Step step) {
  const std::optional<std::uint64_t>& fingerprint = lineage.saved.steps.at(step).fingerprint;
  if (!fingerprint) return std::nullopt;
  const StepImport::Context& context = lineage.context;
  return ReadReceipt(context.folder, {lineage.name, step, *fingerprint}, context.cluster)
      .value_or(ImportReceipt{})
      .attempt;
}

// For a number that the cluster has used. The import itself refuses another step under a saved
// one's number, unless an earlier import's receipt misleads it.
bool IsAWriters(const Lineage& lineage, Step step) {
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

Result<StreamNow> LookAtStream(const StepImport::Context& context, const std::string& name) {
  Result<wire::StreamImage> image = context.calls.Read({name}, context.options.patience);
  if (!image) return Fail(image.error());
  if (image->record.empty()) return StreamNow{std::move(*image)};
  return core::OpenRecord(image->record).map([&](core::Stream record) {
    return StreamNow{std::move(*image), std::move(record)};
  });
}

std::optional<Step> Lineage::DiscardedFrom(Step step) const {
  std::optional<Step> from;
  const auto note = [&](std::optional<core::Attempt> had_in, const core::Stream& record) {
    if (!had_in || !WasRewound(step, {.attempt = had_in}, record)) return;
    from = std::min(from.value_or(step), core::FirstDiscardedSince(record, *had_in));
  };
  const Index::Entry& entry = saved.steps.at(step);
  std::optional<core::Attempt> exported_in;
  if (saved.cluster == context.cluster && entry.attempt) exported_in = saved.record.epochs.attempt;
  if (const auto imported_in = ImportedIn(*this, step); imported_in && imported_in >= exported_in) {
    note(imported_in, now.record);
    return from;
  }
  note(exported_in, now.record);
  for (const Index::Rewound& old : saved.rewound) {
    if (old.step == step && old.entry.fingerprint == entry.fingerprint) {
      note(old.entry.attempt, saved.record);
    }
  }
  return from;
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
