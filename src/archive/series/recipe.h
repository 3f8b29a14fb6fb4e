// What an archive takes of its stream. It stays the same for the life of the folder.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "dataset/calendar.h"

namespace sluice::archive {

// The numbers are part of the format.
enum class Statistic : std::uint8_t { kValue, kMean, kMin, kMax, kSum };

// Its values are floats, whatever the array's are.
[[nodiscard]] inline bool IsAddedUp(Statistic statistic) {
  return statistic == Statistic::kMean || statistic == Statistic::kSum;
}

// As in the command's options: "mean".
[[nodiscard]] std::string_view NameOf(Statistic statistic);

struct Recipe {
  std::string stream;
  std::set<std::string> arrays{};  // Empty: all.
  std::uint64_t every = 1;
  std::vector<Statistic> statistics{Statistic::kValue};  // That alone, or any of the others.
  std::uint64_t period = 1;                              // The steps that make one row.
  std::optional<Step> period_start{};                    // None: the stream's first step.
  bool takes_coordinates = true;                         // Of `arrays`. See roles.h.
  std::optional<dataset::Span>
      span{};                  // In place of `period`: such a part of the calendar makes one row.
  bool skips_missing = false;  // A statistic is of the values that are there.

  [[nodiscard]] bool Reduces() const { return statistics.front() != Statistic::kValue; }
  // A step is taken for such an array, and not for its coordinates.
  [[nodiscard]] bool Takes(const ArraySpec& array) const;
  [[nodiscard]] bool Takes(Step step) const { return step % every == 0; }
  // As it is typed.
  [[nodiscard]] std::string Describe() const;

  bool operator==(const Recipe&) const = default;
};

[[nodiscard]] DType TypeOfMean(DType dtype);

}  // namespace sluice::archive
