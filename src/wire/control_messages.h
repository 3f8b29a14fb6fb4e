// Messages on a node's control port. Frames have no body. A head sent to the port is one encoded
// ControlMessage, and a head sent back is one Reply.
#pragma once

#include <variant>

#include "wire/client_messages.h"
#include "wire/peer_messages.h"

namespace sluice::wire {

inline constexpr std::size_t kMaxRequestBytes = 32 * kMiB;
inline constexpr std::size_t kMaxReplyBytes = 2 * kGiB;  // and between nodes: snapshots

// First on a connection between nodes.
struct Introduce {
  NodeId from = kNoNode;
  NodeId to = kNoNode;
  Address address;
};
// Answered on the same connection, with an empty Pong.
struct LinkCheck {};

using ControlMessage = std::variant<Request, Introduce, LinkCheck, PeerMessage>;

}  // namespace sluice::wire
