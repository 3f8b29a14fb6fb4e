#include "block.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <cstring>
#include <span>

namespace sluice::history {

Block::Block(const ArrayPlan& array, Rectangle cells, std::size_t halo)
    : array_(&array),
      cells_(cells),
      box_(array.BoxOf(cells)),
      width_(SizeOf(array.spec.dtype)),
      pitch_((box_.count[1] + halo) * width_),
      memory_(box_.count[0] * pitch_) {}

void Block::FillWithNoise(std::uint64_t seed) {
  std::mt19937_64 engine(seed);
  for (std::size_t at = 0; at < memory_.size(); at += sizeof seed) {
    const std::uint64_t word = engine();
    std::memcpy(&memory_[at], &word, std::min(sizeof word, memory_.size() - at));
  }
}

void Block::AddHashes(CellHashes& hashes) const {
  for (std::size_t row = cells_.rows.first; row < cells_.rows.last; ++row) {
    for (std::size_t column = cells_.columns.first; column < cells_.columns.last; ++column) {
      hashes[array_->CellName(row, column)] =
          HashOf(array_->BoxOf({{row, row + 1}, {column, column + 1}}));
    }
  }
}

std::uint64_t Block::PayloadBytes() const { return box_.count[0] * box_.count[1] * width_; }

std::string Block::HashOf(const Box& cell) const {
  const std::size_t origin =
      (cell.start[0] - box_.start[0]) * pitch_ + (cell.start[1] - box_.start[1]) * width_;
  const auto is_fill = [fill = array_->spec.fill[0]](std::byte byte) { return byte == fill; };
  std::uint64_t hash = 0;
  bool only_fill = true;
  for (std::size_t row = 0; row < cell.count[0]; ++row) {
    const auto bytes = std::span(memory_).subspan(origin + row * pitch_, cell.count[1] * width_);
    hash = XXH3_64bits_withSeed(bytes.data(), bytes.size(), hash);
    only_fill = only_fill && std::ranges::all_of(bytes, is_fill);
  }
  return only_fill ? "fill" : fmt::format("{:08x}", static_cast<std::uint32_t>(hash));
}

CellHashes HashesOf(const std::vector<Block>& blocks) {
  CellHashes hashes;
  for (const Block& block : blocks) block.AddHashes(hashes);
  return hashes;
}

}  // namespace sluice::history
