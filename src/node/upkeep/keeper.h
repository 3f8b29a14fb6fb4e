// Makes the store agree with the ledger: drops what is freed or orphaned, rebuilds what is missing,
// takes over what is misplaced, copies to flash, and gives up memory.
#pragma once

#include <functional>
#include <map>

#include "node/upkeep/catalog_asker.h"
#include "node/upkeep/foresight.h"
#include "node/upkeep/repair_planner.h"
#include "node/upkeep/shedder.h"
#include "node/upkeep/spills.h"
#include "node/upkeep/strays.h"
#include "node/upkeep/unclaimed.h"

namespace sluice::node {

class Keeper {
 public:
  Keeper(const Self& self, const core::State& state, store::Store& store, const Feed& feed,
         Proposer& proposer, Repairer& repairer);

  // The ledger is about to take so much of the arena's memory.
  void ExpectLoan(std::uint64_t bytes);
  // After each entry. Evictions, and all but the largest frees, take effect before this returns.
  void OnChanges(const core::Changes& changes);
  // After a snapshot, when anything may have changed.
  void RecheckAll();
  // Looks at everything that may be out of step.
  void Audit();

  // Whether, as of the last audit, nothing is missing or unverified here,
  [[nodiscard]] bool Whole() const;
  // and neither is its flash suspect or behind the ledger, nor anything misplaced anywhere.
  [[nodiscard]] bool Sound() const;
  // It is checking its flash, or has found less there than the ledger yet knows.
  [[nodiscard]] bool DoubtsFlash() const;

 private:
  // A step that needs looking at, and what its last audit found.
  struct Work {
    bool lacking = false;
    bool taking_back = false;  // Or it may yet find on its flash what to take back.
    bool misrecorded = false;  // The ledger calls its part synced, and flash lacks some of it.
    bool sound = true;
    Instant repairs_until;  // The last audit has found it enough to do.
    Instant rests_until;  // Only strays are left to watch, and new fragments can only add to those.
    // As of the last audit that had the catalog.
    std::vector<FragmentId> foreign;
    Mover::Pending moves;
  };
  // As the store last said.
  struct Flash {
    std::optional<Generation> unread_through;
    bool suspect = false;
    bool hung = false;  // Then no copy there counts, which leaves nothing to doubt.
  };

  // Until the replica has this process's own Join, it may be too old to drop anything by.
  [[nodiscard]] bool Enrolled() const;
  [[nodiscard]] bool Lacks() const;
  void Log(const store::StoreNews& news);
  Work& Recheck(Generation generation);
  [[nodiscard]] std::function<void(Generation)> Rechecker();
  void Forget(Generation generation);
  void ForgetWork(Generation generation);
  // Returns whether the buffer needs looking at again.
  bool Audit(const core::Buffer& buffer, Work& work);
  // Its first half, which sets `lacking`, `sound` and `moves`. Without the catalog, it gives
  // nothing unless the store has just what it should.
  Stock AuditPlacements(const core::Buffer& buffer, Work& work, bool scanning);
  std::optional<Stock> AuditSummary(const core::Buffer& buffer, Work& work, bool scanning);
  void Evict(const core::Buffer& buffer);
  void OnRebuildEnded(Generation generation, bool rebuilt);

  const Self& self_;
  const core::Overview& state_;
  Steps steps_;
  store::Store& store_;
  Repairer& repairer_;

  RoomAccount room_;
  Spills spills_;
  Foresight foresight_;
  Mover mover_;
  Shedder shedder_;
  Strays strays_;
  Unclaimed unclaimed_;
  WriteOffs write_offs_;
  Rebuilds rebuilds_;
  RepairPlanner planner_;
  CatalogAsker catalogs_;

  std::map<Generation, Work> work_;
  bool audited_ = false;
  bool verifying_ = false;
  Flash flash_;
  Pace warnings_;
  Pace flash_warnings_;
};

}  // namespace sluice::node
