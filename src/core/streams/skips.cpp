#include "core/streams/skips.h"

#include <algorithm>
#include <ranges>

#include "core/admission/line.h"
#include "core/budget/loan.h"
#include "core/steps/buffers.h"
#include "core/streams/history.h"
#include "core/streams/streams.h"

namespace sluice::core {
namespace {

bool StillHolds(const GroupProgress& group) { return !group.released.full(); }

const Lag* FindLag(const Stream& stream, const std::string& group) {
  const auto found = stream.subscriptions.groups.find(group);
  return found != stream.subscriptions.groups.end() ? &found->second.lag : nullptr;
}

// What came with the step counts as told only if all of the group has released it.
void EndHolding(Lag& lag, Step step, bool told) {
  lag.held.erase(step);
  const auto skips = lag.told_with.extract(step);
  if (skips && !told) lag.untold.AddAll(skips.mapped());
}

void SkipFor(State& state, Stream& stream, Buffer& buffer, GroupProgress& group) {
  Check(group.may_skip && StillHolds(group), "only a group with a max_lag skips");
  group.contact = Contact::kSkipped;
  group.released.AddAll();
  EndPinsOf(buffer, group.subscriber, 0, kMaxRanks);
  Lag& lag = stream.subscriptions.groups.at(group.subscriber).lag;
  EndHolding(lag, buffer.step, /*told=*/false);
  lag.untold.Add(buffer.step);
  lag.untold.CloseOldestGaps(kMostNotesOfGaps);
  ++lag.skipped_steps;
  // As for a release: a reboot must not bring back a step of whose skip a reader was told.
  if (buffer.lasting()) stream.disk_due = state.disk_due = state.index;
  state.Reckon(buffer);
  state.Touch(buffer);
}

// Each of its ranks has the step open, or has released it.
bool AllHaveIt(const Buffer& buffer, const GroupProgress& group) {
  std::uint32_t ranks = group.released.count;
  std::optional<Rank> last;
  for (auto pin = buffer.pins.lower_bound({{group.subscriber, 0}, {}});
       pin != buffer.pins.end() && pin->first.first.group == group.subscriber; ++pin) {
    const Rank rank = pin->first.first.rank;
    if (std::exchange(last, rank) != rank) ++ranks;
  }
  return ranks >= group.released.members.size();
}

// The lag is that of the group's slowest rank, which may be at work on one step that it no longer
// pins. So a rank that has died holds no more than a whole group that has.
std::vector<Step> PastMaxLag(const State& state, const Stream& stream, const std::string& name,
                             const Subscriber& subscriber) {
  const std::optional<std::uint32_t> most = subscriber.terms.max_lag;
  if (!most || subscriber.lag.held.size() <= *most) return {};
  std::vector<Step> unopened;
  std::size_t begun = 0;
  for (const Step step : subscriber.lag.held) {
    const Buffer& buffer = *state.FindLive(stream, step);
    const GroupProgress& group = buffer.groups[FindGroup(buffer, name).value()];
    if (!group.may_skip || AllHaveIt(buffer, group)) continue;
    if (group.begun()) {
      ++begun;
    } else {
      unopened.push_back(step);
    }
  }
  const std::size_t lag = unopened.size() + Excess(begun, 1);
  unopened.resize(std::min<std::size_t>(unopened.size(), Excess(lag, *most)));
  return unopened;
}

}  // namespace

bool IsFirmlyHeld(const Buffer& buffer) {
  const auto firm = [](const GroupProgress& group) { return StillHolds(group) && !group.may_skip; };
  return buffer.awaits_subscriber || std::ranges::any_of(buffer.groups, firm);
}

bool OnlyLags(const Buffer& buffer) {
  return buffer.complete() && !IsFirmlyHeld(buffer) &&
         std::ranges::any_of(buffer.groups, StillHolds);
}

bool HasOwnRoom(const Buffer& buffer) {
  const auto begun = [](const GroupProgress& group) { return StillHolds(group) && group.begun(); };
  return OnlyLags(buffer) && std::ranges::any_of(buffer.groups, begun);
}

std::uint32_t GroupsThatMaySkip(const Stream& stream) {
  return std::ranges::count_if(std::views::values(stream.subscriptions.groups),
                               [](const Subscriber& one) { return one.terms.max_lag.has_value(); });
}

void SkipPastMaxLag(State& state, Stream& stream, Buffer* completed) {
  if (completed != nullptr) NoteHolders(state, stream, *completed);
  for (const auto& [name, subscriber] : stream.subscriptions.groups) {
    for (const Step step : PastMaxLag(state, stream, name, subscriber)) {
      Buffer& buffer = *state.FindLive(stream, step);
      SkipFor(state, stream, buffer, buffer.groups[FindGroup(buffer, name).value()]);
      if (&buffer != completed) FreeIfReleased(state, buffer);
    }
  }
}

bool SkipForRoom(State& state, const std::string& name, std::size_t spared) {
  Stream& stream = state.streams.at(name);
  std::set<Step> oldest;
  for (const Subscriber& subscriber : std::views::values(stream.subscriptions.groups)) {
    std::size_t found = 0;
    for (const Step step : subscriber.lag.held) {
      const Buffer& buffer = *state.FindLive(stream, step);
      if (!OnlyLags(buffer) || HasOwnRoom(buffer)) continue;
      oldest.insert(step);
      if (++found > spared) break;
    }
  }
  if (oldest.size() <= spared) return false;
  Buffer& buffer = *state.FindLive(stream, *oldest.begin());
  SkipForAll(state, stream, buffer);
  FreeIfReleased(state, buffer);
  ReckonStream(state, name, stream);
  return true;
}

bool SkipInAnyStream(State& state) {
  return std::ranges::any_of(state.streams, [&](const auto& entry) {
    return !entry.second.subscriptions.groups.empty() && SkipForRoom(state, entry.first, 1);
  });
}

void SkipForAll(State& state, Stream& stream, Buffer& buffer) {
  for (GroupProgress& group : buffer.groups) {
    if (StillHolds(group)) SkipFor(state, stream, buffer, group);
  }
}

void NoteHanded(Stream& stream, Buffer& buffer, std::size_t group) {
  GroupProgress& progress = buffer.groups[group];
  if (progress.contact != Contact::kNone) return;
  progress.contact = Contact::kHanded;
  if (progress.subscriber.empty() || !StillHolds(progress)) return;
  Lag& lag = stream.subscriptions.groups.at(progress.subscriber).lag;
  if (StepSet before = lag.untold.TakeBefore(buffer.step); !before.empty()) {
    lag.told_with[buffer.step] = std::move(before);
  }
}

void NoteHolders(State& state, Stream& stream, const Buffer& buffer) {
  if (stream.subscriptions.groups.empty()) return;
  for (auto& [name, subscriber] : stream.subscriptions.groups) {
    const std::optional<std::size_t> place = FindGroup(buffer, name);
    if (!place || !StillHolds(buffer.groups[*place])) {
      EndHolding(subscriber.lag, buffer.step, /*told=*/place.has_value());
    } else if (buffer.groups[*place].may_skip && buffer.complete()) {
      subscriber.lag.held.insert(buffer.step);
    }
  }
  if (!OnlyLags(buffer)) return;
  UpdateLine(state, stream);
  state.changes->room = state.changes->room || stream.room.in_line.value.has_value();
}

void NoteNotHeld(Stream& stream, const Buffer& buffer) {
  for (Subscriber& subscriber : std::views::values(stream.subscriptions.groups)) {
    EndHolding(subscriber.lag, buffer.step, /*told=*/false);
  }
}

void ForgetSkipsFrom(Lag& lag, Step first) { lag.untold.EraseFrom(first); }

void LetGoOfSteps(Lag& lag) {
  lag.held.clear();
  while (!lag.told_with.empty()) EndHolding(lag, lag.told_with.begin()->first, /*told=*/false);
}

std::vector<StepRange> SkippedBefore(const Stream& stream, const std::string& group, Step step) {
  const Lag* const lag = FindLag(stream, group);
  if (lag == nullptr || !lag->told_with.contains(step)) return {};
  return lag->told_with.at(step).Ranges();
}

std::vector<StepRange> SkippedSince(const Stream& stream, const std::string& group) {
  const Lag* const lag = FindLag(stream, group);
  return lag != nullptr ? lag->untold.Ranges() : std::vector<StepRange>();
}

}  // namespace sluice::core
