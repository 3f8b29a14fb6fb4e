#include "core/recovery/lineage.h"

#include <algorithm>

#include "base/checksum.h"
#include "core/budget/dormancy.h"
#include "core/recovery/salvage.h"
#include "core/streams/beginnings.h"

namespace sluice::core {
namespace {

constexpr std::size_t kKeptReigns = 64;
constexpr std::size_t kKeptFoundings = 64;

void AddReign(Overview& state, const Reign& reign) {
  if (state.reigns.size() == kKeptReigns) state.reigns.erase(state.reigns.begin());
  state.reigns.push_back(reign);
}

// Files of the other history are kept, and would go with a new step that had their number.
void SkipGenerationsOf(State& state, const Landmark& seen) {
  constexpr std::uint64_t kMoreThanAnyHistoryDeals = kEraSpan / 1024;
  const auto last = static_cast<std::uint64_t>(state.last_generation);
  state.last_generation =
      Generation{std::max(last, EraStart(seen.index)) + kMoreThanAnyHistoryDeals};
}

}  // namespace

Status Apply(State& state, const BeginReign& begin) {
  AddReign(state, {.id = begin.id, .last = state.index, .first = state.index});
  return {};
}

Status Apply(State& state, const Attest& attest) {
  const Landmark& seen = attest.seen;
  // The handles of any other era are refused as it is.
  const bool trusted = seen.era == state.era || state.Continues(seen.era);
  // The ledger was put back to before a salvage, or has had another in its place.
  const bool unnoticed = !state.may_lack_streams && !HasPassed(state, seen);
  // A client may be of another founding, or have seen a salvage that reached no disk.
  const bool credible =
      attest.by_node || (seen.era < EraAfterLeap(state.era, 0) && seen.index >= kEraSpan &&
                         seen.on_disk >= EraStart(seen.index));
  const bool later = credible && seen.era > state.era && (seen.index >= state.index || unnoticed);
  if (later || (trusted && !HasPassed(state, seen)) || attest.held > state.last_generation) {
    state.last_generation = std::max(state.last_generation, attest.held);
    SkipGenerationsOf(state, seen);
    PutAllInDoubt(state, EraAfter(state, seen));
  }
  return {};
}

Era EraAfter(const Overview& state, const Landmark& seen) {
  return NextEra(std::max(state.era, seen.era), HashOf(seen.reign, seen.index));
}

Status Apply(State& state, const MeetFounding& meeting) {
  if (meeting.other == state.founding() || state.other_foundings.contains(meeting.other)) return {};
  if (state.other_foundings.size() == kKeptFoundings) state.other_foundings.clear();
  state.other_foundings.insert(meeting.other);
  // Nothing that this founding has acknowledged is in doubt, but the other may have what came
  // before.
  state.may_lack_streams = true;
  state.disk_due = state.index;
  for (auto& [name, stream] : state.streams) {
    DoubtBeginning(stream);
    ReckonStream(state, name, stream);
    state.changes->streams.insert(name);
  }
  return {};
}

void ExtendReign(Overview& state) {
  if (!state.reigns.empty() && !state.reigns.back().cut_short) {
    state.reigns.back().last = state.index;
  }
}

void CutReignShort(Overview& state) { AddReign(state, {.last = state.index, .cut_short = true}); }

Landmark LandmarkOf(const Overview& state) {
  if (state.reigns.empty() || state.reigns.back().cut_short) return {};
  return {state.era, state.reigns.back().id, state.reigns.back().last, state.on_disk};
}

Landmark LandmarkOnDisk(const Overview& state) {
  const auto reign = std::ranges::find_if(
      state.reigns, [&](const Reign& one) { return !one.cut_short && one.last >= state.on_disk; });
  // The first that is kept may have begun after that entry.
  const bool forgotten = state.reigns.size() == kKeptReigns && reign == state.reigns.begin();
  if (reign == state.reigns.end() || forgotten) return {};
  // An election or a salvage leaves entries between two reigns. A disk that ends there lacks the
  // later one.
  if (state.on_disk < reign->first) {
    const auto before = std::find_if(std::reverse_iterator(reign), state.reigns.rend(),
                                     [](const Reign& one) { return !one.cut_short; });
    if (before != state.reigns.rend()) return {state.era, before->id, before->last, before->last};
  }
  return {state.era, reign->id, state.on_disk, state.on_disk};
}

bool HasPassed(const Overview& state, const Landmark& landmark) {
  const auto covers = [&](const Reign& reign) {
    if (reign.cut_short) return landmark.on_disk <= reign.last && reign.last < landmark.index;
    return reign.id == landmark.reign && landmark.index <= reign.last;
  };
  const bool long_ago =
      state.reigns.size() == kKeptReigns && landmark.index <= state.reigns.front().last;
  return landmark.index == 0 || long_ago || std::ranges::any_of(state.reigns, covers);
}

}  // namespace sluice::core
