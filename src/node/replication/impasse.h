// A cluster that cannot go on without some nodes or their folders: saying so, and the consent to
// go on without them. Only a node that would begin the salvage or the founding knows what is
// lacking.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "consensus/host.h"
#include "node/replication/peers.h"

namespace sluice::node {

// As in: node 1 ("/scratch/sluice" on host "b"), node 2 (...).
[[nodiscard]] std::string NameFolders(const std::vector<core::NodeInfo>& nodes);

class Impasse {
 public:
  Impasse(const Self& self, const core::Overview& state, Peers& peers)
      : self_(self), state_(state), peers_(peers) {}

  // `lack` and `awaiting` are this node's own findings, and usually empty.
  void Tick(const consensus::Lack& lack, const std::string& awaiting, bool in_touch);
  void Receive(const wire::Consent& consent);
  void Receive(wire::Stalled stalled);

  // What it costs to go on. Silent nodes in more domains than the parity covers are given up only
  // by name, since they may be the voters, and serving.
  [[nodiscard]] LossAtStake AtStake(const consensus::Lack& lack) const;
  // An operator's word covers the nodes and the loss that it names, while the command runs. Consent
  // in advance covers no silent node, and counts only unbroken time.
  [[nodiscard]] bool Accepts(const consensus::Lack& lack) const;
  [[nodiscard]] bool AreGone(const std::set<NodeId>& silent) const;

  // For a salvage or a refounding, with what the member has to say of it.
  [[nodiscard]] std::string Describe(const consensus::Lack& lack, std::string awaiting) const;
  // How to go on without the folders.
  [[nodiscard]] std::string WayOut(LossAtStake loss) const;
  // Which folders the cluster waits for, if any node has lately said so.
  [[nodiscard]] std::string Heard() const;

 private:
  [[nodiscard]] std::string HowToAccept(LossAtStake loss) const;
  [[nodiscard]] bool HasConsent() const;
  void TellEveryNode(const std::string& awaiting);

  const Self& self_;
  const core::Overview& state_;
  Peers& peers_;

  wire::Consent consent_;     // An operator's last,
  Instant consented_at_;      // and when it came.
  std::set<NodeId> missing_;  // The folders that are lacking, if every node answers,
  Instant missing_since_;     // and since when both have been so.
  std::string heard_;
  Instant heard_at_;
  Pace announcements_;
  Pace warnings_;
};

}  // namespace sluice::node
