#include "archive/series/reduced_attributes.h"

#include <algorithm>

#include "archive/zarr.h"
#include "dataset/cell_methods.h"
#include "dataset/roles.h"

namespace sluice::archive {
namespace {

bool IsAmong(const Attribute& attribute, std::initializer_list<std::string_view> names) {
  return std::ranges::count(names, attribute.name) > 0;
}

// A mean has another type than its array, and other values.
bool DescribesElements(const Attribute& attribute) {
  if (attribute.name == "standard_name")
    return attribute.texts.size() == 1 && attribute.texts.front().ends_with("_flag");
  return IsAmong(attribute,
                 {"_FillValue", "missing_value", "_Unsigned", "dtype", "flag_values", "flag_masks",
                  "flag_meanings", "valid_range", "valid_min", "valid_max"});
}

void AddCellMethod(std::vector<Attribute>& attributes, const std::string& axis,
                   Statistic statistic) {
  const std::string methods = dataset::WithCellMethod(
      TextAttribute({.attributes = attributes}, "cell_methods"), axis,
      fmt::format("{}{}", NameOf(statistic), IsAddedUp(statistic) ? "" : "imum"));
  std::erase_if(attributes, [](const Attribute& each) { return each.name == "cell_methods"; });
  attributes.push_back(Attribute::Of("cell_methods", methods));
}

// The bounds of a place are averaged as the place is, but those of a time must not be.
bool HasTrueBounds(const Series& owner, const Series& bounds) {
  return dataset::HasAsBounds(owner.declared, bounds.declared.name) &&
         bounds.variables.front() == bounds.declared.name &&
         (bounds.spans || !dataset::IsTime(owner.declared));
}

// Bounds that nothing names any more no longer inherit these.
void AddUnitsOfOwner(const Catalog& catalog, const ArraySpec& bounds,
                     std::vector<Attribute>& attributes) {
  if (!bounds.units.empty() || bounds.shape.empty() || bounds.shape.back() != 2) return;
  for (const Series& owner : catalog.series) {
    if (!dataset::HasAsBounds(owner.declared, bounds.name)) continue;
    std::vector<Attribute> inherited = owner.declared.attributes;
    if (!owner.declared.units.empty())
      inherited.push_back(Attribute::Of("units", owner.declared.units));
    for (const Attribute& each : inherited) {
      if (IsAmong(each, {"units", "calendar"}) && FindAttribute(attributes, each.name) == nullptr)
        attributes.push_back(each);
    }
  }
}

}  // namespace

bool HasNegativeScale(const ArraySpec& array) {
  Json scale = AttributesJson(array.attributes).value("scale_factor", Json());
  if (scale.is_array() && !scale.empty()) scale = Json(scale.front());
  return scale.is_number() && scale < 0;
}

void FitAttributes(const Catalog& catalog, const Series& series, Statistic statistic,
                   std::vector<Attribute>& attributes) {
  if (IsAddedUp(statistic)) std::erase_if(attributes, DescribesElements);
  const auto is_its_bounds = [&](const Series& other) { return HasTrueBounds(series, other); };
  const auto is_its_owner = [&](const Series& other) { return HasTrueBounds(other, series); };
  std::erase_if(attributes, [&](const Attribute& each) {
    if (each.name == "actual_range") return statistic != Statistic::kValue;
    return dataset::NamesBounds(each) &&
           (statistic > Statistic::kMean || std::ranges::none_of(catalog.series, is_its_bounds));
  });
  const bool is_bounds = statistic <= Statistic::kMean && !series.is_field &&
                         (series.spans || std::ranges::any_of(catalog.series, is_its_owner));
  if (is_bounds) return;
  if (statistic == Statistic::kMean && series.declared.name == catalog.time &&
      !catalog.made_bounds.empty())
    attributes.push_back(Attribute::Of("bounds", catalog.made_bounds));
  AddUnitsOfOwner(catalog, series.declared, attributes);
  if (statistic != Statistic::kValue) AddCellMethod(attributes, catalog.axis, statistic);
}

}  // namespace sluice::archive
