// What a stream's record holds of its subscriptions. rules/subscriptions.cpp has its rules, and
// leaves each Lag to steps/skips.cpp, and Workers to steps/workers.cpp.
#pragma once

#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "base/basics.h"
#include "core/records/group_sizes.h"
#include "core/records/sets.h"
#include "protocol/read_commands.h"
#include "sluice/subscription.h"

namespace sluice::core {

struct Lag {
  std::set<Step> held{};  // The complete steps that the group has yet to release, if it may skip.
  // The skips that came with each open step, so that all ranks and their restarts are told alike.
  std::map<Step, StepSet> told_with{};
  StepSet untold{};
  std::uint64_t skipped_steps = 0;
  // Only for a group of several ranks. Who has had each step since the group last came to it,
  std::map<Step, RankSet> had{};
  StepSet taken_back{};  // and the last that it skipped though they all had.
};

// The last open with which a worker took a step.
struct Claim {
  Token token{};
  LogIndex asked_at = 0;  // The `as_of` of its last pin.
  LogIndex taken_at = 0;
  std::uint32_t earlier = 0;  // How many other opens may have given the step to their programs,
  bool handed = false;        // and whether this one may.
  bool overran = false;       // Its worker's time limit has passed.
  WorkerLimits limits{};      // Its worker's.
  bool is_supposed = false;   // None of the `earlier` ones is known to have happened.
};

struct Workers {
  std::map<Step, Claim> claims{};  // Of steps that the group has yet to release.
  // The last few steps that it released after more than one delivery, and when each was last taken.
  std::map<Step, LogIndex> redelivered{};
  LogIndex others_redelivered_at = 0;
};

// Whether a subscriber's `arrays` have been in any step that it would otherwise take.
enum class ArraysSeen : std::uint8_t { kYes, kNoStepYet, kNever };

struct Subscriber {
  Subscription terms;   // Its arrays are sorted, and each is there once.
  Step first = 0;       // It has no earlier step.
  Step terms_from = 0;  // From this step on it misses none that its present terms ask for.
  LogIndex changed_at = 0;
  Lag lag{};
  std::optional<Workers> workers{};
  bool resized = false;  // It may have had another number of ranks, whose job may still run.
  ArraysSeen arrays_seen = ArraysSeen::kYes;
  // What matters if an import comes. No export has the first two.
  bool has_default_terms = false;  // A worker made it, and nobody has chosen any.
  bool has_rejoined = false;       // An export's releases are those of an earlier subscription.
  bool is_provisional = false;     // As in Subscribe.
};

// In place of when a group left, if that was in the cluster of an export. No call is so early.
constexpr LogIndex kLeftElsewhere = 1;

[[nodiscard]] inline bool HasLeftHere(const std::map<std::string, LogIndex>& left,
                                      const std::string& group) {
  return left.contains(group) && left.at(group) != kLeftElsewhere;
}

struct Subscriptions {
  std::map<std::string, Subscriber> groups;
  std::map<std::string, LogIndex> left;  // The last few groups that have, and when.
  LogIndex others_left_at = 0;           // The last of those that are not listed.
  GroupSizes
      sizes{};        // Of all that ever subscribed, and of declared ones whose notes were dropped.
  StepSet waiting{};  // See steps/waiting.h.
  std::vector<std::uint32_t> arrays_had{};  // Sorted. See streams/array_names.h.

  [[nodiscard]] bool empty() const {
    return groups.empty() && left.empty() && others_left_at == 0 && sizes.by_hash.empty();
  }
};

}  // namespace sluice::core
