#include "archive/missing_times.h"

#include <algorithm>
#include <charconv>

#include <boost/algorithm/string.hpp>

#include "archive/live_step.h"
#include "archive/storage.h"
#include "archive/time/clock.h"
#include "geometry/box.h"

namespace sluice::archive {
namespace {

constexpr std::string_view kSince = "since";

// It errs towards long ones.
double YearsIn(std::string_view unit) {
  constexpr double kSecond = 1 / (365.0 * 86400);
  constexpr std::array<std::pair<std::string_view, double>, 7> kSeconds{{{"nano", 1e-9},
                                                                         {"micro", 1e-6},
                                                                         {"milli", 1e-3},
                                                                         {"s", 1},
                                                                         {"min", 60},
                                                                         {"h", 3600},
                                                                         {"d", 86400}}};
  const auto* const found = std::ranges::find_if(
      kSeconds, [&](const auto& each) { return boost::istarts_with(unit, each.first); });
  return found != kSeconds.end() ? found->second * kSecond : 1;
}

struct Scale {
  const ArraySpec* array = nullptr;
  std::string units;
  std::string calendar;

  // Its dates are nanoseconds from 1970, in 64 bits, and so are the spans between them.
  [[nodiscard]] bool SuitsNumpy(const Statistics& held) const {
    if (!std::ranges::count(std::array{"", "standard", "gregorian", "proleptic_gregorian"},
                            boost::to_lower_copy(calendar)))
      return false;
    const std::string date = boost::trim_copy(units.substr(units.find(kSince) + kSince.size()));
    int year = 0;
    std::from_chars(date.data(), date.data() + date.size(), year);
    const auto suits = [&](long double years) {
      return std::max(std::abs(years), std::abs(year + years - 1969.5)) < 291;
    };
    const auto years_of = [&](double stored) {
      return (stored * FirstNumberOf(*array, "scale_factor", 1) +
              FirstNumberOf(*array, "add_offset", 0)) *
             YearsIn(boost::trim_copy(units));
    };
    return suits(0) &&
           (held.count == 0 || (suits(years_of(held.minimum)) && suits(years_of(held.maximum))));
  }
};

// As CF has it, the bounds of times take their units and calendar.
std::vector<Scale> ScalesIn(const Declaration& step) {
  std::map<std::string, const ArraySpec*> owners;
  for (const ArraySpec& array : step.arrays) {
    if (boost::contains(TextAttribute(array, "units"), kSince))
      owners.emplace(TextAttribute(array, "bounds"), &array);
  }
  std::vector<Scale> scales;
  for (const ArraySpec& array : step.arrays) {
    const auto own_or_owners = [&](std::string_view name) {
      const std::string own = TextAttribute(array, name);
      return own.empty() && owners.contains(array.name)
                 ? TextAttribute(*owners.at(array.name), name)
                 : own;
    };
    std::string units = own_or_owners("units");
    if (boost::contains(units, kSince))
      scales.push_back({&array, std::move(units), own_or_owners("calendar")});
  }
  return scales;
}

}  // namespace

std::string PlainUnits(const std::string& units) {
  return boost::replace_all_copy(units, kSince, "after");
}

Result<std::map<std::string, Times>> ExamineTimes(
    const OpenStep& step, const std::function<bool(const std::string&)>& wanted, Timeout patience) {
  std::map<std::string, Times> times;
  for (const Scale& scale : ScalesIn(step.declaration())) {
    const ArraySpec& array = *scale.array;
    if (!wanted(array.name) || !HasStatistics(array)) continue;
    const auto held = GetStatisticsInParts(step, array, patience);
    if (!held) return Fail(held.error());
    Times& found = times[array.name];
    std::uint64_t count = 0;
    for (const Statistics& part : *held) count += part.count;
    found.misses_some = count < geometry::Elements(array.shape);
    if (std::ranges::all_of(*held, [&](const Statistics& part) { return scale.SuitsNumpy(part); }))
      continue;
    found.plain_units = PlainUnits(scale.units);
  }
  return times;
}

}  // namespace sluice::archive
