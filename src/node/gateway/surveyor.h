// Answers a request for the cluster's status. The ledger alone would call a node up for seconds
// after its death, so every node is asked: through the tree first, if there is one.
#pragma once

#include <map>
#include <set>

#include "io/coroutine.h"
#include "node/gateway/reply_room.h"
#include "node/replication/proposer.h"
#include "node/steps.h"

namespace sluice::node {

class Surveyor {
 public:
  Surveyor(const Self& self, const core::State& state, Peers& peers, const Feed& feed,
           Proposer& proposer, ReplyRoom& replies);

  // A node that is late is waited for as long as the leader would wait, or until `deadline`, and
  // for one full round however early that is. A hasty request does without one that its watchers
  // find silent too. A node that waits for nothing but what is `accepted` is told to go on.
  io::Coroutine<wire::Reply::What> Serve(Instant deadline, wire::Survey request,
                                         std::optional<wire::AcceptLoss> accepted = {});
  void Receive(wire::Report report);

 private:
  using Reports = std::map<NodeId, wire::Report>;
  struct Silences {
    bool end_the_wait = false;
    // Since when the survey has known that the node's watchers find it silent.
    std::map<NodeId, Instant> since{};
  };

  struct Survey {
    std::uint64_t serial = 0;
    bool has_quorum = false;
    std::shared_ptr<Reports> reports{};

    // It began no earlier than the other, and has heard from the same nodes.
    [[nodiscard]] bool Answers(const Survey& other) const;
  };
  // Of the calls that wait for their turn at the ReplyRoom.
  struct Queue {
    std::map<std::uint64_t, std::weak_ptr<const Survey>> waiting;
    Survey answered;
    std::optional<ClusterStatus> status;
  };

  // A long status is made once for all the calls that wait together.
  io::Coroutine<wire::Reply::What> AnswerInTurn(std::shared_ptr<const Survey> own);
  io::Coroutine<ClusterStatus> StatusFrom(Survey survey);
  // On a node with no ledger: the others, beyond the founders, that have called it.
  [[nodiscard]] std::set<NodeId> Unlisted() const;
  void PassOnConsent(const Reports& reports, const wire::AcceptLoss& accepted);
  void PassOnConsentToMemory(const Reports& reports, const wire::AcceptLoss& accepted);
  static void NoteUnseenMemory(const Reports& reports, ClusterStatus& status);
  [[nodiscard]] std::string WhyUnprotected(const Reports& reports,
                                           const ClusterStatus& status) const;
  void AskTheRest(const Reports& reports, std::uint64_t survey);
  // Returns whether all came in before `patience` had passed.
  io::Coroutine<bool> Await(const Reports& reports, Silences& silences, Duration patience);
  void NoteSilences(Silences& silences) const;
  [[nodiscard]] bool AllIn(const Reports& reports, const Silences& silences,
                           Instant asked_at) const;
  // By node: whether every fragment that is placed on it could be read from it just now.
  [[nodiscard]] std::vector<bool> Serving(const Reports& reports) const;
  [[nodiscard]] bool Protected(const Reports& reports, const std::vector<bool>& serving) const;
  // `unit` is the domain or the rack.
  [[nodiscard]] bool QuorumOutlasts(const Reports& reports, NodeId core::Node::*unit,
                                    std::size_t losses) const;
  void DoubtDurability(const Reports& reports, ClusterStatus& status) const;
  [[nodiscard]] ClusterStatus Summarise(const Reports& reports, bool has_quorum) const;

  const Self& self_;
  const core::Overview& state_;
  Steps steps_;
  Peers& peers_;
  const Feed& feed_;
  Proposer& proposer_;
  ReplyRoom& replies_;
  std::uint64_t serial_ = 0;
  std::map<std::uint64_t, std::weak_ptr<Reports>> surveys_;
  std::weak_ptr<Queue> queue_;
};

}  // namespace sluice::node
