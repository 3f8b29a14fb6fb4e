#include "archive/chunks.h"

#include <algorithm>
#include <map>
#include <set>

#include "dataset/points.h"
#include "geometry/box.h"
#include "protocol/declaration.h"

namespace sluice::archive {
namespace {

constexpr std::size_t kFewBoxes = 64;
// A put stores its lists, so a batch should hold the same points of many arrays.
constexpr std::uint64_t kMaxListedPoints = std::uint64_t{1} << 18U;

// A file takes as much of a disk anyway.
constexpr std::uint64_t kMostUncompressed = 4 * kKiB;
// An array of its own takes four files. That is borne for a few, which then open with the rest.
constexpr std::uint64_t kSmallArrayBytes = kMiB;
constexpr std::ptrdiff_t kFewSmallArrays = 32;

void HalveDownTo(std::uint64_t most, std::span<std::uint64_t> lengths) {
  while (geometry::Elements(lengths) > most) {
    std::uint64_t& longest = *std::ranges::max_element(lengths);
    longest = DivideUp(longest, 2);
  }
}

std::string KeyOf(const Dims& place) {
  return place.empty() ? "0" : fmt::to_string(fmt::join(place, "."));
}

// The chunks' places in their grid.
std::set<Dims> ChunksThatMeet(const Coverage& coverage, const ArraySpec& array, const Dims& shape) {
  std::set<Dims> places;
  coverage.ForEachBox(geometry::Whole(array.shape), [&](Box box) {
    for (std::size_t axis = 0; axis < shape.size(); ++axis) {
      const std::uint64_t end = DivideUp(box.start[axis] + box.count[axis], shape[axis]);
      box.start[axis] /= shape[axis];
      box.count[axis] = end - box.start[axis];
    }
    dataset::ForEachPoint(box, [&](const Dims& place) { places.insert(place); });
  });
  return places;
}

// Array by array, but those that share lists or many boxes go together, place by place.
std::vector<Chunk> ChunksInOrder(const Manifest& manifest) {
  struct Alike {
    std::size_t first_array = 0;
    std::set<Dims> places{};
  };
  std::map<std::pair<std::size_t, Dims>, Alike> known;
  std::multimap<std::pair<std::size_t, Dims>, Chunk> ordered;
  for (std::size_t index = 0; index < manifest.declaration.arrays.size(); ++index) {
    const ArraySpec& array = manifest.declaration.arrays[index];
    const Coverage& coverage = manifest.Filled(index);
    const Dims shape = ChunkShapeOf(manifest, index);
    const auto storage = std::make_shared<const Storage>(manifest, index);
    const std::size_t bytes = geometry::Elements(shape) * SizeOf(storage->dtype());
    const auto [alike, is_new] = known.try_emplace({manifest.coverage_of[index], shape});
    if (is_new) alike->second = {index, ChunksThatMeet(coverage, array, shape)};
    const bool shares =
        !coverage.of_format_1 && (!coverage.bands.empty() || coverage.boxes.size() > kFewBoxes);
    for (const Dims& place : alike->second.places) {
      Box box{place, shape};
      std::ranges::transform(place, shape, box.start.begin(), std::multiplies());
      ordered.emplace(std::pair(shares ? alike->second.first_array : index, place),
                      Chunk{index, std::move(box), FileNameFor(array.name) + "/" + KeyOf(place),
                            bytes, 0, 0, storage, IsCompressed(manifest, index)});
    }
  }
  std::vector<Chunk> chunks;
  chunks.reserve(ordered.size());
  for (auto& [order, chunk] : ordered) chunks.push_back(std::move(chunk));
  return chunks;
}

void AddBatches(std::span<Chunk> chunks, std::size_t most_chunks, std::vector<Batch>& batches) {
  std::size_t number = CountChunks(batches);
  std::size_t used = kBatchBytes;
  for (Chunk& chunk : chunks) {
    if (used + chunk.bytes > kBatchBytes || batches.back().size() == most_chunks) {
      batches.emplace_back();
      used = 0;
    }
    chunk.offset = used;
    chunk.number = number++;
    used += RoundUp(chunk.bytes, alignof(std::max_align_t));
    batches.back().push_back(std::move(chunk));
  }
}

}  // namespace

Dims ChunkShapeOf(const Manifest& manifest, std::size_t array, std::uint64_t most_elements) {
  const ArraySpec& spec = manifest.declaration.arrays[array];
  Dims shape(spec.shape);
  for (std::uint64_t& length : shape) length = std::max<std::uint64_t>(length, 1);
  if (geometry::Elements(spec.shape) == 0) return shape;
  const std::span lengths(shape.begin(), shape.end());
  for (const Band& band : manifest.Filled(array).bands) {
    HalveDownTo(kMaxListedPoints, lengths.subspan(band.axis, band.axes));
  }
  HalveDownTo(std::min(most_elements, kBatchBytes / SizeOf(spec.dtype)), lengths);
  return shape;
}

bool IsCompressed(const Manifest& manifest, std::size_t array) {
  return manifest.is_compact &&
         core::ArrayBytes(manifest.declaration.arrays[array]) > kMostUncompressed;
}

std::vector<Batch> BatchesOf(const Manifest& manifest, std::size_t most_chunks) {
  const auto is_small = [&](const Chunk& chunk) {
    return chunk.bytes < kSmallArrayBytes &&
           chunk.box == geometry::Whole(manifest.declaration.arrays[chunk.array].shape);
  };
  std::vector<Chunk> chunks = ChunksInOrder(manifest);
  auto zipped = chunks.end();
  if (manifest.is_compact && std::ranges::count_if(chunks, is_small) > kFewSmallArrays) {
    zipped = std::ranges::stable_partition(chunks, std::not_fn(is_small)).begin();
    for (Chunk& chunk : std::span(chunks.begin(), zipped)) {
      chunk.path = fmt::format("{}/{}", kLargeArrays, chunk.path);
    }
  }
  std::vector<Batch> batches;
  AddBatches({chunks.begin(), zipped}, most_chunks, batches);
  const std::size_t loose = batches.size();
  AddBatches({zipped, chunks.end()}, kChunksToPut, batches);
  for (std::size_t number = loose; number < batches.size(); ++number) {
    for (Chunk& chunk : batches[number]) chunk.zip = fmt::format("small-{}.zip", number - loose);
  }
  return batches;
}

std::size_t CountChunks(const std::vector<Batch>& batches) {
  return batches.empty() ? 0 : batches.back().back().number + 1;
}

std::optional<std::vector<std::string>> EmptyChunksOf(const Manifest& manifest, std::size_t array) {
  constexpr std::uint64_t kFewChunks = 4096;
  const ArraySpec& spec = manifest.declaration.arrays[array];
  const Dims shape = ChunkShapeOf(manifest, array);
  const std::set<Dims> filled = ChunksThatMeet(manifest.Filled(array), spec, shape);
  Box grid = geometry::Whole(spec.shape);
  for (std::size_t axis = 0; axis < shape.size(); ++axis)
    grid.count[axis] = DivideUp(spec.shape[axis], shape[axis]);
  if (geometry::Elements(grid.count) > kFewChunks + 16 * filled.size()) return std::nullopt;
  std::vector<std::string> keys;
  dataset::ForEachPoint(grid, [&](const Dims& place) {
    if (!filled.contains(place)) keys.push_back(KeyOf(place));
  });
  return keys;
}

std::vector<bool> WhatWasPut(const Manifest& manifest, const Chunk& chunk) {
  if (chunk.box.count.empty()) return {!manifest.HasHoles(chunk.array)};
  std::vector<bool> put(geometry::Elements(chunk.box.count));
  manifest.Filled(chunk.array).ForEachBox(chunk.box, [&](const Box& box) {
    dataset::ForEachRow(box, [&](const Dims& first, std::uint64_t length) {
      const auto place = static_cast<std::ptrdiff_t>(dataset::PlaceOf(first, chunk.box));
      std::fill_n(put.begin() + place, length, true);
    });
  });
  return put;
}

}  // namespace sluice::archive
