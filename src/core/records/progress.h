// How an entry took steps forward. No rule reads this: it is for each node's history of steps.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "core/records/staged_step.h"

namespace sluice::core {

struct State;

// Where a step stands.
struct StepStanding {
  enum class Reading : std::uint8_t { kHolding, kReleased, kSkipped, kGaveUp };

  std::string stream;
  Step step = 0;
  Attempt attempt = 0;
  std::uint64_t fingerprint = 0;
  LogIndex declared_at = 0;
  std::uint32_t participants = 0;
  bool complete = false;
  bool released = false;  // By all.
  std::vector<std::pair<std::string, Reading>> groups{};
};

struct StepProgress {
  struct TimedPut {
    Rank rank = 0;
    std::uint32_t spent_ms = 0;
  };

  std::uint64_t raw_bytes = 0;
  std::uint64_t packed_bytes = 0;  // Without parity.
  std::vector<Rank> ranks;         // That have put, for the leader's clocks.
  std::optional<TimedPut> longest_put;
  std::optional<TimedPut> last_seal;
  std::optional<StepStanding> freed;  // As it was then.
};

[[nodiscard]] StepStanding StandingOf(const StagedStep& staged);
// For a commit that has added something.
void NoteCommitted(State& state, const StagedStep& staged, const Commit& commit);

}  // namespace sluice::core
