// What a client asks the ledger to do, and what it is told.
//
// Programs that were linked long ago send these, so they may only gain fields and kinds. The
// ledger's commands of the same names, which say what each means, may change freely: the gateway
// translates.
#pragma once

#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "protocol/batches.h"
#include "protocol/claim_commands.h"
#include "protocol/import_commands.h"
#include "protocol/packed_layout.h"
#include "protocol/packed_placement.h"
#include "protocol/stream_commands.h"
#include "protocol/writer_commands.h"
#include "sluice/cluster_status.h"

namespace sluice::wire {

// From a producer.

struct Declare {
  Step step = 0;
  std::optional<core::Named<Declaration>> declaration;
  LogIndex as_of = core::kWhenApplied;
  Rank participant = 0;
  core::Tenure tenure = 0;
  std::optional<Step> first_step{};
  bool by_close = false;
};
struct Commit {
  Step step = 0;
  Rank participant = 0;
  bool seal = false;
  Generation generation{};
  std::optional<core::Named<core::PackedLayout>> layout;
  Digest contents;
  std::optional<core::PackedPlacement> placement;
  std::vector<Receipt> receipts;
  LogIndex as_of = core::kWhenApplied;
  std::uint64_t declared = 0;
  std::optional<Digest> checked{};
  core::SharedValues shared{};
  bool lists_lost = false;
  core::Author author{};
  std::uint32_t spent_ms = 0;
  std::optional<core::FixedPut> fixed{};
};
struct CommitBatch {
  Step step = 0;
  Generation generation{};
  std::optional<core::PackedPlacement> placement{};
  std::vector<Receipt> receipts{};
  LogIndex as_of = core::kWhenApplied;
  std::uint64_t declared = 0;
  std::vector<core::Member> members{};
};
struct SetWriter {
  Rank participant = 0;
  Token token{};
  SessionId session{};
  core::Attachment state = core::Attachment::kAttached;
  std::string host;
  LogIndex opened_at = 0;
  bool dropped = false;
  bool tentative = false;
  core::Tenure tenure = 0;
  std::uint32_t process = 0;
  core::RunName run{};
  std::optional<Step> first_step{};
};
struct WithdrawWriter {
  Rank participant = 0;
  Token token{};
  LogIndex opened_at = 0;
};
struct SetLost {
  Rank participant = 0;
  Token token{};
  bool lost = true;
};

// From a consumer.

struct Pin {
  Step step = 0;
  core::Consumer consumer;
  Token token{};
  std::uint32_t serial = 0;
  SessionId session{};
  LogIndex as_of = core::kWhenApplied;
};
struct Unpin {
  Pin pin;
  bool of_script = false;
  bool overran = false;
};
struct WithdrawPins {
  core::Consumer consumer;
  Token token{};
};
struct Delivered {
  Step step = 0;
  core::Consumer consumer;
  bool incomplete = false;
};
struct Release {
  Step step = 0;
  core::Consumer consumer{};
  bool saw_incomplete = false;
  LogIndex as_of = core::kWhenApplied;
  bool blind = false;
  std::optional<core::Attempt> read_in{};
  LogIndex opened_at = 0;
  std::uint32_t ranks = 0;
  bool of_script = false;
  std::uint64_t archive = 0;
};
struct Resume {
  core::Consumer consumer;
  bool is_new = true;
  std::uint32_t ranks = 0;
  bool script_reads = false;
  bool in_mpi_job = false;
  core::WorkerName worker = 0;
  bool has_company = false;
};
struct Confirm {
  core::Consumer consumer;
  std::optional<Step> lost_from{};
  std::optional<LogIndex> postponed_by{};
  std::uint32_t ranks = 0;
  std::uint64_t gaps_told = 0;
  core::WorkerName worker = 0;
};
struct Postpone {
  core::Consumer consumer;
  std::optional<Step> lost_from{};
  std::uint64_t gaps_told = 0;
  core::WorkerName worker = 0;
};

// From either, or from an operator.

struct Sync {};
struct CloseStream {
  LogIndex as_of = core::kWhenApplied;
};
struct Abort {
  Step step = 0;
  LogIndex as_of = core::kWhenApplied;
};
struct Retire {
  core::Retiree who;
  LogIndex as_of = core::kWhenApplied;
};
struct Rewind {
  Step first = 0;
  Token token{};
  LogIndex as_of = core::kWhenApplied;
  bool spares_steps = false;
  bool keeps_mark = false;
  core::RewindKind kind = core::RewindKind::kRequested;
  LogIndex looked_at = core::kWhenApplied;
  std::set<Step> unrestored{};
  bool may_leap = false;
};
struct Mark {
  Bytes note;
  std::optional<Bytes> parting_note{};
  std::optional<Bytes> lasting_note{};
};
// The ledger's Subscribe and Unsubscribe.
struct JoinStream {
  std::string group;
  Subscription terms;
  LogIndex as_of = core::kWhenApplied;
  bool as_worker = false;
  bool is_provisional = false;
};
struct LeaveStream {
  std::string group;
  LogIndex as_of = core::kWhenApplied;
};
struct ClaimGroup {
  std::string group;
  core::GroupClaim claim;
  std::uint64_t seen_beat = 0;
};

// From an import.

struct ImportStream {
  std::uint64_t source = 0;
  Bytes record;
  std::vector<Step> steps;
  bool may_drop_news = false;
  Step owed_end = 0;
  bool keeps_open = false;
  std::optional<core::Epoch> exported_in{};
};
struct ImportStep {
  Step step = 0;
  std::uint64_t fingerprint = 0;
  std::optional<core::Attempt> attempt;
  core::PutSettings settings;
  Declaration declaration;
  std::vector<core::GroupReleases> releases;
  core::StepSize largest_to_come{};
  std::optional<Generation> known_as{};
  bool export_may_fit = false;
  bool for_observers = false;
  Step owed_end = 0;
  bool is_in_doubt = false;
};
struct ContinueImport {
  Step step = 0;
  std::uint64_t fingerprint = 0;
  std::uint64_t receipt_for = 0;
};
struct MissStep {
  Step step = 0;
  std::uint64_t fingerprint = 0;
  bool aborts = false;
};
struct CloseImported {
  Step end = 0;
};
struct CallWriters {};
struct Import {
  using Action =
      std::variant<ImportStream, ImportStep, ContinueImport, MissStep, CloseImported, CallWriters>;
  Action action;
};

struct StreamCommand {
  using Action =
      std::variant<Sync, Declare, SetWriter, Commit, Pin, Unpin, Release, CloseStream, Abort,
                   Retire, Rewind, SetLost, WithdrawWriter, WithdrawPins, Resume, Confirm, Postpone,
                   Delivered, Import, Mark, JoinStream, LeaveStream, ClaimGroup, CommitBatch>;
  std::string stream;
  core::Epoch epoch = 0;
  Action action;
  std::optional<core::Life> life{};
};

// About no one stream.

struct Barrier {};
struct Drain {
  std::uint32_t node = 0;
  std::uint64_t map_version = 0;
};
struct Remove {
  std::uint32_t node = 0;
  std::uint64_t map_version = 0;
};
struct ForgetStreams {
  LogIndex as_of = core::kWhenApplied;
};
struct SetQuota {
  std::string streams;
  Quota quota;
  LogIndex as_of = core::kWhenApplied;
  std::uint64_t sized_for = 0;
};
struct ImportDormant {
  std::vector<core::DormantAlike> streams;
  bool may_drop_news = false;
};

// The answer to each of the above.
struct Outcome {
  std::optional<Error> error{};
  bool needs_body = false;
  core::Epoch epoch = 0;
  LogIndex index = 0;
  std::optional<Digest> to_check{};
  std::optional<core::Attempt> read_in{};
  core::Life life = 0;
  bool closed = false;
  core::Tenure tenure = 0;
  Step first_step = 0;
  LogIndex rank_taken_at = 0;
  std::uint64_t gaps_told = 0;
  std::vector<core::Unaccepted> unaccepted{};
  std::vector<Step> read{};
  bool checks_repeat = false;
  std::optional<core::DiscardedMarks> discarded_marks{};
};

}  // namespace sluice::wire
