#include "archive/series/reduced_attributes.h"

#include <algorithm>

#include "archive/zarr.h"

namespace sluice::archive {
namespace {

bool IsAmong(const Attribute& attribute, std::initializer_list<std::string_view> names) {
  return std::ranges::count(names, attribute.name) > 0;
}

bool NamesBounds(const Attribute& attribute) {
  return IsAmong(attribute, {"bounds", "climatology"}) && attribute.texts.size() == 1;
}

// A mean has another type than its array, and other values.
bool DescribesElements(const Attribute& attribute) {
  return IsAmong(attribute,
                 {"_FillValue", "missing_value", "_Unsigned", "dtype", "flag_values", "flag_masks",
                  "flag_meanings", "valid_range", "valid_min", "valid_max"});
}

// As CF has it, after what the model did.
void AddCellMethod(std::vector<Attribute>& attributes, Statistic statistic) {
  std::string methods = fmt::format("{}: {}{}", kStepAxis, NameOf(statistic),
                                    statistic == Statistic::kMean ? "" : "imum");
  const Attribute* const earlier = FindAttribute(attributes, "cell_methods");
  if (earlier != nullptr) methods = fmt::format("{} {}", fmt::join(earlier->texts, " "), methods);
  std::erase_if(attributes, [](const Attribute& each) { return each.name == "cell_methods"; });
  attributes.push_back(Attribute::Of("cell_methods", methods));
}

// The corners of cells are averaged as their centres are, but an interval's ends must not be.
bool HasBoundsCalled(const Catalog& catalog, const std::string& name) {
  return std::ranges::any_of(catalog.series, [&](const Series& bounds) {
    const auto& shape = bounds.declared.shape;
    return bounds.declared.name == name && bounds.variables.front() == name &&
           (bounds.spans || (!shape.empty() && shape.back() > 2));
  });
}

// Bounds that nothing names any more no longer inherit these.
void AddUnitsOfOwner(const Catalog& catalog, const ArraySpec& bounds,
                     std::vector<Attribute>& attributes) {
  if (!bounds.units.empty() || bounds.shape.empty() || bounds.shape.back() != 2) return;
  const auto names_them = [&](const Attribute& each) {
    return NamesBounds(each) && each.texts.front() == bounds.name;
  };
  for (const Series& owner : catalog.series) {
    if (std::ranges::none_of(owner.declared.attributes, names_them)) continue;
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

std::set<std::string> BoundsIn(const Declaration& step) {
  std::set<std::string> names;
  for (const ArraySpec& array : step.arrays) {
    for (const Attribute& attribute : array.attributes) {
      if (NamesBounds(attribute)) names.insert(attribute.texts.front());
    }
  }
  return names;
}

bool HasNegativeScale(const ArraySpec& array) {
  Json scale = AttributesJson(array.attributes).value("scale_factor", Json());
  if (scale.is_array() && !scale.empty()) scale = Json(scale.front());
  return scale.is_number() && scale < 0;
}

void FitAttributes(const Catalog& catalog, const Series& series, Statistic statistic,
                   std::vector<Attribute>& attributes) {
  if (statistic == Statistic::kMean) std::erase_if(attributes, DescribesElements);
  std::erase_if(attributes, [&](const Attribute& each) {
    if (each.name == "actual_range") return statistic != Statistic::kValue;
    return NamesBounds(each) &&
           (statistic > Statistic::kMean || !HasBoundsCalled(catalog, each.texts.front()));
  });
  const bool is_span = series.spans && statistic == Statistic::kMean;
  if (!is_span) AddUnitsOfOwner(catalog, series.declared, attributes);
  if (statistic != Statistic::kValue && !is_span) AddCellMethod(attributes, statistic);
}

}  // namespace sluice::archive
