// The ledger's record of one step.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include <boost/container/flat_map.hpp>

#include "base/codec.h"
#include "core/records/authors.h"
#include "core/records/batches.h"
#include "core/records/catalog_place.h"
#include "core/records/flash_record.h"
#include "core/records/placements.h"
#include "core/records/sets.h"
#include "core/records/tags.h"
#include "core/records/tiling.h"
#include "protocol/commands.h"

namespace sluice::core {

// What tells a repeat of a put from a conflict with it. It may stand for a series: see batches.h.
struct Put {
  Rank participant = 0;
  Tiling::Slot slot = 0;       // Its layout's, in the step's tiling.
  std::uint64_t contents = 0;  // Half of their digest.
};

// One node's part of one step, in StoredBytes: evicted <= spilled <= bytes. These count room.
// Whether the part is synced is in the FlashRecord.
struct Share {
  std::uint64_t bytes = 0;
  std::uint64_t spilled = 0;
  std::uint64_t evicted = 0;
  [[nodiscard]] std::uint64_t resident() const { return bytes - evicted; }
  // Some of it is both in memory and on flash.
  [[nodiscard]] bool evictable() const { return spilled > evicted; }
};

// What has become of a step for one group, apart from its ranks' releases.
enum class Contact : std::uint8_t {
  kNone,
  kHanded,   // Some rank may have had it.
  kSkipped,  // See core/steps/skips.h.
};

struct GroupProgress {
  RankSet released;
  bool gave_up = false;
  Contact contact = Contact::kNone;
  // Only for a group that the declaration does not name. See core/rules/subscriptions.h.
  bool may_skip = false;
  std::string subscriber{};
  LogIndex since = 0;         // It has had these ranks.
  std::uint32_t retired = 0;  // So many of `released` are there only because they were retired.

  [[nodiscard]] bool begun() const {
    return contact == Contact::kHanded || released.count > retired;
  }
};

struct PinHolder {
  SessionId session{};
  std::uint32_t serial = 0;  // The Pin's.
  NodeId gateway = kNoNode;  // Likewise.
};

// In the ledger's own memory.
struct Growth {
  std::uint64_t added = 0;
  std::uint64_t whole = 0;  // If the step shared nothing with others.
};

using TilingId = std::uint64_t;
inline constexpr TilingId kNoTiling = 0;

// Whether a step has its room. The first that applies:
//
// | Stage            | When                                              | Ended by               |
// |------------------|---------------------------------------------------|------------------------|
// | kShortOfMetadata | It is admitted, but the ledger has refused a put  | budget/metadata_room.h |
// | kAdmitted        | It has a reservation                              |                        |
// | kWaiting         | It is paused                                      | admission/admission.h  |
// | kSuspended       | It has puts, or it gave way and has not expired   | admission/shortfall.h  |
// | kWaiting         | Otherwise                                         | admission/admission.h  |
enum class RoomStage : std::uint8_t { kShortOfMetadata, kAdmitted, kSuspended, kWaiting };

// budget/line.h has its rules.
struct StepRoom {
  std::optional<std::uint64_t> reservation;  // Set while it is admitted.
  bool gave_way = false;             // It lost that in a shortfall, though readers need it next.
  std::uint64_t promised_bytes = 0;  // What it has yet to fill: see windows/promise.h.
  bool paused = false;  // It has puts, and has yielded to a needed step: see budget/reclaim.h.
};

// Its fill timeout, which the leader watches. steps/lifecycle.h has its rules.
struct FillTimeout {
  bool expired = false;
  std::uint64_t progress = 0;  // Counts the events that restart it.
  std::optional<Rank> late;    // A missing rank that is overdue, whatever the others put.
  std::uint32_t returns = 0;   // Counts the missing ranks that have come back.
};

// What each rank has put of the fixed arrays. steps/fixed_arrays.h has its rules.
struct FixedParts {
  std::vector<std::pair<std::uint32_t, FixedSum>> puts;  // By their places, if they have any.
  std::map<Rank, std::uint64_t> unsealed;                // The hash so far, until the rank seals.
};

// What has been put. steps/lifecycle.h records it, and catalogs/contents.h takes it away and back.
struct StepContents {
  std::vector<Put> puts;
  Placements placements;  // None once it is freed.
  Batches batches;
  std::uint64_t written_bytes = 0;
  std::uint64_t stored_bytes = 0;
  SharedValues shared;
  std::uint64_t fixed_sum = 0;  // Of its puts.
  FixedCounts fixed_counts;     // The same, until it opens.
  FixedCounts fixed_given_up;   // Of its seals, likewise.
  // Unknown if an earlier release took its first put, or its catalog has been away.
  std::optional<FixedParts> fixed_parts;
  TilingId tiling = kNoTiling;  // Has the layout of each put, and perhaps others.

  // With each put of a series.
  [[nodiscard]] std::uint64_t CountPuts() const { return batches.NumberAt(puts.size()); }
  [[nodiscard]] PlacementView PlacementOf(std::uint32_t put) const {
    return placements[batches.StoredAt(put).placement];
  }
};

// What the nodes hold of it. steps/moves.h has its rules, and changes `shares` only through the
// State.
struct StepStorage {
  boost::container::flat_map<NodeId, Share> shares;
  LogIndex moved_at = 0;  // When a fragment was last adopted, or turned up again.
  bool lost = false;      // In part at least. Its shares leave out what is gone: see WriteOff.
  boost::container::flat_map<NodeId, Shedding> shedding;  // Of every node that ever has.
};

// The tries of puts that can no longer be committed. rules/upkeep_rules.cpp has its rules.
struct Fences {
  std::set<PutId> puts;
  LogIndex all_before = 0;  // Nor can any that began before this.
};

// The groups that are to release it. steps/groups.h has its rules.
struct StepHolders {
  std::vector<GroupProgress> groups;  // As in the declaration, and then its subscribers.
  bool awaits_subscriber = false;
};

// rules/read_rules.cpp has its rules.
struct Opens {
  std::map<std::pair<Consumer, Token>, PinHolder> pins;
  std::map<Consumer, LogIndex> unpinned_at;
  // Those that were told that it was incomplete, and when each has had it since, or kWhenApplied.
  std::map<Consumer, LogIndex> told_incomplete;
  std::set<Consumer> dropped;            // They have had it, and let go of it without a release.
  std::set<Consumer> dropped_by_script;  // Those of them that did so in a script's command.
  bool awaited = false;  // By a reader that waits for any of many streams, and pins nothing.
};

// What it costs the ledger, in bytes. budget/reckoning.h has its rules.
struct StepMetadata {
  std::uint64_t own = 0;       // Its own record, without its puts.
  std::uint64_t puts = 0;      // Its puts' own records,
  std::uint64_t index = 0;     // and the part of that for the stores' indexes.
  std::uint64_t whole = 0;     // With all that it refers to, shared or not.
  std::uint64_t added = 0;     // What its puts have added to the ledger,
  std::uint64_t promised = 0;  // and what is kept for those that are to come.
  std::uint64_t settled = 0;   // Its own part of the state's.
  // The ledger refused a put that needed this. Others wait too, and so store nothing in vain.
  std::optional<Growth> short_of;
};

struct StagedStep {
  struct Lookups {
    std::shared_ptr<const Declaration> declaration;
    std::shared_ptr<const Tiling> tiling;
    PlaceTable by_slot;  // Of `puts`.
  };

  // See core/steps/lists.h.
  struct Lists {
    Digest layouts;                 // The sum of its puts', but for series while it has no table.
    std::uint64_t table_bytes = 0;  // They do not count as written.
    std::uint64_t room = 0;         // For tables, in the reservation.
  };

  // What an imported step was in the cluster that it was put to.
  struct Origin {
    PutSettings settings;
    Digest declared;  // With those.
    Attempt attempt = 0;
    bool export_may_fit = false;  // As in ImportStep.
  };

  Generation generation{};
  std::string stream;
  Step step = 0;
  Epoch epoch = 0;
  LogIndex declared_at = 0;
  Digest declared;
  std::uint64_t expected_bytes = 0;
  std::uint64_t fingerprint = 0;  // 0 if an earlier release declared it.
  std::optional<Origin> origin;
  bool declared_by_close = false;  // See Declare::by_close.
  LogIndex doubted_at = 0;         // When an import said that it was in doubt.
  std::uint64_t freed_as = 0;      // Its place among the stream's freed steps.

  StepRoom room;
  FillTimeout fill;
  StepContents contents;
  CatalogPlace catalog;
  Lists lists;
  Fences fences;
  RankSet sealed;
  Authors authors;
  Repeats repeats;
  bool suspected = false;  // See core/steps/suspects.h.
  StepStorage storage;
  FlashRecord flash;
  StepHolders holders;
  Opens opens;
  StepMetadata metadata;
  Unsaved<Lookups> lookups;

  [[nodiscard]] const Declaration& declaration() const { return *lookups->declaration; }
  [[nodiscard]] const Tiling& tiles() const { return *lookups->tiling; }
  // Null while its catalog is away. Its puts have the same places when that is back.
  [[nodiscard]] const Placements* FindPlacements() const {
    return catalog.present() ? &contents.placements : nullptr;
  }
  // Of a live step. A batch counts once, as it does in the stores.
  [[nodiscard]] std::size_t put_count() const { return contents.placements.size() + catalog.puts; }
  // Names declaration() in the ledger's pool.
  [[nodiscard]] const Digest& pooled_as() const {
    return catalog.present() ? declared : catalog.bare;
  }
  [[nodiscard]] bool complete() const { return sealed.full(); }
  // See core/budget/backlog_loan.h.
  [[nodiscard]] bool settled() const { return metadata.settled > 0; }
  [[nodiscard]] RoomStage room_stage() const {
    if (room.reservation)
      return metadata.short_of ? RoomStage::kShortOfMetadata : RoomStage::kAdmitted;
    const bool begun = !contents.puts.empty() || (room.gave_way && !fill.expired);
    return begun && !room.paused ? RoomStage::kSuspended : RoomStage::kWaiting;
  }
  [[nodiscard]] bool has_room() const { return room_stage() == RoomStage::kAdmitted; }
  [[nodiscard]] bool suspended() const { return room_stage() == RoomStage::kSuspended; }
  // It is to outlive a reboot of every node. See core/cluster/disk_copies.h.
  [[nodiscard]] bool lasting() const { return flash.sent() && complete(); }
  [[nodiscard]] bool evicted() const;  // From any node's memory.
  [[nodiscard]] BufferState state() const;
  // The eviction rule: a step that is unfinished, or being read, never leaves memory.
  [[nodiscard]] bool MayLeaveMemory() const;
  // To make room for a backlog, once it is on flash.
  [[nodiscard]] bool OfferedForEviction() const { return flash.offered(); }
  // An index into `puts`.
  [[nodiscard]] std::optional<std::uint32_t> PutAt(Tiling::Slot slot) const;
  // For each of `puts` in turn, so that PutAt finds it.
  void IndexNextPut();
  [[nodiscard]] Share ShareOf(NodeId node) const;
  [[nodiscard]] std::string Name() const;
  [[nodiscard]] const std::string& GroupName(std::size_t group) const;
};

// Whether puts to it must wait, unless they are repeats.
[[nodiscard]] inline bool PutsWait(const StagedStep& staged) {
  return !staged.complete() && !staged.has_room();
}

// It has expired with no put.
[[nodiscard]] inline bool IsAbandoned(const StagedStep& staged) {
  return staged.fill.expired && staged.contents.puts.empty();
}

// An index into its `groups`.
[[nodiscard]] std::optional<std::size_t> FindGroup(const StagedStep& staged, std::string_view name);

// Not while it waits for a subscriber.
[[nodiscard]] bool AllReleased(const StagedStep& staged);

[[nodiscard]] Shedding SheddingOf(const StagedStep& staged, NodeId node);
[[nodiscard]] inline bool Sheds(const StagedStep& staged, NodeId node) {
  return SheddingOf(staged, node) != Shedding::kNo;
}

}  // namespace sluice::core
