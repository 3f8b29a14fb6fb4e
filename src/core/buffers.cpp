#include "core/buffers.h"

#include <algorithm>

#include "core/declaration.h"
#include "core/metadata.h"
#include "core/pools.h"
#include "core/salvage.h"

namespace sluice::core {
namespace {

// A producer's retry can lag by only as many steps as can be freed without it.
constexpr std::size_t kRememberedSteps = 3;

void LetGoOfMetadata(State& state, const Buffer& buffer) {
  for (const Put& put : buffer.puts) LetGoOfLayout(state, put.layout);
  LetGoOfDeclaration(state, buffer.declared);
  state.metadata_bytes -= buffer.metadata_bytes + buffer.puts_metadata;
}

Buffer TakeOut(State& state, Buffer& buffer) {
  state.Touch(buffer);
  buffer.reservation = 0;
  buffer.short_of.reset();
  while (!buffer.shares.empty()) state.SetShare(buffer, buffer.shares.begin()->first, {});
  state.Reckon(buffer);
  LeaveTiling(state, buffer);
  Stream& stream = state.streams.at(buffer.stream);
  stream.live.erase(buffer.step);
  stream.unfinished.erase(buffer.step);
  stream.freed.Add(buffer.step);
  ++stream.freed_steps;
  return std::move(state.buffers.extract(buffer.generation).mapped());
}

void Remember(State& state, Buffer buffer) {
  buffer.lookups->by_id = decltype(Buffer::Lookups::by_id)();
  for (Put& put : buffer.puts) put.placement.nodes = std::vector<NodeId>();

  Stream& stream = state.streams.at(buffer.stream);
  NoteReadPastLoss(stream, buffer.declaration());
  stream.remembered[buffer.step] = buffer.generation;
  state.remembered.emplace(buffer.generation, std::move(buffer));
  if (stream.remembered.size() > kRememberedSteps) {
    const auto by_age = &std::pair<const Step, Generation>::second;
    ForgetRemembered(state, std::ranges::min_element(stream.remembered, {}, by_age)->second);
  }
  const std::uint64_t budget = MetadataBudget(state);
  while (state.metadata_bytes > budget / 2 && state.remembered.size() > 1 &&
         (state.remembered.size() > stream.remembered.size() || state.metadata_bytes > budget)) {
    ForgetRemembered(state, state.remembered.begin()->first);
  }
}

void IndexPut(Buffer& buffer, std::uint32_t index) {
  buffer.lookups->by_layout.emplace(buffer.puts[index].layout, index);
  buffer.lookups->by_id.emplace(buffer.puts[index].placement.put, index);
}

}  // namespace

Buffer& CreateBuffer(State& state, const std::string& stream_name, Step step,
                     const Digest& declared, std::shared_ptr<const Declaration> declaration) {
  const Interned<Declaration>& interned = HoldDeclaration(state, declared, std::move(declaration));
  Stream& stream = state.streams[stream_name];
  state.last_generation = Generation{static_cast<std::uint64_t>(state.last_generation) + 1};

  Buffer& buffer = state.buffers[state.last_generation];
  buffer.generation = state.last_generation;
  buffer.stream = stream_name;
  buffer.step = step;
  buffer.epoch = stream.epoch();
  buffer.declared_at = state.index;
  buffer.declared = declared;
  buffer.lookups->declaration = interned.value;
  UseNewestTiling(state, buffer);
  buffer.expected_bytes = ExpectedBytes(buffer.declaration());
  buffer.sealed.members.resize(buffer.declaration().participants);
  for (const ConsumerGroup& group : buffer.declaration().consumers) {
    buffer.groups.emplace_back().released.members.resize(group.ranks);
    if (stream.groups.size() < kMaxGroupsNoted) stream.groups.insert(group.name);
  }
  ApplyRetirements(stream, buffer);

  stream.live[step] = buffer.generation;
  stream.unfinished.insert(step);
  stream.participants = buffer.declaration().participants;
  stream.expected_bytes = buffer.expected_bytes;
  stream.fill_timeout = buffer.declaration().fill_timeout;
  stream.Reopen(state.index);
  state.Reckon(buffer);
  state.Touch(buffer);
  buffer.whole_metadata = interned.metadata_bytes + buffer.metadata_bytes + EmptyTilingMetadata();
  return buffer;
}

void RecordPut(State& state, Buffer& buffer, Put put, std::shared_ptr<const Layout> layout) {
  HoldLayout(state, put.layout, std::move(layout));
  const Placement& placement = put.placement;
  buffer.puts_metadata += MetadataOf(placement);
  state.metadata_bytes += MetadataOf(placement);
  for (std::size_t fragment = 0; fragment < placement.nodes.size(); ++fragment) {
    const NodeId node = placement.nodes[fragment];
    if (node == kNoNode) continue;
    const std::uint64_t bytes = StoredBytes(placement.striping.Length(fragment));
    Share share = buffer.ShareOf(node);
    share.bytes += bytes;
    state.SetShare(buffer, node, share);
    buffer.stored_bytes += bytes;
  }
  buffer.written_bytes += placement.striping.bytes;
  buffer.puts.push_back(std::move(put));
  IndexPut(buffer, buffer.puts.size() - 1);
}

void ApplyRetirements(const Stream& stream, Buffer& buffer) {
  for (const Retiree& retired : stream.retired) {
    const std::optional<std::size_t> group = FindGroup(buffer.declaration(), retired.group);
    if (!group) continue;
    RankSet& released = buffer.groups[*group].released;
    if (!retired.rank) {
      released.AddAll();
    } else if (*retired.rank < released.members.size()) {
      released.Add(*retired.rank);
    }
    std::erase_if(buffer.pins, [&](const auto& pin) {
      const Consumer& holder = pin.first.first;
      return holder.group == retired.group && released.Has(holder.rank);
    });
  }
}

void FreeIfReleased(State& state, Buffer& buffer) {
  const auto all_released = [](const GroupProgress& group) { return group.released.full(); };
  if (!std::ranges::all_of(buffer.groups, all_released)) return;
  if (buffer.complete()) return Remember(state, TakeOut(state, buffer));
  // A step that everyone skipped still fills, so that its producers see nothing amiss.
  if (!buffer.expired && std::ranges::none_of(buffer.groups, &GroupProgress::gave_up)) return;
  Note(state.streams.at(buffer.stream).given_up, buffer.step);
  Discard(state, buffer);
}

void Discard(State& state, Buffer& buffer) { LetGoOfMetadata(state, TakeOut(state, buffer)); }

void ForgetRemembered(State& state, Generation generation) {
  const Buffer& buffer = state.remembered.at(generation);
  state.streams.at(buffer.stream).remembered.erase(buffer.step);
  LetGoOfMetadata(state, buffer);
  state.remembered.erase(generation);
}

void Note(std::set<Step>& steps, Step step) {
  constexpr std::size_t kNotedSteps = 4096;
  steps.insert(step);
  if (steps.size() > kNotedSteps) steps.erase(steps.begin());
}

void RebuildLookups(State& state) {
  for (auto* buffers : {&state.buffers, &state.remembered}) {
    for (auto& [generation, buffer] : *buffers) {
      buffer.lookups->declaration = state.declarations.at(buffer.declared).value;
      for (std::uint32_t put = 0; put < buffer.puts.size(); ++put) IndexPut(buffer, put);
    }
  }
  RebuildTilings(state);
}

}  // namespace sluice::core
