// What a consumer asks of its gateway, besides commands.
#pragma once

#include <optional>
#include <set>
#include <string>
#include <vector>

#include "protocol/plan.h"
#include "protocol/read_commands.h"
#include "wire/commands.h"

namespace sluice::wire {

enum class ReaderRole : std::uint8_t {
  kRank,         // It is due each of its group's steps.
  kWorker,       // It takes those that no other worker has.
  kHastyWorker,  // The same, and its stream ends while others may still drop theirs.
};

// Pins a step and waits until it is complete. Answered by Opened.
// kDataLost with no step says only that the reader must resume, as when a new era has begun.
struct Open {
  std::string stream;
  core::Epoch epoch = 0;
  Pin pin;
  // If set, the step is not the pin's but the consumer's oldest unreleased one, apart from these.
  std::optional<std::set<Step>> next_after;
  // Already reported: each is worth another fill timeout's wait, unless it has been given up.
  std::set<Step> known_incomplete;
  Digest known_declaration;
  core::Layout expected{};          // What the consumer will probably get, under that declaration.
  std::optional<Step> lost_from{};  // It has been told that a salvage lost steps from there on.
  bool resumes = false;             // A Next, of a reader to which none has yet given a step.
  Timeout waited{};                 // By earlier requests of this call.
  std::optional<core::Life> life{};
  ReaderRole role = ReaderRole::kRank;
  bool peeks = false;  // It opens nothing, and an Outcome says that an open would not have to wait.
  std::uint32_t ranks = 0;                        // Of the reader's job, if it has stated that.
  std::optional<std::vector<Step>> seen_marks{};  // See core/streams/read_marks.h.
  bool of_script = false;                         // Likewise.
  std::set<Step> dropped{};     // Those of a worker's `next_after` that it has let go of.
  Timeout dropped_for{};        // Since it last did so.
  std::uint64_t gaps_told = 0;  // As in the Outcome that came with `lost_from`.
  core::WorkerLimits limits{};
  core::WorkerName worker = 0;
  std::vector<Token> doubted{};  // A worker's pins from before a loss, on steps that it still has.
  LogIndex began_at = 0;         // When the reader did, until it has had a step.
};
// For so long a client's gets rely on what came with an open. Then one more round trip is nothing.
inline constexpr Duration kForeseenLasts = 20ms;

struct EnclosedPut {
  PutId put{};
  Bytes body;  // Its bytes, and then their checksums.
};
struct Opened {
  Step step = 0;
  LogIndex index = 0;
  core::Named<Declaration> declaration;
  std::optional<core::Plan> plan{};  // For the expected boxes.
  // If the step has index lists. Steps with the same one have puts of the same layouts.
  std::optional<Digest> listed_cut{};
  core::Epoch put_in = 0;
  core::Epoch epoch = 0;  // The stream's.
  Generation generation{};
  core::SharedValues shared{};
  std::vector<std::vector<Rank>> released{};  // Only for an observer: by group.
  bool notable = false;                       // The ledger is to be sent a Delivered.
  std::uint64_t fingerprint = 0;              // 0 for a step that an earlier release declared.
  core::Life life = 0;
  std::vector<StepRange> skipped{};
  std::uint32_t delivery = 1;
  std::vector<EnclosedPut>
      enclosed{};             // Those of `plan`, if they are small and the gateway has them.
  std::vector<Step> ended{};  // Some of a long `next_after`, which the reader need name no more.
  Era vouched_since = 0;      // Opens from before this era count no more.
  std::uint64_t fixed_sum = 0;
  // Not 0 if the caller must first be told that the step is in doubt, once for each such number.
  LogIndex doubted_since = 0;
  Timeout held_for{};  // The gateway had had an Open for so long when all this was true.
};

// Waits until a step is complete, and pins nothing. Answered by Opened.
struct Observe {
  std::string stream;
  std::optional<Step> step;                           // With none, the newest complete one,
  std::optional<std::pair<core::Epoch, Step>> after;  // once that is newer than this.
  Digest known_declaration;
  std::optional<core::Life> life{};  // In which it was. Every step of a later one is newer.
};

// Answered by a StepList.
struct ListSteps {
  std::string stream;
  std::string group{};  // Asks for its untold skips instead.
};
struct StepList {
  std::vector<Step> complete;
  std::vector<StepRange> skipped{};
};

// Fragments of the step are absent. Answered by an Outcome, which has an error if that proves
// no loss, however many they are: kAlreadyFreed if the step has ended in any way.
struct CheckLoss {
  Generation generation{};
};

// Asks where boxes of an open step are. Answered by a core::Plan.
struct Locate {
  std::string stream;
  core::Epoch epoch = 0;
  Pin pin;
  LogIndex index = 0;  // A replica that lagged behind this would pass a put off as a hole.
  core::Layout wanted;
  std::vector<Digest> past_layouts{};          // Of an earlier plan that covered `wanted`.
  std::optional<core::Plan::Bookmark> from{};  // For a later page.
  core::Life life = 0;
};

}  // namespace sluice::wire
