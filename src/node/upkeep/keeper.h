// Makes the store agree with the ledger: drops what is freed or orphaned, rebuilds what is missing,
// takes over what is misplaced, copies to flash, and gives up memory.
#pragma once

#include <deque>
#include <map>
#include <set>
#include <string>

#include "node/replication/proposer.h"
#include "node/upkeep/foresight.h"
#include "node/upkeep/mover.h"
#include "node/upkeep/repairer.h"
#include "node/upkeep/shedder.h"
#include "node/upkeep/strays.h"
#include "node/upkeep/unclaimed.h"

namespace sluice::node {

class Keeper {
 public:
  Keeper(const Self& self, const core::State& state, store::Store& store, const Feed& feed,
         Proposer& proposer, Repairer& repairer);

  // After each entry. Evictions, and all but the largest frees, take effect before this returns.
  // The ledger is about to take so much of the arena's memory.
  void ExpectLoan(std::uint64_t bytes);
  void OnChanges(const core::Changes& changes);
  // After a snapshot, when anything may have changed.
  void RecheckAll();
  // Looks at everything that may be out of step.
  void Audit();

  // Whether, as of the last audit, nothing is missing here,
  [[nodiscard]] bool Whole() const;
  // and neither is its flash suspect or behind the ledger, nor anything misplaced anywhere.
  [[nodiscard]] bool Sound() const;
  // It is checking its flash, or has found less there than the ledger yet knows.
  [[nodiscard]] bool DoubtsFlash() const;

 private:
  struct FragmentInStep {
    std::uint32_t put = 0;  // An index into its placements.
    std::uint32_t index = 0;
  };
  struct Work {
    bool check_placements = false;  // The nodes have changed since `misplaced` was drawn up.
    bool lacking = false;
    bool seeks = false;        // What it lacks, or what was written off.
    bool taking_back = false;  // Or it may yet find on its flash what to take back.
    bool misrecorded = false;  // The ledger calls its part synced, and flash lacks some of it.
    bool sound = true;
    bool from_flash = false;  // Some node has evicted its share.
    bool reporting_spill = false;
    std::vector<FragmentInStep> misplaced;
    std::vector<NodeId> shedders;  // When that was drawn up.
    Instant moved_at;              // When their number last changed.
    Instant repairs_until;         // The last audit has found it enough to do.
    Instant rests_until;  // Only strays are left to watch, and new fragments can only add to those.
    std::deque<FragmentId> to_rebuild;
    std::map<FragmentId, Instant> retry_at;
    // Could not be rebuilt, with every fragment sought where it was as of that entry.
    std::map<FragmentId, LogIndex> lost;
    std::string why_lost;
    bool writing_off = false;
  };
  struct Holdings {
    std::size_t fragments = 0;
    std::vector<FragmentId> placed_here;  // Only if they were asked for.
    std::uint64_t bytes = 0;
    std::uint64_t unspilled_bytes = 0;
    std::map<PutId, std::size_t> uncommitted;
    std::vector<store::HeldFragment> foreign;  // Placed on other nodes.
  };

  // Until the replica has this process's own Join, it may be too old to drop anything by.
  [[nodiscard]] bool Enrolled() const;
  void Lend();
  void Log(const store::StoreNews& news);
  Work& Recheck(Generation generation);
  void Forget(Generation generation);
  void ForgetWork(Generation generation);
  // Returns whether the buffer needs looking at again.
  bool Audit(const core::Buffer& buffer, Work& work);
  [[nodiscard]] bool Scanning(Generation generation) const;
  // The entry before which no proof that a fragment is lost still holds.
  [[nodiscard]] LogIndex ProofsFrom(const core::Buffer& buffer) const;
  // Whether something that was written off here may have become possible to rebuild.
  [[nodiscard]] bool MayRegain(const core::Buffer& buffer) const;
  Holdings Sift(const core::Buffer& buffer, bool list);
  void PlanRepairs(const core::Buffer& buffer, const Holdings& held, Work& work);
  void PlanOwn(const core::Buffer& buffer, const Holdings& held, Work& work);
  void PlanAdoptions(const core::Buffer& buffer, Work& work);
  void WriteOff(const core::Buffer& buffer, std::uint64_t left_bytes, Work& work);
  void OnWrittenOff(Generation generation);
  void Plan(const FragmentId& id, Work& work) const;
  [[nodiscard]] bool Adopts(const core::Buffer& buffer, const core::PlacementView& placement,
                            std::uint32_t fragment, std::uint64_t round) const;
  [[nodiscard]] std::uint64_t FreeBytes() const;
  [[nodiscard]] bool Full() const;
  [[nodiscard]] bool MayStartRepair() const;
  // `incoming_bytes` are of fragments that it can adopt only once they are on flash.
  void Spill(const core::Buffer& buffer, const Holdings& held, std::uint64_t incoming_bytes,
             Work& work);
  [[nodiscard]] bool SpillsAreAwaited() const;
  void Evict(const core::Buffer& buffer);
  void QueueRepairs();
  void StartRepairs();
  void StartRepairs(const core::Buffer& buffer, Work& work);
  void ReportRepair();
  void OnNotRebuilt(const core::Buffer& buffer, const FragmentId& id, LogIndex as_of,
                    const Error& error);
  void OnRebuilt(const FragmentId& id, LogIndex as_of, const Status& rebuilt);

  const Self& self_;
  const core::Overview& state_;
  Steps steps_;
  store::Store& store_;
  const Feed& feed_;
  Proposer& proposer_;
  Repairer& repairer_;
  Foresight foresight_{self_, steps_, store_};
  Mover mover_{self_, state_, store_, proposer_, [this](Generation settled) { Recheck(settled); }};
  Shedder shedder_{self_, proposer_, [this](Generation settled) { Recheck(settled); }};
  Strays strays_{self_, proposer_};
  Unclaimed unclaimed_;

  std::map<Generation, Work> work_;
  std::vector<Generation> repair_queue_;  // The next is at the back.
  std::set<FragmentId> rebuilding_;
  std::size_t transfers_ = 0;
  std::uint64_t transfer_bytes_ = 0;  // The room that they will take.
  std::map<Generation, std::uint64_t> to_spill_;
  // Bytes that only the arena holds, beyond what the ledger counts as resident.
  std::map<Generation, std::uint64_t> uncounted_;
  std::set<Generation> spill_reports_;
  // For lost steps: the ProofsFrom as of which all that this node lacks is proven lost.
  std::map<Generation, LogIndex> proven_at_;
  LogIndex rechecked_at_ = 0;  // When the nodes last changed, or may have.
  std::optional<Generation> unread_through_;
  std::vector<Generation> spill_order_;
  std::optional<Instant> refused_at_;
  std::optional<std::uint64_t> lent_bytes_;  // As the store was last told.
  std::uint64_t withheld_bytes_ = 0;         // Beyond that: the system will not give them back.
  bool audited_ = false;
  bool flash_suspect_ = false;
  bool flash_hung_ = false;  // Then no copy there counts, which leaves nothing to doubt.
  bool reporting_repair_ = false;
  Pace repair_reports_;
  Pace warnings_;
  Pace flash_warnings_;
};

}  // namespace sluice::node
