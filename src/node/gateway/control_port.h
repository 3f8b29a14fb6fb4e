// The connections that clients and other nodes make to this node's control port.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>

#include "node/descriptor_shares.h"
#include "node/gateway/call_room.h"
#include "node/gateway/gateway.h"
#include "node/gateway/intake.h"
#include "node/gateway/surveyor.h"
#include "node/replication/replica_checker.h"

namespace sluice::node {

class HistoryDesk;

class ControlPort {
 public:
  struct Parts {
    const Self& self;
    const core::Overview& state;
    Peers& peers;
    const Feed& feed;
    Gateway& gateway;
    Surveyor& surveyor;
    HistoryDesk& history_desk;
    const ReplicaChecker& replica_checker;
    std::function<wire::Pong()> pong;
    std::function<void(NodeId, wire::PeerMessage)> deliver;
    DescriptorShares descriptors;
    // A peer's long message has begun to arrive. The result is kept until it has been handled.
    std::function<std::shared_ptr<const void>(std::size_t bytes)> make_room;
  };

  explicit ControlPort(Parts parts);
  ~ControlPort();

  void Accept(std::unique_ptr<io::Channel> channel);
  // Hangs up on callers that hold what others wait for: a place on a full port, without having
  // become peers or clients in time, or the memory of a long message that has stopped moving.
  void Tick();
  // Tells the clients which nodes are shunned now, but for those who will hear it from a neighbour.
  void Announce();
  // The clients heard from since the last call.
  [[nodiscard]] wire::Heartbeat TakeLeases();
  // Adds those to them that are not yet due to renew again, for when heartbeats have been lost.
  void RepeatLeases();
  // Whether bytes have come from the node since this was last asked, but no whole message.
  [[nodiscard]] bool LongMessageArrives(NodeId from);
  // Of the long replies that clients have yet to take, and the short ones among them.
  [[nodiscard]] std::size_t UnsentBytes();

 private:
  class Connection;

  const Bytes& MapReply();
  void NoteRenewal(const wire::Ping& ping);
  void LetIn(std::uint64_t serial, Intake::Room room);
  void CloseStalled(const std::set<std::uint64_t>& serials);
  // Why there is no room for one more client, if so.
  [[nodiscard]] std::optional<Error> RefusalOf(const wire::Ping& first);

  Parts parts_;
  std::size_t most_calls_;
  std::size_t calls_ = 0;  // In progress, on all connections.
  CallRoom call_room_;
  std::size_t clients_ = 0;
  Pace warnings_;
  Pace unread_renewals_;
  wire::Heartbeat leases_;
  std::pair<std::uint64_t, Bytes> map_reply_;  // version, encoding
  std::uint64_t announced_to_all_ = 0;         // Sums up the term and the silent nodes.
  std::uint64_t serial_ = 0;
  Intake intake_;
  std::set<std::uint64_t> held_back_;          // The connections whose long requests wait,
  std::set<std::uint64_t> gathering_;          // those whose are arriving,
  std::set<std::uint64_t> backed_up_;          // and those that may have long replies to send.
  std::map<NodeId, std::uint64_t> last_from_;  // Each peer's newest connection.
  std::map<std::uint64_t, std::unique_ptr<Connection>> connections_;
};

}  // namespace sluice::node
