// Commands that end or restart a stream, or a part of it.
#pragma once

#include <optional>
#include <set>
#include <string>

#include "protocol/terms.h"

namespace sluice::core {

struct CloseStream {
  LogIndex as_of = kWhenApplied;
};
struct Abort {
  Step step = 0;
  LogIndex as_of = kWhenApplied;
  bool unasked = false;  // From the leader: does nothing if a group that cannot skip holds it.
};

// One consumer, or with no rank its whole group.
struct Retiree {
  std::string group;
  std::optional<Rank> rank;
  auto operator<=>(const Retiree&) const = default;
};
struct Retire {
  Retiree who;
  LogIndex as_of = kWhenApplied;  // A step declared by then must name the retiree.
};
enum class RewindKind : std::uint8_t {
  kRequested,  // By a program or an operator. Releases before 0.5.0 noted no other kind.
  kRestore,    // It makes room for a backup's steps, and replaces nothing.
  kImplied,    // A connector made it unasked, for a new run's first step.
};
struct Rewind {
  Step first = 0;
  Token token{};
  LogIndex as_of = kWhenApplied;
  bool spares_steps = false;  // It is refused if it would discard one.
  bool keeps_mark = false;    // The run that marked the stream goes on.
  RewindKind kind = RewindKind::kRequested;
  LogIndex looked_at = kWhenApplied;  // It is refused if the stream has been written since.
  // The lowest of the steps that a restore discards, or finds lost, and cannot bring back.
  static constexpr std::size_t kMostUnrestored = 256;
  std::set<Step> unrestored{};
  // Its caller does not reckon on the next number: see streams/attempts.h.
  bool may_leap = false;
};
// Leaves a note for the other processes of the attempt's program. The first stands, until a rewind.
struct Mark {
  static constexpr std::size_t kMaxBytes = 64;
  Bytes note;
  // Or one for readers, from a run that has no step to carry it. The last stands, until a step or a
  // rewind. Nobody releases it, so the ledger empties one that it has no room for.
  static constexpr std::size_t kMaxPartingBytes = 64 * kKiB;
  std::optional<Bytes> parting_note{};
  // Or one for later writers, until a rewind to 0. With no room, its first kMaxBytes stand.
  std::optional<Bytes> lasting_note{};
};
// From the leader: a rewind that was refused as late has not come again. See late_commands.h.
struct EndHold {
  LogIndex held_at = 0;
};

// From the leader: the stream has had no step and no writer for long, so no room is kept for it.
// Or it has steps, and its producers have been lost for as long.
struct LapseClaim {
  LogIndex finished_at = 0;
};

// From the leader: steps may wait for a deal of memory that no other entry has made.
struct DealRoom {};

// From a gateway: a reader waits for a stream that has no step and no writer.
struct AwaitStream {
  std::string name;
};
// From the leader: no gateway has said so since that entry, which is long ago.
struct EndAwait {
  LogIndex awaited_at = 0;
};

// From an operator: the names of all dormant streams count as unused.
struct ForgetStreams {
  LogIndex as_of = kWhenApplied;  // Does nothing if they have been forgotten since.
};

// What a caller from before a rewind is told.
[[nodiscard]] Error Rewound(const std::string& name, Step first);
// And a handle from before its stream was forgotten.
[[nodiscard]] Error Forgotten(const std::string& name);

}  // namespace sluice::core
