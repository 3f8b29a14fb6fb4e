#include "dataset/date_digits.h"

#include <cmath>
#include <limits>

#include <boost/algorithm/string.hpp>

#include "base/text.h"
#include "dataset/roles.h"

namespace sluice::dataset {

Result<std::optional<DateDigits>> DateDigits::Of(const ArraySpec& array) {
  const std::string units = TextAttribute(array, "units");
  const std::size_t as = units.find(" as %Y");
  if (as == std::string::npos) return std::nullopt;
  const std::string form = boost::erase_last_copy(units.substr(as + 4), ".%f");
  if (form == "%Y") return std::nullopt;
  if ((form != "%Y%m%d" && form != "%Y%m") || FirstNumberOf(array, "scale_factor", 1) != 1 ||
      FirstNumberOf(array, "add_offset", 0) != 0) {
    return Fail(Code::kConflict, "it is scaled, or its units {} are not like 'day as %Y%m%d.%f'",
                Quoted(units));
  }
  return Calendar::Of(array.attributes).map([&](const Calendar& calendar) {
    return std::optional(DateDigits(calendar, form == "%Y%m%d"));
  });
}

// The sign is the year's alone.
double DateDigits::Count(double digits) const {
  constexpr double kNone = std::numeric_limits<double>::quiet_NaN();
  if (!std::isfinite(digits) || std::abs(digits) > 1e13) return kNone;
  const auto whole = static_cast<std::int64_t>(std::abs(digits));
  const std::int64_t months = has_days_ ? whole / 100 : whole;
  const Date date{digits < 0 ? -(months / 100) : months / 100, static_cast<int>(months % 100),
                  has_days_ ? static_cast<int>(whole % 100) : 1};
  if (!calendar_.Has(date)) return kNone;
  const std::int64_t count = has_days_ ? calendar_.DayOf(date) : 12 * date.year + date.month - 1;
  return static_cast<double>(count) + (std::abs(digits) - static_cast<double>(whole));
}

double DateDigits::Spell(double count) const {
  if (!std::isfinite(count)) return count;
  // What rounding has left just short of midnight would be spelt as 24:00.
  constexpr double kRounding = 1e-7;
  const double whole = std::floor(count + kRounding);
  const auto year = static_cast<std::int64_t>(std::floor(whole / 12));
  const auto number = static_cast<std::int64_t>(whole);
  const Date date =
      has_days_ ? calendar_.DateOf(number) : Date{year, static_cast<int>(number - 12 * year) + 1};
  const std::int64_t months = 100 * std::abs(date.year) + date.month;
  const double digits = static_cast<double>(has_days_ ? 100 * months + date.day : months) +
                        std::max(count - whole, 0.0);
  return date.year < 0 ? -digits : digits;
}

}  // namespace sluice::dataset
