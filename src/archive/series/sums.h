// The running sums, minima and maxima of one tile over one period.
//
// An element that is missing in any step is missing in the result, so all the others are of the
// same steps. If the recipe skips what is missing, each element has a weight of its own.
#pragma once

#include <optional>

#include "archive/series/catalog.h"
#include "dataset/date_digits.h"

namespace sluice::archive {

class Sums {
 public:
  struct Saved {
    std::uint64_t steps = 0;
    std::vector<Bytes> frames{};  // One for each statistic, unless there are no steps. See Restore.
  };

  Sums(const Series& series, const Recipe& recipe);

  // `tile` is as the series' Storage has it, and `array` as its step declares it. The weight
  // is for means by the calendar.
  void Add(ByteView tile, const ArraySpec& array, double weight);
  void Clear() {
    steps_ = 0;
    has_old_spans_ = false;
  }
  // The row of the statistic of that number, which may lie in `scratch`. Empty if it has no steps.
  [[nodiscard]] ByteView Row(std::size_t statistic, ByteSpan scratch) const;

  [[nodiscard]] Saved Save() const;
  // False if those are not sums of this series.
  [[nodiscard]] bool Restore(const Saved& saved);

 private:
  [[nodiscard]] Bytes OnesAndZeros(ByteView tile) const;
  template <class T>
  void AddWhole(std::span<const T> values, double weight);
  template <class T>
  void AddPresent(std::span<const T> values, double weight);
  [[nodiscard]] std::vector<double> Counted(std::vector<double> values) const;
  void CountOldDigits();
  [[nodiscard]] DType TypeOfTotal(std::size_t statistic) const;

  std::optional<dataset::DateDigits> digits_;  // Its mean is then that of the dates.
  bool is_bool_ = false;
  bool spans_;
  bool once_spanned_;
  bool has_old_spans_ = false;  // In place of sums, since release 0.5.0 began the period.
  Statistic least_;             // The one that keeps the least stored number.
  std::vector<Statistic> statistics_;
  DType part_type_;    // Of an element, or of half a complex one.
  std::size_t parts_;  // Of an element.
  Bytes fill_;
  std::vector<Bytes> missing_;  // The elements that stand for none, but for NaN.
  std::vector<Bytes> totals_;   // One for each statistic. Sums are float64.
  bool weighs_;
  bool skips_;
  // Of the steps so far: for each part of an element if it skips, and otherwise one for all.
  std::vector<double> weights_;
  // A reader adds `add_offset` to a sum once, but it belongs to each step. This is it, as stored.
  double offset_ = 0;
  std::uint64_t steps_ = 0;
};

}  // namespace sluice::archive
