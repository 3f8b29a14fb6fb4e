// The numbers that ranks put, which any reader can work out for itself.
#pragma once

#include <vector>

#include "sim/history.h"

namespace sluice::sim {

inline constexpr std::uint32_t kFill = 0xF111F111;

// A box of one array of one step, in memory of its own.
class Tile {
 public:
  Tile(const StreamPlan& stream, const StepName& step, std::size_t array, Box box,
       bool column_major);

  void Fill();
  [[nodiscard]] bool IsRight() const;

  [[nodiscard]] Source AsSource() const { return As<const void*>(memory_.data()); }
  [[nodiscard]] Target AsTarget() { return As<void*>(memory_.data()); }

 private:
  template <class Pointer>
  [[nodiscard]] Piece<Pointer> As(Pointer data) const {
    constexpr std::int64_t kElement = sizeof(std::uint32_t);
    return {array_->name,
            box_,
            DType::kUint32,
            data,
            {kElement * row_stride_, kElement * column_stride_}};
  }
  [[nodiscard]] std::vector<std::uint32_t> Expected() const;

  const ArraySpec* array_;
  std::uint64_t salt_;
  std::uint64_t rows_put_;
  Box box_;
  std::int64_t row_stride_;
  std::int64_t column_stride_;
  std::vector<std::uint32_t> memory_;
};

// What a rank sends in its put number `put` of a step: some rows of each array, perhaps none.
[[nodiscard]] std::vector<Tile> TilesToPut(const StreamPlan& stream, const StepName& step,
                                           Rank rank, std::uint32_t put, Rng& rng);
// Whole arrays, blocks and thin columns, not yet filled.
[[nodiscard]] std::vector<Tile> TilesToGet(const StreamPlan& stream, const StepName& step,
                                           Rng& rng);

// Of a rank's first `puts` puts of any step.
[[nodiscard]] std::uint64_t BytesPut(const StreamPlan& stream, Rank rank, std::uint32_t puts);

}  // namespace sluice::sim
