// Which nodes should vote.
#pragma once

#include <algorithm>
#include <map>
#include <vector>

#include "consensus/membership.h"

namespace sluice::consensus {

inline constexpr std::size_t kFullSet = 5;
inline constexpr std::size_t kSmallSet = 3;

// A node, as the leader sees it when choosing voters.
struct Candidate {
  Seat seat;  // The one it last reported; id 0 if it has not been heard by this leader.
  NodeId domain = kNoNode;
  bool fit = false;         // False once it is dead, draining or removed.
  bool responsive = false;  // Heard just now. Only these are given a new vote. An unfit voter
  // that is responsive is draining, and goes even with no replacement.
  bool removed = false;  // It will not return, so it also goes with no replacement.
  bool slow = false;     // It may vote, since a commit waits only for a majority, but not lead.
  // A salvage would ask it. Nodes that it would not must never have a majority of the votes, or
  // they could go on beside it.
  bool listed = true;
  NodeId group = kNoNode;  // Among domains with equally many votes, it is spread over these.

  [[nodiscard]] bool available() const { return fit && responsive && listed && seat.id != 0; }
  [[nodiscard]] bool leaving() const { return removed || (!fit && responsive); }
};

using DomainCounts = std::map<NodeId, std::size_t>;
[[nodiscard]] DomainCounts FitByDomain(const std::vector<Candidate>& nodes);

// How widely the votes must be spread. A dead node's domain counts until the node is removed: it
// may only be paused, and another domain that took its votes could then lose the ledger alone.
class Balance {
 public:
  // The ledger must outlast the loss of that many domains at once.
  Balance(const std::vector<Candidate>& nodes, std::size_t losses);

  // With under three domains no spread survives one's loss, so none is asked.
  [[nodiscard]] bool asked() const { return domains_ >= kSmallSet; }
  // How many voters these nodes should provide.
  [[nodiscard]] std::size_t SeatsFor(const DomainCounts& nodes) const;
  // With fewer, an entry could be committed on no more domains than may be lost.
  [[nodiscard]] std::size_t FewestSeats() const { return std::max(2 * losses_, kSmallSet); }
  // Fills up to `seats`, from the least used domain and then group, and otherwise in order.
  [[nodiscard]] std::vector<Seat> Spread(std::vector<Candidate> eligible, std::size_t seats) const;

 private:
  [[nodiscard]] std::size_t MostInADomain(std::size_t seats) const;

  std::size_t domains_;
  std::size_t losses_;
};

// Five voters, or three or four in a small cluster, spread so that no domain's loss takes the
// quorum.
[[nodiscard]] std::vector<Seat> ChooseVoters(const std::vector<Candidate>& candidates);

}  // namespace sluice::consensus
