// Every figure is a literal: a size that the compiler gave would differ between builds, and
// replicas would decide differently. MetadataCount.CoversTheHeapAndTheSnapshots holds them to the
// real ones.
#include "core/records/metadata.h"

#include <algorithm>
#include <ranges>

#include "base/small_puts.h"
#include "protocol/declaration.h"

namespace sluice::core {
namespace {

constexpr std::uint64_t kNodeInList = 8;
constexpr std::uint64_t Cost(std::uint64_t heap_bytes, std::uint64_t encoded_bytes) {
  return heap_bytes + kSnapshotCopies * encoded_bytes;
}

// What the allocator takes for a request. A large one may get pages of its own.
constexpr std::uint64_t Block(std::uint64_t bytes) {
  if (bytes >= 128 * kKiB) return bytes + 8 * kKiB;
  return bytes == 0 ? 0 : std::max<std::uint64_t>(RoundUp(bytes + 8, 16), 32);
}

// Decoding gives only short vectors their exact size. One that has grown may be half empty.
constexpr std::uint64_t Vector(std::uint64_t items, std::uint64_t item_bytes) {
  return Block(items * item_bytes * (items > codec::kTrustedLength ? 2 : 1));
}

std::uint64_t HeapOf(const std::string& text) {
  constexpr std::size_t kInlineBytes = 15;
  return text.size() > kInlineBytes ? Block(std::max(text.size(), 2 * kInlineBytes) + 1) : 0;
}

// An entry of a pool, and the block that shares the value.
constexpr std::uint64_t kInternedDeclaration = Cost(324, 30);
constexpr std::uint64_t kInternedList = Cost(416, 32);

// Vectors of these are at most a fifth empty, and a PlaceTable takes up to 11 bytes an item.
constexpr std::uint64_t kPut = Cost(20 + 11, 16);
constexpr std::uint64_t kPlacement = 5 + 11;
constexpr std::uint64_t kSharer = Cost(20, 12);
constexpr std::uint64_t kLayout = 50 + 11;
constexpr std::uint64_t kSealMark = Cost(4, 5);
constexpr std::uint64_t kMovedPut = Cost(112, 6);
constexpr std::uint64_t kMove = Cost(16, 7);
constexpr std::uint64_t kFixedCount = Cost(64, 22);
constexpr std::uint64_t kFixedBand = Cost(16, 20);
constexpr std::uint64_t kFixedPut = Cost(30, 25);
constexpr std::uint64_t kShare = Cost(64, 20);
// A step's number, an attempt's id, or the like, in a tree.
constexpr std::uint64_t kNote = Cost(64, 16);
// Of one group, while the stream has steps.
constexpr std::uint64_t kOwedSteps = Cost(320, 0);
// The leader's warden also watches each lease.
constexpr std::uint64_t kWatched = 96;
constexpr std::uint64_t kPin = Cost(112 + kWatched, 28);
// The record itself, and what the node's keeper, warden and gateway keep about it.
constexpr std::uint64_t kStep = Cost(1776, 96);
// A store's index has a table for each step that it holds a part of, however small.
constexpr std::uint64_t kFragmentTable = 1120;
constexpr std::uint64_t kStream = Cost(1920, 104);
constexpr std::uint64_t kGroup = Cost(224, 32);
constexpr std::uint64_t kWorkerNotes = Cost(64, 12);
constexpr std::uint64_t kWorkerNote = Cost(80, 32);
constexpr std::uint64_t kReleasers = Cost(sizeof(Releasers) + 8, 20);
constexpr std::uint64_t kReadMarks = Cost(16 + 48, 8 * kMostReadMarks);
constexpr std::uint64_t kRunOfRanks = Cost(80, 24);

std::uint64_t NameCost(const std::string& name) { return Cost(HeapOf(name), name.size() + 2); }

std::uint64_t HeapOf(const std::vector<Attribute>& attributes) {
  std::uint64_t heap = Vector(attributes.size(), 96);
  for (const Attribute& attribute : attributes) {
    heap += HeapOf(attribute.name) + Block(attribute.numbers.size()) +
            Vector(attribute.texts.size(), 32);
    for (const std::string& text : attribute.texts) heap += HeapOf(text);
  }
  return heap;
}

std::uint64_t CostOf(const SharedValues& values) {
  std::uint64_t cost = 0;
  for (const Bytes& value : std::views::values(values)) {
    cost += Cost(80 + Block(value.size()), value.size() + 6);
  }
  return cost;
}

std::uint64_t RanksCost(std::uint64_t ranks) { return Cost(112 + Block(ranks / 4 + 8), ranks + 8); }

// Bytes that are kept as they are encoded.
constexpr std::uint64_t Packed(std::uint64_t bytes) { return Cost(bytes + bytes / 4, bytes); }

// A store's own memory for its index suffices for an arena of whole blocks, and for nothing on
// flash. These are twice the most that a fragment takes, since a node may get more than its part.
std::uint64_t EntriesCost(const State& state, const Striping& put) {
  constexpr std::uint64_t kInMemory = 220;
  constexpr std::uint64_t kOnFlash = 150;
  if (put.bytes < kBlockBytes) return DivideUp(kInMemory * put.width(), Members(state));
  return state.flash_spread > 0 ? DivideUp(kOnFlash * put.fragments(), state.flash_spread) : 0;
}

std::uint64_t PutCost(const Striping& striping, std::uint64_t nodes_bytes, std::uint64_t lengths) {
  return kPut + kPlacement + Packed(Placements::BytesOf(striping, nodes_bytes, lengths));
}

std::uint64_t SeriesCost(ByteView contents) {
  return contents.empty() ? 0 : Cost(50 + Block(contents.size()), 12 + contents.size());
}

std::uint64_t ListedCost(std::uint64_t bytes) {
  return bytes == 0 ? 0 : Cost(80 + Block(bytes), 12 + bytes);
}

std::uint64_t TiledCost(std::uint64_t outline_bytes, const Tiling::Addition& addition,
                        std::uint64_t axes) {
  // A box's ranges, a seventh as much in bounds, its number, and whose it is.
  const std::uint64_t box = 19 * axes + 4 + 10;
  constexpr std::uint64_t kUseOfList = 200;
  return kLayout + Packed(codec::VarintBytes(outline_bytes) + outline_bytes) +
         addition.indexed_boxes * box + addition.uses_of_lists * kUseOfList;
}

// If the puts are packed and of equal size, and each chooses among a few more nodes than a stripe
// has.
std::uint64_t EvenPutCost(const State& state, std::uint64_t bytes, std::uint64_t puts) {
  const std::uint64_t each = std::max<std::uint64_t>(bytes / puts, 1);
  const Striping striping =
      std::ranges::max(Striping::For(each, state.policy.data, state.policy),
                       FinerStriping(each, state.policy.data, state.policy), {}, &Striping::data);
  const std::uint64_t nodes_bytes =
      striping.stripes() == 1 ? 2 * striping.width() : 32 + striping.fragments() / 2;
  const std::uint64_t lengths =
      striping.fragment_bytes > kBlockBytes ? striping.data_fragments() : 0;
  return PutCost(striping, 2 + nodes_bytes, lengths) + EntriesCost(state, striping);
}

}  // namespace

std::uint64_t OwnBudget(const Overview& state) {
  // The rest is for the feed's recent entries, and queues to peers.
  return state.least_ledger_bytes / 4 * 3;
}

bool CouldReplay(const Overview& state, std::uint64_t replicated_bytes) {
  const std::uint64_t room = std::max(state.lent_bytes(), state.replicated_bytes());
  return Excess(replicated_bytes, room + room / 8) / 2 <= OwnBudget(state);
}

std::uint64_t MaxRequestItems(const Overview& state) {
  constexpr std::uint64_t kLeastRoom = 8 * kMiB;  // Of every node's fixed share of memory.
  // A gateway holds the request, and unpacks it again from the log to check it.
  constexpr std::uint64_t kItemBytes = 640;
  return (kLeastRoom + OwnBudget(state) / 6) / kItemBytes;
}

std::uint64_t MetadataOf(const Declaration& declaration) {
  std::uint64_t heap =
      Vector(declaration.arrays.size(), 192) + Vector(declaration.consumers.size(), 40);
  for (const ArraySpec& array : declaration.arrays) {
    heap += HeapOf(array.name) + Vector(array.shape.size(), 8) + Block(array.fill.size()) +
            Vector(array.dims.size(), 32) + HeapOf(array.units) + HeapOf(array.attributes);
    for (const std::string& dim : array.dims) heap += HeapOf(dim);
  }
  for (const ConsumerGroup& group : declaration.consumers) heap += HeapOf(group.name);
  heap += HeapOf(declaration.attributes);
  return kInternedDeclaration + Cost(heap, Encode(declaration).size());
}

std::uint64_t MetadataOf(const BoxList& list) {
  const std::uint64_t boxes = list.size();
  return kInternedList + Block(4 * boxes) + Block(8 * boxes + 8) +
         Cost(Block(list.packed.size()), list.packed.size());
}

std::uint64_t MetadataOf(const State& state, const StagedStep& staged, const PackedPlacement& put,
                         const BatchedPart& part) {
  const std::uint64_t batched = (part.shares() ? kSharer : 0) + SeriesCost(part.series) +
                                ListedCost(part.listed.size() * sizeof(std::uint64_t));
  if (part.follows) return kPut + batched;
  return batched + PutCost(put.striping, put.nodes.size(), put.lengths.size()) +
         IndexMetadata(state, staged, put.striping);
}

std::uint64_t IndexMetadata(const State& state, const StagedStep& staged, const Striping& put) {
  return (staged.contents.puts.empty() ? kFragmentTable : 0) + EntriesCost(state, put);
}

std::uint64_t LeasedMetadata(const Leases::Entry& entry) {
  return Cost(40, 20 + codec::VarintBytes(entry.opened_at) + codec::VarintBytes(entry.tenure));
}

std::uint64_t LeasedMetadata(SessionId /*session*/) { return Cost(10 + kWatched, 10); }

std::uint64_t LeasedMetadata(const std::string& host) { return 40 + NameCost(host); }

std::uint64_t LeasedMetadata(const RunName& run) { return Cost(56, 3) + NameCost(run.name); }

std::uint64_t MetadataOf(const StagedStep& staged) {
  std::uint64_t pin = kPin;
  std::uint64_t subscribed = 0;
  for (std::size_t place = 0; place < staged.holders.groups.size(); ++place) {
    pin = std::max(pin, kPin + NameCost(staged.GroupName(place)));
    const GroupProgress& group = staged.holders.groups[place];
    const std::size_t ranks = group.released.members.size();
    subscribed += group.subscriber.empty()
                      ? AddedRanksMetadata(staged.declaration().consumers[place].ranks, ranks)
                      : SubscribedGroupMetadata(group.subscriber, ranks);
  }
  // So that a ledger which such steps have filled can still take their first subscriber.
  if (staged.holders.awaits_subscriber) subscribed += AwaitedGroupMetadata();
  std::uint64_t runs = NameCost(staged.authors.run.name);
  for (const auto& [name, puts, seals, shared] : staged.repeats.runs) {
    runs += NameCost(name) +
            (8 + puts.notes() + seals.notes() + (shared ? shared->notes() : 0)) * kNote;
  }
  std::uint64_t fixed =
      (staged.contents.fixed_counts.size() + staged.contents.fixed_given_up.size()) * kFixedCount;
  if (const std::optional<FixedParts>& parts = staged.contents.fixed_parts)
    fixed += parts->puts.size() * kFixedPut + parts->unsealed.size() * kNote;
  return LeastStepMetadata(staged) + subscribed + runs + fixed +
         staged.contents.placements.moves.size() * kMovedPut +
         staged.contents.placements.moved * kMove + CostOf(staged.contents.shared) +
         (staged.storage.shares.size() + staged.flash.owed.size() + staged.storage.shedding.size() +
          staged.flash.copies_left_on.size()) *
             kShare +
         staged.flash.unwritten.size() * kNodeInList + staged.fences.puts.size() * kNote +
         (staged.opens.pins.size() + staged.opens.unpinned_at.size() +
          staged.opens.told_incomplete.size() + staged.opens.dropped.size() +
          staged.opens.dropped_by_script.size()) *
             pin;
}

std::uint64_t MetadataOf(const Stream& stream, const std::string& name) {
  const std::size_t notes =
      stream.history.freed.notes() + stream.writers.former.missed.notes() +
      stream.writers.former.detached.notes() + stream.writers.former.closed.notes() +
      stream.history.given_up.size() + stream.history.aborted.size() +
      stream.epochs.rewinds.size() + stream.gaps.ahead.notes() + stream.gaps.passed.notes() +
      stream.gaps.doubted.notes() + stream.ancestors.size() + stream.writers.lost.size() +
      stream.writers.missed.size() + stream.ending.reopeners.size() +
      stream.lists.checked_cuts.size() + stream.history.rewound_aborts.size();
  constexpr std::uint64_t kNamedNote = kNote + Cost(kMaxNameBytes + 64, kMaxNameBytes);
  std::uint64_t bytes =
      kStream + 3 * NameCost(name) + notes * kNote + stream.readers.retired.size() * kNamedNote;
  bytes += stream.writers.last_seals.size() * kSealMark + stream.writers.leases.metadata_bytes +
           stream.writers.fenced.metadata_bytes +
           stream.writers.former.tenures.runs.size() * kRunOfRanks;
  bytes += stream.readers.withdrawn.last.size() * kNote;
  if (!stream.steps.live.empty()) bytes += stream.news.groups.size() * kOwedSteps;
  if (stream.loss)
    bytes += (stream.loss->dropped.notes() + stream.loss->kept.notes()) * kNote +
             stream.loss->earlier_for.size() * kNamedNote;
  bytes += stream.early_pins.waiting.size() * 2 * kNamedNote;
  bytes += Cost(Block(stream.mark.size()), stream.mark.size());
  if (const Bytes& note = stream.lasting_note; !note.empty())
    bytes += Cost(Block(note.size()), note.size());
  if (const auto& note = stream.parting_note) bytes += Cost(Block(note->size()), note->size());
  for (const auto* groups : {&stream.news.groups, &stream.news.leavers}) {
    for (const auto& [named, group] : *groups) {
      bytes += kGroup + NameCost(named) + group.behind.runs.size() * kRunOfRanks;
      const auto& [archive, by_archive, by_others] = group.releasers;
      bytes += kReleasers + (by_archive.notes() + by_others.notes()) * kNote;
      bytes += kWorkerNotes + group.workers.size() * kWorkerNote;
      if (group.newcomers) bytes += group.newcomers->heard.size() * kNote;
    }
  }
  for (const auto& [named, marks] : stream.readers.marks) {
    bytes += Cost(128, 2) + NameCost(named) + marks.runs.size() * (kRunOfRanks + kReadMarks);
  }
  for (const auto& [named, marks] : stream.readers.discarded_marks) {
    bytes += Cost(128, 2) + NameCost(named) + marks.runs.size() * (kRunOfRanks + kReadMarks);
  }
  for (const auto& [named, marks] : stream.readers.scripts) {
    bytes += Cost(128, 2) + NameCost(named) + marks.runs.size() * kRunOfRanks;
  }
  bytes += ArrayNamesMetadata(stream.subscriptions.arrays_had.size());
  if (stream.fixed)
    bytes += stream.fixed->counts.size() * kFixedCount + stream.fixed->bands.size() * kFixedBand;
  bytes += stream.subscriptions.waiting.notes() * kNote;
  for (const auto& [named, subscriber] : stream.subscriptions.groups) {
    bytes += MetadataOf(subscriber, named);
  }
  for (const std::string& named : std::views::keys(stream.subscriptions.left)) {
    bytes += Cost(96, 10) + NameCost(named);
  }
  for (const auto& [named, claim] : stream.claims) {
    bytes += kGroup + NameCost(named) + NameCost(claim.path);
  }
  bytes += stream.subscriptions.sizes.by_hash.size() * GroupSizeMetadata();
  for (const Consumer& consumer : std::views::keys(stream.news.postponed)) {
    bytes += Cost(128, 36) + NameCost(consumer.group);
  }
  if (stream.origin) bytes += (1 + stream.origin->steps.notes()) * kNote;
  if (stream.loss) {
    for (const std::string& named : std::views::keys(stream.loss->later_for)) {
      bytes += Cost(96, 10) + NameCost(named);
    }
    for (const auto& [named, told] : stream.loss->told) {
      bytes += kNote + NameCost(named) + RanksCost(told.members.size());
    }
  }
  for (const auto& [key, told] : stream.give_ups.newest) {
    bytes += kNote + NameCost(key.second) + RanksCost(told.members.size());
  }
  for (const auto& [named, untold] : stream.give_ups.older) {
    bytes += kGroup + NameCost(named) + untold.steps.notes() * kNote +
             untold.from.runs.size() * kRunOfRanks;
  }
  return bytes;
}

std::uint64_t MetadataOf(const DormantStreams& dormant) {
  return dormant.streams * Cost(28, 20) + dormant.pages.size() * Cost(112, 5) +
         dormant.records.size() * Cost(112, 12) +
         Cost(dormant.encoded_bytes, dormant.encoded_bytes);
}

std::uint64_t MetadataOf(const CatalogRecord& record) {
  // With what the leader and the node's keepers note about it.
  std::uint64_t bytes = Cost(1024, 96) + record.summary.parts.size() * Cost(24, 16);
  if (record.edition) {
    bytes += record.edition->pages.size() * Cost(96, 11 + 2 * kPageCopies) +
             record.edition->holders.size() * Cost(8, 3);
  }
  return bytes;
}

std::uint64_t PagesMetadata(const State& state, std::uint64_t bytes) {
  // A file in memory takes whole blocks. A node may be drawn twice as often as is its due.
  const std::uint64_t all = RoundUp(bytes, kBlockBytes);
  return std::min(all, DivideUp(2 * kPageCopies * all, Members(state)));
}

std::uint64_t RecalledMetadata(const State& state, std::optional<CatalogUse> use) {
  std::uint64_t bytes = 0;
  for (const Generation generation : state.catalogs.recalled) {
    if (use && state.catalogs.records.at(generation).use != use) continue;
    bytes += state.steps.at(generation).metadata.whole;
  }
  return bytes;
}

std::uint64_t LeastStepMetadata(const StagedStep& staged) {
  return EmptyStepMetadata(staged.declaration()) + NameCost(staged.stream) +
         RanksCost(staged.sealed.members.size()) - RanksCost(staged.declaration().participants);
}

std::uint64_t RememberedPutsMetadata(const StagedStep& staged) {
  std::uint64_t bytes = staged.contents.puts.size() * kPut;
  for (const Batches::Series& series : staged.contents.batches.series)
    bytes += SeriesCost(series.contents);
  for (const Bytes& layouts : std::views::values(staged.contents.batches.listed))
    bytes += ListedCost(layouts.size());
  return bytes;
}

std::uint64_t SealMarksMetadata(const Stream& stream, const Declaration& declaration) {
  const std::uint64_t marks =
      std::max<std::uint64_t>(stream.writers.last_seals.size(), declaration.participants);
  return (marks - stream.writers.last_seals.size()) * kSealMark;
}

std::uint64_t EmptyStepMetadata(const Declaration& declaration) {
  std::uint64_t bytes = kStep + RanksCost(declaration.participants);
  for (const ConsumerGroup& group : declaration.consumers) bytes += RanksCost(group.ranks);
  return bytes;
}

std::uint64_t MetadataOf(const Subscriber& subscriber, const std::string& name) {
  const std::vector<std::string>& arrays = subscriber.terms.arrays;
  std::uint64_t bytes =
      Cost(672 + Vector(arrays.size(), 32), 83) + NameCost(name) +
      (subscriber.lag.untold.notes() + subscriber.lag.taken_back.notes()) * kNote +
      subscriber.lag.had.size() * RanksCost(subscriber.terms.ranks);
  for (const std::string& array : arrays) bytes += NameCost(array);
  // Each step that it holds counts its own entry.
  for (const StepSet& told : std::views::values(subscriber.lag.told_with)) {
    bytes += (2 + told.notes()) * kNote;
  }
  if (const std::optional<Workers>& workers = subscriber.workers) {
    bytes += workers->claims.size() * Cost(144, 48) + workers->redelivered.size() * kNote;
  }
  return bytes;
}

std::uint64_t SubscribedGroupMetadata(const std::string& name, std::uint64_t ranks) {
  return RanksCost(ranks) + NameCost(name) + Cost(160, 24);
}

std::uint64_t AddedRanksMetadata(std::uint64_t before, std::uint64_t after) {
  return Excess(RanksCost(after), RanksCost(before));
}

std::uint64_t ArrayNamesMetadata(std::size_t names) {
  return names == 0 ? 0 : Cost(Block(4 * names), 5 * names);
}

std::uint64_t GroupSizeMetadata() { return kNote; }

std::uint64_t AwaitedGroupMetadata() { return SubscribedGroupMetadata("", 256); }

std::uint64_t SubscribedGroupsMetadata(const Stream& stream) {
  std::uint64_t bytes = 0;
  for (const auto& [name, subscriber] : stream.subscriptions.groups) {
    bytes += SubscribedGroupMetadata(name, subscriber.terms.ranks);
  }
  return bytes;
}

std::uint64_t EmptyTilingMetadata() {
  // With the index's newest boxes, which are in a vector that doubles.
  return Cost(1536, 32);
}

std::uint64_t TiledMetadata(const Boxes& boxes, const Tiling::Addition& addition,
                            std::size_t axes) {
  return TiledCost(boxes.outline.size(), addition, axes);
}

std::uint64_t FillingMetadata(const State& state, const StagedStep& staged) {
  const std::uint64_t puts = staged.declaration().participants;
  return puts * EvenPutCost(state, staged.expected_bytes, puts) + Members(state) * kShare +
         kFragmentTable;
}

std::uint64_t LeastLayoutsMetadata(const Declaration& declaration) {
  const std::uint64_t axes = Tiling::AxesFor(declaration);
  // A start that tells the ranks apart, and one byte for each other number.
  const std::uint64_t outline = 3 + 2 * axes + codec::VarintBytes(declaration.participants);
  return declaration.participants * TiledCost(outline, {.indexed_boxes = 1}, axes);
}

std::uint64_t LeastMetadata(const State& state, const Declaration& declaration) {
  const std::uint64_t ranks = declaration.participants;
  const std::uint64_t put = EvenPutCost(state, ExpectedBytes(declaration), ranks);
  return MetadataOf(declaration) + EmptyStepMetadata(declaration) +
         LeastLayoutsMetadata(declaration) + kFragmentTable +
         ranks * (put + LeasedMetadata(Leases::Entry{}) + kSealMark);
}

}  // namespace sluice::core
