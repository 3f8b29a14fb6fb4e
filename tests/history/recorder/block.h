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
  void AddHashes(CellHashes& hashes) const;
  [[nodiscard]] std::uint64_t PayloadBytes() const;

  template <class SourceOrTarget>
  SourceOrTarget As() {
    return {.array = array_->spec.name,
            .box = box_,
            .dtype = array_->spec.dtype,
            .data = memory_.data(),
            .strides = {static_cast<std::int64_t>(pitch_), static_cast<std::int64_t>(width_)}};
  }

 private:
  [[nodiscard]] std::string HashOf(const Box& cell) const;

  const ArrayPlan* array_;
  Rectangle cells_;
  Box box_;
  std::size_t width_;  // bytes in an element
  std::size_t pitch_;  // bytes between rows
  std::vector<std::byte> memory_;
};

template <class SourceOrTarget>
std::vector<SourceOrTarget> PiecesOf(std::vector<Block>& blocks) {
  std::vector<SourceOrTarget> pieces;
  for (Block& block : blocks) pieces.push_back(block.As<SourceOrTarget>());
  return pieces;
}

CellHashes HashesOf(const std::vector<Block>& blocks);

}  // namespace sluice::history
