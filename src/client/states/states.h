// What a session knows of each writer, reader, open step and put. Used only on its loop.
#pragma once

#include <functional>
#include <list>
#include <map>
#include <memory>
#include <set>
#include <string>
#include <vector>

#include "client/pieces/pieces.h"
#include "client/states/cut_short_put.h"
#include "client/states/fixed_steps.h"
#include "client/states/known_reads.h"
#include "client/states/past_plans.h"
#include "client/states/past_put.h"
#include "client/states/unsaved_puts.h"
#include "client/states/untaken_rewind.h"
#include "wire/commands.h"
#include "wire/read_messages.h"

namespace sluice::client {

class Bundle;
class DraftState;
class PutBuffer;
class Tries;
struct PutCall;

// Copies that stand in for pieces' memory, by the `data` that such a piece gives. It has no
// strides.
using CopiesOfPieces = std::map<const void*, std::shared_ptr<const transfer::PackedCopy>>;

inline constexpr std::uint64_t kMostBatchBytes = 4 * kMiB;

// A writer's call, running or waiting its turn.
struct Queued {
  std::function<void(bool)> wake;
  PutCall* put = nullptr;       // Null if it ends the writer.
  const PutCall* acting = put;  // Or one of its draft's adds, while it saves that.
};

// What a writer says of itself.
struct WriterTerms {
  core::RunName run{};
  std::optional<Step> first_step{};
  std::uint32_t process = 0;
};

struct WriterState {
  std::string stream;
  Rank participant = 0;
  core::Epoch epoch = 0;
  Token token{};
  LogIndex opened_at = 0;
  bool ended = false;
  std::optional<core::Life> life{};
  WriterTerms terms{};
  core::Tenure tenure = 0;  // 0 if it has no lease.
  bool closed = false;
  bool reclaiming = false;  // In the background.
  std::list<Queued> queue;  // See turn.h.
  Step highest_queued = 0;  // Since that was last empty.
  std::uint64_t puts_queued = 0;
  // It halves when a batch fails, or a timeout that suits each put alone might never suit one.
  std::uint64_t batch_bytes = kMostBatchBytes;
  std::map<Step, std::shared_ptr<DraftState>> drafts{};  // That have been added to, until they end.
  UnsavedPuts unsaved{};
  std::shared_ptr<const Schema> schema;  // The last that the cluster accepted, as are the layouts.
  std::set<Digest> known_layouts;
  PastPut past_put{};
  CutShortPut cut_short{};
  std::pair<Step, std::uint64_t> last_granted{};          // With that step's fingerprint.
  bool adds_to_steps = false;                             // That grant was not only for a repeat.
  NodeId reader_at = kNoNode;                             // See wire::Grant.
  std::vector<std::weak_ptr<const PutBuffer>> buffers{};  // Of puts that may not have succeeded.
  // Whether packing saves time, going by the last put. Before any, whether there is a link at all.
  bool packing_pays = false;
  // Its calls run in order, so each is spared while one of them moves.
  std::shared_ptr<transfer::Errand> errand = std::make_shared<transfer::Errand>(stream);
  FixedState fixed{};
  // The highest step that it has put, and a later one whose puts have all failed.
  std::optional<Step> highest_put{};
  std::optional<std::pair<Step, std::shared_ptr<const Schema>>> unmade{};
  std::optional<std::uint64_t> puts_at_closing{};  // `puts_queued`, as its client was closed.
  std::optional<Step>
      withheld{};  // It has put all of that step, and leaves it unsealed on purpose.

  [[nodiscard]] core::Author author(bool lease_dropped = false) const {
    if (tenure != 0 && !lease_dropped) return {tenure};
    return {tenure, terms.run.name, terms.run.unnamed};
  }
};

// An Open or a Next in progress.
struct Opening {
  bool next = false;
  std::shared_ptr<const std::atomic<bool>> awaited{};  // By its caller. Null if the call blocks.
  std::function<void()> restart{};
  std::optional<Error> news{};  // It ends with this instead.
};

// How much of a stream's news somebody has. The ledger tells whatever comes after it.
struct Heard {
  core::Epoch epoch = 0;
  std::optional<Step> lost_from{};  // That steps from there on were lost as the epoch's era began.
  std::uint64_t gaps_told = 0;      // The stream's count of them, when it heard that.
  bool operator==(const Heard&) const = default;
};

// What a reader has told its caller.
struct TakenNews {
  std::string stream;
  core::Consumer consumer;
  core::Life life = 0;
  Heard heard;
  core::WorkerName worker = 0;
  bool operator==(const TakenNews&) const = default;
};

// When a reader opened a step.
struct OpenedAt {
  core::Epoch epoch = 0;
  LogIndex index = 0;
  bool refused = false;  // That open counts no more, so Next may give the step again.
  bool dropped = false;  // Its handle was unpinned or freed.
  bool releasing = false;
  bool doubted = false;        // A salvage may have lost the step, and another may have its number.
  std::uint64_t identity = 0;  // Of the step. One that is imported again has another.
  Token token{};               // Of its pin.

  [[nodiscard]] bool counts() const { return !refused && !doubted; }
};

struct ReaderState {
  std::string stream;
  core::Consumer consumer;
  // Set once it has a step or an attempt of the stream, which a later one of that name would not.
  std::optional<core::Life> life{};
  core::Life first_life = 0;  // Of the stream that it first met.
  // News passes from the ledger to a call, from that to its caller, and is then confirmed.
  std::optional<Heard> heard{};
  Heard taken{};
  Heard confirmed{};
  std::uint64_t gaps_told = 0;        // The stream's count of them, when it last resumed.
  std::size_t news_in_calls = 0;      // Results that the caller has yet to take or drop.
  bool blind = true;                  // No open has been called.
  bool resumed = false;               // Next has given it a step.
  std::map<Step, OpenedAt> opened{};  // And not released.
  std::set<Step> incomplete{};        // Reported as such, and not opened or released since.
  std::list<Opening> opening{};       // Oldest first.
  std::shared_ptr<const Schema> schema{};
  PastPlans past_plans{};
  std::optional<std::pair<core::Epoch, Step>> newest_observed{};
  LogIndex doubt_told = 0;  // The last wire::Opened::doubted_since that it has told of.
  std::uint32_t ranks = 0;  // Of its job, if that is known.
  wire::ReaderRole role = wire::ReaderRole::kRank;
  core::WorkerLimits limits{};
  core::WorkerName worker = 0;
  bool has_company = false;  // See core::Resume.
  LogIndex began_at = 0;     // When it first resumed.
  Instant last_turn{};       // When a wait for any of many readers last chose it.
  Instant dropped_at{};      // When it last dropped a step.
  KnownReads reads{};
  bool of_script = false;         // Its rank has a new reader for each call.
  std::uint64_t archive = 0;      // See core/streams/releasers.h.
  bool must_tell_of_job = false;  // See core::Resume. Until a stream that has steps has heard.
  Instant tells_again_at{};       // While it has had no step,
  Timeout telling_pause{};        // ever more seldom.
  std::shared_ptr<UntakenRewind> rewind = std::make_shared<UntakenRewind>();

  [[nodiscard]] bool is_worker() const { return role != wire::ReaderRole::kRank; }
  // Whether Next is to pass over a step that it has opened.
  [[nodiscard]] bool Has(const OpenedAt& at) const {
    return at.counts() && (limits.deliveries == 0 || !at.dropped || at.releasing);
  }
  // The steps that it has opened, and may still release.
  [[nodiscard]] std::set<Step> OwnSteps() const;
  [[nodiscard]] bool HoldsAStep() const;
  [[nodiscard]] bool IsDueToTell(Instant now) const;
  // How much of the time that a call has `left` it may wait, before it looks whether it is.
  [[nodiscard]] Timeout PatienceOf(Timeout left, Timeout spent) const;
  void NoteTold(Instant now);
  // Adds what decides which step the gateway gives.
  void Inform(wire::Open& open, bool next, Instant now) const;
};

// Whether an open's error is one that a consumer is told only once.
[[nodiscard]] inline bool IsNews(const Error& error) {
  return error.code == Code::kRewound || error.code == Code::kDataLost;
}

// A plan that came with the opening of a step, so that the usual get need not ask for it.
struct Foreseen {
  core::Layout wanted;
  core::Plan plan;
};

struct StepState {
  std::shared_ptr<ReaderState> reader;
  core::Epoch epoch = 0;
  wire::Pin pin;
  LogIndex index = 0;  // The latest that its gets have seen.
  std::shared_ptr<const Schema> schema;
  bool pinned = true;
  bool first_open = false;  // Its reader had not opened the step before.
  bool read = false;
  std::optional<Foreseen> foreseen{};
  core::Attempt attempt = 0;
  std::uint64_t fingerprint = 0;
  std::vector<std::vector<Rank>> released{};
  core::SharedValues shared{};
  std::optional<Digest> listed_cut{};  // If it has index lists.
  core::Life life = 0;
  Instant opened_at{};
  Instant fresh_at{};       // What came with its open counts as true at this time.
  LogIndex open_index = 0;  // The ledger's at that time. A release is judged by it.
  std::vector<StepRange> skipped{};
  std::vector<wire::EnclosedPut> enclosed{};
  std::uint32_t delivery = 1;
  std::uint64_t fixed_sum = 0;
  bool overran = false;  // Its worker's time limit has ended its pin, for good.
};

using WriterPtr = std::shared_ptr<WriterState>;
using ReaderPtr = std::shared_ptr<ReaderState>;
using StepPtr = std::shared_ptr<StepState>;

// A draft's add of one piece against an index list. It shares a table with the others of its spell
// and list. Spells depend only on the program's calls, so its steps are all cut alike.
struct Joinable {
  std::uint64_t spell = 0;
  Digest list;
  std::uint32_t array = 0;
};

// What a call has of the fixed arrays. writing/cutting.h has its rules.
struct FixedLoad {
  // Its pieces of the other arrays, and contents that they are the first pieces of.
  struct Own {
    std::vector<Source> pieces;
    PastPut::Contents contents;
  };

  std::shared_ptr<Gift> gift{};
  std::uint64_t cut_at = 0;  // The FixedState's version.
  FixedCut cut{};            // The call's pieces are these, its own first.
  CutPlan::Debt debt = CutPlan::Debt::kAsBefore;
  FixedGroup shared{};  // Those that the writer has added to its shared values.
  std::optional<core::FixedPut> told{};
  std::shared_ptr<const Own> own{};  // Once it has been cut anew.
};

struct PutCall {
  Step step = 0;
  std::shared_ptr<const Schema> schema;  // Null if somebody else declares the step.
  std::vector<Source> pieces;
  bool seal = true;
  std::shared_ptr<UnsavedPuts::Notice> notice{};  // Null if the call blocks.
  std::optional<wire::Commit> offered{};  // What a try may have committed, without its placement.
  Status valid{};                         // What was found wrong before the call reached the loop.
  std::optional<Digest> checked_cut{};    // A try found that its index lists do not overlap,
  bool lists_lost = false;                // of those that it could read.
  core::SharedValues shared{};            // Taken out of `pieces` once the schema is known.
  PastPut::Contents contents{};           // Of the other pieces, once they have been checked.
  std::optional<Instant> waits_since{};   // For its step's room.
  std::shared_ptr<PutBuffer> buffer{};
  CopiesOfPieces copies{};
  std::optional<Instant> refused_since{};  // By full nodes, though its step had room.
  const Tries* tries = nullptr;            // Once it runs.
  std::optional<FixedLoad> fixed{};        // Once the schema is known, if that has fixed arrays.
  std::uint64_t arrival = UINT64_MAX;      // Ascends with the writer's calls.
  std::uint64_t serial = 0;                // Ascends along a line of puts.
  std::shared_ptr<DraftState> draft{};
  bool saved = false;                      // By a batch, or as a draft's add.
  bool alone = false;                      // It joins no more batches.
  bool settled = false;                    // As saved. See writing/settling.h.
  std::shared_ptr<const Bundle> bundle{};  // If it stands for the puts of one.
  std::shared_ptr<const void> memory{};    // Of its bytes, if they are a copy.
  // For a put that was in a bundle: its place in the writer's queue. It has its serial already.
  std::optional<std::list<Queued>::iterator> ahead_of{};
  std::optional<Joinable> joinable{};

  [[nodiscard]] std::optional<core::FixedPut> told_of_fixed() const {
    return fixed ? fixed->told : std::nullopt;
  }
};

}  // namespace sluice::client
