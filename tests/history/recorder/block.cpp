#include "block.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <cstring>
#include <functional>

namespace sluice::history {
namespace {

std::size_t CountNonzero(std::span<const std::byte> bytes) {
  return bytes.size() - static_cast<std::size_t>(std::ranges::count(bytes, std::byte{}));
}

Span AnySpan(Dice& dice) {
  const std::size_t first = dice.Between(0, kCellsPerAxis - 1);
  return {first, dice.Between(first + 1, kCellsPerAxis)};
}

}  // namespace

Layout AnyLayout(Dice& dice) {
  Layout layout{.halo = dice.Between(0, 2)};
  if (dice.OneIn(3)) {
    // An odd spacing misaligns the elements, as in a field of packed records.
    layout.spacing = dice.OneIn(2) ? 0 : dice.Between(1, 8);
    layout.transposed = dice.OneIn(2);
    layout.reversed = {dice.OneIn(3), dice.OneIn(3)};
  }
  layout.order = dice.Bits();
  return layout;
}

Block::Block(const ArrayPlan& array, Rectangle cells, const Layout& layout)
    : array_(&array),
      cells_(cells),
      box_(array.BoxOf(cells)),
      piece_(box_),
      width_(SizeOf(array.spec.dtype)) {
  if (!array.scatter.empty()) PlaceListedAxis(Dice{layout.order});
  const std::size_t inner = layout.transposed ? 0 : 1;
  const std::size_t outer = 1 - inner;
  const std::size_t element = width_ + layout.spacing;
  const std::size_t line = (piece_.count[inner] + layout.halo) * element;
  memory_.resize(piece_.count[outer] * line);
  strides_[inner] = static_cast<std::int64_t>(element);
  strides_[outer] = static_cast<std::int64_t>(line);
  for (const std::size_t axis : {inner, outer}) {
    if (!layout.reversed[axis]) continue;
    origin_ += static_cast<std::int64_t>(piece_.count[axis] - 1) * strides_[axis];
    strides_[axis] = -strides_[axis];
  }
}

// In any order, among entries that are skipped. A whole axis may instead go as a plain box.
void Block::PlaceListedAxis(Dice dice) {
  const std::uint32_t axis = array_->listed_axis;
  const std::uint64_t count = box_.count[axis];
  if (count == array_->scatter.size() && dice.OneIn(2)) {
    places_[axis] = array_->scatter;
    return;
  }
  piece_.start[axis] = 0;
  piece_.count[axis] = count + dice.Between(0, 3);
  places_[axis] = dice.Permutation(piece_.count[axis]);
  std::vector<std::int64_t> indices(piece_.count[axis], IndexList::kSkip);
  for (std::uint64_t i = 0; i < count; ++i) {
    indices[places_[axis][i]] = array_->scatter[box_.start[axis] + i];
  }
  list_ = IndexList::Of(indices).value();
}

void Block::FillWithNoise(std::uint64_t seed) {
  std::mt19937_64 engine(seed);
  std::vector<std::uint64_t> words(box_.count[1] * width_ / sizeof seed + 1);
  const std::span<const std::byte> noise = std::as_bytes(std::span(words));
  const std::uint64_t run = RowsAreRuns() ? box_.count[1] : 1;
  // A third of the blocks pack: every other band of rows has noise only in its elements' low
  // halves.
  const bool packs = seed % 3 == 0;
  const std::uint64_t low_halves =
      UINT64_MAX / ((std::uint64_t{1} << 4 * std::min(width_, sizeof seed)) + 1);
  for (std::uint64_t row = 0; row < box_.count[0]; ++row) {
    const bool quiet = packs && row * 3 / box_.count[0] != 1;
    std::ranges::generate(words, [&] { return engine() & (quiet ? low_halves : UINT64_MAX); });
    for (std::uint64_t column = 0; column < box_.count[1]; column += run) {
      std::memcpy(&memory_[OffsetOf(box_.start[0] + row, box_.start[1] + column)],
                  &noise[column * width_], run * width_);
    }
  }
}

void Block::Clear() { std::ranges::fill(memory_, std::byte{}); }

bool Block::IsClear() const { return CountNonzero(memory_) == 0; }

bool Block::GapsAreClear() const {
  std::vector<std::byte> scratch;
  std::size_t in_elements = 0;
  for (std::uint64_t row = 0; row < box_.count[0]; ++row) {
    in_elements += CountNonzero(RowOf(box_, row, scratch));
  }
  return CountNonzero(memory_) == in_elements;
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

std::size_t Block::OffsetOf(std::uint64_t row, std::uint64_t column) const {
  const auto along = [&](std::size_t axis, std::uint64_t index) {
    index -= box_.start[axis];
    const auto& places = places_[axis];
    return (places.empty() ? static_cast<std::int64_t>(index) : places[index]) * strides_[axis];
  };
  return static_cast<std::size_t>(origin_ + along(0, row) + along(1, column));
}

std::span<const std::byte> Block::RowOf(const Box& box, std::uint64_t row,
                                        std::vector<std::byte>& scratch) const {
  const std::byte* first = &memory_[OffsetOf(box.start[0] + row, box.start[1])];
  const std::uint64_t columns = box.count[1];
  if (RowsAreRuns()) return {first, columns * width_};
  scratch.resize(columns * width_);
  for (std::uint64_t column = 0; column < columns; ++column) {
    std::memcpy(&scratch[column * width_],
                &memory_[OffsetOf(box.start[0] + row, box.start[1] + column)], width_);
  }
  return scratch;
}

std::string Block::HashOf(const Box& cell) const {
  std::vector<std::byte> scratch;
  const auto is_fill = [fill = array_->spec.fill[0]](std::byte byte) { return byte == fill; };
  std::uint64_t hash = 0;
  bool only_fill = true;
  for (std::size_t row = 0; row < cell.count[0]; ++row) {
    const auto bytes = RowOf(cell, row, scratch);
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

std::vector<Block> BlocksToGet(const StepPlan& plan, bool whole, Dice& boxes, Dice& layouts) {
  std::vector<Block> blocks;
  for (const ArrayPlan& array : plan.arrays) {
    const Rectangle cells = whole ? Rectangle{} : Rectangle{AnySpan(boxes), AnySpan(boxes)};
    blocks.emplace_back(array, cells, AnyLayout(layouts));
  }
  return blocks;
}

std::uint64_t PayloadOf(const std::vector<Block>& blocks) {
  std::uint64_t bytes = 0;
  for (const Block& block : blocks) bytes += block.PayloadBytes();
  return bytes;
}

bool AreStrided(const std::vector<Block>& blocks) {
  return !std::ranges::all_of(blocks, &Block::RowsAreRuns);
}

CellHashes HashesOf(const std::vector<Block>& blocks) {
  CellHashes hashes;
  for (const Block& block : blocks) block.AddHashes(hashes);
  return hashes;
}

}  // namespace sluice::history
