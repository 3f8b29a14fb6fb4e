#include "core/membership/brought.h"

#include <algorithm>
#include <ranges>

#include "base/text.h"
#include "core/admission/line.h"
#include "core/budget/metadata.h"
#include "core/budget/metadata_room.h"
#include "core/membership/salvage.h"
#include "core/membership/withheld.h"
#include "core/steps/buffers.h"
#include "core/steps/lists.h"
#include "core/steps/moves.h"
#include "core/steps/overlaps.h"
#include "core/steps/pools.h"
#include "core/steps/shared_values.h"
#include "core/streams/news.h"
#include "core/streams/portable.h"
#include "core/streams/streams.h"
#include "protocol/declaration.h"

namespace sluice::core {
namespace {

// The last salvage that takes steps, or 0.
LogIndex OpenSalvage(const State& state) {
  const LogIndex last = state.missing_disks.empty() ? 0 : state.missing_disks.rbegin()->first;
  return TakesSteps(state, last) ? last : 0;
}

struct Target {
  State& state;
  LogIndex salvage;
  const MissingDisks& missing;
  const std::string& name;
  Stream& stream;

  // The copy may have had a salvage of its own, and must not seem to come after this one.
  [[nodiscard]] LogIndex Before(LogIndex index) const { return std::min(index, salvage - 1); }
  [[nodiscard]] Era EraBefore(Epoch epoch) const { return std::min(EraOf(epoch), missing.era); }
};

Status Take(const Target& to, const BroughtHistory& history) {
  State& state = to.state;
  Stream& stream = to.stream;
  const Result<Stream> record = OpenRecord(history.record);
  if (!record) return Fail(record.error());
  const std::set<Generation> lasting(history.lasting.begin(), history.lasting.end());
  std::vector<Step> ended;
  for (const auto& [step, generation] : stream.live) {
    if (!lasting.contains(generation)) ended.push_back(step);
  }
  DropAsLost(state, stream, ended);
  while (!stream.remembered.empty()) ForgetRemembered(state, stream.remembered.begin()->second);

  const std::optional<Loss> told = stream.attempt == record->attempt ? stream.loss : std::nullopt;
  const std::set<Retiree> retired =
      stream.attempt == record->attempt ? stream.retired : std::set<Retiree>();
  // The name was forgotten and used anew, so no handle's attempt is one of this stream's.
  if (record->attempt < stream.attempt) stream.life = state.index;
  CopyPortable(*record, stream);
  stream.retired.insert(retired.begin(), retired.end());
  stream.era = to.EraBefore(history.era);
  stream.restored_to.reset();
  if (stream.groups_lost_in > stream.attempt) stream.groups_lost_in.reset();
  SalvageRecord(state, stream);
  if (told && stream.loss && told->first <= stream.loss->first) stream.loss->told = told->told;
  stream.ending.Open();
  stream.withheld_at = to.salvage;
  return {};
}

bool IsSound(const PackedPlacement& placement) {
  if (!placement.striping.Valid() ||
      !PackedNodes::Sound(placement.nodes, placement.striping.fragments())) {
    return false;
  }
  const PlacementView view = PlacementView::Of(placement);
  for (std::uint32_t index = 0; index < view.nodes.size(); ++index) {
    const NodeId node = view.nodes[index];
    if (view.striping.Length(index) > 0 ? node >= kMaxNodes : node != kNoNode) return false;
  }
  return true;
}

// Until a node that joined in the lost entries joins again, it is like one that was removed.
void MakePlaceFor(State& state, NodeId node) {
  if (node >= kMaxNodes || node < state.nodes.size()) return;
  state.nodes.resize(node + 1);
  ++state.map_version;
  state.changes->nodes = true;
}

using Lists = std::map<Digest, BoxListPtr>;

bool TakePut(State& state, Buffer& buffer, BroughtPut& put, const Lists& lists) {
  const Digest layout = DigestOf(put.outline);
  const std::optional<Boxes> boxes = Boxes::Open(std::move(put.outline), [&](const Digest& list) {
    const auto found = lists.find(list);
    return found != lists.end() ? found->second : nullptr;
  });
  if (!boxes || !boxes->Suit(buffer.declaration()) || !IsSound(put.placement) ||
      put.placement.striping.bytes != boxes->bytes || buffer.placements.Has(put.placement.put) ||
      boxes->bytes - boxes->table_bytes() > buffer.expected_bytes - buffer.written_bytes ||
      put.participant >= buffer.declaration().participants) {
    return false;
  }
  Tiling::Slot slot = 0;
  if (const std::optional<Tiling::Tile> tile = buffer.tiles().Find(layout)) {
    slot = tile->slot;
    if (buffer.PutAt(slot)) return false;
  } else {
    const Result<Fit> fit = FitOf(state, buffer, put.participant, *boxes);
    if (!fit) return false;
    if (*fit == Fit::kDisplacesOthers) Retile(state, buffer);
    slot = AddToTiling(state, buffer, *boxes);
  }
  const PackedNodes nodes = PlacementView::Of(put.placement).nodes.packed;
  for (std::size_t place = 0; place < nodes.choices(); ++place) {
    MakePlaceFor(state, nodes.Choice(place));
  }
  buffer.whole_metadata +=
      buffer.tiles().MetadataAt(slot) + MetadataOf(state, buffer, put.placement);
  RecordPut(state, buffer, {put.participant, slot, put.contents}, put.placement);
  NoteLists(state, buffer, layout, boxes->table_bytes());
  return true;
}

bool TakeContents(State& state, Buffer& buffer, BroughtStep& record) {
  Lists lists;
  for (Bytes& list : record.lists) {
    const Digest name = DigestOf(list);
    const auto held = state.box_lists.find(name);
    lists[name] =
        held != state.box_lists.end() ? held->second.value : BoxList::Open(std::move(list));
  }
  Commit shared;
  shared.shared = std::move(record.shared);
  if (!AddsSharedValues(buffer, shared)) return false;
  buffer.shared = std::move(shared.shared);
  return std::ranges::all_of(record.puts,
                             [&](BroughtPut& put) { return TakePut(state, buffer, put, lists); });
}

// No node has memory for it. What is not on flash is rebuilt, and passed on there.
void PlaceOnFlash(State& state, Buffer& buffer, const BroughtStep& record) {
  buffer.spill_order = ++state.last_spill_order;
  state.CountFlashDue(buffer);
  for (const auto& [node, share] : decltype(buffer.shares)(buffer.shares)) {
    state.SetShare(buffer, node, {share.bytes, share.bytes, share.bytes});
    if (const auto lacks = record.not_on_flash.find(node); lacks != record.not_on_flash.end()) {
      buffer.unsynced[node] = {state.index, std::min(lacks->second, share.bytes)};
    }
  }
  for (const NodeId node : record.copies_left_on) {
    if (node < state.nodes.size()) buffer.copies_left_on.insert(node);
  }
  buffer.reached_flash = record.reached_flash;
}

void TakeReleases(const Stream& stream, Buffer& buffer, const BroughtStep& record) {
  const auto release = [&](std::size_t group, Rank rank) {
    RankSet& released = buffer.groups[group].released;
    if (released.Lacks(rank)) released.Add(rank);
  };
  for (std::size_t group = 0; group < buffer.groups.size(); ++group) {
    buffer.handed_to |= std::uint64_t{1} << group;
    buffer.groups[group].gave_up = record.releases[group].gave_up;
    for (const Rank rank : record.releases[group].ranks) release(group, rank);
  }
  for (const auto& [noted, epoch] : ReleasedMeanwhile(stream, stream, buffer)) {
    release(noted.group, noted.rank);
  }
}

// Under the generation that its fragments have.
Buffer& Create(const Target& to, BroughtStep& record) {
  State& state = to.state;
  const Generation last = std::max(state.last_generation, record.generation);
  state.last_generation = Generation{static_cast<std::uint64_t>(record.generation) - 1};
  const Digest declared = DigestOfDeclaration(record.declaration);
  Buffer& buffer = CreateBuffer(state, to.name, record.step, declared,
                                std::make_shared<const Declaration>(std::move(record.declaration)));
  state.last_generation = last;
  to.stream.ForgetWriters();
  buffer.epoch = to.EraBefore(record.epoch) + std::min(AttemptOf(record.epoch), to.stream.attempt);
  buffer.declared_at = to.Before(record.declared_at);
  buffer.lasting_from = to.Before(std::max<LogIndex>(record.lasting_from, 1));
  buffer.moved_at = to.Before(record.moved_at);
  buffer.fingerprint = record.fingerprint;
  buffer.origin = Decode<decltype(buffer.origin)>(record.origin).value_or(std::nullopt);
  return buffer;
}

Status Take(const Target& to, BroughtStep& record) {
  State& state = to.state;
  Stream& stream = to.stream;
  if (stream.withheld_at != to.salvage || stream.remembered.contains(record.step) ||
      AbortedMeanwhile(stream, record.step, record.epoch)) {
    return {};
  }
  const auto malformed = [&] {
    return Fail(Code::kInvalidArgument, "{}: its record is malformed",
                NameOf(to.name, record.step));
  };
  const auto number = static_cast<std::uint64_t>(record.generation);
  if (record.step > kMaxStep || number == 0 || number > kMaxStep ||
      !CheckDeclaration(record.declaration) ||
      record.releases.size() != record.declaration.consumers.size()) {
    return malformed();
  }
  if (const Buffer* live = state.FindLive(stream, record.step)) {
    // The ledger's own record stays, unless fragments have moved since it was made.
    if (live->generation != record.generation || live->moved_at >= to.Before(record.moved_at)) {
      return {};
    }
    DropAsLost(state, stream, {record.step});
  } else if (state.buffers.contains(record.generation) ||
             state.remembered.contains(record.generation)) {
    return Fail(Code::kConflict, "{}: another step has its place", NameOf(to.name, record.step));
  }
  Buffer& buffer = Create(to, record);
  if (!TakeContents(state, buffer, record)) {
    DropAsLost(state, stream, {record.step});
    return malformed();
  }
  buffer.sealed.AddAll();
  PlaceOnFlash(state, buffer, record);
  TakeReleases(stream, buffer, record);
  SetReservation(state, buffer, buffer.stored_bytes);
  FreeIfReleased(state, buffer);
  return {};
}

}  // namespace

bool MayBeBrought(const State& state, Generation generation) {
  const auto number = static_cast<std::uint64_t>(generation);
  return std::ranges::any_of(state.missing_disks, [&](const auto& entry) {
    const auto& [salvage, missing] = entry;
    // A step from before the salvaged copy's era is known to it, or has ended.
    const std::uint64_t first = EraStart(std::min(missing.known_through, salvage - 1));
    return TakesSteps(state, salvage) && first <= number && number < salvage + kEraSpan / 2;
  });
}

BroughtHistory HistoryToBring(const State& copy, const Stream& stream) {
  BroughtHistory history{PortableRecord(stream), stream.era, {}};
  for (const Generation generation : std::views::values(stream.live)) {
    if (copy.buffers.at(generation).lasting()) history.lasting.push_back(generation);
  }
  return history;
}

BroughtStep RecordToBring(const Buffer& buffer) {
  BroughtStep record{.step = buffer.step,
                     .generation = buffer.generation,
                     .epoch = buffer.epoch,
                     .declared_at = buffer.declared_at,
                     .lasting_from = buffer.lasting_from,
                     .moved_at = buffer.moved_at,
                     .fingerprint = buffer.fingerprint,
                     .origin = Encode(buffer.origin),
                     .declaration = buffer.declaration(),
                     .shared = buffer.shared,
                     .copies_left_on = {buffer.copies_left_on.begin(), buffer.copies_left_on.end()},
                     .reached_flash = buffer.reached_flash};
  std::set<Digest> lists;
  for (const Put& put : buffer.puts) {
    Boxes boxes = buffer.tiles().BoxesAt(put.slot);
    for (const Cutting& cutting : boxes.cuttings) {
      if (cutting.part.list && lists.insert(*cutting.part.list).second) {
        record.lists.push_back(cutting.list->packed);
      }
    }
    PackedPlacement placement = Pack(buffer.placements[record.puts.size()].Copy());
    record.puts.push_back(
        {put.participant, put.contents, std::move(boxes.outline), std::move(placement)});
  }
  for (const GroupProgress& group : buffer.groups) {
    record.releases.push_back({group.released.Members(), group.gave_up});
  }
  for (const auto& [node, share] : buffer.shares) {
    const std::uint64_t rest = share.bytes - OnFlash(buffer, node);
    if (rest > 0 || buffer.unsynced.contains(node)) record.not_on_flash[node] = rest;
  }
  return record;
}

// These records fitted the ledger once, and to refuse them would lose steps. So they may take it
// past its budget, and new steps then wait.
Status Apply(State& state, Bring& bring) {
  const auto found = state.missing_disks.find(bring.salvage);
  if (found == state.missing_disks.end() || !TakesSteps(state, bring.salvage) ||
      !KnowsMore(found->second, bring.through)) {
    return {};
  }
  if (Status named = CheckName("stream", bring.stream); !named) return named;
  auto entry = state.streams.find(bring.stream);
  const bool added = entry == state.streams.end();
  if (added) entry = state.streams.emplace(bring.stream, Recall(state, bring.stream)).first;
  auto& [name, stream] = *entry;
  if (stream.went_on_after >= bring.salvage ||
      (!stream.live.empty() && stream.withheld_at != bring.salvage)) {
    if (added) state.streams.erase(entry);
    return Fail(Code::kConflict, "stream {} has gone on without them", Quoted(bring.stream));
  }
  if (added && state.dormant.Find(name) != nullptr) EndDormancy(state, name);
  MissingDisks& missing = found->second;
  missing.furthest = bring.through;
  missing.brought_at = stream.disk_due = state.disk_due = state.index;
  const Target target{state, bring.salvage, missing, name, stream};
  Status taken = std::visit([&](auto& what) { return Take(target, what); }, bring.what);
  ReckonStream(state, name, stream);
  if (state.metadata_bytes > MetadataBudget(state)) std::ignore = BorrowForNewStream(state);
  state.changes->streams.insert(name);
  return taken;
}

bool AbortedMeanwhile(const Stream& stream, Step step, Epoch declared_in) {
  return std::ranges::any_of(stream.ended_meanwhile, [&](const auto& entry) {
    const auto& [consumer, epoch] = entry.first;
    return consumer.observes() && AttemptOf(epoch) >= AttemptOf(declared_in) &&
           entry.second.Has(step);
  });
}

std::vector<std::pair<Vouch::Released, Epoch>> ReleasedMeanwhile(const Stream& notes,
                                                                 const Stream& history,
                                                                 const Buffer& buffer) {
  std::vector<std::pair<Vouch::Released, Epoch>> releases;
  const Attempt attempt = AttemptOf(buffer.epoch);
  for (const auto& [by, steps] : notes.ended_meanwhile) {
    const auto& [consumer, epoch] = by;
    const std::optional<std::size_t> group = FindGroup(buffer.declaration(), consumer.group);
    // The salvaged ledger could not tell that a release by number was of an earlier attempt's step.
    const bool outdated = EraOf(epoch) != EraOf(buffer.epoch) &&
                          LastReadIn(history, consumer).value_or(attempt) < attempt;
    if (outdated || !group || epoch < buffer.epoch || !steps.Has(buffer.step)) continue;
    releases.push_back(
        {{buffer.generation, static_cast<std::uint32_t>(*group), consumer.rank}, epoch});
  }
  return releases;
}

void NoteMeanwhile(State& state, Stream& stream, const StreamCommand& command) {
  const LogIndex salvage = OpenSalvage(state);
  if (stream.went_on_after >= salvage) return stream.ended_meanwhile.clear();
  const auto note = [&](const Consumer& consumer, Step step) {
    if (step > kMaxStep || stream.ended_meanwhile.size() >= kMaxRanks) return;
    stream.ended_meanwhile[{consumer, command.epoch}].Add(step);
  };
  const StreamCommand::Action& action = command.action;
  if (const auto* release = std::get_if<Release>(&action)) {
    if (!CheckName("group", release->consumer.group)) return;
    note(release->consumer, release->step);
  } else if (const auto* abort = std::get_if<Abort>(&action)) {
    note({}, abort->step);
  } else if (std::holds_alternative<Rewind>(action) || std::holds_alternative<Import>(action) ||
             (std::holds_alternative<Declare>(action) &&
              stream.newest.declared_at == state.index)) {
    stream.went_on_after = salvage;
    stream.ended_meanwhile.clear();
  } else {
    return;
  }
  stream.disk_due = state.disk_due = state.index;
}

}  // namespace sluice::core
