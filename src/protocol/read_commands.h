// Commands with which consumers hold and release steps.
#pragma once

#include <optional>

#include "base/striping.h"
#include "protocol/terms.h"

namespace sluice::core {

// Tells a group's workers apart. One that restarts as it was has the same. 0 is no worker's.
using WorkerName = std::uint64_t;

// What a worker allows a step. 0 is no limit. See core/steps/workers.h.
struct WorkerLimits {
  Timeout time{};
  std::uint32_t deliveries = 0;
};

// A call that moves between gateways pins again under a higher `serial`, so that the gateway it
// left cannot take the new pin away.
struct Pin {
  Step step = 0;
  Consumer consumer;
  Token token{};
  std::uint32_t serial = 0;
  SessionId session{};
  LogIndex as_of = kWhenApplied;  // Does nothing if the consumer has unpinned the step since.
  bool takes = false;             // A worker's open. See core/steps/workers.h.
  bool early = false;             // Its step may be undeclared. See core/streams/early_pins.h.
  NodeId gateway = kNoNode;       // Where the reader waits, if it expects few bytes.
  LogIndex held_at = 0;           // For a get: when its open is last known to have had the step.
  WorkerLimits limits{};          // If it `takes`.
  WorkerName worker = 0;          // Likewise.
};
struct Unpin {
  Pin pin;
  bool unseen = false;  // The program never had the step.
  bool of_script = false;
  bool overran = false;  // A worker's time limit has passed.
};
// Ends the pins of an open that failed, and refuses any that it has yet to make. Its caller may not
// know which step they are on.
struct WithdrawPins {
  Consumer consumer;
  Token token{};
};

// The consumer's client has the step, or has word that it is incomplete. A pin does not show that,
// since it is taken before the step is complete, and its open may then fail.
struct Delivered {
  Step step = 0;
  Consumer consumer;
  bool incomplete = false;
};

// Stated as a job's size by a single reader of whole steps, whose part is the same in any size.
inline constexpr std::uint32_t kReadsWholeSteps = UINT32_MAX - 1;

struct Release {
  Step step = 0;
  Consumer consumer;
  bool saw_incomplete = false;  // Gives the step up even if it has filled since.
  LogIndex as_of = kWhenApplied;
  // Its reader has opened nothing, so the number may be from a process that read an older attempt.
  bool blind = false;
  std::optional<Attempt> read_in{};  // As in the Outcome that `as_of` is from.
  LogIndex opened_at = 0;            // As its reader was told, if that has the step open.
  std::uint32_t ranks = 0;           // Of its job, if it says.
  bool of_script = false;
  std::uint64_t archive = 0;  // See core/streams/releasers.h.
};

// Its outcome has the epoch that the consumer's reader goes on in, from which it
// hears of each later rewind.
struct Resume {
  Consumer consumer;
  bool is_new = true;         // Otherwise the reader has been in the command's epoch.
  std::uint32_t ranks = 0;    // Of its job, if it says. See core/steps/group_ranks.h.
  bool script_reads = false;  // See core/streams/read_marks.h.
  // The reader may be of its writers' job, whose MPI_Finalize would then wait for it.
  bool in_mpi_job = false;
  WorkerName worker = 0;
  bool has_company = false;  // Another worker of its group runs on its host.
};
// The consumer's program has been told of every rewind up to the command's epoch.
struct Confirm {
  Consumer consumer;
  std::optional<Step> lost_from{};  // And that steps from there on were lost as its era began.
  // If set, it confirms instead what a Postpone had recorded by that entry.
  std::optional<LogIndex> postponed_by{};
  std::uint32_t ranks = 0;      // Of that other process's job, if it says.
  std::uint64_t gaps_told = 0;  // As in the Outcome that came with `lost_from`.
  WorkerName worker = 0;
};
// The same news has been shown to the consumer's program, another process of which will confirm it.
struct Postpone {
  Consumer consumer;
  std::optional<Step> lost_from{};
  std::uint64_t gaps_told = 0;
  WorkerName worker = 0;
};

}  // namespace sluice::core
