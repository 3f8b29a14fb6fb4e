// Everything that can change the ledger.
//
// Any command may be applied twice, or long after it was sent, by a gateway that was paused. So
// each one either says the same thing however often it is applied, or names the state that it
// expects (an epoch, a generation, an incarnation, a token) and does nothing in any other. That
// goes for refusals too: what a caller was told had failed must not take effect later.
#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "protocol/batches.h"
#include "protocol/claim_commands.h"
#include "protocol/history_commands.h"
#include "protocol/import_commands.h"
#include "protocol/node_commands.h"
#include "protocol/put_commands.h"
#include "protocol/read_commands.h"
#include "protocol/step_commands.h"
#include "protocol/stream_commands.h"
#include "protocol/subscription_commands.h"
#include "protocol/writer_commands.h"
#include "sluice/cluster_status.h"

namespace sluice::core {

// Its outcome tells the stream's epoch. The command's is the last that its client was told, or 0.
struct Sync {};

// About one stream. Clients send those of wire/commands.h, which the gateway translates.
struct StreamCommand {
  using Action = std::variant<Sync, Declare, SetWriter, Commit, Pin, Unpin, Release, CloseStream,
                              Abort, Retire, Rewind, SetLost, WithdrawWriter, WithdrawPins, Resume,
                              Confirm, LapseClaim, Postpone, Delivered, EndHold, Import, Mark,
                              Subscribe, Unsubscribe, ClaimGroup, CommitBatch>;
  std::string stream;
  Epoch epoch = 0;
  Action action;
  std::optional<Life> life{};  // That of the stream which its handle has used.
};

// Changes nothing. A replica that has applied it has all that was committed before it was sent.
struct Barrier {};

// Every replica hashes its state at the end of this entry, and each voter says what it got.
struct HashState {};
struct StateHash {
  enum class Standing : std::uint8_t {
    kOwn,       // It has applied every entry itself, since the replicas last agreed.
    kCopied,    // It has taken another's snapshot since then.
    kDisputed,  // It has seen them tie since then.
    kSkipped,   // Its own, but without some entries of a dispute that an operator has ended.
  };
  NodeId node = kNoNode;
  LogIndex index = 0;
  std::uint64_t hash = 0;
  std::uint64_t voters = 0;
  Standing standing = Standing::kOwn;
  NodeId shares_with = kNoNode;  // It began as a copy, and only that node's state has confirmed it.
};

// See core/recovery/disputes.h.
struct EndDispute {
  LogIndex settled_at = 0;  // The entry with which the votes came to a verdict.
};

// From an operator. A quota with no cap removes the one that there was.
struct SetQuota {
  std::string streams;  // A name, or a prefix and a star.
  Quota quota;
  LogIndex as_of = kWhenApplied;  // Refused if any quota has changed since.
  // From an import: the room for a MiB of data that the quota allows for. The next export saves it.
  std::uint64_t sized_for = 0;
};

using Command =
    std::variant<Barrier, StreamCommand, StepCommand, Join, Recovered, DeclareDead, Drain, Remove,
                 ReportRepair, HashState, StateHash, OnDisk, ForgetStreams, BeginReign, Attest,
                 CombinedCommits, MeetFounding, AwaitStream, EndAwait, SetQuota, EndDispute,
                 AddEarlierEntry, GiveUpWithheld, ImportDormant, DealRoom>;

// One node's commands, combined. A log entry is a list of encoded batches: see core::EntryOf.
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
  // Nothing happened: the step has index lists, which the commit's sender must check for overlap.
  std::optional<Digest> to_check{};
  // For a Resume: the attempt that the consumer last read in, if it is behind.
  std::optional<Attempt> read_in{};
  Life life = 0;
  bool closed = false;                   // The stream is, or only tentative opens have reopened it.
  Tenure tenure = 0;                     // For a SetWriter: that of its writer.
  Step first_step = 0;                   // For a Subscribe.
  LogIndex rank_taken_at = 0;            // When an open last fenced a writer that had not ended.
  std::uint64_t gaps_told = 0;           // For a Resume: the stream's count of them.
  std::vector<Unaccepted> unaccepted{};  // For a CommitBatch, in order.
  std::vector<Step> read{};    // For a Resume or a Release: see core/streams/read_marks.h.
  bool checks_repeat = false;  // With `to_check`: the step has the commit's put already.
  std::optional<DiscardedMarks> discarded_marks{};  // For a Resume or a Confirm.
};

}  // namespace sluice::core
