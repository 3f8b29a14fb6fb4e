// One node's part in the replicated log: libraft, its log file, the choice of voters, and the
// refounding of a group that restarts have left without a quorum. It knows nothing of the ledger.
#pragma once

#include <memory>
#include <optional>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "base/basics.h"
#include "io/directory.h"

namespace sluice::consensus {

// A Raft id. A process never takes over an earlier one's, so lost memory never breaks a promise.
struct Seat {
  NodeId node = kNoNode;
  std::uint64_t id = 0;
  bool operator==(const Seat&) const = default;
};

// A node, as the leader sees it when choosing voters.
struct Candidate {
  Seat seat;  // The one it last reported; id 0 if it has not been heard by this leader.
  NodeId domain = kNoNode;
  bool fit = false;         // False once it is dead, draining or removed.
  bool responsive = false;  // Heard just now. Only these are given a new vote. An unfit voter
  // that is responsive is draining, and goes even with no replacement.
  bool removed = false;  // It will not return, so it also goes with no replacement.
};

// What the log drives. Every node has one, and other nodes also feed it committed entries, so it
// may be ahead of this member's log. No call here calls back into the member.
class Host {
 public:
  // May drop, delay or repeat the message.
  virtual void Send(NodeId to, Bytes message) = 0;
  [[nodiscard]] virtual LogIndex Applied() const = 0;
  // Only for index Applied() + 1. Raft's own entries arrive empty.
  virtual void Apply(LogIndex index, ByteView entry) = 0;
  // The state as of Applied(). It carries that index.
  [[nodiscard]] virtual Bytes Snapshot() const = 0;
  // Does nothing if the host is already as far along.
  virtual void Restore(ByteView snapshot) = 0;

  // Whether those other nodes have lately brought word of a leader.
  [[nodiscard]] virtual bool InTouch() const = 0;
  // These two work on a copy of the state, with `unapplied` applied to it.
  // The nodes that may hold a later log or state: the `members` that have not left, and others.
  [[nodiscard]] virtual std::set<NodeId> Roster(const std::set<NodeId>& members,
                                                std::span<const ByteView> unapplied) = 0;
  // A snapshot at index `era` that is safe to go on from, whatever entries are missing.
  [[nodiscard]] virtual Bytes Salvage(std::span<const ByteView> unapplied, LogIndex era) = 0;

 protected:
  ~Host() = default;
};

// The index at which a new cluster's first snapshot stands.
inline constexpr LogIndex kGenesisIndex = 1;

// Five voters, or three or four in a small cluster, spread so that no domain's loss takes the
// quorum.
[[nodiscard]] std::vector<Seat> ChooseVoters(const std::vector<Candidate>& candidates);

// Every node has one, voter or not. Single-threaded, with no clock or randomness of its own.
class Member {
 public:
  // Restores the host from a log that an earlier process left. That log is never voted with: it is
  // kept for refounding until a newer one replaces it. Fails only on a later release's format.
  [[nodiscard]] static Result<std::unique_ptr<Member>> Open(NodeId self, io::Directory& directory,
                                                            Host& host, std::uint64_t seed,
                                                            Instant now);
  virtual ~Member() = default;

  // Starts a new cluster's group. Call it on one node, one of `voters`, and only when no node has
  // a log. Repeats its message to the other voters until they have it.
  virtual void Found(const std::vector<Seat>& voters, ByteView genesis, Instant now) = 0;

  virtual void Receive(NodeId from, ByteView message, Instant now) = 0;
  // Keeps elections from starting over a leader's silence of this long, for the next few seconds.
  virtual void ExpectDelay(Duration delay) = 0;
  // Call about every 20 ms.
  virtual void Tick(Instant now) = 0;

  // False unless Leading(). An accepted entry can still be lost with the leadership.
  virtual bool Propose(ByteView entry, Instant now) = 0;
  // On the leader, takes the next step towards a full set of fit voters, handing over the lead if
  // its own node is unfit. `nodes` lists every node. Call it about every 100 ms.
  virtual void Steer(const std::vector<Candidate>& nodes, Instant now) = 0;

  // Changes at a refounding, and when the log cannot be written.
  [[nodiscard]] virtual Seat seat() const = 0;
  [[nodiscard]] virtual bool HasLog() const = 0;
  [[nodiscard]] virtual std::uint64_t term() const = 0;
  // Elected, and has applied an entry of its own term. Terms only grow, across refoundings too.
  // False while it hands over the lead, and true again in the same term if that fails.
  [[nodiscard]] virtual bool Leading() const = 0;
  // Entries proposed and not yet committed.
  [[nodiscard]] virtual std::size_t Uncommitted() const = 0;
  // Of the newest committed configuration that this member knows.
  [[nodiscard]] virtual std::vector<Seat> Voters() const = 0;
  // With a log but no leader: what is awaited, in words. Else empty.
  [[nodiscard]] virtual std::string Awaiting() const = 0;
};

}  // namespace sluice::consensus
