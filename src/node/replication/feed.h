// Carries committed entries from the leader to every node, down a tree, and with them the news of
// who leads. Raft itself involves only the voters, and tells even them of a commit late.
#pragma once

#include <algorithm>
#include <deque>
#include <functional>
#include <map>

#include "consensus/member.h"
#include "node/replication/peers.h"

namespace sluice::node {

class Feed {
 public:
  // Received entries and snapshots go to `replica`. `herald` is told of each node that is about to
  // be sent a snapshot.
  Feed(const Self& self, const core::Overview& state, Peers& peers, consensus::Host& replica,
       std::function<void(NodeId)> herald = nullptr);

  // kNoNode until one is heard of.
  [[nodiscard]] NodeId leader() const { return pulse_.leader; }
  [[nodiscard]] std::uint64_t term() const { return pulse_.term; }
  [[nodiscard]] std::pair<std::uint64_t, std::uint64_t> newest_pulse() const {
    return {pulse_.term, pulse_.serial};
  }
  [[nodiscard]] const wire::Shunning& shunning() const { return pulse_.shunning; }
  [[nodiscard]] const wire::Lifeline& lifeline() const { return pulse_.lifeline; }
  [[nodiscard]] const Tree& tree() const { return tree_; }
  // The next node on the way to the leader. On the leader, itself.
  [[nodiscard]] NodeId upstream() const { return upstream_; }
  // Changes with the term, and with any hop of that way. What was on the old way may be lost.
  [[nodiscard]] std::uint64_t route() const { return HashOf(term(), upstream_, upstream_route_); }
  [[nodiscard]] std::size_t subscribers() const { return subscribers_.size(); }
  // Whether the leader has been heard from lately,
  [[nodiscard]] bool InTouch() const { return Lately(heard_at_); }
  // and whether this replica had caught up with it then.
  [[nodiscard]] bool Current() const { return Lately(current_at_); }
  [[nodiscard]] bool EverInTouch() const { return heard_at_.has_value(); }
  // Whether the leader has said that it does not hear this node.
  [[nodiscard]] bool Unheard() const {
    return std::ranges::binary_search(pulse_.unheard, self_.id());
  }
  // Whether it has every entry that the leader is known to have applied.
  [[nodiscard]] bool CaughtUp() const { return replica_.Applied() >= pulse_.index; }

  // Those up to the replica's index, if all are still kept.
  [[nodiscard]] std::optional<std::vector<Bytes>> EntriesAfter(LogIndex index) const;
  // To be called before the replica applies an entry, wherever that came from.
  void Publish(LogIndex index, ByteView entry);
  // To be called when the replica has jumped to a snapshot.
  void Restart();
  // The same, if that may be behind where it was.
  void GoBack();
  // Before a pulse is received. Terms count anew in a cluster that was put back, so a node that has
  // lost its leader listens to one of a lower term, as it would after a restart.
  void AllowForRestore(const wire::Pulse& pulse);
  // On the leader, about every 50 ms.
  void Pulse(std::uint64_t term, const wire::Shunning& shunning, wire::Lifeline lifeline = {},
             std::vector<NodeId> unheard = {});
  // Tells a node who leads, if that is known.
  void Greet(NodeId node);
  void SendToSubscribers(const wire::PeerMessage& message);
  // For when the leader does not hear this node. The fault may lie with any relay above it, so it
  // takes a way that has none of them, from the next Tick on.
  void LeaveBranch();

  void Receive(NodeId from, const wire::Pulse& pulse);
  void Receive(NodeId from, const wire::Subscribe& subscription);
  void Receive(NodeId from, const wire::Entry& entry);
  void Receive(NodeId from, const wire::Snapshot& snapshot);
  // Pulses are behind a long message from the upstream, which is still arriving.
  void HearPartOfMessage();
  void Tick();

 private:
  struct Subscriber {
    LogIndex next = 0;
    Instant renewed_at;
    Pace snapshots;
  };

  void DiscountOwnStall(Instant now);
  [[nodiscard]] bool Lately(std::optional<Instant> moment) const;
  [[nodiscard]] NodeId BestUpstream() const;
  void Detour(std::uint64_t detours);
  void ForgetLeader();
  void Replant();
  void Subscribe(bool missed_some);
  void NoteProgress(LogIndex applied);
  void CatchUp(NodeId node, Subscriber& subscriber, LogIndex applied);

  const Self& self_;
  const core::Overview& state_;
  Peers& peers_;
  consensus::Host& replica_;
  std::function<void(NodeId)> herald_;

  struct LowerTerm {
    std::uint64_t term = 0;
    Instant since;  // Its leader has been heard without a break.
    Instant heard_at;
  } lower_term_;
  wire::Pulse pulse_;  // The newest.
  std::optional<Instant> heard_at_;
  std::optional<Instant> current_at_;
  std::optional<LogIndex> catching_up_to_;
  std::pair<std::uint64_t, std::uint64_t> forwarded_;  // term, serial

  Tree tree_;
  std::uint64_t tree_version_ = 0;  // of the ledger's map
  NodeId upstream_ = kNoNode;
  std::uint64_t upstream_route_ = 0;
  Instant upstream_heard_at_;
  // Upstreams that have failed since the last return to the tree.
  std::uint64_t detours_ = 0;
  Instant detour_at_;
  std::optional<Instant> ticked_at_;
  Pace renewals_;
  Pace refetches_;

  std::deque<Bytes> recent_;  // Prepared messages, up to the replica's index.
  std::size_t recent_bytes_ = 0;
  std::map<NodeId, Subscriber> subscribers_;
  NodeId snapshot_to_ = kNoNode;
};

}  // namespace sluice::node
