#include "protocol/packed_placement.h"

#include <algorithm>

#include <boost/container/small_vector.hpp>

namespace sluice::core {
namespace {

void SetWord(std::byte* bytes, std::size_t index, std::size_t value) {
  boost::endian::store_little_u16(reinterpret_cast<unsigned char*>(bytes) + 2 * index, value);
}

}  // namespace

PackedPlacement Pack(const Placement& placement) {
  const std::vector<NodeId>& nodes = placement.nodes;
  boost::container::small_vector<NodeId, 32> choices;
  for (const NodeId node : nodes) {
    if (std::ranges::find(choices, node) == choices.end()) choices.push_back(node);
  }
  Bytes bytes(PackedNodes::BytesFor(choices.size(), nodes.size()));
  SetWord(bytes.data(), 0, choices.size());
  for (std::size_t place = 0; place < choices.size(); ++place) {
    SetWord(bytes.data(), 1 + place, choices[place]);
  }
  const PackedNodes packed(bytes.data(), nodes.size());
  for (std::size_t fragment = 0; fragment < nodes.size(); ++fragment) {
    packed.SetPlace(bytes.data(), fragment,
                    std::ranges::find(choices, nodes[fragment]) - choices.begin());
  }
  return {placement.put, placement.striping, std::move(bytes), placement.lengths};
}

bool PackedNodes::Sound(ByteView nodes, std::uint64_t fragments) {
  if (nodes.size() < 2) return false;
  const PackedNodes packed(nodes.data(), fragments);
  if (packed.bytes() != nodes.size() || packed.choices() > std::min(fragments, kMaxNodes + 1)) {
    return false;
  }
  std::size_t last = 0;
  for (std::size_t fragment = 0; fragment < fragments; ++fragment) {
    last = std::max(last, packed.PlaceOf(fragment));
  }
  return last < packed.choices();
}

bool PackedNodes::TryMove(std::byte* bytes, std::size_t fragment, NodeId node) const {
  if (bits_ == 0) {
    SetWord(bytes, 1 + fragment, node);
    return true;
  }
  for (std::size_t place = 0; place < choices_; ++place) {
    if (Choice(place) != node) continue;
    SetPlace(bytes, fragment, place);
    return true;
  }
  return false;
}

void PackedNodes::SetPlace(std::byte* bytes, std::size_t fragment, std::size_t place) const {
  std::byte* places = bytes + 2 * (1 + choices_);
  if (bits_ == 4) {
    const unsigned shift = fragment % 2 * 4;
    places[fragment / 2] &= ~std::byte(0xFU << shift);
    places[fragment / 2] |= std::byte(place << shift);
  } else if (bits_ == 8) {
    places[fragment] = std::byte(place);
  } else if (bits_ == 16) {
    SetWord(places, fragment, place);
  }
}

}  // namespace sluice::core
