// Sets of ranks and of steps. Counting identities, not calls, is what makes retries harmless.
#pragma once

#include <map>
#include <vector>

#include "sluice/cluster_status.h"

namespace sluice::core {

struct RankSet {
  std::vector<bool> members;  // Sized for all ranks.
  std::uint32_t count = 0;

  [[nodiscard]] bool Has(Rank rank) const { return members[rank]; }
  // It is one of the ranks, and not in the set.
  [[nodiscard]] bool Lacks(Rank rank) const { return rank < members.size() && !Has(rank); }
  [[nodiscard]] std::uint32_t absent() const { return members.size() - count; }
  [[nodiscard]] bool full() const { return absent() == 0; }
  void Add(Rank rank);
  void AddAll();
  [[nodiscard]] std::vector<Rank> Members() const;
  // The first kMaxListedRanks that are not in the set.
  [[nodiscard]] std::vector<Rank> FirstAbsent() const;
};

// Kept as intervals, in bounded memory: past a limit, the oldest gap is counted as in the set.
struct StepSet {
  std::map<Step, Step> intervals;  // first -> one past the last

  [[nodiscard]] bool Has(Step step) const;
  // Gives the end of the gap that it had to count as in the set, or 0.
  Step Add(Step step);
  void EraseFrom(Step first);
};

}  // namespace sluice::core
