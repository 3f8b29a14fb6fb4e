#include "archive/series/intake.h"

#include "archive/series/dating.h"
#include "archive/series/reduced_attributes.h"
#include "archive/series/restart_points.h"
#include "archive/series/stored_once.h"
#include "archive/series/sums.h"
#include "archive/series/tiles.h"
#include "archive/zarr.h"
#include "base/text.h"
#include "dataset/date_digits.h"
#include "dataset/roles.h"
#include "dataset/valid_range.h"
#include "geometry/box.h"
#include "packing/marks.h"
#include "protocol/declaration.h"

namespace sluice::archive {
namespace {

// Integers are widened if some are missing, or if no variable shows their type.
bool IsMarkedAtOnce(const ArraySpec& array, bool misses_some, bool has_only_means) {
  if (!IsInteger(array.dtype) && array.dtype != DType::kBool) return true;
  return has_only_means || (misses_some && SizeOf(array.dtype) < sizeof(std::uint64_t));
}

bool IsExtreme(Statistic each) { return each == Statistic::kMin || each == Statistic::kMax; }
bool HasExtremes(const std::vector<Statistic>& all) { return std::ranges::any_of(all, IsExtreme); }

// Each tile takes memory and, at every step, time.
bool IsTooSparse(const Series& series, std::uint64_t filled_bytes) {
  const std::uint64_t tiles =
      geometry::Elements(series.declared.shape) / geometry::Elements(series.tile);
  return tiles > std::max(kMiB, filled_bytes / kKiB);
}

// What an earlier release has made of the array, if more such rows would be wrong too.
std::string_view FaultOfOldRows(const Catalog& catalog, const Series& series) {
  const ArraySpec& array = series.declared;
  const ZarrForm& form = series.form;
  if (HasExtremes(series.statistics) && !series.descends && !series.coordinate &&
      HasNegativeScale(array)) {
    return "swapped its minima and maxima, since it has a negative scale_factor";
  }
  if (packing::TypeAsRead(array) < array.dtype && form.dtype != array.dtype &&
      DTypeName(form.dtype).starts_with('u')) {
    return "dropped the sign that _Unsigned gives it";
  }
  if (catalog.recipe.Reduces() && dataset::IsUnsignedByRange(array)) {
    return "taken it for signed, though its valid range is that of unsigned numbers";
  }
  const bool masks_zeros = !form.fill.empty() && !IsInteger(form.dtype) &&
                           !packing::FillIsMark({.dtype = form.dtype, .fill = form.fill});
  return masks_zeros && ZarrForm::For(array, true, 0).fill != form.fill
             ? "taken its zeros for missing, since its fill value is -0.0"
             : "";
}

Result<Bytes> GetWhole(SourceStep& step, std::size_t array, const ZarrForm& form,
                       const Client& client) {
  const ArraySpec& spec = step.manifest().declaration.arrays[array];
  const auto storage = std::make_shared<const Storage>(spec, form);
  Bytes values(geometry::Elements(spec.shape) * SizeOf(storage->dtype()));
  const Chunk whole{.array = array,
                    .box = geometry::Whole(spec.shape),
                    .bytes = values.size(),
                    .storage = storage};
  return step.Get(client, {whole}, values).map([&] { return std::move(values); });
}

// The ADIOS2 plugin of 0.5.0 and before declared a fill value of 0, and now declares a mark that
// its attributes name. The same elements are missing with either.
bool HasOnlyNamedItsFill(const ArraySpec& now, const ArraySpec& before) {
  if (now.fill.empty() || before.fill.empty() || now.dtype != before.dtype) return false;
  ArraySpec as_before = now;
  as_before.fill = before.fill;
  return !packing::FillIsMark(before) && packing::FillIsMark(now) &&
         packing::StoredMarks(now) == packing::StoredMarks(as_before);
}

// A folder with variables for the plugin's arrays is from when it declared no attributes. New ones
// do its rows no harm, unless they change what a statistic takes in.
ArraySpec AsFolderKnowsIt(ArraySpec now, const Series& series, const Catalog& catalog) {
  if (HasOnlyNamedItsFill(now, series.declared)) now.fill = series.declared.fill;
  // Release 0.5.0 kept such steps as they were put.
  if (dataset::IsUnsignedByRange(series.declared)) {
    std::erase_if(now.attributes, [](const Attribute& each) { return each.name == "_Unsigned"; });
  }
  if (!dataset::IsAdiosMetadata(catalog.series.front().declared)) return now;
  now.units = series.declared.units;
  std::erase_if(now.attributes, [&](const Attribute& each) {
    const bool is_mark =
        each.name == "_FillValue" || each.name == "missing_value" || each.name == "_Unsigned";
    return FindAttribute(series.declared.attributes, each.name) == nullptr &&
           !(is_mark && catalog.recipe.Reduces());
  });
  return now;
}

// Whether the step has other values of a fixed array, for which a further variable will do.
Result<bool> CheckAgainst(const Catalog& catalog, Series& series, SourceStep& step,
                          std::size_t array, const Client& client) {
  const ArraySpec& now = step.manifest().declaration.arrays[array];
  ArraySpec known = AsFolderKnowsIt(now, series, catalog);
  TakeUnitsOfFolder(catalog, series, step.manifest().declaration, known);
  const Status fits = series.CheckFits(known);
  if (!fits || !series.coordinate) return fits.map([] { return false; });
  const bool is_fixed = series.declared.fixed;
  if (is_fixed && !now.shared && step.fixed_sum() != 0 && step.fixed_sum() == series.fixed_sum)
    return false;
  if (!is_fixed && step.manifest().HasHoles(array)) {
    return Fail(Code::kConflict, "array {} is the coordinate of its axis, and has holes",
                Quoted(series.declared.name));
  }
  return ChecksumsOfTiles(series, step, client)
      .and_then([&](std::vector<Checksum> tiles) -> Result<bool> {
        if (ChecksumOfAll(tiles) == series.coordinate) {
          series.tile_checksums = std::move(tiles);
          series.fixed_sum = now.shared ? 0 : step.fixed_sum();
          return false;
        }
        if (is_fixed && dataset::MayHaveEditions(now, step.manifest().declaration)) return true;
        return Fail(Code::kConflict, "array {} is {}, and has changed its values since step {}",
                    Quoted(series.declared.name), is_fixed ? "fixed" : "the coordinate of its axis",
                    series.since);
      });
}

// Minima and maxima need a time and a place too, and those are means. The greatest of a cell's
// bounds would bound nothing.
std::vector<Statistic> StatisticsOf(const Recipe& recipe, bool is_field, bool is_bounds) {
  if (is_field || !recipe.Reduces()) return recipe.statistics;
  std::vector statistics{Statistic::kMean};
  std::ranges::copy_if(recipe.statistics, std::back_inserter(statistics),
                       [&](Statistic each) { return IsExtreme(each) && !is_bounds; });
  return statistics;
}

// CDO takes the coordinate of the rows' axis for the time, whatever it holds.
std::string AxisFor(const Declaration& step, const std::vector<Series>& met) {
  Declaration taken{.attributes = step.attributes};
  for (const Series& series : met) taken.arrays.push_back(series.declared);
  const std::string axis = dataset::RecordAxisOf(taken).value_or(kStepAxis);
  const bool is_reduced_away = std::ranges::any_of(met, [&](const Series& series) {
    return series.declared.name == axis && series.statistics.front() > Statistic::kMean;
  });
  const bool is_free = FileNameFor(axis) == axis && axis != kStepCount && axis != "zarr.json";
  return is_free && !is_reduced_away ? axis : kStepAxis;
}

bool HasSomeHoles(const Manifest& manifest, std::size_t array) {
  return manifest.HasHoles(array) && manifest.FilledBytes(array) > 0;
}

// A file has each of its variables, written or not. A grid mapping has only attributes.
bool IsKeptUnwritten(const ArraySpec& array, const Declaration& step) {
  return dataset::ToldAxisOf(step.attributes) ||
         FindAttribute(array.attributes, "grid_mapping_name") != nullptr;
}

Status AddNewArrays(SourceStep& step, const std::vector<bool>& is_known, const Client& client,
                    Catalog& catalog, const dataset::ArrayNames& changed, bool joins_period) {
  const Manifest& manifest = step.manifest();
  if (std::ranges::count(is_known, false) == 0) return {};
  const Recipe& recipe = catalog.recipe;
  const std::vector<ArraySpec>& arrays = manifest.declaration.arrays;
  const dataset::ArrayNames coordinates = dataset::CoordinatesOf({}, manifest.declaration);
  const dataset::ArrayNames implied =
      recipe.takes_coordinates ? dataset::CoordinatesOf(recipe.arrays, manifest.declaration)
                               : dataset::ArrayNames();
  const std::optional<std::string> record_axis = dataset::RecordAxisOf(manifest.declaration);
  std::vector<Series> met;
  for (std::size_t array = 0; array < is_known.size(); ++array) {
    const ArraySpec& spec = arrays[array];
    const bool is_wanted =
        recipe.Takes(spec) || implied.contains(spec.name) || changed.contains(spec.name);
    if (is_known[array] || !is_wanted) continue;
    if (!step.Find(spec.name) && !IsKeptUnwritten(spec, manifest.declaration)) continue;
    // Release 0.5.0 took no coordinates, so nothing says that its rows had these.
    const bool comes_late =
        !catalog.names_axis && !recipe.Takes(spec) && step.live().step != catalog.first_step;
    const bool is_once =
        spec.fixed || (dataset::IsCoordinateOfItsAxis(spec, manifest.declaration) &&
                       !manifest.HasHoles(array) && !comes_late);
    // A time of only a period's later steps would misdate it.
    if (joins_period && comes_late && !is_once) continue;
    Series& series = met.emplace_back(Series{spec, step.live().step});
    series.is_as_written = dataset::ToldAxisOf(manifest.declaration.attributes) &&
                           !HasSomeHoles(manifest, array) &&
                           (is_once || (!recipe.Reduces() && series.since == catalog.first_step));
    series.is_field = !coordinates.contains(spec.name) && spec.name != record_axis;
    const auto owner =
        series.is_field ? arrays.end() : std::ranges::find_if(arrays, [&](const ArraySpec& other) {
          return dataset::HasAsBounds(other, spec.name);
        });
    series.statistics = StatisticsOf(recipe, series.is_field, owner != arrays.end());
    if (is_once || spec.dtype == DType::kText) series.statistics = {Statistic::kValue};
    if (const auto digits = dataset::DateDigits::Of(spec);
        !digits && series.statistics.front() == Statistic::kMean) {
      return Fail(Code::kConflict, "array {} has no mean, since {}", Quoted(spec.name),
                  digits.error().message);
    }
    if (IsComplex(spec.dtype) && HasExtremes(series.statistics)) {
      return Fail(Code::kConflict, "array {} is complex, and so has no minimum or maximum",
                  Quoted(spec.name));
    }
    const bool misses_some = manifest.HasHoles(array) || step.live().step != catalog.first_step;
    const bool is_marked = is_once ? manifest.HasHoles(array)
                                   : IsMarkedAtOnce(spec, misses_some, series.HasOnlyMeans());
    series.form =
        ZarrForm::For(spec, is_marked, is_once ? DrawMark(step.live().fingerprint) : catalog.mark);
    series.tile = is_once && !spec.fixed
                      ? Dims(spec.shape)
                      : TileShapeOf(catalog.recipe, manifest, array, series.form.dtype);
    if (IsTooSparse(series, manifest.FilledBytes(array))) {
      return Fail(
          Code::kConflict,
          "array {} has {} of values in a shape of {}, and an archive's work goes by the shape",
          Quoted(spec.name), FormatSize(manifest.FilledBytes(array)),
          FormatSize(core::ArrayBytes(spec)));
    }
    if (is_once) {
      const Result<std::vector<Checksum>> values = ChecksumsOfTiles(series, step, client);
      if (!values) return Fail(values.error());
      series.coordinate = ChecksumOfAll(*values);
      series.tile_checksums = *values;
      series.fixed_sum = spec.shared ? 0 : step.fixed_sum();
      series.is_edition = changed.contains(spec.name);
      continue;
    }
    series.spans = owner != arrays.end() && dataset::IsTime(*owner) && !spec.shape.empty() &&
                   spec.shape.back() == 2 && series.tile.back() == 2;
    series.descends = HasNegativeScale(spec);
  }
  if (catalog.series.empty() && catalog.names_axis)
    catalog.axis = AxisFor(manifest.declaration, met);
  catalog.Add(std::move(met));
  return {};
}

}  // namespace

std::vector<Attribute> ShownAttributes(const Declaration& step) {
  std::vector<Attribute> shown = step.attributes;
  std::erase_if(shown, [](const Attribute& each) { return each.name == kCheckpointAttribute; });
  return shown;
}

Result<StepLog::Addition> TakeIn(SourceStep& step, const LoggedStep* before, const Client& client,
                                 Catalog& catalog) {
  const Declaration& declaration = step.manifest().declaration;
  StepLog::Addition addition{{step.live().step, step.live().fingerprint}};
  if (const auto shown = ShownAttributes(declaration); shown != catalog.attributes) {
    addition.attributes["attrs"] = AttributesJson(shown);
  }
  if (catalog.recipe.span) {
    const Result<Dating> dating = DatingOf(step, client, catalog);
    if (!dating) return Fail(dating.error());
    addition.step.dating = *dating;
  }
  std::vector<bool> is_known(declaration.arrays.size());
  dataset::ArrayNames changed;
  Status status;
  for (std::uint32_t number = 0; status && number < catalog.series.size(); ++number) {
    Series& series = catalog.series[number];
    if (catalog.NextEditionOf(series) != nullptr) continue;
    const bool is_left_out = series.coordinate && !catalog.recipe.takes_coordinates &&
                             !catalog.recipe.Takes(series.declared);
    const std::optional<std::size_t> array =
        is_left_out ? std::nullopt : step.Find(series.declared.name);
    if (!array) {
      if (!series.coordinate || series.declared.fixed) addition.lacking.push_back(number);
      const auto unwritten =
          std::ranges::find(declaration.arrays, series.declared.name, &ArraySpec::name);
      const bool is_declared = unwritten != declaration.arrays.end();
      if (is_declared) is_known[unwritten - declaration.arrays.begin()] = true;
      if (!is_declared && !series.coordinate) series.is_as_written = false;
      continue;
    }
    if (HasSomeHoles(step.manifest(), *array)) series.is_as_written = false;
    status = CheckAgainst(catalog, series, step, *array, client).map([&](bool has_changed) {
      is_known[*array] = !has_changed;
      if (has_changed) changed.insert(series.declared.name);
    });
    if (const std::string_view fault = FaultOfOldRows(catalog, series); !fault.empty()) {
      status = Fail(Code::kConflict, "for array {}, the release that began this folder has {}",
                    Quoted(series.declared.name), fault);
    }
    const std::vector<Attribute>& attributes = declaration.arrays[*array].attributes;
    if (attributes != series.declared.attributes) {
      addition.attributes["array_attrs"][series.declared.name] = AttributesJson(attributes);
    }
  }
  addition.attributes = SpellNonFinite(std::move(addition.attributes));
  for (std::size_t array = 0; status && array < is_known.size(); ++array) {
    const ArraySpec& spec = declaration.arrays[array];
    if (is_known[array] || !dataset::IsAdiosMetadata(spec)) continue;
    is_known[array] = true;
    if (!catalog.recipe.Takes(spec) || FindAttribute(spec.attributes, "dispensable") != nullptr)
      continue;
    status = GetWhole(step, array, {DType::kUint8}, client).map([&](const Bytes& bytes) {
      addition.attributes["bytes"][spec.name] = Hex(bytes);
    });
  }
  const bool joins_period = before != nullptr && catalog.InOnePeriod(*before, addition.step);
  const std::size_t known = catalog.series.size();
  if (status) status = AddNewArrays(step, is_known, client, catalog, changed, joins_period);
  for (std::uint32_t number = known; number < catalog.series.size(); ++number) {
    if (!step.Find(catalog.series[number].declared.name)) addition.lacking.push_back(number);
  }
  if (status) return addition;
  if (status.error().code != Code::kConflict) return Fail(status.error());
  return Fail(Code::kConflict,
              "{} does not fit this archive: {}. Go on in another folder, or there leave the array "
              "out by --arrays, with --no-coordinates if it is one",
              core::NameOf(step.live().stream, step.live().step), status.error().message);
}

}  // namespace sluice::archive
