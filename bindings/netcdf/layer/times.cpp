#include "layer/times.h"

#include <cmath>
#include <limits>

#include "archive/time/calendar.h"
#include "layer/values.h"

namespace sluice::netcdf {
namespace {

Result<archive::TimeScale> ScaleOf(const Time& time) {
  return archive::Calendar::Of(time.calendar).and_then([&](const archive::Calendar& calendar) {
    return archive::TimeScale::Of(time.units, calendar);
  });
}

// In milliseconds, as a Moment.
long double RoundingOf(const Time& time, const archive::TimeScale& scale) {
  const long double share = time.is_float32 ? std::numeric_limits<float>::epsilon() / 2 : 0;
  return 0.5L + share * std::abs(time.value()) * scale.unit_ns / 1e6L;
}

}  // namespace

Time TimeOf(const Variable& variable, ByteView element) {
  double value = 0;
  std::ignore = Convert({element.data(), variable.dtype},
                        {reinterpret_cast<std::byte*>(&value), DType::kFloat64}, 1);
  Time time{std::bit_cast<std::uint64_t>(value), TextOf(variable.attributes, "units")};
  for (const char* const name : {"calendar", "month_lengths", "leap_year", "leap_month"}) {
    if (const Attribute* const found = FindAttribute(variable.attributes, name))
      time.calendar.push_back(*found);
  }
  time.is_packed = FindAttribute(variable.attributes, "scale_factor") != nullptr ||
                   FindAttribute(variable.attributes, "add_offset") != nullptr;
  time.is_float32 = variable.dtype == DType::kFloat32;
  return time;
}

std::partial_ordering OrderOf(const Time& one, const Time& other) {
  if (one.units == other.units) return one.value() <=> other.value();
  const Result<archive::TimeScale> mine = ScaleOf(one);
  const Result<archive::TimeScale> theirs = ScaleOf(other);
  if (one.is_packed || other.is_packed || !mine || !theirs || mine->calendar != theirs->calendar)
    return std::partial_ordering::unordered;
  const std::optional<archive::Moment> first = mine->MomentOf(one.value());
  const std::optional<archive::Moment> second = theirs->MomentOf(other.value());
  if (!first || !second) return std::partial_ordering::unordered;
  const long double gap = static_cast<long double>(*first) - static_cast<long double>(*second);
  const bool is_rounding = std::abs(gap) <= RoundingOf(one, *mine) + RoundingOf(other, *theirs);
  return is_rounding ? std::partial_ordering::equivalent : gap <=> 0.0L;
}

std::optional<std::size_t> TimeVariableOf(const Header& header) {
  const bool has_records = header.record_dimension.has_value();
  std::optional<std::size_t> best;
  int best_signs = 0;
  for (std::size_t id = 0; id < header.variables.size(); ++id) {
    const Variable& each = header.variables[id];
    if (each.has_records != has_records || each.elements() != 1 || each.dtype == DType::kText) {
      continue;
    }
    const bool is_axis =
        has_records && each.name == header.dimensions[header.record_dimension.value_or(0)].name;
    const bool is_named = each.name == "time" || TextOf(each.attributes, "axis") == "T" ||
                          TextOf(each.attributes, "standard_name") == "time";
    const bool is_dated = TextOf(each.attributes, "units").find(" since ") != std::string::npos;
    const int signs = (is_axis ? 3 : 0) + (is_named ? 2 : 0) + (is_dated ? 2 : 0);
    if (signs <= best_signs) continue;
    best = id;
    best_signs = signs;
  }
  return best;
}

}  // namespace sluice::netcdf
