// What `sluice history` and `sluice ls` ask of a gateway, and that of other nodes.
//
// Times are those of the log's entries: microseconds since 1970, or 0 for what has not happened.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/basics.h"
#include "sluice/cluster_status.h"

namespace sluice::wire {

inline constexpr std::uint32_t kMostRecordedSteps = 1000;  // Of one stream.

struct StepRecord {
  // The last is for a step that its node stopped following, because it skipped entries.
  enum class Stage : std::uint8_t { kWaiting, kFilling, kComplete, kFreed, kDiscarded, kUnknown };
  struct Put {
    Rank rank = 0;
    std::uint32_t spent_ms = 0;
    std::string host{};  // Empty if the rank has no writer.
  };
  struct Group {
    enum class Stage : std::uint8_t { kHolding, kReleased, kSkipped, kGaveUp };
    std::string name;
    Stage stage = Stage::kHolding;
    std::uint64_t ended_us = 0;
  };

  std::uint64_t fingerprint = 0;
  Generation generation{};
  LogIndex as_of = 0;  // The last entry that concerned it.
  Step step = 0;
  std::uint32_t attempt = 0;
  std::uint32_t participants = 0;
  std::uint64_t declared_us = 0;
  Stage stage = Stage::kFilling;
  WaitCause wait_cause = WaitCause::kNothing;  // When it first had to wait.
  std::uint64_t waited_us = 0;                 // Without a wait that still goes on.
  std::uint64_t waits_since_us = 0;
  std::uint64_t first_seal_us = 0;
  std::uint64_t last_seal_us = 0;  // That which completed it.
  std::uint64_t ended_us = 0;
  std::uint64_t raw_bytes = 0;
  std::uint64_t packed_bytes = 0;
  std::optional<Put> last_put{};  // That which completed it.
  std::optional<Put> longest_put{};
  std::vector<Group> groups{};
};

// Answered by a StreamHistory.
struct ReadHistory {
  std::string stream;
  std::uint32_t most = kMostRecordedSteps;  // The newest.
};
struct StreamHistory {
  std::vector<StepRecord> steps;  // In the order in which they were declared.
  std::uint64_t now_us = 0;
};

// Between nodes, from one that has missed some entries.
struct AskForRecords {
  std::uint64_t serial = 0;
  ReadHistory wanted;
};
struct SharedRecords {
  std::uint64_t serial = 0;
  std::vector<StepRecord> steps;
};

// Answered by a StreamListing.
struct ListStreams {
  std::string stream{};        // Empty: all, and no arrays.
  std::optional<Step> step{};  // Whose arrays are wanted. None: the newest.
};
struct StreamListing {
  struct Stream {
    std::string name;
    bool closed = false;
    std::uint64_t freed_steps = 0;
    std::uint64_t live_steps = 0;
    std::optional<std::pair<Step, Step>> live{};  // The first and the last.
    std::uint64_t written_bytes = 0;              // Of those steps.
    std::vector<ConsumerGroup> groups{};
  };

  std::vector<Stream> streams{};
  std::optional<Step> step{};       // None if no declaration is left.
  std::vector<ArraySpec> arrays{};  // Without their attributes.
};

}  // namespace sluice::wire
