// Tells a status which steps lack nodes, whether their parity covers that, and which have too
// much of a stripe in one failure domain or rack.
//
// The last two may take a walk over every stripe, which is spread over many turns.
#pragma once

#include <vector>

#include "core/records/state.h"

namespace sluice::node {

class Absences {
 public:
  // Sets each step's `absent_nodes`. `status` describes the state as it is now.
  Absences(const core::State& state, ClusterStatus& status, std::vector<bool> present);

  // `all_sound`: every node has looked, and knows of no fragment that should move.
  void DoubtPlacements(bool all_sound);
  // Looks at about so many fragments. Returns whether each step's `stranded` and `durable` are set.
  [[nodiscard]] bool Settle(std::size_t fragments);

 private:
  // Of a step that lacks no node, it is about the placements.
  struct Doubt {
    BufferStatus* step = nullptr;
    Generation generation{};
    std::size_t next_put = 0;
  };

  [[nodiscard]] bool Settle(Doubt& doubt, std::size_t& fragments) const;
  void NoteCrowded(const BufferStatus& step) const;
  void NoteMisplaced(BufferStatus& step) const;

  const core::State& state_;
  ClusterStatus& status_;
  std::vector<bool> present_;  // By node.
  std::vector<Doubt> doubts_;
};

}  // namespace sluice::node
