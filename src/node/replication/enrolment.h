// Gets a node into the cluster and keeps it there: founding a new cluster, finding the leader,
// joining after a start or after being declared dead, and reporting recovery.
#pragma once

#include <map>
#include <set>

#include "node/replication/impasse.h"
#include "node/replication/past.h"
#include "node/upkeep/keeper.h"

namespace sluice::node {

class Enrolment {
 public:
  // `has_fragments`: an earlier process left some in the store.
  Enrolment(const Self& self, const core::Overview& state, Peers& peers, Feed& feed,
            consensus::Member& member, Proposer& proposer, const Keeper& keeper,
            const Impasse& impasse, Past past, bool has_fragments);

  void Receive(NodeId from, wire::Seek seek);
  void Tick(bool may_join);

  // The node was removed or may not join, or another process has taken its id.
  [[nodiscard]] bool Dismissed() const;
  // Why it may not join, if so.
  [[nodiscard]] const std::optional<Error>& refusal() const { return refusal_; }
  // What a cluster that is not yet founded is waiting for, if this node knows.
  [[nodiscard]] std::string Awaiting() const;
  // The folders that keep it from founding the cluster anew.
  [[nodiscard]] consensus::Lack Lacking() const;
  // For the operator, while Peers has foreigners.
  [[nodiscard]] std::string DescribeForeigners() const;

 private:
  struct Seeker {
    wire::Seek seek;
    Instant heard_at;
  };

  [[nodiscard]] bool Blank() const;
  [[nodiscard]] bool Fresh(const Seeker& seeker) const;
  // These are for the first node in the cluster file, while it is blank.
  [[nodiscard]] bool FoundedBefore() const;
  [[nodiscard]] std::set<NodeId> Absent() const;
  [[nodiscard]] std::set<FoundingId> Recalled() const;
  [[nodiscard]] bool HasEnded(FoundingId founding) const;
  [[nodiscard]] std::set<NodeId> SilentJoiners() const;
  [[nodiscard]] bool CannotTell() const;  // Whether the cluster is new.
  [[nodiscard]] std::string WhyTooFewRacks() const;
  void ConsiderFounding();
  void Found();

  void Seek();
  void Join();
  void CallOnStrays();
  void MeetForeigners();
  void Attest();
  void Propose(core::Command command);

  const Self& self_;
  const core::Overview& state_;
  Peers& peers_;
  Feed& feed_;
  consensus::Member& member_;
  Proposer& proposer_;
  const Keeper& keeper_;
  const Impasse& impasse_;
  const Past past_;
  const bool saw_cluster_;

  std::map<NodeId, Seeker> seekers_;  // On that node.
  std::optional<Instant> all_blank_since_;
  std::vector<NodeId> contacts_;
  std::size_t next_to_ask_ = 0;
  bool proposing_ = false;
  std::optional<Error> refusal_;
  std::optional<core::Landmark> unattested_;  // Where its ledger stood when it lost touch.
  std::optional<std::uint64_t> enrolled_in_;  // An era. A salvage may forget that it joined.
  Pace seeks_;
  Pace calls_;
  Pace warnings_;
};

}  // namespace sluice::node
