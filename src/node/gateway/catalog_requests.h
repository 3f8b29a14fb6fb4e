// Asks the ledger for the catalogs that this node's calls wait for, once for all of those calls.
#pragma once

#include <set>

#include "core/catalogs/catalog_rules.h"
#include "node/replication/proposer.h"

namespace sluice::node {

class CatalogRequests {
 public:
  CatalogRequests(const core::State& state, Proposer& proposer)
      : state_(state), proposer_(proposer) {}

  // Both are for a step whose catalog is not in the ledger.
  void Request(Generation generation) {
    if (state_.catalogs.Find(generation)->use == core::CatalogUse::kCall ||
        !proposed_.insert(generation).second) {
      return;
    }
    proposer_.Propose(core::StepCommand{generation, core::WantCatalog{core::CatalogUse::kCall}},
                      [this, generation](const auto&) { proposed_.erase(generation); });
  }
  [[nodiscard]] Error WhyAbsent(const core::StagedStep& staged) const {
    return core::WhyNoCatalog(state_, staged);
  }

 private:
  const core::State& state_;
  Proposer& proposer_;
  std::set<Generation> proposed_;
};

}  // namespace sluice::node
