// Pins, releases and retirements.
#include <algorithm>
#include <ranges>

#include "base/text.h"
#include "core/budget/metadata_room.h"
#include "core/budget/reckoning.h"
#include "core/cluster/disk_copies.h"
#include "core/rules/rules.h"
#include "core/rules/subscriptions.h"
#include "core/steps/group_ranks.h"
#include "core/steps/lifecycle.h"
#include "core/steps/skips.h"
#include "core/steps/verdicts.h"
#include "core/steps/workers.h"
#include "core/streams/early_pins.h"
#include "core/streams/give_ups.h"
#include "core/streams/holders.h"
#include "core/streams/news.h"
#include "core/streams/read_marks.h"
#include "core/streams/releasers.h"
#include "core/windows/window.h"
#include "protocol/declaration.h"

namespace sluice::core {

namespace {

constexpr std::size_t kMaxWithdrawnOpens = 64;

bool Lists(const WithdrawnOpens& withdrawn, Token token) {
  return std::ranges::count(std::views::keys(withdrawn.last), token) > 0;
}

void NoteWithdrawn(WithdrawnOpens& withdrawn, Token token, LogIndex now) {
  if (Lists(withdrawn, token)) return;
  if (withdrawn.last.size() == kMaxWithdrawnOpens) {
    withdrawn.pins_from = withdrawn.last.front().second;
    withdrawn.last.erase(withdrawn.last.begin());
  }
  withdrawn.last.emplace_back(token, now);
}

// A script's `release` may name a step that its `get` fetched before the rewind. A copy that comes
// late is judged as the first was.
Status CheckNotOutdated(const StreamContext& context, const Release& release,
                        const StagedStep& staged) {
  const std::optional<Attempt> read_in =
      release.read_in ? release.read_in : LastReadIn(context.stream, release.consumer);
  if (!release.blind || !read_in || *read_in >= AttemptOf(staged.epoch)) return {};
  Error error = Rewound(context.name, FirstDiscardedSince(context.stream, *read_in));
  error.message += fmt::format("; open one of its steps before releasing step {}", release.step);
  return Fail(std::move(error));
}

// Its step may be gone. One that is there may be dealt in another size than the subscription's.
Status CheckOfPresentJob(const StreamContext& context, const Release& release) {
  const std::string& group = release.consumer.group;
  if (release.ranks == 0 || release.ranks == kReadsWholeSteps ||
      !context.stream.steps.live.contains(release.step))
    return CheckStatedRanks(context.name, context.stream, group, release.ranks);
  return CheckDealtTo(context.state, context.stream, group, release.ranks, release.step,
                      release.step);
}

// A script's `release` is a new reader, so only the ledger knows what its `next` was told.
bool SawIncomplete(const Release& release, const StagedStep& staged) {
  const auto told = staged.opens.told_incomplete.find(release.consumer);
  if (!release.blind || told == staged.opens.told_incomplete.end()) return release.saw_incomplete;
  return told->second == kWhenApplied || told->second > release.as_of;
}

// A group's ranks stay in step: either all of them give a step up, or none does.
Result<bool> GivesUp(const Stream& stream, const Release& release, const StagedStep& staged,
                     std::size_t group) {
  const bool saw_incomplete = SawIncomplete(release, staged);
  if (!staged.complete()) return saw_incomplete || IsOverdue(staged);
  const bool is_alone = staged.holders.groups[group].released.members.size() == 1 &&
                        FindWorkers(stream, release.consumer.group) == nullptr;
  if (!saw_incomplete || is_alone) return false;
  if (staged.holders.groups[group].contact != Contact::kHanded) {
    if (!release.blind || staged.holders.groups[group].released.members.size() == 1) return true;
    // It may as well be an operator's, for a consumer that died after it was told.
    return Fail(Code::kConflict,
                "{} was incomplete for consumer {} of group {}, but is complete now. Open it as "
                "that consumer, as `sluice next` does, and then release it",
                staged.Name(), release.consumer.rank, Quoted(release.consumer.group));
  }
  return Fail(Code::kConflict,
              "{} is complete now, and group {} has begun to read it, so consumer {} cannot give "
              "it up: open it",
              staged.Name(), Quoted(release.consumer.group), release.consumer.rank);
}

}  // namespace

Status Apply(StreamContext& context, const Pin& pin) {
  if (Lists(context.stream.readers.withdrawn, pin.token)) {
    return Fail(Code::kCancelled, "an open of stream {} was withdrawn", Quoted(context.name));
  }
  if (pin.as_of < context.stream.readers.withdrawn.pins_from || MayHaveEnded(context.stream, pin))
    return {};
  const Result<const StagedStep*> readable =
      StepToRead(context.state, context.name, context.stream, pin.step, pin.consumer);
  if (!readable && pin.early && readable.error().code == Code::kNotYet) {
    KeepEarlyPin(context.state, context.stream, pin);
    return {};
  }
  if (!readable) return Fail(readable.error());
  if (pin.consumer.observes()) return Fail(Code::kInvalidArgument, "an observer pins nothing");
  StagedStep& staged = *context.state.FindLive(context.stream, pin.step);
  const auto unpinned = staged.opens.unpinned_at.find(pin.consumer);
  if (unpinned != staged.opens.unpinned_at.end() && unpinned->second > pin.as_of) return {};
  RestoreLostClaim(context.state, context.stream, staged, pin);
  if (Status free = CheckMayPin(context.stream, staged, pin); !free) return free;
  if (SkipIfTooFarAhead(context.state, context.stream, staged, pin.consumer)) {
    FreeIfReleased(context.state, staged);
    return {};
  }
  const bool is_new = !staged.opens.pins.contains({pin.consumer, pin.token});
  if (is_new) {
    if (Status room = MakeRoomForPin(context.state, staged); !room) return room;
  }
  // Nodes evict once the whole entry is applied, so the gateway must pin it in a later one.
  if (context.state.changes->evicted.contains(staged.generation)) return {};
  if (!TryClaim(context.state, context.stream, staged, pin)) return {};
  // A reboot must not hand the step back to the worker that had it before.
  if (pin.takes && staged.lasting() && DeliveriesOf(context.state, staged, pin.consumer.group) > 1)
    MakeEntryDue(context.state, context.stream);
  if (staged.state() == BufferState::kReady) context.state.Touch(staged);
  if (!staged.has_room()) context.state.changes->room = true;  // It may be due now.
  PinHolder& holder = staged.opens.pins[{pin.consumer, pin.token}];
  holder = {pin.session, std::max(holder.serial, pin.serial), pin.gateway};
  const std::size_t group = GroupOf(staged, pin.consumer).value();
  if (!staged.holders.groups[group].begun() && BeginningMustLast(staged, pin.consumer.group)) {
    MakeEntryDue(context.state, context.stream);
  }
  if (staged.complete() && is_new) {
    NoteHandedTo(context.stream, staged, pin.consumer, /*opens=*/pin.held_at == 0);
  }
  NoteTakenByWorker(context.stream, pin);
  NoteReached(context.stream, pin.consumer, staged);
  NoteOpenSteps(context.state, context.stream, pin.consumer, staged.step);
  ReckonStep(context.state, staged);
  return {};
}

Status Apply(StreamContext& context, const Delivered& delivery) {
  StagedStep* staged = context.state.FindLive(context.stream, delivery.step);
  if (staged == nullptr || !GroupOf(*staged, delivery.consumer)) return {};
  NoteRead(context.stream, delivery.consumer, *staged);
  auto& told = staged->opens.told_incomplete;
  if (delivery.incomplete) {
    told.try_emplace(delivery.consumer, kWhenApplied);
  } else if (const auto found = told.find(delivery.consumer); found != told.end()) {
    found->second = std::min(found->second, context.state.index);
  }
  ReckonStep(context.state, *staged);
  return {};
}

Status Apply(StreamContext& context, const Unpin& unpin) {
  if (unpin.pin.early) EndEarlyPin(context.stream, unpin.pin, context.state.index);
  StagedStep* staged = context.state.FindLive(context.stream, unpin.pin.step);
  if (staged == nullptr || !GroupOf(*staged, unpin.pin.consumer)) return {};
  if (IsOvertaken(context.stream, unpin)) return {};
  if (unpin.overran) NoteOverrun(context.stream, unpin.pin);
  if (unpin.unseen) {
    NoteUnseen(context.stream, staged->step, unpin.pin.consumer.group, unpin.pin.token);
  } else {
    NoteDropped(*staged, unpin);
  }
  staged->opens.unpinned_at[unpin.pin.consumer] = context.state.index;
  const auto found = staged->opens.pins.find({unpin.pin.consumer, unpin.pin.token});
  if (found != staged->opens.pins.end() && found->second.serial <= unpin.pin.serial) {
    if (unpin.unseen) NoteNotHandedTo(context.stream, staged->step, unpin.pin.consumer);
    staged->opens.pins.erase(found);
    if (staged->opens.pins.empty()) context.state.Touch(*staged);
  }
  ReckonStep(context.state, *staged);
  return {};
}

Status Apply(StreamContext& context, const WithdrawPins& withdrawal) {
  NoteWithdrawn(context.stream.readers.withdrawn, withdrawal.token, context.state.index);
  const OwedSteps& owed = context.stream.steps.owed.value;
  const std::string& group = withdrawal.consumer.group;
  for (auto step = owed.FirstFrom(group, 0); step; step = owed.FirstFrom(group, *step + 1)) {
    StagedStep& staged = *context.state.FindLive(context.stream, *step);
    NoteUnseen(context.stream, staged.step, group, withdrawal.token);
    if (staged.opens.pins.erase({withdrawal.consumer, withdrawal.token}) == 0) continue;
    NoteNotHandedTo(context.stream, staged.step, withdrawal.consumer);
    if (staged.opens.pins.empty()) context.state.Touch(staged);
    ReckonStep(context.state, staged);
  }
  return {};
}

Status Apply(StreamContext& context, const Release& release) {
  State& state = context.state;
  const Consumer& consumer = release.consumer;
  if (Status own = CheckNotTaken(state, context.name, context.stream, release); !own) return own;
  if (Status own = CheckNotTakenBack(context.name, context.stream, release); !own) return own;
  Status of_present_job = CheckOfPresentJob(context, release);
  if (of_present_job) AcknowledgeGiveUp(context.stream, release);
  StagedStep* staged = state.FindLive(context.stream, release.step);
  if (staged == nullptr || staged->declared_at > release.as_of) {
    if (context.stream.history.freed.Has(release.step) || WasLost(context.stream, release.step))
      return {};
    return Fail(Code::kInvalidArgument, "{} is not declared, so it cannot be released",
                NameOf(context.name, release.step));
  }
  // One that states no size may only repeat a release that was made before its group had two.
  if (release.ranks != 0 && !of_present_job) return of_present_job;
  const Result<std::size_t> index = GroupOf(*staged, consumer);
  if (!index && !CheckNotLeft(context.name, context.stream, consumer.group)) return {};
  if (!index) return Fail(index.error());
  GroupProgress& group = staged->holders.groups[*index];
  if (group.released.Has(consumer.rank)) return {};
  if (!of_present_job) return of_present_job;
  if (Status own = CheckOpenedSinceDealt(*staged, group, release); !own) return own;
  if (Status current = CheckNotOutdated(context, release, *staged); !current) return current;
  const Result<bool> verdict = GivesUp(context.stream, release, *staged, *index);
  if (!verdict) return Fail(verdict.error());
  NoteRead(context.stream, consumer, *staged);
  const bool script_had_it = staged->opens.dropped_by_script.erase(consumer) > 0;
  if ((staged->opens.dropped.erase(consumer) > 0 && release.blind) || release.opened_at != 0) {
    NoteReadAndReleased(context.stream, consumer, release.step);
    if (!release.of_script && !script_had_it) NoteScriptDisplaced(context.stream, consumer);
  }

  const bool gives_up = *verdict;
  if (!gives_up) SkipIfTooFarAhead(state, context.stream, *staged, consumer);
  // A salvage may have lost its open.
  if (release.opened_at != 0 && release.opened_at < state.era_began_at && !release.saw_incomplete) {
    NoteHanded(context.stream, *staged, *index);
  }
  EndPinsOf(*staged, consumer.group, gives_up ? 0 : consumer.rank,
            gives_up ? kMaxRanks : consumer.rank + 1);
  group.gave_up = gives_up;
  if ((consumer.rank == 0 || gives_up) && group.released.Lacks(0)) {
    NoteReleaser(context.stream, consumer.group, release.step, release.archive);
  }
  group.released.Add(consumer.rank);
  if (gives_up) {
    NoteGiveUp(context.stream, release.step, consumer.group, group.released);
    group.released.AddAll();
  }
  staged->opens.unpinned_at.erase(consumer);  // It can pin no more.
  ReckonStep(state, *staged);
  if (gives_up || staged->opens.pins.empty()) state.Touch(*staged);
  FreeIfReleased(state, *staged);
  return {};
}

Status Apply(StreamContext& context, const Retire& retire) {
  State& state = context.state;
  Stream& stream = context.stream;
  const Retiree& who = retire.who;
  std::vector<StagedStep*> live;
  Status known = Fail(Code::kInvalidArgument, "stream {} has no steps, and so no consumers",
                      Quoted(context.name));
  bool named_since = false;
  const auto look_in = [&](const StagedStep& staged) {
    const Status named = GroupOf(staged, {who.group, who.rank.value_or(0)}).map([](auto) {});
    if (staged.declared_at > retire.as_of) {
      named_since = named_since || named;
    } else if (!known) {
      known = named;
    }
  };
  for (const auto& [step, generation] : stream.steps.remembered)
    look_in(state.remembered.at(generation));
  for (const auto& [step, generation] : stream.steps.live) {
    look_in(*live.emplace_back(&state.steps.at(generation)));
  }
  // It may take only some steps, or a rewind may have discarded those that named it.
  if (const auto group = stream.news.groups.find(who.group);
      group != stream.news.groups.end() && who.rank.value_or(0) < group->second.ranks) {
    named_since = group->second.declared_at > retire.as_of;
    if (!named_since) known = {};
  }
  if (!known && !stream.readers.retired.contains(who)) {
    if (!named_since) return known;
    return Fail(Code::kUnavailable, "stream {} has new steps; try again", Quoted(context.name));
  }
  if (Status noted = NoteRetirement(context, retire); !noted) return noted;

  stream.readers.retired.insert(who);
  state.changes->streams.insert(context.name);
  for (StagedStep* staged : live) {
    ApplyRetirements(stream, *staged);
    ReckonStep(state, *staged);
    state.Touch(*staged);
    FreeIfReleased(state, *staged);
  }
  return {};
}

}  // namespace sluice::core
