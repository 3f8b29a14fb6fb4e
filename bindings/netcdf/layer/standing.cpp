#include "layer/standing.h"

#include <algorithm>
#include <ranges>

#include "client/archive_calls.h"
#include "core/streams/attempts.h"
#include "core/streams/portable.h"
#include "dataset/cluster_name.h"
#include "dataset/records.h"

namespace sluice::netcdf {
namespace {

bool IsExportOf(const core::Ancestor& exported, const Leg& leg) {
  return exported.cluster == dataset::ChecksumOfText(leg.cluster);
}

// The stream's rewinds up to this attempt had come before the notes' last leg in it.
core::Attempt AttemptKnown(const Notes& notes, const Sight& sight) {
  const wire::StreamImage& image = sight.image;
  for (const Leg& leg : notes.legs() | std::views::reverse) {
    const auto is_its = [&](const core::Ancestor& each) { return IsExportOf(each, leg); };
    const bool was_imported = image.origin_epoch || image.earlier_origin;
    // A salvage may have lost the stream's record, whose count then began again.
    const bool counts_on =
        sight.IsOf(leg) ? core::EraOf(leg.epoch) == core::EraOf(image.epoch) || was_imported ||
                              image.attempt_at_salvage > 0
                        : was_imported && (sight.record.ancestors.empty() ||
                                           std::ranges::any_of(sight.record.ancestors, is_its));
    if (counts_on) return std::min(core::AttemptOf(leg.epoch), sight.record.epochs.attempt);
    if (sight.IsOf(leg)) break;
  }
  return 0;
}

}  // namespace

Result<Sight> Sight::Of(const Client& client, std::string cluster, const std::string& stream,
                        Timeout patience) {
  const client::ArchiveCalls calls(client);
  const Result<core::Life> life = calls.LifeOf(stream, patience);
  if (!life) return Fail(life.error());
  Result<wire::StreamImage> image = calls.Read({stream}, patience);
  if (!image) return Fail(image.error());
  return (image->record.empty() ? core::Stream() : core::OpenRecord(image->record))
      .map([&](core::Stream record) {
        Sight sight{std::move(cluster), *life, std::move(*image), std::move(record)};
        // An import may have brought another's stream, so there the ancestors decide.
        if (sight.image.origin_epoch || sight.image.earlier_origin) return sight;
        for (const FoundingId founding : sight.image.given_up)
          sight.earlier_names.push_back(dataset::ClusterName(client, founding));
        return sight;
      });
}

bool Sight::IsOf(const Leg& leg) const {
  const bool is_named =
      leg.cluster == cluster || std::ranges::count(earlier_names, leg.cluster) > 0;
  return !cluster.empty() && is_named && leg.life.value_or(life) == life;
}

const wire::StepImage* Sight::FindLive(Step step) const {
  const auto found = std::ranges::lower_bound(image.steps, step, {}, &wire::StepImage::step);
  return found != image.steps.end() && found->step == step ? &*found : nullptr;
}

bool Sight::WasDropped(Step step) const {
  return record.history.aborted.contains(step) || record.history.given_up.contains(step);
}

Step Sight::CompleteEnd() const {
  Step end = image.end;
  for (; end > 0; --end) {
    const wire::StepImage* const live = FindLive(end - 1);
    if (live != nullptr ? live->complete : !WasDropped(end - 1)) break;
  }
  // A stream need not begin at 0.
  const Step lowest = std::min(record.history.freed.FirstFrom(0).value_or(kMaxStep),
                               image.steps.empty() ? kMaxStep : image.steps.front().step);
  return end > lowest ? end : 0;
}

Kinship KinshipOf(const Notes& notes, const Sight& sight) {
  const std::vector<core::Ancestor>& ancestors = sight.record.ancestors;
  const Leg& last = notes.legs().back();
  const auto has_all_of_last = [&](const core::Ancestor& each) {
    return IsExportOf(each, last) && each.attempt >= core::AttemptOf(last.epoch);
  };
  if (sight.IsOf(last) || std::ranges::any_of(ancestors, has_all_of_last)) return Kinship::kLastLeg;
  for (const Leg& leg : notes.legs()) {
    const auto is_its = [&](const core::Ancestor& each) { return IsExportOf(each, leg); };
    if (sight.IsOf(leg) || std::ranges::any_of(ancestors, is_its)) return Kinship::kEarlierLeg;
  }
  // Release 0.6.0 noted only its last cluster.
  if (!ancestors.empty() && !notes.legs().front().cluster.empty()) return Kinship::kEarlierLeg;
  const bool is_written = !ancestors.empty() || sight.image.written_from || sight.image.end > 0;
  return is_written ? Kinship::kStranger : Kinship::kNobody;
}

Result<dataset::ArchivedRows> LoadArchived(const fs::path& store) {
  std::error_code missing;
  if (store.empty() || fs::file_size(store / ".sluice/log/steps.jsonl", missing) == 0 || missing)
    return dataset::ArchivedRows();
  return dataset::ArchivedRows::Load(store).or_else(
      [](const Error& error) -> Result<dataset::ArchivedRows> {
        if (error.code == Code::kInvalidArgument) return dataset::ArchivedRows();
        return Fail(error);
      });
}

std::optional<std::uint64_t> FingerprintIn(const dataset::ArchivedRows& archive, Step step) {
  const auto found =
      std::ranges::lower_bound(archive.steps, std::pair<Step, std::uint64_t>(step, 0));
  if (found == archive.steps.end() || found->first != step) return std::nullopt;
  return found->second;
}

bool HasStepOf(const dataset::ArchivedRows& archive, const Notes& notes, const Note& note) {
  const std::optional<std::uint64_t> fingerprint = FingerprintIn(archive, note.step);
  if (!fingerprint) return false;
  if (note.fingerprint != 0) return fingerprint == note.fingerprint;
  // It must have followed the stream to an attempt in which the note stood.
  const Leg& own = notes.LegOf(note);
  const auto is_followed = [&](const Leg& leg) {
    return leg.cluster == own.cluster && leg.cluster == archive.cluster &&
           leg.life.value_or(archive.life) == archive.life &&
           core::AttemptOf(leg.epoch) == archive.attempt;
  };
  if (std::ranges::none_of(std::span(notes.legs()).subspan(note.leg), is_followed)) return false;
  const std::size_t unproven = archive.log.value("unproven", std::size_t{});
  return note.leg == 0 || unproven == 0 || unproven > archive.steps.size() ||
         archive.steps[unproven - 1].first < note.step;
}

Standing StandingOf(const Notes& notes, const Sight& sight, Kinship kinship,
                    std::string_view launch, const std::function<bool(const Note&)>& is_archived) {
  Standing standing{.kinship = kinship};
  if (kinship != Kinship::kStranger) {
    for (const core::PastRewind& rewind :
         core::RewindsSince(sight.record.epochs, AttemptKnown(notes, sight))) {
      if (rewind.kind == core::RewindKind::kRestore) continue;
      standing.rewound_from = std::min(standing.rewound_from, rewind.first);
      ++standing.rewinds;
    }
  }
  const auto holds = [&](const Note& note) {
    if (kinship == Kinship::kLastLeg) {
      // A tile's own put may be saved while another tile's is missing, or yet to come.
      if (const wire::StepImage* const live = sight.FindLive(note.step))
        return live->complete || (note.is_sealed() && note.launch == launch);
      if (sight.WasDropped(note.step)) return note.is_sealed() && note.tiles == 1;
      if (sight.record.history.freed.Has(note.step)) return true;
    }
    return note.is_sealed() || is_archived(note);
  };
  for (const Note& note : notes.Before(standing.rewound_from) | std::views::reverse) {
    if (!holds(note)) continue;
    standing.end = note.step + 1;
    break;
  }
  return standing;
}

}  // namespace sluice::netcdf
