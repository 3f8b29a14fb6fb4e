// How nodes find the leader, and how commands and entries travel between them.
#pragma once

#include <set>

#include "base/checksum.h"
#include "base/codec.h"
#include "protocol/node_commands.h"
#include "sluice/cluster_status.h"
#include "wire/founding_end.h"
#include "wire/lifeline.h"
#include "wire/shunning.h"

namespace sluice::wire {

// What would go into a log or a ledger has a checksum, since TCP's has only 16 bits.
struct Consensus {
  Bytes message;
  Checksum checksum = Sum();
  [[nodiscard]] Checksum Sum() const { return ChecksumOf(message); }
};

// The leader's sign of life, passed down the feed.
struct Pulse {
  std::uint64_t term = 0;
  std::uint64_t serial = 0;
  NodeId leader = kNoNode;
  Address address;
  LogIndex index = 0;       // The leader's.
  LogIndex sent = 0;        // The last entry that went ahead of this to the same subscriber.
  std::uint64_t route = 0;  // Changes with the way from its sender to the leader.
  Shunning shunning{};
  std::uint64_t outcomes_hash = 0;  // The leader's, at `index`.
  FoundingId founding = 0;
  Era era = 0;  // At `index`, like the next.
  Era salvaged_into = 0;
  Lifeline lifeline{};
  std::vector<NodeId> unheard{};  // By the leader, though it has summoned them. In order.
  std::uint64_t lent_bytes = 0;   // So that a node can make room before a snapshot arrives.
  Checksum checksum = Sum();
  // Of what the leader says. Each relay sets `sent` and `route` anew.
  [[nodiscard]] Checksum Sum() const {
    const auto of = [](const auto& field) { return ChecksumOf(Encode(field)); };
    return HashOf(term, serial, leader, of(address), index, of(shunning.version),
                  of(shunning.verdicts), outcomes_hash, founding, era, salvaged_into, of(lifeline),
                  of(unheard), lent_bytes);
  }
};
// From a node that knows of no leader. Answered by a Pulse, if there is one.
struct Seek {
  core::NodeInfo node;
  std::uint64_t seat = 0;
  bool blank = false;              // It has nothing of any earlier cluster.
  std::set<NodeId> unreached{};    // Answered by Whereabouts.
  std::set<FoundingId> recalls{};  // Foundings of which a record has outlived its ledger.
  FoundingEnd ended{};
  bool would_recall = true;  // An empty `recalls` shows that the cluster is new.
};
// A node that has restarted knows only the addresses in its last snapshot, and needs the others to
// refound the ledger. The nodes that the cluster file lists have them, since all seek them out.
struct Whereabouts {
  NodeId node = 0;
  Address control;
};

// From the node that would salvage or found the cluster, while it waits for missing folders.
struct Stalled {
  std::string awaiting;
};
// To that node, as its Report described it: an operator gives these up.
struct Consent {
  Incarnation incarnation{};
  LogIndex as_of = 0;
  std::set<NodeId> nodes;
  LossAtStake at_most = LossAtStake::kNothing;
  std::set<NodeId> gone{};  // As in AcceptLoss.
};

// Starts or renews a feed of committed entries.
struct Subscribe {
  LogIndex applied = 0;
  bool missed_some = false;
  bool leaving = false;
};
struct Entry {
  LogIndex index = 0;
  Bytes entry;
  std::uint64_t outcomes_hash = 0;  // The sender's, before it applied this entry.
  Checksum checksum = Sum();
  [[nodiscard]] Checksum Sum() const { return ChecksumOf(entry) + index; }
};
// It goes ahead of a Snapshot for which the ledger has borrowed memory.
struct BeforeSnapshot {
  Bytes live_steps;  // An encoded core::LiveSteps.
  Checksum checksum = Sum();
  [[nodiscard]] Checksum Sum() const { return ChecksumOf(live_steps); }
};
struct Snapshot {
  Bytes snapshot;
  Checksum checksum = Sum();
  [[nodiscard]] Checksum Sum() const { return ChecksumOf(snapshot); }
};

// From a node whose replica differs from the others'. Answered by Reloaded.
struct Reload {};
struct Reloaded {
  LogIndex index = 0;
  Bytes snapshot;
  Checksum checksum = Sum();
  [[nodiscard]] Checksum Sum() const { return ChecksumOf(snapshot) + index; }
};

struct Propose {
  NodeId node = kNoNode;
  Token token{};  // The same when a batch is sent again, so that one leader logs it once.
  Bytes batch;
  // Of the batch, which the leader logs unread. A damaged one in the log would stop every node.
  Checksum checksum{};
};

}  // namespace sluice::wire
