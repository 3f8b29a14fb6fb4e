// Founding a group, and founding it anew when restarts have left it without a quorum.
//
// 1. A member with a log and no leader keeps asking its newest membership's nodes how they stand.
// 2. If a recovery quorum has logs and no leader, and cannot elect one, the most advanced of them
//    coordinates: it asks each to renounce, at a ballot above all their terms.
// 3. Each that is no further along saves the ballot, vacates its seat and answers with a new one.
// 4. With a recovery quorum of those, the coordinator adds a membership of the new seats to its
//    log, with the ballot as its term, and sends them the whole log. Ordinary Raft takes over.
//
// A recovery quorum meets every majority of the electorate (membership.h) in two logs, so the old
// group can commit nothing more, and the coordinator has all it did commit even if one node came
// back with old data. Once the whole electorate has answered, one log in every majority will do.
//
// If a majority of the logs is gone, the most advanced one that is left salvages instead. Its
// ballot starts an era, every node of the cluster must grant it, and the new log is a single
// snapshot that the host makes from the most advanced of their states. With no log left, the first
// node that has a state does so.
//
// journal/ledger-replication.md has the argument.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/era.h"
#include "consensus/replica.h"

namespace sluice::consensus {

class Refounding {
 public:
  Refounding(Replica& replica, LogFile& file, Host& host, const Instant& now);

  void Found(const std::vector<Seat>& voters, ByteView genesis);
  void Tick();
  void OnInquire(NodeId from, Inquire inquire);
  void OnRenounce(NodeId from, const Renounce& renounce);
  void OnStanding(NodeId from, const Standing& standing);
  void OnFounding(Founding founding, std::vector<Entry> entries);
  [[nodiscard]] std::string Awaiting() const;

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
  // The nodes of the electorate that bring no log.
  struct Roll {
    std::size_t majority = 0;
    std::vector<NodeId> silent;
    std::vector<NodeId> empty;
  };
  using Standings = std::vector<Standing>;

  [[nodiscard]] NodeId self() const { return NodeOf(replica_.seat()); }
  [[nodiscard]] bool Leaderless() const { return (!log_.empty() || Stranded()) && !replica_.Led(); }
  [[nodiscard]] Standing OwnStanding() const;
  [[nodiscard]] static bool StartsEra(Term ballot) { return ballot == EraOf(ballot); }
  [[nodiscard]] static std::string Named(std::vector<NodeId> nodes);
  [[nodiscard]] std::set<NodeId> Members() const;
  // Of those that have been heard lately, and this one if it is among them.
  [[nodiscard]] Standings Survey(const std::set<NodeId>& nodes) const;

  [[nodiscard]] Roll RollOf(const Standings& standings) const;
  [[nodiscard]] bool Quorate(const Standings& standings) const;
  [[nodiscard]] bool ShouldCoordinate(const Standings& standings) const;
  [[nodiscard]] bool Seated(const Standing& standing) const;
  [[nodiscard]] bool Coordinating() const;
  [[nodiscard]] bool Granted(const Standing& standing) const;
  [[nodiscard]] Standings Grants() const;

  void Poll();
  void Forget();
  void MeasureRoundTrip();
  void Consider(const Standings& standings);
  void Grant(NodeId coordinator, const Renounce& renounce);
  void Complete(const Standings& grants);
  void Launch(Snapshot snapshot, std::vector<Entry> entries, const std::vector<SeatId>& seats);
  void Offer(const std::vector<SeatId>& seats);

  // salvage.cpp
  // It has no log, but a state that may be all that is left, and nobody else is looking into it.
  [[nodiscard]] bool Stranded() const;
  void StandBack();
  // Whether this log may lack committed entries that no recovery quorum can vouch for.
  [[nodiscard]] bool Lost(const Standings& standings) const;
  // Nobody is led, or has a better claim to coordinate.
  [[nodiscard]] bool Foremost(const Standings& standings) const;
  // Whether one has followed a leader, or this copy reaches every commit that they know of.
  [[nodiscard]] bool AccountsFor(const Standings& standings) const;
  [[nodiscard]] bool Salvaging() const;
  [[nodiscard]] std::vector<ByteView> Unapplied() const;
  [[nodiscard]] std::string AwaitingSalvage() const;
  void CallWitnesses();
  void ConsiderSalvage();
  void Salvage(const Standings& grants);

  Replica& replica_;
  LogFile& file_;
  const Log& log_;
  Host& host_;
  const Instant& now_;

  std::map<NodeId, Heard> heard_;
  Instant forgotten_at_;
  Duration round_trip_{};
  Promise promise_;
  Instant poll_due_;
  Instant offer_due_;
  Instant outranked_until_;
  std::optional<Instant> electing_since_;
  Duration patience_;

  std::set<NodeId> witnesses_;  // All who must grant a salvage. Empty unless one is called for.
  std::pair<LogIndex, Position> witnesses_as_of_;
  Instant fetch_due_;
  Instant stranded_at_;
  bool followed_ = false;
};

}  // namespace sluice::consensus
