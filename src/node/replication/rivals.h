// The copies of the ledger that this node has met, and that are of another history than its
// replica (core/membership/rivals.h): its own former one, and those that a salvage has fetched.
#pragma once

#include <map>
#include <optional>
#include <set>

#include "consensus/host.h"
#include "core/ledger.h"
#include "node/replication/proposer.h"

namespace sluice::node {

class Rivals {
 public:
  explicit Rivals(core::Ledger& ledger) : ledger_(ledger) {}

  // The node must not join meanwhile, which would replace its copy on disk.
  [[nodiscard]] bool HasToTell() const { return ledger_.displaced().has_value(); }
  // Has the ledger end what the node's former history saw end. The replica must be current.
  void Tell(Proposer& proposer);

  // See consensus::Host for these four.
  [[nodiscard]] consensus::Branch OwnBranch() const;
  [[nodiscard]] Bytes OwnCopy() const;
  [[nodiscard]] bool Lacks(NodeId holder, const consensus::Branch& branch);
  void Take(ByteView copy);

  // One that has taken over from the replica's history.
  [[nodiscard]] std::optional<core::Ledger> Successor() const;
  // Ends in a ledger that has just been salvaged what any of them saw end.
  void Reconcile(core::Ledger& salvaged) const;
  // After the replica has moved.
  void ForgetFetched();

 private:
  struct Fetched {
    LogIndex index = 0;
    Bytes copy;
  };

  core::Ledger& ledger_;
  bool telling_ = false;
  std::map<Era, Fetched> fetched_;  // The furthest of each.
  std::map<NodeId, Era> holders_;
};

}  // namespace sluice::node
