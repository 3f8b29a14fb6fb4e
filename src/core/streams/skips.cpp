#include "core/streams/skips.h"

#include <algorithm>
#include <ranges>

#include "core/admission/line.h"
#include "core/admission/quotas.h"
#include "core/admission/room.h"
#include "core/admission/window.h"
#include "core/budget/loan.h"
#include "core/budget/metadata.h"
#include "core/steps/buffers.h"
#include "core/streams/history.h"
#include "core/streams/streams.h"
#include "core/streams/workers.h"

namespace sluice::core {
namespace {

bool StillHolds(const GroupProgress& group) { return !group.released.full(); }

const Lag* FindLag(const Stream& stream, const std::string& group) {
  const auto found = stream.subscriptions.groups.find(group);
  return found != stream.subscriptions.groups.end() ? &found->second.lag : nullptr;
}

// What came with the step counts as told only if all of the group has released it.
void EndHolding(Subscriber& subscriber, Step step, bool told) {
  Lag& lag = subscriber.lag;
  lag.held.erase(step);
  const auto skips = lag.told_with.extract(step);
  if (skips && !told) lag.untold.AddAll(skips.mapped());
  if (subscriber.workers) EndClaim(*subscriber.workers, step);
}

void SkipFor(State& state, Stream& stream, Buffer& buffer, GroupProgress& group) {
  Check(group.may_skip && StillHolds(group), "only a group with a max_lag skips");
  group.contact = Contact::kSkipped;
  group.released.AddAll();
  EndPinsOf(buffer, group.subscriber, 0, kMaxRanks);
  Subscriber& subscriber = stream.subscriptions.groups.at(group.subscriber);
  Lag& lag = subscriber.lag;
  EndHolding(subscriber, buffer.step, /*told=*/false);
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

// It has released a step that another rank of its group does not have yet.
bool IsAhead(const State& state, const Stream& stream, const Consumer& consumer) {
  return std::ranges::any_of(FindLag(stream, consumer.group)->held, [&](Step step) {
    const Buffer& buffer = *state.FindLive(stream, step);
    const GroupProgress& group = buffer.groups[FindGroup(buffer, consumer.group).value()];
    return group.released.Has(consumer.rank) && !AllHaveIt(buffer, group);
  });
}

// A begun step cannot be skipped later, so it may have only what no window could need.
bool HasRoomToBegin(const State& state, const Stream& stream, const Buffer& next) {
  const auto has_begun = [](const GroupProgress& group) {
    return group.may_skip && StillHolds(group) && group.begun();
  };
  std::int64_t begun = 0;
  std::uint64_t records = 0;
  for (const Generation generation : std::views::values(stream.live)) {
    const Buffer& buffer = state.buffers.at(generation);
    if (std::ranges::none_of(buffer.groups, has_begun)) continue;
    begun += HeldBy(state, buffer);
    records += buffer.metadata_bytes + buffer.puts_metadata;
  }
  if (records > OwnBudget(state) / 4) return false;
  // The window has a step for the group, which this one takes.
  const std::int64_t step = ReservationFor(state, next);
  const auto cap = MemoryCapOf(state, next.stream);
  if (cap && cap->second - begun < WindowSteps(stream) * step) return false;
  return FreeRoom(state).safe + HeldBy(state, stream) - begun >= MostKeptForWindows(state) - step;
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
    if (completed == nullptr) continue;
    const auto waiting = completed->pins.lower_bound({{name, 0}, {}});
    if (waiting == completed->pins.end() || waiting->first.first.group != name) continue;
    SkipIfTooFarAhead(state, stream, *completed, Consumer(waiting->first.first));
  }
}

bool SkipIfTooFarAhead(State& state, Stream& stream, Buffer& buffer, const Consumer& consumer) {
  GroupProgress& group = buffer.groups[FindGroup(buffer, consumer.group).value()];
  if (!group.may_skip || group.begun() || !buffer.complete() || stream.closed()) return false;
  if (AllHaveIt(buffer, group) || !IsAhead(state, stream, consumer) ||
      HasRoomToBegin(state, stream, buffer)) {
    return false;
  }
  SkipFor(state, stream, buffer, group);
  return true;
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
  if (const StepSet before = lag.untold.TakeBefore(buffer.step); !before.empty()) {
    lag.told_with[buffer.step].AddAll(before);
  }
}

void NoteHolders(State& state, Stream& stream, const Buffer& buffer) {
  if (stream.subscriptions.groups.empty()) return;
  for (auto& [name, subscriber] : stream.subscriptions.groups) {
    const std::optional<std::size_t> place = FindGroup(buffer, name);
    if (!place || !StillHolds(buffer.groups[*place])) {
      EndHolding(subscriber, buffer.step, /*told=*/place.has_value());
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
    EndHolding(subscriber, buffer.step, /*told=*/false);
  }
}

void ForgetSkipsFrom(Lag& lag, Step first) {
  // These steps were still to be imported.
  for (auto step = lag.told_with.lower_bound(first); step != lag.told_with.end();) {
    lag.untold.AddAll(step->second);
    step = lag.told_with.erase(step);
  }
  lag.untold.EraseFrom(first);
}

std::vector<StepRange> SkippedBefore(const Stream& stream, const std::string& group, Step step) {
  const Lag* const lag = FindLag(stream, group);
  if (lag == nullptr || !lag->told_with.contains(step)) return {};
  return lag->told_with.at(step).Ranges();
}

std::vector<StepRange> SkippedSince(const Stream& stream, const std::string& group) {
  const Lag* const lag = FindLag(stream, group);
  if (lag == nullptr) return {};
  StepSet untold = lag->untold;
  // An import may not have brought the step that was to tell of them.
  for (const auto& [step, skips] : lag->told_with) {
    if (!stream.live.contains(step)) untold.AddAll(skips);
  }
  return untold.Ranges();
}

}  // namespace sluice::core
