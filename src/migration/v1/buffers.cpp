// A buffer's birth and death, and the sums that follow it.
#include <algorithm>
#include <ranges>

#include "base/striping.h"
#include "geometry/box.h"
#include "migration/v1/rules.h"

namespace sluice::migration::v1 {
namespace {

void LetGoOf(State& state, Buffer& buffer) {
  LetGoOfDeclaration(state, buffer);
  state.metadata_bytes -= buffer.metadata_bytes + buffer.puts_metadata;
}

Buffer TakeOut(State& state, Buffer& buffer) {
  state.changes->room = true;
  buffer.reservation = 0;
  buffer.short_of.reset();
  while (!buffer.shares.empty()) SetShare(state, buffer, buffer.shares.begin()->first, {});
  Reckon(state, buffer);
  AbandonOvergrownTiling(state, buffer);
  Stream& stream = state.streams.at(buffer.stream);
  stream.live.erase(buffer.step);
  stream.unfinished.erase(buffer.step);
  stream.freed.Add(buffer.step);
  ++stream.freed_steps;
  return std::move(state.buffers.extract(buffer.generation).mapped());
}

void Remember(State& state, Buffer buffer) {
  buffer.placed.clear();
  buffer.fragment_nodes.clear();
  buffer.lookups->by_id.clear();
  const std::uint64_t kept = buffer.puts.size() * kPutCost;
  state.metadata_bytes -= std::exchange(buffer.puts_metadata, kept) - kept;

  Stream& stream = state.streams.at(buffer.stream);
  for (const ConsumerGroup& group : buffer.declaration().consumers) {
    if (stream.loss && stream.groups.contains(group.name))
      stream.loss->read_past.insert(group.name);
  }
  stream.remembered[buffer.step] = buffer.generation;
  state.remembered.emplace(buffer.generation, std::move(buffer));
  if (stream.remembered.size() > 3) {
    ForgetRemembered(state, std::ranges::min(std::views::values(stream.remembered)));
  }
  while (state.metadata_bytes > state.budget() / 2 && state.remembered.size() > 1 &&
         (state.remembered.size() > stream.remembered.size() ||
          state.metadata_bytes > state.budget())) {
    ForgetRemembered(state, state.remembered.begin()->first);
  }
}

void ListIf(bool listed, std::set<Generation>& list, Generation generation) {
  list.erase(generation);
  if (listed) list.insert(generation);
}

}  // namespace

Buffer* FindLive(State& state, const Stream& stream, Step step) {
  return stream.live.contains(step) ? &state.buffers.at(stream.live.at(step)) : nullptr;
}

Buffer* FindRemembered(State& state, const Stream& stream, Step step) {
  const auto found = stream.remembered.find(step);
  return found != stream.remembered.end() ? &state.remembered.at(found->second) : nullptr;
}

std::optional<std::size_t> FindGroup(const Buffer& buffer, const Consumer& consumer) {
  const std::vector<ConsumerGroup>& groups = buffer.declaration().consumers;
  const auto found = std::ranges::find(groups, consumer.group, &ConsumerGroup::name);
  if (found == groups.end() || consumer.rank >= found->ranks) return std::nullopt;
  return found - groups.begin();
}

std::uint64_t ExpectedBytes(const Declaration& declaration) {
  std::uint64_t bytes = 0;
  for (const ArraySpec& array : declaration.arrays) {
    bytes += geometry::Elements(array.shape) * SizeOf(array.dtype);
    bytes = std::min(bytes, std::uint64_t{1} << 62U);
  }
  return std::min(bytes, declaration.expected_bytes.value_or(bytes));
}

std::uint64_t FragmentsOf(const Striping& striping) {
  return DivideUp(striping.bytes, std::uint64_t{striping.fragment_bytes} * striping.data) *
         (striping.data + striping.parity);
}

// 0 for a fragment that is stored nowhere.
std::uint64_t StoredBytesOf(const Striping& striping, std::uint64_t fragment) {
  const auto& [bytes, fragment_bytes, data, parity] = striping;
  const std::uint64_t length =
      sluice::Striping{bytes, fragment_bytes, data, parity}.Length(fragment);
  return length > 0 ? StoredBytes(length) : 0;
}

void CreateBuffer(StreamContext& context, Step step, const Digest& declared,
                  std::shared_ptr<const Declaration> declaration) {
  auto& [state, name, stream] = context;
  state.last_generation = Generation{static_cast<std::uint64_t>(state.last_generation) + 1};
  Buffer& buffer = state.buffers[state.last_generation];
  buffer.generation = state.last_generation;
  buffer.stream = name;
  buffer.step = step;
  buffer.epoch = stream.epoch();
  buffer.declared_at = state.index;
  buffer.declared = declared;
  HoldDeclaration(state, buffer, std::move(declaration));
  buffer.expected_bytes = ExpectedBytes(buffer.declaration());
  buffer.sealed.members.resize(buffer.declaration().participants);
  for (const ConsumerGroup& group : buffer.declaration().consumers) {
    buffer.groups.emplace_back().released.members.resize(group.ranks);
    if (stream.groups.size() < 256) stream.groups.insert(group.name);
  }
  ApplyRetirements(stream, buffer);

  stream.live[step] = buffer.generation;
  stream.unfinished.insert(step);
  stream.declared_at = state.index;
  stream.participants = buffer.declaration().participants;
  stream.expected_bytes = buffer.expected_bytes;
  stream.fill_timeout = buffer.declaration().fill_timeout;
  stream.last_seals.resize(std::max<std::size_t>(stream.last_seals.size(), stream.participants));
  stream.missed = {stream.lost.begin(), stream.lost.lower_bound(stream.participants)};
  stream.closing = false;
  stream.reopeners.clear();
  if (std::exchange(stream.closed, false)) stream.reopened_at = state.index;
  Reckon(state, buffer);
  state.changes->room = true;
  buffer.whole_metadata =
      state.declarations.at(declared).metadata_bytes + buffer.metadata_bytes + kEmptyTilingCost;
}

void ReckonPromise(State& state, Buffer& buffer) {
  const std::uint64_t reserved = buffer.complete() ? 0 : buffer.reservation.value_or(0);
  const std::uint64_t promised = reserved - std::min(reserved, buffer.stored_bytes);
  state.promised_bytes += promised - std::exchange(buffer.promised_bytes, promised);
}

void Reckon(State& state, Buffer& buffer) {
  ReckonPromise(state, buffer);
  const std::uint64_t cost = CostOf(buffer);
  state.metadata_bytes += cost - std::exchange(buffer.metadata_bytes, cost);
  if (buffer.complete()) {
    state.streams.at(buffer.stream).unfinished.erase(buffer.step);
    buffer.short_of.reset();
  }
  ListIf(!buffer.reservation, state.waiting, buffer.generation);
  ListIf(buffer.short_of.has_value(), state.short_of_metadata, buffer.generation);
}

void SetShare(State& state, Buffer& buffer, NodeId node, const Share& share) {
  const Share held = std::exchange(buffer.shares[node], share);
  state.nodes[node].stored_bytes += share.bytes - held.bytes;
  state.nodes[node].resident_bytes += share.resident() - held.resident();
  if (share.bytes == 0) buffer.shares.erase(node);
}

void ApplyRetirements(const Stream& stream, Buffer& buffer) {
  for (const Retiree& retired : stream.retired) {
    const std::optional<std::size_t> group = FindGroup(buffer, {retired.group, 0});
    if (!group) continue;
    RankSet& released = buffer.groups[*group].released;
    if (!retired.rank) {
      released.AddAll();
    } else if (*retired.rank < released.members.size()) {
      released.Add(*retired.rank);
    }
    std::erase_if(buffer.pins, [&](const auto& pin) {
      return pin.first.first.group == retired.group && released.Has(pin.first.first.rank);
    });
  }
}

void FreeIfReleased(State& state, Buffer& buffer) {
  const auto all_released = [](const GroupProgress& group) { return group.released.full(); };
  if (!std::ranges::all_of(buffer.groups, all_released)) return;
  if (buffer.complete()) return Remember(state, TakeOut(state, buffer));
  if (!buffer.expired && std::ranges::none_of(buffer.groups, &GroupProgress::gave_up)) return;
  Note(state.streams.at(buffer.stream).given_up, buffer.step);
  Discard(state, buffer);
}

void Discard(State& state, Buffer& buffer) {
  Buffer taken = TakeOut(state, buffer);
  LetGoOf(state, taken);
}

void ForgetRemembered(State& state, Generation generation) {
  Buffer& buffer = state.remembered.at(generation);
  state.streams.at(buffer.stream).remembered.erase(buffer.step);
  LetGoOf(state, buffer);
  state.remembered.erase(generation);
}

void Note(std::set<Step>& steps, Step step) {
  steps.insert(step);
  if (steps.size() > 4096) steps.erase(steps.begin());
}

}  // namespace sluice::migration::v1
