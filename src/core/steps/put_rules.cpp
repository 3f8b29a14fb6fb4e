// Declaring a step, and committing puts to it.
#include <algorithm>

#include "base/text.h"
#include "core/admission/room.h"
#include "core/budget/metadata.h"
#include "core/budget/metadata_room.h"
#include "core/membership/membership.h"
#include "core/rules.h"
#include "core/steps/buffers.h"
#include "core/steps/lists.h"
#include "core/steps/pools.h"
#include "core/steps/shared_values.h"
#include "core/steps/verdicts.h"
#include "protocol/declaration.h"
#include "protocol/listing.h"

namespace sluice::core {
namespace {

// The value behind a digest; null if the ledger lacks it and it did not come along.
template <class T>
std::shared_ptr<const T> Resolve(const Pool<T>& pool, Named<T>& named) {
  if (const auto found = pool.find(named.digest); found != pool.end()) return found->second.value;
  return named.body ? std::make_shared<const T>(std::move(*named.body)) : nullptr;
}

Status AskForBody(StreamContext& context) {
  context.needs_body = true;
  return {};
}

void Wake(State& state, Buffer& buffer) {
  ++buffer.progress;
  if (std::exchange(buffer.expired, false)) state.Touch(buffer);
}

Status CheckEverFits(StreamContext& context, Step step, const Declaration& declaration) {
  const State& state = context.state;
  const std::uint64_t declared = ExpectedBytes(declaration);
  const std::uint64_t bytes = declared + std::min(context.stream.table_bytes, declared);
  const std::int64_t need = ReservationFor(state, bytes, declaration.participants);
  const std::int64_t total = TotalRoom(state);
  // With nodes down, stripes are narrower and the need is overstated.
  const bool degraded = std::ranges::any_of(
      state.nodes, [](const Node& node) { return node.state() == NodeState::kDead; });
  if (need > total && (!degraded || bytes > static_cast<std::uint64_t>(total))) {
    return Fail(Code::kTooLarge,
                "{} can never fit: its {} need {} ({} bytes) with parity, and the cluster has {} "
                "({} bytes) for steps; use more nodes or more memory",
                NameOf(context.name, step), FormatSize(bytes), FormatSize(need), need,
                FormatSize(total), total);
  }
  const std::uint64_t budget = StepMetadataLimit(state);
  if (LeastMetadata(declaration) > budget) {
    return Fail(Code::kTooLarge,
                "{} can never fit: tracking its {} participants and {} arrays takes {} on every "
                "node, and they have {} for that; raise their --memory or --ledger-memory",
                NameOf(context.name, step), declaration.participants, declaration.arrays.size(),
                FormatSize(LeastMetadata(declaration)), FormatSize(budget));
  }
  return {};
}

Status DeclareNew(StreamContext& context, Step step, Named<Declaration>& named) {
  const std::shared_ptr<const Declaration> declaration = Resolve(context.state.declarations, named);
  if (!declaration) return AskForBody(context);
  if (step > kMaxStep) return Fail(Code::kTooLarge, "steps end at {}", kMaxStep);
  if (!context.state.declarations.contains(named.digest)) {
    if (Status valid = CheckDeclaration(*declaration); !valid) return valid;
  }
  if (Status fits = CheckEverFits(context, step, *declaration); !fits) return fits;
  // Before the search for room, so that a step that is only kept for observers never holds it up.
  FreeIfOnlyKept(context.state, context.stream, step);
  const std::uint64_t own = EmptyBufferMetadata(*declaration) + EmptyTilingMetadata();
  const std::uint64_t marks = SealMarksMetadata(context.stream, *declaration);
  Status room;
  do {
    const auto held = context.state.declarations.find(named.digest);
    const bool is_new = held == context.state.declarations.end();
    const std::uint64_t whole =
        own + (is_new ? MetadataOf(*declaration) : held->second.metadata_bytes);
    room = CheckMetadataRoom(context.state, context.name, context.stream, step,
                             {marks + (is_new ? whole : own), whole});
  } while (!room && ShedMetadata(context.state, context.stream, step));
  if (room) CreateBuffer(context.state, context.name, step, named.digest, declaration);
  return room;
}

Status Conflict(const Buffer& buffer, Rank participant, std::string_view what) {
  return Fail(Code::kConflict,
              "{}: rank {} {}; to put other data, rewind the stream to this step first",
              buffer.Name(), participant, what);
}

// The ledger takes no client's word that a put is protected.
Status CheckPlacement(const State& state, const Buffer& buffer, const Commit& commit,
                      const Placement& placement, std::uint64_t bytes) {
  const Striping& striping = placement.striping;
  if (!striping.Valid() || striping.bytes != bytes || striping.parity != state.policy.parity ||
      placement.nodes.size() != striping.fragments() || buffer.placements.Has(placement.put)) {
    return Fail(Code::kInvalidArgument, "{}: the put is striped wrongly", buffer.Name());
  }
  if (commit.generation != buffer.generation || buffer.fenced.contains(placement.put) ||
      commit.as_of < buffer.all_fenced_at) {
    return Fail(Code::kUnavailable, "{}: the put took too long to be committed", buffer.Name());
  }
  std::optional<NodeId> unsound;
  ForEachFragment(placement, [&](NodeId id, std::uint64_t length, std::span<const NodeId> earlier) {
    if (unsound || (id == kNoNode && length == 0)) return;
    const auto receipt = std::ranges::find(commit.receipts, id, &Receipt::node);
    const Node* node = receipt != commit.receipts.end() ? state.FindNode(*receipt) : nullptr;
    if (node == nullptr || length == 0 || !MayHold(state, *node, earlier)) unsound = id;
  });
  if (!unsound) return {};
  return Fail(Code::kUnavailable, "{}: node {} restarted or left during the put", buffer.Name(),
              *unsound);
}

Status CheckDisjoint(const Buffer& buffer, Rank participant,
                     const std::shared_ptr<const Layout>& layout) {
  if (layout->size() < 2) return {};
  Tiling own(buffer.declaration());
  own.Add({}, layout);
  for (const Patch& patch : *layout) {
    const Patch* clash = nullptr;
    own.ForEachOverlap(patch, [&](Tiling::Slot, const Patch& other) {
      if (&other != &patch) clash = &other;
    });
    if (clash == nullptr) continue;
    return Fail(Code::kOverlap, "{}: two pieces of rank {} overlap in {}", buffer.Name(),
                participant, DescribeOverlap(patch, *clash, buffer.declaration()));
  }
  return {};
}

struct Clash {
  std::uint32_t put = 0;
  const Patch* patch = nullptr;
};

// How a put's layout stands to the buffer's tiling.
enum class Fit : std::uint8_t { kThere, kNew, kDisplacesOthers };

// A put's layout: as a tile if the buffer's tiling has it, and otherwise in full.
struct Boxes {
  std::optional<Tiling::Tile> tile;
  std::shared_ptr<const Layout> layout{};
};

// An error if it overlaps a put of this buffer.
Result<Fit> FitOf(const Buffer& buffer, Rank participant, const Boxes& boxes) {
  if (boxes.tile) return Fit::kThere;
  const std::shared_ptr<const Layout>& layout = boxes.layout;
  if (Status disjoint = CheckDisjoint(buffer, participant, layout); !disjoint)
    return Fail(disjoint.error());
  Fit fit = Fit::kNew;
  for (const Patch& patch : *layout) {
    // The earliest, so that the message does not depend on the order of the search.
    std::optional<Clash> clash;
    buffer.tiles().ForEachOverlap(patch, [&](Tiling::Slot slot, const Patch& theirs) {
      fit = Fit::kDisplacesOthers;
      const std::optional<std::uint32_t> put = buffer.PutAt(slot);
      if (!put) return;
      if (!clash ||
          std::tuple(*put, theirs.offset) < std::tuple(clash->put, clash->patch->offset)) {
        clash = {*put, &theirs};
      }
    });
    if (!clash) continue;
    const std::string where = DescribeOverlap(patch, *clash->patch, buffer.declaration());
    const Rank owner = buffer.puts[clash->put].participant;
    if (owner == participant)
      return Fail(Conflict(buffer, participant, "has already put " + where).error());
    return Fail(Code::kOverlap, "{}: rank {} overlaps rank {} in {}", buffer.Name(), participant,
                owner, where);
  }
  return fit;
}

Growth GrowthBy(const State& state, const Buffer& buffer, const Commit& commit, const Boxes& boxes,
                Fit fit) {
  const std::uint64_t own = MetadataOf(*commit.placement);
  if (boxes.tile) return {own, own + boxes.tile->metadata_bytes};
  const auto held = state.layouts.find(commit.layout->digest);
  const bool is_new = held == state.layouts.end();
  const std::uint64_t body = is_new ? MetadataOf(*boxes.layout) : held->second.metadata_bytes;
  const std::uint64_t tiled = TiledMetadata(*boxes.layout, buffer.tiles());
  Growth cost{own + (is_new ? body : 0) + tiled, own + body + tiled};
  if (fit == Fit::kDisplacesOthers) cost.added += RetileMetadata(buffer);
  return cost;
}

// Finds the put room in the ledger, and a place in the buffer's tiling.
Result<Tiling::Slot> MakeRoom(StreamContext& context, Buffer& buffer, const Commit& commit,
                              Boxes boxes) {
  State& state = context.state;
  const Digest& digest = commit.layout->digest;
  for (;;) {
    const Result<Fit> fit = FitOf(buffer, commit.participant, boxes);
    if (!fit) return Fail(fit.error());
    const Growth cost = GrowthBy(state, buffer, commit, boxes, *fit);
    const std::uint64_t limit = StepMetadataLimit(state);
    if (context.stream.metadata_bytes + buffer.whole_metadata + cost.whole > limit) {
      return Fail(Code::kTooLarge,
                  "{} is cut into more pieces than nodes can track in {}; put fewer and larger "
                  "boxes, or raise their --memory or --ledger-memory",
                  buffer.Name(), FormatSize(limit));
    }
    Status room = CheckMetadataRoom(state, context.name, context.stream, buffer.step, cost);
    // Shedding may prune the layout from the tiling.
    if (!room && boxes.tile) boxes.layout = buffer.tiles().LayoutAt(boxes.tile->slot);
    if (!room && ShedMetadata(state, context.stream, buffer.step)) {
      boxes.tile = buffer.tiles().Find(digest);
      continue;
    }
    if (!room && !TryOverdraw(state, buffer, cost)) {
      buffer.short_of = cost;
      state.Reckon(buffer);
      return Fail(std::move(room.error()));
    }
    buffer.whole_metadata += cost.whole;
    if (boxes.tile) return boxes.tile->slot;
    if (*fit == Fit::kDisplacesOthers) Retile(state, buffer);
    return AddToTiling(state, buffer, digest, std::move(boxes.layout));
  }
}

// Whether a layout that is new to the buffer's tiling is the one named, and suits its arrays.
bool Suits(const State& state, const Buffer& buffer, const Digest& digest, const Layout& layout) {
  return !layout.empty() &&
         (state.layouts.contains(digest) || DigestOf(Encode(layout)) == digest) &&
         Matches(layout, buffer.declaration());
}

bool Completes(const Buffer& buffer, const Commit& commit) {
  return commit.seal && buffer.sealed.absent() == 1 && !buffer.sealed.Has(commit.participant);
}

Status AddPut(StreamContext& context, Buffer& buffer, Commit& commit, Boxes boxes) {
  State& state = context.state;
  if (!boxes.tile) {
    boxes.layout = Resolve(state.layouts, *commit.layout);
    if (!boxes.layout) return AskForBody(context);
  }
  if (!commit.placement ||
      (!boxes.tile && !Suits(state, buffer, commit.layout->digest, *boxes.layout))) {
    return Fail(Code::kInvalidArgument, "{}: the put does not match its arrays", buffer.Name());
  }
  const std::uint64_t bytes = boxes.tile ? boxes.tile->bytes : BytesOf(*boxes.layout);
  const std::uint64_t table = boxes.tile ? boxes.tile->table_bytes : TableBytesOf(*boxes.layout);
  const bool too_much = bytes - table > buffer.expected_bytes - buffer.written_bytes;
  if (too_much || Completes(buffer, commit)) {
    context.to_check = UncheckedCut(context.stream, buffer, commit, table);
    if (context.to_check) return {};
  }
  if (too_much) {
    // An overlap is the likelier cause, and says more.
    const Result<Fit> fit = FitOf(buffer, commit.participant, boxes);
    if (!fit) return Fail(fit.error());
    return Fail(Code::kInvalidArgument, "{}: rank {} takes it past the {} bytes declared",
                buffer.Name(), commit.participant, buffer.expected_bytes);
  }
  if (Status sound = CheckPlacement(state, buffer, commit, *commit.placement, bytes); !sound) {
    return sound;
  }
  return MakeRoom(context, buffer, commit, std::move(boxes)).map([&](Tiling::Slot slot) {
    RecordPut(state, buffer, {commit.participant, slot, commit.contents}, *commit.placement);
    NoteLists(state, buffer, commit.layout->digest, table);
  });
}

// Whether the buffer already holds this very put. An error if it holds another in its place.
Result<bool> IsRepeat(const Buffer& buffer, const Commit& commit,
                      const std::optional<Tiling::Tile>& tile) {
  if (!commit.layout) return true;
  const std::optional<std::uint32_t> found = tile ? buffer.PutAt(tile->slot) : std::nullopt;
  if (!found) {
    if (!buffer.sealed.Has(commit.participant)) return false;
    return Fail(Conflict(buffer, commit.participant, "has sealed, with other boxes").error());
  }
  const Put& earlier = buffer.puts[*found];
  if (earlier.participant == commit.participant && earlier.contents == commit.contents) return true;
  const Patch& patch = buffer.tiles().LayoutAt(earlier.slot)->front();
  const std::string where = DescribeOverlap(patch, patch, buffer.declaration());
  if (earlier.participant == commit.participant) {
    return Fail(Conflict(buffer, commit.participant, "put other bytes in " + where).error());
  }
  return Fail(Code::kOverlap, "{}: rank {} overlaps rank {} in {}", buffer.Name(),
              commit.participant, earlier.participant, where);
}

SealMark MarkOf(const Commit& commit, std::uint64_t declared) {
  const Digest layout = commit.layout ? commit.layout->digest : Digest{};
  if (!commit.shared.empty()) declared ^= DigestOf(Encode(commit.shared)).low;
  return HashOf(commit.step, declared, layout.low, layout.high, commit.contents.low,
                commit.contents.high);
}

}  // namespace

Status Apply(StreamContext& context, Declare& declare) {
  State& state = context.state;
  const Result<const Buffer*> found =
      BufferToWrite(state, context.name, context.stream, declare.step);
  if (!found) {
    if (found.error().code != Code::kNotYet) return Fail(found.error());
    return declare.declaration ? DeclareNew(context, declare.step, *declare.declaration) : Status();
  }
  const Buffer& buffer = **found;
  if (declare.declaration && declare.declaration->digest != buffer.declared) {
    const auto other = Resolve(state.declarations, *declare.declaration);
    if (!other) return AskForBody(context);
    return Fail(Code::kConflict, "{} is already declared differently ({})", buffer.Name(),
                Difference(buffer.declaration(), *other));
  }
  Buffer* live = state.FindLive(context.stream, declare.step);
  if (live != nullptr && live->expired && live->epoch == context.stream.epoch()) Wake(state, *live);
  return {};
}

Status Apply(StreamContext& context, Commit& commit) {
  State& state = context.state;
  const Result<const Buffer*> found =
      BufferToWrite(state, context.name, context.stream, commit.step);
  if (!found) {
    const bool repeated =
        found.error().code == Code::kAlreadyFreed && commit.seal &&
        context.stream.LastSealed(commit.participant, MarkOf(commit, commit.declared));
    return repeated ? Status() : Fail(found.error());
  }
  if (Status known = CheckParticipant(**found, commit.participant); !known) return known;
  const Result<bool> shares = AddsSharedValues(**found, commit);
  if (!shares) return Fail(shares.error());
  const std::optional<Tiling::Tile> tile =
      commit.layout ? (*found)->tiles().Find(commit.layout->digest) : std::nullopt;
  const Result<bool> repeat = IsRepeat(**found, commit, tile);
  if (!repeat) return Fail(repeat.error());
  Buffer* live = state.FindLive(context.stream, commit.step);
  if (*repeat && commit.placement && live != nullptr) {
    Apply(state, *live, Fence{commit.placement->put});  // A second copy only takes room.
  }
  if (*repeat && !*shares && (!commit.seal || (*found)->sealed.Has(commit.participant))) return {};

  Check(live != nullptr, "only complete buffers are remembered");
  Buffer& buffer = *live;
  if (buffer.epoch != context.stream.epoch()) {
    return Conflict(buffer, commit.participant, "belongs to a later attempt than the step does");
  }
  if (!buffer.reservation) {
    return Fail(Code::kBackpressure, "{} gave its room to an older step", buffer.Name());
  }
  if (!*repeat) {
    Status added = AddPut(context, buffer, commit, {tile});
    if (!added || context.needs_body) return added;
  } else if (Completes(buffer, commit)) {
    context.to_check = UncheckedCut(context.stream, buffer, commit, std::nullopt);
  }
  if (context.to_check) return {};
  if (*shares) {
    buffer.shared.insert(commit.shared.begin(), commit.shared.end());
    state.Reckon(buffer);
  }
  Wake(state, buffer);
  if (commit.seal) {
    buffer.sealed.Add(commit.participant);
    context.stream.last_seals.at(commit.participant) = MarkOf(commit, buffer.declared.low);
  }
  if (!buffer.complete()) return {};
  buffer.fenced.clear();
  RememberCut(context.stream, buffer);
  state.Reckon(buffer);
  state.Touch(buffer);
  FreeIfReleased(state, buffer);
  return {};
}

}  // namespace sluice::core
