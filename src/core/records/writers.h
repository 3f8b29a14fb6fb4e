// What a stream knows of its writers. streams/roster.h keeps its counts in step, and steps/runs.h
// owns `fenced`.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "core/records/leases.h"
#include "core/records/rank_runs.h"
#include "core/records/sets.h"

namespace sluice::core {

// The ranks whose leases the stream dropped when it went dormant, by how they stood. See
// streams/roster.h.
struct FormerWriters {
  StepSet missed;
  StepSet detached;
  StepSet closed;
  RankRuns<Tenure> tenures{};  // A rank's lease has a later word.
};

// A hash that tells a participant's sealing puts apart.
using SealMark = std::uint32_t;

struct Writers {
  Leases leases;  // Of the writer that opened each rank last.
  FormerWriters former;
  std::uint32_t attached = 0;
  std::uint32_t closed = 0;
  std::set<Rank> lost;  // Attached writers whose lease has lapsed.
  // Those of them that readers wait for: all but the ranks that the newest declaration left out.
  // One that opened after that declaration may be in the next.
  std::set<Rank> missed;
  LogIndex opens_from = 0;  // An open that began earlier may have been withdrawn.
  LogIndex taken_at = 0;    // An open last fenced a writer that had not ended.
  // The newest step was discarded while it was unfinished. So some of its ranks may never come.
  bool newest_discarded = false;

  // Unnamed writers that seemed to be running when they were fenced, until they prove dead or
  // alive. A rank's second is kept kMaxRanks places on, and so forth.
  Leases fenced;

  // By participant, and sized when a step is declared. One whose acknowledgement was lost may ask
  // again when its step is forgotten.
  std::vector<SealMark> last_seals;

  [[nodiscard]] bool AnyLive() const { return attached > lost.size(); }
  [[nodiscard]] bool LastSealed(Rank participant, SealMark mark) const {
    return participant < last_seals.size() && last_seals[participant] == mark;
  }
};

}  // namespace sluice::core
