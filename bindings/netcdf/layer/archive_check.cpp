#include "layer/archive_check.h"

#include <algorithm>
#include <charconv>
#include <ranges>

#include "dataset/roles.h"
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
  const bool is_unused = archived.empty() && !fs::exists(AwaitedMarkOf(check.store), error);
  Step first = archived.empty() ? step : archived.back().first + 1;
  for (const Leg& leg : check.notes.legs() | std::views::drop(1) | std::views::reverse) {
    first = std::min(first, leg.stands_to);
    if (leg.archive == check.store)
      return is_unused && !leg.owed.is_unmarked ? step : std::min(first, leg.owed.from);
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

bool TakesAll(std::span<const std::string> words) {
  const auto limits = [](const std::string& word) {
    const std::string name = word.substr(0, word.find('='));
    return name == "--arrays" || name == "--mean" || name == "--min" || name == "--max" ||
           name == "--sum";
  };
  return NumberOfOption(words, "--every").value_or(1) == 1 && std::ranges::none_of(words, limits);
}

// The rows from `step` on are replaced, and an array that came with those may come anew.
Status CheckArraysFit(const ArchiveCheck& check, Step step, const Declaration& declaration) {
  for (const dataset::ShownVariable& shown : check.archive.shown.variables) {
    if (!shown.array || shown.since >= step) continue;
    const auto found = std::ranges::find(declaration.arrays, shown.array->name, &ArraySpec::name);
    if (found == declaration.arrays.end()) continue;
    ArraySpec now = *found;
    if (dataset::IsTime(*shown.array)) now.units = shown.array->units;  // It converts those.
    if (const std::string_view change = dataset::ChangeOf(*shown.array, now); !change.empty()) {
      return Fail(Code::kConflict,
                  "{} has changed its {} since step {}, so the archive {} would refuse this file's "
                  "records. Nothing was discarded. Give --archive another folder, and add "
                  "--take-over to --archive-options",
                  Quoted(now.name), change, shown.since, Quoted(check.store.native()));
    }
  }
  return {};
}

}  // namespace

Result<ArchiveCheck> ArchiveCheck::Of(const std::string& stream, fs::path store,
                                      const Settings& settings, const Notes& notes,
                                      const Sight& sight) {
  return LoadArchived(store).map([&](dataset::ArchivedRows archive) {
    return ArchiveCheck{stream, std::move(store),  settings.archive_options, notes,
                        sight,  std::move(archive)};
  });
}

ArchiveCheck::Gap ArchiveCheck::GapBefore(Step step) const {
  const std::uint64_t every =
      std::max<std::uint64_t>(NumberOfOption(options, "--every").value_or(1), 1);
  const Step first = std::max(FirstOwed(*this, step),
                              NumberOfOption(options, "--accept-missed-before").value_or(0));
  Gap gap{.owed_from = step};
  for (const Note& note : notes.Before(step) | std::views::drop(notes.Before(first).size())) {
    const std::optional<std::uint64_t> archived = FingerprintIn(archive, note.step);
    if (note.step % every != 0 || sight.WasDropped(note.step) ||
        (archived && (note.fingerprint == 0 || archived == note.fingerprint))) {
      continue;
    }
    gap.owed_from = std::min(gap.owed_from, note.step);
    const wire::StepImage* const live = sight.FindLive(note.step);
    if (live == nullptr || live->is_lost || !notes.LegOf(note).names_archive ||
        (note.fingerprint != 0 && live->fingerprint != note.fingerprint)) {
      gap.lacking.push_back(note.step);
    }
  }
  return gap;
}

Status ArchiveCheck::CheckTakes(Step step, const Standing& standing,
                                const Declaration& declaration) const {
  if (archive.steps.empty()) return {};
  if (archive.shown.stream != stream) {
    return Fail(Code::kConflict,
                "{} is the archive of another stream, {}. Give --archive another folder",
                Quoted(store.native()), Quoted(archive.shown.stream));
  }
  if (archive.shown.takes_all != TakesAll(options)) {
    return Fail(Code::kConflict,
                "the archive {} was begun with other --archive-options, and would refuse this "
                "launch's. Give the same again, or give --archive another folder",
                Quoted(store.native()));
  }
  if (Status fit = CheckArraysFit(*this, step, declaration); !fit) return fit;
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

bool ArchiveCheck::MarkAwaited() const {
  const fs::path mark = AwaitedMarkOf(store);
  if (std::error_code error; !archive.steps.empty() || fs::exists(mark, error)) return true;
  if (!WriteBytes(mark, {}, Writing::kAppend)) return false;
  wire::SyncNameOf(mark);
  return true;
}

}  // namespace sluice::netcdf
