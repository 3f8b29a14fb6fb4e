// Holds the nodes' ledgers and stores against the promises, and against what ranks were told.
#pragma once

#include "core/records/state.h"
#include "sim/cluster.h"
#include "sim/history.h"
#include "sim/one_history.h"

namespace sluice::sim {

class Checker {
 public:
  Checker(const Plan& plan, Cluster& cluster, History& history, Report& report)
      : plan_(plan), cluster_(cluster), history_(history), report_(report) {}

  // Call it after every event. It costs little when nothing has changed.
  void Look();
  // From now on, stripes may lack more than their parity covers.
  void AllowLoss();
  // Until the next AllowLoss: whatever flash alone now holds, but for that of the `wiped`.
  void ExpectEvictedStepsToLast(const std::vector<Machine*>& wiped);
  // Likewise, those that a protected cluster has just said are wholly on flash.
  void ExpectStepsOnFlashToLast(const ClusterStatus& status);
  // In doubt, through the next salvage: those that any running node has in its ledger.
  void ExpectCompleteStepsToStay();
  void AllowSalvage(bool allowed) { salvage_allowed_ = allowed; }
  void AllowAcceptedLoss(bool allowed) {
    accepts_loss_from_ = allowed ? Instant::min() : Instant::max();
  }
  // For a job that has consented in advance, and first waits.
  void AllowAcceptedLossFrom(Instant time) { accepts_loss_from_ = time; }
  [[nodiscard]] std::uint64_t losses_accepted() const { return history_.losses_accepted; }
  // Every host is off. Until the next salvage, no spill file or copy of the ledger may change.
  void ExpectStandstill();
  [[nodiscard]] bool StandsStill() const { return !standstill_.empty(); }
  void CheckStandstill();
  // In failure domains, by the furthest ledger.
  [[nodiscard]] std::size_t disks_covered() const { return disks_covered_; }
  [[nodiscard]] Era era() const { return era_; }

  // What the nodes still hold or disagree on, in words. Empty once all is clean.
  [[nodiscard]] std::string Leftovers() const;
  // Likewise, but for files of steps whose loss was accepted in advance.
  [[nodiscard]] std::string LeftoversOfThisEra() const;
  // For when repair has had ample time: what is left undone must be for want of room.
  void CheckRepairIsStarved();
  void LogState() const;

 private:
  // The last that was seen of a node, which stands while it is down.
  struct Sighting {
    std::uint32_t starts = 0;
    std::uint32_t data_losses = 0;
    std::uint32_t found_bad = 0;  // Unverified copies that left its memory, and not its flash.
    LogIndex index = 0;
    std::array<std::uint64_t, 3> usage{};
    std::map<FragmentId, bool> in_memory;  // All its fragments.
    std::set<FragmentId> on_flash;
    std::set<FragmentId> unverified;
    std::set<FragmentId> unread;  // Those on flash that this process has yet to find there.
  };

  struct Files {
    Bytes ledger_copy;
    std::uint64_t flash_writes = 0;
    std::uint64_t flash_bytes = 0;
  };

  [[nodiscard]] static Files FilesOf(Machine& machine);
  [[nodiscard]] StepName NameOf(const core::StagedStep& staged) const;
  void LookAtLedger(const Machine& machine, const core::Ledger& ledger);
  void Advance(const core::State& state);
  void EnterEra(const core::State& state);
  void NoteStepsInDoubt(const core::State& state);
  void CheckSynced(const core::StagedStep& staged, const core::PlacementView& placement);
  void CheckStaysOnFlash(const core::StagedStep& staged, const core::PlacementView& placement);
  void NoteRewinds(const std::string& name, const core::Stream& stream);
  // A copy, with its catalog as that was when its edition was cut.
  core::StagedStep WithCatalog(const core::State& state, core::StagedStep staged);
  void CheckWriters(const std::string& name, const core::Stream& stream);
  void CheckEviction(const core::StagedStep& before, const core::StagedStep& after,
                     bool next_entry);
  void CheckRacks(const core::StagedStep& staged, const core::PlacementView& placement);
  void CheckStriping(const core::StagedStep& staged, const core::PlacementView& placement);
  void TakeInventory(const Machine& machine, Sighting& seen, bool restarted);
  void CheckFragments();
  void CheckStripes(const core::StagedStep& staged, const core::PlacementView& placement);
  [[nodiscard]] std::uint64_t RoomBesideNextSteps(const core::State& state, bool off_flash) const;
  void CheckStarved(const core::State& state, const core::StagedStep& staged,
                    const core::PlacementView& placement);
  [[nodiscard]] std::string LeftoversBut(bool (*excused)(const Machine&)) const;
  void CheckHistory();
  void CheckStep(const StepHistory& step, const core::StagedStep& staged);

  const Plan& plan_;
  Cluster& cluster_;
  History& history_;
  Report& report_;
  bool flash_harmed_ = false;  // Some fault may have taken a copy off flash.
  bool loss_allowed_ = false;
  Instant accepts_loss_from_ = Instant::max();
  bool salvage_allowed_ = false;

  std::vector<Sighting> sightings_;
  // An era that reached no disk may be followed by another with the same indices.
  std::map<std::pair<Era, LogIndex>, Digest> digests_;
  OneHistory one_history_;
  std::vector<Files> standstill_;  // By machine.
  std::set<Era> eras_;
  std::set<StepName> lasting_;
  std::optional<std::set<StepName>> staying_;
  // From the furthest that any replica has been.
  Era era_ = 0;
  LogIndex index_ = 0;
  std::size_t disks_covered_ = 1;
  std::map<StepName, core::StagedStep> steps_;
  std::map<std::pair<Generation, LogIndex>, core::StagedStep> editions_;
  std::set<Generation> rescued_;  // From a loss, at the price of two fragments on one host.
  std::set<Generation> evicted_;
  std::set<StepName> lost_;
  std::uint64_t history_version_ = 0;
};

}  // namespace sluice::sim
