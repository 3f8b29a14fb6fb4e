#include "archive/restore.h"

#include <algorithm>
#include <ranges>

#include "base/text.h"
#include "core/streams/portable.h"

namespace sluice::archive {
namespace {

struct StreamNow {
  wire::StreamImage image;
  core::Stream record;
};

Result<StreamNow> LookAtStream(const StepImport::Context& context, const std::string& name) {
  Result<wire::StreamImage> image = context.porter.Read({name}, context.options.patience);
  if (!image) return Fail(image.error());
  if (image->record.empty()) return StreamNow{std::move(*image)};
  return core::OpenRecord(image->record).map([&](core::Stream record) {
    return StreamNow{std::move(*image), std::move(record)};
  });
}

std::optional<Step> FirstMissing(const Index::Stream& saved, const StreamNow& now) {
  for (const auto& [step, entry] : saved.steps) {
    const auto live = std::ranges::find(now.image.steps, step, &wire::StepImage::step);
    const bool has =
        now.record.freed.Has(step) || (live != now.image.steps.end() && live->complete);
    if (entry.fingerprint && !has) return step;
  }
  return std::nullopt;
}

// The saved steps that a rewind to `first` would discard, if it would discard no other.
Result<std::vector<LiveStep>> Discarded(const std::string& name, const Index::Stream& saved,
                                        const StreamNow& now, Step first) {
  if (now.image.has_live_writer) return Fail(Code::kConflict, "it has a writer: stop the model");
  std::vector<LiveStep> discarded;
  for (const wire::StepImage& live : now.image.steps) {
    if (live.step < first || (!live.complete && !live.has_puts)) continue;
    const auto entry = saved.steps.find(live.step);
    if (entry == saved.steps.end() || entry->second.fingerprint != live.fingerprint) {
      return Fail(Code::kConflict, "the folder lacks its step {}", live.step);
    }
    discarded.push_back({name, live.step, live.fingerprint});
  }
  // Consumers would be told to discard results that they could not make again.
  const Step end = now.record.End();
  if (end > first && !saved.steps.contains(end - 1)) {
    return Fail(Code::kConflict, "the folder lacks its step {}, which has been freed", end - 1);
  }
  return discarded;
}

}  // namespace

Result<Step> RewindToRestore(StepImport::Context& context, const std::string& name,
                             const Index::Stream& saved, std::optional<Step> lost) {
  Result<StreamNow> now = LookAtStream(context, name);
  if (!now) return Fail(now.error());
  const std::optional<Step> first = lost ? lost : FirstMissing(saved, *now);
  if (!first) return Fail(Code::kConflict, "it lacks none of the folder's steps");
  std::set<LiveStep> sound;
  // Reading the files takes long, so the stream is looked at again afterwards.
  for (;;) {
    const Result<std::vector<LiveStep>> discarded = Discarded(name, saved, *now, *first);
    if (!discarded) return Fail(discarded.error());
    const std::size_t before = sound.size();
    for (const LiveStep& step : *discarded) {
      if (!sound.insert(step).second) continue;
      if (Status whole = VerifySaved(context.folder, step, context.crew); !whole) {
        return Fail(whole.error());
      }
    }
    if (sound.size() == before) break;
    now = LookAtStream(context, name);
    if (!now) return Fail(now.error());
  }
  return context.client.Rewind(name, *first, context.options.patience).map([&] { return *first; });
}

}  // namespace sluice::archive
