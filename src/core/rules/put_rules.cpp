// Declaring a step, and committing puts to it.
#include "core/rules/put_rules.h"

#include <algorithm>
#include <ranges>

#include "base/coverage.h"
#include "base/text.h"
#include "core/budget/line.h"
#include "core/budget/loan.h"
#include "core/budget/metadata_room.h"
#include "core/budget/pools.h"
#include "core/budget/reckoning.h"
#include "core/catalogs/catalog_rules.h"
#include "core/cluster/disk_copies.h"
#include "core/cluster/domains.h"
#include "core/cluster/room.h"
#include "core/records/metadata.h"
#include "core/rules/imports.h"
#include "core/steps/fixed_arrays.h"
#include "core/steps/groups.h"
#include "core/steps/lifecycle.h"
#include "core/steps/lists.h"
#include "core/steps/losses.h"
#include "core/steps/overlaps.h"
#include "core/steps/repeats.h"
#include "core/steps/runs.h"
#include "core/steps/series.h"
#include "core/steps/shared_values.h"
#include "core/steps/skips.h"
#include "core/steps/verdicts.h"
#include "core/streams/array_names.h"
#include "core/streams/beginnings.h"
#include "core/streams/early_pins.h"
#include "core/streams/roster.h"
#include "core/windows/price.h"
#include "core/windows/promise.h"
#include "protocol/declaration.h"

namespace sluice::core {
namespace {

// The value behind a digest; null if the ledger lacks it and it did not come along.
std::shared_ptr<const Declaration> Resolve(const Pool<Declaration>& pool,
                                           Named<Declaration>& named) {
  if (const auto found = pool.find(named.digest); found != pool.end()) return found->second.value;
  return named.body ? std::make_shared<const Declaration>(std::move(*named.body)) : nullptr;
}

Status AskForBody(StreamContext& context) {
  context.needs_body = true;
  return {};
}

Status CheckEverFits(StreamContext& context, Step step, const Declaration& declaration) {
  const State& state = context.state;
  if (Status fits = CheckWindowFits(state, context.name, step, declaration); !fits) return fits;
  std::int64_t need =
      ReservationFor(PolicyInUse(state), StayingDomains(state), LoadOf(declaration));
  // As with its bytes, only a size that the stream has had may count on the reserve.
  if (declaration.participants > context.stream.newest.participants)
    need += EmptyRoom(state).all - TotalRoom(state);
  const std::uint64_t least = LeastMetadata(state, declaration);
  if (least > StepMetadataLimit(state) && least > MostStepMetadata(state, need)) {
    return Fail(Code::kTooLarge,
                "{} can never fit: tracking its {} participants and {} arrays takes {} on every "
                "node; {}",
                NameOf(context.name, step), declaration.participants, declaration.arrays.size(),
                FormatSize(least), MemoryThatWouldDo(state, least, need));
  }
  return {};
}

// A consumer that has let go of the step would be given it a second time.
bool YieldsTo(const Stream& stream, const StagedStep& staged, const Declare& declare) {
  const auto has_let_go = [](const GroupProgress& group) {
    return group.released.count > group.retired;
  };
  return staged.declared_by_close && !declare.by_close && IsUntouched(staged) &&
         staged.catalog.present() && staged.epoch == stream.epoch() &&
         std::ranges::none_of(staged.holders.groups, has_let_go);
}

Status DeclareNew(StreamContext& context, Declare& declare) {
  const Step step = declare.step;
  Named<Declaration>& named = declare.declaration.value();
  const std::shared_ptr<const Declaration> declaration = Resolve(context.state.declarations, named);
  if (!declaration) return AskForBody(context);
  if (step > kMaxStep) return Fail(Code::kTooLarge, "steps end at {}", kMaxStep);
  if (!context.state.declarations.contains(named.digest)) {
    if (Status valid = CheckDeclaration(*declaration); !valid) return valid;
  }
  if (Status fits = CheckEverFits(context, step, *declaration); !fits) return fits;
  // Before the search for room, so that a step that is only kept for observers never holds it up.
  FreeIfOnlyKept(context.state, context.stream, step);
  const std::uint64_t own = EmptyStepMetadata(*declaration) +
                            SubscribedGroupsMetadata(context.stream) + EmptyTilingMetadata();
  const std::uint64_t marks = SealMarksMetadata(context.stream, *declaration) +
                              NewArrayNamesMetadata(context.stream, *declaration);
  Status room;
  Growth growth;
  do {
    const auto held = context.state.declarations.find(named.digest);
    const bool is_new = held == context.state.declarations.end();
    const std::uint64_t whole =
        own + (is_new ? MetadataOf(*declaration) : held->second.metadata_bytes);
    growth = {marks + (is_new ? whole : own), whole};
    room = CheckMetadataRoom(context.state, context.name, context.stream, step, growth);
  } while (!room && (FindMetadataRoom(context.state, context.stream, step, growth) ||
                     SkipAfter(context.state, context.name, room.error())));
  if (!room) return room;
  FreeIfOnlyKept(context.state, context.stream, step);  // It may have been skipped meanwhile.
  NoteFirstStep(context.stream, declare.first_step);
  if (!context.imports) {
    ExtendSubscriptionsTo(context.state, context.stream, step);
    NoteWriterWentOn(context.stream);
  }
  if (StagedStep* const earlier = context.state.FindLive(context.stream, step))
    Undeclare(context.state, *earlier);
  CreateStep(context.state, context.name, step, named.digest, declaration).declared_by_close =
      declare.by_close;
  if (declare.tenure != 0) NoteOvertaking(context.state, context.stream, step, declare.participant);
  for (const Pin& pin : TakeEarlyPins(context.stream, step)) std::ignore = Apply(context, pin);
  return {};
}

// The first of the placement's nodes that may not hold what it was given.
std::optional<NodeId> FindUnsound(const State& state, const PlacementView& placement,
                                  const std::vector<Receipt>& receipts) {
  const PackedNodes& nodes = placement.nodes.packed;
  for (std::size_t place = 0; place < nodes.choices(); ++place) {
    const NodeId id = nodes.Choice(place);
    const auto receipt = std::ranges::find(receipts, id, &Receipt::node);
    if (id != kNoNode && (receipt == receipts.end() || state.FindNode(*receipt) == nullptr))
      return id;
  }
  const Striping& striping = placement.striping;
  const std::uint64_t stripes = striping.stripes();
  bool doubles_up = false;
  for (std::uint64_t index = 0; index < stripes; ++index) {
    const Stripe stripe = placement.StripeAt(index);
    for (std::size_t column = 0; column < stripe.size(); ++column) {
      const bool empty = index + 1 == stripes && striping.Span(index, column) == 0;
      if ((stripe[column] == kNoNode) != empty) return stripe[column];
      if (WellPlaced(state, stripe, column)) continue;
      doubles_up = doubles_up || (MayHaveDoubledUp(striping) && PutsDoubleUp(state));
      if (!doubles_up || !OutlastsOneLoss(state, stripe)) return stripe[column];
    }
  }
  return std::nullopt;
}

// For a put that was stored before its step was declared: what a gateway checks before a grant.
Status CheckGranted(const State& state, const StagedStep& staged, const Commit& commit) {
  if (commit.as_of >= staged.declared_at) return {};
  // An empty one may have been granted under a declaration that has yielded since.
  if (!commit.placement &&
      (staged.origin || commit.declared == 0 || commit.declared == staged.declared.low)) {
    return {};
  }
  if (commit.declared == staged.declared.low &&
      MayAcknowledge(state, EntryAwaited(state, staged.stream, Awaits::kUse))) {
    return {};
  }
  return Fail(Code::kUnavailable, "{}: the put was stored before it was granted", staged.Name());
}

// The ledger takes no client's word that a put is protected.
Status CheckPlacement(const State& state, const StagedStep& staged, const Commit& commit,
                      const PackedPlacement& placement, std::uint64_t bytes,
                      const Batched* batched) {
  const Striping& striping = placement.striping;
  const bool holds_it = batched != nullptr ? bytes <= Excess(striping.bytes, batched->part.start)
                                           : bytes == striping.bytes;
  if (holds_it && batched != nullptr && batched->part.follows) return {};
  if (!striping.Valid() || !holds_it || striping.parity != state.policy.parity ||
      !PackedNodes::Sound(placement.nodes, striping.fragments()) ||
      !LengthsSuit(striping, placement.lengths) || staged.contents.placements.Has(placement.put)) {
    return Fail(Code::kInvalidArgument, "{}: the put is striped wrongly", staged.Name());
  }
  if (commit.generation != staged.generation || staged.fences.puts.contains(placement.put) ||
      commit.as_of < staged.fences.all_before) {
    return Fail(Code::kUnavailable, "{}: the put took too long to be committed", staged.Name());
  }
  const std::optional<NodeId> unsound =
      FindUnsound(state, PlacementView::Of(placement), commit.receipts);
  if (!unsound) return {};
  return Fail(Code::kUnavailable, "{}: node {} restarted or left during the put", staged.Name(),
              *unsound);
}

// A put's layout: as a tile if the step's tiling has it, and otherwise in full.
struct Cut {
  std::optional<Tiling::Tile> tile;
  std::optional<Boxes> boxes{};
};

Growth GrowthBy(const State& state, const StagedStep& staged, const Boxes& boxes, Fit fit) {
  const Tiling::Addition addition = staged.tiles().AdditionOf(boxes);
  const std::uint64_t tiled = TiledMetadata(boxes, addition, staged.tiles().axes());
  Growth growth{tiled, tiled};
  for (const auto& [digest, list] : addition.new_lists) {
    growth.whole += MetadataOf(*list);
    if (!state.box_lists.contains(digest)) growth.added += MetadataOf(*list);
  }
  if (fit == Fit::kDisplacesOthers) growth.added += RetileMetadata(staged);
  return growth;
}

struct Place {
  Tiling::Slot slot = 0;
  std::uint64_t added_metadata = 0;
};

// Finds the put room in the ledger, and a place in the step's tiling.
Result<Place> MakeRoom(StreamContext& context, StagedStep& staged, const Commit& commit,
                       const PackedPlacement& placement, const BatchedPart& part, Cut cut,
                       bool& fits) {
  State& state = context.state;
  const std::uint64_t own = MetadataOf(state, staged, placement, part);
  for (;;) {
    const Result<Fit> fit =
        cut.tile ? Fit::kFree : FitOf(state, staged, commit.participant, cut.boxes.value());
    if (!fit) return Fail(fit.error());
    fits = true;
    Growth cost = cut.tile ? Growth{0, cut.tile->metadata_bytes}
                           : GrowthBy(state, staged, cut.boxes.value(), *fit);
    cost = {cost.added + own, cost.whole + own};
    Status room = CheckMetadataRoom(state, context.name, context.stream, staged.step, cost);
    // Finding room may prune the layout from the tiling.
    if (!room && cut.tile) cut.boxes = staged.tiles().BoxesAt(cut.tile->slot);
    if (!room && FindMetadataRoom(state, context.stream, staged.step, cost)) {
      cut.tile = staged.tiles().Find(commit.layout.value().digest);
      continue;
    }
    if (!room && room.error().code == Code::kTooLarge) return Fail(std::move(room.error()));
    if (!room && !TryOverdraw(state, staged, cost)) {
      // Steps that only monitors hold may now be skipped for it.
      if (!std::exchange(staged.metadata.short_of, cost)) state.changes->room = true;
      ReckonStep(state, staged);
      return Fail(std::move(room.error()));
    }
    staged.metadata.whole += cost.whole;
    if (cut.tile) return Place{cut.tile->slot, cost.added};
    if (*fit == Fit::kDisplacesOthers) Retile(state, staged);
    return Place{AddToTiling(state, staged, cut.boxes.value()), cost.added};
  }
}

bool Completes(const StagedStep& staged, const Commit& commit) {
  return commit.seal && staged.sealed.absent() == 1 && !staged.sealed.Has(commit.participant);
}

// For a layout that is no tile. Returns false if that takes its body, which did not come along.
bool OpenCut(const State& state, const StagedStep& staged, Commit& commit, const Batched* batched,
             Cut& cut) {
  auto& [digest, body] = commit.layout.value();
  if (cut.boxes) return true;
  if (batched != nullptr && batched->boxes != nullptr) {
    cut.boxes = *batched->boxes;
  } else if (!body) {
    cut.boxes = FindLayout(state, staged, digest);
  } else if (DigestOf(body->outline) == digest) {
    cut.boxes = OpenLayout(state, std::move(*body));
  }
  return cut.boxes || body;
}

Status AddPut(StreamContext& context, StagedStep& staged, Commit& commit, const Putter& putter,
              Batched* batched, Cut cut) {
  State& state = context.state;
  if (!cut.tile && !OpenCut(state, staged, commit, batched, cut)) return AskForBody(context);
  const auto mismatch = [&] {
    return Fail(Code::kInvalidArgument, "{}: the put does not match its arrays", staged.Name());
  };
  if (!cut.tile && !(cut.boxes && cut.boxes->Suit(staged.declaration()))) return mismatch();
  // No overlap would show that a listing is taken, and no client gives a series and a put one name.
  if (!cut.tile && cut.boxes->cuttings.empty() && staged.tiles().Find(commit.layout.value().digest))
    return mismatch();
  const std::uint64_t bytes = cut.tile ? cut.tile->bytes : cut.boxes->bytes;
  const std::uint64_t table = cut.tile ? cut.tile->table_bytes : cut.boxes->table_bytes();
  const bool too_much = bytes - table > staged.expected_bytes - staged.contents.written_bytes;
  if (too_much || Completes(staged, commit)) {
    context.to_check = UncheckedCut(context.stream, staged, commit, table);
    if (context.to_check) return {};
  }
  if (too_much) {
    // An overlap is the likelier cause, and says more.
    const Result<Fit> fit =
        cut.tile ? Fit::kFree : FitOf(state, staged, commit.participant, *cut.boxes);
    if (!fit) return Fail(fit.error());
    return Fail(Code::kInvalidArgument, "{}: rank {} takes it past the {} bytes declared",
                staged.Name(), commit.participant, staged.expected_bytes);
  }
  if (batched != nullptr && !batched->part.follows &&
      (!commit.placement || staged.contents.placements.Has(commit.placement->put))) {
    return AskForBody(context);
  }
  if (!commit.placement) return mismatch();
  const PackedPlacement& placement = *commit.placement;
  if (Status sound = CheckPlacement(state, staged, commit, placement, bytes, batched); !sound)
    return sound;
  Batched alone;
  Batched& how = batched != nullptr ? *batched : alone;
  const Result<Place> place =
      MakeRoom(context, staged, commit, placement, how.part, std::move(cut), how.adds);
  if (!place) return Fail(place.error());
  if (!how.part.series.empty()) NoteAuthor(state, staged, putter);
  RecordPut(state, staged, {commit.participant, place->slot, commit.contents.low}, bytes, placement,
            how.part);
  NoteLists(state, staged, commit.layout.value().digest, table);
  SpendPromise(state, context.stream, staged, place->added_metadata);
  return {};
}

BatchedPart PartIn(const Batched* batched) {
  return batched != nullptr ? batched->part : BatchedPart();
}

// What the step has with the commit's own layout, or for a series, with those of its puts.
std::optional<HeldPut> FindHeld(StreamContext& context, const StagedStep& staged, Commit& commit,
                                const Batched* batched, Cut& cut) {
  if (!commit.layout) return std::nullopt;
  const Batches& batches = staged.contents.batches;
  const std::uint32_t puts = PartIn(batched).puts();
  if (auto held = FindInListed(staged, commit.participant, commit.layout->digest);
      held && puts == 1)
    return held;
  cut.tile = staged.tiles().Find(commit.layout->digest);
  if (cut.tile) {
    const std::optional<std::uint32_t> put = staged.PutAt(cut.tile->slot);
    if (!put) return std::nullopt;
    if ((batches.FindSeries(*put) != nullptr) == (puts > 1)) return HeldPut{*put};
    cut.tile.reset();  // One put of several arrays is not the same as a put of each.
    return std::nullopt;
  }
  if (batches.series.empty()) return std::nullopt;
  context.needs_body = !OpenCut(context.state, staged, commit, batched, cut);
  if (!cut.boxes || CountArrays(*cut.boxes) != puts) return std::nullopt;
  SeriesFinder alone;
  return (batched != nullptr ? *batched->finder : alone).Find(staged, *cut.boxes);
}

// Whether the step already holds this very put. An error if it holds another in its place.
Result<bool> IsRepeat(const StagedStep& staged, const Commit& commit, ByteView series,
                      const std::optional<HeldPut>& held, const Cut& cut) {
  if (!commit.layout) return true;
  if (!held) {
    if (!HasSealed(staged, commit.participant)) return false;
    return Fail(Conflict(staged, commit.participant, "has sealed, with other boxes"));
  }
  const Put& earlier = staged.contents.puts[held->put];
  if (earlier.participant == commit.participant &&
      HasContents(staged, *held, commit.contents.low, series))
    return true;
  const Patch patch = (cut.boxes ? *cut.boxes : staged.tiles().BoxesAt(earlier.slot)).FirstPatch();
  const std::string where = DescribeOverlap(patch, patch, staged.declaration());
  if (earlier.participant == commit.participant) {
    return Fail(Conflict(staged, commit.participant, "put other bytes in " + where));
  }
  return Fail(Code::kOverlap, "{}: rank {} overlaps rank {} in {}", staged.Name(),
              commit.participant, earlier.participant, where);
}

// A rank that is behind the others has its whole timeout for the step that it comes to next.
void WakeNextStep(StreamContext& context, const Commit& seal) {
  const Stream& stream = context.stream;
  const auto step = stream.steps.unfinished.upper_bound(seal.step);
  if (step == stream.steps.unfinished.end()) return;
  StagedStep& next = *context.state.FindLive(stream, *step);
  if (next.epoch != stream.epoch() || !next.sealed.Lacks(seal.participant)) return;
  NoteBack(context.state, next, seal.participant);
  if (!next.fill.late) Wake(context.state, next);
}

Status GaveRoomAway(const StagedStep& staged) {
  return Fail(Code::kBackpressure, "{} gave its room to an older step", staged.Name());
}

SealMark MarkOf(const Commit& commit, std::uint64_t declared) {
  const Digest layout = commit.layout ? commit.layout->digest : Digest{};
  if (!commit.shared.empty()) declared ^= DigestOf(Encode(commit.shared)).low;
  return HashOf(commit.step, declared, layout.low, layout.high, commit.contents.low,
                commit.contents.high);
}

// After a put that has counted for something.
void OpenIfWhole(StreamContext& context, StagedStep& staged, const Commit& commit) {
  State& state = context.state;
  const std::optional<Rank> late = staged.fill.late;
  NoteBack(state, staged, late && !staged.sealed.Lacks(*late) ? *late : commit.participant);
  if (!staged.complete()) return;
  staged.authors = {};
  staged.fences.puts.clear();
  NoteCut(state, context.stream, staged);
  NoteImported(context.stream, staged);
  NoteFixed(context.stream, staged);
  RememberCut(context.stream, staged, commit);
  ReckonStep(state, staged);
  NoteComplete(state, context.stream, staged);
  state.Touch(staged);
  FreeIfReleased(state, staged);
}

RunsPart PartOf(const StagedStep& staged, const Commit& commit, const std::optional<HeldPut>& held,
                std::uint32_t puts) {
  RunsPart part{.put = {},
                .seal = commit.seal ? std::optional(commit.participant) : std::nullopt,
                .puts = puts,
                .shared = &commit.shared};
  if (held) part.put = staged.contents.batches.NumberAt(held->put) + held->member;
  return part;
}

// An operator's empty seal says that the parts of a mixed step belong together. It seals nothing.
bool Accepts(const Putter& putter, const Commit& commit, const StagedStep& staged) {
  return putter.unnamed_script && commit.seal && !commit.layout && IsMixed(staged);
}

Status AcceptParts(StreamContext& context, StagedStep& staged, Rank rank) {
  if (staged.repeats.awaited) {
    if (!staged.room.reservation) return GaveRoomAway(staged);
    if (Status same = CheckFixed(context.stream, staged, {}, /*repeats=*/true); !same) return same;
  }
  staged.repeats.runs.clear();
  ReckonStep(context.state, staged);
  if (!staged.repeats.awaited) return {};
  Wake(context.state, staged);
  AwaitRepeats(staged, staged.authors.run.name);
  // Its lists were checked at the last seal, but not for later steps.
  OpenIfWhole(context, staged, {.participant = rank, .lists_lost = true});
  return {};
}

// For a put that adds nothing, but may show that a second run has the same values.
Status CountRepeat(StreamContext& context, StagedStep& staged, const Commit& commit,
                   const Putter& putter, const RunsPart& part) {
  const Stream& stream = context.stream;
  if (staged.complete() || staged.epoch != stream.epoch()) return {};
  if (Status whole = CheckRepeat(staged, putter, part); !whole) return whole;
  if (Status whole = CheckSharedGiven(staged, putter, part); !whole) return whole;
  if (IsLastRepeat(staged, putter.run, part)) {
    if (!staged.room.reservation) return GaveRoomAway(staged);
    if (Status same = CheckFixed(stream, staged, commit, /*repeats=*/true); !same) return same;
    context.to_check = UncheckedCut(stream, staged, commit, std::nullopt);
    if (context.to_check) return {};
  }
  NoteRepeat(context.state, staged, putter, part);
  if (!staged.repeats.awaited) return {};
  Wake(context.state, staged);
  AwaitRepeats(staged, putter.run);
  OpenIfWhole(context, staged, commit);
  return {};
}

// A commit is judged as its boxes, its shared values and its seal in turn. So what it repeats
// counts before it is asked whether its run may add the rest.
void NoteWhatItRepeats(State& state, StagedStep& staged, const Commit& commit, const Putter& putter,
                       RunsPart part) {
  if (IsUntouched(staged) || HasAll(staged, putter.run)) return;
  SharedValues held = commit.shared;
  std::erase_if(held, [&](const auto& own) { return !staged.contents.shared.contains(own.first); });
  part.seal.reset();
  part.shared = &held;
  if (part.put || !held.empty()) NoteRepeat(state, staged, putter, part);
}

bool AddsOnlyFixed(const StagedStep& staged, const Commit& commit, bool repeats) {
  const auto is_fixed_or_held = [&](std::uint32_t array) {
    return staged.declaration().arrays[array].fixed || staged.contents.shared.contains(array);
  };
  return !commit.seal && (repeats || (commit.fixed && commit.fixed->alone)) &&
         std::ranges::all_of(std::views::keys(commit.shared), is_fixed_or_held);
}

Status CheckSeal(const Stream& stream, const StagedStep& staged, const Commit& seal,
                 const Putter& putter, bool repeats) {
  return CheckSharedGiven(staged, putter, PartOf(staged, seal, std::nullopt, 1))
      .and_then([&] { return CheckRanksPart(staged, seal, repeats); })
      .and_then([&] {
        return Completes(staged, seal) ? CheckFixed(stream, staged, seal, repeats) : Status();
      });
}

// `owns` is asked only of a put that would add something.
Status CommitPut(StreamContext& context, Commit& commit, Batched* batched, const Status& owns) {
  State& state = context.state;
  const Result<const StagedStep*> found =
      StepToWrite(state, context.name, context.stream, commit.step);
  if (!found) {
    const bool repeated =
        found.error().code == Code::kAlreadyFreed && commit.seal &&
        context.stream.writers.LastSealed(commit.participant, MarkOf(commit, commit.declared));
    return repeated ? Status() : Fail(found.error());
  }
  if (Status known = CheckParticipant(**found, commit.participant); !known) return known;
  if (Status granted = CheckGranted(state, **found, commit); !granted) return granted;
  if (Status named = CheckRunName(commit.author.run); !named) return named;
  const Result<bool> shares = AddsSharedValues(**found, commit);
  if (!shares) return Fail(shares.error());
  Cut cut;
  std::optional<HeldPut> held = FindHeld(context, **found, commit, batched, cut);
  if (context.needs_body) return {};
  const BatchedPart part = PartIn(batched);
  const Result<bool> repeat = IsRepeat(**found, commit, part.series, held, cut);
  if (!repeat) return Fail(repeat.error());
  StagedStep* live = state.FindLive(context.stream, commit.step);
  context.checks_repeat = *repeat;
  Putter putter = ActingIn(live, PutterOf(context.stream, commit.participant, commit.author));
  if (live != nullptr && Accepts(putter, commit, *live) && live->epoch == context.stream.epoch()) {
    return AcceptParts(context, *live, commit.participant);
  }
  if (*repeat && commit.placement && live != nullptr && batched == nullptr) {
    Apply(state, *live, Fence{commit.placement->put});  // A second copy only takes room.
  }
  if (held && live != nullptr) {
    if (Status still = CheckStillHeld(state, *live, held->put); !still) return still;
  }
  if (*repeat && !*shares && (!commit.seal || HasSealed(**found, commit.participant))) {
    if (!owns || live == nullptr) return {};
    return CountRepeat(context, *live, commit, putter, PartOf(*live, commit, held, part.puts()));
  }
  if ((*found)->repeats.awaited) {
    return Fail(Conflict(**found, commit.participant, "has sealed, with other values"));
  }

  if (!owns) return owns;
  Check(live != nullptr, "only complete steps are remembered");
  StagedStep& staged = *live;
  if (staged.epoch != context.stream.epoch()) {
    return Fail(
        Conflict(staged, commit.participant, "belongs to a later attempt than the step does"));
  }
  NoteWhatItRepeats(state, staged, commit, putter, PartOf(staged, commit, held, part.puts()));
  putter.only_fixed =
      AddsOnlyFixed(staged, commit, *repeat) &&
      (HasAll(staged, putter.run) || !IsOtherPart(state, context.stream, staged, commit, *repeat));
  if (auto objection = ObjectionTo(state, context.stream, commit.step, putter)) {
    return Fail(objection->patience > Timeout() ? objection->WhileWaiting() : objection->refusal);
  }
  if (!staged.room.reservation) return GaveRoomAway(staged);
  const bool completes = Completes(staged, commit);
  if (commit.seal) {
    if (Status may = CheckSeal(context.stream, staged, commit, putter, *repeat); !may) return may;
  }
  // A series that cannot be added may yet be all repeats, which do not take the step over.
  if (part.series.empty()) NoteAuthor(state, staged, putter);
  if (!*repeat) {
    Status added = AddPut(context, staged, commit, putter, batched, std::move(cut));
    if (!added || context.needs_body) return added;
  } else if (completes) {
    context.to_check = UncheckedCut(context.stream, staged, commit, std::nullopt);
  }
  if (context.to_check) return {};
  CountFixed(state, staged, commit, *repeat);
  if (*shares) {
    staged.contents.shared.insert(commit.shared.begin(), commit.shared.end());
    ReckonStep(state, staged);
  }
  Wake(state, staged);
  if (!*repeat) held = {static_cast<std::uint32_t>(staged.contents.puts.size() - 1)};
  NoteRunHas(state, staged, putter.run, PartOf(staged, commit, held, part.puts()));
  staged.authors.newest_open = std::max(staged.authors.newest_open, putter.opened_at);
  if (commit.seal) {
    staged.sealed.Add(commit.participant);
    if (staged.complete()) AwaitRepeats(staged, putter.run);
    // What is foreseen for the other ranks goes by those that have sealed.
    ReckonPromise(state, staged);
    if (!staged.complete()) SpendPromise(state, context.stream, staged, 0);
    WakeNextStep(context, commit);
    context.stream.writers.last_seals.at(commit.participant) = MarkOf(commit, staged.declared.low);
  }
  NoteCommitted(state, staged, commit);
  OpenIfWhole(context, staged, commit);
  return {};
}

}  // namespace

Status Apply(StreamContext& context, Declare& declare) {
  State& state = context.state;
  Status owns = CheckOwner(context.name, context.stream, declare.participant, declare.tenure);
  if (!owns) return owns;
  const Result<const StagedStep*> found =
      StepToWrite(state, context.name, context.stream, declare.step);
  if (!found) {
    if (found.error().code != Code::kNotYet) return Fail(found.error());
    return declare.declaration ? DeclareNew(context, declare) : Status();
  }
  StagedStep* live = state.FindLive(context.stream, declare.step);
  const StagedStep& staged = **found;
  if (declare.declaration && declare.declaration->digest != staged.declared) {
    if (staged.origin) return Fail(WasImported(staged));
    if (Status here = NeedCatalog(state, staged.generation); !here) return here;
    if (live != nullptr && YieldsTo(context.stream, *live, declare))
      return DeclareNew(context, declare);
    const auto other = Resolve(state.declarations, *declare.declaration);
    if (!other) return AskForBody(context);
    return Fail(Code::kConflict, "{} is already declared differently ({})", staged.Name(),
                Difference(staged.declaration(), *other));
  }
  if (live == nullptr || live->epoch != context.stream.epoch()) return {};
  NoteBack(state, *live, declare.participant);
  if (live->fill.expired) Wake(state, *live);
  return {};
}

Status Apply(StreamContext& context, Commit& commit) { return Apply(context, commit, nullptr); }

// A fenced writer may lack the answer to a put that it made in time, so a repeat still succeeds.
Status Apply(StreamContext& context, Commit& commit, Batched* batched) {
  const Stream& stream = context.stream;
  if (stream.steps.with_catalogs->size() < stream.steps.live.size() &&
      stream.steps.live.contains(commit.step)) {
    if (Status here = NeedCatalog(context.state, stream.steps.live.at(commit.step)); !here)
      return here;
  }
  const Status owns =
      CheckOwner(context.name, context.stream, commit.participant, commit.author.tenure);
  Status committed = CommitPut(context, commit, batched, owns);
  if (committed || owns) return committed;
  // Of a step that is forgotten, nobody can say that it never had the put.
  const bool forgotten =
      stream.history.freed.Has(commit.step) && !stream.steps.remembered.contains(commit.step);
  return forgotten ? committed : owns;
}

}  // namespace sluice::core
