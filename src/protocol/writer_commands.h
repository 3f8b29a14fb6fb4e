// Commands that open and end a stream's writers.
#pragma once

#include <optional>
#include <string>

#include "protocol/terms.h"

namespace sluice::core {

enum class Attachment : std::uint8_t { kAttached, kDetached, kClosed };

// Counts the opens of one rank in one epoch, from 1. Only the writer of the last one may write.
using Tenure = std::uint32_t;

// The copy of a model that a writer belongs to. See core/steps/runs.h.
struct RunName {
  std::string name;  // Empty if it has none.
  // How many processes the launcher started under that name. 0 if the user gave the name.
  std::uint32_t launched = 0;
  // An mpiexec started them, and its job's other launches may pass for the same run.
  bool by_mpiexec = false;

  bool operator==(const RunName&) const = default;
  [[nodiscard]] bool given() const { return !name.empty() && launched == 0; }
};

// Begins the name that a script's put takes from its batch job. See core/steps/runs.h.
inline constexpr std::string_view kScriptOfJob = "script of job ";
// Likewise, from its place in a job array. That names no run, since each task may be one rank.
inline constexpr std::string_view kScriptOfTask = "script of task ";
// Comes between a batch job's name and what tells its launches of mpiexec apart.
inline constexpr std::string_view kByMpiexec = " by mpiexec ";

[[nodiscard]] inline bool IsOfBatchJob(std::string_view run) {
  return run.starts_with("slurm-") || run.starts_with("pbs-");
}

// Whom a put is from.
struct Author {
  Tenure tenure = 0;  // 0 if it takes no rank, as a script or an import does.
  std::string run{};  // Only then: a lease has its own.

  bool operator==(const Author&) const = default;
};

// What stands for the lease of such a put, when its client tells the leader that it is under way.
[[nodiscard]] inline Token TokenWithoutLease(std::string_view stream, Rank participant) {
  return Token{HashOf(DigestOf(std::as_bytes(std::span(stream))).low, participant)};
}

struct SetWriter {
  Rank participant = 0;
  Token token{};
  SessionId session{};
  Attachment state = Attachment::kAttached;
  std::string host;
  LogIndex opened_at = 0;  // When the writer began to open.
  bool dropped = false;    // It went without ending.
  // An open of a closed stream. Once it has succeeded, it comes again without this.
  bool tentative = false;
  Tenure tenure = 0;  // What its open was given, or 0 in the open itself.
  std::uint32_t process = 0;
  RunName run{};
  std::optional<Step> first_step{};  // See core/streams/beginnings.h.
  // Its client has read a stream to the end, from where another left off, and no put has failed.
  bool out_of_input = false;
};

// For an open that failed, whichever of the two is applied first. The writers that it fenced stay
// fenced, but the stream and the rank are left closed, detached or lost, as it would find them.
struct WithdrawWriter {
  Rank participant = 0;
  Token token{};
  LogIndex opened_at = 0;
  bool if_tentative = false;  // From the leader: does nothing if the open has been confirmed.
};

// From the leader: a writer's lease lapsed, or was heard again. Only a fenced writer itself
// can say that it is not lost. It does so before its program hears of the fence.
struct SetLost {
  Rank participant = 0;
  Token token{};
  bool lost = true;
};

}  // namespace sluice::core
