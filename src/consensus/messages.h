// What members send each other. Any message may be lost, late or repeated.
#pragma once

#include <optional>
#include <variant>

#include "consensus/log.h"

namespace sluice::consensus {

// Raft's messages go from seat to seat. Only Append has entries.
struct Append {
  Position previous;
  LogIndex committed = 0;
};
struct AppendReply {
  LogIndex rejected = 0;  // The index of `previous`, if the follower's log lacks it.
  LogIndex last = 0;      // How far the logs match; or after a rejection, where to try next.
};
struct VoteRequest {
  Position last;
  bool trial = false;   // A pre-vote, which changes no term.
  bool forced = false;  // Answer even if a leader is known.
};
struct VoteReply {
  bool granted = false;
  bool trial = false;
};
struct TakeOver {
  Position last;
};

struct RaftMessage {
  SeatId from = 0;
  SeatId to = 0;
  Term term = 0;
  std::variant<Append, AppendReply, VoteRequest, VoteReply, Snapshot, TakeOver> body;
};

// Refounding's messages go from node to node. Inquire and Renounce are answered with a Testimony.
struct Inquire {
  Duration sent{};  // By the sender's clock.
};
struct Renounce {
  Term ballot = 0;
  Position last;  // Of the coordinator's log.
  Inquire inquire;
};
struct Testimony {
  SeatId seat = 0;
  bool live = false;  // The seat has a log. Otherwise `last` is an inherited log's, or zero.
  bool led = false;
  Term term = 0;
  Position last;
  LogIndex committed = 0;        // As far as it knows. No shorter log may refound the group.
  NodeId promised_to = kNoNode;  // The coordinator for whose ballot, `term`, the seat was drawn.
  Inquire answers;
  LogIndex applied = 0;
  Disk disk{};
  Bytes provenance{};
};
// With its entries, a whole log for a voter that has none yet.
struct Founding {
  Term term = 0;
  Snapshot snapshot;
};
// Asks for the host's state, for a salvage.
struct Fetch {};
struct Fetched {
  Bytes state;
};

using Message = std::variant<RaftMessage, Inquire, Renounce, Testimony, Founding, Fetch, Fetched>;

void Send(Host& host, NodeId to, const Message& message, Entries entries = {});
// Nothing unless it is well formed, in shape and in meaning.
[[nodiscard]] std::optional<WithEntries<Message>> Parse(NodeId from, ByteView bytes);

// How long a snapshot may take to arrive on a slow link, and so how soon it is worth repeating.
[[nodiscard]] Duration DeliveryAllowance(std::size_t state_bytes);

}  // namespace sluice::consensus
