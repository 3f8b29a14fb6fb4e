#include "plan.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <cmath>

namespace sluice::history {
namespace {

constexpr std::array kTypes{DType::kUint8, DType::kInt16, DType::kFloat32, DType::kFloat64};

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

ArrayPlan PlanArray(Dice& dice, const StreamPlan& stream, char name) {
  const DType dtype = kTypes[dice.Bits() % kTypes.size()];
  const std::uint64_t bytes = stream.array_bytes >> (dice.OneIn(2) ? 0 : dice.Between(1, 12));
  const auto side = static_cast<std::uint64_t>(std::sqrt(bytes / SizeOf(dtype)));
  ArrayPlan array;
  array.row_edges = UnevenEdges(dice, side);
  array.column_edges = UnevenEdges(dice, side);
  array.spec = {.name = {name},
                .dtype = dtype,
                .shape = {array.row_edges.back(), array.column_edges.back()},
                .fill = std::vector(SizeOf(dtype), static_cast<std::byte>(name))};
  for (const Span& rows : CutAxis(dice)) {
    for (const Span& columns : CutAxis(dice)) {
      if (dice.OneIn(4)) continue;
      array.tiles.push_back(
          {{rows, columns}, static_cast<Rank>(dice.Bits() % stream.participants)});
    }
  }
  return array;
}

}  // namespace

Dice::Dice(std::initializer_list<std::uint64_t> seeds)
    : engine_(XXH3_64bits(seeds.begin(), seeds.size() * sizeof(std::uint64_t))) {}

Box ArrayPlan::BoxOf(const Rectangle& cells) const {
  const std::uint64_t top = row_edges[cells.rows.first];
  const std::uint64_t left = column_edges[cells.columns.first];
  return {.start = {top, left},
          .count = {row_edges[cells.rows.last] - top, column_edges[cells.columns.last] - left}};
}

std::string ArrayPlan::CellName(std::size_t row, std::size_t column) const {
  return fmt::format("{}{}{}", spec.name, row, column);
}

StepPlan PlanStep(const StreamPlan& stream, Step step) {
  Dice dice{stream.seed, step};
  StepPlan plan;
  plan.declaration = {.arrays = {},
                      .participants = stream.participants,
                      .consumers = stream.groups,
                      .fill_timeout = stream.fill_timeout,
                      .queue_limit = stream.queue_limit};
  const auto last = static_cast<char>(dice.Between('a', 'e'));
  for (char name = 'a'; name <= last; ++name) {
    plan.arrays.push_back(PlanArray(dice, stream, name));
    plan.declaration.arrays.push_back(plan.arrays.back().spec);
  }
  return plan;
}

}  // namespace sluice::history
