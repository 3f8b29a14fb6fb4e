// Sends this node's pages of the catalogs that are returning to the ledger.
//
// A page's first holder sends it at once. Each later one waits a little longer for the return to
// make progress, so a silent holder costs a moment, and the log seldom carries a page twice.
#pragma once

#include <map>
#include <set>

#include "node/catalogs/page_keeper.h"

namespace sluice::node {

class PageSender {
 public:
  PageSender(const Self& self, const core::State& state, Proposer& proposer, PageKeeper& keeper)
      : self_(self), state_(state), proposer_(proposer), keeper_(keeper) {}

  // At each tick, and after each entry that changes a catalog.
  void Send();

 private:
  struct Return {
    LogIndex left_at = 0;  // Tells it from the step's other returns.
    std::size_t pages = 0;
    Instant advanced_at{};
    std::size_t passed_over = 0;  // So many holders of each page have had their chance.
  };

  void Send(Generation generation, const core::CatalogRecord& record, Return& progress);

  const Self& self_;
  const core::State& state_;
  Proposer& proposer_;
  PageKeeper& keeper_;
  std::map<Generation, Return> returns_;
  std::set<std::pair<Generation, std::uint32_t>> in_flight_;
};

}  // namespace sluice::node
