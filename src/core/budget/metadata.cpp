// Every figure is a literal: a size that the compiler gave would differ between builds, and
// replicas would decide differently. MetadataCount.CoversTheHeapAndTheSnapshots holds them to the
// real ones.
#include "core/budget/metadata.h"

#include <algorithm>
#include <ranges>

namespace sluice::core {
namespace {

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

std::uint64_t HeapOf(const Dims& dims) {
  constexpr std::size_t kInlineAxes = 4;
  return dims.size() > kInlineAxes ? Block(dims.size() * 8) : 0;
}

// An entry of a pool, and the block that shares the value.
constexpr std::uint64_t kInternedDeclaration = Cost(308, 28);
constexpr std::uint64_t kInternedLayout = Cost(164, 28);

constexpr std::uint64_t kPut = Cost(69, 28);
constexpr std::uint64_t kPlacement = Cost(119, 28);
constexpr std::uint64_t kSealMark = Cost(16, 10);
constexpr std::uint64_t kShare = Cost(64, 20);
// A step's number, an attempt's id, or the like, in a tree.
constexpr std::uint64_t kNote = Cost(64, 16);
// The leader's warden also watches each lease.
constexpr std::uint64_t kWatched = 96;
constexpr std::uint64_t kPin = Cost(112 + kWatched, 28);
// The record itself, and what the node's keeper, warden and gateway keep about it.
constexpr std::uint64_t kBuffer = Cost(1776, 96);
constexpr std::uint64_t kStream = Cost(1408, 64);
constexpr std::uint64_t kGroup = Cost(160, 24);
constexpr std::uint64_t kBehind = Cost(24, 5);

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

std::uint64_t PutCost(const Striping& striping, std::uint64_t fragments) {
  return kPut + kPlacement + Cost(4 * fragments, 2 * fragments + striping.width());
}

std::uint64_t TiledCost(std::uint64_t patches, std::uint64_t axes) {
  constexpr std::uint64_t kLayout = Cost(191, 20);
  // A patch's ranges, their share of the tree's bounds, and three indices.
  constexpr std::uint64_t kAxis = 36;
  return kLayout + patches * (axes * kAxis + 24);
}

}  // namespace

std::uint64_t MetadataBudget(const State& state) {
  // The rest is for the feed's recent entries, and queues to peers.
  return state.least_ledger_bytes / 4 * 3;
}

std::uint64_t MaxRequestItems(const State& state) {
  constexpr std::uint64_t kLeastRoom = 8 * kMiB;  // Of every node's fixed share of memory.
  // A gateway holds the request, and unpacks it again from the log to check it.
  constexpr std::uint64_t kItemBytes = 640;
  return (kLeastRoom + MetadataBudget(state) / 6) / kItemBytes;
}

std::uint64_t MetadataOf(const Declaration& declaration) {
  std::uint64_t heap =
      Vector(declaration.arrays.size(), 184) + Vector(declaration.consumers.size(), 40);
  for (const ArraySpec& array : declaration.arrays) {
    heap += HeapOf(array.name) + Vector(array.shape.size(), 8) + Block(array.fill.size()) +
            Vector(array.dims.size(), 32) + HeapOf(array.units) + HeapOf(array.attributes);
    for (const std::string& dim : array.dims) heap += HeapOf(dim);
  }
  for (const ConsumerGroup& group : declaration.consumers) heap += HeapOf(group.name);
  heap += HeapOf(declaration.attributes);
  return kInternedDeclaration + Cost(heap, Encode(declaration).size());
}

std::uint64_t MetadataOf(const Layout& layout) {
  std::uint64_t heap = Vector(layout.size(), 120);
  for (const Patch& patch : layout) heap += HeapOf(patch.box.start) + HeapOf(patch.box.count);
  return kInternedLayout + Cost(heap, Encode(layout).size());
}

std::uint64_t MetadataOf(const Placement& put) { return PutCost(put.striping, put.nodes.size()); }

std::uint64_t MetadataOf(const WriterLease& writer) {
  return Cost(112 + kWatched, 28) + NameCost(writer.host);
}

std::uint64_t MetadataOf(const Predecessor& writer) {
  return Cost(128, 40) + NameCost(writer.lease.host);
}

std::uint64_t MetadataOf(const Buffer& buffer) {
  std::uint64_t pin = kPin;
  for (const ConsumerGroup& group : buffer.declaration().consumers) {
    pin = std::max(pin, kPin + NameCost(group.name));
  }
  return EmptyBufferMetadata(buffer.declaration()) + NameCost(buffer.stream) +
         CostOf(buffer.shared) + buffer.shares.size() * kShare + buffer.fenced.size() * kNote +
         (buffer.pins.size() + buffer.unpinned_at.size()) * pin;
}

std::uint64_t MetadataOf(const Stream& stream, const std::string& name) {
  const std::size_t notes = stream.freed.intervals.size() + stream.given_up.size() +
                            stream.aborted.size() + stream.rewinds.size() + stream.lost.size() +
                            stream.missed.size() + stream.reopeners.size() +
                            stream.checked_cuts.size();
  constexpr std::uint64_t kNamedNote = kNote + Cost(kMaxNameBytes + 64, kMaxNameBytes);
  std::uint64_t bytes = kStream + 3 * NameCost(name) + notes * kNote +
                        (stream.retired.size() + stream.giving_up.size()) * kNamedNote;
  bytes += stream.last_seals.size() * kSealMark;
  bytes += stream.withdrawn.last.size() * kNote;
  for (const auto& [named, group] : stream.groups) {
    bytes += kGroup + NameCost(named) + group.behind.size() * kBehind;
  }
  if (stream.loss) {
    for (const auto& [named, told] : stream.loss->told) {
      bytes += kNote + NameCost(named) + RanksCost(told.members.size());
    }
  }
  for (const RankSet& told : std::views::values(stream.giving_up)) {
    bytes += RanksCost(told.members.size());
  }
  return bytes;
}

std::uint64_t MetadataOf(const DormantStreams& dormant) {
  return dormant.entries.size() * Cost(17, 12) + dormant.records.size() * Cost(96, 4) +
         Cost(dormant.encoded_bytes, dormant.encoded_bytes);
}

std::uint64_t RememberedPutsMetadata(const Buffer& buffer) { return buffer.puts.size() * kPut; }

std::uint64_t SealMarksMetadata(const Stream& stream, const Declaration& declaration) {
  const std::uint64_t marks =
      std::max<std::uint64_t>(stream.last_seals.size(), declaration.participants);
  return (marks - stream.last_seals.size()) * kSealMark;
}

std::uint64_t EmptyBufferMetadata(const Declaration& declaration) {
  std::uint64_t bytes = kBuffer + RanksCost(declaration.participants);
  for (const ConsumerGroup& group : declaration.consumers) bytes += RanksCost(group.ranks);
  return bytes;
}

std::uint64_t EmptyTilingMetadata() {
  constexpr std::uint64_t kSmallTrees = 512;
  return Cost(312 + kSmallTrees, 32);
}

std::uint64_t TiledMetadata(const Layout& layout, const Tiling& tiling) {
  return TiledCost(layout.size(), tiling.axes());
}

std::uint64_t FillingMetadata(const State& state, const Buffer& buffer) {
  const std::uint64_t puts = buffer.declaration().participants;
  const Striping striping = Striping::For(std::max<std::uint64_t>(buffer.expected_bytes / puts, 1),
                                          state.policy.data, state.policy);
  return puts * PutCost(striping, striping.fragments()) + state.nodes.size() * kShare;
}

std::uint64_t LeastMetadata(const Declaration& declaration) {
  const std::uint64_t participant =
      MetadataOf(Layout{{.box = {{0}, {1}}}}) + TiledCost(1, 2) + MetadataOf(WriterLease{});
  return MetadataOf(declaration) + EmptyBufferMetadata(declaration) +
         declaration.participants * (participant + kPut + kPlacement + kSealMark);
}

}  // namespace sluice::core
