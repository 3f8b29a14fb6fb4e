// libraft's raft_step behind C++ types, with its traps closed (journal/ledger-replication.md).
//
// The library decides: it is given only terms and indices, and never owns an entry or a snapshot.
// It knows only the newest membership, so the caller keeps track of which is committed.
#pragma once

#include <memory>
#include <vector>

#include "consensus/messages.h"
#include "consensus/timeouts.h"

struct raft;
struct raft_event;

namespace sluice::consensus {

class Libraft {
 public:
  // The caller adds an Append's entries, and fills in a Snapshot.
  struct Outgoing {
    RaftMessage message;
    std::size_t entries = 0;
  };
  struct Effects {
    std::vector<Outgoing> messages;
    // If not 0: put the entries received or submitted in the log from this index on, then call
    // Stored(). A new leader may ask for an empty entry of its own.
    LogIndex append_from = 0;
    bool install = false;  // Install the snapshot received, then call Installed().
  };

  // With an empty log it never votes. It reads the time from `now`, which outlives it.
  Libraft(SeatId seat, Term term, const Log& log, unsigned seed, const Instant& now);
  Libraft(const Libraft&) = delete;
  Libraft& operator=(const Libraft&) = delete;
  ~Libraft();

  // An Append must not reach back before the log's base.
  [[nodiscard]] Effects Receive(const RaftMessage& message, Entries entries);
  [[nodiscard]] Effects Tick();
  [[nodiscard]] Effects Stored(LogIndex last);
  [[nodiscard]] Effects Installed(const Log& log);
  void Compacted(Position base);

  // On the leader. A change concerns one server, never takes its own vote, and keeps the order.
  [[nodiscard]] Effects Submit();
  [[nodiscard]] Effects SubmitChange(const Membership& membership);
  // On a follower, whenever the newest membership in its log changes.
  void Follow(const Membership& membership);
  // Makes the next Tick() call an election.
  void Hurry();
  // On a follower, starts the election timeout again.
  void PutOffElection();
  // Lengthens the election timeout for a while, if votes could not return within it.
  void ExpectRoundTrip(Duration round_trip);
  // Once it has asked for a snapshot, the library sends that follower no entries until the snapshot
  // is confirmed or this has passed. It cannot know that one was dropped, or never sent.
  void AllowForSnapshots(Duration allowance);

  [[nodiscard]] Term term() const;
  [[nodiscard]] bool leader() const;
  [[nodiscard]] LogIndex committed() const;
  // On the leader, how far the seat's log is known to match. Else 0.
  [[nodiscard]] LogIndex Matched(SeatId seat) const;

  static constexpr LogIndex kMaxEntriesInFlight = 1024;

 private:
  Effects Step(raft_event event);
  Effects Receive(const RaftMessage& message, const Append& append, Entries entries);
  Effects Receive(const RaftMessage& message, const AppendReply& reply, Entries entries);
  Effects Receive(const RaftMessage& message, const VoteRequest& request, Entries entries);
  Effects Receive(const RaftMessage& message, const VoteReply& reply, Entries entries);
  Effects Receive(const RaftMessage& message, const Snapshot& snapshot, Entries entries);
  Effects Receive(const RaftMessage& message, const TakeOver& take_over, Entries entries);
  void BackOff(Duration timeout);
  void SetElectionTimeout(Duration timeout);

  const Instant& now_;
  std::unique_ptr<raft> raft_;
  Duration election_timeout_ = kElectionTimeout;
  Duration expected_round_trip_{};  // As last told.
  Instant backed_off_at_;
  Instant elected_at_;
};

}  // namespace sluice::consensus
