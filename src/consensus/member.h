// One node's part in the replicated log: libraft, its log file, the choice of voters, and the
// refounding of a group that restarts have left without a quorum. It knows nothing of the ledger.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "consensus/host.h"
#include "consensus/voters.h"
#include "io/directory.h"

namespace sluice::consensus {

// Every node has one, voter or not. Single-threaded, with no clock or randomness of its own.
class Member {
 public:
  // Restores the host from a log that an earlier process left. That log is never voted with: it is
  // kept for refounding until a newer one replaces it. Fails as LogFile::Load does.
  [[nodiscard]] static Result<std::unique_ptr<Member>> Open(
      NodeId self, io::Directory& directory, Host& host, std::uint64_t seed, Instant now,
      std::size_t slack_bytes = kLogSlackBytes, io::Directory* overflow = nullptr);
  virtual ~Member() = default;

  // Starts a new cluster's group. Call it on one node, one of `voters`, and only when no node has
  // a log. Repeats its message to the other voters until they have it.
  virtual void Found(const std::vector<Seat>& voters, ByteView genesis, Instant now) = 0;

  virtual void Receive(NodeId from, ByteView message, Instant now) = 0;
  // Keeps elections from starting over a leader's silence of this long, for the next few seconds.
  virtual void ExpectDelay(Duration delay) = 0;
  // Says that the node is silent by other evidence too. If it led, and this member does not hear it
  // either, an election need not wait for the timeout. Call it before each Tick, while that holds.
  virtual void Distrust(NodeId leader) = 0;
  // Says that the node's process has just answered by another way. If it leads, it is only late, so
  // no election begins or is supported over that, unless it has been silent for `up_to`.
  virtual void Excuse(NodeId leader, Duration up_to) = 0;
  // Says that a long message from the node is still arriving. If it leads, its heartbeats are
  // behind that, and so are the answers that it needs.
  virtual void HearPartOfMessage(NodeId from, Instant now) = 0;
  // Call about every 20 ms.
  virtual void Tick(Instant now) = 0;

  // False unless Leading(). An accepted entry can still be lost with the leadership.
  virtual bool Propose(ByteView entry, Instant now) = 0;
  // On the leader, takes the next step towards a full set of fit voters, handing over the lead if
  // its own node is unfit or slow. `nodes` lists every node, and the ledger must outlast `losses`
  // of their domains at once. Call it about every 100 ms.
  virtual void Steer(const std::vector<Candidate>& nodes, std::size_t losses, Instant now) = 0;

  // For when its file was deleted, which only the next entry would show. False if that fails.
  [[nodiscard]] virtual bool RewriteLog() = 0;
  // For when the host has gone back to another history. It starts again with an empty seat.
  virtual void DropLog() = 0;
  // The same, if it has a seat in a group of an earlier term, which that term has done without.
  virtual void LeaveGroupBefore(std::uint64_t term) = 0;

  // Why the log could not be written, if that has happened since this was last asked.
  [[nodiscard]] virtual std::optional<Error> TakeWriteError() = 0;

  // Changes at a refounding, and when the log cannot be written.
  [[nodiscard]] virtual Seat seat() const = 0;
  [[nodiscard]] virtual bool HasLog() const = 0;
  // Its log has all that the host had applied a moment ago, so its vote could help to commit.
  [[nodiscard]] virtual bool KeepsUp() const = 0;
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
  // What of that it would go on without, if the host accepted the loss.
  [[nodiscard]] virtual Lack Lacking() const = 0;
};

}  // namespace sluice::consensus
