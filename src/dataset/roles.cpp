#include "dataset/roles.h"

#include <algorithm>
#include <array>
#include <map>
#include <regex>

#include <boost/algorithm/string.hpp>

#include "dataset/netcdf_form.h"
#include "geometry/box.h"
#include "packing/decoding_attributes.h"
#include "packing/marks.h"
#include "protocol/declaration.h"

namespace sluice::dataset {
namespace {

constexpr std::array<std::string_view, 7> kNamingCoordinates{
    "coordinates",   "bounds",        "climatology", "grid_mapping",
    "cell_measures", "formula_terms", "geometry"};

std::vector<std::string> NamedBy(const ArraySpec& array) {
  std::vector<std::string> names = array.dims;
  for (const std::string_view attribute : kNamingCoordinates) {
    std::vector<std::string> words;
    boost::split(words, TextAttribute(array, attribute), boost::is_space());
    for (std::string& word : words) {
      // What precedes a colon is a keyword, but for a grid mapping.
      if (attribute == "grid_mapping" && word.ends_with(':')) word.pop_back();
      names.push_back(std::move(word));
    }
  }
  return names;
}

// The netCDF layer of 0.6.0 declared a text with a NUL as bytes, and netCDF's default as the fill
// value of some arrays in which that is data.
ArraySpec AsNowDeclared(ArraySpec array) {
  if (array.fill == DefaultFillOfIntegers(array.dtype) &&
      FindAttribute(array.attributes, "_FillValue") == nullptr &&
      (SizeOf(array.dtype) == 1 || packing::TypeAsRead(array) != array.dtype)) {
    array.fill.clear();
  }
  std::vector<Attribute> attributes;
  for (const Attribute& each : array.attributes) {
    const bool may_be_text = !each.is_text && each.dtype == DType::kUint8 &&
                             (each.name == "units" || each.name == "calendar");
    const auto text = may_be_text ? TextOfLetters(each.name, each.numbers) : std::nullopt;
    if (text && each.name == "units") array.units = *text;
    if (!text || each.name != "units")
      attributes.push_back(text ? Attribute::Of(each.name, *text) : each);
  }
  array.attributes = std::move(attributes);
  return array;
}

std::string_view DifferenceOf(const ArraySpec& before, const ArraySpec& now) {
  if (now.dtype != before.dtype) return "type";
  if (now.shape != before.shape) return "shape";
  if (now.dims != before.dims) return "axes' names";
  if (now.units != before.units) return "units";
  if (now.keep_bits != before.keep_bits) return "keep_bits";
  // That of text is NUL, whether or not its declaration says so.
  if (now.fill != before.fill && now.dtype != DType::kText) return "fill value";
  if (before.fixed && !now.fixed) return "being fixed";
  for (const char* name : packing::kDecodingAttributes) {
    const Attribute* const was = FindAttribute(before.attributes, name);
    const Attribute* const is = FindAttribute(now.attributes, name);
    if (was != nullptr && is != nullptr ? *was != *is : was != is) return name;
  }
  return "";
}

bool CountsTime(const ArraySpec& array) {
  static const std::regex kUnit("(s|sec|second|min|minute|h|hr|hour|d|day|month|yr|year)s?",
                                std::regex::icase);
  const std::string units = TextAttribute(array, "units");
  return std::regex_match(units.substr(0, std::min<std::size_t>(units.find(' '), 9)), kUnit);
}

// The higher, the likelier it is the step's own time. 0 if it cannot be. Dates count for more than
// a name, since a record's coordinate may only number the records of its file.
int RankAsTime(const ArraySpec& array, std::string_view axis) {
  if (array.dtype == DType::kText || IsComplex(array.dtype)) return 0;
  const std::string standard_name = TextAttribute(array, "standard_name");
  const bool is_axis = array.name == axis || (HasDates(array) && IsNamedAfterItsAxis(array));
  const std::array signs{array.name == axis, TextAttribute(array, "axis") == "T",
                         boost::iequals(array.name, "time"), standard_name == "time", is_axis};
  const int named = static_cast<int>(signs.end() - std::ranges::find(signs, true));
  constexpr int kDated = signs.size() + 1;
  // Another standard name is that of a forecast's start, or the like.
  if (!standard_name.empty() && standard_name != "time") return is_axis ? named : 0;
  if (HasDates(array)) return 2 * (kDated + named);
  // A date that nothing calls the time may only be when the run began.
  return array.name == axis && CountsTime(array) ? 2 * kDated + 1 : named;
}

}  // namespace

std::string TextAttribute(const ArraySpec& array, std::string_view name) {
  if (name == "units" && !array.units.empty()) return array.units;
  const Attribute* const found = FindAttribute(array.attributes, name);
  return found != nullptr ? boost::trim_copy(boost::join(found->texts, " ")) : "";
}

long double FirstNumberOf(const ArraySpec& array, std::string_view name, long double otherwise) {
  const Attribute* const found = FindAttribute(array.attributes, name);
  if (found == nullptr || found->numbers.empty()) return otherwise;
  return packing::RealOf(found->dtype, ByteView(found->numbers).first(SizeOf(found->dtype)));
}

std::optional<std::string> TextOfLetters(std::string_view name, ByteView letters) {
  const auto end = std::ranges::find(letters, std::byte{});
  const bool has_more = std::any_of(end, letters.end(), [](std::byte letter) {
    return letter != std::byte{} && letter != std::byte{' '};
  });
  constexpr std::array<std::string_view, 7> kOthersOfCf{
      "units", "calendar", "axis", "positive", "standard_name", "long_name", "cell_methods"};
  if (has_more && std::ranges::count(kOthersOfCf, name) == 0 &&
      std::ranges::count(kNamingCoordinates, name) == 0) {
    return std::nullopt;
  }
  return std::string(reinterpret_cast<const char*>(letters.data()),  // NOLINT(*-cast)
                     end - letters.begin());
}

bool HasDates(const ArraySpec& array) {
  const std::string units = TextAttribute(array, "units");
  return boost::icontains(units, " since ") || boost::contains(units, " as %Y");
}

const ArraySpec* TimeAmong(std::span<const ArraySpec> arrays, std::string_view axis) {
  const auto rank = [&](const ArraySpec& array) {
    return array.fixed || geometry::Elements(array.shape) != 1 ? 0 : RankAsTime(array, axis);
  };
  const auto time = std::ranges::max_element(arrays, {}, rank);
  if (time == arrays.end() || rank(*time) == 0) return nullptr;
  // Beside an axis of many times, a lone date is only when the run began, or the like.
  const auto is_likelier = [&](const ArraySpec& array) {
    return axis.empty() && !array.fixed && IsNamedAfterItsAxis(array) && HasDates(array) &&
           RankAsTime(array, axis) > rank(*time);
  };
  return std::ranges::any_of(arrays, is_likelier) ? nullptr : &*time;
}

std::optional<std::string> ToldAxisOf(const std::vector<Attribute>& step) {
  const Attribute* const told = FindAttribute(step, kRecordDimension);
  return told != nullptr && told->texts.size() == 1 ? std::optional(told->texts.front())
                                                    : std::nullopt;
}

bool IsNamedAfterItsAxis(const ArraySpec& array) { return array.dims == std::vector{array.name}; }

std::vector<std::string> DimensionsOf(const ArraySpec& spec) {
  std::vector<std::string> dims = spec.dims;
  while (dims.size() < spec.shape.size()) {
    dims.push_back(fmt::format("{}_dim_{}", spec.name, dims.size()));
  }
  return dims;
}

// An axis of one place is a model's way to give the time, which changes. A file's record says by
// itself what is fixed.
bool IsCoordinateOfItsAxis(const ArraySpec& array, const Declaration& step) {
  return IsNamedAfterItsAxis(array) && array.shape[0] > 1 && core::ArrayBytes(array) <= 32 * kMiB &&
         ToldAxisOf(step.attributes).value_or("").empty();
}

bool IsVariableOf(std::string_view array, std::string_view variable) {
  if (array.empty()) return false;
  // An archive spells some signs as %2F.
  for (const char letter : array) {
    const std::string spelt = fmt::format("%{:02X}", static_cast<unsigned char>(letter));
    if (!variable.starts_with(spelt) && !variable.starts_with(letter)) return false;
    variable.remove_prefix(variable.starts_with(spelt) ? spelt.size() : 1);
  }
  return variable.find_first_not_of('_') == std::string_view::npos;
}

void RenameReferences(const Renames& renames, std::vector<Attribute>& attributes) {
  for (Attribute& each : attributes) {
    const bool names_arrays = std::ranges::count(kNamingCoordinates, each.name) > 0 ||
                              each.name == "ancillary_variables" || each.name == kReplacedAttribute;
    if (renames.empty() || !names_arrays || each.texts.size() != 1) continue;
    std::vector<std::string> words;
    boost::split(words, each.texts.front(), boost::is_any_of(" "));
    for (std::string& word : words) {
      const bool has_colon = each.name == "grid_mapping" && word.ends_with(':');
      const auto renamed = renames.find(word.substr(0, word.size() - (has_colon ? 1 : 0)));
      if (renamed != renames.end()) word = renamed->second + (has_colon ? ":" : "");
    }
    each.texts.front() = boost::join(words, " ");
  }
}

std::vector<ArraySpec> WithoutRecordAxis(std::vector<ArraySpec> variables) {
  for (ArraySpec& each : variables) {
    if (each.fixed) continue;
    each.dims.erase(each.dims.begin());
    each.shape.erase(each.shape.begin());
  }
  return variables;
}

bool IsAdiosMetadata(const ArraySpec& array) {
  return array.name.starts_with("adios2:") && array.dtype == DType::kUint8;
}

std::string_view ChangeOf(const ArraySpec& before, const ArraySpec& now) {
  const std::string_view changed = DifferenceOf(before, now);
  return changed.empty() || DifferenceOf(AsNowDeclared(before), now).empty() ? "" : changed;
}

bool MayHaveEditions(const ArraySpec& array, const Declaration& step) {
  if (!array.fixed || array.shape.size() > 1) return false;
  // A fixed date that nothing names, such as a leg's start, is no step's time.
  return std::ranges::none_of(step.arrays, [&](const ArraySpec& other) {
    return std::ranges::count(NamedBy(other), array.name) > 0;
  });
}

std::string EditionOf(const std::string& array, Step since) {
  return fmt::format("{}_from_{}", array, since);
}

std::optional<std::string> RecordAxisOf(const Declaration& step) {
  std::string name = ToldAxisOf(step.attributes).value_or("");
  const ArraySpec* const time = name.empty() ? TimeAmong(step.arrays, "") : nullptr;
  if (time != nullptr && HasDates(*time)) name = time->name;
  const auto takes_it = [&](const ArraySpec& array) {
    return std::ranges::count(array.dims, name) > 0 ||
           (array.name == name &&
            (array.fixed || !array.shape.empty() || array.dtype == DType::kText));
  };
  return name.empty() || std::ranges::any_of(step.arrays, takes_it) ? std::nullopt
                                                                    : std::optional(name);
}

// CF goes by the units. The rest is for models that count seconds, or write dates as numbers.
bool IsTime(const ArraySpec& array) {
  const std::string standard_name = TextAttribute(array, "standard_name");
  return HasDates(array) || TextAttribute(array, "axis") == "T" ||
         !TextAttribute(array, "climatology").empty() || standard_name == "time" ||
         standard_name == "forecast_period" || boost::iequals(array.name, "time");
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

}  // namespace sluice::dataset
