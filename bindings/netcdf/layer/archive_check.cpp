#include "layer/archive_check.h"

#include <algorithm>
#include <charconv>
#include <ranges>

#include "layer/leg_start.h"
#include "wire/settings_file.h"

namespace sluice::netcdf {
namespace {

fs::path AwaitedMarkOf(const fs::path& store) { return store / ".sluice" / "awaited"; }

std::optional<std::uint64_t> NumberOfOption(std::span<const std::string> words,
                                            const std::string& option) {
  for (std::size_t place = 0; place < words.size(); ++place) {
    std::string_view text = words[place];
    if (text == option && place + 1 < words.size()) {
      text = words[place + 1];
    } else if (text.starts_with(option + "=")) {
      text.remove_prefix(option.size() + 1);
    } else {
      continue;
    }
    std::uint64_t number = 0;
    if (std::from_chars(text.begin(), text.end(), number).ec == std::errc()) return number;
  }
  return std::nullopt;
}

// The first step that the store was meant to have, and is not known to.
Step FirstOwed(const ArchiveCheck& check, Step step) {
  const auto& archived = check.archive.steps;
  std::error_code error;
  if (archived.empty() && !fs::exists(AwaitedMarkOf(check.store), error)) return step;
  Step first = archived.empty() ? step : archived.back().first + 1;
  for (const Leg& leg : check.notes.legs() | std::views::drop(1) | std::views::reverse) {
    first = std::min(first, leg.stands_to);
    if (leg.archive == check.store) return std::min(first, leg.owed_from);
  }
  return archived.empty() ? step : archived.front().first;
}

// So many of its first steps are not known to be of the cluster's stream.
std::size_t ForeignSteps(const dataset::ArchivedRows& archive, const Sight& sight) {
  for (const dataset::Json& stay : archive.log.value("stays", dataset::Json::array())) {
    // It has been in this cluster before, and then judges for itself.
    if (stay.value("cluster", "") == sight.cluster &&
        stay.value("life", core::Life{}) == sight.life)
      return 0;
  }
  if (archive.cluster != sight.cluster || archive.life != sight.life) return archive.steps.size();
  return std::min(archive.steps.size(), archive.log.value("unproven", std::size_t{}));
}

}  // namespace

Result<Step> ArchiveCheck::CheckNoGapBefore(Step step) const {
  const std::uint64_t every =
      std::max<std::uint64_t>(NumberOfOption(options, "--every").value_or(1), 1);
  const Step first = std::max(FirstOwed(*this, step),
                              NumberOfOption(options, "--accept-missed-before").value_or(0));
  Step owed_from = step;
  std::vector<Step> lacking;
  for (const Note& note : notes.Before(step) | std::views::drop(notes.Before(first).size())) {
    const std::optional<std::uint64_t> archived = FingerprintIn(archive, note.step);
    if (note.step % every != 0 || sight.WasDropped(note.step) ||
        (archived && (note.fingerprint == 0 || archived == note.fingerprint))) {
      continue;
    }
    owed_from = std::min(owed_from, note.step);
    const wire::StepImage* const live = sight.FindLive(note.step);
    if (live == nullptr || live->is_lost || !notes.LegOf(note).names_archive ||
        (note.fingerprint != 0 && live->fingerprint != note.fingerprint)) {
      lacking.push_back(note.step);
    }
  }
  if (lacking.empty()) return owed_from;
  const Note& lost = *notes.Find(lacking.front());
  return Fail(Code::kConflict,
              "it would leave a gap in the archive {}, which lacks {} of the model's records, from "
              "step {}{} to step {}, and cannot get them from this cluster. Nothing was discarded. "
              "If they were exported, import them first. To do without them, add "
              "--accept-missed-before {} to --archive-options. To compute them again, restart from "
              "a checkpoint before them, after: sluice rewind {} {}{}",
              Quoted(store.native()), lacking.size(), lost.step,
              lost.time ? fmt::format(" (time {})", lost.time->value()) : "", lacking.back(),
              lacking.back() + 1, ShellWord(stream), lost.step,
              lost.time ? RewindsOfOthers(notes_folder, stream, notes, *lost.time) : "");
}

Status ArchiveCheck::CheckTakes(Step step, const Standing& standing) const {
  if (archive.steps.empty()) return {};
  if (archive.shown.stream != stream) {
    return Fail(Code::kConflict,
                "{} is the archive of another stream, {}. Give --archive another folder",
                Quoted(store.native()), Quoted(archive.shown.stream));
  }
  const std::size_t foreign = ForeignSteps(archive, sight);
  if (foreign == 0 || archive.steps[foreign - 1].first < step) return {};
  const Step last = archive.steps[foreign - 1].first;
  if (std::ranges::count(options, "--replace") == 0) {
    return Fail(
        Code::kConflict,
        "it would go on at step {}, but the archive {} has another job's steps up to {}, and "
        "would refuse these. Nothing was discarded. If the model is meant to replace them, "
        "add --replace to --archive-options. Otherwise give --archive another folder",
        step, Quoted(store.native()), last);
  }
  // A power cut may have taken the notes of records that were never synced.
  if (standing.end == 0 || step < standing.end || last < notes.reach() || standing.rewinds > 0)
    return {};
  return Fail(RefusalOfLeg(stream, "its archive has steps whose times are not known here", step));
}

void ArchiveCheck::NoteAwaited() const {
  const fs::path mark = AwaitedMarkOf(store);
  std::error_code error;
  // If that cannot be written, nor can the archive, which says why.
  if (!archive.steps.empty() || fs::exists(mark, error) || !WriteBytes(mark, {}, Writing::kAppend))
    return;
  wire::SyncNameOf(mark);
}

}  // namespace sluice::netcdf
