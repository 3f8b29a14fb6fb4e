#include "core/state.h"

#include <algorithm>
#include <utility>

#include "core/admission/promise.h"
#include "core/admission/shortfall.h"
#include "core/budget/backlog_loan.h"
#include "core/budget/metadata.h"
#include "protocol/declaration.h"

namespace sluice::core {
namespace {

template <class Map, class Key>
const typename Map::mapped_type* Find(const Map& map, const Key& key) {
  const auto found = map.find(key);
  return found == map.end() ? nullptr : &found->second;
}

// The place of the first share from `node` on. Only a node with no share can move it down from
// `node` itself, so a step that is spread over the whole cluster takes no search.
std::size_t PlaceOf(const decltype(Buffer::shares)& shares, NodeId node) {
  if (shares.empty() || shares.rbegin()->first < node) return shares.size();
  const std::size_t gaps = shares.rbegin()->first + std::size_t{1} - shares.size();
  const auto first = shares.nth(node - std::min<std::size_t>(node, gaps));
  const auto last = shares.nth(std::min<std::size_t>(node, shares.size()));
  return shares.index_of(
      std::partition_point(first, last, [&](const auto& share) { return share.first < node; }));
}

Share& ShareFor(Buffer& buffer, NodeId node) {
  const auto place = buffer.shares.nth(PlaceOf(buffer.shares, node));
  if (place != buffer.shares.end() && place->first == node) return place->second;
  return buffer.shares.emplace_hint(place, node, Share{})->second;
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

bool Buffer::MayLeaveMemory() const { return state() == BufferState::kReady; }

std::optional<std::uint32_t> Buffer::PutAt(Tiling::Slot slot) const {
  return lookups->by_slot.Find(slot, [&](std::uint32_t put) { return puts[put].slot == slot; });
}

void Buffer::IndexNextPut() {
  lookups->by_slot.Add([this](std::uint32_t put) { return puts[put].slot; });
}

Share Buffer::ShareOf(NodeId node) const {
  const Share* share = Find(shares, node);
  return share != nullptr ? *share : Share{};
}

std::string Buffer::Name() const { return NameOf(stream, step); }

const std::string& Buffer::GroupName(std::size_t group) const {
  const std::vector<ConsumerGroup>& declared = declaration().consumers;
  return group < declared.size() ? declared[group].name : groups[group].subscriber;
}

std::optional<std::size_t> FindGroup(const Buffer& buffer, std::string_view name) {
  for (std::size_t group = 0; group < buffer.groups.size(); ++group) {
    if (buffer.GroupName(group) == name) return group;
  }
  return std::nullopt;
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

const Node* Overview::FindNode(const Receipt& receipt) const {
  const bool current = receipt.node < nodes.size() && receipt.incarnation != Incarnation{} &&
                       nodes[receipt.node].info.incarnation == receipt.incarnation;
  return current ? &nodes[receipt.node] : nullptr;
}

Node* Overview::FindNode(const Receipt& receipt) {
  return const_cast<Node*>(std::as_const(*this).FindNode(receipt));
}

void State::Touch(const Buffer& buffer) {
  changes->streams.insert(buffer.stream);
  changes->buffers.insert(buffer.generation);
  changes->room = true;
}

void State::ReckonPromise(Buffer& buffer) {
  const std::uint64_t reserved = buffer.complete() ? 0 : buffer.reservation.value_or(0);
  promised_bytes -= buffer.promised_bytes;
  buffer.promised_bytes = RoomToFill(buffer, reserved);
  promised_bytes += buffer.promised_bytes;
  if (Outgrown(buffer)) changes->room = true;
  if (reserved == 0 && !IsSuspended(buffer)) PromiseMetadata(buffer, 0);
}

void State::PromiseMetadata(Buffer& buffer, std::uint64_t bytes) {
  promised_metadata += bytes - std::exchange(buffer.promised_metadata, bytes);
}

void State::Reckon(Buffer& buffer) {
  ReckonPromise(buffer);
  if (buffer.lasting() && !buffer.lost && buffer.flash.all_synced()) buffer.flash.NoteWhole();
  const std::uint64_t before = std::exchange(buffer.metadata_bytes, MetadataOf(buffer));
  metadata_bytes += buffer.metadata_bytes - before;
  ReckonSettled(*this, buffer);
  if (buffer.complete()) {
    streams.at(buffer.stream).unfinished.erase(buffer.step);
    buffer.short_of.reset();
  }
  if (buffer.lasting() && buffer.flash.lasting_from == 0)
    buffer.flash.lasting_from = disk_due = index;
  ListIf(buffer.short_of.has_value(), short_of_metadata, buffer.generation);
}

void State::GrowShare(Buffer& buffer, NodeId node, std::uint64_t bytes) {
  ShareFor(buffer, node).bytes += bytes;
  nodes[node].stored_bytes += bytes;
  nodes[node].resident_bytes += bytes;
  if (!buffer.flash.sent()) return;
  nodes[node].flash_bytes_due.value += bytes;
  buffer.flash.NoteUnwritten(node);
}

void State::SetShare(Buffer& buffer, NodeId node, const Share& share) {
  const Share held = buffer.ShareOf(node);
  evictable->Note(buffer.generation, held, share);
  nodes[node].stored_bytes += share.bytes - held.bytes;
  nodes[node].resident_bytes += share.resident() - held.resident();
  if (buffer.flash.sent()) nodes[node].flash_bytes_due.value += share.bytes - held.bytes;
  if (share.bytes > 0) {
    ShareFor(buffer, node) = share;
  } else if (buffer.shares.erase(node) > 0) {
    buffer.shares.shrink_to_fit();
    buffer.flash.ClearUnwritten(node);
  }
}

void State::DropShares(Buffer& buffer) {
  for (const auto& [node, share] : std::exchange(buffer.shares, {})) {
    evictable->Note(buffer.generation, share, {});
    nodes[node].stored_bytes -= share.bytes;
    nodes[node].resident_bytes -= share.resident();
    if (buffer.flash.sent()) nodes[node].flash_bytes_due.value -= share.bytes;
  }
  buffer.flash.ForgetNodes();
  buffer.shedding = {};
}

void State::CountFlashDue(const Buffer& buffer) {
  if (!buffer.flash.sent()) return;
  for (const auto& [node, share] : buffer.shares) nodes[node].flash_bytes_due.value += share.bytes;
}

}  // namespace sluice::core
