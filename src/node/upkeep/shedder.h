// Tells the ledger what this node cannot keep, since its flash has failed, hangs or is full, or its
// memory is too small: that a share is no longer on flash, and that others must take it over.
#pragma once

#include <functional>
#include <set>

#include "node/replication/proposer.h"
#include "node/steps.h"
#include "node/upkeep/way_maker.h"

namespace sluice::node {

class Shedder {
 public:
  struct Findings {
    std::uint64_t on_flash_bytes = 0;  // Of the share, and readable.
    bool exact = true;                 // See Stocktaking.
    bool lacking = false;
    bool misrecorded = false;     // As synced.
    bool wants_adopters = false;  // See Helpers.
  };

  // `on_settled` is told when the ledger has heard of a step.
  Shedder(const Self& self, Proposer& proposer, const WayMaker& way_maker,
          std::function<void(Generation)> on_settled)
      : self_(self),
        proposer_(proposer),
        way_maker_(way_maker),
        on_settled_(std::move(on_settled)) {}

  // At each audit. A starved node lacks fragments, and has no memory for them.
  void Note(bool flash_blocked, bool starved);
  void NoteRebuilt() { starved_since_.reset(); }
  void Review(const core::StagedStep& staged, const Findings& findings);

 private:
  [[nodiscard]] bool Blocked() const;
  [[nodiscard]] core::Shedding Wanted(const core::StagedStep& staged,
                                      const Findings& findings) const;
  void Propose(const core::StepCommand& command);

  const Self& self_;
  Proposer& proposer_;
  const WayMaker& way_maker_;
  std::function<void(Generation)> on_settled_;
  std::optional<Instant> blocked_since_;
  std::optional<Instant> starved_since_;
  std::set<Generation> proposed_;
};

}  // namespace sluice::node
