#include "core/streams/array_names.h"

#include <algorithm>
#include <span>

#include "base/checksum.h"
#include "core/records/metadata.h"

namespace sluice::core {
namespace {

constexpr std::size_t kMostArrayNames = 4'096;

using Hashes = std::vector<std::uint32_t>;

std::uint32_t HashOfArray(std::string_view name) {
  return static_cast<std::uint32_t>(DigestOf(std::as_bytes(std::span(name))).low);
}

Hashes HashesOf(const Declaration& declaration) {
  Hashes hashes(declaration.arrays.size());
  std::ranges::transform(declaration.arrays, hashes.begin(), HashOfArray, &ArraySpec::name);
  return hashes;
}

// Those that are not `known`, as far as there is room for them.
Hashes NewAmong(Hashes hashes, const Hashes& known) {
  std::erase_if(hashes,
                [&](std::uint32_t hash) { return std::ranges::binary_search(known, hash); });
  hashes.resize(std::min(hashes.size(), kMostArrayNames - known.size()));
  return hashes;
}

void Add(Hashes& known, Hashes hashes) {
  const Hashes added = NewAmong(std::move(hashes), known);
  if (added.empty()) return;
  known.reserve(known.size() + added.size());
  known.insert(known.end(), added.begin(), added.end());
  std::ranges::sort(known);
}

}  // namespace

std::uint64_t NewArrayNamesMetadata(const Stream& stream, const Declaration& declaration) {
  const Hashes& known = stream.subscriptions.arrays_had;
  return ArrayNamesMetadata(known.size() + NewAmong(HashesOf(declaration), known).size()) -
         ArrayNamesMetadata(known.size());
}

void NoteArrayNames(Stream& stream, const Declaration& declaration) {
  Add(stream.subscriptions.arrays_had, HashesOf(declaration));
}

void NoteArrayNames(Stream& stream, const Stream& elsewhere) {
  Add(stream.subscriptions.arrays_had, elsewhere.subscriptions.arrays_had);
}

bool HasHadAnyOf(const Stream& stream, const std::vector<std::string>& arrays) {
  return std::ranges::any_of(arrays, [&](const std::string& name) {
    return std::ranges::binary_search(stream.subscriptions.arrays_had, HashOfArray(name));
  });
}

}  // namespace sluice::core
