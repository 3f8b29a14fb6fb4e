#include "harness/decomposition.h"

#include <cmath>
#include <numeric>

#include "packing/unaligned.h"

namespace sluice::bench {
namespace {

// The standard distributions differ between libraries, and all machines of a run must agree.
class Dice {
 public:
  explicit Dice(std::uint64_t seed) : state_(Scramble(seed)) {}
  std::uint64_t Below(std::uint64_t bound) { return Scramble(state_++) % bound; }

 private:
  std::uint64_t state_;
};

// Where each of `parts` shares of `extent` ends.
Extents ShareEnds(std::uint64_t extent, std::uint64_t parts, double skew) {
  std::vector<double> sums(parts);
  for (std::uint64_t i = 0; i < parts; ++i) sums[i] = std::pow(static_cast<double>(i + 1), -skew);
  std::partial_sum(sums.begin(), sums.end(), sums.begin());
  Extents ends;
  for (const double sum : sums) {
    ends.push_back(std::llround(sum / sums.back() * static_cast<double>(extent)));
  }
  return ends;
}

// A block's coordinates along the last `axes` axes; nothing unless it is at 0 on the others.
std::optional<Extents> Coordinates(std::uint64_t block, const Extents& grid, std::size_t axes) {
  Extents coordinates(axes);
  for (std::size_t axis = axes; axis-- > 0;) {
    const std::uint64_t parts = Along(grid, axis, axes, 1);
    coordinates[axis] = block % parts;
    block /= parts;
  }
  if (block != 0) return std::nullopt;
  return coordinates;
}

// Calls visit(box, picks) for each way to pick one run along every axis.
template <class Run, class Visit>
void ForEachBox(const std::vector<std::span<const Run>>& choices, const Visit& visit) {
  std::uint64_t combinations = 1;
  for (const auto& runs : choices) combinations *= runs.size();
  const std::size_t axes = choices.size();
  std::vector<Run> picks(axes);
  for (std::uint64_t combination = 0; combination < combinations; ++combination) {
    Box box{.start = Extents(axes), .count = Extents(axes)};
    std::uint64_t rest = combination;
    for (std::size_t axis = axes; axis-- > 0; rest /= choices[axis].size()) {
      picks[axis] = choices[axis][rest % choices[axis].size()];
      box.start[axis] = picks[axis].start;
      box.count[axis] = picks[axis].count;
    }
    visit(std::move(box), picks);
  }
}

}  // namespace

Decomposition::Decomposition(const Workload& workload)
    : workload_(workload), masked_(Product(workload.producers.grid)) {
  // Selection sampling: exactly Ranks() blocks are kept, and any set of them is as likely.
  Dice dice(workload.seed);
  const std::uint32_t ranks = workload.producers.Ranks();
  for (std::uint32_t block = 0; block < masked_.size(); ++block) {
    masked_[block] = dice.Below(masked_.size() - block) >= ranks - blocks_.size();
    if (!masked_[block]) blocks_.push_back(block);
  }
  for (const Array& array : workload.arrays) {
    for (std::size_t axis = 0; axis < array.shape.size(); ++axis) {
      const std::pair key(array.shape[axis], PartsAlong(array, axis));
      if (!cuts_.contains(key)) cuts_.emplace(key, MakeCut(key.first, key.second));
    }
    written_bytes_.push_back(WrittenElements(array) * SizeOf(array.dtype));
  }
}

Decomposition::Cut Decomposition::MakeCut(std::uint64_t extent, std::uint64_t parts) const {
  const Extents ends = ShareEnds(extent, parts, workload_.producers.skew);
  const std::uint64_t scatter = parts > 1 ? workload_.producers.scatter : 0;
  Dice dice(workload_.seed + extent);
  Cut cut{
      .runs = {}, .by_coordinate = std::vector<std::vector<Run>>(parts), .widths = Extents(parts)};
  for (std::uint64_t start = 0; start < extent; start += cut.runs.back().count) {
    // A scattered run goes to whoever would own a random index, so shares keep their proportions.
    const std::uint64_t index = scatter > 0 ? dice.Below(extent) : start;
    const std::uint64_t coordinate = std::ranges::upper_bound(ends, index) - ends.begin();
    const std::uint64_t end =
        scatter > 0 ? std::min(extent, start + 1 + dice.Below(2 * scatter - 1)) : ends[coordinate];
    cut.runs.push_back({.start = start, .count = end - start, .coordinate = coordinate});
    cut.by_coordinate[coordinate].push_back(cut.runs.back());
    cut.widths[coordinate] += end - start;
  }
  return cut;
}

std::uint64_t Decomposition::PartsAlong(const Array& array, std::size_t axis) const {
  return Along(workload_.producers.grid, axis, array.shape.size(), 1);
}

const Decomposition::Cut& Decomposition::CutOf(const Array& array, std::size_t axis) const {
  return cuts_.at({array.shape[axis], PartsAlong(array, axis)});
}

std::uint64_t Decomposition::WrittenElements(const Array& array) const {
  if (blocks_.size() == masked_.size()) return Product(array.shape);
  std::uint64_t elements = 0;
  for (const std::uint32_t block : blocks_) {
    const auto coordinates = Coordinates(block, workload_.producers.grid, array.shape.size());
    if (!coordinates) continue;
    std::uint64_t in_block = 1;
    for (std::size_t axis = 0; axis < array.shape.size(); ++axis) {
      in_block *= CutOf(array, axis).widths[(*coordinates)[axis]];
    }
    elements += in_block;
  }
  return elements;
}

std::vector<Box> Decomposition::Written(Rank producer, std::size_t array) const {
  const Array& spec = workload_.arrays[array];
  const auto coordinates =
      Coordinates(blocks_[producer], workload_.producers.grid, spec.shape.size());
  if (!coordinates) return {};
  std::vector<std::span<const Run>> choices;
  for (std::size_t axis = 0; axis < spec.shape.size(); ++axis) {
    choices.emplace_back(CutOf(spec, axis).by_coordinate[(*coordinates)[axis]]);
  }
  std::vector<Box> boxes;
  ForEachBox(choices, [&](Box box, const auto& /*picks*/) { boxes.push_back(std::move(box)); });
  return boxes;
}

std::vector<std::int64_t> Decomposition::Points(const Array& array, const Extents& coordinates,
                                                std::size_t first, std::size_t end) const {
  std::vector<std::int64_t> points{0};
  for (std::size_t axis = first; axis < end; ++axis) {
    for (const std::uint64_t outer : std::exchange(points, {})) {
      for (const Run& run : CutOf(array, axis).by_coordinate[coordinates[axis]]) {
        for (std::uint64_t index = run.start; index < run.start + run.count; ++index) {
          points.push_back(static_cast<std::int64_t>(outer * array.shape[axis] + index));
        }
      }
    }
  }
  return points;
}

Result<std::vector<View>> Decomposition::Views(Rank producer, std::size_t array,
                                               Lists& lists) const {
  const Array& spec = workload_.arrays[array];
  const Producers& producers = workload_.producers;
  std::size_t first = 0;  // The list is for the axes that are cut, and any between them.
  std::size_t end = spec.shape.size();
  while (first < end && PartsAlong(spec, first) == 1) ++first;
  while (first < end && PartsAlong(spec, end - 1) == 1) --end;
  const auto coordinates = Coordinates(blocks_[producer], producers.grid, spec.shape.size());
  std::vector<View> views;
  if (producers.scatter == 0 || producers.boxes || first == end || !coordinates) {
    for (Box& box : Written(producer, array)) views.push_back({.box = std::move(box)});
    return views;
  }

  Extents key;
  for (std::size_t axis = first; axis < end; ++axis) {
    key.insert(key.end(), {spec.shape[axis], PartsAlong(spec, axis)});
  }
  std::shared_ptr<const Cells>& cells = lists[key];
  if (!cells) {
    std::vector<std::int64_t> indices = Points(spec, *coordinates, first, end);
    Dice dice(Scramble(workload_.seed) + producer);
    for (std::size_t left = indices.size(); left > 1; --left) {
      std::swap(indices[left - 1], indices[dice.Below(left)]);
    }
    const auto axes = static_cast<std::uint32_t>(end - first);
    Result<IndexList> list = IndexList::Of(indices, axes);
    if (!list) return Fail(list.error());
    cells = std::make_shared<Cells>(Cells{std::move(indices), axes, *std::move(list)});
  }
  Extents count = spec.shape;
  count[first] = cells->indices.size();
  count.erase(count.begin() + static_cast<std::ptrdiff_t>(first) + 1,
              count.begin() + static_cast<std::ptrdiff_t>(end));
  if (Product(count) == 0) return views;
  views.push_back({.box = {Extents(count.size()), count},
                   .cells = cells,
                   .axis = static_cast<std::uint32_t>(first)});
  return views;
}

std::optional<Box> Decomposition::Read(const Group& group, Rank rank, std::size_t array) const {
  const Extents& shape = workload_.arrays[array].shape;
  const std::size_t axes = shape.size();
  const auto coordinates = Coordinates(group.whole ? 0 : rank, group.grid, axes);
  if (!coordinates) return std::nullopt;
  Box box;
  for (std::size_t axis = 0; axis < axes; ++axis) {
    const std::uint64_t extent = Along(group.region.count, axis, axes, shape[axis]);
    const std::uint64_t parts = group.whole ? 1 : Along(group.grid, axis, axes, 1);
    const auto edge = [&](std::uint64_t part) {
      return extent / parts * part + extent % parts * part / parts;
    };
    const std::uint64_t part = (*coordinates)[axis];
    box.start.push_back(Along(group.region.start, axis, axes, 0) + edge(part));
    box.count.push_back(edge(part + 1) - edge(part));
  }
  if (Product(box.count) == 0) return std::nullopt;
  return box;
}

std::vector<Patch> Decomposition::Patches(std::size_t array, const Box& box) const {
  if (blocks_.size() == masked_.size()) return {{.box = box, .hole = false}};
  const Array& spec = workload_.arrays[array];
  std::vector<std::vector<Run>> clipped(spec.shape.size());
  for (std::size_t axis = 0; axis < clipped.size(); ++axis) {
    for (const Run& run : CutOf(spec, axis).runs) {
      const std::uint64_t start = std::max(run.start, box.start[axis]);
      const std::uint64_t end = std::min(run.start + run.count, box.start[axis] + box.count[axis]);
      if (start < end) clipped[axis].push_back({start, end - start, run.coordinate});
    }
  }
  std::vector<Patch> patches;
  ForEachBox<Run>({clipped.begin(), clipped.end()}, [&](Box part, const std::vector<Run>& picks) {
    std::uint64_t block = 0;
    for (std::size_t axis = 0; axis < picks.size(); ++axis) {
      block = block * PartsAlong(spec, axis) + picks[axis].coordinate;
    }
    patches.push_back({.box = std::move(part), .hole = masked_[block]});
  });
  return patches;
}

std::uint64_t Decomposition::WrittenBytes(Step step) const {
  std::uint64_t bytes = 0;
  for (std::size_t array = 0; array < written_bytes_.size(); ++array) {
    if (workload_.arrays[array].WrittenAt(step)) bytes += written_bytes_[array];
  }
  return bytes;
}

Declaration Decomposition::Declare(Step step) const {
  const bool has_holes = blocks_.size() < masked_.size();
  Declaration declaration;
  declaration.participants = workload_.producers.Ranks();
  declaration.fill_timeout = workload_.fill_timeout;
  declaration.queue_limit = workload_.queue_limit;
  if (has_holes) declaration.expected_bytes = WrittenBytes(step);
  for (const Group& group : workload_.groups) {
    declaration.consumers.push_back({.name = group.name, .ranks = group.Ranks()});
  }
  for (std::size_t index = 0; index < workload_.arrays.size(); ++index) {
    const Array& array = workload_.arrays[index];
    if (!array.WrittenAt(step)) continue;
    Bytes fill(has_holes ? SizeOf(array.dtype) : 0);
    if (has_holes) {
      Generate({.data = fill.data(), .element_bytes = fill.size()}, {},
               Pattern::OfHoles(workload_.seed, index).For(array));
      if (array.as_float32)
        fill = FillValue(static_cast<float>(packing::Load<double>(fill.data())));
    }
    declaration.arrays.push_back({.name = array.name,
                                  .dtype = array.stored(),
                                  .shape = array.shape,
                                  .fill = std::move(fill),
                                  .convertible = array.as_float32,
                                  .keep_bits = array.keep_bits});
  }
  return declaration;
}

}  // namespace sluice::bench
