// Which state a salvage goes on from, where the furthest may not be the right one: of two histories
// the one that more folders are of, and of states that are equally far the commonest. If none is,
// the salvage begins a dispute.
#pragma once

#include <optional>

#include "consensus/host.h"
#include "core/ledger.h"
#include "node/replication/past.h"

namespace sluice::node {

struct HashedState {
  LogIndex index = 0;
  std::uint64_t hash = 0;
  std::pair<Era, std::uint64_t> history{};  // With its reign. Only within one must hashes agree.
};

// Which history a node's copy of the ledger is of.
struct Lineage {
  FoundingId founding = 0;
  FoundingId last_served = 0;
  core::Landmark landmark;
  HashedState witnessed{};  // Empty if its state is a copy of another's.
  UnseenMemory unseen_memory = UnseenMemory::kNone;
};

[[nodiscard]] Lineage LineageOf(const consensus::ShownDisk& disk);
// Only folders that were put back or replaced can be, or those that release 0.3.0 went on without.
[[nodiscard]] bool IsOfAnotherHistory(const core::Overview& state,
                                      const consensus::ShownDisk& disk);

class CopyChoice {
 public:
  enum class Verdict : std::uint8_t { kTakeIfFurther, kTake, kReject };

  CopyChoice(NodeId self, const core::Ledger& ledger) : self_(self), ledger_(ledger) {}

  [[nodiscard]] const HashedState& Hashed();
  // These two are as in consensus::Host.
  [[nodiscard]] std::optional<NodeId> OutvotedBy(const consensus::Disks& disks, bool may_go_back);
  [[nodiscard]] bool HasRejected(NodeId node, LogIndex applied) const;
  [[nodiscard]] Verdict Judge(NodeId from, ByteView snapshot);
  // Whether another state of this very entry has as many witnesses as this node's.
  [[nodiscard]] bool IsTied(const consensus::Disks& disks);

 private:
  [[nodiscard]] const core::State& state() const { return ledger_.state(); }
  [[nodiscard]] std::size_t CountOddFolders(const core::Overview& by) const;
  [[nodiscard]] std::optional<NodeId> NodeOfCommonerHistory() const;
  [[nodiscard]] std::optional<NodeId> NodeWithCommonerHash();

  NodeId self_;
  const core::Ledger& ledger_;
  HashedState hashed_;   // Its state, when that was last hashed,
  HashedState sounder_;  // and one that is to replace it.
  consensus::Disks disks_;
  LogIndex may_go_back_from_ = 0;        // Its state, when the salvage last allowed that.
  std::map<NodeId, LogIndex> rejected_;  // In view of those disks.
};

}  // namespace sluice::node
