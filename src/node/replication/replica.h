// This node's copy of the ledger, as the log and the feed drive it.
#pragma once

#include <functional>
#include <optional>

#include "core/ledger.h"
#include "node/replication/copy_choice.h"
#include "node/replication/feed.h"
#include "node/replication/impasse.h"
#include "node/replication/past.h"
#include "node/replication/place_in_line.h"

namespace sluice::node {

class Replica final : public consensus::Host {
 public:
  // How the ledger has come as far as a snapshot.
  enum class Jump : std::uint8_t { kCopied, kSkipped, kTied };

  struct Hooks {
    std::function<void(ByteView entry, core::Applied)> on_applied;
    std::function<bool()> is_copy;  // Of another's state, so that it is not worth keeping in a tie.
    std::function<void(Jump)> on_jumped;
    std::function<consensus::Disk()> disk;
    std::function<void(std::uint64_t ballot)> pledge;
  };

  // `feed` is not used until the first entry or snapshot.
  Replica(const Self& self, core::Ledger& ledger, Peers& peers, Feed& feed, const Impasse& impasse,
          Hooks hooks);

  // Set once a snapshot has been refused.
  [[nodiscard]] const std::optional<Error>& unreadable() const { return unreadable_; }
  // Once the ledger has what the node's folder holds, and nothing else.
  void NoteFolder(const Past& past);
  // Once it has caught up with a leader, whose history then takes the folder's place.
  void NoteServing() { folder_.reset(); }

  void Send(NodeId to, Bytes message) override;
  [[nodiscard]] bool Backlogged(NodeId to) const override { return peers_.UnsentBytes(to) > 0; }
  [[nodiscard]] LogIndex Applied() const override { return state().index; }
  void Apply(LogIndex index, ByteView entry) override;
  [[nodiscard]] Bytes Snapshot() const override { return ledger_.Snapshot(); }
  void Restore(ByteView snapshot) override;
  [[nodiscard]] std::uint64_t StateMemory() const override { return state().replicated_bytes(); }
  [[nodiscard]] bool CouldReplay(std::uint64_t state_memory) const override;
  [[nodiscard]] bool InTouch() const override { return feed_.InTouch(); }
  [[nodiscard]] std::size_t PlaceOf(NodeId self) override { return place_.In(state(), self); }
  [[nodiscard]] consensus::Disk OnDisk() const override { return hooks_.disk(); }
  [[nodiscard]] Bytes Provenance() const override;
  [[nodiscard]] std::optional<NodeId> OutvotedBy(const consensus::Disks& disks,
                                                 bool may_go_back) override {
    return choice_.OutvotedBy(disks, may_go_back);
  }
  [[nodiscard]] bool HasRejected(NodeId node, LogIndex applied) const override {
    return choice_.HasRejected(node, applied);
  }
  void Consider(NodeId from, ByteView snapshot) override;
  void Pledge(std::uint64_t ballot) override { hooks_.pledge(ballot); }
  [[nodiscard]] bool OutlastLosses(const std::set<NodeId>& nodes) const override;
  [[nodiscard]] bool MayHaveBeenLeftBehind(const consensus::Disks& disks) const override;
  [[nodiscard]] std::set<NodeId> MissingDisks(const consensus::Disks& disks,
                                              const std::set<NodeId>& silent) const override;
  [[nodiscard]] std::set<NodeId> MissingMemories(const consensus::Disks& disks) const override;
  [[nodiscard]] bool AreGone(const std::set<NodeId>& silent) const override {
    return impasse_.AreGone(silent);
  }
  [[nodiscard]] bool Accepts(const consensus::Lack& lack) const override {
    return impasse_.Accepts(lack);
  }
  [[nodiscard]] consensus::Roster RosterFor(const std::set<NodeId>& members,
                                            std::span<const ByteView> unapplied) override;
  [[nodiscard]] Bytes Salvage(std::span<const ByteView> unapplied, const consensus::Disks& disks,
                              const consensus::Lack& lack, LogIndex first_index) override;

 private:
  [[nodiscard]] const core::State& state() const { return ledger_.state(); }
  // Whether a node that the state lists is known to have been removed after it.
  [[nodiscard]] bool HasLeftSince(const core::Node& node) const;
  // Those that have left notes, and that the state has never heard of. They may be serving.
  [[nodiscard]] std::set<NodeId> LaterJoiners() const;
  // Whether the `missing` disks only stood in for true folders that are back, and hold no step.
  [[nodiscard]] bool LacksOnlyIdleStandIns(const consensus::Disks& disks,
                                           std::set<NodeId> missing) const;
  [[nodiscard]] bool HasOnlyWithheldSteps(std::span<const ByteView> unapplied) const;
  // Fails if the snapshot is of a founding that has nothing to do with the folder's.
  [[nodiscard]] Status CheckIsKin(ByteView snapshot) const;
  [[nodiscard]] core::Ledger CopyWith(std::span<const ByteView> entries) const;

  const Self& self_;
  core::Ledger& ledger_;
  Peers& peers_;
  Feed& feed_;
  const Impasse& impasse_;
  Hooks hooks_;
  std::optional<Lineage> folder_;
  CopyChoice choice_{self_.id(), ledger_};
  std::set<NodeId> unlisted_;             // As in Past.
  bool has_only_withheld_steps_ = false;  // As of the last roster.
  PlaceInLine place_;
  std::optional<Error> unreadable_;
};

}  // namespace sluice::node
