// The links to all nodes, and which nodes are worth asking. See journal/data-path.md.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/spread.h"
#include "transfer/flow/flow.h"
#include "transfer/links/bond.h"
#include "transfer/links/link.h"
#include "wire/handshake.h"

namespace sluice::transfer {

// Best first.
enum class Standing : std::uint8_t {
  kGood,
  kSlow,     // So its peers find.
  kSilent,   // Likewise.
  kDead,     // So the map says, but it may yet answer.
  kSuspect,  // It failed us, and has not answered since.
  kUnknown,  // It is newer than the map, so it cannot be asked.
  kRemoved,  // It holds nothing, and cannot be asked.
};

// Every call is answered in the end: a node that falls silent is cut off and becomes suspect, until
// it answers a ping. Asking a dead or suspect node is a last resort, so it is given seconds.
// When a node is shunned or declared dead, the calls that wait for it are told so.
class Links final : Link::Observer {
 public:
  // With a `flow`, it shares the host's address book and cards, and tells when bytes are under way.
  Links(io::Loop& loop, wire::Credentials credentials, Flow* flow = nullptr);
  ~Links();

  void SetMap(const ClusterMap& map);
  [[nodiscard]] const ClusterMap& map() const { return map_; }

  [[nodiscard]] Standing StandingOf(NodeId node) const;
  [[nodiscard]] NodeId DomainOf(NodeId node) const;
  [[nodiscard]] Site SiteOf(NodeId node) const;
  // Whether stripes go by racks, and so many hosts of its rack are silent that all may be.
  [[nodiscard]] bool InDarkRack(NodeId node) const;
  // Whether it is neither shunned, nor keeping this client waiting.
  [[nodiscard]] bool Prompt(NodeId node) const;
  // A prompt node in another failure domain: the one used last, or else any.
  [[nodiscard]] std::optional<NodeId> WitnessTo(NodeId node) const;
  // Whether it has failed this client, and never answered it, though the cluster finds it well.
  [[nodiscard]] bool OutOfReach(NodeId node) const;
  [[nodiscard]] std::uint64_t RepliesFrom(NodeId node) const;
  // For messages: its number and address, and why it is suspect.
  [[nodiscard]] std::string Describe(NodeId node) const;

  // On somebody else's evidence. Calls in progress go on.
  void Suspect(NodeId node);

  // Makes the connection now, if there is none, for requests that are to come.
  void Prepare(NodeId node) { Use(node).Connect(); }
  void Ask(NodeId node, Call& call) { Use(node).Ask(call); }
  void Tell(NodeId node, Request request) { Use(node).Tell(std::move(request)); }

 private:
  struct Peer;

  void OnReply(NodeId node) override;
  void OnFailure(NodeId node, const std::string& why) override;
  [[nodiscard]] AddressBook addresses() const override;

  Bond& Use(NodeId node);
  void CloseSurplus();
  [[nodiscard]] bool AnyIsBusy() const;
  void TickLater();
  void Tick();
  void Listen(Peer& peer, Duration elapsed);
  void NoteLife(Peer& peer);
  [[nodiscard]] Duration PatienceWith(const Peer& peer) const;
  void FindDarkRacks();
  void ProbeLater(NodeId node, Duration delay);

  io::Loop& loop_;
  wire::Credentials credentials_;
  Flow* flow_;
  DuplexLoads loads_without_flow_;
  ClusterMap map_;
  std::vector<std::unique_ptr<Peer>> peers_;  // By NodeId; null until first used.
  std::vector<Peer*> open_;                   // Those that may have a connection.
  std::vector<Peer*> watched_;  // Those that have been used since a tick found them idle.
  std::vector<NodeId> dark_racks_;
  std::uint64_t uses_ = 0;
  bool ticking_ = false;
  Instant last_tick_;
  io::Lifetime ticks_;  // Urgent only while a node may owe an answer.
  io::Lifetime lifetime_;
};

// "node 1 at a:7001, node 2 at b:7001 (connection refused) and 5 more"
[[nodiscard]] std::string DescribeAll(const Links& links, std::span<const NodeId> nodes);

}  // namespace sluice::transfer
