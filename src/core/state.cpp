#include "core/state.h"

#include <algorithm>
#include <utility>

#include "core/declaration.h"
#include "core/metadata.h"

namespace sluice::core {
namespace {

template <class Map, class Key>
const typename Map::mapped_type* Find(const Map& map, const Key& key) {
  const auto found = map.find(key);
  return found == map.end() ? nullptr : &found->second;
}

void ListIf(bool listed, std::set<Generation>& list, Generation generation) {
  if (listed) {
    list.insert(generation);
  } else {
    list.erase(generation);
  }
}

}  // namespace

bool Buffer::evicted() const {
  return std::ranges::any_of(shares, [](const auto& share) { return share.second.evicted > 0; });
}

BufferState Buffer::state() const {
  if (complete()) return pins.empty() ? BufferState::kReady : BufferState::kReading;
  if (expired) return BufferState::kIncomplete;
  return reservation ? BufferState::kFilling : BufferState::kWaiting;
}

bool Buffer::MayLeaveMemory() const {
  return state() == BufferState::kReady || state() == BufferState::kIncomplete;
}

const Put* Buffer::FindPut(PutId id) const {
  const std::uint32_t* index = Find(lookups->by_id, id);
  return index != nullptr ? &puts[*index] : nullptr;
}

Share Buffer::ShareOf(NodeId node) const {
  const Share* share = Find(shares, node);
  return share != nullptr ? *share : Share{};
}

std::string Buffer::Name() const { return NameOf(stream, step); }

NodeState Node::state() const {
  if (removed) return NodeState::kRemoved;
  if (dead) return NodeState::kDead;
  if (draining) return NodeState::kDraining;
  return recovering ? NodeState::kRecovering : NodeState::kUp;
}

void Stream::ForgetWriters() {
  writers.clear();
  writers_metadata = 0;
  last_seals = std::vector<SealMark>();
  lost.clear();
  attached_writers = 0;
  closed_writers = 0;
  participants = 0;
}

const Stream* State::FindStream(std::string_view name) const { return Find(streams, name); }

const Buffer* State::FindBuffer(Generation generation) const { return Find(buffers, generation); }

const Buffer* State::FindLive(const Stream& stream, Step step) const {
  const Generation* generation = Find(stream.live, step);
  return generation != nullptr ? &buffers.at(*generation) : nullptr;
}

Buffer* State::FindLive(const Stream& stream, Step step) {
  return const_cast<Buffer*>(std::as_const(*this).FindLive(stream, step));
}

const Buffer* State::FindRemembered(const Stream& stream, Step step) const {
  const Generation* generation = Find(stream.remembered, step);
  return generation != nullptr ? &remembered.at(*generation) : nullptr;
}

const Node* State::FindNode(const Receipt& receipt) const {
  const bool current = receipt.node < nodes.size() && receipt.incarnation != Incarnation{} &&
                       nodes[receipt.node].info.incarnation == receipt.incarnation;
  return current ? &nodes[receipt.node] : nullptr;
}

Node* State::FindNode(const Receipt& receipt) {
  return const_cast<Node*>(std::as_const(*this).FindNode(receipt));
}

void State::Touch(const Buffer& buffer) {
  changes->streams.insert(buffer.stream);
  changes->buffers.insert(buffer.generation);
  changes->room = true;
}

void State::Reckon(Buffer& buffer) {
  const std::uint64_t reserved = buffer.complete() ? 0 : buffer.reservation.value_or(0);
  promised_bytes -= buffer.promised_bytes;
  buffer.promised_bytes = reserved - std::min(reserved, buffer.stored_bytes);
  promised_bytes += buffer.promised_bytes;
  const std::uint64_t before = std::exchange(buffer.metadata_bytes, MetadataOf(buffer));
  metadata_bytes += buffer.metadata_bytes - before;
  if (buffer.complete()) {
    streams.at(buffer.stream).unfinished.erase(buffer.step);
    buffer.short_of.reset();
  }
  ListIf(!buffer.reservation, waiting, buffer.generation);
  ListIf(buffer.short_of.has_value(), short_of_metadata, buffer.generation);
}

void State::SetShare(Buffer& buffer, NodeId node, const Share& share) {
  Share& held = buffer.shares[node];
  nodes[node].stored_bytes += share.bytes - held.bytes;
  nodes[node].resident_bytes += share.resident() - held.resident();
  held = share;
  if (share.bytes == 0) buffer.shares.erase(node);
}

}  // namespace sluice::core
