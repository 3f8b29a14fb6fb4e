// One rank's share of the arrays, in its own memory.
#pragma once

#include <compare>
#include <vector>

#include "harness/mapping.h"
#include "harness/values.h"
#include "harness/workload.h"

namespace sluice::bench {

struct Tile {
  std::size_t array = 0;
  View view;
};

// A batch is the arrays that one put or get moves. A rank's batches all use the same memory.
inline std::size_t Batches(const Workload& workload) {
  return workload.reuse_memory ? workload.arrays.size() : 1;
}
inline std::size_t BatchOf(const Workload& workload, std::size_t array) {
  return workload.reuse_memory ? array : 0;
}

// Which of a step's calls this is.
struct Batch {
  Step step = 0;
  std::size_t index = 0;

  [[nodiscard]] bool Has(const Workload& workload, std::size_t array) const {
    return workload.arrays[array].WrittenAt(step) && BatchOf(workload, array) == index;
  }
  [[nodiscard]] bool IsLast(const Workload& workload) const {
    return index + 1 == Batches(workload);
  }
  auto operator<=>(const Batch&) const = default;
};

class RankMemory {
 public:
  // Finds memory for tiles that have only their array and place, with `halo` around each. All of it
  // is poisoned, which also takes its page faults ahead of the clock.
  [[nodiscard]] static Result<RankMemory> Allocate(const Workload& workload,
                                                   std::vector<Tile> tiles, const Extents& halo);

  [[nodiscard]] const std::vector<Tile>& tiles() const { return tiles_; }

 private:
  RankMemory(Mapping mapping, std::vector<Tile> tiles)
      : mapping_(std::move(mapping)), tiles_(std::move(tiles)) {}

  Mapping mapping_;
  std::vector<Tile> tiles_;
};

// The tiles of `batch`, as Sources or Targets.
template <class Piece>
std::vector<Piece> PiecesOf(Batch batch, const Workload& workload, const RankMemory& memory) {
  std::vector<Piece> pieces;
  for (const auto& [index, view] : memory.tiles()) {
    const Array& array = workload.arrays[index];
    if (batch.Has(workload, index)) {
      pieces.push_back({array.name, view.box, array.dtype, view.data, view.strides,
                        view.cells ? view.cells->list : IndexList(), view.axis});
    }
  }
  return pieces;
}

inline bool HaveSameArrays(const Workload& workload, Batch one, Batch other) {
  return one.index == other.index && std::ranges::all_of(workload.arrays, [&](const Array& array) {
           return array.WrittenAt(one.step) == array.WrittenAt(other.step);
         });
}

}  // namespace sluice::bench
