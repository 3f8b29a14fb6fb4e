// The ledger's contents. Encoded, this is the snapshot format.
#pragma once

#include <map>
#include <memory>
#include <set>
#include <string>
#include <utility>
#include <vector>

#include <boost/container/flat_map.hpp>
#include <boost/unordered/unordered_flat_map.hpp>
#include <boost/unordered/unordered_map.hpp>

#include "base/codec.h"
#include "base/era.h"
#include "core/commands.h"
#include "core/placements.h"
#include "core/sets.h"

namespace sluice::core {

// What tells a repeat of a put from a conflict with it.
struct Put {
  Rank participant = 0;
  Tiling::Slot slot = 0;  // Its layout's, in the buffer's tiling.
  Digest contents;
};

// One node's part of one buffer, in StoredBytes: evicted <= spilled <= bytes.
struct Share {
  std::uint64_t bytes = 0;
  std::uint64_t spilled = 0;
  std::uint64_t evicted = 0;
  [[nodiscard]] std::uint64_t resident() const { return bytes - evicted; }
  // Some of it is both in memory and on flash.
  [[nodiscard]] bool evictable() const { return spilled > evicted; }
};

struct GroupProgress {
  RankSet released;
  bool gave_up = false;
};

struct PinHolder {
  SessionId session{};
  std::uint32_t attempt = 0;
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
    boost::unordered_flat_map<Tiling::Slot, std::uint32_t> by_slot;  // indices into `puts`
  };

  Generation generation{};
  std::string stream;
  Step step = 0;
  Epoch epoch = 0;
  LogIndex declared_at = 0;
  Digest declared;
  std::uint64_t expected_bytes = 0;

  std::optional<std::uint64_t> reservation;  // Set once admitted.
  std::uint64_t promised_bytes = 0;          // The part of it that is still to be filled.
  bool expired = false;
  std::uint64_t progress = 0;     // Counts the events that restart the fill timeout.
  std::uint64_t spill_order = 0;  // Nodes copy buffers to flash in this order. 0: not at all.

  std::vector<Put> puts;
  Placements placements;  // None once it is freed.
  std::uint64_t written_bytes = 0;
  std::uint64_t stored_bytes = 0;
  TilingId tiling = kNoTiling;  // Has the layout of each put, and perhaps others.
  boost::container::flat_map<NodeId, Share> shares;
  std::set<PutId> fenced;
  LogIndex all_fenced_at = 0;  // So is every attempt that began before this.

  RankSet sealed;
  std::vector<GroupProgress> groups;  // As in the declaration.
  std::map<std::pair<Consumer, Token>, PinHolder> pins;
  std::map<Consumer, LogIndex> unpinned_at;

  std::uint64_t metadata_bytes = 0;  // Its own record's, without its puts.
  std::uint64_t puts_metadata = 0;   // Its puts' own records.
  std::uint64_t whole_metadata = 0;  // With all that it refers to, shared or not.
  // The ledger refused a put that needed this. Others wait too, and so store nothing in vain.
  std::optional<Growth> short_of;

  Unsaved<Lookups> lookups;

  [[nodiscard]] const Declaration& declaration() const { return *lookups->declaration; }
  [[nodiscard]] const Tiling& tiles() const { return *lookups->tiling; }
  [[nodiscard]] bool complete() const { return sealed.full(); }
  [[nodiscard]] bool has_room() const { return reservation && !short_of; }
  [[nodiscard]] bool evicted() const;  // From any node's memory.
  [[nodiscard]] BufferState state() const;
  // The eviction rule: a buffer that is being filled or read never leaves memory.
  [[nodiscard]] bool MayLeaveMemory() const;
  // An index into `puts`.
  [[nodiscard]] std::optional<std::uint32_t> PutAt(Tiling::Slot slot) const;
  [[nodiscard]] Share ShareOf(NodeId node) const;
  [[nodiscard]] std::string Name() const;
};

struct WriterLease {
  Token token{};
  SessionId session{};
  WriterState state = WriterState::kAttached;
  std::string host;
  LogIndex opened_at = 0;
};

// A lease whose rank a later open took. It comes back if that open is withdrawn.
struct Predecessor {
  WriterLease lease;
  bool lost = false;
};

constexpr std::size_t kMaxGroupsNoted = 256;

// What a stream lost when the ledger was salvaged: every step that had not been freed.
struct Loss {
  Step first = 0;                     // The first in doubt.
  Epoch last_epoch = 0;               // That is known from before.
  std::optional<Step> resumed_at{};   // The lowest step that it has been rewound to since.
  std::set<std::string> read_past{};  // Groups that have finished a new step, and need no telling.

  [[nodiscard]] bool Covers(Step step) const { return !resumed_at || step < *resumed_at; }
};

// A hash that tells a participant's sealing puts apart.
using SealMark = std::uint64_t;

struct Stream {
  std::map<Step, Generation> live;
  std::set<Step> unfinished;              // The live steps that are not complete.
  std::map<Step, Generation> remembered;  // The last few that were freed.
  StepSet freed;                          // For whatever reason.
  std::set<Step> given_up;                // The newest of those freed before they were complete,
  std::set<Step> aborted;                 // and of those aborted.
  std::uint64_t freed_steps = 0;
  // By step and group: who has released a step that the group gave up. The rest must be told.
  std::map<std::pair<Step, std::string>, RankSet> giving_up;

  std::map<Rank, WriterLease> writers;
  std::map<std::pair<Rank, LogIndex>, Predecessor> predecessors;  // By rank and `opened_at`.
  LogIndex opens_from = 0;  // An open that began earlier may have been withdrawn.
  // By participant, and sized when a step is declared. One whose acknowledgement was lost may ask
  // again when its step is forgotten.
  std::vector<SealMark> last_seals;
  std::set<Rank> lost;  // Attached writers whose lease has lapsed.
  // Those of them that readers wait for: all but the ranks that the newest declaration left out.
  // One that opened after that declaration may be in the next.
  std::set<Rank> missed;
  bool closing = false;       // A writer has closed since the newest declaration.
  bool closed = false;        // By CloseStream, or by all its writers.
  std::set<Token> reopeners;  // The opens since it was closed, if nothing else has reopened it.
  LogIndex reopened_at = 0;
  std::uint32_t attached_writers = 0;
  std::uint32_t closed_writers = 0;
  std::set<std::string> groups;  // That any step has named, until there are kMaxGroupsNoted.
  std::set<Retiree> retired;
  Epoch era = 0;
  std::vector<Rewind> rewinds;  // In this era.
  std::optional<Loss> loss;

  // Of the newest declaration.
  LogIndex declared_at = 0;
  std::uint32_t participants = 0;
  std::uint64_t expected_bytes = 0;
  Timeout fill_timeout = Declaration{}.fill_timeout;

  std::uint64_t metadata_bytes = 0;    // Without its buffers'.
  std::uint64_t writers_metadata = 0;  // Its writers' part of that.
  LogIndex finished_at = 0;            // 0 while it is in use.

  [[nodiscard]] Epoch epoch() const { return era + rewinds.size(); }
  [[nodiscard]] bool LastSealed(Rank participant, SealMark mark) const {
    return participant < last_seals.size() && last_seals[participant] == mark;
  }
  // Nothing has happened to it that a user could see.
  [[nodiscard]] bool Unused() const;
  // For a new step.
  void NoteDeclaration(const Buffer& buffer);
  void ForgetWriters();
  void Reopen(LogIndex now) {
    if (std::exchange(closed, false)) reopened_at = now;
  }
};

// What a commit reads comes first, and so shares a cache line.
struct Node {
  NodeId domain = kNoNode;
  bool recovering = false;
  bool draining = false;
  bool dead = false;
  bool removed = true;
  std::uint32_t times_declared_dead = 0;
  std::uint64_t stored_bytes = 0;  // Sums over the buffers' shares.
  std::uint64_t resident_bytes = 0;
  NodeInfo info;
  RepairLoad repair;  // As its present process last reported.
  LogIndex repair_reported_at = 0;

  [[nodiscard]] std::uint64_t memory_used() const {
    return resident_bytes + repair.unspilled_bytes;
  }
  [[nodiscard]] NodeState state() const {
    if (removed) return NodeState::kRemoved;
    if (dead) return NodeState::kDead;
    if (draining) return NodeState::kDraining;
    return recovering ? NodeState::kRecovering : NodeState::kUp;
  }
};

// A declaration or a layout, kept once for all the buffers or tilings that use it.
template <class T>
struct Interned {
  std::shared_ptr<const T> value;
  std::uint64_t references = 0;
  std::uint64_t metadata_bytes = 0;
  TilingId tiling = kNoTiling;  // A declaration's newest, for its next buffer.
};
// Its order differs between replicas, so no rule may walk it.
template <class T>
using Pool = boost::unordered_map<Digest, Interned<T>>;

struct SharedTiling {
  Digest declared;
  std::vector<Digest> layouts;  // By slot. It holds a reference to each.
  std::uint64_t references = 0;
  std::uint64_t metadata_bytes = 0;
  Unsaved<std::shared_ptr<Tiling>> index;
};

// What an entry changed that someone may be waiting for. A put that is not the last is no change.
struct Changes {
  std::set<std::string> streams;
  std::set<Generation> buffers;  // Freed ones too.
  std::set<Generation> evicted;  // By admission, so none has been opened or freed since.
  bool nodes = false;
  bool room = false;  // Admission is worth another look.
};

struct State {
  LogIndex index = 0;
  StripePolicy policy;
  bool domains_are_hosts = false;
  std::uint64_t map_version = 0;
  std::vector<Node> nodes;               // By NodeId.
  std::uint64_t least_ledger_bytes = 0;  // Of those that are not removed.

  std::map<std::string, Stream, std::less<>> streams;
  std::map<Generation, Buffer> buffers;
  std::map<Generation, Buffer> remembered;  // Freed, but kept to judge late retries by.
  Pool<Declaration> declarations;
  Pool<Layout> layouts;
  std::map<TilingId, SharedTiling> tilings;
  TilingId last_tiling = kNoTiling;
  Generation last_generation{};
  Generation overdrawn_by{};  // The last buffer that was let past the metadata budget.
  std::uint64_t last_spill_order = 0;
  std::uint64_t metadata_bytes = 0;         // A bound on the memory that all this takes.
  std::uint64_t stream_metadata_bytes = 0;  // The streams' own part of that.

  // Kept in step with the above, so that an entry costs no pass over all buffers or streams.
  std::set<Generation> waiting;
  std::set<Generation> short_of_metadata;
  std::uint64_t promised_bytes = 0;
  std::set<std::pair<LogIndex, std::string>> finished_streams;

  Unsaved<Changes> changes;

  [[nodiscard]] std::uint64_t era() const { return EraOf(map_version); }
  [[nodiscard]] const Stream* FindStream(std::string_view name) const;
  [[nodiscard]] const Buffer* FindBuffer(Generation generation) const;
  [[nodiscard]] const Buffer* FindLive(const Stream& stream, Step step) const;
  [[nodiscard]] Buffer* FindLive(const Stream& stream, Step step);
  [[nodiscard]] const Buffer* FindRemembered(const Stream& stream, Step step) const;
  // Null unless the receipt is from the node's present incarnation.
  [[nodiscard]] const Node* FindNode(const Receipt& receipt) const;
  [[nodiscard]] Node* FindNode(const Receipt& receipt);

  void Touch(const Buffer& buffer);
  // After any change to the buffer's reservation, completeness, pins or lists.
  void Reckon(Buffer& buffer);
  // Enough after a change to its stored bytes alone.
  void ReckonPromise(Buffer& buffer);
  // These keep the node's sums in step.
  void GrowShare(Buffer& buffer, NodeId node, std::uint64_t bytes);
  void SetShare(Buffer& buffer, NodeId node, const Share& share);
  void DropShares(Buffer& buffer);
};

}  // namespace sluice::core
