#include "core/steps/views.h"

#include <algorithm>
#include <ranges>

#include "core/admission/quotas.h"
#include "core/admission/room.h"
#include "core/admission/waits.h"
#include "core/catalogs/catalog_rules.h"
#include "core/membership/membership.h"
#include "core/membership/withheld_steps.h"
#include "core/steps/moves.h"
#include "core/steps/verdicts.h"
#include "core/streams/subscriptions.h"

namespace sluice::core {
namespace {

// Every fragment is synced on a living node's flash, and the disks say where.
bool Durable(const State& state, const Buffer& buffer) {
  if (!buffer.catalog.present() && buffer.lasting() &&
      !OutlastsReboot(state, *state.catalogs.FindEdition(buffer.generation))) {
    return false;
  }
  const auto gone = [&](NodeId node) {
    return state.nodes[node].dead || state.nodes[node].removed;
  };
  return buffer.lasting() && !buffer.lost && buffer.flash.all_synced() &&
         std::max(buffer.flash.lasting_from, buffer.moved_at) <= state.on_disk &&
         std::ranges::none_of(std::views::keys(buffer.shares), gone);
}

BufferStatus StatusOf(const State& state, Waits& waits, const Stream& stream, const Buffer& buffer,
                      bool explain_wait) {
  BufferStatus status{
      .stream = buffer.stream,
      .step = buffer.step,
      .state = buffer.lost || CatalogIsLost(state, buffer) ? BufferState::kLost : buffer.state(),
      .written_bytes = buffer.written_bytes,
      .participants = buffer.declaration().participants,
      .missing_count = buffer.sealed.absent(),
      .attempt = AttemptOf(buffer.epoch)};
  for (const auto& [array, value] : buffer.shared) status.written_bytes += value.size();
  if (buffer.origin && buffer.complete()) {
    status.participants = buffer.origin->settings.participants;
  }
  if (!buffer.complete()) status.missing = WithHosts(stream, buffer.sealed.FirstAbsent());
  // A reboot keeps no copy on flash of which the ledger's own copies know nothing.
  const bool on_record = buffer.flash.lasting_from <= state.on_disk;
  for (const auto& [node, share] : buffer.shares) {
    const std::uint64_t on_their_way = share.spilled - OnFlash(buffer, node);
    status.memory_bytes += share.resident() + on_their_way;
    status.moving_bytes += on_their_way;
    status.flash_bytes += (on_record ? share.spilled : share.evicted) - on_their_way;
  }
  status.durable = Durable(state, buffer);
  for (std::size_t group = 0; group < buffer.groups.size(); ++group) {
    const RankSet& released = buffer.groups[group].released;
    if (released.full()) continue;
    status.lagging.push_back({buffer.GroupName(group), released.absent(), released.FirstAbsent()});
  }
  status.awaits_subscriber = buffer.awaits_subscriber;
  Wait wait;
  if (explain_wait) {
    wait = waits.Of(buffer);
  } else if (status.state == BufferState::kWaiting) {
    wait = {WaitCause::kOlderStep, "an older step is waiting"};
  }
  status.wait_cause = wait.cause;
  status.waiting_for = std::move(wait.words);
  return status;
}

// A removal that a reboot could still undo is shown as under way.
NodeState StateUntilGone(const Node& node) {
  return node.dead ? NodeState::kDead : NodeState::kDraining;
}

}  // namespace

ClusterStatus StatusOf(const State& state) {
  ClusterStatus status{
      .losses_covered = LossesCovered(state),
      .domains_are_hosts = state.domains_are_hosts,
      .data_fragments = std::max(DataFragmentsFor(PolicyInUse(state), LiveDomains(state)),
                                 PutsDoubleUp(state) ? 1U : 0U),
      .parity_fragments = state.policy.parity};
  status.founding = state.founding();
  status.keeps_lost_files = state.kept_files.has_value();
  if (state.withheld) {
    status.awaiting = WhyWithheld(state);
    status.missing_nodes.assign(state.withheld->nodes.begin(), state.withheld->nodes.end());
  }
  status.as_of = state.index;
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
    for (const Card& card : info.cards) status.nodes.back().cards.push_back(card.host);
  }
  status.ledger_full = WhyLedgerIsFull(state);
  status.quotas = StatusOfQuotas(state);
  Waits waits(state);
  for (const auto& [name, stream] : state.streams) {
    if (stream.Unknown()) continue;
    status.streams.push_back(
        {name, stream.closed(), WithHosts(stream, FirstMissed(stream)), stream.freed_steps,
         static_cast<std::uint32_t>(stream.writers.missed.size()), stream.attempt});
    status.streams.back().subscriptions = StatusOfSubscriptions(state, stream);
    if (stream.loss) {
      status.streams.back().lost_from = stream.loss->first;
      status.streams.back().resumed_at = stream.loss->resumed_at;
    }
    bool older_waits = false;
    for (const auto& [step, generation] : stream.live) {
      const Buffer& buffer = state.buffers.at(generation);
      status.buffers.push_back(StatusOf(state, waits, stream, buffer, !older_waits));
      older_waits = older_waits || status.buffers.back().wait_cause != WaitCause::kNothing;
    }
  }
  return status;
}

}  // namespace sluice::core
