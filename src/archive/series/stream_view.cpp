#include "archive/series/stream_view.h"

#include <algorithm>

#include "client/archive_calls.h"
#include "core/streams/portable.h"

namespace sluice::archive {

Result<StreamView> StreamView::Of(const std::string& stream, const Connected& connected,
                                  Timeout patience) {
  const client::ArchiveCalls calls(connected.client);
  Result<wire::StreamImage> image = calls.Read({stream}, patience);
  if (!image) return Fail(image.error());
  Result<core::Stream> record =
      image->record.empty() ? core::Stream() : core::OpenRecord(image->record);
  if (!record) return Fail(record.error());
  return calls.LifeOf(stream, patience).map([&](core::Life life) {
    return StreamView{{connected.cluster, life, core::EraOf(image->epoch)},
                      std::move(*image),
                      std::move(*record)};
  });
}

const wire::StepImage* StreamView::FindLive(Step step) const {
  const auto live = std::ranges::lower_bound(image.steps, step, {}, &wire::StepImage::step);
  return live != image.steps.end() && live->step == step ? &*live : nullptr;
}

std::optional<Step> StreamView::FirstUsedFrom(Step step) const {
  const std::optional<Step> freed = record.history.freed.FirstFrom(step);
  const auto live = std::ranges::lower_bound(image.steps, step, {}, &wire::StepImage::step);
  if (live == image.steps.end()) return freed;
  return std::min(live->step, freed.value_or(live->step));
}

std::optional<Step> StreamView::FirstOfferedFrom(Step step) const {
  const core::EndedSteps& history = record.history;
  std::optional<Step> used = FirstUsedFrom(step);
  while (used && (history.aborted.contains(*used) || history.given_up.contains(*used))) {
    used = FirstUsedFrom(*used + 1);
  }
  return used;
}

std::optional<Step> StreamView::FirstWritten() const {
  const auto is_void = [&](Step step) {
    const wire::StepImage* const live = FindLive(step);
    if (live == nullptr) return FirstOfferedFrom(step) != FirstUsedFrom(step);
    const bool was_left =
        !live->complete && core::AttemptOf(live->put_in) != core::AttemptOf(image.epoch);
    return was_left || live->is_imported;
  };
  std::optional<Step> first = image.written_from;
  const auto goes_past_it = [&](const core::PastRewind& rewind) { return rewind.first > first; };
  if (std::ranges::none_of(record.epochs.rewinds, goes_past_it)) return first;
  while (first && is_void(*first)) first = FirstUsedFrom(*first + 1);
  return first;
}

// Neither a loss nor a new cluster leaves a trace of the numbers that were used.
bool StreamView::MayHaveUsedBetween(Step earlier, Step later) const {
  if (later == earlier + 1) return false;
  const bool spans_loss =
      record.loss && record.loss->first < later && record.loss->Covers(earlier + 1);
  return spans_loss || FirstUsedFrom(earlier) != earlier || FirstUsedFrom(earlier + 1) != later;
}

core::GroupClaim StreamView::ClaimOn(const std::string& group) const {
  const auto claim = std::ranges::find(image.claims, group, &wire::ClaimImage::group);
  return claim != image.claims.end() ? claim->claim : core::GroupClaim{};
}

}  // namespace sluice::archive
