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
#include "core/sets.h"
#include "core/steps/authors.h"
#include "core/steps/catalog_place.h"
#include "core/steps/flash_record.h"
#include "core/steps/placements.h"
#include "core/steps/tiling.h"
#include "core/tags.h"
#include "protocol/commands.h"

namespace sluice::core {

// What tells a repeat of a put from a conflict with it.
struct Put {
  Rank participant = 0;
  Tiling::Slot slot = 0;       // Its layout's, in the buffer's tiling.
  std::uint64_t contents = 0;  // Half of their digest.
};

// One node's part of one buffer, in StoredBytes: evicted <= spilled <= bytes. These count room.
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
  kSkipped,  // See core/streams/skips.h.
};

struct GroupProgress {
  RankSet released;
  bool gave_up = false;
  Contact contact = Contact::kNone;
  // Only for a group that the declaration does not name. See core/streams/subscriptions.h.
  bool may_skip = false;
  std::string subscriber{};
  LogIndex since = 0;  // It has had these ranks.

  [[nodiscard]] bool begun() const { return contact == Contact::kHanded || released.count > 0; }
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

struct Buffer {
  struct Lookups {
    std::shared_ptr<const Declaration> declaration;
    std::shared_ptr<const Tiling> tiling;
    PlaceTable by_slot;  // Of `puts`.
  };

  // See core/steps/lists.h.
  struct Lists {
    Digest layouts;                 // The sum of those of all its puts.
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

  std::optional<std::uint64_t> reservation;  // Set while it is admitted.
  bool gave_way = false;             // It lost that in a shortfall, though readers need it next.
  std::uint64_t promised_bytes = 0;  // What it has yet to fill: see admission/promise.h.
  bool expired = false;
  std::uint64_t progress = 0;  // Counts the events that restart the fill timeout.

  CatalogPlace catalog;
  std::vector<Put> puts;
  Placements placements;  // None once it is freed.
  std::uint64_t written_bytes = 0;
  std::uint64_t stored_bytes = 0;
  Lists lists;
  SharedValues shared;
  TilingId tiling = kNoTiling;  // Has the layout of each put, and perhaps others.
  boost::container::flat_map<NodeId, Share> shares;
  std::set<PutId> fenced;
  LogIndex all_fenced_at = 0;  // So is every attempt that began before this.
  LogIndex moved_at = 0;       // When a fragment was last adopted, or turned up again.
  bool lost = false;           // In part at least. Its shares leave out what is gone: see WriteOff.
  FlashRecord flash;
  boost::container::flat_map<NodeId, Shedding> shedding;  // Of every node that ever has.

  RankSet sealed;
  Authors authors;
  std::vector<GroupProgress> groups;  // As in the declaration, and then its subscribers.
  bool awaits_subscriber = false;
  std::map<std::pair<Consumer, Token>, PinHolder> pins;
  std::map<Consumer, LogIndex> unpinned_at;
  // Those that were told that it was incomplete, and when each has had it since, or kWhenApplied.
  std::map<Consumer, LogIndex> told_incomplete;
  std::uint64_t freed_as = 0;  // Its place among the stream's freed steps.

  std::uint64_t metadata_bytes = 0;     // Its own record's, without its puts.
  std::uint64_t puts_metadata = 0;      // Its puts' own records.
  std::uint64_t index_bytes = 0;        // Its part of the state's, which is part of that.
  std::uint64_t whole_metadata = 0;     // With all that it refers to, shared or not.
  std::uint64_t added_metadata = 0;     // What its puts have added to the ledger,
  std::uint64_t promised_metadata = 0;  // and what is kept for those that are to come.
  std::uint64_t settled_metadata = 0;   // Its own part of the state's.
  // The ledger refused a put that needed this. Others wait too, and so store nothing in vain.
  std::optional<Growth> short_of;

  Unsaved<Lookups> lookups;

  [[nodiscard]] const Declaration& declaration() const { return *lookups->declaration; }
  [[nodiscard]] const Tiling& tiles() const { return *lookups->tiling; }
  // Null while its catalog is away. Its puts have the same places when that is back.
  [[nodiscard]] const Placements* FindPlacements() const {
    return catalog.present() ? &placements : nullptr;
  }
  [[nodiscard]] std::size_t put_count() const { return puts.size() + catalog.puts; }
  // Names declaration() in the ledger's pool.
  [[nodiscard]] const Digest& pooled_as() const {
    return catalog.present() ? declared : catalog.bare;
  }
  [[nodiscard]] bool complete() const { return sealed.full(); }
  // See core/budget/backlog_loan.h.
  [[nodiscard]] bool settled() const { return settled_metadata > 0; }
  [[nodiscard]] bool has_room() const { return reservation && !short_of; }
  // It is to outlive a reboot of every node. See core/membership/disk_copies.h.
  [[nodiscard]] bool lasting() const { return flash.sent() && complete(); }
  [[nodiscard]] bool evicted() const;  // From any node's memory.
  [[nodiscard]] BufferState state() const;
  // The eviction rule: a buffer that is unfinished, or being read, never leaves memory.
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

// An index into its `groups`.
[[nodiscard]] std::optional<std::size_t> FindGroup(const Buffer& buffer, std::string_view name);

}  // namespace sluice::core
