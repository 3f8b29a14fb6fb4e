// The calendars and the units of time of the CF conventions. See journal/calendar-means.md.
#pragma once

#include <array>
#include <optional>
#include <span>
#include <string>

#include "base/basics.h"
#include "sluice/model.h"

namespace sluice::dataset {

// Milliseconds from a day that depends only on the calendar.
using Moment = std::int64_t;

// The numbers are part of the format.
enum class Span : std::uint8_t { kDay, kMonth, kYear };
inline constexpr std::array kSpanNames{"day", "month", "year"};

[[nodiscard]] inline std::string_view NameOf(Span span) {
  return kSpanNames.at(static_cast<std::size_t>(span));
}
[[nodiscard]] std::optional<Span> SpanCalled(std::string_view name);

struct Date {
  std::int64_t year = 0;  // The one before 1 is 0.
  int month = 1;
  int day = 1;
};

struct Period {
  Moment start = 0;
  Moment end = 0;
  std::string name{};  // As in 2000-01.
};

class Calendar {
 public:
  // From `calendar`, or from `month_lengths`, `leap_year` and `leap_month`.
  [[nodiscard]] static Result<Calendar> Of(const std::vector<Attribute>& attributes);

  [[nodiscard]] bool Has(const Date& date) const;
  [[nodiscard]] Moment StartOf(const Date& date) const;
  [[nodiscard]] Period PeriodOf(Moment moment, Span span) const;
  // Days are counted from one that depends only on the calendar.
  [[nodiscard]] std::int64_t DayOf(const Date& date) const;
  [[nodiscard]] Date DateOf(std::int64_t day) const;
  // In days, if all are equally long.
  [[nodiscard]] std::optional<int> LengthOf(Span span) const;

  bool operator==(const Calendar&) const = default;

 private:
  enum class Rule : std::uint8_t { kTable, kGregorian, kJulianThenGregorian, kUtc };

  [[nodiscard]] std::int64_t DayByTable(const Date& date) const;
  [[nodiscard]] Moment StartOfDay(std::int64_t day) const;

  Rule rule_ = Rule::kTable;
  std::array<int, 12> months_{31, 28, 31, 30, 31, 30, 31, 31, 30, 31, 30, 31};
  std::optional<std::int64_t> leap_year_;  // One of those, which come every fourth year.
  int leap_month_ = 2;
};

// What units such as "hours since 2000-01-01" mean.
struct TimeScale {
  [[nodiscard]] static Result<TimeScale> Of(const std::string& units, const Calendar& calendar);

  // Rounded, since a sum of 24 times 1/24 of a day may fall short of midnight. None if it is no
  // number, or over a hundred million years away.
  [[nodiscard]] std::optional<Moment> MomentOf(long double value) const;
  [[nodiscard]] long double ValueOf(Moment moment) const;
  [[nodiscard]] long double From(const TimeScale& other, long double value) const;

  bool operator==(const TimeScale&) const = default;

  Calendar calendar;
  long double unit_ns = 0;
  Moment epoch = 0;           // Its whole seconds,
  long double beyond_ns = 0;  // and the rest.
};

}  // namespace sluice::dataset
