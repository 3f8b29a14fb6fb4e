#include "core/steps/views.h"

#include <boost/unordered/unordered_flat_map.hpp>

#include "core/admission/room.h"
#include "core/admission/waits.h"
#include "core/membership/membership.h"
#include "core/steps/verdicts.h"
#include "protocol/listing.h"

namespace sluice::core {
namespace {

BufferStatus StatusOf(Waits& waits, const Stream& stream, const Buffer& buffer, bool explain_wait) {
  BufferStatus status{.stream = buffer.stream,
                      .step = buffer.step,
                      .state = buffer.lost ? BufferState::kLost : buffer.state(),
                      .written_bytes = buffer.written_bytes,
                      .participants = buffer.declaration().participants,
                      .missing_count = buffer.sealed.absent(),
                      .attempt = AttemptOf(buffer.epoch)};
  if (!buffer.complete()) status.missing = WithHosts(stream, buffer.sealed.FirstAbsent());
  for (const auto& [node, share] : buffer.shares) {
    const auto unsynced = buffer.unsynced.find(node);
    const std::uint64_t on_their_way =
        unsynced != buffer.unsynced.end() ? std::min(unsynced->second.bytes, share.evicted) : 0;
    status.memory_bytes += share.resident() + on_their_way;
    status.flash_bytes += share.spilled - on_their_way;
  }
  for (std::size_t group = 0; group < buffer.groups.size(); ++group) {
    const RankSet& released = buffer.groups[group].released;
    if (released.full()) continue;
    status.lagging.push_back(
        {buffer.declaration().consumers[group].name, released.absent(), released.FirstAbsent()});
  }
  if (status.state == BufferState::kWaiting) {
    status.waiting_for = explain_wait ? waits.Why(buffer) : "an older step is waiting";
  }
  return status;
}

// A removal that a reboot could still undo is shown as under way.
NodeState StateUntilGone(const Node& node) {
  return node.dead ? NodeState::kDead : NodeState::kDraining;
}

// Empty unless the buffer has a put of each layout.
std::vector<Placement> PlacementsOf(const Buffer& buffer, std::span<const Digest> layouts) {
  if (layouts.size() > buffer.puts.size()) return {};
  std::vector<Placement> placements;
  for (const Digest& layout : layouts) {
    const std::optional<Tiling::Tile> tile = buffer.tiles().Find(layout);
    const std::optional<std::uint32_t> put = tile ? buffer.PutAt(tile->slot) : std::nullopt;
    if (!put) return {};
    placements.push_back(buffer.placements[*put].Copy());
  }
  return placements;
}

void AddListings(const Buffer& buffer, Plan& plan) {
  for (std::uint32_t put = 0; put < buffer.puts.size(); ++put) {
    const Tiling::Slot slot = buffer.puts[put].slot;
    const std::optional<Patch> listing = buffer.tiles().ListingAt(slot);
    if (!listing) continue;
    plan.matches.push_back({0, static_cast<std::uint32_t>(plan.puts.size()), *listing});
    plan.puts.push_back(buffer.placements[put].Copy());
    plan.layouts.push_back(buffer.tiles().DigestAt(slot));
  }
}

}  // namespace

Plan PlanFor(const Buffer& buffer, const Layout& wanted, std::span<const Digest> past_layouts) {
  Plan plan{.generation = buffer.generation, .on_flash = buffer.evicted()};
  plan.puts = PlacementsOf(buffer, past_layouts);
  plan.as_before = !plan.puts.empty();
  if (plan.as_before) return plan;
  if (!wanted.empty() && IsListing(wanted.front())) {
    AddListings(buffer, plan);
    return plan;
  }

  boost::unordered_flat_map<std::uint32_t, std::uint32_t> listed;
  for (std::uint32_t index = 0; index < wanted.size(); ++index) {
    const auto match = [&](Tiling::Slot slot, const Patch& stored) {
      const std::optional<std::uint32_t> put = buffer.PutAt(slot);
      if (!put) return;  // Another step's.
      const auto [place, added] = listed.try_emplace(*put, plan.puts.size());
      if (added) {
        plan.puts.push_back(buffer.placements[*put].Copy());
        plan.layouts.push_back(buffer.tiles().DigestAt(slot));
      }
      plan.matches.push_back({index, place->second, stored});
    };
    const Patch& patch = wanted[index];
    if (IsListing(patch)) continue;
    buffer.tiles().ForEachOverlap(patch.first_array, patch.first_array + patch.arrays, patch.box,
                                  std::ref(match));
  }
  // Below this, the puts' names would cost about as much as their boxes.
  constexpr std::size_t kLeastMatchesPerPut = 4;
  if (plan.matches.size() < kLeastMatchesPerPut * plan.puts.size()) plan.layouts.clear();
  return plan;
}

ClusterStatus StatusOf(const State& state) {
  ClusterStatus status{.losses_covered = LossesCovered(state),
                       .domains_are_hosts = state.domains_are_hosts,
                       .data_fragments = DataFragmentsFor(state.policy, LiveDomains(state)),
                       .parity_fragments = state.policy.parity};
  status.founding = state.founding();
  status.may_lack_streams = state.may_lack_streams;
  for (const Node& node : state.nodes) {
    if (HasLeft(state, node)) continue;
    const NodeInfo& info = node.info;
    status.nodes.push_back({.id = info.id,
                            .host = info.host,
                            .address = FormatAddress(info.control),
                            .pid = info.pid,
                            .data_dirs = info.data_dirs,
                            .state = node.removed ? StateUntilGone(node) : node.state(),
                            .times_declared_dead = node.times_declared_dead});
  }
  Waits waits(state);
  for (const auto& [name, stream] : state.streams) {
    if (stream.Unused()) continue;
    status.streams.push_back({name, stream.closed(), WithHosts(stream, FirstMissed(stream)),
                              stream.freed_steps, static_cast<std::uint32_t>(stream.missed.size()),
                              stream.attempt});
    if (stream.loss) {
      status.streams.back().lost_from = stream.loss->first;
      status.streams.back().resumed_at = stream.loss->resumed_at;
    }
    bool older_waits = false;
    for (const auto& [step, generation] : stream.live) {
      const Buffer& buffer = state.buffers.at(generation);
      status.buffers.push_back(StatusOf(waits, stream, buffer, !older_waits));
      older_waits = older_waits || buffer.state() == BufferState::kWaiting;
    }
  }
  return status;
}

}  // namespace sluice::core
