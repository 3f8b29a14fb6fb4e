// The code that protects a stripe: parity row r is the sum of 2^(r * c) times data column c, in
// GF(256). So the first row is plain XOR, and with one data column every row is a copy of it.
#pragma once

#include <cstdint>
#include <span>

#include <boost/container/static_vector.hpp>

#include "base/striping.h"

namespace sluice::transfer {

using Weight = std::uint8_t;
using Weights = boost::container::static_vector<Weight, kMaxDataFragments>;

// How much of data column `source` is in `column`, data or parity, of a stripe with `data` columns.
[[nodiscard]] Weight WeightIn(std::uint32_t column, std::uint32_t source, std::uint32_t data);

// The weights that sum `sources` to `target`: as many distinct columns as the stripe has data.
[[nodiscard]] Weights WeightsToRebuild(std::uint32_t target,
                                       std::span<const std::uint32_t> sources);

// Builds a weighted sum in `out`, a term at a time, so that only one term need be in cache.
class WeightedSum {
 public:
  explicit WeightedSum(ByteSpan out = {}) : out_(out) {}

  // A short term is padded with zeros, and a long one is cut. `out` is undefined before the first.
  void Add(Weight weight, ByteView term);

 private:
  ByteSpan out_;
  bool empty_ = true;
};

}  // namespace sluice::transfer
