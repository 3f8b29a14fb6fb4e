// Looks after the fragments that this node holds though the ledger places them elsewhere: those
// that it is taking over, and synced copies of those that have left it. See core/steps/moves.h.
#pragma once

#include <functional>
#include <map>
#include <set>
#include <span>

#include "node/replication/proposer.h"
#include "node/steps.h"
#include "store/store.h"

namespace sluice::node {

class Mover {
 public:
  struct Pending {
    bool any = false;                   // So the step needs looking at again.
    bool taking_back = false;           // The ledger has yet to agree.
    bool in_reserve = false;            // An old copy that it cannot take back yet.
    std::uint64_t unspilled_bytes = 0;  // They wait for this node's flash.
  };

  // `on_settled` is told when the ledger has had its say on a fragment.
  Mover(const Self& self, const core::Overview& state, store::Store& store, Proposer& proposer,
        std::function<void(Generation)> on_settled)
      : self_(self),
        state_(state),
        store_(store),
        proposer_(proposer),
        on_settled_(std::move(on_settled)) {}

  // Whether so much more could be on its way to this node's flash.
  [[nodiscard]] bool MayBringToFlash(std::uint64_t bytes) const;
  // The store has just been given the fragment.
  void TakeOver(const core::StagedStep& staged, const FragmentId& id);
  [[nodiscard]] bool IsTakingOver(const FragmentId& id) const {
    return proposed_.contains(id) || awaiting_flash_.contains(id);
  }
  // Between the first and the last of these, the second is shown all that the store has of the
  // step's committed puts and should not, apart from those that are being rebuilt. It adopts,
  // keeps or drops each, and returns whether it stays. The last returns the bytes that await flash.
  void BeginSettling(Generation generation);
  bool Settle(const core::StagedStep& staged, const store::HeldFragment& fragment,
              Pending& pending);
  std::uint64_t EndSettling(Generation generation);
  // Tells the ledger that it has no more to take back, if the ledger waits to hear that.
  void ReportSearched(const core::StagedStep& staged);
  void Forget(Generation generation);

 private:
  struct Awaited {
    std::uint64_t bytes = 0;
    bool seen = true;  // Since BeginSettling.
  };

  // Returns whether the fragment is still being taken over.
  bool GoOnTakingOver(const core::StagedStep& staged, const store::HeldFragment& fragment);
  bool SettleOldCopy(const core::StagedStep& staged, const store::HeldFragment& copy,
                     Pending& pending);
  void AwaitFlash(const FragmentId& id, std::uint64_t bytes);
  void Propose(const core::StagedStep& staged, const FragmentId& id, bool on_flash);

  const Self& self_;
  const core::Overview& state_;
  store::Store& store_;
  Proposer& proposer_;
  std::function<void(Generation)> on_settled_;

  std::map<FragmentId, Awaited> awaiting_flash_;
  std::uint64_t awaiting_bytes_ = 0;
  std::set<FragmentId> proposed_;
  std::set<Generation> reporting_;
  // With the map's version, the catalog's return, and whether the step could not do without it,
  // since the ledger may have refused until then. Once is enough, and two nodes might otherwise
  // take turns for ever.
  std::map<FragmentId, std::tuple<std::uint64_t, LogIndex, bool>> taken_back_;
};

}  // namespace sluice::node
