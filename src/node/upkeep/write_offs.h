// Keeps the proofs that fragments cannot be rebuilt, and has the ledger write those off.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>

#include "node/replication/proposer.h"
#include "node/steps.h"

namespace sluice::node {

class WriteOffs {
 public:
  // `on_settled` is told when the ledger has had its say on a step.
  WriteOffs(const Self& self, const core::State& state, Proposer& proposer,
            std::function<void(Generation)> on_settled)
      : self_(self),
        state_(state),
        steps_(state),
        proposer_(proposer),
        on_settled_(std::move(on_settled)) {}

  // The nodes have changed, or may have.
  void DoubtAll() { doubted_at_ = state_.index; }
  // The entry before which no proof that a fragment is lost still holds.
  [[nodiscard]] LogIndex ProofsFrom(const core::StagedStep& staged) const;
  // Whether something that was written off here may have become possible to rebuild.
  [[nodiscard]] bool MayRegain(const core::StagedStep& staged) const;
  [[nodiscard]] bool IsLost(const core::StagedStep& staged, const FragmentId& id) const;

  // It could not be rebuilt, with every fragment sought where it was `as_of` that entry.
  void NoteLost(const core::StagedStep& staged, const FragmentId& id, LogIndex as_of,
                std::string why);
  // Every fragment that is placed here is either among `held_bytes`, or lost.
  void NoteRestIsLost(const core::StagedStep& staged, std::uint64_t held_bytes);
  // Spill files that were written off may be put back.
  void NoteHeld(const core::StagedStep& staged, std::uint64_t held_bytes);
  void Forget(Generation generation) { losses_.erase(generation); }

 private:
  struct Loss {
    std::set<FragmentId> lost;
    LogIndex lost_from = 0;  // Those hold while this is the ProofsFrom.
    std::optional<LogIndex> all_proven_from;
    std::string why;
    bool proposing = false;
  };

  void Propose(const core::StagedStep& staged, std::uint64_t left_bytes);
  void OnApplied(Generation generation);

  const Self& self_;
  const core::Overview& state_;
  Steps steps_;
  Proposer& proposer_;
  std::function<void(Generation)> on_settled_;

  std::map<Generation, Loss> losses_;
  LogIndex doubted_at_ = 0;
  Pace warnings_;
};

}  // namespace sluice::node
