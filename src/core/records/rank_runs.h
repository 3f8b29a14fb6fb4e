// A value for some ranks. Neighbours that have the same one share it.
#pragma once

#include <algorithm>
#include <map>
#include <optional>

#include "sluice/model.h"

namespace sluice::core {

template <class T>
struct RankRuns {
  struct Run {
    Rank end = 0;
    T value{};
  };
  std::map<Rank, Run> runs;  // By their first rank.

  [[nodiscard]] bool empty() const { return runs.empty(); }
  [[nodiscard]] Rank End() const { return empty() ? 0 : runs.rbegin()->second.end; }
  [[nodiscard]] std::optional<T> Find(Rank rank) const {
    const auto after = runs.upper_bound(rank);
    if (after == runs.begin() || std::prev(after)->second.end <= rank) return std::nullopt;
    return std::prev(after)->second.value;
  }
  [[nodiscard]] bool AnyValue(const auto& holds) const {
    return std::ranges::any_of(runs, [&](const auto& run) { return holds(run.second.value); });
  }
  // For one that came from outside.
  [[nodiscard]] bool Sound() const {
    Rank last_end = 0;
    for (const auto& [first, run] : runs) {
      if (first < last_end || run.end <= first) return false;
      last_end = run.end;
    }
    return last_end <= kMaxRanks;
  }

  void Set(Rank first, Rank end, const std::optional<T>& value) {
    if (first >= end) return;
    CutBefore(first);
    CutBefore(end);
    runs.erase(runs.lower_bound(first), runs.lower_bound(end));
    if (!value) return;
    runs[first] = {end, *value};
    JoinAt(end);
    JoinAt(first);
  }
  // `change` takes the optional value that some ranks have, and gives their new one.
  void Change(Rank first, Rank end, const auto& change) {
    while (first < end) {
      const std::optional<T> value = Find(first);
      const auto after = runs.upper_bound(first);
      Rank same_until = after != runs.end() ? after->first : end;
      if (value) same_until = std::prev(after)->second.end;
      same_until = std::min(same_until, end);
      Set(first, same_until, change(value));
      first = same_until;
    }
  }

 private:
  void CutBefore(Rank rank) {
    const auto after = runs.lower_bound(rank);
    if (after == runs.begin() || std::prev(after)->second.end <= rank) return;
    Run& cut = std::prev(after)->second;
    runs[rank] = cut;
    cut.end = rank;
  }
  void JoinAt(Rank rank) {
    const auto next = runs.find(rank);
    if (next == runs.end() || next == runs.begin()) return;
    Run& before = std::prev(next)->second;
    if (before.end != rank || before.value != next->second.value) return;
    before.end = next->second.end;
    runs.erase(next);
  }
};

}  // namespace sluice::core
