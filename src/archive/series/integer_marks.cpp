#include "archive/series/integer_marks.h"

#include <algorithm>
#include <bitset>
#include <cmath>

#include "archive/large_integers.h"
#include "archive/series/checked_file.h"
#include "archive/series/growing_chunk.h"
#include "archive/series/masked_rows.h"
#include "archive/series/restart_points.h"
#include "archive/series/sums.h"
#include "archive/series/tiles.h"
#include "base/text.h"
#include "dataset/roles.h"
#include "dataset/valid_range.h"
#include "geometry/box.h"
#include "packing/marks.h"
#include "protocol/declaration.h"

namespace sluice::archive {
namespace {

// What an array's elements rule out. Each is given by its bits.
class HeldNumbers {
 public:
  explicit HeldNumbers(const ArraySpec& array)
      : bytes_(SizeOf(array.dtype)),
        ones_(~std::uint64_t{} >> (64 - 8 * bytes_)),
        is_unsigned_(DTypeName(packing::TypeAsRead(array)).starts_with('u')),
        extreme_(is_unsigned_ ? ones_ : ones_ / 2 + 1) {}

  void Note(std::uint64_t bits) {
    const std::uint64_t candidate = ((bits & ones_) ^ extreme_) - Margin();
    if (candidate < taken_.size()) taken_.set(candidate);
    has_other_end_ = has_other_end_ || (bits & ones_) == OtherEnd();
    const std::uint64_t size = is_unsigned_ ? bits : std::min(bits, -bits);
    pass_doubles_ = pass_doubles_ || (bytes_ == sizeof bits && size > kMostExactInteger);
  }

  void NoteAll(ByteView elements) {
    for (std::size_t at = 0; at < elements.size(); at += bytes_) {
      std::uint64_t bits = 0;
      std::memcpy(&bits, &elements[at], bytes_);
      Note(bits);
    }
  }

  [[nodiscard]] bool pass_doubles() const { return pass_doubles_; }

  // The best first. The type's other end is for arrays whose valid range excludes only that.
  [[nodiscard]] std::vector<Bytes> FreeElements(bool with_other_end) const {
    std::vector<Bytes> free;
    const auto add = [&](std::uint64_t bits) { free.emplace_back(FillValue(bits)).resize(bytes_); };
    for (std::size_t candidate = 0; candidate < taken_.size(); ++candidate) {
      if (!taken_[candidate]) add((candidate + Margin()) ^ extreme_);
    }
    if (with_other_end && !has_other_end_ && Margin() == 0) add(OtherEnd());
    return free;
  }

 private:
  [[nodiscard]] std::uint64_t OtherEnd() const { return extreme_ ^ ones_; }
  // Models use the very ends of a type's range, so a type that can afford it keeps off them.
  [[nodiscard]] std::uint64_t Margin() const { return bytes_ >= 4 ? 1000 : 0; }

  std::size_t bytes_;
  std::uint64_t ones_;
  bool is_unsigned_;
  std::uint64_t extreme_;   // The number that is farthest from zero.
  std::bitset<128> taken_;  // The candidates, from there inwards.
  bool has_other_end_ = false;
  bool pass_doubles_ = false;
};

// Statistics know nothing of `_Unsigned`. With it, only the ends of the type are certain.
std::pair<long double, long double> EndsOfTypeAsRead(const ArraySpec& array) {
  const long double span = std::ldexp(1.0L, 8 * static_cast<int>(SizeOf(array.dtype)));
  const long double least = packing::TypeAsRead(array) > array.dtype ? 0 : -span / 2;
  return {least, least + span - 1};
}

class IntegerMarker {
 public:
  IntegerMarker(const std::filesystem::path& archive, const StepLog& log,
                std::deque<SourceStep>& steps, const Client* client, Catalog& catalog,
                std::size_t series)
      : archive_(archive),
        log_(log),
        steps_(steps),
        client_(client),
        catalog_(catalog),
        number_(series),
        series_(catalog.series[series]),
        held_(series_.declared) {}

  // True if the series has changed.
  Result<bool> Update() {
    if (HasOwnMarks()) return HideOwnMarks();
    if (series_.coordinate) return false;
    if (series_.form.fill.empty()) {
      Result<bool> misses = MissesSome() ? true : MayLeaveValidRange();
      return misses.value_or(false) ? GiveMark().map([] { return true; }) : misses;
    }
    if (series_.hides_mark || !MayHideMark()) return false;
    return NoteSteps().map([&] { return series_.hides_mark = held_.pass_doubles(); });
  }

  [[nodiscard]] bool HasOwnMarks() const {
    return !series_.form.fill.empty() && !packing::StoredMarks(series_.declared).empty();
  }

 private:
  [[nodiscard]] bool MayHideMark() const {
    return series_.has_late_mark && series_.form.fill.size() == sizeof(std::uint64_t) &&
           !series_.HasOnlyMeans() && packing::StoredMarks(series_.declared).empty();
  }

  // A time keeps its marks, which would otherwise be shown as dates.
  Result<bool> HideOwnMarks() {
    const bool shows_integers = series_.coordinate || !series_.HasOnlyMeans();
    if (series_.hides_mark || !shows_integers || series_.spans ||
        dataset::IsTime(series_.declared)) {
      return false;
    }
    for (SourceStep& step : steps_) {
      const std::optional<std::size_t> array = step.Find(series_.declared.name);
      Result<bool> is_large = array ? step.HasLargeIntegers(*client_, *array) : false;
      if (!is_large) return is_large;
      // From now on each chunk needs its file, as with a late mark.
      if (*is_large) return series_.has_late_mark = series_.hides_mark = true;
    }
    return false;
  }

  // A mean has NaN for a period that lacks the array.
  [[nodiscard]] bool MissesSome() const {
    const bool shows_absence = !series_.HasOnlyMeans();
    if (steps_.empty()) return shows_absence && IsMaskedWithItsRow(series_);
    return (shows_absence && series_.since != catalog_.first_step) ||
           std::ranges::any_of(steps_, [&](const SourceStep& step) {
             const std::optional<std::size_t> array = step.Find(series_.declared.name);
             return array ? step.manifest().HasHoles(*array) : shows_absence;
           });
  }

  Result<bool> MayLeaveValidRange() {
    for (SourceStep& step : steps_) {
      const std::optional<std::size_t> array = step.Find(series_.declared.name);
      if (!array || !catalog_.recipe.Reduces()) continue;
      const ArraySpec& spec = step.manifest().declaration.arrays[*array];
      const std::optional<dataset::ValidRange> valid = dataset::ValidRange::Of(spec);
      if (!valid) continue;
      if (packing::TypeAsRead(spec) != spec.dtype) {
        const auto [least, most] = EndsOfTypeAsRead(spec);
        if (valid->Covers(least, most)) continue;
        return true;
      }
      const Result<Statistics> found = step.GetStatistics(*client_, spec.name);
      if (!found) return Fail(found.error());
      const DType wide = spec.dtype == DType::kUint64 ? spec.dtype : DType::kInt64;
      if (!valid->Covers(packing::RealOf(wide, FillValue(found->integer_minimum)),
                         packing::RealOf(wide, FillValue(found->integer_maximum))))
        return true;
    }
    return false;
  }

  [[nodiscard]] bool IsInvalid(const Bytes& element) const {
    bool is_known = false;
    for (const SourceStep& step : steps_) {
      const std::optional<std::size_t> array = step.Find(series_.declared.name);
      if (!array) continue;
      if (!dataset::ValidRange::Excludes(step.manifest().declaration.arrays[*array], element))
        return false;
      is_known = true;
    }
    return catalog_.recipe.Reduces() &&
           (is_known || dataset::ValidRange::Excludes(series_.declared, element));
  }

  Status GiveMark() {
    if (Status noted = NoteRows().and_then([&] { return NoteSums(); }); !noted) return noted;
    // An invalid number is missing in any case, so it may be in the steps.
    std::vector<Bytes> marks = OwnMarks(series_.declared);
    std::ranges::copy_if(held_.FreeElements(true), std::back_inserter(marks),
                         [this](const Bytes& element) { return IsInvalid(element); });
    if (Status noted = NoteSteps(); !noted) return noted;
    std::ranges::copy(held_.FreeElements(false), std::back_inserter(marks));
    const bool is_bool = series_.declared.dtype == DType::kBool;
    series_.form = {is_bool ? DType::kUint8 : series_.declared.dtype,
                    marks.empty() ? Bytes() : marks.front()};
    series_.has_late_mark = true;
    series_.hides_mark = MayHideMark() && held_.pass_doubles();
    if (!series_.form.fill.empty()) return {};
    if (steps_.empty()) {
      return Fail(Code::kConflict,
                  "a row must be masked, and the values of array {} leave no number free to mark "
                  "that. Rewind the stream to the start of its period, or go on in another folder",
                  Quoted(series_.declared.name));
    }
    const LiveStep& last = steps_.back().live();
    return Fail(Code::kConflict,
                "{} does not fit this archive: array {} is absent or has holes, and its earlier "
                "values leave no number free to mark that. Go on in another folder, and let the "
                "model declare a fill value other than zero",
                core::NameOf(last.stream, last.step), Quoted(series_.declared.name));
  }

  // Their extremes are enough: another element that equals the mark is found when it is read.
  Status NoteSteps() {
    for (SourceStep& step : steps_) {
      if (!step.Find(series_.declared.name)) continue;
      const Result<Statistics> found = step.GetStatistics(*client_, series_.declared.name);
      if (!found) return Fail(found.error());
      held_.Note(found->integer_minimum);
      held_.Note(found->integer_maximum);
    }
    return {};
  }

  Status NoteRows() {
    Status status;
    for (std::size_t statistic = 0; statistic < series_.variables.size(); ++statistic) {
      if (IsMean(statistic)) continue;
      for (const auto& file : ChunkFilesOf(archive_, catalog_, series_, statistic, log_.rows())) {
        if (status) status = ReadChunk(file).map([&](const Bytes& rows) { held_.NoteAll(rows); });
      }
    }
    return status;
  }

  Status NoteSums() {
    if (!catalog_.recipe.Reduces() || series_.HasOnlyMeans()) return {};
    const std::vector<Bundle> bundles = BundlesOf(catalog_);
    Status status;
    for (const LoggedStep& step : log_.steps()) {
      if (step.step < series_.since || !HasSums(archive_, step)) continue;
      for (std::size_t each = 0; status && each < bundles.size(); ++each) {
        status = NoteSums(FolderOfSums(archive_, step) / std::to_string(each), bundles[each].tiles);
      }
    }
    return status;
  }

  Status NoteSums(const std::filesystem::path& file, const std::vector<Tile>& tiles) {
    if (std::ranges::count(tiles, number_, &Tile::series) == 0) return {};
    const auto saved = ReadChecked<std::vector<Sums::Saved>>(file);
    if (!saved) return Fail(saved.error());
    Sums sums(series_, catalog_.recipe);
    for (std::size_t tile = 0; tile < tiles.size(); ++tile) {
      if (tiles[tile].series != number_) continue;
      if (tile >= saved->size() || !sums.Restore((*saved)[tile])) {
        return Fail(Damaged(file, "it has the sums of other arrays"));
      }
      for (std::size_t statistic = 0; statistic < series_.variables.size(); ++statistic) {
        if (!IsMean(statistic)) held_.NoteAll(sums.Row(statistic, {}));
      }
    }
    return {};
  }

  [[nodiscard]] bool IsMean(std::size_t statistic) const {
    return IsAddedUp(series_.statistics[statistic]);
  }

  const std::filesystem::path& archive_;
  const StepLog& log_;
  std::deque<SourceStep>& steps_;
  const Client* client_;  // None if there are no steps, and a row is to be masked.
  const Catalog& catalog_;
  const std::size_t number_;
  Series& series_;
  HeldNumbers held_;
};

Result<bool> MarkIntegers(const std::filesystem::path& archive, const StepLog& log,
                          std::deque<SourceStep>& steps, const Client* client, bool may_hide_marks,
                          Catalog& catalog) {
  bool changed = false;
  for (std::size_t number = 0; number < catalog.series.size(); ++number) {
    const Series& series = catalog.series[number];
    if (geometry::Elements(series.declared.shape) == 0 || series.declared.dtype == DType::kText)
      continue;
    const bool hid_mark = series.hides_mark;
    IntegerMarker marker(archive, log, steps, client, catalog, number);
    Result<bool> updated = marker.Update();
    if (!updated) return updated;
    if (series.hides_mark && !hid_mark && !may_hide_marks && !marker.HasOwnMarks()) {
      return Fail(Code::kDenied,
                  "array {} has integers beyond 2^53, and is absent or has holes in some step. "
                  "xarray cannot show both. Give --exact-integers to store it with a number in "
                  "place of what is missing, which you must then mask yourself",
                  Quoted(series.declared.name));
    }
    changed = changed || *updated;
  }
  return changed;
}

}  // namespace

Result<bool> MarkMissingIntegers(const std::filesystem::path& archive, const StepLog& log,
                                 std::deque<SourceStep>& steps, const Client& client,
                                 bool may_hide_marks, Catalog& catalog) {
  return MarkIntegers(archive, log, steps, &client, may_hide_marks, catalog);
}

Result<bool> MarkMaskedIntegers(const std::filesystem::path& archive, const StepLog& log,
                                bool may_hide_marks, Catalog& catalog) {
  std::deque<SourceStep> none;
  return MarkIntegers(archive, log, none, nullptr, may_hide_marks, catalog);
}

}  // namespace sluice::archive
