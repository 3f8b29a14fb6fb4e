// Messages on a node's control port. Frames have no body. A head sent to the port is one encoded
// ControlMessage, and a head sent back is one Reply.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <variant>
#include <vector>

#include "core/commands.h"
#include "core/steps/views.h"

namespace sluice::wire {

inline constexpr std::size_t kMaxRequestBytes = 32 * kMiB;
inline constexpr std::size_t kMaxReplyBytes = 2 * kGiB;  // and between nodes: snapshots

// ---- Between a client and its gateway, which may be any node.

// Renews the session's lease.
struct Ping {
  SessionId session{};
  // Writers that are inside a put of a step, and so are not late for it or for later ones.
  std::vector<std::pair<Token, Step>> putting;
};
struct Pong {
  bool healthy = false;  // In touch with the leader.
  Timeout slack{};       // How much longer than usual a healthy node may be silent.
  bool busy = false;     // A new client would be served better by another node.
};

// Has the id of the request that the client no longer wants. No reply.
struct Cancel {};

// A whole tiny put, whose layout the ledger has seen. The gateway may store and commit it.
struct Parcel {
  bool seal = false;
  Digest layout;
  Digest contents;
  Bytes bytes;
};

// Waits for a step's room. Answered by a Grant.
struct Begin {
  std::string stream;
  core::Epoch epoch = 0;
  core::Declare declare;
  Rank participant = 0;
  std::optional<Parcel> parcel{};
};
struct Grant {
  bool needs_body = false;  // As in core::Outcome.
  // The participant can add nothing. Only a repeat can succeed, so no bytes need be sent.
  bool repeat_only = false;
  Generation generation{};
  LogIndex index = 0;
  std::optional<Declaration> declaration{};  // If the request had none.
  bool committed = false;                    // The parcel is: this is the put's acknowledgement.
};

// Pins a step and waits until it is complete. Answered by Opened.
struct Open {
  std::string stream;
  core::Epoch epoch = 0;
  core::Pin pin;
  // If set, the step is not the pin's but the consumer's oldest unreleased one, apart from these.
  std::optional<std::set<Step>> next_after;
  // Already reported: each is worth another fill timeout's wait, unless it has been given up.
  std::set<Step> known_incomplete;
  Digest known_declaration;
  core::Layout expected{};     // What the consumer will probably get, under that declaration.
  bool knows_of_loss = false;  // It has been told of the steps that a salvage lost.
};
struct Opened {
  Step step = 0;
  LogIndex index = 0;
  core::Named<Declaration> declaration;
  std::optional<core::Plan> plan{};  // For the expected boxes.
};

// Asks where boxes of an open step are. Answered by a core::Plan.
struct Locate {
  std::string stream;
  core::Epoch epoch = 0;
  core::Pin pin;
  LogIndex index = 0;  // A replica that lagged behind this would pass a put off as a hole.
  core::Layout wanted;
  std::vector<Digest> past_layouts{};  // Of an earlier plan that covered `wanted`.
};

// Answered by a ClusterStatus.
struct Survey {};

// An attempt will never be committed. Left to linger, its fragments would take the room that was
// reserved for the next attempt. Answered by a core::Outcome.
struct Disown {
  Generation generation{};
  PutId put{};
};

struct Request {
  // The ledger's own commands are answered by a core::Outcome.
  using What = std::variant<Ping, Cancel, core::StreamCommand, Begin, Open, Locate, Survey,
                            core::Barrier, core::Drain, core::Remove, Disown>;
  std::uint64_t id = 0;
  Timeout patience{};  // After this long, the gateway answers with what it is waiting for.
  What what;
};

// A changed ClusterMap is sent, with id 0, ahead of any reply that could depend on it.
struct Reply {
  using What = std::variant<Pong, Error, core::Outcome, Grant, Opened, core::Plan, ClusterStatus,
                            ClusterMap>;
  std::uint64_t id = 0;
  What what;
};

// ---- Between nodes. Each sends on connections that it dialled, and any message may be lost.

// First on a connection.
struct Introduce {
  NodeId from = kNoNode;
  NodeId to = kNoNode;
  Address address;
};
// Answered on the same connection, with an empty Pong.
struct LinkCheck {};

struct Consensus {
  Bytes message;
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
};
// From a node that knows of no leader. Answered by a Pulse, if there is one.
struct Seek {
  core::NodeInfo node;
  std::uint64_t seat = 0;
  bool blank = false;            // It has nothing of any earlier cluster.
  std::set<NodeId> unreached{};  // Answered by Whereabouts.
};
// A node that has restarted knows only the addresses in its last snapshot, and needs the others to
// refound the ledger. The nodes that the cluster file lists have them, since all seek them out.
struct Whereabouts {
  NodeId node = 0;
  Address control;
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
};
struct Snapshot {
  Bytes snapshot;
};

struct Propose {
  NodeId node = kNoNode;
  Token token{};  // The same when a batch is sent again, so that one leader logs it once.
  Bytes batch;
};
struct Heartbeat {
  NodeId node = kNoNode;
  Incarnation incarnation{};
  std::uint64_t seat = 0;
  // The term and serial of the newest Pulse heard, since heartbeats may overtake each other.
  std::pair<std::uint64_t, std::uint64_t> pulse;
  // Since the last one:
  std::vector<SessionId> sessions;
  std::vector<std::pair<Token, Step>> putting;
  std::vector<Generation> receiving;
};

// From the leader, to a node whose heartbeats have stopped. It sends one straight back.
struct Summons {};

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
};

// For the leader, from any number of nodes. Each relay on the way merges these.
struct Upward {
  std::vector<Propose> batches{};
  std::vector<Heartbeat> heartbeats{};
  std::vector<Report> reports{};
};

using PeerMessage = std::variant<Consensus, Pulse, Seek, Subscribe, Entry, Snapshot, Upward,
                                 Summons, Probe, Report, Whereabouts>;

using ControlMessage = std::variant<Request, Introduce, LinkCheck, PeerMessage>;

}  // namespace sluice::wire
