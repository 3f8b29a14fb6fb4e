// Messages on a node's control port. Frames have no body. A head sent to the port is one encoded
// ControlMessage, and a head sent back is one Reply.
#pragma once

#include <set>
#include <variant>

#include "wire/client_messages.h"
#include "wire/peer_messages.h"

namespace sluice::wire {

inline constexpr std::size_t kMaxRequestBytes = 32 * kMiB;
inline constexpr std::size_t kMaxReplyBytes = 2 * kGiB;  // and between nodes: snapshots

// Whose ledger a node has. Nodes of two foundings take nothing from each other, unless
// one has gone on from the other.
struct Origin {
  FoundingId founding = 0;
  bool used = false;  // By any client.
  GivenUpFoundings given_up{};
  std::uint32_t ids_known =
      0;  // If it has given up any: it has never heard of nodes from this id on.
  std::set<FoundingId> foreign{};  // It serves on, whatever these say of it.
  bool operator==(const Origin&) const = default;
};
// First on a connection between nodes, and again when its sender's origin has changed.
struct Introduce {
  NodeId from = kNoNode;
  NodeId to = kNoNode;
  Address address;
  Origin origin{};
  std::vector<Card> cards{};
  Incarnation incarnation{};
  std::uint64_t disk = 0;
  Checksum checksum = Sum();
  [[nodiscard]] Checksum Sum() const {
    return ChecksumOf(Encode(origin)) + ChecksumOf(Encode(std::pair(from, address))) +
           ChecksumOf(Encode(std::pair(incarnation, disk)));
  }
};
// Answered on the same connection, with a LinkAnswer.
struct LinkCheck {};
// Another process has the caller's id, by the ledger as of that entry, and runs.
struct IdTaken {
  Address holder;
  LogIndex as_of = 0;
};
struct LinkAnswer {
  Origin origin;
  std::string obstacle{};  // Why the node cannot call the one that asked, if so.
  NodeId from = kNoNode;
  Incarnation incarnation{};
  std::optional<IdTaken> taken{};
  Checksum checksum = Sum();
  [[nodiscard]] Checksum Sum() const {
    return ChecksumOf(Encode(origin)) + ChecksumOf(Encode(std::pair(incarnation, taken)));
  }
};
inline constexpr std::size_t kMaxLinkAnswerBytes = 4 * kKiB;
// From a client whose gateway fails it, to a voter. Answered on the same connection, with a Pong.
struct Renew {
  Ping ping;
};

using ControlMessage = std::variant<Request, Introduce, LinkCheck, PeerMessage, Renew>;

}  // namespace sluice::wire
