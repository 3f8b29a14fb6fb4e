// What a member without a leader has heard of how the nodes stand, and the promise that it has made
// to one of them. A refounding and a salvage both decide by this, and share the one promise.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/era.h"
#include "consensus/raft_seat.h"

namespace sluice::consensus {

using Testimonies = std::vector<Testimony>;

// That of the seat's node, or null.
[[nodiscard]] const Testimony* FindTestimony(const Testimonies& testimonies, SeatId seat);
// Whether the testimony's node loses nothing by taking a log that ends at `last`.
[[nodiscard]] bool CanYieldTo(Position last, const Testimony& testimony);
[[nodiscard]] Disks DisksOf(const Testimonies& testimonies);
// Otherwise the silent may be serving, or going on without these, and cannot be given up.
[[nodiscard]] inline bool MostAnswer(std::size_t heard, std::size_t silent) {
  return heard > silent;
}
// Whether it is a salvage's ballot.
[[nodiscard]] inline bool StartsEra(Term ballot) { return ballot == EraStart(ballot); }
[[nodiscard]] std::string NameNodes(std::vector<NodeId> nodes);

class Canvass {
 public:
  // The nodes of the electorate that bring no log.
  struct Roll {
    std::size_t majority = 0;
    std::vector<NodeId> silent;
    std::vector<NodeId> empty;
  };

  Canvass(RaftSeat& raft_seat, LogFile& file, Host& host, const Instant& now)
      : raft_seat_(raft_seat), file_(file), log_(file.log()), host_(host), now_(now) {}

  [[nodiscard]] NodeId self() const { return NodeOf(raft_seat_.seat()); }
  [[nodiscard]] Testimony OwnTestimony() const;

  // Returns whether it was kept, which an answer to a question from before Forget is not.
  [[nodiscard]] bool Hear(NodeId from, const Testimony& testimony);
  void Forget();
  [[nodiscard]] Instant forgotten_at() const { return forgotten_at_; }
  // Of the answers heard lately. The median, so that one stalled peer does not slow an election.
  [[nodiscard]] std::optional<Duration> RoundTrip() const;

  // The nodes of the log's newest membership.
  [[nodiscard]] std::set<NodeId> Members() const;
  // Of those that have been heard lately, and this one if it is among them.
  [[nodiscard]] Testimonies Survey(const std::set<NodeId>& nodes) const;
  [[nodiscard]] Roll RollOf(const Testimonies& testimonies) const;
  // Whether its seat votes in the log's newest membership.
  [[nodiscard]] bool Seated(const Testimony& testimony) const;
  // Nobody is led, or has a better claim to coordinate.
  [[nodiscard]] bool Foremost(const Testimonies& testimonies) const;

  // Saves the ballot and vacates the seat, unless this member is led or further along.
  void Grant(NodeId coordinator, const Renounce& renounce);
  // Grants its own ballot, and so begins to coordinate.
  void Propose(Term ballot) { Grant(self(), {ballot, log_.last()}); }
  void Withdraw() { promise_ = {}; }
  // The last that it granted.
  [[nodiscard]] Term ballot() const { return promise_.ballot; }
  [[nodiscard]] bool Coordinating() const { return OwnTestimony().promised_to == self(); }
  // Whether that node has granted this member's ballot,
  [[nodiscard]] bool Granted(const Testimony& testimony) const;
  // or still could.
  [[nodiscard]] bool Willing(const Testimony& testimony) const;

 private:
  struct Heard {
    Testimony testimony;
    Instant at;
    Duration round_trip;
  };
  struct Promise {
    Term ballot = 0;
    NodeId coordinator = kNoNode;
    SeatId seat = 0;
  };

  RaftSeat& raft_seat_;
  LogFile& file_;
  const Log& log_;
  Host& host_;
  const Instant& now_;

  std::map<NodeId, Heard> heard_;
  Instant forgotten_at_;
  Promise promise_;
};

}  // namespace sluice::consensus
