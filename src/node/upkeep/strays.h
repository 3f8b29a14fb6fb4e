// Has the ledger fence the attempts that are stored here, were never committed, and have ended.
//
// A put that has left this node may still be going to others. So a node first asks after it, in the
// ledger, and any node that still receives it says so.
#pragma once

#include <map>

#include "node/replication/proposer.h"
#include "node/steps.h"
#include "store/served.h"

namespace sluice::node {

class Strays {
 public:
  Strays(const Self& self, Proposer& proposer, store::Trickles& trickles)
      : self_(self), proposer_(proposer), trickles_(trickles) {}

  void OnChanges(const core::Changes& changes);
  // `uncommitted` counts the fragments of each attempt. `refused_at` is when the store was last
  // found full.
  void Review(const core::StagedStep& staged, const std::map<PutId, std::size_t>& uncommitted,
              std::optional<Instant> refused_at);
  void Forget(Generation generation) { strays_.erase(generation); }

 private:
  struct Stray {
    std::size_t fragments = 0;
    Instant grown_at;                 // Here.
    Instant idle_since;               // Anywhere, as far as this node knows.
    std::optional<Instant> asked_at;  // By any node, and none has answered.
    Pace asks;
  };

  void Review(Generation generation, PutId put, Stray& stray, Duration patience);

  const Self& self_;
  Proposer& proposer_;
  store::Trickles& trickles_;
  std::map<Generation, std::map<PutId, Stray>> strays_;
  io::Lifetime lifetime_;
};

}  // namespace sluice::node
