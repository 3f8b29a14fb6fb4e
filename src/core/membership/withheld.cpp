#include "core/membership/withheld.h"

#include <algorithm>
#include <limits>
#include <ranges>

#include "core/membership/brought.h"
#include "core/membership/disk_copies.h"
#include "core/membership/membership.h"
#include "core/steps/buffers.h"
#include "core/streams/streams.h"

namespace sluice::core {
namespace {

// No node ever returns with it.
constexpr std::uint64_t kUnknownDisk = std::numeric_limits<std::uint64_t>::max();
// Beside those that withhold steps.
constexpr std::size_t kMostSalvagesNoted = 16;

LogIndex LastSentToFlash(const State& state) {
  LogIndex last = 0;
  for (const Buffer& buffer : std::views::values(state.buffers)) {
    last = std::max(last, buffer.lasting_from);
  }
  return last;
}

// Whether the ledger has all that was reported on disk, if only these disks are not heard.
bool CanDoWithout(const Overview& state, const DiskIds& disks) {
  std::set<NodeId> nodes;
  std::size_t unlisted = 0;  // Only a further copy knows them, or they have been removed since.
  for (const auto& [node, disk] : disks) {
    nodes.insert(node);
    if (disk != kUnknownDisk && (node >= state.nodes.size() || state.nodes[node].removed)) {
      ++unlisted;
    }
  }
  return DisksVouch(state, nodes) && unlisted <= std::max(LossesCovered(state), 1U);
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
    stream.handed_back_in = state.era;
    state.changes->streams.insert(name);
  }
}

void ForgetUnawaitedDisks(State& state) {
  std::set<LogIndex> withholding;
  for (const Stream& stream : std::views::values(state.streams)) {
    withholding.insert(stream.withheld_at);
  }
  for (auto entry = state.missing_disks.begin(); entry != state.missing_disks.end();) {
    const bool spare =
        !TakesSteps(state, entry->first) || state.missing_disks.size() > kMostSalvagesNoted;
    entry = spare && !withholding.contains(entry->first) ? state.missing_disks.erase(entry)
                                                         : std::next(entry);
  }
}

void HandBackIfVouched(State& state, LogIndex salvage) {
  MissingDisks& missing = state.missing_disks.at(salvage);
  const auto heard = [&](const auto& disk) { return missing.heard.contains(disk.second); };
  std::erase_if(missing.unheard.disks, heard);
  if (missing.known_through < missing.furthest) return;
  DiskIds disks = missing.unheard.disks;
  const bool vouched = CanDoWithout(state, disks);
  for (const auto& earlier : missing.unheard.earlier) {
    if (heard(earlier)) disks.erase(earlier.first);
  }
  if (vouched || CanDoWithout(state, disks)) HandBack(state, salvage);
  // Otherwise the disks that stood in may yet bring steps of their own.
  if (vouched) state.missing_disks.erase(salvage);
}

}  // namespace

bool HadNoDisks(const Overview& state, const std::set<NodeId>& nodes) {
  return std::ranges::all_of(nodes, [&](NodeId node) {
    return node >= state.nodes.size() || state.nodes[node].info.disk == 0;
  });
}

void NoteNewDisk(const State& state, Node& node) {
  node.on_disk = 0;
  if (node.info.disk == 0) return;
  if (node.earlier_disk == 0 || LastSentToFlash(state) >= node.disk_since) {
    node.earlier_disk = node.info.disk;
  }
  node.disk_since = state.index;
}

Unheard UnheardOf(const State& copy, const std::set<NodeId>& forgetful) {
  const LogIndex last_sent = LastSentToFlash(copy);
  Unheard unheard;
  for (const NodeId id : forgetful) {
    const bool known = id < copy.nodes.size() && copy.nodes[id].info.id == id;
    unheard.disks[id] = known ? copy.nodes[id].info.disk : kUnknownDisk;
    if (known && last_sent < copy.nodes[id].disk_since) {
      unheard.earlier[id] = copy.nodes[id].earlier_disk;
    }
  }
  return unheard;
}

MissingDisks MissedBy(const State& copy, const DiskIds& disks) {
  const auto heard = std::views::values(disks);
  return {.era = copy.era,
          .unheard = UnheardOf(copy, Forgetful(copy, disks)),
          .heard = {heard.begin(), heard.end()},
          .known_through = copy.index,
          .furthest = copy.index};
}

void AwaitDisks(State& state, const std::optional<MissingDisks>& missing) {
  if (missing) {
    state.missing_disks[state.index] = *missing;
    state.missed_disks_at = state.index;
    HandBackIfVouched(state, state.index);
  }
  ForgetUnawaitedDisks(state);
}

std::vector<Vouch::Released> ReleasesOnlyIn(const Buffer& other, const Buffer& buffer) {
  std::vector<Vouch::Released> releases;
  const std::size_t groups = std::min(other.groups.size(), buffer.groups.size());
  for (std::uint32_t group = 0; group < groups; ++group) {
    for (const Rank rank : other.groups[group].released.Members()) {
      if (buffer.groups[group].released.Lacks(rank)) {
        releases.push_back({buffer.generation, group, rank});
      }
    }
  }
  return releases;
}

Status Apply(State& state, const Vouch& vouch) {
  const auto found = state.missing_disks.find(vouch.salvage);
  if (found == state.missing_disks.end()) return {};
  MissingDisks& missing = found->second;
  if (vouch.as_of < std::max(missing.brought_at, state.era_began_at)) return {};
  if (!missing.heard.insert(vouch.disk).second) return {};
  state.disk_due = state.index;
  Learn(state, vouch);
  if (KnowsMore(missing, vouch.through)) {
    missing.known_through = missing.furthest = vouch.through;
    missing.unheard = vouch.unheard;
  }
  HandBackIfVouched(state, vouch.salvage);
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
  const DiskIds& disks = state.missing_disks.at(stream.withheld_at).unheard.disks;
  return {Code::kDataLost,
          fmt::format("{} was lost with the disks of nodes {}. If those are only unmounted or "
                      "misnamed, start the nodes with them again; to go on without them, rewind "
                      "the stream and open its writers again",
                      buffer.Name(), fmt::join(std::views::keys(disks), ", ")),
          buffer.step};
}

}  // namespace sluice::core
