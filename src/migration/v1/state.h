// A version 1 snapshot. Each struct is encoded as its fields in order.
#pragma once

#include <map>
#include <memory>
#include <set>

#include "base/codec.h"
#include "base/era.h"
#include "geometry/box_index.h"
#include "migration/v1/commands.h"
#include "migration/v2/core/sets.h"

namespace sluice::migration::v1 {

using v2::RankSet;
using v2::StepSet;
using Slot = std::uint32_t;
using TilingId = std::uint64_t;  // 0 is none.

struct Node {
  NodeId domain = kNoNode;
  bool recovering = false;
  bool draining = false;
  bool dead = false;
  bool removed = true;
  std::uint32_t times_declared_dead = 0;
  std::uint64_t stored_bytes = 0;
  std::uint64_t resident_bytes = 0;
  NodeInfo info;
  RepairLoad repair;
  LogIndex repair_reported_at = 0;

  [[nodiscard]] std::uint64_t memory_used() const {
    return resident_bytes + repair.unspilled_bytes;
  }
  [[nodiscard]] bool TakesPuts() const { return !removed && !dead && !draining; }
};

struct Put {
  Rank participant = 0;
  Slot slot = 0;
  Digest contents;
};
struct PlacedPut {
  PutId put{};
  Striping striping;
  std::uint64_t first_node = 0;
};
struct Share {
  std::uint64_t bytes = 0;
  std::uint64_t spilled = 0;
  std::uint64_t evicted = 0;
  [[nodiscard]] std::uint64_t resident() const { return bytes - evicted; }
};
struct GroupProgress {
  RankSet released;
  bool gave_up = false;
};
struct PinHolder {
  SessionId session{};
  std::uint32_t attempt = 0;
};
struct Growth {
  std::uint64_t added = 0;
  std::uint64_t whole = 0;
};

struct Buffer {
  struct Lookups {
    std::shared_ptr<const Declaration> declaration;
    std::map<Slot, std::uint32_t> by_slot;  // Indices into `puts`,
    std::map<PutId, std::uint32_t> by_id;   // and into `placed`.
  };

  Generation generation{};
  std::string stream;
  Step step = 0;
  Epoch epoch = 0;
  LogIndex declared_at = 0;
  Digest declared;
  std::uint64_t expected_bytes = 0;
  std::optional<std::uint64_t> reservation;
  std::uint64_t promised_bytes = 0;
  bool expired = false;
  std::uint64_t progress = 0;
  std::uint64_t spill_order = 0;
  std::vector<Put> puts;
  std::vector<PlacedPut> placed;
  std::vector<NodeId> fragment_nodes;
  std::uint64_t written_bytes = 0;
  std::uint64_t stored_bytes = 0;
  TilingId tiling = 0;
  std::map<NodeId, Share> shares;
  std::set<PutId> fenced;
  LogIndex all_fenced_at = 0;
  RankSet sealed;
  std::vector<GroupProgress> groups;
  std::map<std::pair<Consumer, Token>, PinHolder> pins;
  std::map<Consumer, LogIndex> unpinned_at;
  std::uint64_t metadata_bytes = 0;
  std::uint64_t puts_metadata = 0;
  std::uint64_t whole_metadata = 0;
  std::optional<Growth> short_of;
  Unsaved<Lookups> lookups;

  [[nodiscard]] const Declaration& declaration() const { return *lookups->declaration; }
  [[nodiscard]] bool complete() const { return sealed.full(); }
  [[nodiscard]] Share ShareOf(NodeId node) const {
    return shares.contains(node) ? shares.at(node) : Share{};
  }
};

struct WriterLease {
  Token token{};
  SessionId session{};
  WriterState state = WriterState::kAttached;
  std::string host;
  LogIndex opened_at = 0;
};
struct Predecessor {
  WriterLease lease;
  bool lost = false;
};
struct Loss {
  Step first = 0;
  Epoch last_epoch = 0;
  std::optional<Step> resumed_at{};
  std::set<std::string> read_past{};
  [[nodiscard]] bool Covers(Step step) const { return !resumed_at || step < *resumed_at; }
};

struct Stream {
  std::map<Step, Generation> live;
  std::set<Step> unfinished;
  std::map<Step, Generation> remembered;
  StepSet freed;
  std::set<Step> given_up;
  std::set<Step> aborted;
  std::uint64_t freed_steps = 0;
  std::map<std::pair<Step, std::string>, RankSet> giving_up;
  std::map<Rank, WriterLease> writers;
  std::map<std::pair<Rank, LogIndex>, Predecessor> predecessors;
  LogIndex opens_from = 0;
  std::vector<std::uint64_t> last_seals;
  std::set<Rank> lost;
  std::set<Rank> missed;
  bool closing = false;
  bool closed = false;
  std::set<Token> reopeners;
  LogIndex reopened_at = 0;
  std::uint32_t attached_writers = 0;
  std::uint32_t closed_writers = 0;
  std::set<std::string> groups;
  std::set<Retiree> retired;
  Epoch era = 0;
  std::vector<Rewind> rewinds;
  std::optional<Loss> loss;
  LogIndex declared_at = 0;
  std::uint32_t participants = 0;
  std::uint64_t expected_bytes = 0;
  Timeout fill_timeout = 30s;
  std::uint64_t metadata_bytes = 0;
  std::uint64_t writers_metadata = 0;
  LogIndex finished_at = 0;

  [[nodiscard]] Epoch epoch() const { return era + rewinds.size(); }
};

template <class T>
struct Interned {
  std::shared_ptr<const T> value;
  std::uint64_t references = 0;
  std::uint64_t metadata_bytes = 0;
  TilingId tiling = 0;
};

struct Tiling {
  struct Lookups {
    std::size_t axes = 0;
    std::optional<geometry::BoxIndex> boxes;
    std::vector<Slot> slot_of_box;
    std::map<Digest, Slot> slots;
  };

  Digest declared;
  std::vector<Digest> layouts;
  std::uint64_t references = 0;
  std::uint64_t metadata_bytes = 0;
  Unsaved<Lookups> lookups;
};

struct StripePolicy {
  std::uint32_t data = 0;
  std::uint32_t parity = 0;
  std::uint32_t min_fragment_bytes = 0;
  std::uint32_t max_fragment_bytes = 0;
};

struct State {
  struct Changes {
    bool nodes = false;
    bool room = false;
  };

  LogIndex index = 0;
  StripePolicy policy;
  bool domains_are_hosts = false;
  std::uint64_t map_version = 0;
  std::vector<Node> nodes;
  std::uint64_t least_ledger_bytes = 0;
  std::map<std::string, Stream> streams;
  std::map<Generation, Buffer> buffers;
  std::map<Generation, Buffer> remembered;
  std::map<Digest, Interned<Declaration>> declarations;
  std::map<Digest, Interned<Layout>> layouts;
  std::map<TilingId, Tiling> tilings;
  TilingId last_tiling = 0;
  Generation last_generation{};
  Generation overdrawn_by{};
  std::uint64_t last_spill_order = 0;
  std::uint64_t metadata_bytes = 0;
  std::uint64_t stream_metadata_bytes = 0;
  std::set<Generation> waiting;
  std::set<Generation> short_of_metadata;
  std::uint64_t promised_bytes = 0;
  std::set<std::pair<LogIndex, std::string>> finished_streams;
  Unsaved<Changes> changes;

  [[nodiscard]] std::uint64_t era() const { return EraStart(map_version); }
  [[nodiscard]] std::uint64_t budget() const { return least_ledger_bytes / 4 * 3; }
  [[nodiscard]] std::uint64_t step_limit() const { return budget() - budget() / 4; }
};

}  // namespace sluice::migration::v1
