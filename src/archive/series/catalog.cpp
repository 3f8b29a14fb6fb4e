#include "archive/series/catalog.h"

#include <algorithm>

#include "archive/series/reduced_attributes.h"
#include "archive/zarr.h"
#include "base/text.h"
#include "dataset/roles.h"
#include "dataset/valid_range.h"
#include "launch/data_folder.h"

namespace sluice::archive {
namespace {

// In a dataset an axis has one length, and only its coordinate has its name.
class Names {
 public:
  explicit Names(const Catalog& catalog) {
    variables_.insert({catalog.axis, catalog.made_bounds});
    if (!catalog.made_bounds.empty()) lengths_[catalog.made_bounds_axis] = 2;
    for (const Series& one : catalog.series) {
      variables_.insert(one.variables.begin(), one.variables.end());
      variables_.insert(one.count_variable);
      for (std::size_t axis = 0; axis < one.dims.size(); ++axis) {
        lengths_[one.dims[axis]] = one.declared.shape[axis];
      }
    }
  }

  std::string ForVariable(const std::string& wanted) {
    std::string name = FileNameFor(wanted);
    while (lengths_.contains(name) || !variables_.insert(name).second) name += '_';
    return name;
  }

  std::string ForAxis(std::string name, std::uint64_t length) {
    while (lengths_.contains(name) ? lengths_[name] != length : variables_.contains(name)) {
      name += '_';
    }
    lengths_[name] = length;
    return name;
  }

  std::string ForCoordinate(const ArraySpec& array) {
    std::string name = ForAxis(FileNameFor(array.name), array.shape[0]);
    while (!variables_.insert(name).second) name = ForAxis(name.append("_"), array.shape[0]);
    return name;
  }

 private:
  std::set<std::string> variables_{kStepAxis, kStepCount, "zarr.json"};
  std::map<std::string, std::uint64_t> lengths_;
};

Json SeriesJson(const Series& one) {
  return {{"declared", ArrayJson(one.declared)},
          {"since", one.since},
          {"coordinate", OptionalJson(one.coordinate)},
          {"stored", one.form.ToJson()},
          {"tile", std::vector<std::uint64_t>(one.tile)},
          {"statistics", one.statistics},
          {"variables", one.variables},
          {"dims", Each(one.dims, TextJson)},
          {"count_variable", one.count_variable},
          {"has_late_mark", one.has_late_mark},
          {"hides_mark", one.hides_mark},
          {"spans", one.spans},
          {"once_spanned", one.once_spanned},
          {"is_field", one.is_field},
          {"descends", one.descends},
          {"misses_times", one.times.misses_some},
          {"plain_units", TextJson(one.times.plain_units)},
          {"fixed_sum", one.fixed_sum},
          {"is_edition", one.is_edition},
          {"tile_checksums", one.tile_checksums},
          {"is_as_written", one.is_as_written}};
}

Series SeriesFrom(const Json& json, std::uint64_t mark) {
  const ArraySpec declared = ArrayFrom(json.at("declared"));
  return {
      .declared = declared,
      .since = json.at("since"),
      .coordinate = OptionalFrom<Checksum>(json, "coordinate"),
      .form = json.contains("stored")
                  ? ZarrForm::From(json["stored"], declared)
                  : ZarrForm::Unrecorded(declared, json.at("marks_holes"), mark),
      .tile = json.at("tile").get<std::vector<std::uint64_t>>(),
      .statistics = json.value("statistics", std::vector<Statistic>()),
      .variables = json.at("variables"),
      .dims = Each(json.at("dims"), TextFrom),
      .count_variable = json.at("count_variable"),
      .has_late_mark = json.value("has_late_mark", false),
      .hides_mark = json.value("hides_mark", false),
      .spans = json.value("spans", false),
      .once_spanned = json.value("once_spanned", false),
      .is_field = json.value("is_field", true),
      .descends = json.value("descends", false),
      .times = {json.value("misses_times", false), TextFrom(json.value("plain_units", Json("")))},
      .fixed_sum = json.value("fixed_sum", std::uint64_t{}),
      .is_edition = json.value("is_edition", false),
      .tile_checksums = json.value("tile_checksums", std::vector<Checksum>()),
      .is_as_written = json.value("is_as_written", false)};
}

Json RecipeJson(const Recipe& recipe) {
  return {{"stream", TextJson(recipe.stream)},
          {"arrays", Each(recipe.arrays, TextJson)},
          {"every", recipe.every},
          {"statistics", recipe.statistics},
          {"period", recipe.period},
          {"period_start", OptionalJson(recipe.period_start)},
          {"takes_coordinates", recipe.takes_coordinates},
          {"span", OptionalJson(recipe.span)},
          {"skips_missing", recipe.skips_missing}};
}

Recipe RecipeFrom(const Json& json) {
  const std::vector<std::string> arrays = Each(json.at("arrays"), TextFrom);
  return {.stream = TextFrom(json.at("stream")),
          .arrays = {arrays.begin(), arrays.end()},
          .every = json.at("every"),
          .statistics = json.at("statistics"),
          .period = json.at("period"),
          .period_start = OptionalFrom<Step>(json, "period_start"),
          .takes_coordinates = json.value("takes_coordinates", true),
          .span = OptionalFrom<dataset::Span>(json, "span"),
          .skips_missing = json.value("skips_missing", false)};
}

// Releases up to 0.5.0 gave every array the recipe's statistics, and knew no roles.
Catalog Upgraded(Catalog catalog) {
  if (catalog.series.empty() || !catalog.series.front().statistics.empty()) return catalog;
  const Declaration all{.arrays = catalog.Declared()};
  const dataset::ArrayNames coordinates = dataset::CoordinatesOf({}, all);
  for (Series& one : catalog.series) {
    one.statistics = catalog.recipe.statistics;
    one.once_spanned =
        one.spans && std::ranges::any_of(all.arrays, [&](const ArraySpec& owner) {
          return dataset::HasAsBounds(owner, one.declared.name) && !dataset::IsTime(owner);
        });
    one.spans = one.spans && !one.once_spanned;
    one.is_field = !one.spans && !coordinates.contains(one.declared.name);
    // Its rows lack the upper half of the range, but are right.
    const std::optional<dataset::ValidRange> valid = dataset::ValidRange::Of(one.declared);
    if (catalog.recipe.Reduces() && valid && !valid->Covers(-1, -1))
      dataset::SpellOutSign(one.declared);
  }
  return catalog;
}

}  // namespace

Status Series::CheckFits(const ArraySpec& now) const {
  const std::string_view changed = dataset::ChangeOf(declared, now);
  if (changed.empty()) return {};
  return Fail(Code::kConflict, "array {} has changed its {} since step {}", Quoted(now.name),
              changed, since);
}

// Declared names go first, so that a derived one never takes theirs.
void Catalog::Add(std::vector<Series> met) {
  if (met.empty()) return;
  if (series.empty()) made_bounds.clear();
  Names names(*this);
  for (Series& one : met) {
    if (one.coordinate && dataset::IsNamedAfterItsAxis(one.declared))
      one.dims = one.variables = {names.ForCoordinate(one.declared)};
  }
  for (Series& one : met) {
    if (!one.variables.empty() || one.statistics.front() > Statistic::kMean) continue;
    const std::string& name = one.declared.name;
    if (series.empty() && name == axis && axis != kStepAxis) {
      one.variables = {axis};
    } else {
      one.variables = {
          names.ForVariable(one.is_edition ? dataset::EditionOf(name, one.since) : name)};
    }
  }
  for (Series& one : met) {
    if (!one.dims.empty()) continue;
    const auto derived = [&](std::string_view suffix) {
      return names.ForVariable(fmt::format("{}_{}", one.declared.name, suffix));
    };
    for (const Statistic each : std::span(one.statistics).subspan(one.variables.size())) {
      one.variables.push_back(derived(NameOf(each)));
    }
    if (!one.coordinate) one.count_variable = derived(kStepCount);
    for (const std::string& dim : dataset::DimensionsOf(one.declared)) {
      one.dims.push_back(names.ForAxis(FileNameFor(dim), one.declared.shape[one.dims.size()]));
    }
  }
  // CF lets a time name bounds or a climatology, but not both.
  const bool is_climatology = std::ranges::any_of(met, [&](const Series& one) {
    return one.declared.name == time &&
           FindAttribute(one.declared.attributes, "climatology") != nullptr;
  });
  if (series.empty() && recipe.span && time_bounds.empty() && !is_climatology) {
    made_bounds = names.ForVariable(time + "_bnds");
    made_bounds_axis = names.ForAxis("bnds", 2);
  }
  std::ranges::move(met, std::back_inserter(series));
}

ArraySpec Catalog::Variable(const Series& one, std::size_t statistic) const {
  const Statistic kind = one.coordinate ? Statistic::kValue : one.statistics[statistic];
  ArraySpec variable = one.declared;
  variable.name = one.variables[statistic];
  variable.dims = one.dims;
  const ZarrForm form =
      IsAddedUp(kind) ? ZarrForm::For({"", TypeOfMean(variable.dtype), {}}, true, mark) : one.form;
  variable.attributes = StoredAttributes(variable, form.fill);
  variable.dtype = form.dtype;
  variable.fill = form.fill;
  if (IsAddedUp(kind)) variable.keep_bits = 0;
  if (recipe.Reduces()) FitAttributes(*this, one, kind, variable.attributes);
  return variable;
}

const Series* Catalog::NextEditionOf(const Series& one) const {
  if (!one.declared.fixed) return nullptr;
  const auto next = std::ranges::find_if(series, [&](const Series& other) {
    return other.is_edition && other.since > one.since && other.declared.name == one.declared.name;
  });
  return next != series.end() ? &*next : nullptr;
}

bool Catalog::InOnePeriod(const LoggedStep& one, const LoggedStep& other) const {
  if (recipe.span) return one.dating.period == other.dating.period;
  const std::uint64_t span = recipe.period * recipe.every;
  const std::uint64_t shift = span - period_start % span;
  return (one.step + shift) / span == (other.step + shift) / span;
}

bool Catalog::EndsPeriod(const LoggedStep& step) const {
  return recipe.span ? step.dating.ends_period : !InOnePeriod(step, {step.step + recipe.every});
}

dataset::Renames Catalog::Renamed() const {
  dataset::Renames renames;
  for (const Series& one : series) {
    const std::string& array = one.declared.name;
    const std::string& variable = one.variables.front();
    if (variable != array && dataset::IsVariableOf(array, variable))
      renames.emplace(array, variable);
  }
  return renames;
}

std::vector<ArraySpec> Catalog::Declared() const {
  return Each(series, [](const Series& one) { return one.declared; });
}

Result<Catalog> Catalog::Read(const std::filesystem::path& archive) {
  return ReadRecord(OwnFolder(archive), [](const Json& json) {
    const auto series_from = [&](const Json& one) { return SeriesFrom(one, json.at("mark")); };
    const auto text = [&](const char* key) { return TextFrom(json.value(key, Json(""))); };
    return Upgraded({RecipeFrom(json.at("recipe")), json.at("version"), json.at("first_step"),
                     json.at("period_start"), json.at("mark"),
                     Each(json.at("attributes"), AttributeFrom),
                     Each(json.at("series"), series_from), json.value("id", std::uint64_t{}),
                     json.value("has_begun", json.at("mark") != 0), json.value("axis", kStepAxis),
                     json.contains("axis"), text("time"), text("time_bounds"), text("made_bounds"),
                     text("made_bounds_axis")});
  });
}

Status Catalog::Write(const std::filesystem::path& archive) {
  version = launch::RandomId();
  Json json{{"recipe", RecipeJson(recipe)},
            {"version", version},
            {"first_step", first_step},
            {"period_start", period_start},
            {"mark", mark},
            {"attributes", Each(attributes, AttributeJson)},
            {"series", Each(series, SeriesJson)},
            {"id", id},
            {"has_begun", has_begun},
            {"time", TextJson(time)},
            {"time_bounds", TextJson(time_bounds)},
            {"made_bounds", made_bounds},
            {"made_bounds_axis", made_bounds_axis}};
  if (names_axis) json["axis"] = axis;
  return WriteRecord(OwnFolder(archive), json);
}

}  // namespace sluice::archive
