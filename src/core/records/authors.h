// Whom an unfinished step has puts from. core/steps/runs.h owns it.
#pragma once

#include <string>
#include <vector>

#include "core/records/sets.h"
#include "protocol/writer_commands.h"

namespace sluice::core {

struct Authors {
  RunName run;            // Of the last put that named one.
  bool run_died = false;  // One of its writers has, or the step was overdue, since its last put.
  // The rest is about the puts of writers that have leases.
  LogIndex newest_open = 0;  // 0 if there is none.
  SessionId session{};       // If all are from one client.
  bool all_of_run = false;
};

// For a step to which several runs have come. core/steps/repeats.h owns it.
struct Repeats {
  struct Run {
    std::string name;
    StepSet puts;   // That it has made or repeated, by their places in the step.
    StepSet seals;  // Likewise, by their ranks.
  };
  std::vector<Run> runs;
  bool awaited = false;   // Every rank has sealed, but no run has it all.
  StepSet crashed{};      // The ranks whose seals are of a launch that another has replaced.
  bool disputed = false;  // Some put has differed from what the step holds.
};

// Whether a complete step can be half of each of two copies. core/steps/suspects.h owns it.
enum class Mixing : std::uint8_t { kRuledOut, kPossible, kSuspected };

// A task of a job array whose script has come to the step. core/steps/suspects.h owns it.
struct ArrayTask {
  std::uint64_t name = 0;  // A hash.
  StepSet ranks{};         // Whose parts it has added to.
  bool differs = false;    // It has other values for some other rank.
};

}  // namespace sluice::core
