// Commands about nodes, from nodes and operators.
#pragma once

#include <string>
#include <vector>

#include "base/striping.h"
#include "protocol/terms.h"

namespace sluice::core {

// In place of a disk's id, for a node whose folder is absent or does not count.
inline constexpr std::uint64_t kNoDisk = UINT64_MAX;

struct NodeInfo {
  NodeId id = kNoNode;
  Incarnation incarnation{};
  std::string host;
  Address control;
  Address data;
  std::int64_t pid = 0;
  std::vector<std::string> data_dirs;
  std::uint64_t memory_bytes = 0;  // for fragments
  std::uint64_t flash_bytes = 0;
  std::uint64_t ledger_bytes = 0;
  bool lends = false;  // The ledger may borrow from its memory for fragments.
  // Drawn anew whenever the node finds that its disk lacks what an earlier process reported on it.
  std::uint64_t disk = 0;
  std::string state_dir{};  // The path of that disk, for messages.
  std::vector<Card> cards{};
  // Nodes that have the same one, and share an address, are on one host whatever their `host` says.
  std::uint64_t boot = 0;                // 0 if an operator has named the host.
  std::vector<std::string> addresses{};  // Of that host, as numbers, since `control` may be a name.
  std::string rack{};
};

// A node has started, or is back after being declared dead.
struct Join {
  NodeInfo node;
  Incarnation replaces{};
};
// It holds a verified copy of every fragment that the ledger places on it.
struct Recovered {
  Receipt node;
};
struct DeclareDead {
  Receipt node;
};
// These two are judged by the other nodes' states as well, so they name the whole map.
struct Drain {
  std::uint32_t node = 0;
  std::uint64_t map_version = 0;
};
struct Remove {
  std::uint32_t node = 0;
  std::uint64_t map_version = 0;
};

// What repair asks of a node's memory, and whatever else the shares do not show of it.
struct RepairLoad {
  // Rebuilt fragments of evicted shares. They stay in the arena until flash takes them, if ever.
  // With them come the memory that the system withholds, and what directories have borrowed.
  std::uint64_t unspilled_bytes = 0;
  bool lacking = false;  // Some fragment that is placed on the node has yet to be rebuilt.
  // Free, but in pages that hold something else. Puts can use it, but the ledger cannot borrow it.
  std::uint64_t splintered_bytes = 0;
  bool operator==(const RepairLoad&) const = default;
};
struct ReportRepair {
  Receipt node;
  RepairLoad load;
  LogIndex as_of = kWhenApplied;  // Does nothing if another report has been applied since.
};

// The node's disk has the ledger through that entry.
struct OnDisk {
  Receipt node;
  LogIndex through = 0;
};

}  // namespace sluice::core
