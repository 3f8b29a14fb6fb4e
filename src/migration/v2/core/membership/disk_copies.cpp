#include "migration/v2/core/membership/disk_copies.h"

#include <algorithm>
#include <array>
#include <ranges>

#include "migration/v2/core/membership/membership.h"

namespace sluice::migration::v2 {
namespace {

template <class... Kinds>
bool IsOneOf(const StreamCommand::Action& action) {
  return (std::holds_alternative<Kinds>(action) || ...);
}

// In failure domains. With no parity it is still one, since the ledger outlives a node.
std::size_t DisksThatMayBeLost(const Overview& state) { return std::max(LossesCovered(state), 1U); }

}  // namespace

Status Apply(State& state, const OnDisk& report) {
  Node* const reporter = state.FindNode(report.node);
  // A salvage does not wait for the dead, so it could not rely on their word.
  if (reporter == nullptr || reporter->dead || report.through >= state.index) return {};
  reporter->on_disk = std::max(reporter->on_disk, report.through);

  std::map<NodeId, LogIndex> by_domain;
  LogIndex by_the_known = 0;
  for (const Node& node : state.nodes) {
    if (node.on_disk <= state.on_disk || node.dead || node.removed) continue;
    by_domain[node.domain] = std::max(by_domain[node.domain], node.on_disk);
    if (node.joined_at <= state.on_disk) by_the_known = std::max(by_the_known, node.on_disk);
  }
  const std::size_t spare = DisksThatMayBeLost(state);
  // Nodes that no disk names are never enough, since a salvage may not hear of them.
  if (by_domain.size() <= spare || by_the_known == 0) return {};
  std::vector<LogIndex> furthest;
  std::ranges::copy(std::views::values(by_domain), std::back_inserter(furthest));
  std::ranges::sort(furthest, std::greater());
  state.on_disk = std::min(furthest[spare], by_the_known);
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

Awaits AwaitedBy(const StreamCommand::Action& action) {
  const auto* writer = std::get_if<SetWriter>(&action);
  const bool opens = writer != nullptr && writer->state == Attachment::kAttached;
  if (opens || IsOneOf<Release, Abort, Rewind, Retire>(action)) return Awaits::kStream;
  return IsOneOf<Resume>(action) ? Awaits::kEra : Awaits::kNothing;
}

Awaits AwaitedByReader(std::optional<Code> refusal, bool resumes) {
  constexpr std::array kEnds{Code::kAlreadyFreed, Code::kAborted, Code::kRewound,
                             Code::kEndOfStream};
  const bool tells_of_an_end = refusal ? std::ranges::count(kEnds, *refusal) > 0 : resumes;
  return tells_of_an_end ? Awaits::kStream : Awaits::kEra;
}

LogIndex EntryAwaited(const State& state, const std::string& stream, Awaits awaits) {
  if (awaits != Awaits::kStream) return awaits == Awaits::kEra ? state.era_began_at : 0;
  const Stream* const known = state.FindStream(stream);
  return std::max(state.era_began_at, known != nullptr ? known->disk_due : state.disk_due);
}

bool Listed(const Overview& state, const Node& node) {
  return !node.removed && !node.dead && node.listed_at <= state.on_disk;
}

bool OutlastLosses(const Overview& state, const std::set<NodeId>& nodes) {
  std::set<NodeId> domains;
  for (const Node& node : state.nodes) {
    if (nodes.contains(node.info.id) && Listed(state, node)) domains.insert(node.domain);
  }
  return domains.size() > DisksThatMayBeLost(state);
}

std::set<NodeId> Forgetful(const Overview& state, const std::map<NodeId, std::uint64_t>& disks) {
  std::set<NodeId> forgetful;
  for (const auto& [id, disk] : disks) {
    const bool known = id < state.nodes.size() && !state.nodes[id].removed;
    if (!known || state.nodes[id].info.disk != disk) forgetful.insert(id);
  }
  return forgetful;
}

bool DisksVouch(const Overview& state, const std::set<NodeId>& forgetful) {
  std::set<NodeId> domains;
  std::size_t strangers = 0;  // They may have joined in the entries that are lost.
  for (const NodeId id : forgetful) {
    if (id < state.nodes.size() && !state.nodes[id].removed) {
      domains.insert(state.nodes[id].domain);
    } else {
      ++strangers;
    }
  }
  return domains.empty() || domains.size() + strangers <= DisksThatMayBeLost(state);
}

}  // namespace sluice::migration::v2
