// The ledger's record of one stream.
#pragma once

#include <map>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include "core/admission/stream_room.h"
#include "core/rank_runs.h"
#include "core/sets.h"
#include "core/steps/buffer.h"
#include "core/streams/ending.h"
#include "core/streams/subscribers.h"
#include "core/streams/writers.h"
#include "core/tags.h"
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

  [[nodiscard]] bool Covers(Step step) const { return !resumed_at || step < *resumed_at; }
  // An old handle, or another salvage, may show that more is lost than a consumer has been told.
  [[nodiscard]] bool ToldBy(std::optional<Step> lost_from) const {
    return lost_from && *lost_from <= first;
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

// A consumer group that some step has named, or that has subscribed. See news.h.
struct Group {
  std::uint32_t ranks = 0;   // The most that any step gave it.
  LogIndex declared_at = 0;  // Of the last step that named it.
  Step reached = 0;          // Its ranks have opened or released only steps before this one.
  RankRuns<Behind> behind{};
  std::optional<Newcomers> newcomers{};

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

// See early_pins.h.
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
// | kProducerLost | A rank in `missed` is silent  | kProducerLost             | see window.h  |
// | kActive       | It has steps or a live writer | kNotYet                   | yes           |
// | kIdle         | It has had neither, briefly   | kNotYet                   | see window.h  |
// | kAbandoned    | It has had neither for long   | kNotYet                   | no            |
enum class Phase : std::uint8_t { kClosed, kProducerLost, kActive, kIdle, kAbandoned };

// Where a stream's record came from, if an import brought it. See imports.h.
struct StreamOrigin {
  std::uint64_t source = 0;  // As in ImportStream.
  Epoch epoch = 0;           // In which that left the stream.
  StepSet steps{};           // Of the export.
  Step imported_to = 0;      // All of the export's steps below this have come by its import.
};

struct Stream {
  std::map<Step, Generation> live;
  std::set<Step> unfinished;              // The live steps that are not complete.
  Unsaved<std::set<Step>> with_catalogs;  // The live steps whose catalogs are in the ledger.
  std::map<Step, Generation> remembered;  // The last few that were freed.
  StepSet freed;                          // For whatever reason.
  std::set<Step> given_up;                // The newest of those freed before they were complete,
  std::set<Step> aborted;                 // and of those aborted.
  Step known_from = 0;                    // How earlier freed steps ended is forgotten.
  std::uint64_t freed_steps = 0;
  // By step and group: who has released a step that the group gave up. The rest must be told.
  std::map<std::pair<Step, std::string>, RankSet> giving_up;
  std::map<std::string, Untold> untold;  // By group. See give_ups.h.

  Writers writers;
  Ending ending;

  // Those that subscribe or are owed news, and the kMaxGroupsNoted others that were named last.
  std::map<std::string, Group> groups;
  Step dropped_groups_reached = 0;        // They could not be told of a rewind to an earlier step.
  std::optional<Attempt> groups_lost_in;  // The record of some may have gone with the disks.
  std::map<Consumer, Postponed> postponed;
  WithdrawnOpens withdrawn;
  EarlyPins early_pins;
  std::set<Retiree> retired;
  Subscriptions subscriptions;

  Life life = 0;
  Epoch era = 0;
  Attempt attempt = 0;
  Attempt attempt_at_era = 0;       // When the era began.
  std::vector<PastRewind> rewinds;  // The last few. The first stands for all before it too.
  Bytes mark;                       // See Mark.
  std::optional<Loss> loss;
  std::optional<Step> first_step;  // See beginnings.h.
  std::optional<StreamOrigin> origin;
  std::string dormant_name;  // Only while it is dormant, if an export must find it.
  // Where an import left it, in a cluster that may have had later steps, until a writer goes on.
  std::optional<Step> restored_to;
  // See core/membership/disk_copies.h.
  LogIndex disk_due = 0;         // The last of its entries that must reach disk.
  LogIndex in_use_since = 0;     // Before that, a salvage would have had no doubt of it.
  LogIndex confirmed_at = 0;     // The last of those in which a consumer confirmed news.
  LogIndex out_of_order_at = 0;  // The first that declared a step below another, or 0.

  // See late_commands.h.
  LogIndex written_at = 0;
  LogIndex held_at = 0;  // 0 if no rewind holds its producers back.
  LogIndex recalled_at = 0;

  // See core/steps/lists.h.
  std::vector<Digest> checked_cuts;  // The last used is last.
  std::uint64_t table_bytes = 0;     // Of the step that was completed last, or foreseen since.

  NewestStep newest;
  bool newest_discarded = false;  // While it was unfinished, so some of its ranks may never come.

  std::uint64_t metadata_bytes = 0;  // Without its buffers'.
  LogIndex finished_at = 0;          // 0 while it is in use.
  bool claim_lapsed = false;  // It has been finished for so long that no room is kept for it.

  StreamRoom room;

  [[nodiscard]] Epoch epoch() const { return era + attempt; }
  [[nodiscard]] bool closed() const { return ending.state == Ending::State::kClosed; }
  [[nodiscard]] Phase phase() const;
  [[nodiscard]] bool HasLiveWriter() const { return writers.AnyLive(); }
  // It has no steps, and nobody is about to put one.
  [[nodiscard]] bool Finished() const { return live.empty() && (closed() || !HasLiveWriter()); }
  // Nothing has happened to it that a user could see, but for subscriptions.
  [[nodiscard]] bool Unused() const;
  // Nor does it have one of those.
  [[nodiscard]] bool Unknown() const { return Unused() && subscriptions.groups.empty(); }
  // One past its highest step, live or freed.
  [[nodiscard]] Step End() const;
  // Its lowest step, live or freed.
  [[nodiscard]] std::optional<Step> Lowest() const;
  // For a new step.
  void NoteDeclaration(const Buffer& buffer);
  void ForgetWriters();
};

}  // namespace sluice::core
