// Tells a status which steps lack nodes, and whether their parity covers that.
//
// The latter may take a walk over every stripe, which is spread over many turns.
#pragma once

#include <vector>

#include "core/records/state.h"

namespace sluice::node {

class Absences {
 public:
  // Sets each step's `absent_nodes`. `status` describes the state as it is now.
  Absences(const core::State& state, ClusterStatus& status, std::vector<bool> present);

  // Looks at about so many fragments. Returns whether each step's `stranded` is now set.
  [[nodiscard]] bool Settle(std::size_t fragments);

 private:
  struct Doubt {
    BufferStatus* step = nullptr;
    Generation generation{};
    std::size_t next_put = 0;
  };

  [[nodiscard]] bool Settle(Doubt& doubt, std::size_t& fragments) const;

  const core::State& state_;
  std::vector<bool> present_;  // By node.
  std::vector<Doubt> doubts_;
};

}  // namespace sluice::node
