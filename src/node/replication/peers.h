// Messages to other nodes, over connections that are made when needed.
#pragma once

#include <functional>
#include <map>
#include <memory>
#include <set>
#include <span>
#include <utility>

#include "core/records/overview.h"
#include "node/health/obstacles.h"
#include "node/replication/namesakes.h"
#include "node/self.h"
#include "wire/control_messages.h"

namespace sluice::node {

class Peers {
 public:
  // `deliver_to_self` is called from a task of its own.
  Peers(const Self& self, const core::Overview& state,
        std::function<void(wire::PeerMessage)> deliver_to_self);
  ~Peers();

  // Drops the message if the node cannot be reached.
  void Send(NodeId to, wire::PeerMessage message);
  // For a message that goes to many: encode it once, with Prepare.
  [[nodiscard]] static Bytes Prepare(wire::PeerMessage message);
  void SendPrepared(NodeId to, Bytes head);

  // A node says where it is. That outranks the ledger and the cluster file, which may be older.
  void Learn(NodeId node, const Address& address, std::span<const Card> cards = {});
  [[nodiscard]] std::optional<Address> Learned(NodeId node) const;
  // All that have said so.
  [[nodiscard]] std::set<NodeId> Acquaintances() const;
  // Another node says where it is. That is tried last.
  void Overhear(NodeId node, const Address& address);
  // Since the last call: those that a message could not be sent to, and that may have moved.
  [[nodiscard]] std::set<NodeId> TakeUnreached() { return std::exchange(unreached_, {}); }

  [[nodiscard]] wire::Origin origin() const;
  // Whether a node of that origin may be listened to. If not, it is noted as a foreigner.
  [[nodiscard]] bool Vet(NodeId node, const wire::Origin& theirs);
  // The same for each message of a caller, which must also have a right to its id.
  [[nodiscard]] bool Vet(const wire::Introduce& caller);
  // The caller is none if it has not introduced itself.
  [[nodiscard]] wire::LinkAnswer AnswerTo(const wire::Introduce& caller);
  // The address of another process that has this node's id and runs, if a peer has said so.
  [[nodiscard]] const std::optional<Address>& id_taken_by() const { return id_taken_by_; }
  // The index at which a later founding has gone on without this node's, if a peer has said so.
  [[nodiscard]] LogIndex GivenUpAt() const;
  struct Foreigner {
    wire::Origin origin;
    Instant heard_at;
  };
  // While it has no ledger: the founding that its fragments are of.
  void SpeakFor(FoundingId founding) { of_fragments_ = founding; }
  // At each tick in which it is a voter that has a leader.
  void NoteVoting() { voted_at_ = self_.loop.Now(); }
  // Those heard in the last few seconds.
  [[nodiscard]] const std::map<NodeId, Foreigner>& foreigners() const { return foreigners_; }

  [[nodiscard]] Obstacles& obstacles() { return obstacles_; }
  // Whether its control port answers. It connects, if need be, for the next time that this is
  // asked.
  [[nodiscard]] bool Reaches(NodeId node);

  [[nodiscard]] std::size_t UnsentBytes(NodeId to) const;
  // Whether the connection to the node failed, and no new one has worked, at `since` or later.
  [[nodiscard]] bool FailedSince(NodeId node, Instant since) const;
  // The same, but not for one that was only replaced for going quiet.
  [[nodiscard]] bool BrokeSince(NodeId node, Instant since) const;

  // Replaces connections that have gone quiet: after a partition, TCP's own retries can take
  // minutes. One to a node with several cards is replaced as soon as a new one is answered. Closes
  // idle ones.
  void Tick();

 private:
  class Link;

  Link& LinkTo(NodeId node);
  // Null if it cannot have a connection now.
  Link* Use(NodeId to);
  void ForgetStrangersAt(NodeId node);
  void WarnIfAlone();
  [[nodiscard]] FoundingId founding() const {
    return state_.index != 0 ? state_.founding() : of_fragments_;
  }
  [[nodiscard]] std::optional<Address> AddressOf(NodeId node, const Link& link) const;
  [[nodiscard]] std::span<const Card> CardsAt(NodeId node, const Address& address) const;

  const Self& self_;
  const core::Overview& state_;
  std::function<void(wire::PeerMessage)> deliver_to_self_;
  std::map<NodeId, std::unique_ptr<Link>> links_;
  std::set<NodeId> unreached_;
  std::map<NodeId, Foreigner> foreigners_;
  Namesakes namesakes_{state_};
  std::optional<Address> id_taken_by_;
  std::optional<Instant> voted_at_;
  FoundingId of_fragments_ = 0;
  GivenUpFoundings given_up_;  // Only those that this node has had.
  Obstacles obstacles_{self_};
  int checks_alone_ = 0;
  bool has_met_any_ = false;
  Pace lone_warnings_;
  Pace checks_;
  Pace card_checks_;
  io::Lifetime lifetime_;
};

}  // namespace sluice::node
