// Has the store copy this node's shares to flash, and tells the ledger when they are there.
#pragma once

#include <map>
#include <set>

#include "node/replication/proposer.h"
#include "node/upkeep/repairer.h"
#include "node/upkeep/stock.h"

namespace sluice::node {

class Spills {
 public:
  Spills(const Self& self, const core::State& state, store::Store& store, Proposer& proposer,
         Repairer& repairer)
      : self_(self),
        state_(state),
        steps_(state),
        store_(store),
        proposer_(proposer),
        repairer_(repairer) {}

  // `incoming_bytes` are of fragments that it can adopt only once they are on flash. Returns
  // whether the ledger has yet to hear that the share is spilled.
  bool Review(const core::StagedStep& staged, const Stock& held, bool exact,
              std::uint64_t incoming_bytes);
  // Gives up the memory that the ledger counts as evicted.
  void Evict(const core::StagedStep& staged);
  // Passes on to the store what the reviews have found.
  void Order();
  void Forget(Generation generation);

  // What only the arena holds, beyond what the ledger counts as resident.
  [[nodiscard]] std::uint64_t UncountedBytes() const;

 private:
  // Whether a step or a repair waits for the memory that they would free.
  [[nodiscard]] bool AreAwaited() const;

  void Report(Generation generation, std::uint64_t bytes);

  const Self& self_;
  const core::Overview& state_;
  Steps steps_;
  store::Store& store_;
  Proposer& proposer_;
  Repairer& repairer_;

  std::map<Generation, std::uint64_t> to_spill_;  // With their FlashRecord::order.
  std::map<Generation, std::uint64_t> uncounted_;
  std::set<Generation> reporting_;
  std::vector<Generation> order_;  // As the store was last told.
};

}  // namespace sluice::node
