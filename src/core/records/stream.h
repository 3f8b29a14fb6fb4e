// The ledger's record of one stream.
#pragma once

#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "base/checksum.h"
#include "core/records/ending.h"
#include "core/records/owed_steps.h"
#include "core/records/rank_runs.h"
#include "core/records/sets.h"
#include "core/records/staged_step.h"
#include "core/records/stream_room.h"
#include "core/records/subscribers.h"
#include "core/records/tags.h"
#include "core/records/writers.h"
#include "protocol/commands.h"

namespace sluice::core {

constexpr std::size_t kMaxGroupsNoted = 256;
constexpr std::size_t kMostCheckedCuts = 16;

// What a stream lost when the ledger was salvaged: every step that had not been freed.
struct Loss {
  Step first = 0;                         // The first in doubt.
  Epoch last_epoch = 0;                   // That is known from before.
  std::optional<Step> resumed_at{};       // The lowest step that it has been rewound to since.
  Era era = 0;                            // In which it was noted.
  std::map<std::string, RankSet> told{};  // By group. Each set is only as long as it needs to be.
  StepSet dropped{};  // The newest that are known to have had puts, and that nobody has rewound.
  bool was_closed = false;  // So no later step can have been put.
  // The groups with a max_lag that have lost an earlier step, which nobody else was owed.
  std::map<std::string, Step> earlier_for{};
  // If known: from here up to its last, `dropped` has every step that was lost.
  std::optional<Step> listed_from{};
  bool is_of_gaps = false;  // Nothing is in doubt but the stream's `gaps`.
  bool lacks_list = false;  // The release that salvaged it did not note what it `dropped`.
  StepSet kept{};           // The newest that outlasted the salvage.
  // The groups that had no need of `first`, and the first that each may lack. Past kMaxStep if
  // none.
  std::map<std::string, Step> later_for{};

  [[nodiscard]] bool Covers(Step step) const { return !resumed_at || step < *resumed_at; }
  [[nodiscard]] Step FirstFor(const std::string& group) const {
    if (earlier_for.contains(group)) return std::min(first, earlier_for.at(group));
    return later_for.contains(group) ? std::max(first, later_for.at(group)) : first;
  }
  [[nodiscard]] bool Spares(const std::string& group) const { return FirstFor(group) > kMaxStep; }
  [[nodiscard]] bool Concerns(const std::string& group) const {
    return !Spares(group) && Covers(FirstFor(group));
  }
  // An old handle, or another salvage, may show that more is lost than a consumer has been told.
  [[nodiscard]] bool ToldBy(std::optional<Step> lost_from, const std::string& group) const {
    return lost_from && *lost_from <= FirstFor(group);
  }
};

// Where a consumer stands, after a rewind of steps that its group had reached.
struct Behind {
  Attempt heard = 0;  // Its program knows of every rewind up to this attempt.
  Attempt read = 0;   // It has opened or released no step of a later one.
  Step first = 0;     // Its results of earlier steps stand, whatever it has yet to hear.
  bool operator==(const Behind&) const = default;
};

// The ranks that a group may gain, as when its job restarts larger. They are told what the others
// are, until one of those has read on.
struct Newcomers {
  Attempt group_read = 0;           // No rank of the group has read in a later attempt.
  std::map<Rank, Attempt> heard{};  // Those that have confirmed more, before a step named them.
};

// The steps that were released for a group's rank 0. streams/releasers.h has its rules.
struct Releasers {
  std::uint64_t archive = 0;  // The folder of the last archive that released one, if that is known.
  StepSet by_archive{};
  StepSet by_others{};
};

// One of a group's workers. streams/worker_news.h has its rules.
struct WorkerNote {
  Step reached = 0;                // It has taken only steps before this one.
  std::optional<Attempt> heard{};  // While it is owed word of the rewinds since this attempt.
  Attempt shown = 0;               // It has been given those up to this one, but has not confirmed.
  bool is_covered = false;         // Another has been told in its place.
  bool is_unsure = false;  // A salvage may have lost the record of later steps that it took.
};

// A consumer group that some step has named, or that has subscribed. See streams/news.h.
struct Group {
  std::uint32_t ranks = 0;   // The most that any step gave it.
  LogIndex declared_at = 0;  // Of the last step that named it.
  Step reached = 0;          // Its ranks have opened or released only steps before this one.
  RankRuns<Behind> behind{};
  std::optional<Newcomers> newcomers{};
  std::uint32_t size = GroupSizes::kNone;  // The one that it has had, as in GroupSizes.
  std::uint32_t latest_ranks = 0;          // That it was last given. 0 stands for `ranks`.
  std::uint32_t read_with = 0;             // The ranks of the job that last read, or 0.
  Releasers releasers{};
  std::map<WorkerName, WorkerNote> workers{};
  WorkerName newest_worker = 0;
  bool has_had_team = false;  // Two of its workers have been seen to run at once.

  [[nodiscard]] std::uint32_t LatestRanks() const {
    return latest_ranks != 0 ? latest_ranks : ranks;
  }
  [[nodiscard]] bool IsOwedNews() const { return !behind.empty() || newcomers; }
};

// The older steps that a group gave up, of which some of its ranks are still to be told.
struct Untold {
  StepSet steps;
  RankRuns<Step> from;  // The first that each of those ranks has yet to release.
};

struct PastRewind {
  Step first = 0;
  Token token{};
  RewindKind kind = RewindKind::kRequested;
  std::optional<Step> written_from{};  // As in Beginning, by the next salvage or rewind.
  bool was_followed = false;           // A writer has declared a step in the attempt that it began.
  bool was_closed = false;             // Before a restore.
  Attempt leapt = 0;                   // The numbers that it passed over. See streams/attempts.h.
};

// News that a consumer has been shown, and has yet to confirm.
struct Postponed {
  Epoch epoch = 0;
  std::optional<Step> lost_from{};
  LogIndex at = 0;
};

// The opens of steps that their callers gave up on, and whose pins may yet arrive.
struct WithdrawnOpens {
  std::vector<std::pair<Token, LogIndex>> last;  // Oldest first, with when each was withdrawn.
  LogIndex pins_from = 0;  // A pin that was sent earlier may be of an open that has left the list.
};

// See streams/early_pins.h.
struct EarlyPins {
  std::map<Consumer, Pin> waiting;
  Epoch epoch = 0;        // In which they came.
  LogIndex ended_at = 0;  // When one last ended.
};

// What the step that was declared last says of the next ones.
struct NewestStep {
  LogIndex declared_at = 0;
  std::uint32_t participants = 0;  // 0 once the writers are forgotten.
  std::uint64_t expected_bytes = 0;
  Timeout fill_timeout = Declaration{}.fill_timeout;
};

// Whether more steps are to be expected. The first that applies:
//
// | Phase         | When                          | With no step, readers get | Room is kept  |
// |---------------|-------------------------------|---------------------------|---------------|
// | kClosed       | See ending.h                  | kEndOfStream              | no            |
// | kProducerLost | A rank in `missed` is silent  | kProducerLost             | see windows/  |
// | kActive       | It has steps or a live writer | kNotYet                   | yes           |
// | kIdle         | It has had neither, briefly   | kNotYet                   | see windows/  |
// | kAbandoned    | It has had neither for long   | kNotYet                   | no            |
enum class Phase : std::uint8_t { kClosed, kProducerLost, kActive, kIdle, kAbandoned };

// Where a stream's record came from, if an import brought it. See rules/imports.h.
struct StreamOrigin {
  std::uint64_t source = 0;  // As in ImportStream.
  Epoch epoch = 0;           // In which that left the stream.
  StepSet steps{};           // Of the export.
  Step imported_to = 0;      // All of the export's steps below this have come by its import.
};

// A stream in another cluster that this one continues, as it was at its export.
struct Ancestor {
  Checksum cluster = 0;  // Of the name that an export gives it.
  std::optional<Life> life{};
  Attempt attempt = 0;
  std::optional<Step> written_from{};  // As in Beginning.
};
constexpr std::size_t kMostAncestors = 16;

// steps/lifecycle.h has its rules.
struct StreamSteps {
  std::map<Step, Generation> live{};
  std::set<Step> unfinished{};              // The live steps that are not complete.
  Unsaved<std::set<Step>> with_catalogs{};  // The live steps whose catalogs are in the ledger.
  Unsaved<std::set<Step>> unsettled{};      // Of those. See budget/backlog_loan.h.
  std::map<Step, Generation> remembered{};  // The last few that were freed.
  Unsaved<OwedSteps> owed{};                // streams/holders.h keeps it.
};

// How its steps ended. streams/history.h has its rules.
struct EndedSteps {
  StepSet freed{};            // For whatever reason.
  std::set<Step> given_up{};  // The newest of those freed before they were complete,
  std::set<Step> aborted{};   // and of those aborted.
  Step known_from = 0;        // How earlier freed steps ended is forgotten.
  std::uint64_t freed_steps = 0;
  // The last that a salvage dropped while it stayed only for observers, and when it was put.
  std::optional<std::pair<Step, Epoch>> lost_to_observers{};
  // The last aborts that rewinds have ended, each with the attempt that its rewind began.
  std::vector<std::pair<Step, Attempt>> rewound_aborts{};
};

// streams/give_ups.h has its rules.
struct GiveUps {
  // By step and group: who has released a step that the group gave up. The rest must be told.
  std::map<std::pair<Step, std::string>, RankSet> newest{};
  std::map<std::string, Untold> older{};  // By group.
};

// What its consumers are still to be told. streams/news.h has its rules.
struct StreamNews {
  // Those that subscribe or are owed news, and the kMaxGroupsNoted others that were named last.
  std::map<std::string, Group> groups{};
  std::map<std::string, Group> leavers{};  // Up to as many that have read, and then unsubscribed.
  Step dropped_groups_reached = 0;         // They could not be told of a rewind to an earlier step.
  std::optional<Attempt> groups_lost_in{};  // The record of some may have gone with the disks.
  std::map<Consumer, Postponed> postponed{};
  std::optional<std::uint64_t> learnt_from{};  // The source of the last record that was imported.
  std::uint64_t gaps_told = 0;  // How often it has gone past lost steps. That begins no epoch.
};

// The last few steps that a consumer has opened and released, oldest first.
using ReadMarks = std::vector<Step>;

// rules/read_rules.cpp has its rules.
struct Readers {
  WithdrawnOpens withdrawn{};
  std::set<Retiree> retired{};
  bool in_mpi_job = false;                             // See Resume.
  std::map<std::string, RankRuns<ReadMarks>> marks{};  // By group. See streams/read_marks.h.
  std::map<std::string, RankRuns<DiscardedMarks>> discarded_marks{};  // Likewise.
  std::map<std::string, RankRuns<bool>> scripts{};  // Likewise. True if one has been displaced.
};

// streams/news.h begins each attempt, and streams/doubt.h each era.
struct Epochs {
  Epoch era = 0;
  Attempt attempt = 0;
  Attempt attempt_at_era = 0;         // When the era began.
  std::vector<PastRewind> rewinds{};  // The last few. The first stands for all before it too.
  bool may_lack_later = false;        // Lost entries may have begun any of the next attempts.
  // The attempt in which this record last outlasted a loss of the ledger's disks.
  std::optional<Attempt> unvouched_in{};
};

// streams/beginnings.h has its rules.
struct Beginning {
  std::optional<Step> first_step{};
  // Where an import left it, in a cluster that may have had later steps, until a writer goes on.
  std::optional<Step> restored_to{};
  Step unused_to = 0;  // The stream is known to have had no step from there up to this one.
  // The lowest step that a writer has declared here and no rewind has discarded, since the last
  // salvage, restore or implied rewind. What an archive has from before then is of another history.
  std::optional<Step> written_from{};
  bool is_resumed = false;  // It was rewound after a salvage, and no writer has gone on yet.
  Step owed_end = 0;        // As in ImportStream.
};

// Lost steps that nothing has replaced. streams/gaps.h has its rules.
struct Gaps {
  StepSet ahead{};    // Consumers are told if the stream goes past one of these.
  StepSet passed{};   // It has gone past these, and a restore may take it back before them.
  StepSet doubted{};  // Those of both that may never have been put.
  // A gap has been filled, so the word that consumers had of it no longer stands for those from
  // here.
  std::optional<Step> untold_from{};
};

// Its entries that calls may have to await on disk. cluster/disk_copies.h has its rules.
struct DiskMarks {
  LogIndex due = 0;              // The last that must reach disk.
  LogIndex in_use_since = 0;     // Before that, a salvage would have had no doubt of it.
  LogIndex confirmed_at = 0;     // The last in which a consumer confirmed news.
  LogIndex out_of_order_at = 0;  // The first that declared a step below another, or 0.
};

// What shows that a command comes late. rules/late_commands.h has its rules.
struct LateMarks {
  LogIndex written_at = 0;
  LogIndex held_at = 0;  // 0 if no rewind holds its producers back.
  LogIndex recalled_at = 0;
};

// Whether a stream's writers still run. rules/imports.cpp has its rules.
struct RollCall {
  LogIndex called_at = 0;
  std::optional<bool> any_runs{};  // Once the leader knows.

  [[nodiscard]] bool is_under_way() const { return called_at != 0 && !any_runs.has_value(); }
};

// steps/lists.h has its rules.
struct StreamLists {
  std::vector<Digest> checked_cuts{};  // The last used is last.
  std::uint64_t table_bytes = 0;       // Of the step that was completed last, or foreseen since.
};

// How far a finished stream has gone towards being dormant. budget/dormancy.h has its rules.
struct Dormancy {
  LogIndex finished_at = 0;   // 0 while it is in use.
  bool claim_lapsed = false;  // It has been finished for so long that no room is kept for it.
  std::string name{};         // Only while it is dormant, if an export must find it.
};

// What a stream's steps have in common. steps/fixed_arrays.h has its rule.
struct FixedArrays {
  Epoch epoch = 0;          // It binds only the steps of its attempt, in any era.
  std::uint64_t forms = 0;  // A hash of their names, types and shapes,
  std::uint64_t sum = 0;    // and one of their values.
  // Of those that were put, by a hash of name and shape. They bind the next attempt too.
  std::map<std::uint64_t, FixedCount> counts{};
  std::vector<FixedCount> bands{};  // Likewise, if its forms are the same. See FixedCounts.
  bool operator==(const FixedArrays&) const = default;
};

struct Stream {
  Life life = 0;
  Epochs epochs;
  StreamSteps steps;
  NewestStep newest;
  EndedSteps history;
  Beginning beginning;
  Ending ending;
  std::optional<Loss> loss;
  Gaps gaps;
  std::optional<StreamOrigin> origin;
  std::vector<Ancestor> ancestors;  // The last few, oldest first.
  Bytes mark;                       // See Mark, for all three.
  std::optional<Bytes> parting_note;
  Bytes lasting_note;
  std::optional<FixedArrays> fixed;

  Writers writers;
  Readers readers;
  Subscriptions subscriptions;
  std::map<std::string, GroupClaim> claims;  // By group.
  StreamNews news;
  GiveUps give_ups;
  EarlyPins early_pins;

  StreamRoom room;
  StreamLists lists;
  DiskMarks disk;
  LateMarks late;
  RollCall roll_call;
  Dormancy dormancy;
  std::uint64_t metadata_bytes = 0;  // Without its steps'.

  [[nodiscard]] Epoch epoch() const { return epochs.era + epochs.attempt; }
  [[nodiscard]] bool closed() const { return ending.state == Ending::State::kClosed; }
  [[nodiscard]] Phase phase() const;
  [[nodiscard]] bool HasLiveWriter() const { return writers.AnyLive(); }
  // It has no steps, and nobody is about to put one.
  [[nodiscard]] bool Finished() const {
    return steps.live.empty() && (closed() || !HasLiveWriter());
  }
  // Nothing has happened to it that a user could see, but for subscriptions.
  [[nodiscard]] bool Unused() const;
  // Nor does it have one of those.
  [[nodiscard]] bool Unknown() const { return Unused() && subscriptions.groups.empty(); }
  // One past its highest step, live or freed.
  [[nodiscard]] Step End() const;
  // Its lowest step, live or freed.
  [[nodiscard]] std::optional<Step> Lowest() const;
  // For a new step.
  void NoteDeclaration(const StagedStep& staged);
  void ForgetWriters();
};

}  // namespace sluice::core
