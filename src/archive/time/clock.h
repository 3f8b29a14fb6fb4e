// What a step's arrays say about when it is.
#pragma once

#include "dataset/calendar.h"
#include "dataset/roles.h"

namespace sluice::archive {

using dataset::FirstNumberOf;
using dataset::Moment;
using dataset::TextAttribute;
using dataset::TimeScale;

using Arrays = std::span<const ArraySpec>;

// Those of bounds are their owner's, unless they have their own.
[[nodiscard]] std::string TimeUnitsOf(const ArraySpec& array, Arrays all);
[[nodiscard]] Result<TimeScale> TimeScaleOf(const ArraySpec& array, Arrays all);

// With the array's sign and scaling. None if it is missing.
[[nodiscard]] std::optional<long double> NumberIn(const ArraySpec& array, ByteView element);

// The time that a step stands for. Without bounds, both ends are the same.
struct Interval {
  Moment start = 0;
  Moment end = 0;
  bool operator==(const Interval&) const = default;
  // This decides its period, since many models stamp a mean with its end.
  [[nodiscard]] Moment middle() const { return start + (end - start) / 2; }
};

// It points into the arrays.
struct Clock {
  const ArraySpec* time = nullptr;    // One number, since some date.
  const ArraySpec* bounds = nullptr;  // Two, if there are any.

  // As dataset::TimeAmong, of those that have dates. One that counts them comes before digits.
  [[nodiscard]] static std::optional<Clock> Among(Arrays all, std::string_view axis);

  // The array that an interval is read from.
  [[nodiscard]] const ArraySpec& dial() const { return bounds != nullptr ? *bounds : *time; }
  // `values` and `scale` are those of dial(). None if one is missing.
  [[nodiscard]] std::optional<Interval> Read(ByteView values, const TimeScale& scale) const;
};

// Gives the times in another scale. They are of the type `stored`, and what is among the `marks`
// stays. Fails with kConflict if one would be over a millisecond off, or would become a mark.
[[nodiscard]] Status Rescale(const ArraySpec& array, const TimeScale& from, const TimeScale& to,
                             DType stored, const std::vector<Bytes>& marks, ByteSpan times);

}  // namespace sluice::archive
