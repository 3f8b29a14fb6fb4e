// Declaring a step, and committing puts to it.
#include <algorithm>

#include "base/text.h"
#include "core/buffers.h"
#include "core/declaration.h"
#include "core/membership.h"
#include "core/metadata.h"
#include "core/metadata_room.h"
#include "core/pools.h"
#include "core/room.h"
#include "core/rules.h"
#include "core/verdicts.h"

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
  const std::uint64_t bytes = ExpectedBytes(declaration);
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
  const std::uint64_t own = EmptyBufferMetadata(*declaration) + EmptyTilingMetadata();
  Status room;
  do {
    const auto held = context.state.declarations.find(named.digest);
    const bool is_new = held == context.state.declarations.end();
    const std::uint64_t whole =
        own + (is_new ? MetadataOf(*declaration) : held->second.metadata_bytes);
    room = CheckMetadataRoom(context.state, context.name, context.stream, step,
                             {is_new ? whole : own, whole});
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
      placement.nodes.size() != striping.fragments() || buffer.FindPut(placement.put) != nullptr) {
    return Fail(Code::kInvalidArgument, "{}: the put is striped wrongly", buffer.Name());
  }
  if (commit.generation != buffer.generation || buffer.fenced.contains(placement.put) ||
      commit.as_of < buffer.all_fenced_at) {
    return Fail(Code::kUnavailable, "{}: the put took too long to be committed", buffer.Name());
  }
  for (std::size_t fragment = 0; fragment < placement.nodes.size(); ++fragment) {
    const NodeId node = placement.nodes[fragment];
    if (node == kNoNode && striping.Length(fragment) == 0) continue;
    const auto receipt = std::ranges::find(commit.receipts, node, &Receipt::node);
    if (receipt == commit.receipts.end() || state.FindNode(*receipt) == nullptr ||
        striping.Length(fragment) == 0 || Misplaced(state, placement, fragment)) {
      return Fail(Code::kUnavailable, "{}: node {} restarted or left during the put", buffer.Name(),
                  node);
    }
  }
  return {};
}

Status CheckDisjoint(const Buffer& buffer, Rank participant,
                     const std::shared_ptr<const Layout>& layout) {
  if (layout->size() < 2) return {};
  Tiling own(buffer.declaration());
  own.Add({}, layout);
  for (const Patch& patch : *layout) {
    const Patch* clash = nullptr;
    own.ForEachOverlap(patch, [&](const Digest&, const Patch& other) {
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

// An error if it overlaps a put of this buffer.
Result<Fit> FitOf(const Buffer& buffer, Rank participant, const Digest& digest,
                  const std::shared_ptr<const Layout>& layout) {
  if (buffer.lookups->tiling->Contains(digest)) return Fit::kThere;
  if (Status disjoint = CheckDisjoint(buffer, participant, layout); !disjoint)
    return Fail(disjoint.error());
  Fit fit = Fit::kNew;
  for (const Patch& patch : *layout) {
    // The earliest, so that the message does not depend on the order of the search.
    std::optional<Clash> clash;
    buffer.lookups->tiling->ForEachOverlap(patch, [&](const Digest& other, const Patch& theirs) {
      fit = Fit::kDisplacesOthers;
      const auto put = buffer.lookups->by_layout.find(other);
      if (put == buffer.lookups->by_layout.end()) return;
      const std::tuple place(put->second, theirs.offset);
      if (!clash || place < std::tuple(clash->put, clash->patch->offset)) {
        clash = {put->second, &theirs};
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

Growth GrowthBy(const State& state, const Buffer& buffer, const Commit& commit,
                const Layout& layout, Fit fit) {
  const auto held = state.layouts.find(commit.layout->digest);
  const bool is_new = held == state.layouts.end();
  const std::uint64_t boxes = is_new ? MetadataOf(layout) : held->second.metadata_bytes;
  const std::uint64_t tiled = TiledMetadata(layout, *buffer.lookups->tiling);
  const std::uint64_t own = MetadataOf(*commit.placement);
  Growth cost{own + (is_new ? boxes : 0) + (fit == Fit::kThere ? 0 : tiled), own + boxes + tiled};
  if (fit == Fit::kDisplacesOthers) cost.added += RetileMetadata(state, buffer);
  return cost;
}

// Finds the put room in the ledger, and a place in the buffer's tiling.
Status Tile(StreamContext& context, Buffer& buffer, const Commit& commit,
            const std::shared_ptr<const Layout>& layout) {
  State& state = context.state;
  for (;;) {
    const Result<Fit> fit = FitOf(buffer, commit.participant, commit.layout->digest, layout);
    if (!fit) return Fail(fit.error());
    const Growth cost = GrowthBy(state, buffer, commit, *layout, *fit);
    const std::uint64_t limit = StepMetadataLimit(state);
    if (context.stream.metadata_bytes + buffer.whole_metadata + cost.whole > limit) {
      return Fail(Code::kTooLarge,
                  "{} is cut into more pieces than nodes can track in {}; put fewer and larger "
                  "boxes, or raise their --memory or --ledger-memory",
                  buffer.Name(), FormatSize(limit));
    }
    Status room = CheckMetadataRoom(state, context.name, context.stream, buffer.step, cost);
    if (!room && ShedMetadata(state, context.stream, buffer.step)) continue;
    if (!room && !TryOverdraw(state, buffer, cost)) {
      buffer.short_of = cost;
      state.Reckon(buffer);
      return room;
    }
    if (*fit == Fit::kDisplacesOthers) Retile(state, buffer);
    if (*fit != Fit::kThere) AddToTiling(state, buffer, commit.layout->digest, layout);
    buffer.whole_metadata += cost.whole;
    return {};
  }
}

Status AddPut(StreamContext& context, Buffer& buffer, Commit& commit, Named<Layout>& named) {
  State& state = context.state;
  const std::shared_ptr<const Layout> layout = Resolve(state.layouts, named);
  if (!layout) return AskForBody(context);
  const bool genuine =
      state.layouts.contains(named.digest) || DigestOf(Encode(*layout)) == named.digest;
  if (!commit.placement || layout->empty() || !genuine ||
      (!buffer.lookups->tiling->Contains(named.digest) &&
       !Matches(*layout, buffer.declaration()))) {
    return Fail(Code::kInvalidArgument, "{}: the put does not match its arrays", buffer.Name());
  }
  const std::uint64_t bytes = BytesOf(*layout);
  if (bytes > buffer.expected_bytes - buffer.written_bytes) {
    // An overlap is the likelier cause, and says more.
    const Result<Fit> fit = FitOf(buffer, commit.participant, named.digest, layout);
    if (!fit) return Fail(fit.error());
    return Fail(Code::kInvalidArgument, "{}: rank {} takes it past the {} bytes declared",
                buffer.Name(), commit.participant, buffer.expected_bytes);
  }
  Status added = CheckPlacement(state, buffer, commit, *commit.placement, bytes).and_then([&] {
    return Tile(context, buffer, commit, layout);
  });
  if (!added) return added;
  RecordPut(state, buffer,
            {commit.participant, named.digest, commit.contents, std::move(*commit.placement)},
            layout);
  return {};
}

// Whether the buffer already holds this very put. An error if it holds another in its place.
Result<bool> IsRepeat(const State& state, const Buffer& buffer, const Commit& commit) {
  if (!commit.layout) return true;
  const auto found = buffer.lookups->by_layout.find(commit.layout->digest);
  if (found == buffer.lookups->by_layout.end()) {
    if (!buffer.sealed.Has(commit.participant)) return false;
    return Fail(Conflict(buffer, commit.participant, "has sealed, with other boxes").error());
  }
  const Put& earlier = buffer.puts[found->second];
  if (earlier.participant == commit.participant && earlier.contents == commit.contents) return true;
  const Patch& patch = state.layouts.at(earlier.layout).value->front();
  const std::string where = DescribeOverlap(patch, patch, buffer.declaration());
  if (earlier.participant == commit.participant) {
    return Fail(Conflict(buffer, commit.participant, "put other bytes in " + where).error());
  }
  return Fail(Code::kOverlap, "{}: rank {} overlaps rank {} in {}", buffer.Name(),
              commit.participant, earlier.participant, where);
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
  const SealMark mark =
      MarkOf(commit.step, commit.layout ? commit.layout->digest : Digest{}, commit.contents);
  if (!found) {
    const bool repeated = found.error().code == Code::kAlreadyFreed && commit.seal &&
                          context.stream.LastSealed(commit.participant, mark);
    return repeated ? Status() : Fail(found.error());
  }
  if (Status known = CheckParticipant(**found, commit.participant); !known) return known;
  const Result<bool> repeat = IsRepeat(state, **found, commit);
  if (!repeat) return Fail(repeat.error());
  Buffer* live = state.FindLive(context.stream, commit.step);
  if (*repeat && commit.placement && live != nullptr) {
    Apply(state, *live, Fence{commit.placement->put});  // A second copy only takes room.
  }
  if (*repeat && (!commit.seal || (*found)->sealed.Has(commit.participant))) return {};

  Check(live != nullptr, "only complete buffers are remembered");
  Buffer& buffer = *live;
  if (buffer.epoch != context.stream.epoch()) {
    return Conflict(buffer, commit.participant, "belongs to a later attempt than the step does");
  }
  if (!buffer.reservation) {
    return Fail(Code::kBackpressure, "{} gave its room to an older step", buffer.Name());
  }
  if (!*repeat) {
    Status added = AddPut(context, buffer, commit, *commit.layout);
    if (!added || context.needs_body) return added;
  }
  Wake(state, buffer);
  if (commit.seal) {
    buffer.sealed.Add(commit.participant);
    std::vector<SealMark>& marks = context.stream.last_seals;
    marks.resize(std::max<std::size_t>(marks.size(), commit.participant + 1));
    marks[commit.participant] = mark;
  }
  state.Reckon(buffer);
  if (!buffer.complete()) return {};
  buffer.fenced.clear();
  state.Touch(buffer);
  FreeIfReleased(state, buffer);
  return {};
}

}  // namespace sluice::core
