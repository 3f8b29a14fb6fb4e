#include "archive/true_bytes.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "archive/compression.h"
#include "dataset/records.h"

namespace sluice::archive {
namespace {

// Each element has two bytes, and only a hole's second is not zero.
void ForEachTrue(ByteSpan chunk, auto visit) {
  for (std::size_t at = 0; at + 1 < chunk.size(); at += 2) {
    if (chunk[at] != std::byte{} && chunk[at + 1] == std::byte{}) visit(chunk[at]);
  }
}

}  // namespace

bool HasWideBools(const Manifest& manifest, const Chunk& chunk) {
  return manifest.declaration.arrays[chunk.array].dtype == DType::kBool &&
         chunk.storage->dtype() == DType::kUint16;
}

std::string TakeTrueBytes(ByteSpan chunk) {
  constexpr std::byte kOne{1};
  Bytes taken;
  ForEachTrue(chunk, [&](std::byte& each) { taken.push_back(std::exchange(each, kOne)); });
  if (std::ranges::all_of(taken, [](std::byte each) { return each == kOne; })) return "";
  return dataset::Hex(Compress(taken, 1));
}

void PutTrueBytesBack(const std::string& taken, ByteSpan chunk) {
  if (taken.empty()) return;
  std::size_t count = 0;
  ForEachTrue(chunk, [&](std::byte /*each*/) { ++count; });
  Bytes bytes(count);
  if (!Decompress(dataset::BytesFrom(taken), bytes)) return;
  auto next = bytes.begin();
  ForEachTrue(chunk, [&](std::byte& each) { each = *next++; });
}

}  // namespace sluice::archive
