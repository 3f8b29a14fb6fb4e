#include "core/cluster/disk_copies.h"

#include <algorithm>
#include <array>
#include <ranges>

#include "core/cluster/domains.h"

namespace sluice::core {
namespace {

template <class... Kinds>
bool IsOneOf(const StreamCommand::Action& action) {
  return (std::holds_alternative<Kinds>(action) || ...);
}

// The last entry that so many domains have on disk, among the nodes that count.
LogIndex OnDiskIn(std::size_t domains, const Overview& state, const auto& counts) {
  std::vector<const Node*> ahead;
  for (const Node& node : state.nodes) {
    if (node.on_disk > state.on_disk && counts(node)) ahead.push_back(&node);
  }
  if (ahead.size() < domains) return 0;
  std::ranges::sort(ahead, std::greater(), &Node::on_disk);
  DiskSpread have_it(state);
  for (const Node* node : ahead) {
    have_it.Add(*node);
    if (have_it.size() >= domains) return node->on_disk;
  }
  return 0;
}

// A disk that has replaced another is news too, and the old one may only be unmounted. If that
// returned, a salvage would take it for the one that was counted on. So until the news is on disk,
// it must reach so many of the domains that the disks know already, or all of them.
LogIndex OnKnownDisksIn(std::size_t domains, const Overview& state, const auto& may_count) {
  const auto replaced = [&](const Node& node) {
    return !node.removed && node.disk_since > state.on_disk;
  };
  const auto known = [&](const Node& node) {
    return may_count(node) && !replaced(node) && node.joined_at <= state.on_disk;
  };
  if (std::ranges::none_of(state.nodes, replaced)) return state.index;
  const std::size_t there_are = DiskSpread(state, known).size();
  if (there_are == 0) return state.index;
  return OnDiskIn(std::min(domains, there_are), state,
                  [&](const Node& node) { return !node.dead && known(node); });
}

// A node that has joined or returned is news to the disks, and a salvage hears of it only through
// those that it awaits. So that news must outlast their losses too. Where they are too few to spare
// any, one will do, and the salvage makes up for it: see MayHaveBeenLeftBehind. It can do so
// only if the disks know that they are so few, so a removal spares none until they do.
LogIndex OnDiskOfTheAwaited(const Overview& state) {
  const auto awaited = [&](const Node& node) { return !node.dead && Awaited(state, node); };
  DiskSpread domains(state);
  DiskSpread with_leavers(state);
  for (const Node& node : state.nodes) {
    const bool just_left = node.removed_at > state.on_disk && !LongDead(state, node);
    if (Awaited(state, node)) domains.Add(node);
    if (Awaited(state, node) || just_left) with_leavers.Add(node);
  }
  const std::size_t needed =
      std::clamp<std::size_t>(domains.size(), 1, DisksNeeded(state, with_leavers.size()));
  if (needed == 1 && std::ranges::none_of(state.nodes, awaited)) {
    return OnDiskIn(1, state, [&](const Node& node) {
      return !node.dead && !node.removed && node.joined_at <= state.on_disk;
    });
  }
  const auto listed = [&](const Node& node) { return Awaited(state, node); };
  return std::min(OnDiskIn(needed, state, awaited), OnKnownDisksIn(needed, state, listed));
}

LogIndex SafelyOnDisk(const Overview& state) {
  const std::size_t enough = DisksThatMayBeLost(state) + 1;
  const auto alive = [](const Node& node) { return !node.dead && !node.removed; };
  const LogIndex through = OnDiskIn(enough, state, alive);
  if (through == 0) return 0;
  const auto maybe_alive = [&](const Node& node) {
    return !node.removed && !LongDead(state, node);
  };
  const LogIndex safe =
      std::min({through, OnDiskOfTheAwaited(state), OnKnownDisksIn(enough, state, maybe_alive)});
  // The first of several new disks may have reported before it knew that it needs a note.
  const auto came_later = [&](const Node& node) {
    return !node.removed && node.disk_since > safe && OnlyNoteShowsNewDisk(state, node);
  };
  return std::ranges::any_of(state.nodes, came_later) ? 0 : safe;
}

}  // namespace

Status Apply(State& state, const OnDisk& report) {
  Node* const reporter = state.FindNode(report.node);
  // A salvage does not wait for the dead, so it could not rely on their word.
  if (reporter == nullptr || reporter->dead || report.through >= state.index) return {};
  reporter->on_disk = std::max(reporter->on_disk, report.through);

  // An advance may make more nodes count.
  for (LogIndex next = SafelyOnDisk(state); next > state.on_disk; next = SafelyOnDisk(state)) {
    // A salvage believes in a death or a new disk only if its copy knows that to be on disk.
    const auto is_news = [&](const Node& node) {
      const LogIndex at = node.dead && !node.removed ? node.listed_at : node.disk_since;
      return state.on_disk < at && at <= next;
    };
    if (std::ranges::any_of(state.nodes, is_news))
      state.rearranged_at = state.disk_due = state.index;
    if (std::ranges::any_of(state.nodes,
                            [&](const Node& node) { return !node.dead && is_news(node); })) {
      UnnotedDisks& unnoted = state.unnoted_disks;
      unnoted = {unnoted.until <= state.on_disk ? state.on_disk : unnoted.since, state.index};
    }
    state.on_disk = next;
    state.changes->on_disk = true;
    state.changes->room = true;
  }
  return {};
}

bool AtRest(const Stream& stream) {
  return stream.writers.attached == 0 &&
         (stream.closed() || stream.Unused() || (stream.loss && !stream.loss->resumed_at));
}

void MakeEntryDue(State& state, Stream& stream) { stream.disk.due = state.disk_due = state.index; }

void NoteOrder(State& state, Stream& stream, Step step) {
  if (stream.disk.out_of_order_at != 0 || step >= stream.End()) return;
  stream.disk.out_of_order_at = state.disk_due = state.index;
}

bool MustLast(const State& state, const Stream& stream, const StreamCommand::Action& action) {
  const auto lasting = [&](Step step) {
    const StagedStep* const staged = state.FindLive(stream, step);
    return staged != nullptr && staged->lasting();
  };
  if (const auto* release = std::get_if<Release>(&action)) return lasting(release->step);
  if (const auto* abort = std::get_if<Abort>(&action)) return lasting(abort->step);
  if (const auto* import = std::get_if<Import>(&action)) {
    return std::holds_alternative<ImportStream>(import->action);
  }
  if (const auto* retire = std::get_if<Retire>(&action)) {
    return !stream.readers.retired.contains(retire->who);
  }
  // A consumer that was told of a rewind again would discard what it has read since.
  return IsOneOf<Rewind, Confirm>(action);
}

Awaits AwaitedBy(const StreamCommand::Action& action) {
  const auto* writer = std::get_if<SetWriter>(&action);
  const bool opens = writer != nullptr && writer->state == Attachment::kAttached;
  if (opens || IsOneOf<Release, Abort, Rewind, Retire, Import, Subscribe, Unsubscribe>(action)) {
    return Awaits::kStream;
  }
  return IsOneOf<Resume, Confirm>(action) ? Awaits::kNews : Awaits::kNothing;
}

Awaits AwaitedByReader(std::optional<Code> refusal, bool resumes) {
  constexpr std::array kEnds{Code::kAlreadyFreed, Code::kAborted, Code::kRewound,
                             Code::kEndOfStream};
  const bool tells_of_an_end = refusal ? std::ranges::count(kEnds, *refusal) > 0 : resumes;
  return tells_of_an_end ? Awaits::kStream : Awaits::kEra;
}

LogIndex EntryAwaited(const State& state, const std::string& stream, Awaits awaits) {
  if (awaits == Awaits::kNothing) return 0;
  if (awaits == Awaits::kEra) return state.era_began_at;
  const Stream* const known = state.FindStream(stream);
  if (awaits == Awaits::kUse) {
    if (known == nullptr) return 0;
    // A reopening was not due if the stream still had a writer.
    return std::min(std::max(known->disk.in_use_since, known->ending.reopened_at), known->disk.due);
  }
  if (awaits == Awaits::kNews) {
    return std::max(state.era_began_at, known != nullptr ? known->disk.confirmed_at : 0);
  }
  return std::max(state.era_began_at, known != nullptr ? known->disk.due : state.disk_due);
}

bool MayAcknowledge(const Overview& state, LogIndex entry) {
  const UnnotedDisks& unnoted = state.unnoted_disks;
  return entry <= (unnoted.until <= state.on_disk ? state.on_disk : unnoted.since);
}

std::size_t DisksThatMayBeLost(const Overview& state) { return std::max(LossesCovered(state), 1U); }

// The disks go by racks until they know that too few are left.
DiskSpread::DiskSpread(const Overview& state)
    : by_racks_(state.policy.survive_rack && CountRacks(state,
                                                        [&](const Node& node) {
                                                          return !node.removed ||
                                                                 node.removed_at > state.on_disk;
                                                        }) >= kMinRacks),
      spread_(by_racks_ ? DisksThatMayBeLost(state) : 1) {}

bool LongDead(const Overview& state, const Node& node) {
  return node.dead && node.listed_at <= state.on_disk;
}

std::size_t DisksNeeded(const Overview& state, std::size_t awaited) {
  return std::clamp<std::size_t>(awaited, 2, DisksThatMayBeLost(state) + 2) - 1;
}

bool Awaited(const Overview& state, const Node& node) {
  if (node.removed || LongDead(state, node)) return false;
  return std::max(node.joined_at, node.returned_at) <= state.on_disk;
}

void NoteNewDisk(const Overview& state, Node& node) {
  node.on_disk = 0;
  if (node.disk_since <= state.on_disk) node.counted_disk = node.info.disk;
  if (node.info.disk != 0) node.disk_since = state.index;
}

bool OnlyNoteShowsNewDisk(const Overview& state, const Node& node) {
  const auto replaced = [&](const Node& one) {
    return one.disk_since > std::max(state.on_disk, state.LossAcceptedAt()) &&
           one.info.disk != one.counted_disk;
  };
  if (!replaced(node)) return false;
  const DiskSpread others(state, [&](const Node& one) { return !one.removed && !replaced(one); });
  return others.size() <= DisksThatMayBeLost(state);
}

bool Listed(const Overview& state, const Node& node) {
  return !node.removed && !node.dead && node.listed_at <= state.on_disk;
}

bool OutlastLosses(const Overview& state, const std::set<NodeId>& nodes) {
  const DiskSpread domains(
      state, [&](const Node& node) { return nodes.contains(node.info.id) && Listed(state, node); });
  return domains.size() > DisksThatMayBeLost(state);
}

}  // namespace sluice::core
