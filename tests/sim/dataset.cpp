#include "sim/dataset.h"

#include <numeric>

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

// A share of the same size as the box, from an order of rows or points that all ranks agree on.
TileList ListFor(const StreamPlan& stream, const StepName& step, const ArraySpec& array,
                 const Box& box) {
  const std::uint64_t per_row = stream.lists == Lists::kPoints ? array.shape[1] : 1;
  std::vector<std::int64_t> order(RowsPut(stream, array) * per_row);
  std::iota(order.begin(), order.end(), 0);
  Rng rng(HashOf(step.step / stream.steps_per_cut, step.epoch));
  for (std::size_t left = order.size(); left > 1; --left) {
    std::swap(order[left - 1], order[rng.Below(left)]);
  }
  const auto own = std::span(order).subspan(box.start[0] * per_row, box.count[0] * per_row);
  return {{own.begin(), own.end()}};
}

}  // namespace

Tile::Tile(const StreamPlan& stream, const StepName& step, std::size_t array, Box box,
           bool column_major, std::optional<TileList> list)
    : array_(&stream.declaration.arrays[array]),
      salt_(ChecksumOf(Encode(std::pair(step, array)))),
      packs_(stream.packs),
      rows_put_(RowsPut(stream, *array_)),
      box_(std::move(box)),
      list_(std::move(list)),
      row_stride_(column_major ? 1 : columns()),
      column_stride_(column_major ? box_.count[0] : 1),
      memory_(box_.count[0] * columns()) {}

void Tile::Fill() { memory_ = Expected(); }

bool Tile::IsRight() const { return memory_ == Expected(); }

std::uint64_t Tile::IndexAt(std::size_t axis, std::uint64_t place) const {
  return list_ && list_->axis == axis ? list_->indices[place] : box_.start[axis] + place;
}

std::uint32_t Tile::ValueAt(std::uint64_t point) const {
  const auto noise = static_cast<std::uint32_t>(Rng(salt_ + point).Next());
  if (!packs_) return noise;
  const std::uint64_t quiet_bits = (salt_ + point / 2500) % 4 * 9;
  return static_cast<std::uint32_t>(salt_ + 64 * point) + (noise >> quiet_bits);
}

std::vector<std::uint32_t> Tile::Expected() const {
  std::vector<std::uint32_t> values(memory_.size());
  const std::uint64_t width = array_->shape[1];
  for (std::uint64_t i = 0; i < box_.count[0]; ++i) {
    for (std::uint64_t j = 0; j < columns(); ++j) {
      const std::uint64_t point =
          box_.count.size() == 1 ? IndexAt(0, i) : IndexAt(0, i) * width + IndexAt(1, j);
      values[i * row_stride_ + j * column_stride_] =
          point < rows_put_ * width ? ValueAt(point) : kFill;
    }
  }
  return values;
}

std::vector<Tile> TilesToPut(const StreamPlan& stream, const StepName& step, Rank rank,
                             std::uint32_t put, Rng& rng) {
  std::vector<Tile> tiles;
  for (std::size_t array = 0; array < stream.declaration.arrays.size(); ++array) {
    const ArraySpec& spec = stream.declaration.arrays[array];
    Box box = BoxToPut(stream, spec, rank, put);
    std::optional<TileList> list;
    if (stream.lists != Lists::kNone && array != 1) {  // The second array stays in boxes.
      list = ListFor(stream, step, spec, box);
      box.start[0] = 0;
      if (stream.lists == Lists::kPoints) box = {{0}, {list->indices.size()}};
    }
    tiles.emplace_back(stream, step, array, std::move(box), rng.Percent(20), std::move(list))
        .Fill();
  }
  return tiles;
}

std::vector<Tile> TilesToGet(const StreamPlan& stream, const StepName& step, Rng& rng) {
  std::vector<Tile> tiles;
  const bool whole = stream.reads_alike && rng.Percent(85);
  for (std::size_t array = 0; array < stream.declaration.arrays.size(); ++array) {
    Box box{{0, 0}, stream.declaration.arrays[array].shape};
    for (std::size_t axis = 0; axis < 2; ++axis) {
      if (whole || rng.Percent(60)) continue;
      box.start[axis] = rng.Below(box.count[axis]);
      box.count[axis] = rng.Percent(30) ? 1 : rng.Between(0, box.count[axis] - box.start[axis]);
    }
    std::optional<TileList> list;
    if (stream.lists != Lists::kNone && rng.Percent(30)) {
      auto& [indices, axis] = list.emplace();
      axis = rng.Below(2);
      indices.resize(box.count[axis]);
      for (auto& index : indices) index = rng.Below(stream.declaration.arrays[array].shape[axis]);
      box.start[axis] = 0;
    }
    tiles.emplace_back(stream, step, array, std::move(box), rng.Percent(20), std::move(list));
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
