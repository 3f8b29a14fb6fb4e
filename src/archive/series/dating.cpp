#include "archive/series/dating.h"

#include <cmath>

#include "base/text.h"
#include "dataset/roles.h"
#include "packing/marks.h"
#include "protocol/declaration.h"

namespace sluice::archive {
namespace {

Result<Dating> ReadDating(SourceStep& step, const Client& client, Catalog& catalog) {
  const Declaration& declaration = step.manifest().declaration;
  const bool is_first = catalog.series.empty();
  const std::optional<Clock> clock =
      Clock::Among(declaration.arrays,
                   is_first ? dataset::RecordAxisOf(declaration).value_or("") : catalog.time);
  if (!clock || (!is_first && clock->time->name != catalog.time)) {
    if (!is_first) return Fail(Code::kConflict, "it lacks the time {}", Quoted(catalog.time));
    return Fail(Code::kConflict,
                "it has no array of one number with units such as 'hours since 2000-01-01'");
  }
  const std::string bounds = clock->bounds != nullptr ? clock->bounds->name : "";
  if (is_first) {
    catalog.time = clock->time->name;
    catalog.time_bounds = bounds;
  }
  if (bounds != catalog.time_bounds)
    return Fail(Code::kConflict, "its time has other bounds than the first step's, or none");
  // A folder may have begun with such a one, which release 0.6.0 took for the standard calendar.
  const auto has_odd_calendar = [&](const ArraySpec& array) {
    const Attribute* const calendar = FindAttribute(array.attributes, "calendar");
    return array.name == catalog.time && calendar != nullptr && !calendar->is_text;
  };
  if (has_odd_calendar(*clock->time) ||
      std::ranges::any_of(catalog.series, has_odd_calendar, &Series::declared)) {
    return Fail(Code::kConflict, "its calendar, or that of the folder's first step, is no text");
  }
  const auto missing = [](const ArraySpec& array) {
    return Fail(Code::kConflict, "its {} is missing", Quoted(array.name));
  };
  const ArraySpec& dial = clock->dial();
  for (const ArraySpec* const array : {clock->time, &dial}) {
    const std::optional<std::size_t> place = step.Find(array->name);
    if (!place || step.manifest().HasHoles(*place)) return missing(*array);
  }
  const Result<TimeScale> scale = TimeScaleOf(dial, declaration.arrays);
  if (!scale) return Fail(scale.error());
  return step.GetAsPut(client, dial).and_then([&](const Bytes& values) -> Result<Dating> {
    const std::optional<Interval> interval = clock->Read(values, *scale);
    if (!interval) return missing(dial);
    const dataset::Period period =
        scale->calendar.PeriodOf(interval->middle(), catalog.recipe.span.value());
    return Dating{*interval, period.start, interval->end >= period.end};
  });
}

}  // namespace

Result<Dating> DatingOf(SourceStep& step, const Client& client, Catalog& catalog) {
  return ReadDating(step, client, catalog).map_error([&](Error error) {
    if (error.code != Code::kConflict) return error;
    error.message = fmt::format(
        "{} belongs to no {}: {}. Give the period as a number of steps, or pass over such steps by "
        "--arrays",
        core::NameOf(step.live().stream, step.live().step), NameOf(catalog.recipe.span.value()),
        error.message);
    return error;
  });
}

// Bounds may overlap by their rounding.
Status CheckFollows(const Catalog& catalog, const LoggedStep& before, const LoggedStep& now) {
  if (now.dating.interval.middle() >= before.dating.interval.end) return {};
  return Fail(Code::kConflict,
              "{} does not fit this archive: its time{} not after step {}. If the model has gone "
              "back, `sluice rewind` the stream to the first step that it repeats, and restart it "
              "there. Otherwise go on in another folder",
              core::NameOf(catalog.recipe.stream, now.step),
              catalog.time_bounds.empty() ? " is" : "'s bounds are", before.step);
}

double WeightOf(const Dating& dating) {
  constexpr int kInstantsInMillisecond = 30;  // As a power of two, which rounds nothing.
  const auto length = static_cast<double>(dating.interval.end - dating.interval.start);
  return std::max(std::ldexp(length, kInstantsInMillisecond), 1.0);
}

void TakeUnitsOfFolder(const Catalog& catalog, const Series& series, const Declaration& step,
                       ArraySpec& array) {
  const ArraySpec& first = series.declared;
  if (series.coordinate || TextAttribute(array, "units") == TextAttribute(first, "units")) return;
  const Result<TimeScale> from = TimeScaleOf(array, step.arrays);
  const Result<TimeScale> to = TimeScaleOf(first, catalog.Declared());
  if (!from || !to || from->calendar != to->calendar) return;
  array.units = first.units;
  std::erase_if(array.attributes, [](const Attribute& each) { return each.name == "units"; });
  if (const Attribute* const units = FindAttribute(first.attributes, "units"))
    array.attributes.push_back(*units);
}

std::vector<std::optional<TimeScale>> ScalesOf(const Catalog& catalog) {
  const std::vector<ArraySpec> all = catalog.Declared();
  return Each(all, [&](const ArraySpec& array) -> std::optional<TimeScale> {
    const bool may_be_bounds = !array.shape.empty() && array.shape.back() == 2;
    if (!may_be_bounds && !dataset::IsTime(array)) return std::nullopt;
    const Result<TimeScale> scale = TimeScaleOf(array, all);
    return scale ? std::optional(*scale) : std::nullopt;
  });
}

// Bounds in a step that lacks their owner say nothing of their units.
Status ConvertTimes(const SourceStep& step, std::size_t array, const Series& series,
                    const TimeScale& scale, ByteSpan times) {
  const std::vector<ArraySpec>& all = step.manifest().declaration.arrays;
  const Result<TimeScale> from = TimeScaleOf(all[array], all);
  if (!from || *from == scale) return {};
  const Storage storage = series.storage();
  std::vector<Bytes> marks =
      Each(OwnMarks(series.declared), [&](const Bytes& mark) { return storage.Stored(mark); });
  marks.push_back(storage.fill());
  return Rescale(all[array], *from, scale, storage.dtype(), marks, times)
      .map_error([&](Error error) {
        error.message =
            fmt::format("{} does not fit this archive: {}. Go on in another folder",
                        core::NameOf(step.live().stream, step.live().step), error.message);
        return error;
      });
}

}  // namespace sluice::archive
