#include "core/membership/rivals.h"

#include <algorithm>
#include <ranges>

#include "core/membership/brought.h"
#include "core/membership/lineage.h"
#include "core/membership/salvage.h"
#include "core/membership/withheld.h"
#include "core/steps/buffers.h"
#include "core/streams/news.h"
#include "core/streams/streams.h"

namespace sluice::core {
namespace {

struct Fork {
  LogIndex shared = 0;  // The last entry that both have.
  // The last that this one has of that entry's leader, who was gone before the other began.
  LogIndex before = 0;
};

Fork ForkOf(const Overview& state, const Overview& other) {
  for (const Reign& reign : std::views::reverse(state.reigns)) {
    const auto same = std::ranges::find(other.reigns, reign.id, &Reign::id);
    if (reign.cut_short || same == other.reigns.end()) continue;
    const LogIndex shared = std::min(reign.last, same->last);
    return {shared, &reign == &state.reigns.back() ? shared : reign.last};
  }
  return {};
}

// Its last reign, if that came after a salvage of its own.
const Reign* ReignApart(const Overview& other, const Fork& fork) {
  const auto reigns = std::views::reverse(other.reigns);
  const auto last = std::ranges::find(reigns, false, &Reign::cut_short);
  const bool apart = fork.shared != 0 && last != reigns.end() && EraStart(last->last) > fork.shared;
  return apart ? &*last : nullptr;
}

// Both sides use the same indices, so a salvage of this one could seem to have cut the other short.
Landmark LandmarkApart(const Overview& other, const Fork& fork) {
  const Reign* const reign = ReignApart(other, fork);
  if (reign == nullptr || EraStart(other.on_disk) <= fork.shared) return LandmarkOf(other);
  return {other.era, reign->id, reign->last, reign->last};
}

// `theirs` is the other's record of the stream, and lacks the step.
bool HasEnded(const Stream& theirs, const Buffer& buffer, const Fork& fork) {
  if (buffer.declared_at > fork.before) return false;
  const Attempt attempt = AttemptOf(buffer.epoch);
  const bool known = buffer.declared_at <= fork.shared;
  if (known && theirs.freed.Has(buffer.step)) return true;
  if (known && attempt < theirs.attempt && FirstDiscardedSince(theirs, attempt) <= buffer.step) {
    return true;
  }
  // Any rewind gives up the steps that are withheld, or yet to be brought.
  return (theirs.went_on_after > fork.shared && theirs.attempt > 0) ||
         AbortedMeanwhile(theirs, buffer.step, buffer.epoch);
}

// A later step's generation may have been given out on both sides.
const Buffer* SameStep(const State& other, const Buffer& buffer, const Fork& fork) {
  const Buffer* const theirs = other.FindBuffer(buffer.generation);
  if (theirs == nullptr || theirs->stream != buffer.stream || theirs->step != buffer.step) {
    return nullptr;
  }
  return buffer.declared_at <= fork.before || theirs->epoch == buffer.epoch ? theirs : nullptr;
}

void TakeRelease(State& state, const Vouch::Released& release) {
  Buffer& buffer = state.buffers.at(release.generation);
  buffer.groups[release.group].released.Add(release.rank);
  const Consumer consumer{buffer.declaration().consumers[release.group].name, release.rank};
  std::erase_if(buffer.pins, [&](const auto& pin) { return pin.first.first == consumer; });
  buffer.unpinned_at.erase(consumer);
  state.Reckon(buffer);
  FreeIfReleased(state, buffer);
}

}  // namespace

bool IsRival(const Overview& other, const Overview& state) {
  return !HasPassed(state, LandmarkOf(other)) || ReignApart(other, ForkOf(state, other)) != nullptr;
}

MeetRival WhatEndedIn(const State& other, const State& state) {
  const Fork fork = ForkOf(state, other);
  MeetRival rival{LandmarkApart(other, fork)};
  if (other.missed_disks_at <= fork.shared) return rival;
  for (const auto& [name, stream] : state.streams) {
    if (stream.live.empty()) continue;
    const Stream* const awake = other.FindStream(name);
    const Stream theirs = awake != nullptr ? *awake : Recall(other, name);
    for (const Generation generation : std::views::values(stream.live)) {
      const Buffer& buffer = state.buffers.at(generation);
      if (const Buffer* const same = SameStep(other, buffer, fork)) {
        std::ranges::copy(ReleasesOnlyIn(*same, buffer), std::back_inserter(rival.releases));
      } else if (HasEnded(theirs, buffer, fork)) {
        rival.ended.push_back(generation);
      } else {
        for (const auto& [release, epoch] : ReleasedMeanwhile(theirs, stream, buffer)) {
          // A handle from the step's own era had it open, whenever that was.
          if (buffer.declared_at <= fork.before || EraOf(epoch) == EraOf(buffer.epoch)) {
            rival.releases.push_back(release);
          }
        }
      }
    }
  }
  return rival;
}

Status Apply(State& state, const MeetRival& rival) {
  bool changed = false;
  for (const Generation generation : rival.ended) {
    const Buffer* const buffer = state.FindBuffer(generation);
    if (buffer == nullptr) continue;
    DropAsLost(state, state.streams.at(buffer->stream), {buffer->step});
    changed = true;
  }
  for (const Vouch::Released& release : rival.releases) {
    const Buffer* const buffer = state.FindBuffer(release.generation);
    if (buffer == nullptr || !buffer->complete() || release.group >= buffer->groups.size() ||
        !buffer->groups[release.group].released.Lacks(release.rank)) {
      continue;
    }
    TakeRelease(state, release);
    changed = true;
  }
  if (!changed) return Apply(state, Attest{rival.seen, /*by_node=*/true});
  PutAllInDoubt(state, EraAfter(state, rival.seen));
  return {};
}

bool WasLeftFor(const Overview& state, const Overview& other, const std::set<NodeId>& holders) {
  const LogIndex shared = ForkOf(state, other).shared;
  return shared != 0 && std::ranges::any_of(holders, [&](NodeId id) {
           if (id >= state.nodes.size() || id >= other.nodes.size()) return false;
           const Node& here = state.nodes[id];
           const Node& there = other.nodes[id];
           return !here.dead && !here.removed && here.info.disk == there.info.disk &&
                  EraStart(here.on_disk) > shared && there.listed_at > shared;
         });
}

}  // namespace sluice::core
