#include "archive/time/clock.h"

#include <algorithm>
#include <cmath>
#include <cstring>

#include <boost/algorithm/string.hpp>

#include "archive/storage.h"
#include "archive/with_type.h"
#include "base/text.h"
#include "dataset/roles.h"
#include "geometry/box.h"
#include "packing/marks.h"

namespace sluice::archive {
namespace {

const ArraySpec& OwnerOf(const ArraySpec& array, Arrays all) {
  const auto owner = std::ranges::find_if(
      all, [&](const ArraySpec& other) { return dataset::HasAsBounds(other, array.name); });
  return owner != all.end() ? *owner : array;
}

bool HoldsNumbers(const ArraySpec& array, std::uint64_t count) {
  return !array.fixed && geometry::Elements(array.shape) == count && !IsComplex(array.dtype) &&
         array.dtype != DType::kText;
}

const ArraySpec* DatedTimeAmong(Arrays all, std::string_view axis) {
  const ArraySpec* time = dataset::TimeAmong(all, axis);
  if (time != nullptr && !dataset::HasDates(*time)) time = dataset::TimeAmong(all, "");
  return time != nullptr && dataset::HasDates(*time) ? time : nullptr;
}

// Periods cannot be counted in such digits.
bool SpellsDates(const ArraySpec& array) {
  return dataset::HasDates(array) && !boost::icontains(TextAttribute(array, "units"), " since ");
}

}  // namespace

std::string TimeUnitsOf(const ArraySpec& array, Arrays all) {
  const std::string own = TextAttribute(array, "units");
  const std::string owners = TextAttribute(OwnerOf(array, all), "units");
  // FMS gives bounds only the unit, such as "days".
  return own.empty() || boost::istarts_with(owners, own + " since ") ? owners : own;
}

Result<TimeScale> TimeScaleOf(const ArraySpec& array, Arrays all) {
  const bool has_calendar = FindAttribute(array.attributes, "calendar") != nullptr;
  return dataset::Calendar::Of((has_calendar ? array : OwnerOf(array, all)).attributes)
      .and_then([&](const dataset::Calendar& calendar) {
        return TimeScale::Of(TimeUnitsOf(array, all), calendar);
      })
      .map_error([&](Error error) {
        error.message = fmt::format("{} gives no dates: {}", Quoted(array.name), error.message);
        return error;
      });
}

std::optional<long double> NumberIn(const ArraySpec& array, ByteView element) {
  const long double stored = packing::RealOf(packing::TypeAsRead(array), element);
  const Bytes bytes(element.begin(), element.end());
  if (std::isnan(stored) || std::ranges::count(OwnMarks(array), bytes) > 0) return std::nullopt;
  return stored * FirstNumberOf(array, "scale_factor", 1) + FirstNumberOf(array, "add_offset", 0);
}

std::optional<Clock> Clock::Among(Arrays all, std::string_view axis) {
  const ArraySpec* time = DatedTimeAmong(all, axis);
  if (time == nullptr) return std::nullopt;
  if (SpellsDates(*time)) {
    std::vector<ArraySpec> others;
    std::ranges::remove_copy_if(all, std::back_inserter(others), SpellsDates);
    if (const ArraySpec* const other = DatedTimeAmong(others, axis))
      time = &*std::ranges::find(all, other->name, &ArraySpec::name);
  }
  const auto bounds = std::ranges::find(all, TextAttribute(*time, "bounds"), &ArraySpec::name);
  return Clock{time, bounds != all.end() && HoldsNumbers(*bounds, 2) ? &*bounds : nullptr};
}

std::optional<Interval> Clock::Read(ByteView values, const TimeScale& scale) const {
  const auto moment_in = [&](ByteView element) {
    const std::optional<long double> number = NumberIn(dial(), element);
    return number ? scale.MomentOf(*number) : std::nullopt;
  };
  const std::optional<Moment> one = moment_in(values.first(SizeOf(dial().dtype)));
  const std::optional<Moment> other = moment_in(values.last(SizeOf(dial().dtype)));
  if (!one || !other) return std::nullopt;
  return Interval{std::min(*one, *other), std::max(*one, *other)};
}

Status Rescale(const ArraySpec& array, const TimeScale& from, const TimeScale& to, DType stored,
               const std::vector<Bytes>& marks, ByteSpan times) {
  constexpr long double kMillisecond = 1e6L;
  const auto is_mark = [&](ByteView element) {
    return std::ranges::any_of(
        marks, [&](const Bytes& mark) { return std::ranges::equal(mark, element); });
  };
  const auto convert = [&]<class T>(T time) {
    if constexpr (std::is_arithmetic_v<T>) {
      for (std::size_t at = 0; at < times.size(); at += sizeof time) {
        const ByteSpan element = times.subspan(at, sizeof time);
        std::memcpy(&time, element.data(), sizeof time);
        if (is_mark(element) || !std::isfinite(time)) continue;
        const long double exact = to.From(from, time);
        const long double near = std::integral<T> ? std::round(exact) : exact;
        if (near < std::numeric_limits<T>::lowest() || near > std::numeric_limits<T>::max())
          return false;
        time = static_cast<T>(near);
        std::memcpy(element.data(), &time, sizeof time);
        const bool is_exact = std::abs(time - exact) * to.unit_ns <= kMillisecond;
        if (is_mark(element) || !(is_exact || std::is_same_v<T, double>)) return false;
      }
    }
    return std::is_arithmetic_v<T>;
  };
  const bool is_plain = std::ranges::none_of(array.attributes, [](const Attribute& each) {
    return each.name == "scale_factor" || each.name == "add_offset" || each.name == "_Unsigned" ||
           each.name.starts_with("valid_");
  });
  if (from.calendar != to.calendar)
    return Fail(Code::kConflict, "array {} has changed its calendar", Quoted(array.name));
  if (is_plain && WithType(stored, convert)) return {};
  return Fail(
      Code::kConflict, "array {} has changed its units, and {}", Quoted(array.name),
      is_plain ? fmt::format("{} cannot hold its times in the earlier ones", DTypeName(array.dtype))
               : "is scaled, unsigned or has a valid range");
}

}  // namespace sluice::archive
