// The fragments that readers are about to want from flash, in the order in which they lie there.
// Fetching them early keeps the device busy between requests, and in large reads.
// See journal/read-back.md.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "store/fragment_index.h"

namespace sluice::store {

// Readers of flash take the first fragment of every put, then the second, and so on.
[[nodiscard]] inline bool IsReadBefore(const FragmentId& one, const FragmentId& other) {
  return std::tie(one.generation, one.index, one.put) <
         std::tie(other.generation, other.index, other.put);
}

// It offers each fragment once. Used only on the flash loop.
class ReadAhead {
 public:
  // Records that follow each other in one segment, and for which the cache has room.
  using Run = std::vector<std::pair<FragmentId, Copies>>;

  explicit ReadAhead(FragmentIndex& index) : index_(index) {}

  // All of one generation.
  void Expect(std::vector<FragmentId> fragments);
  [[nodiscard]] bool empty() const { return steps_.empty(); }

  // The next, of the oldest step. A run has at least one record, and more up to `bytes`.
  [[nodiscard]] Run Next(std::uint64_t bytes);
  // The run that starts with a fragment that a reader has asked for, which is not offered again.
  [[nodiscard]] Run From(const FragmentId& id, std::uint64_t bytes);

 private:
  struct Expected {
    std::vector<FragmentId> fragments;
    std::vector<bool> taken;
    std::size_t first = 0;  // All before it are taken.
  };

  // Nothing if there is no need to fetch it.
  [[nodiscard]] std::optional<Copies> ToFetch(const FragmentId& id) const;
  [[nodiscard]] Run TakeRun(Expected& step, std::size_t from, std::uint64_t bytes);

  FragmentIndex& index_;
  std::map<Generation, Expected> steps_;
};

}  // namespace sluice::store
