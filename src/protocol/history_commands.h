// Commands by which a ledger that was put back to an earlier moment finds that out.
#pragma once

#include "base/era.h"
#include "protocol/terms.h"

namespace sluice::core {

// How far the ledger had got when it answered a client. See core/recovery/lineage.h.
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
  Generation held{};     // The newest of which a node has found fragments at its start.
};
// A node of another founding of this cluster has been heard, and clients have used that one.
struct MeetFounding {
  FoundingId other = 0;
};

// See core/recovery/withheld_steps.h for these two.
// One of a returned disk's entries for the kept ledger. They take effect together, or not at all.
struct AddEarlierEntry {
  LogIndex version = 0;  // Of that ledger.
  std::uint64_t disk = 0;
  std::uint64_t position = 0;
  std::uint64_t entries = 0;
  Bytes entry;
};
struct GiveUpWithheld {};

}  // namespace sluice::core
