// An archive at one moment, and which of its rows belong in which file.
#pragma once

#include <map>

#include "archive/time/clock.h"
#include "dataset/archived_rows.h"
#include "dataset/dataset.h"

namespace sluice::convert {

using Rows = std::vector<std::uint64_t>;  // Places in the archive, in order.

// What the name of a file gains that has the rows without a time. CDO would take them for the date
// that the units count from.
inline constexpr const char* kUndated = "undated";

class Source {
 public:
  // The archive must have rows.
  [[nodiscard]] static Result<Source> Of(std::shared_ptr<const dataset::ArchivedRows> archive);

  [[nodiscard]] const std::shared_ptr<const dataset::ArchivedRows>& archive() const {
    return archive_;
  }
  [[nodiscard]] const dataset::Dataset& whole() const { return whole_; }
  // Without the record axis.
  [[nodiscard]] const std::vector<ArraySpec>& arrays() const { return arrays_; }
  // It points into arrays().
  [[nodiscard]] std::optional<archive::Clock> clock() const;

  // By what the file's name gains.
  [[nodiscard]] Result<std::map<std::string, Rows>> Split(std::optional<dataset::Span> per) const;

 private:
  Source(std::shared_ptr<const dataset::ArchivedRows> archive, dataset::Dataset whole);

  std::shared_ptr<const dataset::ArchivedRows> archive_;
  dataset::Dataset whole_;
  std::vector<ArraySpec> arrays_;
};

// The same `box` of each of the rows. `array` has no record axis. The dataset begins with the
// archive's row `begin`.
[[nodiscard]] Status ReadRows(const dataset::Dataset& dataset, std::uint64_t begin,
                              const ArraySpec& array, std::span<const std::uint64_t> rows,
                              const Box& box, std::byte* into);

}  // namespace sluice::convert
