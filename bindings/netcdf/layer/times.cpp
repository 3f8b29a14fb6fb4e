#include "layer/times.h"

#include <cmath>
#include <limits>

#include "dataset/calendar.h"
#include "dataset/roles.h"
#include "layer/values.h"

namespace sluice::netcdf {
namespace {

Result<dataset::TimeScale> ScaleOf(const Time& time) {
  return dataset::Calendar::Of(time.calendar).and_then([&](const dataset::Calendar& calendar) {
    return dataset::TimeScale::Of(time.units, calendar);
  });
}

// In milliseconds, as a Moment.
long double RoundingOf(const Time& time, const dataset::TimeScale& scale) {
  const long double share = time.is_float32 ? std::numeric_limits<float>::epsilon() / 2 : 0;
  return 0.5L + share * std::abs(time.value()) * scale.unit_ns / 1e6L;
}

std::optional<double> NumberOf(const Variable& variable, std::string_view name) {
  const Attribute* const found = FindAttribute(variable.attributes, name);
  if (found == nullptr || found->numbers.empty()) return std::nullopt;
  double number = 0;
  std::ignore = Convert({found->numbers.data(), found->dtype},
                        {reinterpret_cast<std::byte*>(&number), DType::kFloat64}, 1);
  return number;
}

}  // namespace

Time TimeOf(const Variable& variable, ByteView element) {
  double value = 0;
  std::ignore = Convert({element.data(), variable.dtype},
                        {reinterpret_cast<std::byte*>(&value), DType::kFloat64}, 1);
  const double unpacked = value * NumberOf(variable, "scale_factor").value_or(1) +
                          NumberOf(variable, "add_offset").value_or(0);
  Time time{std::bit_cast<std::uint64_t>(unpacked), TextOf(variable.attributes, "units")};
  time.stored_bits.value = std::bit_cast<std::uint64_t>(value);
  for (const char* const name : {"calendar", "month_lengths", "leap_year", "leap_month"}) {
    if (const Attribute* const found = FindAttribute(variable.attributes, name))
      time.calendar.push_back(*found);
  }
  time.is_float32 = variable.dtype == DType::kFloat32;
  return time;
}

std::partial_ordering OrderOf(const Time& one, const Time& other) {
  const auto beside = [](const Time& own, const Time& compared) {
    return compared.is_packed && !own.is_packed ? std::bit_cast<double>(own.stored_bits.value)
                                                : own.value();
  };
  if (one.units == other.units) return beside(one, other) <=> beside(other, one);
  const Result<dataset::TimeScale> mine = ScaleOf(one);
  const Result<dataset::TimeScale> theirs = ScaleOf(other);
  if (one.is_packed || other.is_packed || !mine || !theirs || mine->calendar != theirs->calendar)
    return std::partial_ordering::unordered;
  const std::optional<dataset::Moment> first = mine->MomentOf(one.value());
  const std::optional<dataset::Moment> second = theirs->MomentOf(other.value());
  if (!first || !second) return std::partial_ordering::unordered;
  const long double gap = static_cast<long double>(*first) - static_cast<long double>(*second);
  const bool is_rounding = std::abs(gap) <= RoundingOf(one, *mine) + RoundingOf(other, *theirs);
  return is_rounding ? std::partial_ordering::equivalent : gap <=> 0.0L;
}

std::optional<std::size_t> TimeVariableOf(const Header& header) {
  const std::optional<std::size_t> record = header.record_dimension;
  std::vector<ArraySpec> arrays;
  for (const Variable& each : header.variables) {
    ArraySpec& array = arrays.emplace_back(ArraySpec{each.name, each.dtype, each.shape});
    for (const std::size_t id : each.dimensions) array.dims.push_back(header.dimensions[id].name);
    array.attributes = each.attributes;
    array.fixed = record && !each.has_records;
  }
  const ArraySpec* const time =
      dataset::TimeAmong(arrays, record ? header.dimensions[*record].name : "");
  return time != nullptr ? std::optional<std::size_t>(time - arrays.data()) : std::nullopt;
}

}  // namespace sluice::netcdf
