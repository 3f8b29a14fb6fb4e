#pragma once

#include <map>
#include <string>
#include <vector>

#include "plan.h"

namespace sluice::history {

// By cell name. A cell that holds only the fill value has the hash "fill".
using CellHashes = std::map<std::string, std::string>;

// A rank's memory for a rectangle of cells, with `halo` unused elements after each row.
class Block {
 public:
  Block(const ArrayPlan& array, Rectangle cells, std::size_t halo);

  void FillWithNoise(std::uint64_t seed);
  void Clear();
  [[nodiscard]] bool IsClear() const;
  [[nodiscard]] bool HaloIsClear() const;
  void AddHashes(CellHashes& hashes) const;
  [[nodiscard]] std::uint64_t PayloadBytes() const;

  // As one box, or with each row cut into about `per_row` boxes.
  template <class SourceOrTarget>
  void AddPieces(std::uint64_t per_row, std::vector<SourceOrTarget>& pieces) {
    for (const Box& box : per_row == 0 ? std::vector{box_} : Shreds(per_row)) {
      pieces.push_back(
          {.array = array_->spec.name,
           .box = box,
           .dtype = array_->spec.dtype,
           .data = &memory_[OffsetOf(box)],
           .strides = {static_cast<std::int64_t>(pitch_), static_cast<std::int64_t>(width_)}});
    }
  }

 private:
  [[nodiscard]] std::vector<Box> Shreds(std::uint64_t per_row) const;
  [[nodiscard]] std::size_t OffsetOf(const Box& box) const;
  [[nodiscard]] std::string HashOf(const Box& cell) const;

  const ArrayPlan* array_;
  Rectangle cells_;
  Box box_;
  std::size_t width_;  // bytes in an element
  std::size_t pitch_;  // bytes between rows
  std::vector<std::byte> memory_;
};

std::vector<Source> SourcesOf(std::vector<Block>& blocks, const StreamPlan& stream);
std::vector<Target> TargetsOf(std::vector<Block>& blocks, const StreamPlan& stream);

// One block of each array: all of it, or some rectangle.
std::vector<Block> BlocksToGet(const StepPlan& plan, bool whole, Dice& dice);

std::uint64_t PayloadOf(const std::vector<Block>& blocks);
CellHashes HashesOf(const std::vector<Block>& blocks);

}  // namespace sluice::history
