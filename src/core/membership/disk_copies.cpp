#include "core/membership/disk_copies.h"

#include <algorithm>
#include <ranges>

#include "core/membership/membership.h"

namespace sluice::core {
namespace {

template <class... Kinds>
bool IsOneOf(const StreamCommand::Action& action) {
  return (std::holds_alternative<Kinds>(action) || ...);
}

// In failure domains. With no parity it is still one, since the ledger outlives a node.
std::size_t DisksThatMayBeLost(const State& state) { return std::max(LossesCovered(state), 1U); }

}  // namespace

Status Apply(State& state, const OnDisk& report) {
  Node* const reporter = state.FindNode(report.node);
  // A salvage does not wait for the dead, so it could not rely on their word.
  if (reporter == nullptr || reporter->dead || report.through >= state.index) return {};
  reporter->on_disk = std::max(reporter->on_disk, report.through);

  std::map<NodeId, LogIndex> by_domain;
  for (const Node& node : state.nodes) {
    if (node.on_disk <= state.on_disk || node.dead || node.removed) continue;
    by_domain[node.domain] = std::max(by_domain[node.domain], node.on_disk);
  }
  const std::size_t spare = DisksThatMayBeLost(state);
  if (by_domain.size() <= spare) return {};
  std::vector<LogIndex> furthest;
  std::ranges::copy(std::views::values(by_domain), std::back_inserter(furthest));
  std::ranges::sort(furthest, std::greater());
  state.on_disk = furthest[spare];
  state.changes->on_disk = true;
  state.changes->room = true;
  return {};
}

bool AtRest(const Stream& stream) {
  return stream.attached_writers == 0 &&
         (stream.closed() || stream.Unused() || (stream.loss && !stream.loss->resumed_at));
}

void NoteOrder(State& state, Stream& stream, Step step) {
  if (stream.out_of_order_at != 0 || step >= stream.End()) return;
  stream.out_of_order_at = state.disk_due = state.index;
}

bool MustLast(const State& state, const Stream& stream, const StreamCommand::Action& action) {
  const auto lasting = [&](Step step) {
    const Buffer* const buffer = state.FindLive(stream, step);
    return buffer != nullptr && buffer->lasting();
  };
  if (const auto* release = std::get_if<Release>(&action)) return lasting(release->step);
  if (const auto* abort = std::get_if<Abort>(&action)) return lasting(abort->step);
  // A consumer that was told of a rewind again would discard what it has read since.
  return IsOneOf<Rewind, Retire, Confirm>(action);
}

LogIndex DiskAwaitedBy(const State& state, const std::string& stream) {
  const Stream* const known = state.FindStream(stream);
  return known != nullptr ? known->disk_due : state.disk_due;
}

bool AwaitsDisk(const StreamCommand::Action& action) {
  if (const auto* writer = std::get_if<SetWriter>(&action)) {
    return writer->state == WriterState::kAttached;
  }
  return IsOneOf<Release, Abort, Rewind, Retire>(action);
}

LogIndex DiskAwaitedByEra(const Overview& state) {
  return std::min(EraStart(state.index), state.disk_due);
}

bool DisksVouch(const State& state, const std::set<NodeId>& forgetful) {
  std::set<NodeId> domains;
  std::size_t strangers = 0;  // They may have joined in the entries that are lost.
  for (const NodeId id : forgetful) {
    if (id < state.nodes.size() && !state.nodes[id].removed) {
      domains.insert(state.nodes[id].domain);
    } else {
      ++strangers;
    }
  }
  return domains.size() + strangers <= DisksThatMayBeLost(state);
}

}  // namespace sluice::core
