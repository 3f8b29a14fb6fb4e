// Ordinary Raft in one seat: it moves entries between libraft, the log file, peers and the host.
#pragma once

#include <map>
#include <optional>
#include <random>
#include <vector>

#include "consensus/libraft.h"
#include "consensus/log_file.h"

namespace sluice::consensus {

// A seat starts empty, and whatever log the file has is then inherited: kept, but never voted with.
// It becomes live with a leader's snapshot or with Start(). A failed write vacates it.
class RaftSeat {
 public:
  RaftSeat(NodeId self, LogFile& file, Host& host, std::uint64_t seed, const Instant& now);

  // Leaves the seat for good and draws an empty one, which refuses terms below the file's.
  void Vacate();
  // Gives an empty seat a whole log. False if it could not be written.
  bool Start(Snapshot snapshot, std::vector<Entry> entries);
  // Calls an election without waiting for the timeout.
  void Campaign();
  // See Member for these three.
  void Distrust(NodeId leader);
  void Excuse(NodeId leader, Duration up_to);
  void HearPartOfMessage(NodeId from);
  void ExpectRoundTrip(Duration round_trip) { raft_->ExpectRoundTrip(round_trip); }
  [[nodiscard]] SeatId DrawSeat(NodeId node);

  // Before any message is handled. A leader that speaks, but not as a leader, is not merely late.
  void NoteWordFrom(NodeId node);
  void Receive(RaftMessage message, std::vector<Entry> entries);
  void Tick();

  // For entries that are committed.
  void ApplyThrough(LogIndex last);

  // These three need Leading(). A change needs the last one to be committed.
  void Propose(ByteView data);
  void Change(Membership membership);
  void HandOver(SeatId successor);

  [[nodiscard]] SeatId seat() const { return seat_; }
  [[nodiscard]] bool live() const { return live_; }
  // Is the leader, or has just heard from one.
  [[nodiscard]] bool Led() const;
  [[nodiscard]] bool Leading() const;
  // As the leader sees another seat. One that has not answered yet is silent since it was met.
  [[nodiscard]] LogIndex Matched(SeatId seat) const { return raft_->Matched(seat); }
  [[nodiscard]] Duration Silence(SeatId seat) const;

 private:
  struct Follower {
    Instant heard;
    Instant snapshot_due;
    LogIndex sent_through = 0;
  };

  void Occupy(const Log& log);
  void HearLeader();
  [[nodiscard]] bool SkipCompacted(Append& append, std::vector<Entry>& entries) const;
  // Whether the entries that this follower has just saved are committed, because it and their
  // leader are a majority. Its host then need not wait for the leader to say so.
  [[nodiscard]] bool CommitsWith(SeatId leader, Term term) const;
  void Install(Snapshot snapshot);
  void Submit(Libraft::Effects effects, Entry entry);
  void Perform(Libraft::Effects effects);
  void Transmit(std::vector<Libraft::Outgoing> messages);
  [[nodiscard]] Entries EntriesFor(SeatId seat, LogIndex after, std::size_t count);
  void SendSnapshot(RaftMessage message);
  void Settle();
  void TrackFollowers();

  const NodeId self_;
  LogFile& file_;
  const Log& log_;
  Host& host_;
  const Instant& now_;
  std::mt19937_64 random_;

  SeatId seat_ = 0;
  bool live_ = false;
  std::optional<Libraft> raft_;
  std::pair<SeatId, Term> leader_{};  // The last that was heard.
  Instant leader_heard_;
  // Since then:
  bool distrusts_leader_ = false;
  bool may_excuse_ = false;
  Instant excused_at_;
  int early_campaigns_ = 0;
  Instant campaigned_at_;
  Instant handing_over_until_;
  std::map<SeatId, Follower> followers_;  // Only on the leader.
};

}  // namespace sluice::consensus
