// Takes stock of each step that may be out of step, a turn's worth at a time, and hands what it
// finds to the parts that act on it.
#pragma once

#include <map>

#include "node/upkeep/catalog_asker.h"
#include "node/upkeep/repair_planner.h"
#include "node/upkeep/shedder.h"
#include "node/upkeep/spills.h"
#include "node/upkeep/strays.h"

namespace sluice::node {

class Auditor {
 public:
  struct Parts {
    const RoomAccount& room;
    const Helpers& helpers;
    const Rebuilds& rebuilds;
    Spills& spills;
    Mover& mover;
    Shedder& shedder;
    Strays& strays;
    WriteOffs& write_offs;
    RepairPlanner& planner;
    CatalogAsker& catalogs;
  };
  // As the store last said.
  struct Flash {
    std::optional<Generation> unread_through;
    bool hung = false;
  };
  // An extra one follows a turn that left work undone.
  enum class Turn : std::uint8_t { kRegular, kExtra };

  Auditor(const Self& self, const core::State& state, store::Store& store, Parts parts)
      : self_(self), state_(state), steps_(state), store_(store), parts_(parts) {}

  // In rising order: fragments have arrived; the ledger's record has changed; the store's copies
  // have changed; nothing that was found can be relied on.
  void Watch(Generation generation) { work_.try_emplace(generation); }
  void Recheck(Generation generation) { work_[generation].changed = true; }
  void Recount(Generation generation);
  void Doubt(Generation generation);
  // Gives up a count that is under way.
  void StartOver(Generation generation);
  void Forget(Generation generation) { work_.erase(generation); }

  // Returns the generations that it has met which the ledger has freed.
  [[nodiscard]] std::vector<Generation> TakeTurn(const Flash& flash, Turn turn);
  [[nodiscard]] bool WantsAnotherTurn() const { return next_.has_value(); }

  // Of any step.
  [[nodiscard]] bool AnyDoubt() const;
  [[nodiscard]] bool AnyLack() const;
  [[nodiscard]] bool AnyMisrecorded() const;
  [[nodiscard]] bool AnyUnsound() const;
  [[nodiscard]] std::uint64_t MissingBytes() const;

 private:
  struct Findings {
    bool lacking = false;
    std::uint64_t missing_bytes = 0;
    bool taking_back = false;  // Or it may yet find on its flash what to take back.
    bool misrecorded = false;  // The ledger calls its part synced, and flash lacks some of it.
    bool sound = true;
  };
  struct Count {
    Stocktaking stocktaking;
    ForeignCopies foreign{};
  };
  struct Work {
    bool changed = false;  // Since its last count began.
    bool doubted = false;  // Until an exact count.
    Findings found;
    ForeignCopies foreign;  // As of the last count that had the catalog.
    std::unique_ptr<Count> count;
    std::size_t fragments = 0;
    Instant counted_at;
    Duration rest{};  // Unless it changes.
  };

  [[nodiscard]] bool IsDue(const Work& work, Turn turn) const;
  // Returns how many fragments it looked at.
  std::size_t Advance(const core::StagedStep& staged, const Flash& flash, Work& work);
  // Returns whether the step needs looking at again.
  bool Conclude(const core::StagedStep& staged, Count& count, Work& work);
  // Its first half. Without the catalog, it goes on only if the store has just what it should.
  void JudgeByPlacements(const core::StagedStep& staged, Count& count, Work& work);
  bool JudgeBySummary(const core::StagedStep& staged, const Stocktaking& counted, Work& work);
  [[nodiscard]] bool WantsAdopters(const core::StagedStep& staged, const Findings& found) const;

  const Self& self_;
  const core::Overview& state_;
  Steps steps_;
  store::Store& store_;
  Parts parts_;

  std::map<Generation, Work> work_;
  std::optional<Generation> next_;  // Where the last turn ran out of time.
};

}  // namespace sluice::node
