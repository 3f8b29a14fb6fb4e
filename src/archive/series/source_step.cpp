#include "archive/series/source_step.h"

#include <algorithm>

#include "archive/large_integers.h"
#include "archive/survey.h"
#include "base/text.h"
#include "client/archive_calls.h"
#include "dataset/valid_range.h"
#include "geometry/box.h"
#include "protocol/declaration.h"

namespace sluice::archive {

Status SourceStep::Survey(std::deque<SourceStep>& steps, const Client& client, Crew& crew) {
  return crew.RunOffline(steps.size(), [&](std::size_t number, ByteSpan) {
    SourceStep& source = steps[number];
    return source.OpenFor(client).and_then(
        [&](const OpenStep& step) { return source.Describe(step); });
  });
}

Status SourceStep::Describe(const OpenStep& step) {
  manifest_ = {.fingerprint = live_.fingerprint, .declaration = step.declaration()};
  fixed_sum_ = client::ArchiveCalls::FixedSumOf(step);
  std::ranges::for_each(manifest_.declaration.arrays, dataset::SpellOutSign);
  return SurveyArrays(step, patience_, manifest_).map([&] {
    if (manifest_.has_lists) for_all_ = step;
    for (std::size_t array = 0; array < manifest_.declaration.arrays.size(); ++array) {
      const ArraySpec& spec = manifest_.declaration.arrays[array];
      if (manifest_.FilledBytes(array) == 0 && manifest_.HasHoles(array) && !spec.fixed) continue;
      places_.emplace(spec.name, array);
    }
  });
}

std::optional<std::size_t> SourceStep::Find(std::string_view array) const {
  const auto place = places_.find(array);
  return place != places_.end() ? std::optional(place->second) : std::nullopt;
}

Result<OpenStep> SourceStep::OpenFor(const Client& client) {
  if (for_all_) return *for_all_;
  std::unique_lock lock(mutex_);
  if (const auto known = opened_.find(&client); known != opened_.end()) return known->second;
  lock.unlock();
  Result<OpenStep> step = Observe(client, live_, patience_);
  lock.lock();
  if (step) opened_.emplace(&client, *step);
  return step;
}

Status SourceStep::Get(const Client& client, const Batch& batch, ByteSpan buffer,
                       bool masks_invalid) {
  if (batch.empty()) return {};
  return OpenFor(client)
      .and_then([&](const OpenStep& step) {
        return GetChunks(step, manifest_, batch, buffer, patience_);
      })
      .and_then([&](std::set<std::size_t> clashes) -> Status {
        std::erase_if(clashes, [&](std::size_t array) {
          const Bytes& mark = std::ranges::find(batch, array, &Chunk::array)->storage->fill();
          return masks_invalid &&
                 dataset::ValidRange::Excludes(manifest_.declaration.arrays[array], mark);
        });
        if (clashes.empty()) return {};
        return Fail(Code::kConflict,
                    "array {} of {} holds the number that marks its holes in this archive: go on "
                    "in another folder",
                    Quoted(manifest_.declaration.arrays[*clashes.begin()].name),
                    core::NameOf(live_.stream, live_.step));
      });
}

Result<Bytes> SourceStep::GetAsPut(const Client& client, const ArraySpec& array) {
  Bytes values(core::ArrayBytes(array));
  const std::array whole{
      Target{array.name, geometry::Whole(array.shape), array.dtype, values.data()}};
  return OpenFor(client)
      .and_then([&](const OpenStep& step) { return step.Get(whole, patience_); })
      .map([&] { return std::move(values); });
}

Result<Statistics> SourceStep::GetStatistics(const Client& client, const std::string& array) {
  const std::array whole{Region{.array = array, .skips_marks = false}};
  return OpenFor(client)
      .and_then([&](const OpenStep& step) { return step.GetStatistics(whole, patience_); })
      .map([](const std::vector<Statistics>& found) { return found.front(); });
}

Result<bool> SourceStep::HasLargeIntegers(const Client& client, std::size_t array) {
  return OpenFor(client).and_then([&](const OpenStep& step) {
    return archive::HasLargeIntegers(step, manifest_, array, patience_);
  });
}

Result<bool> SourceStep::NoteTimes(const Client& client, Catalog& catalog) {
  std::vector<Series>& series = catalog.series;
  const auto times_of = [&](const std::string& array) -> Times* {
    const auto found =
        std::ranges::find_if(series, [&](const Series& one) { return one.declared.name == array; });
    return found != series.end() && Find(array) ? &found->times : nullptr;
  };
  const auto is_kept = [&](const std::string& array) { return times_of(array) != nullptr; };
  return OpenFor(client)
      .and_then([&](const OpenStep& step) { return ExamineTimes(step, is_kept, patience_); })
      .map([&](const std::map<std::string, Times>& examined) {
        bool changed = false;
        for (const auto& [array, found] : examined) {
          Times& times = *times_of(array);
          const Times before = times;
          times.misses_some = times.misses_some || found.misses_some;
          if (!found.plain_units.empty() && times.plain_units.empty()) {
            // The step's times will be converted to the folder's units.
            const std::vector<ArraySpec> all = catalog.Declared();
            const std::string units =
                TimeUnitsOf(*std::ranges::find(all, array, &ArraySpec::name), all);
            times.plain_units = units.empty() ? found.plain_units : PlainUnits(units);
          }
          changed = changed || times != before;
        }
        return changed;
      });
}

}  // namespace sluice::archive
