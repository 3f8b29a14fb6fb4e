// Whom an unfinished step has puts from.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "core/records/sets.h"
#include "protocol/writer_commands.h"

namespace sluice::core {

// core/steps/runs.h owns it.
struct Authors {
  RunName run;               // That the step belongs to.
  bool rivalled = false;     // That is an unnamed process, and was alive after it was fenced.
  LogIndex newest_open = 0;  // Of the writers that have put, or 0 if none had a lease.
};

// For a step to which several runs have come. core/steps/repeats.h owns it.
struct Repeats {
  struct Run {
    std::string name;
    StepSet puts;   // That it has made or repeated, by their numbers: see batches.h.
    StepSet seals;  // Likewise, by their ranks.
    // The shared arrays that it has given. An earlier release did not note them, so it owes none.
    std::optional<StepSet> shared{};
  };
  std::vector<Run> runs;
  bool awaited = false;  // Every rank has sealed, but no run has it all.
};

}  // namespace sluice::core
