// The element that stands in an array's chunks where nothing was put. It is also Zarr's fill value,
// and xarray masks whatever equals that, so it must not be one that is data.
#pragma once

#include <bitset>
#include <vector>

#include "archive/records.h"

namespace sluice::archive {

class Background {
 public:
  Background(const Manifest& manifest, std::size_t array);

  // Integers have no NaN, so one is looked for that the array lacks. `Avoid` must then see every
  // element that was put.
  [[nodiscard]] bool DependsOnValues() const { return searches_; }
  void Avoid(ByteView elements);

  // Empty if the array has no holes, or leaves no value over.
  [[nodiscard]] Bytes Element() const;

 private:
  static constexpr std::size_t kCandidates = 1U << 16U;

  DType dtype_;
  Bytes fixed_;
  bool searches_ = false;
  std::bitset<kCandidates> taken_;  // By distance from the highest candidate.
};

}  // namespace sluice::archive
