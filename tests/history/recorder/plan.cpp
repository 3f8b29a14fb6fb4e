#include "plan.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <cmath>
#include <numeric>

namespace sluice::history {
namespace {

constexpr std::array kTypes{DType::kUint8, DType::kInt16, DType::kFloat32, DType::kFloat64};
// So that the usual streams' largest steps still fit three of the smallest nodes.
constexpr std::uint64_t kLargeArraysInAStep = 7;

ArrayPlan::Edges UnevenEdges(Dice& dice, std::uint64_t about) {
  ArrayPlan::Edges edges{};
  for (std::size_t i = 1; i < edges.size(); ++i) {
    edges[i] = edges[i - 1] + dice.Between(1, 1 + 2 * about / kCellsPerAxis);
  }
  return edges;
}

std::vector<Span> CutAxis(Dice& dice) {
  std::vector<Span> spans;
  for (std::size_t first = 0; first < kCellsPerAxis; first = spans.back().last) {
    spans.push_back({first, std::min(kCellsPerAxis, first + dice.Between(1, 3))});
  }
  return spans;
}

// A changed tile moves to another rank, becomes a hole or stops being one.
std::vector<Tile> PlanTiles(const StreamPlan& stream, Step step, std::uint64_t array) {
  Dice usual{stream.seed, DecompositionOf(stream, step), array};
  Dice today{stream.seed, step, array, 0};
  const bool changes = today.OneIn(6);
  // A get that meets a hole has to be planned afresh, so steady streams mostly have none.
  const bool has_land = stream.steady_steps == 1 || usual.OneIn(4);
  std::vector<Tile> tiles;
  for (const Span& rows : CutAxis(usual)) {
    for (const Span& columns : CutAxis(usual)) {
      const bool changed = changes && today.OneIn(5);
      Dice dice{usual.Bits(), changed ? today.Bits() : 0};
      if (dice.OneIn(4) && (has_land || changed)) continue;
      const auto owner = static_cast<Rank>(dice.Bits() % stream.participants);
      tiles.push_back({{rows, columns}, owner, dice.Bits()});
    }
  }
  return tiles;
}

ArrayPlan PlanArray(Dice& dice, const StreamPlan& stream, char name) {
  const DType dtype = kTypes[dice.Bits() % kTypes.size()];
  const bool large = name == 'a' || dice.OneIn(2);
  const std::uint64_t bytes = stream.array_bytes >> (large ? 0 : dice.Between(1, 12));
  const auto side = static_cast<std::uint64_t>(std::sqrt(bytes / SizeOf(dtype)));
  ArrayPlan array;
  array.row_edges = UnevenEdges(dice, side);
  array.column_edges = UnevenEdges(dice, side);
  array.spec = {.name = {name},
                .dtype = dtype,
                .shape = {array.row_edges.back(), array.column_edges.back()},
                .fill = std::vector(SizeOf(dtype), static_cast<std::byte>(name))};
  if (stream.listed) {
    array.listed_axis = dice.Bits() % 2;
    array.scatter = dice.Permutation(array.spec.shape[array.listed_axis]);
  }
  return array;
}

}  // namespace

Dice::Dice(std::initializer_list<std::uint64_t> seeds)
    : engine_(XXH3_64bits(seeds.begin(), seeds.size() * sizeof(std::uint64_t))) {}

std::vector<std::int64_t> Dice::Permutation(std::uint64_t count) {
  const std::uint64_t run = OneIn(2) ? 1 : Between(2, 40);
  const std::uint64_t seed = Bits();
  std::vector<std::int64_t> order(count);
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](std::uint64_t index) {
    index /= run;
    return XXH3_64bits_withSeed(&index, sizeof index, seed);
  });
  return order;
}

Box ArrayPlan::BoxOf(const Rectangle& cells) const {
  const std::uint64_t top = row_edges[cells.rows.first];
  const std::uint64_t left = column_edges[cells.columns.first];
  return {.start = {top, left},
          .count = {row_edges[cells.rows.last] - top, column_edges[cells.columns.last] - left}};
}

std::string ArrayPlan::CellName(std::size_t row, std::size_t column) const {
  return fmt::format("{}{}{}", spec.name, row, column);
}

std::uint64_t DecompositionOf(const StreamPlan& stream, Step step) {
  return step / std::max<std::uint64_t>(1, stream.steady_steps / 3);
}

StepPlan PlanStep(const StreamPlan& stream, Step step) {
  Dice dice{stream.seed, step / stream.steady_steps};
  StepPlan plan;
  plan.declaration = {.arrays = {},
                      .participants = stream.participants,
                      .consumers = stream.groups,
                      .fill_timeout = stream.fill_timeout,
                      .queue_limit = stream.queue_limit,
                      .keep_newest = stream.kept};
  plan.declaration.attributes = {
      Attribute::Of("lot", Dice{stream.seed, step / stream.steady_steps, 1}.Bits())};
  const std::uint64_t arrays = dice.Between(1, stream.most_arrays);
  std::uint64_t bytes = 0;
  for (std::uint64_t i = 0; i < arrays; ++i) {
    ArrayPlan array = PlanArray(dice, stream, static_cast<char>('a' + i));
    bytes += array.spec.shape[0] * array.spec.shape[1] * SizeOf(array.spec.dtype);
    if (i > 0 && bytes > kLargeArraysInAStep * stream.array_bytes) break;
    plan.arrays.push_back(std::move(array));
    plan.arrays.back().tiles = PlanTiles(stream, step, i);
    plan.declaration.arrays.push_back(plan.arrays.back().spec);
  }
  if (stream.kept) {
    plan.declaration.arrays.push_back(
        {.name = kSharedArray, .dtype = DType::kUint64, .shape = {1}, .shared = true});
  }
  return plan;
}

}  // namespace sluice::history
