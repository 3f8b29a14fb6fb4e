// Sets of ranks and of steps. Counting identities, not calls, is what makes retries harmless.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "sluice/cluster_status.h"

namespace sluice::core {

struct RankSet {
  std::vector<bool> members;  // Sized for all ranks, until ShrinkIfFull.
  std::uint32_t count = 0;

  [[nodiscard]] bool Has(Rank rank) const { return members.empty() || members[rank]; }
  // It is one of the ranks, and not in the set.
  [[nodiscard]] bool Lacks(Rank rank) const { return rank < members.size() && !Has(rank); }
  [[nodiscard]] std::uint32_t absent() const {
    return members.empty() ? 0 : members.size() - count;
  }
  [[nodiscard]] bool full() const { return absent() == 0; }
  void Add(Rank rank);
  void AddAll();
  void Erase(Rank rank);
  // It then takes no memory, and nothing may be added.
  void ShrinkIfFull() {
    if (full()) members = std::vector<bool>();
  }
  [[nodiscard]] std::vector<Rank> Members() const;
  // The first kMaxListedRanks that are not in the set.
  [[nodiscard]] std::vector<Rank> FirstAbsent() const;
};

// Kept as intervals, in each of which the members are evenly spaced.
struct StepSet {
  std::map<Step, Step> intervals;  // first -> one past the last
  std::map<Step, Step> strides{};  // By first, of the intervals that skip numbers.

  [[nodiscard]] bool empty() const { return intervals.empty(); }
  // What its memory grows with.
  [[nodiscard]] std::size_t notes() const { return intervals.size() + strides.size(); }
  [[nodiscard]] std::uint64_t Count() const;
  // One past its highest member, or 0.
  [[nodiscard]] Step End() const { return empty() ? 0 : intervals.rbegin()->second; }
  [[nodiscard]] bool Has(Step step) const { return FirstFrom(step) == step; }
  [[nodiscard]] std::optional<Step> FirstFrom(Step step) const;
  [[nodiscard]] Step FirstAbsentFrom(Step step) const;
  [[nodiscard]] std::vector<StepRange> Ranges() const;
  // For one that came from outside.
  [[nodiscard]] bool Sound() const;

  void Add(Step step);
  void AddAll(const StepSet& others);
  void Erase(Step step);
  // Erases the members below `step`, and gives them.
  StepSet TakeBefore(Step step);
  void EraseFrom(Step first);
  // These two leave it `most_notes`. The first counts the numbers in its oldest gaps as members,
  // and gives the end of the last gap that it closed, or 0.
  Step CloseOldestGaps(std::size_t most_notes);
  void EraseOldest(std::size_t most_notes);
};

}  // namespace sluice::core
