#include "core/steps/skips.h"

#include <algorithm>
#include <functional>
#include <ranges>

#include "base/text.h"
#include "core/budget/dormancy.h"
#include "core/budget/line.h"
#include "core/budget/reckoning.h"
#include "core/cluster/disk_copies.h"
#include "core/cluster/room.h"
#include "core/records/metadata.h"
#include "core/steps/lifecycle.h"
#include "core/steps/workers.h"
#include "core/streams/history.h"
#include "core/streams/holders.h"
#include "core/windows/quotas.h"
#include "core/windows/window.h"
#include "protocol/declaration.h"

namespace sluice::core {
namespace {

constexpr std::size_t kMostNotesOfTakenBack = 64;

const Lag* FindLag(const Stream& stream, const std::string& group) {
  const auto found = stream.subscriptions.groups.find(group);
  return found != stream.subscriptions.groups.end() ? &found->second.lag : nullptr;
}

// What came with the step counts as told only if all of the group has released it.
void EndHolding(Subscriber& subscriber, Step step, bool told) {
  Lag& lag = subscriber.lag;
  lag.held.erase(step);
  lag.had.erase(step);
  const auto skips = lag.told_with.extract(step);
  if (skips && !told) lag.untold.AddAll(skips.mapped());
  if (subscriber.workers) EndClaim(*subscriber.workers, step);
}

void SkipFor(State& state, Stream& stream, StagedStep& staged, GroupProgress& group) {
  Check(group.may_skip && StillHolds(group), "only a group with a max_lag skips");
  const bool takes_back = group.begun() && group.released.members.size() > 1;
  group.contact = Contact::kSkipped;
  group.released.AddAll();
  EndPinsOf(staged, group.subscriber, 0, kMaxRanks);
  NoteReleases(stream, staged);
  Subscriber& subscriber = stream.subscriptions.groups.at(group.subscriber);
  Lag& lag = subscriber.lag;
  EndHolding(subscriber, staged.step, /*told=*/false);
  lag.untold.Add(staged.step);
  lag.untold.CloseOldestGaps(kMostNotesOfGaps);
  if (takes_back) lag.taken_back.Add(staged.step);
  lag.taken_back.EraseOldest(kMostNotesOfTakenBack);
  ++lag.skipped_steps;
  // As for a release: a reboot must not bring back a step of whose skip a reader was told.
  if (staged.lasting()) MakeEntryDue(state, stream);
  ReckonStep(state, staged);
  state.Touch(staged);
}

// Each of its ranks has the step open, or has released it.
bool AllHaveIt(const StagedStep& staged, const GroupProgress& group) {
  std::uint32_t ranks = group.released.count;
  std::optional<Rank> last;
  for (auto pin = staged.opens.pins.lower_bound({{group.subscriber, 0}, {}});
       pin != staged.opens.pins.end() && pin->first.first.group == group.subscriber; ++pin) {
    const Rank rank = pin->first.first.rank;
    if (std::exchange(last, rank) != rank) ++ranks;
  }
  return ranks >= group.released.members.size();
}

// The ranks of the group that have a pin on the step, once for each pin.
auto PinningRanks(const StagedStep& staged, const std::string& group) {
  const auto& pins = staged.opens.pins;
  return std::ranges::subrange(pins.lower_bound({{group, 0}, {}}),
                               pins.lower_bound({{group, kMaxRanks}, {}})) |
         std::views::transform([](const auto& pin) { return pin.first.first.rank; });
}

void TellWith(Lag& lag, Step step) {
  if (const StepSet before = lag.untold.TakeBefore(step); !before.empty()) {
    lag.told_with[step].AddAll(before);
  }
}

// The group has begun the step, and has then died or let go of it. Its ranks would see different
// steps unless all have had this one, and none has finished with it. A script has no pin between
// its commands, so it deserts nothing.
bool HasDeserted(const Stream& stream, const StagedStep& staged, const GroupProgress& group) {
  const std::string& name = group.subscriber;
  if (!group.begun() || !PinningRanks(staged, name).empty()) return false;
  if (FindWorkers(stream, name) != nullptr) return true;
  const auto script = staged.opens.dropped_by_script.lower_bound({name, 0});
  if (script != staged.opens.dropped_by_script.end() && script->group == name) return false;
  const std::size_t ranks = group.released.members.size();
  if (ranks == 1) return true;
  const std::map<Step, RankSet>& had = FindLag(stream, name)->had;
  if (group.released.count > group.retired || !had.contains(staged.step)) return false;
  const RankSet& those = had.at(staged.step);
  const auto is_accounted_for = [&](Rank rank) {
    return those.Has(rank) || group.released.Has(rank);
  };
  return those.members.size() == ranks &&
         (those.full() ||
          std::ranges::all_of(std::views::iota(Rank{0}, Rank(ranks)), is_accounted_for));
}

// Only groups that may skip hold it, and each that has begun it has deserted it.
bool IsDeserted(const Stream& stream, const StagedStep& staged) {
  const auto is_at_work = [&](const GroupProgress& group) {
    return StillHolds(group) && group.begun() && !HasDeserted(stream, staged, group);
  };
  return HasOwnRoom(staged) && std::ranges::none_of(staged.holders.groups, is_at_work);
}

// The oldest that a group with a max_lag holds, if more than `spared` are of that kind.
StagedStep* OldestToSkip(State& state, const Stream& stream, std::size_t spared,
                         const auto& is_of_kind) {
  std::set<Step> oldest;
  for (const Subscriber& subscriber : std::views::values(stream.subscriptions.groups)) {
    std::size_t found = 0;
    for (const Step step : subscriber.lag.held) {
      if (!is_of_kind(*state.FindLive(stream, step))) continue;
      oldest.insert(step);
      if (++found > spared) break;
    }
  }
  return oldest.size() > spared ? state.FindLive(stream, *oldest.begin()) : nullptr;
}

// The lag is that of the group's slowest rank, which may be at work on one step that it no longer
// pins. So a rank that has died holds no more than a whole group that has. A deserted step
// is no lag, since it may never be taken again, and gives way whenever its room is needed.
std::vector<Step> PastMaxLag(const State& state, const Stream& stream, const std::string& name,
                             const Subscriber& subscriber) {
  const std::optional<std::uint32_t> most = subscriber.terms.max_lag;
  if (!most || subscriber.lag.held.size() <= *most) return {};
  std::vector<Step> unopened;
  std::size_t begun = 0;
  for (const Step step : subscriber.lag.held) {
    const StagedStep& staged = *state.FindLive(stream, step);
    const GroupProgress& group = staged.holders.groups[FindGroup(staged, name).value()];
    if (!group.may_skip || AllHaveIt(staged, group) || HasDeserted(stream, staged, group)) continue;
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
    const StagedStep& staged = *state.FindLive(stream, step);
    const GroupProgress& group = staged.holders.groups[FindGroup(staged, consumer.group).value()];
    return group.released.Has(consumer.rank) && !AllHaveIt(staged, group);
  });
}

// A begun step cannot be skipped later, so it may have only what no window could need.
bool HasRoomToBegin(const State& state, const Stream& stream, const StagedStep& next) {
  const auto has_begun = [](const GroupProgress& group) {
    return group.may_skip && StillHolds(group) && group.begun();
  };
  std::int64_t begun = 0;
  std::uint64_t records = 0;
  for (const Generation generation : std::views::values(stream.steps.live)) {
    const StagedStep& staged = state.steps.at(generation);
    if (std::ranges::none_of(staged.holders.groups, has_begun)) continue;
    begun += HeldBy(state, staged);
    records += staged.metadata.own + staged.metadata.puts;
  }
  if (records > OwnBudget(state) / 4) return false;
  // The window has a step for the group, which this one takes.
  const std::int64_t step = ReservationFor(state, next);
  const auto cap = MemoryCapOf(state, next.stream);
  if (cap && cap->second - begun < WindowSteps(stream) * step) return false;
  return FreeRoom(state).safe + HeldBy(state, stream) - begun >= MostKeptForWindows(state) - step;
}

}  // namespace

void SkipPastMaxLag(State& state, Stream& stream, StagedStep* completed) {
  if (completed != nullptr) NoteHolders(state, stream, *completed);
  for (const auto& [name, subscriber] : stream.subscriptions.groups) {
    for (const Step step : PastMaxLag(state, stream, name, subscriber)) {
      StagedStep& staged = *state.FindLive(stream, step);
      SkipFor(state, stream, staged, staged.holders.groups[FindGroup(staged, name).value()]);
      if (&staged != completed) FreeIfReleased(state, staged);
    }
    if (completed == nullptr) continue;
    const auto waiting = completed->opens.pins.lower_bound({{name, 0}, {}});
    if (waiting == completed->opens.pins.end() || waiting->first.first.group != name) continue;
    SkipIfTooFarAhead(state, stream, *completed, Consumer(waiting->first.first));
  }
}

bool SkipIfTooFarAhead(State& state, Stream& stream, StagedStep& staged, const Consumer& consumer) {
  GroupProgress& group = staged.holders.groups[FindGroup(staged, consumer.group).value()];
  if (!group.may_skip || group.begun() || !staged.complete()) return false;
  if (AllHaveIt(staged, group) || !IsAhead(state, stream, consumer) ||
      HasRoomToBegin(state, stream, staged)) {
    return false;
  }
  SkipFor(state, stream, staged, group);
  return true;
}

bool SkipForRoom(State& state, const std::string& name, std::size_t spared) {
  Stream& stream = state.streams.at(name);
  StagedStep* staged = OldestToSkip(state, stream, spared, MayBeSkipped);
  if (staged == nullptr) {
    staged = OldestToSkip(state, stream, spared, std::bind_front(IsDeserted, std::cref(stream)));
  }
  if (staged == nullptr) return false;
  SkipForAll(state, stream, *staged);
  FreeIfReleased(state, *staged);
  ReckonStream(state, name, stream);
  return true;
}

bool SkipInAnyStream(State& state) {
  std::vector<const std::string*> unwritten;
  for (const auto& [name, stream] : state.streams) {
    if (stream.steps.live.empty() || GroupsThatMaySkip(stream) == 0) continue;
    if (SkipForRoom(state, name, 1)) return true;
    if (stream.closed() || !stream.HasLiveWriter()) unwritten.push_back(&name);
  }
  std::ranges::sort(unwritten, {}, [&](const std::string* name) {
    return std::pair(state.streams.at(*name).newest.declared_at, std::string_view(*name));
  });
  return std::ranges::any_of(unwritten,
                             [&](const std::string* name) { return SkipForRoom(state, *name); });
}

bool SkipAfter(State& state, const std::string& name, const Error& refusal) {
  return refusal.code == Code::kBackpressure &&
         (SkipForRoom(state, name) || SkipInAnyStream(state));
}

void SkipForAll(State& state, Stream& stream, StagedStep& staged) {
  for (GroupProgress& group : staged.holders.groups) {
    if (StillHolds(group)) SkipFor(state, stream, staged, group);
  }
}

bool BeginningMustLast(const StagedStep& staged, const std::string& group) {
  const std::optional<std::size_t> place = FindGroup(staged, group);
  return staged.lasting() && place && !staged.holders.groups[*place].subscriber.empty();
}

void NoteHanded(Stream& stream, StagedStep& staged, std::size_t group) {
  GroupProgress& progress = staged.holders.groups[group];
  if (progress.contact != Contact::kNone) return;
  progress.contact = Contact::kHanded;
  if (progress.subscriber.empty() || !StillHolds(progress)) return;
  TellWith(stream.subscriptions.groups.at(progress.subscriber).lag, staged.step);
}

void NoteHandedTo(Stream& stream, StagedStep& staged, const Consumer& consumer, bool opens) {
  const std::size_t place = FindGroup(staged, consumer.group).value();
  NoteHanded(stream, staged, place);
  const GroupProgress& group = staged.holders.groups[place];
  if (!group.may_skip || !StillHolds(group)) return;
  Lag& lag = stream.subscriptions.groups.at(group.subscriber).lag;
  const std::size_t ranks = group.released.members.size();
  bool returns = true;
  if (ranks > 1) {
    // An earlier job's ranks must not count for those of the next.
    RankSet& had = lag.had[staged.step];
    returns = had.members.size() == ranks && had.Has(consumer.rank);
    const bool is_alone = std::ranges::all_of(PinningRanks(staged, consumer.group),
                                              [&](Rank rank) { return rank == consumer.rank; });
    if (returns || is_alone || had.members.size() != ranks) had = {std::vector<bool>(ranks)};
    had.Add(consumer.rank);
  }
  // An older step may have been skipped since the group first had this one.
  if (opens && returns && group.released.count == group.retired) TellWith(lag, staged.step);
}

void NoteNotHandedTo(Stream& stream, Step step, const Consumer& consumer) {
  const auto subscriber = stream.subscriptions.groups.find(consumer.group);
  if (subscriber == stream.subscriptions.groups.end()) return;
  const auto had = subscriber->second.lag.had.find(step);
  if (had != subscriber->second.lag.had.end() && consumer.rank < had->second.members.size())
    had->second.Erase(consumer.rank);
}

void NoteHolders(State& state, Stream& stream, const StagedStep& staged) {
  NoteReleases(stream, staged);
  for (auto& [name, subscriber] : stream.subscriptions.groups) {
    const std::optional<std::size_t> place = FindGroup(staged, name);
    if (!place || !StillHolds(staged.holders.groups[*place])) {
      EndHolding(subscriber, staged.step, /*told=*/place.has_value());
    } else if (staged.holders.groups[*place].may_skip && staged.complete()) {
      subscriber.lag.held.insert(staged.step);
    }
  }
  if (CountsInQueue(staged)) return;
  UpdateLine(state, stream);
  state.changes->room = state.changes->room || stream.room.in_line.value.has_value();
}

void NoteNotHeld(Stream& stream, const StagedStep& staged) {
  stream.steps.owed->EraseIf(staged.step, [](const std::string& /*group*/) { return true; });
  for (Subscriber& subscriber : std::views::values(stream.subscriptions.groups)) {
    EndHolding(subscriber, staged.step, /*told=*/false);
  }
}

void ForgetSkipsFrom(Lag& lag, Step first) {
  // These steps were still to be imported.
  for (auto step = lag.told_with.lower_bound(first); step != lag.told_with.end();) {
    lag.untold.AddAll(step->second);
    step = lag.told_with.erase(step);
  }
  lag.untold.EraseFrom(first);
  lag.taken_back.EraseFrom(first);
}

Status CheckNotTakenBack(const std::string& name, const Stream& stream, const Release& release) {
  const Lag* const lag = FindLag(stream, release.consumer.group);
  if (release.opened_at == 0 || lag == nullptr || !lag->taken_back.Has(release.step)) return {};
  return Fail(Code::kAlreadyFreed,
              "group {} has skipped {}, as none of its ranks had it open when a put needed the "
              "room; go on to the next step",
              Quoted(release.consumer.group), NameOf(name, release.step));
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
    if (!stream.steps.live.contains(step)) untold.AddAll(skips);
  }
  return untold.Ranges();
}

}  // namespace sluice::core
