#pragma once

#include <array>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "plan.h"

namespace sluice::history {

// By cell name. A cell that holds only the fill value has the hash "fill".
using CellHashes = std::map<std::string, std::string>;

// How a block's elements lie in memory. The default is packed, in C order.
struct Layout {
  std::size_t halo = 0;     // unused elements after each line
  std::size_t spacing = 0;  // unused bytes after each element
  bool transposed = false;
  std::array<bool, 2> reversed{};  // by axis
  std::uint64_t order = 0;         // Seeds the order along an array's listed axis.
};

// Mostly rows with a halo. One in three is drawn from all layouts.
Layout AnyLayout(Dice& dice);

// A rank's memory for a rectangle of cells. Its noise and its hashes do not depend on its layout.
class Block {
 public:
  Block(const ArrayPlan& array, Rectangle cells, const Layout& layout = {});

  void FillWithNoise(std::uint64_t seed);
  void Clear();
  [[nodiscard]] bool IsClear() const;
  [[nodiscard]] bool GapsAreClear() const;
  [[nodiscard]] bool RowsAreRuns() const {
    return strides_[1] == static_cast<std::int64_t>(width_) && places_[1].empty();
  }
  void AddHashes(CellHashes& hashes) const;
  [[nodiscard]] std::uint64_t PayloadBytes() const;

  // As one box, or with each row cut into about `per_row` boxes.
  template <class SourceOrTarget>
  void AddPieces(std::uint64_t per_row, std::vector<SourceOrTarget>& pieces) {
    const auto add = [&](const Box& box, std::size_t offset) {
      pieces.push_back({.array = array_->spec.name,
                        .box = box,
                        .dtype = array_->spec.dtype,
                        .data = &memory_[offset],
                        .strides = {strides_[0], strides_[1]},
                        .list = list_,
                        .axis = list_ ? array_->listed_axis : 0});
    };
    if (per_row == 0) return add(piece_, origin_);
    for (const Box& box : Shreds(per_row)) add(box, OffsetOf(box.start[0], box.start[1]));
  }

 private:
  void PlaceListedAxis(Dice dice);
  [[nodiscard]] std::vector<Box> Shreds(std::uint64_t per_row) const;
  [[nodiscard]] std::size_t OffsetOf(std::uint64_t row, std::uint64_t column) const;
  // Row `row` of `box`, packed, in this block's memory or else in `scratch`.
  std::span<const std::byte> RowOf(const Box& box, std::uint64_t row,
                                   std::vector<std::byte>& scratch) const;
  [[nodiscard]] std::string HashOf(const Box& cell) const;

  const ArrayPlan* array_;
  Rectangle cells_;
  Box box_;    // in the grid
  Box piece_;  // as the client is told
  IndexList list_;
  std::array<std::vector<std::int64_t>, 2> places_;  // in memory, if they are not in order
  std::size_t width_;                                // bytes in an element
  std::array<std::int64_t, 2> strides_{};
  std::int64_t origin_ = 0;  // where the first element is
  std::vector<std::byte> memory_;
};

std::vector<Source> SourcesOf(std::vector<Block>& blocks, const StreamPlan& stream);
std::vector<Target> TargetsOf(std::vector<Block>& blocks, const StreamPlan& stream);

// One block of each array: all of it, or some rectangle. The boxes and the layouts have dice of
// their own, so that a get can be repeated into other memory.
std::vector<Block> BlocksToGet(const StepPlan& plan, bool whole, Dice& boxes, Dice& layouts);

std::uint64_t PayloadOf(const std::vector<Block>& blocks);
// Whether any is transposed, has spaced elements, or runs backwards along its rows.
bool AreStrided(const std::vector<Block>& blocks);
CellHashes HashesOf(const std::vector<Block>& blocks);

// A rank's memory for the shared array, if the stream has one. It counts as one more cell.
struct SharedValue {
  const StreamPlan& stream;
  std::uint64_t value = 0;

  template <class SourceOrTarget>
  std::vector<SourceOrTarget> With(std::vector<SourceOrTarget> pieces) {
    if (!stream.kept) return pieces;
    pieces.push_back(
        {.array = kSharedArray, .box = {{0}, {1}}, .dtype = DType::kUint64, .data = &value});
    return pieces;
  }
  [[nodiscard]] CellHashes With(CellHashes hashes) const {
    if (stream.kept) hashes[kSharedArray] = std::to_string(value);
    return hashes;
  }
};

}  // namespace sluice::history
