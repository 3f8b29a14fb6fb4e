// Fragments whose contents follow from their names.
#pragma once

#include <algorithm>

#include "sim/fakes/rng.h"
#include "store/record.h"
#include "store/store.h"

namespace sluice::store {

inline constexpr std::uint64_t kOwner = 77;

inline FragmentId Id(std::uint64_t generation, std::uint32_t index = 0) {
  return {Generation{generation}, PutId{9}, index};
}

inline Bytes WithChecksums(Bytes data) {
  Bytes sums(ChecksumBytes(data.size()));
  WriteChecksums(data, sums);
  data.insert(data.end(), sums.begin(), sums.end());
  return data;
}

inline Bytes DataOf(const FragmentId& id, std::uint32_t length) {
  sim::Rng rng((static_cast<std::uint64_t>(id.generation) << 32U) + id.index);
  std::vector<std::uint64_t> words(DivideUp(length, sizeof(std::uint64_t)));
  std::ranges::generate(words, [&] { return rng.Next(); });
  const ByteView data = std::as_bytes(std::span(words)).first(length);
  return {data.begin(), data.end()};
}

inline Bytes BodyOf(const FragmentId& id, std::uint32_t length) {
  return WithChecksums(DataOf(id, length));
}

inline bool Insert(Store& store, const FragmentId& id, std::uint32_t length) {
  return store.Insert(id, length, BodyOf(id, length));
}

// Flips a bit of the fragment's data wherever `medium` holds it. False if it does not.
inline bool Damage(ByteSpan medium, const FragmentId& id) {
  const Bytes start = DataOf(id, 16);
  const auto found = std::search(medium.begin(), medium.end(), start.begin(), start.end());
  if (found == medium.end()) return false;
  *found ^= std::byte{1};
  return true;
}

}  // namespace sluice::store
