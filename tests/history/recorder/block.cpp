#include "block.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <cstring>
#include <span>

namespace sluice::history {
namespace {

bool AllZero(std::span<const std::byte> bytes) {
  return std::ranges::all_of(bytes, [](std::byte byte) { return byte == std::byte{}; });
}

Span AnySpan(Dice& dice) {
  const std::size_t first = dice.Between(0, kCellsPerAxis - 1);
  return {first, dice.Between(first + 1, kCellsPerAxis)};
}

}  // namespace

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

void Block::Clear() { std::ranges::fill(memory_, std::byte{}); }

bool Block::IsClear() const { return AllZero(memory_); }

bool Block::HaloIsClear() const {
  for (std::size_t row = 0; row < box_.count[0]; ++row) {
    const auto line = std::span(memory_).subspan(row * pitch_, pitch_);
    if (!AllZero(line.subspan(box_.count[1] * width_))) return false;
  }
  return true;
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

std::vector<Box> Block::Shreds(std::uint64_t per_row) const {
  const std::uint64_t length = (box_.count[1] + per_row - 1) / per_row;
  std::vector<Box> shreds;
  for (std::uint64_t row = 0; row < box_.count[0]; ++row) {
    for (std::uint64_t column = 0; column < box_.count[1]; column += length) {
      shreds.push_back({.start = {box_.start[0] + row, box_.start[1] + column},
                        .count = {1, std::min(length, box_.count[1] - column)}});
    }
  }
  return shreds;
}

std::size_t Block::OffsetOf(const Box& box) const {
  return (box.start[0] - box_.start[0]) * pitch_ + (box.start[1] - box_.start[1]) * width_;
}

std::string Block::HashOf(const Box& cell) const {
  const std::size_t origin = OffsetOf(cell);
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

std::vector<Source> SourcesOf(std::vector<Block>& blocks, const StreamPlan& stream) {
  std::vector<Source> pieces;
  for (Block& block : blocks) block.AddPieces(stream.fine ? 1 : 0, pieces);
  return pieces;
}

std::vector<Target> TargetsOf(std::vector<Block>& blocks, const StreamPlan& stream) {
  std::vector<Target> pieces;
  for (Block& block : blocks) block.AddPieces(stream.fine ? 11 : 0, pieces);
  return pieces;
}

std::vector<Block> BlocksToGet(const StepPlan& plan, bool whole, Dice& dice) {
  std::vector<Block> blocks;
  for (const ArrayPlan& array : plan.arrays) {
    const Rectangle cells = whole ? Rectangle{} : Rectangle{AnySpan(dice), AnySpan(dice)};
    blocks.emplace_back(array, cells, dice.Between(0, 2));
  }
  return blocks;
}

std::uint64_t PayloadOf(const std::vector<Block>& blocks) {
  std::uint64_t bytes = 0;
  for (const Block& block : blocks) bytes += block.PayloadBytes();
  return bytes;
}

CellHashes HashesOf(const std::vector<Block>& blocks) {
  CellHashes hashes;
  for (const Block& block : blocks) block.AddHashes(hashes);
  return hashes;
}

}  // namespace sluice::history
