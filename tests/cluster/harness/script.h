// What a rank that runs as a child process is to do. It reads this, encoded, from standard input.
#pragma once

#include <string>
#include <vector>

#include "cluster/harness/flow.h"

namespace sluice::test {

enum class Verb : std::uint8_t {
  kAttach,   // Opens the writer.
  kPut,      // Puts and seals.
  kPutHalf,  // Puts the first half of its share, and does not seal.
  kClose,
  kGetNext,  // Gets its next step and keeps it open. It is an error if that is not `step`.
  kRelease,
  kFreeze,  // SIGSTOP
  kDie,     // SIGKILL
};

struct Action {
  Verb verb{};
  Step step = 0;
};

// The first error ends the process: its Code is the exit code, and its message is printed.
struct Script {
  std::string cluster_file;
  FlowSpec spec;
  Rank rank = 0;
  std::vector<Action> actions;
};

}  // namespace sluice::test
