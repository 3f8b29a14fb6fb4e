// A client's connection to its gateway, which may be any node. It renews the client's lease, and
// moves to another node when this one is silent, shunned or cut off from the leader. Meanwhile
// the voters renew the lease. On a crowded host, one client renews the leases of all.
#pragma once

#include <functional>
#include <map>
#include <memory>

#include "base/recent_peak.h"
#include "client/gateway/gateway_connection.h"
#include "client/gateway/host_voice.h"
#include "client/gateway/scouts.h"
#include "client/gateway/voter_calls.h"
#include "io/shortage.h"
#include "io/silence.h"
#include "wire/cluster_file.h"
#include "wire/control_messages.h"

namespace sluice::client {

// Reads the cluster file. Called again whenever the cluster cannot be reached.
using ClusterSource = std::function<Result<wire::ClusterFile>()>;

class GatewayLink final : private io::Receiver {
 public:
  using OnReply = std::function<void(wire::Reply::What)>;

  // Told why the gateway holds a request back, well before its deadline. A gateway that was left
  // may still do so after the request has failed.
  using OnHeld = GatewayConnection::OnHeld;

  struct Hooks {
    std::function<void(const ClusterMap&)> on_map;
    // At least four times a second. It is told by how much this process was late for that.
    std::function<void(Duration)> on_tick;
    std::function<wire::Ping()> ping;
    std::function<void(NodeId)> on_silent;
    std::function<bool(NodeId)> suspected;  // by the data path
    std::function<void(NodeId)> on_doubt;   // At each tick while the gateway's answer is overdue.
    // A renewal has reached a node that has a leader, this long after the last one that did.
    std::function<void(Duration)> on_heard;
  };

  // Destroying it withdraws the request.
  class Ticket {
   public:
    Ticket(GatewayLink& link, std::uint64_t id) : link_(link), id_(id) {}
    Ticket(const Ticket&) = delete;
    Ticket& operator=(const Ticket&) = delete;
    ~Ticket() {
      io::Survive([this] { link_.Withdraw(id_); });
    }

   private:
    GatewayLink& link_;
    std::uint64_t id_;
  };

  GatewayLink(io::Loop& loop, SessionId session, ClusterSource source, Hooks hooks);

  // One try: if the connection fails the reply is an Error, perhaps before this returns.
  [[nodiscard]] Ticket Ask(Timeout patience, wire::Request::What what, OnReply on_reply,
                           OnHeld on_held = {});
  // Sends a request whose reply, or loss, does not matter.
  void Tell(wire::Request::What what);
  void MoveOn(std::string_view why);
  // Leaves time for a second node, if the first is silent. With none for a third, it calls several.
  void ConnectWithin(Timeout left);
  // From now on its neighbours can speak for it. It comes to that by itself after a second.
  void JoinHost();
  // Takes news of which nodes are shunned, from another node.
  void Heed(wire::Shunning shunning);
  // Another node has just answered what it was asked then.
  void NoteWitness(Instant asked_at);

  // Fixed once a node has answered.
  [[nodiscard]] const wire::Credentials& credentials() const { return cluster_.credentials; }
  // The furthest entry that any answer has followed.
  [[nodiscard]] LogIndex seen() const { return seen_.index; }
  [[nodiscard]] const core::Landmark& landmark() const { return seen_; }
  // An answer that a neighbour had for this client has followed that.
  void NoteSeen(const core::Landmark& landmark) {
    if (landmark.era == seen_.era && landmark.index > seen_.index) seen_ = landmark;
  }
  [[nodiscard]] const StripePolicy& policy() const { return map_.policy; }
  // Dead or removed, by the map.
  [[nodiscard]] bool IsGone(NodeId node) const;
  [[nodiscard]] bool AnyIsGone() const { return any_is_gone_; }
  // What it knows of the nodes' states and roles, in short.
  [[nodiscard]] std::uint64_t View() const;
  // Whether its host has enough clients for them to share their messages.
  [[nodiscard]] bool in_crowd() const { return in_crowd_; }
  [[nodiscard]] std::uint32_t parity() const { return map_.policy.parity; }
  [[nodiscard]] std::uint64_t map_version() const { return map_.version; }
  [[nodiscard]] std::uint64_t max_request_items() const { return map_.max_request_items; }
  // Whether it has called several nodes, of which none has ever answered or refused.
  [[nodiscard]] bool AllWereSilent() const {
    return !ever_answered_ && silences_ > 1 && silences_ == failures_;
  }
  // One that it has left may yet say why it holds a request.
  [[nodiscard]] bool hears_old_gateway() const { return left_ != nullptr; }
  [[nodiscard]] bool awaiting_pong() const { return awaiting_pong_; }
  // Null until a node has answered.
  [[nodiscard]] const std::shared_ptr<const WayToVoters>& way_to_voters() const {
    return way_to_voters_;
  }
  [[nodiscard]] HostVoice::ForKeeper voice_for_keeper() const {
    return voice_ ? voice_->for_keeper() : HostVoice::ForKeeper();
  }

 private:
  struct Asked {
    OnReply on_reply;
    OnHeld on_held;
    bool needs_leader = true;
  };

  struct PlannedTick {
    Instant at;
    Duration period{};
  };

  io::Landing OnHead(ByteView head, std::size_t body_bytes) override;
  void OnClosed(const Error& why) override;
  void OnPong(const wire::Pong& pong);
  void OnVotersAnswer();
  void NoteHeard();
  void CopyWayToVoters();
  void CallVotersIfDue(Duration awake);
  void Adopt(wire::Shunning shunning);

  Status Dial();
  Address Choose();
  void Identify();
  Status Send(std::uint64_t id, Timeout patience, wire::Request::What what);
  void SendPing(std::vector<wire::Word> words = {});
  // At each tick, which was planned for `period` after the last, and came `late`.
  void JoinInWithHost(Duration period, Duration late);
  void PingIfDue();
  void Withdraw(std::uint64_t id);
  void Arm(Duration period) { Arm({loop_.Now() + period, period}); }
  void Arm(PlannedTick tick);
  void SpareQuickTick();
  void Tick(Duration period);
  void Watch(Duration period);
  void LeaveFor(std::string why);
  void KeepListening();
  [[nodiscard]] bool AwaitsWitness() const;

  io::Loop& loop_;
  ClusterSource source_;
  Hooks hooks_;
  wire::ClusterFile cluster_;
  ClusterMap map_;
  bool any_is_gone_ = false;
  wire::Shunning shunning_;
  core::Landmark seen_;
  bool hurried_ = false;
  bool ever_answered_ = false;
  std::vector<Address> silent_;     // Until then.
  std::vector<Address> tried_;      // Those, and the ones that have refused.
  std::size_t failures_ = 0;        // In a row.
  std::size_t silences_ = 0;        // Among those.
  std::size_t turn_ = 0;            // Of the cards. A pong does not prove one, since it is small.
  std::optional<Error> wrong_key_;  // As a node has said, if none has ever answered.
  Scouts scouts_;
  VoterCalls voter_calls_{loop_, [this] { OnVotersAnswer(); }};
  std::shared_ptr<const WayToVoters> way_to_voters_;
  std::uint64_t way_made_for_ = 0;

  std::unique_ptr<GatewayConnection> connection_;
  std::unique_ptr<GatewayConnection> left_;  // For a few seconds, or until another is answered.
  Instant left_at_;
  Address address_;
  std::optional<NodeId> node_;
  Instant dialled_at_;
  std::uint64_t serial_ = 0;
  std::map<std::uint64_t, Asked> asked_;

  SessionId session_;
  Instant began_at_ = loop_.Now();
  std::optional<HostVoice> voice_;
  bool in_crowd_ = false;  // Both as of the last tick.
  bool spoken_for_ = false;
  bool pinged_in_crowd_ = false;
  Instant spoken_for_at_ = Instant::min();

  Instant active_at_;  // The last request or reply.
  Instant pinged_at_;
  Instant scouted_at_;
  Instant heard_at_ = loop_.Now();
  bool awaiting_pong_ = false;
  std::string awaited_;  // Why the cluster has no leader, as a node last said.
  io::Silence silence_;  // Since the ping.
  io::Excuse excuse_;
  std::optional<Instant> witnessed_at_;  // When another node first answered in that silence.
  Duration witness_took_{};
  Duration patience_;
  RecentPeak lull_;  // Silences that ended well, such as those behind this host's own bytes.
  Duration slack_{};
  Instant patience_changed_at_;

  PlannedTick tick_;
  std::optional<PlannedTick> displaced_tick_;  // By a request's quicker one.
  int spared_ticks_ = 0;                       // Since the last.
  std::unique_ptr<io::Lifetime> timer_;
};

}  // namespace sluice::client
