#include "archive/series/roles.h"

#include <algorithm>
#include <map>

#include <boost/algorithm/string.hpp>

#include "geometry/box.h"

namespace sluice::archive {
namespace {

std::string TextCalled(const ArraySpec& array, std::string_view name) {
  const Attribute* const found = FindAttribute(array.attributes, name);
  return found != nullptr ? boost::trim_copy(boost::join(found->texts, " ")) : "";
}

std::vector<std::string> NamedBy(const ArraySpec& array) {
  std::vector<std::string> names = array.dims;
  for (const std::string_view attribute : {"coordinates", "bounds", "climatology", "grid_mapping",
                                           "cell_measures", "formula_terms", "geometry"}) {
    std::vector<std::string> words;
    boost::split(words, TextCalled(array, attribute), boost::is_space());
    for (std::string& word : words) {
      // What precedes a colon is a keyword, but for a grid mapping.
      if (attribute == "grid_mapping" && word.ends_with(':')) word.pop_back();
      names.push_back(std::move(word));
    }
  }
  return names;
}

}  // namespace

// CF goes by the units. The rest is for models that count seconds, or write dates as numbers.
bool IsTime(const ArraySpec& array) {
  const std::string standard_name = TextCalled(array, "standard_name");
  return boost::icontains(array.units + TextCalled(array, "units"), " since ") ||
         TextCalled(array, "axis") == "T" || !TextCalled(array, "climatology").empty() ||
         standard_name == "time" || standard_name == "forecast_period" ||
         boost::iequals(array.name, "time");
}

bool NamesBounds(const Attribute& attribute) {
  return (attribute.name == "bounds" || attribute.name == "climatology") &&
         attribute.texts.size() == 1;
}

bool HasAsBounds(const ArraySpec& owner, const std::string& bounds) {
  return std::ranges::any_of(owner.attributes, [&](const Attribute& each) {
    return NamesBounds(each) && each.texts.front() == bounds;
  });
}

ArrayNames CoordinatesOf(const ArrayNames& fields, const Declaration& step) {
  std::map<std::string_view, const ArraySpec*> arrays;
  for (const ArraySpec& array : step.arrays) arrays.emplace(array.name, &array);
  ArrayNames found;
  std::vector<const ArraySpec*> unread;
  for (const ArraySpec& array : step.arrays) {
    if (IsTime(array) && geometry::Elements(array.shape) == 1) found.insert(array.name);
    if (fields.empty() || fields.contains(array.name) || found.contains(array.name)) {
      unread.push_back(&array);
    }
  }
  while (!unread.empty()) {
    const ArraySpec& array = *unread.back();
    unread.pop_back();
    for (const std::string& name : NamedBy(array)) {
      const auto named = arrays.find(name);
      if (named != arrays.end() && found.insert(name).second) unread.push_back(named->second);
    }
  }
  return found;
}

}  // namespace sluice::archive
