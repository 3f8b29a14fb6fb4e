// This node's copy of the ledger, as the log and the feed drive it.
#pragma once

#include <functional>
#include <optional>

#include "core/ledger.h"
#include "node/replication/feed.h"
#include "node/replication/place_in_line.h"
#include "node/replication/rivals.h"

namespace sluice::node {

class Replica final : public consensus::Host {
 public:
  struct Hooks {
    std::function<void(ByteView entry, core::Applied)> on_applied;
    std::function<void()> on_restored;  // The ledger has jumped ahead, to a snapshot.
    std::function<consensus::Disk()> disk;
    std::function<void(std::uint64_t ballot)> pledge;
  };

  // `feed` is not used until the first entry or snapshot.
  Replica(const Self& self, core::Ledger& ledger, Peers& peers, Feed& feed, Hooks hooks);

  // Set once a snapshot has been refused.
  [[nodiscard]] const std::optional<Error>& unreadable() const { return unreadable_; }
  [[nodiscard]] Rivals& rivals() { return rivals_; }

  void Send(NodeId to, Bytes message) override;
  [[nodiscard]] bool Backlogged(NodeId to) const override { return peers_.UnsentBytes(to) > 0; }
  [[nodiscard]] LogIndex Applied() const override { return state().index; }
  void Apply(LogIndex index, ByteView entry) override;
  [[nodiscard]] Bytes Snapshot() const override { return ledger_.Snapshot(); }
  void Restore(ByteView snapshot) override;
  [[nodiscard]] bool InTouch() const override { return feed_.InTouch(); }
  [[nodiscard]] std::size_t PlaceOf(NodeId self) override { return place_.In(state(), self); }
  [[nodiscard]] consensus::Disk OnDisk() const override { return hooks_.disk(); }
  void Pledge(std::uint64_t ballot) override { hooks_.pledge(ballot); }
  [[nodiscard]] bool OutlastLosses(const std::set<NodeId>& nodes) const override;
  [[nodiscard]] bool MayHaveBeenLeftBehind(const consensus::Disks& disks) const override;
  [[nodiscard]] consensus::Branch OwnBranch() const override { return rivals_.OwnBranch(); }
  [[nodiscard]] Bytes CopyOfBranch() const override { return rivals_.OwnCopy(); }
  [[nodiscard]] bool LacksBranch(NodeId holder, const consensus::Branch& branch) override {
    return rivals_.Lacks(holder, branch);
  }
  void TakeBranch(ByteView copy) override { rivals_.Take(copy); }
  [[nodiscard]] consensus::Roster RosterFor(const std::set<NodeId>& members,
                                            std::span<const ByteView> unapplied) override;
  [[nodiscard]] Bytes Salvage(std::span<const ByteView> unapplied, const consensus::Disks& disks,
                              LogIndex first_index) override;

 private:
  [[nodiscard]] const core::State& state() const { return ledger_.state(); }
  // Whether a node that the state lists is known to have been removed after it.
  [[nodiscard]] bool HasLeftSince(const core::Node& node) const;
  [[nodiscard]] core::Ledger CopyWith(std::span<const ByteView> entries) const;

  const Self& self_;
  core::Ledger& ledger_;
  Peers& peers_;
  Feed& feed_;
  Rivals rivals_{ledger_};
  Hooks hooks_;
  PlaceInLine place_;
  std::optional<Error> unreadable_;
};

}  // namespace sluice::node
