#include "core/records/boxes.h"

#include <algorithm>

#include <boost/container/small_vector.hpp>

#include "geometry/box.h"
#include "protocol/listing.h"

namespace sluice::core {
namespace {

// 0 if the box is empty, or too large for any array.
std::uint64_t ElementsOf(const Box& box) {
  std::uint64_t elements = 1;
  for (std::size_t axis = 0; axis < box.count.size(); ++axis) {
    if (box.start[axis] + box.count[axis] < box.start[axis] ||
        __builtin_mul_overflow(elements, box.count[axis], &elements)) {
      return 0;
    }
  }
  return elements;
}

std::uint64_t ElementsOf(const Cutting& cutting) {
  return cutting.list ? cutting.list->lookups->elements_before.back()
                      : ElementsOf(cutting.part.box);
}

// Nothing unless the runs follow one another in the put, in the order of their arrays.
std::optional<std::uint64_t> BytesOf(const std::vector<Cutting>& cuttings) {
  boost::container::small_vector<std::pair<const ArrayRun*, const Cutting*>, 4> runs;
  for (const Cutting& cutting : cuttings) {
    if (!std::ranges::is_sorted(cutting.part.runs, {}, &ArrayRun::first_array)) return std::nullopt;
    for (const ArrayRun& run : cutting.part.runs) runs.emplace_back(&run, &cutting);
  }
  std::ranges::sort(runs, {}, [](const auto& entry) { return entry.first->first_array; });
  std::uint64_t offset = 0;
  std::uint64_t pieces = 0;
  std::uint64_t next_array = 0;
  for (const auto& [run, cutting] : runs) {
    std::uint64_t bytes = std::uint64_t{run->arrays} * run->element_bytes;
    pieces += std::uint64_t{run->arrays} * cutting->boxes();
    if (run->first_array < next_array || run->offset != offset || pieces > kMaxPieces ||
        __builtin_mul_overflow(bytes, ElementsOf(*cutting), &bytes) || bytes == 0 ||
        __builtin_add_overflow(offset, bytes, &offset)) {
      return std::nullopt;
    }
    next_array = std::uint64_t{run->first_array} + run->arrays;
  }
  return next_array <= kMaxArrays ? std::optional(offset) : std::nullopt;
}

}  // namespace

BoxListPtr BoxList::Open(Bytes packed) {
  auto list = std::make_shared<BoxList>(BoxList{std::move(packed)});
  codec::Reader reader(list->packed);
  const auto axes = reader.Next<std::uint8_t>();
  if (axes > kMaxAxes) return nullptr;
  auto& [starts, elements_before, reach] = list->lookups.value;
  reach = {Dims(axes), Dims(axes)};
  std::uint64_t elements = 0;
  // Boxes with no axes take no bytes. Two of them overlap, and that is all there is to know.
  while (axes == 0 ? starts.size() < 2 : !reader.Finished()) {
    starts.push_back(list->packed.size() - reader.rest().size());
    elements_before.push_back(elements);
    const Box box = ReadBox(reader, axes);
    const std::uint64_t more = ElementsOf(box);
    if (!reader.ok() || more == 0 || __builtin_add_overflow(elements, more, &elements) ||
        starts.size() > kMaxPieces) {
      return nullptr;
    }
    for (std::size_t axis = 0; axis < axes; ++axis) {
      reach.count[axis] = std::max(reach.count[axis], box.start[axis] + box.count[axis]);
    }
  }
  elements_before.push_back(elements);
  starts.shrink_to_fit();
  elements_before.shrink_to_fit();
  return starts.size() >= 2 && reader.Finished() ? list : nullptr;
}

Box BoxList::operator[](std::uint32_t index) const {
  codec::Reader reader(ByteView(packed).subspan(lookups->starts[index]));
  return ReadBox(reader, lookups->reach.count.size());
}

std::optional<std::pair<std::uint32_t, std::uint32_t>> BoxList::FindOverlap() const {
  // Most lists ascend along some axis, and need no index.
  const std::size_t axes = lookups->reach.count.size();
  unsigned ascending = (1U << axes) - 1;
  Box last = (*this)[0];
  for (std::uint32_t index = 1; index < size() && ascending != 0; ++index) {
    Box box = (*this)[index];
    for (std::size_t axis = 0; axis < axes; ++axis) {
      if (box.start[axis] < last.start[axis] + last.count[axis]) ascending &= ~(1U << axis);
    }
    last = std::move(box);
  }
  if (ascending != 0) return std::nullopt;
  if (axes == 0) return {{0, 1}};

  std::vector<geometry::Range> ranges;
  ranges.reserve(size() * axes);
  for (std::uint32_t index = 0; index < size(); ++index) {
    const Box box = (*this)[index];
    for (std::size_t axis = 0; axis < axes; ++axis) {
      ranges.push_back({box.start[axis], box.start[axis] + box.count[axis]});
    }
  }
  return geometry::FindOverlap(axes, ranges);
}

void Cutting::ForEachPatch(std::uint32_t index, std::uint32_t first, std::uint32_t end,
                           const std::function<void(const Patch&)>& visit) const {
  Patch patch{.box = BoxAt(index)};
  for (const ArrayRun& run : part.runs) {
    if (run.end_array() <= first || end <= run.first_array) continue;
    patch.element_bytes = run.element_bytes;
    if (!list) {
      std::tie(patch.first_array, patch.arrays, patch.offset) =
          std::tie(run.first_array, run.arrays, run.offset);
      visit(patch);
      continue;
    }
    const std::vector<std::uint64_t>& before = list->lookups->elements_before;
    for (auto array = std::max(first, run.first_array); array < std::min(end, run.end_array());
         ++array) {
      patch.first_array = array;
      patch.offset = run.offset + ((array - run.first_array) * before.back() + before[index]) *
                                      run.element_bytes;
      visit(patch);
    }
  }
}

std::optional<Boxes> Boxes::Open(Bytes outline, const FindList& find) {
  Boxes boxes{std::move(outline)};
  for (ByteView rest = boxes.outline; !rest.empty();) {
    const auto at = static_cast<std::uint32_t>(boxes.outline.size() - rest.size());
    std::optional<LayoutPart> part = TakePart(rest);
    if (!part || boxes.cuttings.size() > kMaxArrays) return std::nullopt;
    if (part->listing) {
      boxes.listing = std::move(part->listing);
      break;
    }
    BoxListPtr list = part->list ? find(*part->list) : nullptr;
    if (part->list && !list) return std::nullopt;
    boxes.cuttings.push_back({std::move(*part), std::move(list), at});
  }
  const std::optional<std::uint64_t> bytes = BytesOf(boxes.cuttings);
  if (!bytes) return std::nullopt;
  boxes.bytes = *bytes;
  if (boxes.listing &&
      (boxes.listing->offset != *bytes ||
       __builtin_add_overflow(*bytes, boxes.listing->array_bytes(), &boxes.bytes))) {
    return std::nullopt;
  }
  return boxes.bytes > 0 ? std::optional(std::move(boxes)) : std::nullopt;
}

bool Boxes::Suit(const Declaration& declaration) const {
  for (const Cutting& cutting : cuttings) {
    if (cutting.end_array() > declaration.arrays.size()) return false;
    const Box& reach = cutting.list ? cutting.list->lookups->reach : cutting.part.box;
    for (const ArrayRun& run : cutting.part.runs) {
      for (const ArraySpec& array :
           std::span(declaration.arrays).subspan(run.first_array, run.arrays)) {
        if (SizeOf(array.dtype) != run.element_bytes || !geometry::Inside(reach, array.shape)) {
          return false;
        }
      }
    }
  }
  return true;
}

std::uint64_t Boxes::table_bytes() const {
  return listing ? ListingOf(*listing).value().table_bytes : 0;
}

Patch Boxes::FirstPatch() const {
  if (cuttings.empty()) return listing.value();
  Patch first;
  const Cutting& cutting = cuttings.front();
  cutting.ForEachPatch(0, cutting.first_array(), cutting.first_array() + 1,
                       [&](const Patch& patch) { first = patch; });
  return first;
}

Boxes Boxes::Slice(std::uint32_t first, std::uint32_t end) const {
  std::vector<Cutting> kept;
  std::uint64_t skipped = bytes;
  for (const Cutting& cutting : cuttings) {
    Cutting& part = kept.emplace_back(cutting);
    part.part.runs.clear();
    for (const ArrayRun& run : cutting.part.runs) {
      const std::uint32_t from = std::max(first, run.first_array);
      const std::uint32_t to = std::min(end, run.end_array());
      if (from >= to) continue;
      const std::uint64_t offset =
          run.offset + (from - run.first_array) * ElementsOf(cutting) * run.element_bytes;
      part.part.runs.push_back({from, to - from, run.element_bytes, offset});
      skipped = std::min(skipped, offset);
    }
    if (part.part.runs.empty()) kept.pop_back();
  }
  Bytes sliced;
  for (Cutting& cutting : kept) {
    for (ArrayRun& run : cutting.part.runs) run.offset -= skipped;
    cutting.at = sliced.size();
    std::ranges::copy(HeadOf(cutting.part), std::back_inserter(sliced));
    codec::Writer(sliced).Write(cutting.part.runs);
  }
  const std::uint64_t sliced_bytes = BytesOf(kept).value();
  return {std::move(sliced), std::move(kept), std::nullopt, sliced_bytes};
}

}  // namespace sluice::core
