// One rank's share of the arrays, in its own memory.
#pragma once

#include <vector>

#include "harness/mapping.h"
#include "harness/values.h"
#include "harness/workload.h"

namespace sluice::bench {

struct Tile {
  std::size_t array = 0;
  View view;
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

// The tiles that exist in `step`, as Sources or Targets.
template <class Piece>
std::vector<Piece> PiecesAt(Step step, const Workload& workload, const RankMemory& memory) {
  std::vector<Piece> pieces;
  for (const auto& [index, view] : memory.tiles()) {
    const Array& array = workload.arrays[index];
    if (array.WrittenAt(step)) {
      pieces.push_back({array.name, view.box, array.dtype, view.data, view.strides,
                        view.cells ? view.cells->list : IndexList(), view.axis});
    }
  }
  return pieces;
}

inline bool HaveSameArrays(const Workload& workload, Step one, Step other) {
  return std::ranges::all_of(workload.arrays, [&](const Array& array) {
    return array.WrittenAt(one) == array.WrittenAt(other);
  });
}

}  // namespace sluice::bench
