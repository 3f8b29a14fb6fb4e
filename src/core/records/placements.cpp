#include "core/records/placements.h"

#include <algorithm>
#include <limits>

#include "base/growth.h"

namespace sluice::core {
namespace {

constexpr std::size_t kIdBytes = 8;

struct ShortStriping {
  std::uint64_t bytes = 0;
  std::uint32_t fragment_blocks = 0;
  // Four times the data fragments, plus the parity, plus kHasLengths if the put has those.
  std::uint32_t columns = 0;
};
constexpr std::uint32_t kHasLengths = 128;
static_assert(4 * kMaxDataFragments + kMaxParityFragments < kHasLengths);

ShortStriping Shortened(const Striping& striping, bool has_lengths) {
  return {striping.bytes, static_cast<std::uint32_t>(striping.fragment_bytes / kBlockBytes),
          4 * striping.data + striping.parity + (has_lengths ? kHasLengths : 0)};
}

std::uint64_t IdAt(const Placements& placements, std::uint32_t index) {
  const std::byte* start = &placements.packed[placements.lookups->starts[index]];
  return boost::endian::load_little_u64(reinterpret_cast<const unsigned char*>(start));
}

struct PlacementRecord {
  Striping striping;
  std::size_t nodes_at = 0;
  std::size_t lengths = 0;  // How many follow the nodes.
};

PlacementRecord RecordAt(const Bytes& packed, std::size_t start) {
  codec::Reader reader(ByteView(packed).subspan(start + kIdBytes));
  const auto [bytes, blocks, columns] = reader.Next<ShortStriping>();
  const Striping striping{bytes, static_cast<std::uint32_t>(blocks * kBlockBytes),
                          columns % kHasLengths / 4, columns % 4};
  return {striping, packed.size() - reader.rest().size(),
          columns >= kHasLengths ? striping.data_fragments() : 0};
}

void Index(Placements& placements, std::size_t start) {
  Check(start <= std::numeric_limits<std::uint32_t>::max(), "a step's placements fit 4 GiB");
  PushBack(placements.lookups->starts, start);
  placements.lookups->by_id.Add([&](std::uint32_t index) { return IdAt(placements, index); });
}

}  // namespace

PlacementView PlacementView::Of(const PackedPlacement& placement) {
  const Striping& striping = placement.striping;
  return {
      placement.put, striping, {{placement.nodes.data(), striping.fragments()}}, placement.lengths};
}

Stripe PlacementView::StripeAt(std::uint64_t stripe) const {
  Stripe members(striping.width(), boost::container::default_init);
  const std::uint64_t first = stripe * members.size();
  for (std::size_t column = 0; column < members.size(); ++column) {
    members[column] = nodes.packed[first + column];
  }
  if (nodes.moves == nullptr) return members;
  for (auto move = nodes.moves->lower_bound(first);
       move != nodes.moves->end() && move->first < first + members.size(); ++move) {
    members[move->first - first] = move->second;
  }
  return members;
}

bool PlacementView::MayUse(NodeId node) const {
  for (std::size_t place = 0; place < nodes.packed.choices(); ++place) {
    if (nodes.packed.Choice(place) == node) return true;
  }
  return nodes.moves != nullptr &&
         std::ranges::any_of(*nodes.moves, [&](const auto& move) { return move.second == node; });
}

Placement PlacementView::Copy() const {
  Placement copy{
      put, striping, std::vector<NodeId>(nodes.size()), {lengths.begin(), lengths.end()}};
  for (std::size_t fragment = 0; fragment < nodes.size(); ++fragment) {
    copy.nodes[fragment] = nodes[fragment];
  }
  return copy;
}

PlacementView Placements::operator[](std::size_t index) const {
  const auto [striping, nodes_at, lengths] = RecordAt(packed, lookups->starts[index]);
  const PackedNodes nodes(&packed[nodes_at], striping.fragments());
  const auto found = moves.find(index);
  return {PutId{IdAt(*this, index)},
          striping,
          {nodes, found != moves.end() ? &found->second : nullptr},
          ByteView(packed).subspan(nodes_at + nodes.bytes(), lengths)};
}

std::optional<std::uint32_t> Placements::IndexOf(PutId put) const {
  const auto id = static_cast<std::uint64_t>(put);
  return lookups->by_id.Find(id, [&](std::uint32_t index) { return IdAt(*this, index) == id; });
}

std::optional<PlacementView> Placements::Find(PutId put) const {
  const std::optional<std::uint32_t> index = IndexOf(put);
  return index ? std::optional((*this)[*index]) : std::nullopt;
}

std::size_t Placements::BytesOf(const Striping& striping, std::size_t nodes_bytes,
                                std::size_t lengths) {
  const auto [bytes, blocks, columns] = Shortened(striping, lengths > 0);
  return kIdBytes + codec::VarintBytes(bytes) + codec::VarintBytes(blocks) +
         codec::VarintBytes(columns) + nodes_bytes + lengths;
}

void Placements::Add(const PackedPlacement& placement) {
  const std::size_t start = packed.size();
  MakeRoomFor(BytesOf(placement.striping, placement.nodes.size(), placement.lengths.size()) +
                  2 * codec::kMaxVarintBytes,
              packed);
  packed.resize(start + kIdBytes);
  boost::endian::store_little_u64(reinterpret_cast<unsigned char*>(&packed[start]),
                                  static_cast<std::uint64_t>(placement.put));
  codec::Writer(packed).Write(Shortened(placement.striping, !placement.lengths.empty()));
  packed.insert(packed.end(), placement.nodes.begin(), placement.nodes.end());
  packed.insert(packed.end(), placement.lengths.begin(), placement.lengths.end());
  Index(*this, start);
}

void Placements::Move(PutId put, std::uint32_t fragment, NodeId to) {
  const std::uint32_t index = IndexOf(put).value();
  const PlacementView::Nodes nodes = (*this)[index].nodes;
  std::byte* bytes = &packed[RecordAt(packed, lookups->starts[index]).nodes_at];
  const bool moved_before = nodes.moves != nullptr && nodes.moves->contains(fragment);
  if (!moved_before && nodes.packed.TryMove(bytes, fragment, to)) return;
  moves[index][fragment] = to;
  if (!moved_before) ++moved;
}

void Placements::RebuildLookups() {
  for (std::size_t start = 0; start < packed.size();) {
    Index(*this, start);
    const auto [striping, nodes_at, lengths] = RecordAt(packed, start);
    start = nodes_at + PackedNodes(&packed[nodes_at], striping.fragments()).bytes() + lengths;
  }
}

}  // namespace sluice::core
