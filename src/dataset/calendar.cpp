#include "dataset/calendar.h"

#include <algorithm>
#include <chrono>
#include <cmath>
#include <numeric>
#include <regex>

#include <boost/algorithm/string.hpp>

#include "base/text.h"
#include "packing/marks.h"

namespace sluice::dataset {
namespace {

constexpr Moment kSecondMs = 1000;
constexpr Moment kDayMs = 86'400 * kSecondMs;
constexpr long double kNsInMs = 1e6L;

std::int64_t DivideDown(std::int64_t number, std::int64_t by) {
  return number / by - (number % by < 0 ? 1 : 0);
}

// The standard library knows only 65,535 years, but every 400 are alike.
std::int64_t GregorianDayOf(const Date& date) {
  namespace chrono = std::chrono;
  const std::int64_t eras = DivideDown(date.year, 400);
  const chrono::sys_days first =
      chrono::year(static_cast<int>(date.year - 400 * eras)) / date.month / 1;
  return eras * 146'097 + first.time_since_epoch().count() + date.day - 1;
}

constexpr Date kLastJulian{1582, 10, 4};
constexpr Date kFirstGregorian{1582, 10, 15};

bool IsBefore(const Date& one, const Date& other) {
  return std::tie(one.year, one.month, one.day) < std::tie(other.year, other.month, other.day);
}

std::int64_t LeapSecondsBefore(std::int64_t day) {
  // The months that began after one.
  constexpr std::array kMonths{197207, 197301, 197401, 197501, 197601, 197701, 197801,
                               197901, 198001, 198107, 198207, 198307, 198507, 198801,
                               199001, 199101, 199207, 199307, 199407, 199601, 199707,
                               199901, 200601, 200901, 201207, 201507, 201701};
  return std::ranges::count_if(kMonths, [&](int month) {
    return GregorianDayOf({month / 100, month % 100}) <= day;
  });
}

// Empty unless they are all whole, and at most a million.
std::vector<int> WholeNumbersOf(const std::vector<Attribute>& attributes, std::string_view name) {
  std::vector<int> numbers;
  bool are_whole = true;
  packing::ForEachNumber(FindAttribute(attributes, name), [&](DType dtype, ByteView bytes) {
    const long double number = packing::RealOf(dtype, bytes);
    are_whole = are_whole && std::abs(number) <= 1e6 && number == std::floor(number);
    if (are_whole) numbers.push_back(static_cast<int>(number));
  });
  return are_whole ? numbers : std::vector<int>();
}

std::optional<long double> NanosecondsIn(std::string unit, const Calendar& calendar) {
  constexpr long double kDay = kDayMs * kNsInMs;
  if (unit.size() > 2 && unit.ends_with('s')) unit.pop_back();
  const auto is = [&](std::initializer_list<std::string_view> names) {
    return std::ranges::count(names, unit) > 0;
  };
  if (is({"nanosecond", "nsec", "ns"})) return 1;
  if (is({"microsecond", "microsec", "usec", "us"})) return 1e3L;
  if (is({"millisecond", "millisec", "msec", "ms"})) return 1e6L;
  if (is({"second", "sec", "s"})) return 1e9L;
  if (is({"minute", "min"})) return 60e9L;
  if (is({"hour", "hr", "h"})) return 3600e9L;
  if (is({"day", "d"})) return kDay;
  if (is({"week"})) return 7 * kDay;
  if (is({"common_year"})) return 365 * kDay;
  // Where they differ in length, CDO and UDUNITS mean different things by these.
  const std::optional<Span> span = SpanCalled(unit);
  const std::optional<int> days = span ? calendar.LengthOf(*span) : std::nullopt;
  return days ? std::optional(*days * kDay) : std::nullopt;
}

}  // namespace

std::optional<Span> SpanCalled(std::string_view name) {
  const auto* const found = std::ranges::find(kSpanNames, name);
  if (found == kSpanNames.end()) return std::nullopt;
  return static_cast<Span>(found - kSpanNames.begin());
}

Result<Calendar> Calendar::Of(const std::vector<Attribute>& attributes) {
  const Attribute* const given = FindAttribute(attributes, "calendar");
  const std::string name =
      given != nullptr ? boost::to_lower_copy(boost::trim_copy(boost::join(given->texts, " ")))
                       : "";
  const std::vector<int> lengths = WholeNumbersOf(attributes, "month_lengths");
  Calendar calendar;
  if (name == "standard" || name == "gregorian" || (name.empty() && lengths.empty())) {
    calendar.rule_ = Rule::kJulianThenGregorian;
    calendar.leap_year_ = 0;
  } else if (name == "proleptic_gregorian" || name == "tai") {
    calendar.rule_ = Rule::kGregorian;
  } else if (name == "utc") {
    calendar.rule_ = Rule::kUtc;
  } else if (name == "julian") {
    calendar.leap_year_ = 0;
  } else if (name == "all_leap" || name == "366_day") {
    calendar.months_[1] = 29;
  } else if (name == "360_day") {
    calendar.months_.fill(30);
  } else if (lengths.size() == calendar.months_.size() && std::ranges::min(lengths) > 0) {
    std::ranges::copy(lengths, calendar.months_.begin());
    for (const int year : WholeNumbersOf(attributes, "leap_year")) calendar.leap_year_ = year;
    for (const int month : WholeNumbersOf(attributes, "leap_month")) calendar.leap_month_ = month;
  } else if (name != "noleap" && name != "365_day") {
    return Fail(Code::kConflict,
                "its calendar {} is none of CF's that have dates, such as standard, noleap or "
                "360_day, and it has no twelve month_lengths",
                Quoted(name));
  }
  return calendar;
}

std::int64_t Calendar::DayByTable(const Date& date) const {
  const auto before = [&](int month) {
    return std::accumulate(months_.begin(), months_.begin() + month - 1, std::int64_t{});
  };
  const std::int64_t years_with_leap_behind = date.year + (date.month > leap_month_ ? 1 : 0);
  return date.year * before(13) + before(date.month) + date.day - 1 +
         (leap_year_ ? DivideDown(years_with_leap_behind - *leap_year_ + 3, 4) : 0);
}

std::int64_t Calendar::DayOf(const Date& date) const {
  if (rule_ == Rule::kTable) return DayByTable(date);
  if (rule_ != Rule::kJulianThenGregorian || !IsBefore(date, kFirstGregorian))
    return GregorianDayOf(date);
  return DayByTable(date) - DayByTable(kLastJulian) + GregorianDayOf(kFirstGregorian) - 1;
}

Date Calendar::DateOf(std::int64_t day) const {
  // No year is longer than this, so each guess comes closer from one side.
  const std::int64_t longest = std::accumulate(months_.begin(), months_.end(), std::int64_t{1});
  Date date;
  while (day < DayOf(date) || day >= DayOf({date.year + 1})) {
    const std::int64_t years = DivideDown(day - DayOf(date), longest);
    date.year += years != 0 ? years : 1;
  }
  while (date.month < 12 && DayOf({date.year, date.month + 1}) <= day) ++date.month;
  date.day += static_cast<int>(day - DayOf(date));
  const bool is_short_month = rule_ == Rule::kJulianThenGregorian &&
                              date.year == kLastJulian.year && date.month == kLastJulian.month;
  if (is_short_month && date.day > kLastJulian.day)
    date.day += kFirstGregorian.day - kLastJulian.day - 1;
  return date;
}

bool Calendar::Has(const Date& date) const {
  if (date.month < 1 || date.month > 12) return false;
  const Date same = DateOf(DayOf(date));
  return !IsBefore(same, date) && !IsBefore(date, same);
}

Moment Calendar::StartOfDay(std::int64_t day) const {
  return day * kDayMs + (rule_ == Rule::kUtc ? LeapSecondsBefore(day) * kSecondMs : 0);
}

Moment Calendar::StartOf(const Date& date) const { return StartOfDay(DayOf(date)); }

Period Calendar::PeriodOf(Moment moment, Span span) const {
  std::int64_t day = DivideDown(moment, kDayMs);
  if (moment < StartOfDay(day)) --day;
  const auto [year, month, of_month] = DateOf(day);
  std::string name = fmt::format("{:04}", year);
  if (span == Span::kYear) return {StartOf({year}), StartOf({year + 1}), name};
  name += fmt::format("-{:02}", month);
  if (span == Span::kMonth)
    return {StartOf({year, month}), StartOf({year + month / 12, month % 12 + 1}), name};
  return {StartOfDay(day), StartOfDay(day + 1), fmt::format("{}-{:02}", name, of_month)};
}

std::optional<int> Calendar::LengthOf(Span span) const {
  if (span == Span::kDay) return 1;
  if (rule_ != Rule::kTable || leap_year_) return std::nullopt;
  if (span == Span::kYear) return std::accumulate(months_.begin(), months_.end(), 0);
  return std::ranges::count(months_, months_[0]) == 12 ? std::optional(months_[0]) : std::nullopt;
}

Result<TimeScale> TimeScale::Of(const std::string& units, const Calendar& calendar) {
  constexpr std::size_t kLongest = 200;
  // The unit; the date, with or without dashes; the hour, with or without colons; and the zone.
  static const std::regex kForm(
      R"(\s*(\w+)\s+since\s+(?:(\d{4})(\d\d)(\d\d)?|)"
      R"(([-+]?(?:\d{1,4}|\d{5,7}(?=-)))(?:-(\d\d?)(?:-(\d\d?))?)?))"
      R"((?:(?:[t_]|\s+)(\d\d?)(?::?(\d\d?)(?::?(\d\d?)(?:\.(\d*))?)?)?)?)"
      R"(\s*(?:z|utc|gmt)?(?:\s*([-+]|\s)(\d\d?)(?::?(\d\d))?)?\s*)");
  const std::string text = boost::to_lower_copy(units);
  std::smatch parts;
  const auto number = [&](std::size_t part, int otherwise = 0) {
    return parts[part].matched ? std::stoi(parts[part]) : otherwise;
  };
  if (text.size() > kLongest || !std::regex_match(text, parts, kForm) ||
      std::max(number(8), number(13)) > 24 || std::max({number(9), number(10), number(14)}) > 60) {
    return Fail(Code::kConflict, "its units {} are not like 'hours since 2000-01-01 00:00:00'",
                Quoted(units));
  }
  const std::optional<long double> unit = NanosecondsIn(parts[1], calendar);
  if (!unit) {
    return Fail(Code::kConflict, "its units {} have no fixed length: count days, hours or seconds",
                Quoted(units));
  }
  const std::size_t year = parts[2].matched ? 2 : 5;
  const Date date{number(year), number(year + 1, 1), number(year + 2, 1)};
  if (!calendar.Has(date))
    return Fail(Code::kConflict, "its calendar lacks the date in its units {}", Quoted(units));
  const int zone = (parts[12] == "-" ? -60 : 60) * (60 * number(13) + number(14));
  const int seconds = 60 * (60 * number(8) + number(9)) + number(10) - zone;
  return TimeScale{calendar, *unit, calendar.StartOf(date) + seconds * kSecondMs,
                   std::stold(fmt::format("0{0:0<9.9}", parts[11].str()))};
}

std::optional<Moment> TimeScale::MomentOf(long double value) const {
  const long double elapsed = (value * unit_ns + beyond_ns) / kNsInMs;
  if (std::isnan(elapsed) || std::abs(elapsed) > 4e18L) return std::nullopt;
  return epoch + std::llround(elapsed);
}

long double TimeScale::ValueOf(Moment moment) const {
  return (static_cast<long double>(moment - epoch) * kNsInMs - beyond_ns) / unit_ns;
}

long double TimeScale::From(const TimeScale& other, long double value) const {
  const long double shift = static_cast<long double>(other.epoch - epoch) * kNsInMs;
  return (value * other.unit_ns + shift + other.beyond_ns - beyond_ns) / unit_ns;
}

}  // namespace sluice::dataset
