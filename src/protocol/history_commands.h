// Commands by which a ledger that was put back to an earlier moment finds that out.
#pragma once

#include <map>
#include <string>
#include <variant>
#include <vector>

#include "protocol/import_commands.h"
#include "protocol/packed_placement.h"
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

// The id of each node's disk.
using DiskIds = std::map<NodeId, std::uint64_t>;

// The disks without which a copy of the ledger may lack entries that were reported on disk.
struct Unheard {
  DiskIds disks{};
  // Those that some of these nodes had before, when every step on flash was sent there.
  DiskIds earlier{};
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
  std::uint64_t disk = 0;
  LogIndex through = 0;  // The last entry of its copy.
  LogIndex as_of = 0;    // It does nothing if steps have been brought since.
  // What it knows of the withheld steps, and the ledger does not.
  std::vector<Generation> ended{};
  std::vector<Released> releases{};
  Unheard unheard{};  // Who else might know more. It counts if no further copy has been heard.
};

// A copy of another history has turned up. See core/membership/rivals.h.
struct MeetRival {
  Landmark seen;
  // What it knows of the live steps, and the ledger does not.
  std::vector<Generation> ended{};
  std::vector<Vouch::Released> releases{};
};

struct BroughtHistory {
  Bytes record;  // See core/streams/portable.h.
  Era era = 0;
  std::vector<Generation> lasting;  // Its other steps have ended.
};
struct BroughtPut {
  Rank participant = 0;
  std::uint64_t contents = 0;
  Bytes outline;
  PackedPlacement placement;
};
struct BroughtStep {
  Step step = 0;
  Generation generation{};
  Epoch epoch = 0;
  LogIndex declared_at = 0;
  LogIndex lasting_from = 0;
  LogIndex moved_at = 0;
  std::uint64_t fingerprint = 0;
  Bytes origin{};
  Declaration declaration{};
  std::vector<BroughtPut> puts{};
  std::vector<Bytes> lists{};  // Of the puts' layouts.
  SharedValues shared{};
  std::vector<GroupReleases> releases{};
  std::map<NodeId, std::uint64_t> not_on_flash{};  // Of the nodes' shares.
  std::vector<NodeId> copies_left_on{};
  bool reached_flash = false;
};
// From such a disk, ahead of its Vouch. See core/membership/brought.h.
struct Bring {
  LogIndex salvage = 0;
  LogIndex through = 0;
  std::string stream;
  std::variant<BroughtHistory, BroughtStep> what;
};

}  // namespace sluice::core
