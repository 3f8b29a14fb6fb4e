// The numbers that ranks put, which any reader can work out for itself.
#pragma once

#include <optional>
#include <vector>

#include "sim/history.h"

namespace sluice::sim {

inline constexpr std::uint32_t kFill = 0xF111F111;

// Along one axis of a tile, or for a tile of one axis that numbers all the array's points.
struct TileList {
  std::vector<std::int64_t> indices;
  std::uint32_t axis = 0;
};

// A box of one array of one step, perhaps against an index list, in memory of its own.
class Tile {
 public:
  Tile(const StreamPlan& stream, const StepName& step, std::size_t array, Box box,
       bool column_major, std::optional<TileList> list = std::nullopt);

  void Fill();
  void Spoil() { memory_.assign(memory_.size(), 0xBAD); }
  [[nodiscard]] bool IsRight() const;

  [[nodiscard]] Source AsSource() const { return As<const void*>(memory_.data()); }
  [[nodiscard]] Target AsTarget() { return As<void*>(memory_.data()); }

 private:
  template <class Pointer>
  [[nodiscard]] Piece<Pointer> As(Pointer data) const {
    constexpr std::int64_t kElement = sizeof(std::uint32_t);
    Piece<Pointer> piece{array_->name, box_, DType::kUint32, data};
    if (box_.count.size() == 2) piece.strides = {kElement * row_stride_, kElement * column_stride_};
    if (list_) {
      piece.list = IndexList::Of(list_->indices, 3 - box_.count.size()).value();
      piece.axis = list_->axis;
    }
    return piece;
  }
  [[nodiscard]] std::uint64_t columns() const { return box_.count.size() == 2 ? box_.count[1] : 1; }
  [[nodiscard]] std::uint64_t IndexAt(std::size_t axis, std::uint64_t place) const;
  [[nodiscard]] std::uint32_t ValueAt(std::uint64_t point) const;
  [[nodiscard]] std::vector<std::uint32_t> Expected() const;

  const ArraySpec* array_;
  std::uint64_t salt_;
  bool packs_;
  std::uint64_t rows_put_;
  Box box_;
  std::optional<TileList> list_;
  std::int64_t row_stride_;
  std::int64_t column_stride_;
  std::vector<std::uint32_t> memory_;
};

// What a rank sends in its put number `put` of a step: some rows or points of each array, perhaps
// none.
[[nodiscard]] std::vector<Tile> TilesToPut(const StreamPlan& stream, const StepName& step,
                                           Rank rank, std::uint32_t put, Rng& rng);
// Whole arrays, blocks, thin columns and sections, not yet filled.
[[nodiscard]] std::vector<Tile> TilesToGet(const StreamPlan& stream, const StepName& step,
                                           Rng& rng);

// Of a rank's first `puts` puts of any step.
[[nodiscard]] std::uint64_t BytesPut(const StreamPlan& stream, Rank rank, std::uint32_t puts);

}  // namespace sluice::sim
