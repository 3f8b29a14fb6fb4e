// Everything that can change the ledger.
//
// Any command may be applied twice, or long after it was sent, by a gateway that was paused. So
// each one either says the same thing however often it is applied, or names the state that it
// expects (an epoch, a generation, an incarnation, a token) and does nothing in any other. That
// goes for refusals too: what a caller was told had failed must not take effect later.
#pragma once

#include <limits>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "base/striping.h"
#include "core/layout.h"
#include "sluice/model.h"

namespace sluice::core {

// The start of the ledger's era, plus the times that a stream has been rewound in it.
using Epoch = std::uint64_t;

// The last entry that a command's sender knew of. The command spares whatever began after it.
inline constexpr LogIndex kWhenApplied = std::numeric_limits<LogIndex>::max();

// A repeated value goes by its digest. The body comes along until the ledger is known to have it.
template <class T>
struct Named {
  Digest digest;
  std::optional<T> body{};
};

struct Consumer {
  std::string group;
  Rank rank = 0;
  auto operator<=>(const Consumer&) const = default;
};

// ---- From clients, about one stream.

// Changes nothing. Its outcome tells the stream's epoch.
struct Sync {};

// Also wakes an incomplete step. With no declaration, that is all it does.
struct Declare {
  Step step = 0;
  std::optional<Named<Declaration>> declaration;
};

enum class WriterState : std::uint8_t { kAttached, kDetached, kClosed };

struct SetWriter {
  Rank participant = 0;
  Token token{};
  SessionId session{};
  WriterState state = WriterState::kAttached;
  std::string host;
  LogIndex opened_at = 0;  // When the writer began to open, which tells the newer of two.
  bool dropped = false;    // It went without ending, and `session` is one that nobody renews.
};

// Undoes the SetWriter of an open that failed, whichever of the two is applied first.
struct WithdrawWriter {
  Rank participant = 0;
  Token token{};
  LogIndex opened_at = 0;
};

// Records a stored put. Its acknowledgement is this command's outcome, and nothing else.
struct Commit {
  Step step = 0;
  Rank participant = 0;
  bool seal = false;
  Generation generation{};
  std::optional<Named<Layout>> layout;  // None for an empty put.
  Digest contents;
  std::optional<Placement> placement;  // None if it only repeats an earlier put.
  std::vector<Receipt> receipts;
  LogIndex as_of = kWhenApplied;  // From before the attempt began.
  // The low half of its declaration's digest, for when the step is no longer there to compare with.
  std::uint64_t declared = 0;
};

// A call that moves between gateways pins again under a higher `attempt`, so that the gateway it
// left cannot take the new pin away.
struct Pin {
  Step step = 0;
  Consumer consumer;
  Token token{};
  std::uint32_t attempt = 0;
  SessionId session{};
  LogIndex as_of = kWhenApplied;  // Does nothing if the consumer has unpinned the step since.
};
struct Unpin {
  Pin pin;
};
// Ends the pins of an open that failed. Its caller may not know which step they are on.
struct WithdrawPins {
  Consumer consumer;
  Token token{};
};

struct Release {
  Step step = 0;
  Consumer consumer;
  bool saw_incomplete = false;  // Gives the step up even if it has begun to fill again since.
  LogIndex as_of = kWhenApplied;
};

struct CloseStream {
  LogIndex as_of = kWhenApplied;
};
struct Abort {
  Step step = 0;
  LogIndex as_of = kWhenApplied;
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
struct Rewind {
  Step first = 0;
  Token token{};
};

// From the leader: a writer's lease lapsed, or was heard again.
struct SetLost {
  Rank participant = 0;
  Token token{};
  bool lost = true;
};

struct StreamCommand {
  using Action = std::variant<Sync, Declare, SetWriter, Commit, Pin, Unpin, Release, CloseStream,
                              Abort, Retire, Rewind, SetLost, WithdrawWriter, WithdrawPins>;
  std::string stream;
  Epoch epoch = 0;
  Action action;
};

// ---- From nodes and operators, about nodes.

struct NodeInfo {
  NodeId id = kNoNode;
  Incarnation incarnation{};
  std::string host;
  Address control;
  Address data;
  std::int64_t pid = 0;
  std::vector<std::string> data_dirs;
  std::uint64_t memory_bytes = 0;  // for fragments
  std::uint64_t flash_bytes = 0;
  std::uint64_t ledger_bytes = 0;
};

// A node has started, or is back after being declared dead.
struct Join {
  NodeInfo node;
  Incarnation replaces{};
};
// It holds a verified copy of every fragment that the ledger places on it.
struct Recovered {
  Receipt node;
};
struct DeclareDead {
  Receipt node;
};
// These two are judged by the other nodes' states as well, so they name the whole map.
struct Drain {
  std::uint32_t node = 0;
  std::uint64_t map_version = 0;
};
struct Remove {
  std::uint32_t node = 0;
  std::uint64_t map_version = 0;
};

// What repair asks of a node's memory, which the shares do not show.
struct RepairLoad {
  // Rebuilt fragments of evicted shares. They stay in the arena until flash takes them, if ever.
  std::uint64_t unspilled_bytes = 0;
  bool lacking = false;  // Some fragment that is placed on the node has yet to be rebuilt.
  bool operator==(const RepairLoad&) const = default;
};
struct ReportRepair {
  Receipt node;
  RepairLoad load;
  LogIndex as_of = kWhenApplied;  // Does nothing if another report has been applied since.
};

// ---- From nodes and the leader, about one buffer.

// Does nothing if the buffer has made progress since the leader looked.
struct Expire {
  std::uint64_t progress = 0;
};
struct EndPins {
  SessionId session{};
};
struct StartSpill {};
// All of the node's `bytes` of the buffer are on its flash.
struct Spilled {
  Receipt node;
  std::uint64_t bytes = 0;
};
// The node has stored a copy of a misplaced fragment, and takes it over.
struct Adopt {
  Receipt node;
  PutId put{};
  std::uint32_t fragment = 0;
  std::uint64_t map_version = 0;  // Once refused, the node drops its copy: no repeat may succeed.
};
// This attempt can no longer be committed, so its fragments may go.
struct Fence {
  PutId put{};
};

struct BufferCommand {
  using Action = std::variant<Expire, EndPins, StartSpill, Spilled, Adopt, Fence>;
  Generation generation{};
  Action action;
};

// Changes nothing. A replica that has applied it has all that was committed before it was sent.
struct Barrier {};

using Command = std::variant<Barrier, StreamCommand, BufferCommand, Join, Recovered, DeclareDead,
                             Drain, Remove, ReportRepair>;

// One node's commands, combined. A log entry is a list of encoded batches.
struct Batch {
  Incarnation origin{};
  std::uint64_t serial = 0;
  std::vector<Command> commands;
};

// Every replica works this out, but only the batch's origin uses it.
struct Outcome {
  std::optional<Error> error{};
  bool needs_body = false;  // A digest was unknown. Nothing happened: send it again with its body.
  Epoch epoch = 0;          // The stream's, afterwards.
  LogIndex index = 0;
};

}  // namespace sluice::core
