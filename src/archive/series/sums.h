// The running sums, minima and maxima of one tile over one period.
//
// An element that is missing in any step is missing in the result, so all the others are of the
// same number of steps.
#pragma once

#include "archive/series/catalog.h"

namespace sluice::archive {

class Sums {
 public:
  struct Saved {
    std::uint64_t steps = 0;
    std::vector<Bytes> frames{};  // One for each statistic, unless there are no steps. See Restore.
  };

  explicit Sums(const Series& series);

  // `tile` is as the series' Storage has it, and `array` as its step declares it.
  void Add(ByteView tile, const ArraySpec& array);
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
  std::uint64_t steps_ = 0;
};

}  // namespace sluice::archive
