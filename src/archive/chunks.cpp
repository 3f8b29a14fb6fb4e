#include "archive/chunks.h"

#include <algorithm>
#include <numeric>
#include <set>

#include "geometry/box.h"

namespace sluice::archive {
namespace {

// A chunk's index list then takes no more memory than a batch, and nor do its widened integers.
constexpr std::uint64_t kMaxChunkElements = kBatchBytes / sizeof(std::int64_t);
// Boxes take room in every node's ledger, and a list does not.
constexpr std::size_t kMaxBoxesInChunk = 64;
constexpr std::size_t kMaxChunksInBatch = 64;

// Visits the points of a box that is not empty, in C order.
template <class Visit>
void ForEachPoint(const Box& box, Visit visit) {
  for (Dims point = box.start;;) {
    visit(point);
    std::size_t axis = point.size();
    for (; axis > 0 && ++point[axis - 1] == box.start[axis - 1] + box.count[axis - 1]; --axis) {
      point[axis - 1] = box.start[axis - 1];
    }
    if (axis == 0) return;
  }
}

// The point's place in C order among those of `within`.
std::uint64_t PlaceOf(const Dims& point, const Box& within) {
  std::uint64_t place = 0;
  for (std::size_t axis = 0; axis < point.size(); ++axis) {
    place = place * within.count[axis] + point[axis] - within.start[axis];
  }
  return place;
}

// The chunks' places in their grid.
std::set<Dims> ChunksThatMeet(const std::vector<Box>& boxes, const Dims& shape) {
  std::set<Dims> places;
  for (Box box : boxes) {
    if (geometry::Elements(box.count) == 0) continue;
    for (std::size_t axis = 0; axis < shape.size(); ++axis) {
      const std::uint64_t end = DivideUp(box.start[axis] + box.count[axis], shape[axis]);
      box.start[axis] /= shape[axis];
      box.count[axis] = end - box.start[axis];
    }
    ForEachPoint(box, [&](const Dims& place) { places.insert(place); });
  }
  return places;
}

std::vector<Box> FilledIn(const Manifest& manifest, const Chunk& chunk) {
  std::vector<Box> boxes;
  for (const Box& filled : manifest.Filled(chunk.array)) {
    if (auto part = geometry::Intersect(filled, chunk.box)) boxes.push_back(std::move(*part));
  }
  return boxes;
}

// Visits each run along the last axis, with its first point and its length.
template <class Visit>
void ForEachRow(const std::vector<Box>& boxes, Visit visit) {
  for (Box rows : boxes) {
    const std::uint64_t length = std::exchange(rows.count[rows.count.size() - 1], 1);
    ForEachPoint(rows, [&](const Dims& first) { visit(first, length); });
  }
}

Result<IndexList> ListOf(const std::vector<Box>& boxes, const Box& chunk, const Box& array) {
  std::vector<std::int64_t> indices(geometry::Elements(chunk.count), IndexList::kSkip);
  ForEachRow(boxes, [&](const Dims& first, std::uint64_t length) {
    const auto row = std::span(indices).subspan(PlaceOf(first, chunk), length);
    std::iota(row.begin(), row.end(), static_cast<std::int64_t>(PlaceOf(first, array)));
  });
  return IndexList::Of(indices, array.count.size());
}

}  // namespace

Dims ChunkShapeOf(const ArraySpec& array) {
  const std::uint64_t most = std::min(kMaxChunkElements, kBatchBytes / SizeOf(array.dtype));
  Dims shape(array.shape);
  for (std::uint64_t& length : shape) length = std::max<std::uint64_t>(length, 1);
  while (geometry::Elements(array.shape) != 0 && geometry::Elements(shape) > most) {
    std::uint64_t& longest = *std::ranges::max_element(shape);
    longest = DivideUp(longest, 2);
  }
  return shape;
}

std::vector<Batch> BatchesOf(const Manifest& manifest) {
  std::vector<Batch> batches;
  std::size_t number = 0;
  std::size_t used = 0;
  for (std::size_t index = 0; index < manifest.declaration.arrays.size(); ++index) {
    const ArraySpec& array = manifest.declaration.arrays[index];
    const Dims shape = ChunkShapeOf(array);
    const auto storage = std::make_shared<const Storage>(manifest, index);
    const std::size_t bytes = geometry::Elements(shape) * SizeOf(storage->dtype());
    for (const Dims& place : ChunksThatMeet(manifest.Filled(index), shape)) {
      if (batches.empty() || used + bytes > kBatchBytes ||
          batches.back().size() == kMaxChunksInBatch) {
        batches.emplace_back();
        used = 0;
      }
      Box box{place, shape};
      std::ranges::transform(place, shape, box.start.begin(), std::multiplies());
      const std::string key = place.empty() ? "0" : fmt::to_string(fmt::join(place, "."));
      batches.back().push_back({index, std::move(box), FileNameFor(array.name) + "/" + key, bytes,
                                used, number++, storage});
      used += RoundUp(bytes, alignof(std::max_align_t));
    }
  }
  return batches;
}

std::size_t CountChunks(const std::vector<Batch>& batches) {
  return batches.empty() ? 0 : batches.back().back().number + 1;
}

std::vector<bool> WhatWasPut(const Manifest& manifest, const Chunk& chunk) {
  std::vector<bool> put(geometry::Elements(chunk.box.count));
  ForEachRow(FilledIn(manifest, chunk), [&](const Dims& first, std::uint64_t length) {
    const auto place = static_cast<std::ptrdiff_t>(PlaceOf(first, chunk.box));
    std::fill_n(put.begin() + place, length, true);
  });
  return put;
}

Result<std::vector<Target>> PiecesOf(const Manifest& manifest, const Batch& batch,
                                     ByteSpan buffer) {
  std::vector<Target> pieces;
  for (const Chunk& chunk : batch) {
    const ArraySpec& array = manifest.declaration.arrays[chunk.array];
    const std::size_t element = SizeOf(array.dtype);
    std::byte* const data = buffer.data() + chunk.offset;
    std::vector<Box> boxes = FilledIn(manifest, chunk);
    if (boxes.size() > kMaxBoxesInChunk) {
      const Result<IndexList> list = ListOf(boxes, chunk.box, geometry::Whole(array.shape));
      if (!list) return Fail(list.error());
      pieces.push_back({array.name, {{0}, {list->size()}}, array.dtype, data, {}, *list});
      continue;
    }
    std::vector<std::int64_t> strides(array.shape.size());
    std::exclusive_scan(std::make_reverse_iterator(chunk.box.count.end()),
                        std::make_reverse_iterator(chunk.box.count.begin()), strides.rbegin(),
                        element, std::multiplies());
    for (Box& box : boxes) {
      std::byte* const first = data + PlaceOf(box.start, chunk.box) * element;
      pieces.push_back({array.name, std::move(box), array.dtype, first, strides});
    }
  }
  return pieces;
}

}  // namespace sluice::archive
