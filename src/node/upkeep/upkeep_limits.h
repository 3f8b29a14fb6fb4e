// The sizes at which a node's upkeep changes its ways. The simulator's nodes hold little, so it
// lowers them.
#pragma once

#include <cstddef>

#include "base/basics.h"

namespace sluice::node {

inline constexpr Duration kAuditPeriod = 50ms;
// So many fragments of a placement take as long to look at as one in the store.
inline constexpr std::size_t kPlacedPerHeld = 16;

struct UpkeepLimits {
  // So many take a millisecond or two to look at. The control thread then turns to other work.
  std::size_t fragments_a_turn = 8192;
  // A node that lacks this many of the largest fragments has others rebuild them.
  std::size_t fragments_for_help = 512;
  // From this many nodes up, those are at least twice as quick as its link, so they keep some.
  std::size_t nodes_for_adoption = 16;
};

}  // namespace sluice::node
