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
// If a majority of the logs is gone, a salvage (salvage.h) takes the place of steps 2 to 4. So it
// does if the host gives up the silent voters that a recovery quorum needs, unless they are named
// as gone, and a majority still has its logs. journal/ledger-replication.md has the argument.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "consensus/canvass.h"
#include "consensus/salvage.h"

namespace sluice::consensus {

class Refounding {
 public:
  Refounding(RaftSeat& raft_seat, LogFile& file, Host& host, const Instant& now);

  void Found(const std::vector<Seat>& voters, ByteView genesis);
  void Tick();
  void OnInquire(NodeId from, Inquire inquire);
  void OnRenounce(NodeId from, const Renounce& renounce);
  void OnTestimony(NodeId from, const Testimony& testimony);
  void OnFounding(Founding founding, std::vector<Entry> entries);
  [[nodiscard]] std::string Awaiting() const;
  [[nodiscard]] Lack Lacking() const;

 private:
  [[nodiscard]] bool Leaderless() const;
  [[nodiscard]] bool Quorate(const Testimonies& testimonies) const;
  // The voters that a recovery quorum waits for.
  [[nodiscard]] Lack Awaited(const Testimonies& testimonies) const;
  [[nodiscard]] bool NeedsSalvage(const Testimonies& testimonies) const;
  [[nodiscard]] bool ShouldCoordinate(const Testimonies& testimonies) const;
  [[nodiscard]] Testimonies Grants() const;

  void Poll();
  void Forget();
  void Consider(const Testimonies& testimonies);
  void Complete(const Testimonies& grants);
  // Starts a log, and offers it to the snapshot's voters, or to `seats`.
  void Launch(Snapshot snapshot);
  void Launch(Snapshot snapshot, std::vector<Entry> entries, const std::vector<SeatId>& seats);
  void Offer(const std::vector<SeatId>& seats);

  RaftSeat& raft_seat_;
  LogFile& file_;
  const Log& log_;
  Host& host_;
  const Instant& now_;
  Canvass canvass_;
  Salvage salvage_;

  Duration round_trip_{};
  Instant poll_due_;
  Instant offer_due_;
  Instant outranked_until_;
  std::optional<Instant> electing_since_;
  Duration patience_;
};

}  // namespace sluice::consensus
