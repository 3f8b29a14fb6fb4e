#include "layer/archive_check.h"

#include <algorithm>
#include <charconv>
#include <ranges>

#include <boost/algorithm/string.hpp>

#include "dataset/region.h"
#include "dataset/roles.h"
#include "layer/claims.h"
#include "layer/layout.h"
#include "wire/settings_file.h"

namespace sluice::netcdf {
namespace {

fs::path AwaitedMarkOf(const fs::path& store) { return store / ".sluice" / "awaited"; }

// All that it is given, with commas between them.
std::string ValuesOfOption(std::span<const std::string> words, const std::string& option) {
  std::vector<std::string> values;
  for (std::size_t place = 0; place < words.size(); ++place) {
    if (words[place] == option && place + 1 < words.size()) values.push_back(words[place + 1]);
    if (words[place].starts_with(option + "="))
      values.push_back(words[place].substr(option.size() + 1));
  }
  return boost::join(values, ",");
}

std::uint64_t NumberOfOption(std::span<const std::string> words, const std::string& option) {
  const std::string text = ValuesOfOption(words, option);
  std::uint64_t number = 0;
  std::from_chars(text.data(), text.data() + text.size(), number);
  return number;
}

// Which steps an archive with those options takes.
class Filter {
 public:
  explicit Filter(std::span<const std::string> words)
      : every_(std::max<std::uint64_t>(NumberOfOption(words, "--every"), 1)),
        reduces_(std::ranges::any_of(
            std::array{"--mean", "--min", "--max", "--sum"},
            [&](const char* option) { return !ValuesOfOption(words, option).empty(); })) {
    if (const std::string names = ValuesOfOption(words, "--arrays"); !names.empty())
      boost::split(arrays_, names, [](char letter) { return letter == ','; });
    for (std::string& name : arrays_) boost::trim(name);
  }

  [[nodiscard]] bool TakesAll() const { return every_ == 1 && !reduces_ && arrays_.empty(); }
  [[nodiscard]] bool Takes(const Notes& notes, const Note& note) const {
    const std::vector<std::string>* const names = notes.NamesOf(note);
    return note.step % every_ == 0 && (arrays_.empty() || names == nullptr ||
                                       std::ranges::find_first_of(*names, arrays_) != names->end());
  }

 private:
  std::uint64_t every_;
  bool reduces_;
  std::vector<std::string> arrays_;
};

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

// False if that cannot be told.
bool HasOtherValues(const dataset::ArchivedRows& archive, const dataset::ShownVariable& shown,
                    const std::optional<Source>& own) {
  if (!own || !shown.stored.fixed || shown.stored.dtype != own->dtype) return false;
  const Bytes values = Packed(*own);
  Bytes stored(values.size());
  const Target piece{shown.stored.name, own->box, own->dtype, stored.data()};
  if (!archive.ReadStored(shown, 0, dataset::Spelt(piece))) return false;
  // A hole and a fill value may both be stored as the archive's own mark.
  const std::size_t width = SizeOf(own->dtype);
  for (std::size_t at = 0; at < values.size(); at += width) {
    const ByteView element = std::span(stored).subspan(at, width);
    if (!std::ranges::equal(element, std::span(values).subspan(at, width)) &&
        !std::ranges::equal(element, shown.stored.fill)) {
      return true;
    }
  }
  return false;
}

// The rows from `step` on are replaced, and an array that came with those may come anew.
Status CheckArraysFit(const ArchiveCheck& check, const Start& start, Step step) {
  const Declaration& declaration = start.layout.declaration;
  const Note* const last = check.notes.LastBefore(step);
  const bool has_other_fixed = last == nullptr || last->fixed_values != start.note.fixed_values;
  for (const dataset::ShownVariable& shown : check.archive.shown.variables) {
    if (!shown.array || shown.since >= step) continue;
    const auto found = std::ranges::find(declaration.arrays, shown.array->name, &ArraySpec::name);
    if (found == declaration.arrays.end()) continue;
    ArraySpec now = *found;
    if (dataset::IsTime(*shown.array)) now.units = shown.array->units;  // It converts those.
    std::string_view change = dataset::ChangeOf(*shown.array, now);
    if (change.empty() && has_other_fixed && now.fixed && now.units == found->units &&
        !dataset::MayHaveEditions(now, declaration) &&
        HasOtherValues(check.archive, shown,
                       start.fixed_piece(found - declaration.arrays.begin()))) {
      change = "values";
    }
    if (!change.empty()) {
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
  const Filter filter(options);
  const Step first =
      std::max(FirstOwed(*this, step), NumberOfOption(options, "--accept-missed-before"));
  // A rewind into a period takes its earlier steps from the log, if their sums are gone.
  std::set<Step> unsummed;
  if (!archive.steps.empty()) {
    for (const dataset::Json& each : archive.log.value("unsummed_periods", dataset::Json::array()))
      unsummed.insert(each.at(0).get<Step>());
  }
  Gap gap{.owed_from = step};
  for (const Note& note : notes.Before(step) | std::views::drop(notes.Before(first).size())) {
    const std::optional<std::uint64_t> archived = FingerprintIn(archive, note.step);
    if (!filter.Takes(notes, note) || unsummed.contains(note.step) || sight.WasDropped(note.step) ||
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

Status ArchiveCheck::CheckTakes(const Start& start, Step step, const Standing& standing) const {
  if (archive.steps.empty()) return {};
  if (archive.shown.stream != stream) {
    return Fail(Code::kConflict,
                "{} is the archive of another stream, {}. Give --archive another folder",
                Quoted(store.native()), Quoted(archive.shown.stream));
  }
  if (archive.shown.takes_all != Filter(options).TakesAll()) {
    return Fail(Code::kConflict,
                "the archive {} was begun with other --archive-options, and would refuse this "
                "launch's. Give the same again, or give --archive another folder",
                Quoted(store.native()));
  }
  if (Status fit = CheckArraysFit(*this, start, step); !fit) return fit;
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
