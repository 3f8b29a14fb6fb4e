// What a member needs of the node that it runs in.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <span>

#include "base/basics.h"

namespace sluice::consensus {

// The index at which a new cluster's first snapshot stands.
inline constexpr LogIndex kGenesisIndex = 1;
// A log may grow by this much before it is compacted, however small its snapshot.
inline constexpr std::size_t kLogSlackBytes = kMiB;

// What a node's disk has kept through its reboots.
struct Disk {
  std::uint64_t id = 0;       // Another, if it has lost anything.
  std::uint64_t pledged = 0;  // The highest ballot of a salvage that the node has granted.
};

// The nodes that may hold a later log or state than a member's, by what it has.
struct Roster {
  std::map<NodeId, NodeId> living;  // With their failure domains, as far as those are known.
  std::set<NodeId> dead;            // They may have returned since.
  std::set<NodeId> others;          // So may these, which have left or never joined.
};
// What a node has shown to a salvage.
struct ShownDisk {
  std::uint64_t id = 0;
  Bytes provenance;
  bool operator==(const ShownDisk&) const = default;
};
using Disks = std::map<NodeId, ShownDisk>;

// What the ledger cannot go on without, unless the host accepts the loss.
struct Lack {
  std::set<NodeId> silent{};
  std::set<NodeId> disks{};     // With those of the silent. Empty if the parity covers them all.
  std::set<NodeId> memories{};  // They may still have logs. Empty while disks are lacking.
  bool fences = false;          // The silent are gone for good, by the operator's word.

  [[nodiscard]] bool empty() const { return silent.empty() && disks.empty() && memories.empty(); }
  [[nodiscard]] std::set<NodeId> Nodes() const {
    std::set<NodeId> nodes = silent;
    nodes.insert(disks.begin(), disks.end());
    nodes.insert(memories.begin(), memories.end());
    return nodes;
  }
};

// What the log drives. Every node has one, and other nodes also feed it committed entries, so it
// may be ahead of this member's log. No call here calls back into the member.
class Host {
 public:
  // May drop, delay or repeat the message.
  virtual void Send(NodeId to, Bytes message) = 0;
  // Whether earlier messages to that node have yet to leave.
  [[nodiscard]] virtual bool Backlogged(NodeId /*to*/) const { return false; }
  [[nodiscard]] virtual LogIndex Applied() const = 0;
  // Only for index Applied() + 1. Raft's own entries arrive empty.
  virtual void Apply(LogIndex index, ByteView entry) = 0;
  // The state as of Applied(). It carries that index.
  [[nodiscard]] virtual Bytes Snapshot() const = 0;
  // Does nothing if the host is already as far along.
  virtual void Restore(ByteView snapshot) = 0;
  // The memory that its state takes, and whether it would now have the room for one that took so
  // much. A restart passes through every state since the log's snapshot.
  [[nodiscard]] virtual std::uint64_t StateMemory() const { return 0; }
  [[nodiscard]] virtual bool CouldReplay(std::uint64_t /*state_memory*/) const { return true; }

  // Whether those other nodes have lately brought word of a leader.
  [[nodiscard]] virtual bool InTouch() const = 0;
  // How many nodes have their turn before this one.
  [[nodiscard]] virtual std::size_t PlaceOf(NodeId self) { return self; }
  [[nodiscard]] virtual Disk OnDisk() const = 0;
  // Which history its state is of, for another host to judge.
  [[nodiscard]] virtual Bytes Provenance() const { return {}; }
  // A node whose state may have more witnesses than its own, though it is no further.
  [[nodiscard]] virtual std::optional<NodeId> OutvotedBy(const Disks& /*disks*/,
                                                         bool /*may_go_back*/) {
    return std::nullopt;
  }
  // For a state that a salvage has fetched.
  virtual void Consider(NodeId /*from*/, ByteView snapshot) { Restore(snapshot); }
  // Whether it has seen that state of the node, and keeps its own.
  [[nodiscard]] virtual bool HasRejected(NodeId /*node*/, LogIndex /*applied*/) const {
    return false;
  }
  // Starts writing the ballot to it.
  virtual void Pledge(std::uint64_t ballot) = 0;
  // Whether a later salvage is sure to hear of a ballot that these nodes have on disk.
  [[nodiscard]] virtual bool OutlastLosses(const std::set<NodeId>& nodes) const = 0;
  // Whether the dead and the nodes that have lost their disks could have gone on without the rest.
  [[nodiscard]] virtual bool MayHaveBeenLeftBehind(const Disks& disks) const = 0;
  // See Lack::disks.
  [[nodiscard]] virtual std::set<NodeId> MissingDisks(const Disks& /*disks*/,
                                                      const std::set<NodeId>& /*silent*/) const {
    return {};
  }
  // The nodes whose memory is only out of their sight, if a salvage would give up anything in it.
  [[nodiscard]] virtual std::set<NodeId> MissingMemories(const Disks& /*disks*/) const {
    return {};
  }
  // Whether an operator has named them all as gone for good. They may then be most.
  [[nodiscard]] virtual bool AreGone(const std::set<NodeId>& /*silent*/) const { return false; }
  [[nodiscard]] virtual bool Accepts(const Lack& /*lack*/) const { return false; }
  // These two work on a copy of the state, with `unapplied` applied to it.
  // `members` that it does not know are taken to be living.
  [[nodiscard]] virtual Roster RosterFor(const std::set<NodeId>& members,
                                         std::span<const ByteView> unapplied) = 0;
  // A snapshot at `first_index` that is safe to go on from, whatever entries are missing. No node
  // that has answered has a later state, and these are their `disks`. It has accepted `lack`.
  [[nodiscard]] virtual Bytes Salvage(std::span<const ByteView> unapplied, const Disks& disks,
                                      const Lack& lack, LogIndex first_index) = 0;

 protected:
  ~Host() = default;
};

}  // namespace sluice::consensus
