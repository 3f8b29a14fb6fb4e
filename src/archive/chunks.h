// How a step's arrays are cut into files. It follows from the manifest alone, and is part of the
// format.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "archive/records.h"
#include "archive/storage.h"

namespace sluice::archive {

// In a step that has zip files: the group of its other arrays.
inline constexpr const char* kLargeArrays = "large";

inline constexpr std::size_t kBatchBytes = 32 * kMiB;
// A chunk's widened integers then take no more memory than a batch.
inline constexpr std::uint64_t kMaxChunkElements = kBatchBytes / sizeof(std::int64_t);

// Blocks, rather than slabs, meet few of the boxes in which the step was put.
[[nodiscard]] Dims ChunkShapeOf(const Manifest& manifest, std::size_t array,
                                std::uint64_t most_elements = kMaxChunkElements);

[[nodiscard]] bool IsCompressed(const Manifest& manifest, std::size_t array);

struct Chunk {
  std::size_t array = 0;
  Box box;                 // At the array's far edges it sticks out.
  std::string path{};      // From the step's folder.
  std::size_t bytes = 0;   // Of the whole box.
  std::size_t offset = 0;  // In its batch's buffer.
  std::size_t number = 0;  // In the step.
  std::shared_ptr<const Storage> storage;
  bool is_compressed = false;
  std::string zip{};  // The file of which `path` is a member, if any. It has just this batch.

  [[nodiscard]] const std::string& File() const { return zip.empty() ? path : zip; }
  [[nodiscard]] ByteSpan In(ByteSpan buffer) const { return buffer.subspan(offset, bytes); }
};

// What one get or put moves.
using Batch = std::vector<Chunk>;
// Each file takes a sync, so small ones are shared out among threads.
inline constexpr std::size_t kChunksToSave = 64;
// Small puts are striped narrowly, and so take more memory.
inline constexpr std::size_t kChunksToPut = 4096;

// Every chunk of which anything was put.
[[nodiscard]] std::vector<Batch> BatchesOf(const Manifest& manifest,
                                           std::size_t most_chunks = kChunksToSave);
[[nodiscard]] std::size_t CountChunks(const std::vector<Batch>& batches);

// The names in the array's folder of the chunks of which nothing was put. None if they are so many
// more than the others that to write them would take far longer than the export.
[[nodiscard]] std::optional<std::vector<std::string>> EmptyChunksOf(const Manifest& manifest,
                                                                    std::size_t array);

// For each of the chunk's elements, in C order, whether it was put.
[[nodiscard]] std::vector<bool> WhatWasPut(const Manifest& manifest, const Chunk& chunk);

}  // namespace sluice::archive
