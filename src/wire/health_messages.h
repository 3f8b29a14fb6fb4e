// How nodes tell each other that they are alive, and how they are.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/flash_speed.h"
#include "base/striping.h"
#include "protocol/terms.h"
#include "sluice/cluster_status.h"
#include "wire/hold_up.h"

namespace sluice::wire {

// Recent means.
struct Vitals {
  Duration lateness{};                  // How long the node's own work waits for its thread to run.
  std::uint64_t burst_bytes_per_s = 0;  // Its payload, over a fifth of a second
  std::uint64_t steady_bytes_per_s = 0;  // and over two seconds.
};

struct Heartbeat {
  NodeId node = kNoNode;
  Incarnation incarnation{};
  std::uint64_t seat = 0;
  // The term and serial of the newest Pulse heard, since heartbeats may overtake each other.
  std::pair<std::uint64_t, std::uint64_t> pulse{};
  // Since the last one:
  std::vector<SessionId> sessions{};
  std::vector<std::pair<Token, Step>> putting{};
  std::vector<HoldUp> held_up{};
  std::vector<Generation> receiving{};
  // How much longer the puts that wait for each step's room can safely be kept waiting.
  std::vector<std::pair<Generation, Timeout>> patience{};

  std::optional<FlashSpeed> flash_speed{};
  Vitals vitals{};

  // Also since the last one. See Ping.
  std::vector<SessionId> bare_sessions{};
  std::vector<std::pair<SessionId, std::vector<Token>>> pins{};
  // The nodes that it watches, and whose data ports have answered since the last one.
  std::vector<Receipt> answering{};
};

struct Complaint {
  Receipt node;
  bool silent = false;  // Otherwise it is slow.
  Duration wait{};      // How long its answers take,
  Duration usual{};     // and how long those of the watcher's other subjects do.
};
// From a watcher to the leader. It replaces that watcher's last.
struct Complaints {
  std::vector<Complaint> all;
};

// From the leader, to a node whose heartbeats have stopped. It sends one straight back.
struct Summons {};
// It goes from the leader to a voter, on to a node that the leader does not hear, and back that
// way.
struct Echo {
  NodeId leader = kNoNode;
  NodeId voter = kNoNode;
  NodeId node = kNoNode;
  std::uint64_t hops = 0;
};

// A gateway's survey of the cluster.
struct Probe {
  NodeId asker = kNoNode;
  std::uint64_t survey = 0;
  bool relayed =
      false;  // It goes by way of the leader and down the tree, and Reports the other way.
};
struct Report {
  Probe probe;
  NodeId node = kNoNode;
  Incarnation incarnation{};
  std::uint64_t seat = 0;
  bool sound = false;  // It holds all that it should, and knows of nothing that should move.
  NodeUsage usage;
  std::string awaiting;
  std::vector<std::pair<NodeId, std::uint64_t>> voters;  // With their seats. From the leader only.
  std::vector<NodeId> foreigners{};  // Nodes of another founding that it has lately heard.
  bool whole = false;                // It holds all that it should, and has no doubt of its flash.
  LogIndex as_of = 0;
  std::set<NodeId> missing{};    // It waits for them, or for their folders.
  std::string folder_trouble{};  // As in NodeStatus.
  std::string memory_trouble{};  // Why its log or arena would not outlast its process.
  std::map<NodeId, std::string> network_troubles{};   // As in ClusterStatus, by node.
  LossAtStake loss_at_stake = LossAtStake::kNothing;  // Of a Consent.
  std::string folder_in_memory{};  // Its state or flash folder, if a reboot would empty that.
  bool ledger_copy_fails = false;
  bool awaits_memory = false;  // That is out of its sight. A Consent gives it up.
};

}  // namespace sluice::wire
