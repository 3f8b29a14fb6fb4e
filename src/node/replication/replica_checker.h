// Finds out whether this node's replica differs from the others, and if so replaces it.
//
// The leader has every replica hash its state at one entry, and the voters put their hashes in the
// log. So each node learns what most voters have, and the leader's copy counts for no more than
// another's. One that differs fetches a snapshot from such a voter, and applies the newer entries
// again.
//
// On a tie nobody answers. Each voter replays its copy on disk, whose checksums make it a record of
// what the replica should be. If they still differ, they wait for another voter: see hash_votes.h.
// Only two witnesses or an operator end a tie. Silence does not, and restarts forget nothing of it.
// Until then no witness gives up its state, however far it falls behind.
//
// While a voter is dead, one witness and its copies may agree and go on. But they count as one
// until a second witness or every voter has agreed too, and no other witness yields to them.
//
// That is too dear to do often. So entries and pulses also carry their sender's running hash of its
// decisions. A replica that has another stops answering, and calls for a comparison at once.
//
// A replica may also be ahead of a cluster that was put back (core/recovery/lineage.h). Once that
// has begun another era, the replica gives up its own history for the leader's. So does one that
// has had a salvage of its own, at the same index as the leader's.
#pragma once

#include <functional>
#include <optional>
#include <set>
#include <vector>

#include <boost/circular_buffer.hpp>

#include "core/ledger.h"
#include "node/replication/disk_copy.h"
#include "node/replication/proposer.h"
#include "node/replication/standing_note.h"

namespace sluice::node {

class ReplicaChecker {
 public:
  // `on_reloaded` is told whether the replica has given up its history.
  ReplicaChecker(const Self& self, core::Ledger& ledger, Peers& peers, const Feed& feed,
                 Proposer& proposer, DiskCopy& disk_copy, StandingNote& note,
                 std::function<void(bool gone_back)> on_reloaded);

  // Before the replica takes any snapshot but that of its copy on disk.
  [[nodiscard]] Status Load();

  // While it does, or may, nothing is answered or dropped by this replica's word.
  [[nodiscard]] bool differs() const {
    return reloading() || doubted_at_ || disputed() || OfAnotherSalvage();
  }
  // The state that has won may lack what a call did that began then.
  [[nodiscard]] bool DisputedSince(Instant moment) const { return disputed_at_ >= moment; }
  [[nodiscard]] bool is_copy() const { return standing_.origin == Origin::kCopied; }
  // The leader's entries have this replica's indices, but do not follow from its state.
  [[nodiscard]] bool OfAnotherSalvage() const;

  // In words, while it differs.
  [[nodiscard]] std::string Awaiting() const;

  // Another replica had this `outcomes_hash` at that entry.
  void Compare(LogIndex index, std::uint64_t outcomes_hash);
  void Hear(const wire::Pulse& pulse);
  void OnApplied(const core::Applied& applied);
  // The replica has jumped to a snapshot that is, or may be, another's.
  void OnCopied();
  // It has kept its state instead. See core/recovery/disputes.h.
  void OnSkipped();
  // It has skipped to a salvage whose witnesses tie, and is one of them.
  void OnTied();
  // `voters` is 0 on a node that has no vote.
  void Tick(bool leads, std::size_t voters);
  void Receive(NodeId from, wire::Reload request);
  void Receive(const wire::Reloaded& reply);
  // An operator gives up the parties to a tie that are dead. Tells the other nodes, if any is.
  void PassOnConsent() const;
  void Receive(const wire::Consent& consent);

 private:
  using Origin = StandingNote::Origin;

  struct Round {
    LogIndex index = 0;
    std::uint64_t own_hash = 0;
    std::vector<core::StateHash> votes{};
    bool has_voted = false;
    bool has_verdict =
        false;  // One that rests on a single source, so that later votes still count.
  };

  struct Tie {
    enum class Replay : std::uint8_t { kDue, kUnderWay, kDone };
    LogIndex since = 0;
    bool has_witness = true;  // Unless the last round had none.
    bool waived = false;      // By an operator.
    Replay replay = Replay::kDue;
    // The map's version when a round last had as many votes as the nodes that run can give.
    std::optional<std::uint64_t> all_voted_at{};
  };

  [[nodiscard]] bool reloading() const { return !sources_.empty(); }
  [[nodiscard]] bool disputed() const { return tie_ || ledger_.state().disputed_since != 0; }
  void CallRound();
  void Vote();
  void EndReload(bool gone_back);
  void Count(const core::StateHash& vote);
  void Judge(bool over);
  void NoteTie();
  void CompareWithSource();
  void KeepStanding();
  [[nodiscard]] core::StateHash VoteIn(const Round& round) const;
  void OnReread(const Result<std::shared_ptr<const core::Ledger>>& copy);
  // Takes the snapshot, and applies the feed's newer entries to it. False if it cannot.
  bool ReloadFrom(LogIndex index, ByteView snapshot);

  const Self& self_;
  core::Ledger& ledger_;
  Peers& peers_;
  const Feed& feed_;
  Proposer& proposer_;
  DiskCopy& disk_copy_;
  StandingNote& note_;
  std::function<void(bool)> on_reloaded_;

  std::optional<Round> round_;
  std::optional<LogIndex> doubted_at_;  // Until a round at a later entry has ended.
  bool unchecked_ = false;              // Commands have been applied since the last round began.
  std::optional<Tie> tie_;
  StandingNote::Facts standing_;        // Since the last verdict.
  NodeId shares_with_ = kNoNode;        // As in core::StateHash.
  std::optional<Instant> disputed_at_;  // The last moment at which it was.
  std::size_t voters_ = 0;
  std::vector<NodeId> sources_;  // The voters that had the right hash, if this replica had not.
  std::optional<wire::Reloaded> early_;       // Until the replica has come as far.
  std::optional<LogIndex> first_pulse_at_;    // The lowest index that a leader has told of.
  std::optional<Era> left_out_of_;            // An era that its own history does not lead to.
  std::pair<LogIndex, Era> leaders_salvage_;  // Its first index, and its era.
  bool proposing_ = false;
  Pace rounds_;
  // A voter may apply entries before the leader, whose hashes then come late.
  struct Outcomes {
    LogIndex index = 0;
    std::uint64_t hash = 0;
  };
  boost::circular_buffer<Outcomes> recent_{8};
  Pace doubts_;
  Pace requests_;
  Pace replays_;
  io::Lifetime lifetime_;
};

}  // namespace sluice::node
