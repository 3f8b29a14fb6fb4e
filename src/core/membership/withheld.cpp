#include "core/membership/withheld.h"

#include <algorithm>
#include <limits>
#include <ranges>

#include "core/membership/disk_copies.h"
#include "core/steps/buffers.h"
#include "core/streams/streams.h"

namespace sluice::core {
namespace {

// No node ever returns with it.
constexpr std::uint64_t kUnknownDisk = std::numeric_limits<std::uint64_t>::max();

std::set<NodeId> NodesOf(const MissingDisks& disks) {
  const auto nodes = std::views::keys(disks);
  return {nodes.begin(), nodes.end()};
}

// Passes over a step that has been freed since.
void ChangeStep(State& state, Generation generation, const auto& change) {
  const auto found = state.buffers.find(generation);
  if (found == state.buffers.end()) return;
  auto& [name, stream] = *state.streams.find(found->second.stream);
  if (stream.withheld_at == 0) return;
  change(stream, found->second);
  ReckonStream(state, name, stream);
}

void Learn(State& state, const Vouch& vouch) {
  for (const Generation generation : vouch.ended) {
    ChangeStep(state, generation, [&](Stream& stream, const Buffer& buffer) {
      DropAsLost(state, stream, {buffer.step});
    });
  }
  for (const Vouch::Released& release : vouch.releases) {
    ChangeStep(state, release.generation, [&](Stream& /*stream*/, Buffer& buffer) {
      if (release.group >= buffer.groups.size()) return;
      RankSet& released = buffer.groups[release.group].released;
      if (released.Lacks(release.rank)) released.Add(release.rank);
      FreeIfReleased(state, buffer);
    });
  }
}

void HandBack(State& state, LogIndex salvage) {
  for (auto& [name, stream] : state.streams) {
    if (stream.withheld_at != salvage) continue;
    stream.withheld_at = 0;
    state.changes->streams.insert(name);
  }
}

void ForgetUnawaitedDisks(State& state) {
  std::set<LogIndex> salvages;
  for (const Stream& stream : std::views::values(state.streams)) {
    salvages.insert(stream.withheld_at);
  }
  std::erase_if(state.missing_disks,
                [&](const auto& entry) { return !salvages.contains(entry.first); });
}

}  // namespace

bool HadNoDisks(const Overview& state, const std::set<NodeId>& nodes) {
  return std::ranges::all_of(nodes, [&](NodeId node) {
    return node >= state.nodes.size() || state.nodes[node].info.disk == 0;
  });
}

void AwaitDisks(State& state, const std::set<NodeId>& forgetful) {
  MissingDisks& missing = state.missing_disks[state.index];
  for (const NodeId id : forgetful) {
    const bool known = id < state.nodes.size() && state.nodes[id].info.id == id;
    missing[id] = known ? state.nodes[id].info.disk : kUnknownDisk;
  }
  ForgetUnawaitedDisks(state);
}

Status Apply(State& state, const Vouch& vouch) {
  const auto missing = state.missing_disks.find(vouch.salvage);
  if (missing == state.missing_disks.end() || !missing->second.contains(vouch.node)) return {};
  MissingDisks& disks = missing->second;
  state.disk_due = state.index;
  Learn(state, vouch);
  disks.erase(vouch.node);
  if (DisksVouch(state, NodesOf(disks))) HandBack(state, vouch.salvage);
  ForgetUnawaitedDisks(state);
  return {};
}

void DropAsLost(State& state, Stream& stream, const std::vector<Step>& steps) {
  const StepSet freed = stream.freed;
  const std::uint64_t freed_steps = stream.freed_steps;
  for (const Step step : steps) Discard(state, *state.FindLive(stream, step));
  stream.freed = freed;
  stream.freed_steps = freed_steps;
}

void GiveUpWithheld(State& state, Stream& stream) {
  if (std::exchange(stream.withheld_at, 0) == 0) return;
  const auto steps = std::views::keys(stream.live);
  DropAsLost(state, stream, {steps.begin(), steps.end()});
}

Error WhyWithheld(const State& state, const Stream& stream, const Buffer& buffer) {
  const MissingDisks& disks = state.missing_disks.at(stream.withheld_at);
  return {Code::kDataLost,
          fmt::format("{} was lost with the disks of nodes {}. If those are only unmounted or "
                      "misnamed, start the nodes with them again; to go on without them, rewind "
                      "the stream and open its writers again",
                      buffer.Name(), fmt::join(std::views::keys(disks), ", ")),
          buffer.step};
}

}  // namespace sluice::core
