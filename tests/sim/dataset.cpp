#include "sim/dataset.h"

#include "base/codec.h"

namespace sluice::sim {
namespace {

std::uint64_t RowsPut(const StreamPlan& stream, const ArraySpec& array) {
  return array.shape[0] - (stream.holes ? 1 : 0);
}

Box BoxToPut(const StreamPlan& stream, const ArraySpec& array, Rank rank, std::uint32_t put) {
  const std::uint64_t slices = stream.declaration.participants * stream.puts_per_rank;
  const std::uint64_t slice = rank * stream.puts_per_rank + put;
  const std::uint64_t first = RowsPut(stream, array) * slice / slices;
  const std::uint64_t end = RowsPut(stream, array) * (slice + 1) / slices;
  return {{first, 0}, {end - first, array.shape[1]}};
}

}  // namespace

Tile::Tile(const StreamPlan& stream, const StepName& step, std::size_t array, Box box,
           bool column_major)
    : array_(&stream.declaration.arrays[array]),
      salt_(ChecksumOf(Encode(std::pair(step, array)))),
      rows_put_(RowsPut(stream, *array_)),
      box_(std::move(box)),
      row_stride_(column_major ? 1 : box_.count[1]),
      column_stride_(column_major ? box_.count[0] : 1),
      memory_(box_.count[0] * box_.count[1]) {}

void Tile::Fill() { memory_ = Expected(); }

bool Tile::IsRight() const { return memory_ == Expected(); }

std::vector<std::uint32_t> Tile::Expected() const {
  std::vector<std::uint32_t> values(memory_.size());
  for (std::uint64_t i = 0; i < box_.count[0]; ++i) {
    const std::uint64_t row = box_.start[0] + i;
    const std::uint64_t first = salt_ + row * array_->shape[1] + box_.start[1];
    for (std::uint64_t j = 0; j < box_.count[1]; ++j) {
      values[i * row_stride_ + j * column_stride_] =
          row < rows_put_ ? static_cast<std::uint32_t>(Rng(first + j).Next()) : kFill;
    }
  }
  return values;
}

std::vector<Tile> TilesToPut(const StreamPlan& stream, const StepName& step, Rank rank,
                             std::uint32_t put, Rng& rng) {
  std::vector<Tile> tiles;
  for (std::size_t array = 0; array < stream.declaration.arrays.size(); ++array) {
    Box box = BoxToPut(stream, stream.declaration.arrays[array], rank, put);
    tiles.emplace_back(stream, step, array, std::move(box), rng.Percent(20)).Fill();
  }
  return tiles;
}

std::vector<Tile> TilesToGet(const StreamPlan& stream, const StepName& step, Rng& rng) {
  std::vector<Tile> tiles;
  for (std::size_t array = 0; array < stream.declaration.arrays.size(); ++array) {
    Box box{{0, 0}, stream.declaration.arrays[array].shape};
    for (std::size_t axis = 0; axis < 2; ++axis) {
      if (rng.Percent(60)) continue;
      box.start[axis] = rng.Below(box.count[axis]);
      box.count[axis] = rng.Percent(30) ? 1 : rng.Between(0, box.count[axis] - box.start[axis]);
    }
    tiles.emplace_back(stream, step, array, std::move(box), rng.Percent(20));
  }
  return tiles;
}

std::uint64_t BytesPut(const StreamPlan& stream, Rank rank, std::uint32_t puts) {
  std::uint64_t elements = 0;
  for (std::uint32_t put = 0; put < puts; ++put) {
    for (const ArraySpec& array : stream.declaration.arrays) {
      elements += BoxToPut(stream, array, rank, put).count[0] * array.shape[1];
    }
  }
  return elements * sizeof(std::uint32_t);
}

}  // namespace sluice::sim
