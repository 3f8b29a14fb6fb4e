// Every few elements of one array of a step, and that array's statistics.
#pragma once

#include <algorithm>
#include <cmath>
#include <numeric>
#include <vector>

#include "geometry/box.h"
#include "sim/dataset.h"
#include "sluice/statistics.h"

namespace sluice::sim {

class ThinRead {
 public:
  ThinRead(const StreamPlan& stream, const StepName& step)
      : number_(step.step % stream.declaration.arrays.size()),
        array_(stream.declaration.arrays[number_]),
        every_{1 + step.step % 3, 2 + step.step % 5},
        count_{DivideUp(array_.shape[0], every_[0]), DivideUp(array_.shape[1], every_[1])},
        got_(count_[0] * count_[1]) {
    Tile whole(stream, step, number_, geometry::Whole(array_.shape), /*column_major=*/false);
    whole.Fill();
    const auto* const first = static_cast<const std::uint32_t*>(whole.AsSource().data);
    all_.assign(first, first + geometry::Elements(array_.shape));
  }

  [[nodiscard]] Target AsTarget() {
    return {.array = array_.name,
            .box = {{0, 0}, count_},
            .dtype = array_.dtype,
            .data = got_.data(),
            .every = every_};
  }
  [[nodiscard]] Region region() const { return {array_.name}; }

  [[nodiscard]] bool IsRight(const Statistics& found) const {
    for (std::size_t at = 0; at < got_.size(); ++at) {
      const std::size_t row = at / count_[1] * every_[0];
      if (got_[at] != all_[row * array_.shape[1] + at % count_[1] * every_[1]]) return false;
    }
    std::vector<std::uint32_t> put = all_;
    if (!array_.fill.empty()) std::erase(put, kFill);
    if (found.count != put.size() || put.empty()) return found.count == put.size();
    const double mean =
        std::accumulate(put.begin(), put.end(), 0.0) / static_cast<double>(put.size());
    return found.integer_minimum == std::ranges::min(put) &&
           found.integer_maximum == std::ranges::max(put) && std::abs(found.mean - mean) < 1e-5;
  }

 private:
  std::size_t number_;
  const ArraySpec& array_;
  std::vector<std::uint64_t> every_;
  Dims count_;
  std::vector<std::uint32_t> got_;
  std::vector<std::uint32_t> all_;
};

}  // namespace sluice::sim
