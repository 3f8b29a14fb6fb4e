#include "core/records/state.h"

#include <algorithm>
#include <utility>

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
std::size_t PlaceOf(const decltype(StepStorage::shares)& shares, NodeId node) {
  if (shares.empty() || shares.rbegin()->first < node) return shares.size();
  const std::size_t gaps = shares.rbegin()->first + std::size_t{1} - shares.size();
  const auto first = shares.nth(node - std::min<std::size_t>(node, gaps));
  const auto last = shares.nth(std::min<std::size_t>(node, shares.size()));
  return shares.index_of(
      std::partition_point(first, last, [&](const auto& share) { return share.first < node; }));
}

Share& ShareFor(StagedStep& staged, NodeId node) {
  const auto place = staged.storage.shares.nth(PlaceOf(staged.storage.shares, node));
  if (place != staged.storage.shares.end() && place->first == node) return place->second;
  return staged.storage.shares.emplace_hint(place, node, Share{})->second;
}

}  // namespace

const Stream* State::FindStream(std::string_view name) const { return Find(streams, name); }

const StagedStep* State::FindStep(Generation generation) const { return Find(steps, generation); }

const StagedStep* State::FindLive(const Stream& stream, Step step) const {
  const Generation* generation = Find(stream.steps.live, step);
  return generation != nullptr ? &steps.at(*generation) : nullptr;
}

StagedStep* State::FindLive(const Stream& stream, Step step) {
  return const_cast<StagedStep*>(std::as_const(*this).FindLive(stream, step));
}

const StagedStep* State::FindRemembered(const Stream& stream, Step step) const {
  const Generation* generation = Find(stream.steps.remembered, step);
  return generation != nullptr ? &remembered.at(*generation) : nullptr;
}

void State::Touch(const StagedStep& staged) {
  changes->streams.insert(staged.stream);
  changes->steps.insert(staged.generation);
  changes->room = true;
}

void State::PromiseMetadata(StagedStep& staged, std::uint64_t bytes) {
  promised_metadata += bytes - std::exchange(staged.metadata.promised, bytes);
}

void State::GrowShare(StagedStep& staged, NodeId node, std::uint64_t bytes) {
  ShareFor(staged, node).bytes += bytes;
  nodes[node].stored_bytes += bytes;
  nodes[node].resident_bytes += bytes;
  if (!staged.flash.sent()) return;
  nodes[node].flash_bytes_due.value += bytes;
  staged.flash.NoteUnwritten(node);
}

void State::SetShare(StagedStep& staged, NodeId node, const Share& share) {
  const Share held = staged.ShareOf(node);
  evictable->Note(staged.generation, held, share);
  nodes[node].stored_bytes += share.bytes - held.bytes;
  nodes[node].resident_bytes += share.resident() - held.resident();
  if (staged.flash.sent()) nodes[node].flash_bytes_due.value += share.bytes - held.bytes;
  if (share.bytes > 0) {
    ShareFor(staged, node) = share;
  } else if (staged.storage.shares.erase(node) > 0) {
    staged.storage.shares.shrink_to_fit();
    staged.flash.ClearUnwritten(node);
  }
}

void State::DropShares(StagedStep& staged) {
  for (const auto& [node, share] : std::exchange(staged.storage.shares, {})) {
    evictable->Note(staged.generation, share, {});
    nodes[node].stored_bytes -= share.bytes;
    nodes[node].resident_bytes -= share.resident();
    if (staged.flash.sent()) nodes[node].flash_bytes_due.value -= share.bytes;
  }
  staged.flash.ForgetNodes();
  staged.storage.shedding = {};
}

void State::CountFlashDue(const StagedStep& staged) {
  if (!staged.flash.sent()) return;
  for (const auto& [node, share] : staged.storage.shares)
    nodes[node].flash_bytes_due.value += share.bytes;
}

}  // namespace sluice::core
