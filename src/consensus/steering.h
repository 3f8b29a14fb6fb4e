// The leader's steps towards the voters that it should have, one server at a time.
#pragma once

#include <map>
#include <vector>

#include "consensus/raft_seat.h"
#include "consensus/voters.h"

namespace sluice::consensus {

class Steering {
 public:
  Steering(RaftSeat& raft_seat, const LogFile& file, const Instant& now)
      : raft_seat_(raft_seat), file_(file), log_(file.log()), now_(now) {}

  // Both need RaftSeat::Leading().
  void Step(const std::vector<Candidate>& nodes, std::size_t losses);
  // Moves on a server whose coming or going is decided, as soon as its last step is committed.
  void FollowThrough();

 private:
  // The standby's progress, as last seen.
  struct CatchUp {
    SeatId seat = 0;
    Term term = 0;
    LogIndex matched = 0;
    Instant at;
  };
  struct Goal {
    std::vector<SeatId> voters;  // As they are, from the most worth keeping to the least.
    std::size_t seats = 0;       // As many as there should be.
    std::vector<Seat> wanted;    // For those seats, as far as nodes are available.
  };

  [[nodiscard]] bool Answering(SeatId seat) const;
  [[nodiscard]] bool Superseded(SeatId seat, const std::vector<Candidate>& nodes) const;
  [[nodiscard]] bool CanAdd(SeatId standby) const;
  [[nodiscard]] bool CanSpare(SeatId voter) const;
  [[nodiscard]] bool CouldCommit(const std::vector<SeatId>& voters) const;
  // Each returns whether it acted.
  bool HandOverIfUnfit(const std::vector<Candidate>& nodes);
  bool DismissSuperseded(const std::vector<Candidate>& nodes);
  bool Grow(const Goal& goal, const std::vector<Candidate>& nodes);
  bool Dismiss(SeatId voter, const std::vector<Candidate>& nodes);

  void Assign(SeatId seat, Role role);
  void Remove(SeatId standby);
  void Tend(SeatId standby, const std::vector<Candidate>& nodes);
  [[nodiscard]] Goal GoalFor(const std::vector<Candidate>& nodes, const Balance& balance);
  void Shrink(const Goal& goal, const std::vector<Candidate>& nodes);

  RaftSeat& raft_seat_;
  const LogFile& file_;
  const Log& log_;
  const Instant& now_;
  CatchUp catch_up_;
  std::map<NodeId, Instant> passed_over_until_;  // Nodes that failed as a standby.
};

}  // namespace sluice::consensus
