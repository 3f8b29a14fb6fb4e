// Where a step stands on flash. It is recorded from what each node reports, and never inferred from
// the shares' sums of bytes, which also count what is only on its way there.
//
//   Stage      Nodes copy it   A backlog may evict it   It has been whole on flash
//   kInMemory  no              no                       no
//   kCopying   yes             no                       no     after CopyAhead
//   kCopied    yes             no                       yes
//   kSpilling  yes             yes                      no     after StartSpill, or an eviction
//   kSpilled   yes             yes                      yes
//
// No column goes back to "no". A step that has been whole on flash is kept there: see
// steps/moves.h.
//
//   A node's part   Becomes so when                                         Others' old copies
//   kUnwritten      the step is sent to flash, or the part grows; the node   may be dropped
//                   restarts with some in memory, or finds a copy gone
//   kOwed           the node adopts a fragment in memory, has a new disk,    are kept, and may be
//                   or cannot write what it has rebuilt                      taken back
//   kSynced         the node reports that every fragment of it is synced     may be dropped
#pragma once

#include <boost/container/flat_map.hpp>
#include <boost/container/flat_set.hpp>

#include "base/basics.h"

namespace sluice::core {

enum class FlashStage : std::uint8_t { kInMemory, kCopying, kCopied, kSpilling, kSpilled };
enum class PartOnFlash : std::uint8_t { kUnwritten, kOwed, kSynced };
// Of fragments that are owed. If they are needed, the step would be written off without them.
enum class LeftCopies : std::uint8_t { kSpare, kNeeded };

struct FlashRecord {
  struct Debt {
    LogIndex since = 0;
    std::uint64_t bytes = 0;  // What the node's share counts as evicted already.
  };

  FlashStage stage = FlashStage::kInMemory;
  std::uint64_t order = 0;    // Nodes copy steps in this order.
  LogIndex lasting_from = 0;  // The entry since which it has been both complete and sent.
  // Any other node's part is synced, so a long backlog pays nothing for these two.
  boost::container::flat_set<NodeId> unwritten;
  boost::container::flat_map<NodeId, Debt> owed;
  // Nodes that may have the only copy on flash of a fragment that another owes.
  boost::container::flat_set<NodeId> copies_left_on;
  LeftCopies left_copies = LeftCopies::kSpare;

  [[nodiscard]] bool sent() const { return stage != FlashStage::kInMemory; }
  [[nodiscard]] bool offered() const { return stage >= FlashStage::kSpilling; }
  [[nodiscard]] bool was_whole() const {
    return stage == FlashStage::kCopied || stage == FlashStage::kSpilled;
  }
  [[nodiscard]] bool all_synced() const { return sent() && unwritten.empty() && owed.empty(); }
  [[nodiscard]] bool needs_left_copies() const { return left_copies == LeftCopies::kNeeded; }
  [[nodiscard]] PartOnFlash PartOf(NodeId node) const;

  // These two need it to have been sent.
  void Offer();
  void NoteWhole();

  // It does nothing until the step is sent.
  void NoteUnwritten(NodeId node);
  Debt& NoteOwed(NodeId node, LogIndex now);
  void ClearUnwritten(NodeId node);
  void ClearDebt(NodeId node);
  // When the step is freed.
  void ForgetNodes();
};

}  // namespace sluice::core
