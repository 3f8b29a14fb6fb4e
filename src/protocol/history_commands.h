// Commands by which a ledger that was put back to an earlier moment finds that out.
#pragma once

#include <vector>

#include "protocol/terms.h"

namespace sluice::core {

// How far the ledger had got when it answered a client. See core/membership/lineage.h.
struct Landmark {
  Era era = 0;
  std::uint64_t reign = 0;
  LogIndex index = 0;
  LogIndex on_disk = 0;
};

// A leader's first command.
struct BeginReign {
  std::uint64_t id = 0;  // Random.
};
// A client has seen the ledger there. If this one never was, it puts every stream in doubt.
struct Attest {
  Landmark seen;
  bool by_node = false;  // Unlike a client, a node is surely of this founding.
};
// A node of another founding of this cluster has been heard, and clients have used that one.
struct MeetFounding {
  FoundingId other = 0;
};

// A disk that a salvage had to do without is back. See core/membership/withheld.h.
struct Vouch {
  struct Released {
    Generation generation{};
    std::uint32_t group = 0;
    Rank rank = 0;
  };
  LogIndex salvage = 0;  // Its first index.
  NodeId node = kNoNode;
  // What it knows of the withheld steps, and the ledger does not.
  std::vector<Generation> ended{};
  std::vector<Released> releases{};
};

}  // namespace sluice::core
