// Asks the ledger for the catalogs that this node's keeper needs, and has them stay while it does.
//
// When a node dies, every keeper needs every catalog of the backlog. So each asks only while few
// are wanted, and for the one that has been away the longest, which the others will choose too.
#pragma once

#include <map>
#include <set>

#include "core/records/state.h"
#include "node/replication/proposer.h"
#include "node/self.h"

namespace sluice::node {

class CatalogAsker {
 public:
  CatalogAsker(const Self& self, const core::State& state, Proposer& proposer)
      : self_(self), state_(state), proposer_(proposer) {}

  void SetNeeded(Generation generation, bool needed);
  // After each audit.
  void Ask();

 private:
  // When any node was last seen to want it.
  struct Lease {
    LogIndex wanted_at = 0;
    Instant seen_at{};
  };

  void Want(Generation generation);

  const Self& self_;
  const core::State& state_;
  Proposer& proposer_;
  std::map<Generation, Lease> needed_;
  std::size_t asking_ = 0;
};

}  // namespace sluice::node
