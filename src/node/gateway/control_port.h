// The connections that clients and other nodes make to this node's control port.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>

#include "node/descriptor_shares.h"
#include "node/gateway/gateway.h"
#include "node/gateway/surveyor.h"
#include "node/replication/referee.h"

namespace sluice::node {

class ControlPort {
 public:
  struct Parts {
    const Self& self;
    const core::Overview& state;
    Peers& peers;
    const Feed& feed;
    Gateway& gateway;
    Surveyor& surveyor;
    const Referee& referee;
    std::function<wire::Pong()> pong;
    std::function<void(NodeId, wire::PeerMessage)> deliver;
    DescriptorShares descriptors;
  };

  explicit ControlPort(Parts parts);
  ~ControlPort();

  void Accept(std::unique_ptr<io::Channel> channel);
  // While the port is full, hangs up on callers that have not become peers or clients in time.
  void Tick();
  // Tells every client which nodes are shunned now.
  void Announce();
  // The clients heard from since the last call.
  [[nodiscard]] wire::Heartbeat TakeLeases();
  // Whether bytes have come from the node since this was last asked, but no whole message.
  [[nodiscard]] bool LongMessageArrives(NodeId from);
  // Of the plans that clients have yet to take, and the replies among them.
  [[nodiscard]] std::size_t UnsentBytes();

 private:
  class Connection;

  const Bytes& MapReply();
  // Why there is no room for one more client, if so.
  [[nodiscard]] std::optional<Error> RefusalOf(const wire::Ping& first);

  Parts parts_;
  std::size_t most_calls_;
  std::size_t calls_ = 0;  // In progress, on all connections.
  std::size_t clients_ = 0;
  Pace warnings_;
  wire::Heartbeat leases_;
  std::pair<std::uint64_t, Bytes> map_reply_;  // version, encoding
  std::uint64_t serial_ = 0;
  std::set<std::uint64_t> backed_up_;          // The connections that may have plans to send.
  std::map<NodeId, std::uint64_t> last_from_;  // Each peer's newest connection.
  std::map<std::uint64_t, std::unique_ptr<Connection>> connections_;
};

}  // namespace sluice::node
