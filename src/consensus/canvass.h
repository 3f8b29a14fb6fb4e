// What a member without a leader has heard of how the nodes stand, and the promise that it has made
// to one of them. A refounding and a salvage both decide by this, and share the one promise.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/era.h"
#include "consensus/replica.h"

namespace sluice::consensus {

inline constexpr Duration kStandingLifetime = 700ms;

using Standings = std::vector<Standing>;

// That of the seat's node, or null.
[[nodiscard]] const Standing* FindStanding(const Standings& standings, SeatId seat);
// Whether the standing's node loses nothing by taking a log that ends at `last`.
[[nodiscard]] bool CanYieldTo(Position last, const Standing& standing);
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

  Canvass(Replica& replica, LogFile& file, const Host& host, const Instant& now)
      : replica_(replica), file_(file), log_(file.log()), host_(host), now_(now) {}

  [[nodiscard]] NodeId self() const { return NodeOf(replica_.seat()); }
  [[nodiscard]] Standing OwnStanding() const;

  // Returns whether it was kept, which an answer to a question from before Forget is not.
  [[nodiscard]] bool Hear(NodeId from, const Standing& standing);
  void Forget();
  [[nodiscard]] Instant forgotten_at() const { return forgotten_at_; }
  // Of the answers heard lately. The median, so that one stalled peer does not slow an election.
  [[nodiscard]] std::optional<Duration> RoundTrip() const;

  // The nodes of the log's newest membership.
  [[nodiscard]] std::set<NodeId> Members() const;
  // Of those that have been heard lately, and this one if it is among them.
  [[nodiscard]] Standings Survey(const std::set<NodeId>& nodes) const;
  [[nodiscard]] Roll RollOf(const Standings& standings) const;
  // Whether its seat votes in the log's newest membership.
  [[nodiscard]] bool Seated(const Standing& standing) const;
  // Nobody is led, or has a better claim to coordinate.
  [[nodiscard]] bool Foremost(const Standings& standings) const;

  // Saves the ballot and vacates the seat, unless this member is led or further along.
  void Grant(NodeId coordinator, const Renounce& renounce);
  // Grants its own ballot, and so begins to coordinate.
  void Propose(Term ballot) { Grant(self(), {ballot, log_.last()}); }
  void Withdraw() { promise_ = {}; }
  // The last that it granted.
  [[nodiscard]] Term ballot() const { return promise_.ballot; }
  [[nodiscard]] bool Coordinating() const { return OwnStanding().promised_to == self(); }
  // Whether that node has granted this member's ballot,
  [[nodiscard]] bool Granted(const Standing& standing) const;
  // or still could.
  [[nodiscard]] bool Willing(const Standing& standing) const;

 private:
  struct Heard {
    Standing standing;
    Instant at;
    Duration round_trip;
  };
  struct Promise {
    Term ballot = 0;
    NodeId coordinator = kNoNode;
    SeatId seat = 0;
  };

  Replica& replica_;
  LogFile& file_;
  const Log& log_;
  const Host& host_;
  const Instant& now_;

  std::map<NodeId, Heard> heard_;
  Instant forgotten_at_;
  Promise promise_;
};

}  // namespace sluice::consensus
