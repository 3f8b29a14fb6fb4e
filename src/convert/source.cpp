#include "convert/source.h"

#include <numeric>

#include "archive/large_integers.h"
#include "archive/storage.h"
#include "base/text.h"
#include "geometry/box.h"
#include "protocol/declaration.h"

namespace sluice::convert {

Source::Source(std::shared_ptr<const dataset::ArchivedRows> archive, dataset::Dataset whole)
    : archive_(std::move(archive)),
      whole_(std::move(whole)),
      arrays_(dataset::WithoutRecordAxis(whole_.variables())) {}

Result<Source> Source::Of(std::shared_ptr<const dataset::ArchivedRows> archive) {
  return dataset::Dataset::Of(archive, 0, archive->rows.size() - 1)
      .map([&](dataset::Dataset whole) { return Source(std::move(archive), std::move(whole)); });
}

std::optional<archive::Clock> Source::clock() const {
  return archive::Clock::Among(arrays_, dataset::ToldAxisOf(whole_.attributes()).value_or(""));
}

Status ReadRows(const dataset::Dataset& dataset, std::uint64_t begin, const ArraySpec& array,
                std::span<const std::uint64_t> rows, const Box& box, std::byte* into) {
  // Integers beyond 2^53 have no fill value, though a row may lack them.
  const Attribute* const hidden = FindAttribute(array.attributes, archive::kHiddenMarkAttribute);
  const std::size_t row_bytes = geometry::Elements(box.count) * SizeOf(array.dtype);
  Status status;
  for (std::size_t first = 0, end = 1; status && first < rows.size(); first = end++) {
    while (hidden == nullptr && end < rows.size() && rows[end] == rows[end - 1] + 1) ++end;
    const auto after = [](std::uint64_t front, const Dims& rest) {
      std::vector all{front};
      all.insert(all.end(), rest.begin(), rest.end());
      return all;
    };
    std::byte* const values = into + first * row_bytes;
    status = dataset.Read({array.name,
                           {after(rows[first] - begin, box.start), after(end - first, box.count)},
                           array.dtype,
                           values});
    if (status || hidden == nullptr || status.error().code != Code::kHole) continue;
    archive::FillWith(ByteView(hidden->numbers).first(SizeOf(array.dtype)), {values, row_bytes});
    status = {};
  }
  return status;
}

Result<std::map<std::string, Rows>> Source::Split(std::optional<dataset::Span> per) const {
  Rows all(whole_.rows());
  std::iota(all.begin(), all.end(), 0);
  const std::optional<archive::Clock> found = clock();
  if (!found && !per) return std::map<std::string, Rows>{{"", std::move(all)}};
  if (!found) {
    return Fail(Code::kConflict,
                "{} has no time with units such as 'hours since 2000-01-01', so leave out --per",
                Quoted(archive_->folder.native()));
  }
  const auto read = [&](const ArraySpec& array) {
    Bytes values(all.size() * core::ArrayBytes(array));
    return ReadRows(whole_, 0, array, all, geometry::Whole(array.shape), values.data()).map([&] {
      return std::move(values);
    });
  };
  const auto row_of = [](const Bytes& values, const ArraySpec& array, std::uint64_t row) {
    return ByteView(values).subspan(row * core::ArrayBytes(array), core::ArrayBytes(array));
  };
  const Result<Bytes> times = read(*found->time);
  const Result<Bytes> dials = per && found->bounds != nullptr ? read(*found->bounds) : times;
  if (!times || !dials) return Fail(times ? dials.error() : times.error());
  const Result<dataset::TimeScale> time_scale = archive::TimeScaleOf(*found->time, arrays_);
  const Result<dataset::TimeScale> scale = archive::TimeScaleOf(found->dial(), arrays_);
  if (per && (!scale || !time_scale)) return Fail(scale ? time_scale.error() : scale.error());
  std::map<std::string, Rows> files;
  for (const std::uint64_t row : all) {
    const ByteView time = row_of(*times, *found->time, row);
    std::string name = archive::NumberIn(*found->time, time) ? "" : kUndated;
    if (per && name.empty()) {
      auto interval = found->Read(row_of(*dials, found->dial(), row), *scale);
      if (!interval) interval = archive::Clock{found->time}.Read(time, *time_scale);
      name = interval ? scale->calendar.PeriodOf(interval->middle(), *per).name : kUndated;
    }
    files[name].push_back(row);
  }
  return files;
}

}  // namespace sluice::convert
