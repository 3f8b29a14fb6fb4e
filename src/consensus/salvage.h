// Going on when the logs that are left may lack committed entries.
//
// If a majority of the logs is gone, the most advanced one that is left coordinates. Its ballot
// starts an era, every node of the cluster must grant it, and the new log is a single snapshot that
// the host makes from the most advanced of their states. With no log left, as after a reboot of
// every voter, the first node that has a state does so.
//
// A state may be so old that those it calls dead have returned and gone on. So they are asked too,
// and get a while to answer. They are awaited for good if nobody else would know of their return.
//
// If more disks are missing than the host can do without, or a log may only be out of sight, it
// waits, and asks for no grant. The host may accept their loss, and that of silent nodes as long as
// most answer, or an operator has named them as gone.
//
// Enough of the grants must be on disk first. Another reboot would otherwise start a second era at
// the same index, and a node that had kept its power would take the one's entries for the other's.
#pragma once

#include <optional>
#include <set>
#include <string>

#include "consensus/canvass.h"

namespace sluice::consensus {

class Salvage {
 public:
  Salvage(Canvass& canvass, const LogFile& file, Host& host, const Instant& now)
      : canvass_(canvass), file_(file), log_(file.log()), host_(host), now_(now) {
    StandBack();
  }

  // It has no log, but a state that may be all that is left, and nobody else is looking into it.
  [[nodiscard]] bool Stranded() const;
  // Somebody else is.
  void StandBack();
  // Whether this log may lack committed entries that no recovery quorum can vouch for.
  [[nodiscard]] bool Lost(const Testimonies& testimonies) const;

  // One more step, for the foremost member of a lost group. In the end it gives the new log.
  [[nodiscard]] std::optional<Snapshot> Pursue();
  // All who must grant it. Empty unless it is being pursued.
  [[nodiscard]] const std::set<NodeId>& witnesses() const { return witnesses_; }
  // The rest of the roster, who need only say how they stand.
  [[nodiscard]] const std::set<NodeId>& bystanders() const { return bystanders_; }
  void DismissWitnesses();
  // Empty too while so many are silent that no loss could be accepted.
  [[nodiscard]] const Lack& lack() const { return lack_; }
  // Whether this member has put a salvage's ballot to them.
  [[nodiscard]] bool Proposed() const;
  // For the operator, while there are witnesses.
  [[nodiscard]] std::string Awaiting() const;

 private:
  [[nodiscard]] std::vector<ByteView> Unapplied() const;
  void CallWitnesses();
  // The dead that have not answered.
  [[nodiscard]] std::set<NodeId> Missed() const;
  [[nodiscard]] Disks DisksHeard() const;
  // Brings `lack_` up to date, and returns whether the salvage may go on.
  [[nodiscard]] bool HasEnough(const Testimonies& testimonies);
  [[nodiscard]] bool Accepted(std::set<NodeId> silent);
  [[nodiscard]] std::optional<NodeId> NodeWithBetterState(const Testimonies& all);
  void FetchFrom(NodeId node);
  [[nodiscard]] bool Pledged(const Testimonies& grants) const;
  [[nodiscard]] Snapshot Complete(const Testimonies& grants);

  Canvass& canvass_;
  const LogFile& file_;
  const Log& log_;
  Host& host_;
  const Instant& now_;

  std::optional<Roster> roster_;
  std::optional<std::pair<LogIndex, Position>> roster_basis_;
  std::set<NodeId> witnesses_;
  std::set<NodeId> bystanders_;
  std::optional<Instant> witnesses_in_at_;  // When they first had all answered, or were given up.
  Lack lack_;
  Instant fetch_due_;
  Instant stranded_at_;
};

}  // namespace sluice::consensus
