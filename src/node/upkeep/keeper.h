// Makes the store agree with the ledger: drops what is freed or orphaned, rebuilds what is missing,
// takes over what is misplaced, copies to flash, and gives up memory.
#pragma once

#include <functional>

#include "core/recovery/live_steps.h"
#include "node/slack.h"
#include "node/upkeep/auditor.h"
#include "node/upkeep/flash_prefetch.h"
#include "node/upkeep/flash_witness.h"
#include "node/upkeep/unclaimed.h"

namespace sluice::node {

class Keeper {
 public:
  // It audits and plans nothing while `trusts_replica` says no.
  Keeper(const Self& self, const core::State& state, store::Store& store, Proposer& proposer,
         Repairer& repairer, std::function<bool()> trusts_replica);

  // The ledger is about to take so much of the arena's memory.
  void ExpectLoan(std::uint64_t bytes);
  // For a snapshot that is on its way, or being unpacked. The steps that it has ended leave memory,
  // as far as its loan needs that.
  void LendEndedSteps(const core::LiveSteps& live);
  [[nodiscard]] std::shared_ptr<const void> LendForMessage(std::uint64_t bytes) {
    return room_.LendForMessage(bytes);
  }
  // Only what the slack cannot hold, and none that a step has been promised.
  [[nodiscard]] std::shared_ptr<const void> LendForReply(std::uint64_t bytes) {
    if (bytes <= kSlackBytes / 2) return nullptr;
    return room_.LendBesideLedger(
        std::min(bytes - kSlackBytes / 2, steps_.UnpromisedRoomOfANode() / 2));
  }
  // After each entry. All but the largest evictions and frees take effect before this returns.
  void OnChanges(const core::Changes& changes);
  // After a snapshot, when anything may have changed.
  void RecheckAll();
  // Before the first audit.
  void RecallFlash(FlashPast past, FlashWitness::Note note) {
    witness_.Recall(std::move(past), std::move(note));
  }
  // Looks at everything that may be out of step. What takes over a moment is left to later turns.
  void Audit() { TakeTurn(Auditor::Turn::kRegular); }

  // Whether, as of the last audit, nothing is missing or unverified here,
  [[nodiscard]] bool Whole() const;
  // and neither is its flash suspect or behind the ledger, nor anything misplaced anywhere.
  [[nodiscard]] bool Sound() const;
  // It is checking its flash, or has found less there than the ledger yet knows.
  [[nodiscard]] bool DoubtsFlash() const;

 private:
  // Until the replica has this process's own Join, it may be too old to drop anything by.
  [[nodiscard]] bool Enrolled() const;
  void TakeTurn(Auditor::Turn turn);
  void DropLeftovers();
  void StartRebuilds();
  void Hear(const store::StoreNews& news);
  void Log(const store::StoreNews& news);
  void RemoveDamagedFiles(std::uint64_t first_so_many);
  // With `doubt`, the node does not count as whole until every step has been counted.
  void StartOver(bool doubt);
  [[nodiscard]] std::function<void(Generation)> Rechecker();
  void Forget(Generation generation);
  void ForgetWork(Generation generation);
  void Evict(const core::StagedStep& staged);
  void OnRebuildEnded(Generation generation, bool rebuilt);

  const Self& self_;
  const core::Overview& state_;
  Steps steps_;
  store::Store& store_;
  Proposer& proposer_;
  Repairer& repairer_;
  std::function<bool()> trusts_replica_;

  RoomAccount room_;
  Spills spills_;
  FlashPrefetch prefetch_;
  Mover mover_;
  WayMaker way_maker_;
  Shedder shedder_;
  Strays strays_;
  Unclaimed unclaimed_;
  FlashWitness witness_;
  WriteOffs write_offs_;
  Helpers helpers_;
  Rebuilds rebuilds_;
  RepairPlanner planner_;
  CatalogAsker catalogs_;
  Auditor auditor_;

  bool audited_ = false;
  std::uint64_t damaged_files_removed_ = 0;
  bool verifying_ = false;
  bool gathering_ = false;      // The store is part of the way through GatherFreePages.
  bool flash_suspect_ = false;  // One that hangs is not: no copy there counts.
  Auditor::Flash flash_;
  Flusher extra_turn_{self_.loop, [this] { TakeTurn(Auditor::Turn::kExtra); }};
  Pace warnings_;
  Pace flash_warnings_;
};

}  // namespace sluice::node
