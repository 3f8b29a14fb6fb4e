// Reads slabs of a dataset's variables.
#pragma once

#include "layer/rows_ahead.h"

namespace sluice::netcdf {

// CDO reads a field level by level, and ncdump line by line. So within a row it reads ahead of a
// program that goes on where it left off. A point's series reads only that point.
class Reading {
 public:
  explicit Reading(dataset::Dataset dataset) : dataset_(std::move(dataset)) {}

  [[nodiscard]] const dataset::Dataset& dataset() const { return dataset_; }
  // `to` is packed, and of the variable's type.
  [[nodiscard]] Status Get(const ArraySpec& variable, Slab slab, std::byte* to);

 private:
  void ReadAhead(const ArraySpec& variable, Slab slab);

  dataset::Dataset dataset_;
  RowsAhead rows_;
  // These count the elements of `variable_`, in C order.
  const ArraySpec* variable_ = nullptr;
  std::uint64_t run_start_ = 0;  // Of the reads that have followed each other.
  std::uint64_t run_end_ = 0;
  std::uint64_t held_start_ = 0;
  std::uint64_t held_end_ = 0;
  Bytes held_;
  Trust trust_;  // In those.
};

}  // namespace sluice::netcdf
