#include "core/views.h"

#include <algorithm>
#include <ranges>

#include "core/admission/waits.h"
#include "core/catalogs/catalog_rules.h"
#include "core/catalogs/edition.h"
#include "core/cluster/domains.h"
#include "core/cluster/room.h"
#include "core/membership/hosts.h"
#include "core/membership/membership.h"
#include "core/recovery/missing_disks.h"
#include "core/recovery/salvage.h"
#include "core/recovery/withheld_steps.h"
#include "core/rules/subscriptions.h"
#include "core/steps/moves.h"
#include "core/steps/verdicts.h"
#include "core/windows/quotas.h"

namespace sluice::core {
namespace {

// Every fragment is synced on a living node's flash, and the disks say where.
bool Durable(const State& state, const StagedStep& staged) {
  if (!staged.catalog.present() && staged.lasting() &&
      !OutlastsReboot(state, *state.catalogs.FindEdition(staged.generation))) {
    return false;
  }
  const auto gone = [&](NodeId node) {
    return state.nodes[node].dead || state.nodes[node].removed;
  };
  return staged.lasting() && !staged.storage.lost && staged.flash.all_synced() &&
         std::max(staged.flash.lasting_from, staged.storage.moved_at) <= state.on_disk &&
         std::ranges::none_of(std::views::keys(staged.storage.shares), gone);
}

BufferStatus StatusOf(const State& state, Waits& waits, const Stream& stream,
                      const StagedStep& staged, bool explain_wait) {
  BufferStatus status{.stream = staged.stream,
                      .step = staged.step,
                      .state = staged.storage.lost || CatalogIsLost(state, staged)
                                   ? BufferState::kLost
                                   : staged.state(),
                      .written_bytes = staged.contents.written_bytes,
                      .participants = staged.declaration().participants,
                      .missing_count = staged.sealed.absent(),
                      .attempt = AttemptOf(staged.epoch)};
  for (const auto& [array, value] : staged.contents.shared) status.written_bytes += value.size();
  if (staged.origin && staged.complete()) {
    status.participants = staged.origin->settings.participants;
  }
  if (!staged.complete()) status.missing = WithHosts(stream, staged.sealed.FirstAbsent());
  // A reboot keeps no copy on flash of which the ledger's own copies know nothing.
  const bool on_record = staged.flash.lasting_from <= state.on_disk;
  for (const auto& [node, share] : staged.storage.shares) {
    const std::uint64_t on_their_way = share.spilled - OnFlash(staged, node);
    status.memory_bytes += share.resident() + on_their_way;
    status.moving_bytes += on_their_way;
    status.flash_bytes += (on_record ? share.spilled : share.evicted) - on_their_way;
  }
  status.durable = Durable(state, staged);
  for (std::size_t group = 0; group < staged.holders.groups.size(); ++group) {
    const RankSet& released = staged.holders.groups[group].released;
    if (released.full()) continue;
    status.lagging.push_back({staged.GroupName(group), released.absent(), released.FirstAbsent()});
  }
  status.awaits_subscriber = staged.holders.awaits_subscriber;
  Wait wait;
  if (explain_wait) {
    wait = waits.Of(staged);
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
  status.steps_in_doubt = std::ranges::count_if(
      state.steps, [&](const auto& entry) { return IsInDoubt(state, entry.second); });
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
    status.nodes.back().rack = RackNameOf(state, node);
    for (const Card& card : info.cards) status.nodes.back().cards.push_back(card.host);
  }
  status.host_exposure = WhyHostsAreExposed(state);
  status.survives_rack = state.policy.survive_rack;
  status.rack_exposure = WhyRacksAreExposed(state);
  status.uneven_rack_bytes = RoomThatRacksLeave(state);
  if (state.flash_spread != 0) status.not_durable = WhyNoDiskIsSpare(state);
  status.ledger_full = WhyLedgerIsFull(state);
  status.quotas = StatusOfQuotas(state);
  Waits waits(state);
  status.buffers.reserve(state.steps.size());
  for (const auto& [name, stream] : state.streams) {
    if (stream.Unknown()) continue;
    status.streams.push_back(
        {name, stream.closed(), WithHosts(stream, FirstMissed(stream)), stream.history.freed_steps,
         static_cast<std::uint32_t>(stream.writers.missed.size()), stream.epochs.attempt});
    status.streams.back().subscriptions = StatusOfSubscriptions(state, stream);
    if (stream.loss) {
      status.streams.back().lost_from = stream.loss->first;
      status.streams.back().resumed_at = stream.loss->resumed_at;
    }
    bool older_waits = false;
    for (const auto& [step, generation] : stream.steps.live) {
      const StagedStep& staged = state.steps.at(generation);
      status.buffers.push_back(StatusOf(state, waits, stream, staged, !older_waits));
      older_waits = older_waits || status.buffers.back().wait_cause != WaitCause::kNothing;
    }
  }
  return status;
}

}  // namespace sluice::core
