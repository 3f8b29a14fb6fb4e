#include "core/steps/verdicts.h"

#include <algorithm>
#include <ranges>

#include "base/text.h"
#include "core/steps/runs.h"
#include "core/streams/give_ups.h"
#include "core/streams/history.h"
#include "core/streams/news.h"
#include "core/streams/origin.h"
#include "protocol/declaration.h"

namespace sluice::core {
namespace {

std::string ListRanks(const Stream& stream, const std::vector<Rank>& first, std::size_t all) {
  std::vector<std::string> names;
  for (const auto& [rank, host] : WithHosts(stream, first)) {
    names.push_back(host.empty() ? std::to_string(rank)
                                 : fmt::format("{} (on {})", rank, Quoted(host)));
  }
  if (all > first.size()) names.push_back(fmt::format("and {} more", all - first.size()));
  return fmt::format("{} {}", all == 1 ? "rank" : "ranks", fmt::join(names, ", "));
}

tl::unexpected<Error> GivenUp(const std::string& name, Step step) {
  return Fail({Code::kIncomplete,
               fmt::format("{} was incomplete, and its consumers gave it up", NameOf(name, step)),
               step});
}

tl::unexpected<Error> Gone(const std::string& name, const Stream& stream, Step step) {
  if (stream.history.aborted.contains(step)) {
    return Fail(Code::kAborted, "{} was aborted", NameOf(name, step));
  }
  if (step < stream.history.known_from) {
    return Fail(Code::kTooLarge,
                "{} is older than the stream remembers: it may have been released, aborted, given "
                "up or never put. To write it, rewind the stream",
                NameOf(name, step));
  }
  return Fail(Code::kAlreadyFreed,
              "{} was already released and freed; to write it again, rewind the stream",
              NameOf(name, step));
}

// Whether all that speaks for its loss is that it began late, and its writers did not say where.
bool MayOnlyBeNew(const Stream& stream) {
  return stream.loss && stream.loss->first == 0 && stream.loss->resumed_at > Step{0} &&
         stream.news.groups_lost_in && stream.epochs.attempt == 0 && !stream.beginning.first_step;
}

// About one `step`, or all that are in doubt. A caller's `epoch` may show that a rewind was lost.
tl::unexpected<Error> Lost(const std::string& name, const Stream& stream,
                           std::optional<Step> step = std::nullopt, Epoch epoch = 0,
                           const std::string& group = {}) {
  const Step first =
      stream.loss && epoch <= stream.loss->last_epoch ? stream.loss->FirstFor(group) : 0;
  if (!step && first > kMaxStep) {
    return Fail(Code::kDataLost, "stream {} has lost only steps of other groups", Quoted(name));
  }
  const std::string what =
      step ? NameOf(name, *step)
           : fmt::format("whatever stream {} held from step {} on", Quoted(name), first);
  if (epoch == 0 && stream.loss && stream.loss->is_of_gaps) {
    const Step resumed = stream.loss->resumed_at.value_or(kMaxStep + 1);
    return Fail(
        {Code::kDataLost,
         fmt::format("{} {}, and no import has brought it back; the stream {}",
                     NameOf(name, step.value_or(first)),
                     stream.gaps.doubted.Has(step.value_or(first)) ? "was lost if it was ever put"
                                                                   : "was lost",
                     resumed > kMaxStep ? "was closed without it"
                                        : fmt::format("goes on at step {}", resumed)),
         step.value_or(first)});
  }
  if (epoch == 0 && MayOnlyBeNew(stream)) {
    const Step resumed = stream.loss.value().resumed_at.value();
    return Fail({Code::kDataLost,
                 fmt::format("{} may have been lost with the ledger's copies, or the stream may be "
                             "new: it {}. Its writers can say that nothing came before by giving "
                             "first_step (sluice declare --first-step)",
                             step ? what : "the beginning of stream " + Quoted(name),
                             resumed > kMaxStep ? "was closed without a step"
                                                : fmt::format("goes on at step {}", resumed)),
                 step.value_or(first)});
  }
  const std::string next =
      stream.loss && !stream.loss->Covers(kMaxStep)
          ? fmt::format("the stream goes on at step {}", *stream.loss->resumed_at)
          : "to go on, rewind the stream and open its writers again";
  return Fail({Code::kDataLost,
               fmt::format("{} was lost with a majority of the ledger's voters; {}", what, next),
               step.value_or(first)});
}

tl::unexpected<Error> WasClosed(const std::string& wanted) {
  return Fail(Code::kEndOfStream, "{}: the stream was closed", wanted);
}

// Why a step that a reader wants is not there. `wanted` names it.
tl::unexpected<Error> NothingToRead(const State& state, const std::string& wanted,
                                    const Stream& stream) {
  if (stream.phase() == Phase::kClosed) return WasClosed(wanted);
  if (stream.phase() == Phase::kProducerLost) {
    return Fail(Code::kProducerLost, "{}: producer {} went silent without closing the stream",
                wanted, ListRanks(stream, FirstMissed(stream), stream.writers.missed.size()));
  }
  if (state.may_lack_streams && stream.Unused()) {
    return Fail(Code::kNotYet,
                "{} is not declared yet, unless its stream is one of those that were lost with "
                "the ledger's copies; if its writers are still to come, try again later",
                wanted);
  }
  return Fail(Code::kNotYet, "{} is not declared yet; try again later", wanted);
}

Status CheckNotRetired(const std::string& name, const Stream& stream, const Consumer& consumer) {
  if (stream.readers.retired.contains({consumer.group, consumer.rank}) ||
      stream.readers.retired.contains({consumer.group, std::nullopt})) {
    return Fail(Code::kAborted, "consumer {} of group {} was retired from stream {}", consumer.rank,
                Quoted(consumer.group), Quoted(name));
  }
  return CheckNotLeft(name, stream, consumer.group);
}

// The ranks that fill an imported step are not the stream's writers.
auto LostRanksOf(const Stream& stream, const StagedStep& staged) {
  return stream.writers.lost | std::views::filter([&staged](Rank rank) {
           return !staged.origin && staged.sealed.Lacks(rank);
         });
}

// Thousands of ranks may be missing only because they are still putting.
std::string WhichAreSilent(const Stream& stream, const StagedStep& staged) {
  std::vector<Rank> ranks;
  std::ranges::copy(LostRanksOf(stream, staged), std::back_inserter(ranks));
  if (ranks.empty() && staged.fill.late) ranks = {*staged.fill.late};
  const std::size_t lost = ranks.size();
  if (lost == 0 || lost == staged.sealed.absent()) return {};
  ranks.resize(std::min(lost, kMaxListedRanks));
  return fmt::format(", and {} went silent", ListRanks(stream, ranks, lost));
}

tl::unexpected<Error> TooManyGivenUp(const std::string& name, Step step) {
  return Fail({Code::kTooLarge,
               fmt::format("{} was given up, and so were later steps that the stream no longer "
                           "remembers; release it to go on without word of those",
                           NameOf(name, step)),
               step});
}

// A consumer may be left out of some steps. One that is in none is probably a mistake.
std::optional<std::string> WhyUnknown(const Stream& stream, const Consumer& consumer) {
  if (stream.news.groups.empty()) {
    if (stream.End() == 0) return std::nullopt;
    return "it has no consumers: observe it, or subscribe to it";
  }
  const auto group = stream.news.groups.find(consumer.group);
  if (group == stream.news.groups.end()) {
    return fmt::format("it {} no consumer group {}; one that it has is {}",
                       stream.news.groups.size() < kMaxGroupsNoted ? "has" : "remembers",
                       Quoted(consumer.group), Quoted(stream.news.groups.begin()->first));
  }
  if (consumer.rank < group->second.ranks) return std::nullopt;
  return fmt::format("it has no consumer {} in group {}: its ranks are 0 to {}", consumer.rank,
                     Quoted(consumer.group), group->second.ranks - 1);
}

bool LacksItsArrays(const Stream& stream, const std::string& group) {
  const auto found = stream.subscriptions.groups.find(group);
  return found != stream.subscriptions.groups.end() &&
         found->second.arrays_seen == ArraysSeen::kNever;
}

// The steps that named its group may be among those that a salvage has lost.
bool MayHaveForgottenGroups(const State& state, const Stream& stream) {
  return stream.loss && stream.newest.declared_at < state.era_began_at;
}

bool IsLostToObserver(const Stream& stream, std::optional<std::pair<Epoch, Step>> after) {
  if (!LostToObservers(stream)) return false;
  const auto [step, epoch] = stream.history.lost_to_observers.value();
  return after < std::pair(epoch, step);
}

bool WasDoneWith(const Loss& loss, Step step, const std::string& group) {
  return loss.dropped.Has(step) && loss.first <= step && step < loss.FirstFor(group);
}

// The salvage has reopened it only so that the others' steps can be put again.
bool IsStillClosedFor(const Stream& stream, const std::string& group) {
  return stream.loss && !stream.loss->resumed_at && stream.loss->Spares(group);
}

bool GaveUp(const StagedStep* staged, const Consumer& consumer) {
  if (staged == nullptr) return false;
  const std::optional<std::size_t> group = FindGroup(*staged, consumer.group);
  return group && staged->holders.groups[*group].gave_up;
}

}  // namespace

Status CheckLife(const std::string& name, const Stream& stream, Epoch epoch,
                 std::optional<Life> life) {
  if (!life || *life == stream.life || EraOf(epoch) != stream.epochs.era) return {};
  if (*life < stream.life) return Fail(Forgotten(name));
  return Fail(Code::kUnavailable, "this node has not yet heard that stream {} was begun anew",
              Quoted(name));
}

Status CheckEpoch(const std::string& name, const Stream& stream, Epoch epoch,
                  std::optional<Step> step) {
  if (epoch == stream.epoch()) return {};
  if (EraOf(epoch) != stream.epochs.era) return Lost(name, stream, step, epoch);
  if (epoch > stream.epoch()) {
    return Fail(Code::kUnavailable, "this node has not yet heard that stream {} was rewound",
                Quoted(name));
  }
  const Step first = FirstDiscardedSince(stream, AttemptOf(epoch));
  if (step && *step < first) return {};
  return Fail(Rewound(name, first));
}

Status CheckHeard(const std::string& name, const Stream& stream, Epoch epoch,
                  const Consumer& consumer) {
  if (EraOf(epoch) != stream.epochs.era)
    return Lost(name, stream, std::nullopt, epoch, consumer.group);
  Status current = CheckEpoch(name, stream, epoch);
  if (current || current.error().code != Code::kRewound) return current;
  return Fail(Rewound(name, FirstToDiscard(stream, AttemptOf(epoch), consumer)));
}

Status CheckResumed(const std::string& name, const Stream& stream) {
  if (stream.loss && !stream.loss->resumed_at) return Lost(name, stream);
  return {};
}

bool WasLost(const Stream& stream, Step step) {
  return stream.loss && stream.loss->Covers(step) && !stream.steps.live.contains(step) &&
         !stream.history.freed.Has(step) && !ComesByImport(stream, step) &&
         (!stream.loss->is_of_gaps || stream.gaps.passed.Has(step));
}

Status CheckNoGap(const std::string& name, const Stream& stream, const Consumer& consumer) {
  const std::optional<Loss>& loss = stream.loss;
  if (!loss || !loss->Concerns(consumer.group) || KnowsOfLoss(*loss, consumer)) return {};
  return Lost(name, stream, std::nullopt, 0, consumer.group);
}

Result<const StagedStep*> StepToWrite(const State& state, const std::string& name,
                                      const Stream& stream, Step step) {
  if (const StagedStep* live = state.FindLive(stream, step)) return live;
  if (const StagedStep* remembered = state.FindRemembered(stream, step)) return remembered;
  if (stream.history.given_up.contains(step))
    return Fail(Code::kAborted, "{}", GivenUp(name, step).value().message);
  if (stream.history.freed.Has(step)) return Gone(name, stream, step);
  return Fail(Code::kNotYet, "{} is not declared yet; declare it first", NameOf(name, step));
}

Status CheckParticipant(const StagedStep& staged, Rank participant) {
  if (participant < staged.declaration().participants) return {};
  return Fail(Code::kInvalidArgument, "{} has no participant {}: its ranks are 0 to {}",
              staged.Name(), participant, staged.declaration().participants - 1);
}

Result<std::size_t> GroupOf(const StagedStep& staged, const Consumer& consumer) {
  const std::optional<std::size_t> group = FindGroup(staged, consumer.group);
  if (staged.holders.groups.empty()) {
    return Fail(Code::kInvalidArgument, "{} has no consumers: observe it, or subscribe to it",
                staged.Name());
  }
  if (!group) {
    return Fail(Code::kInvalidArgument, "{} has no consumer group {}; its first is {}",
                staged.Name(), Quoted(consumer.group), Quoted(staged.GroupName(0)));
  }
  const std::uint32_t ranks = staged.holders.groups[*group].released.members.size();
  if (consumer.rank >= ranks) {
    return Fail(Code::kInvalidArgument, "{} has no consumer {} in group {}: its ranks are 0 to {}",
                staged.Name(), consumer.rank, Quoted(consumer.group), ranks - 1);
  }
  return *group;
}

Result<const StagedStep*> StepToRead(const State& state, const std::string& name,
                                     const Stream& stream, Step step, const Consumer& consumer) {
  if (Status active = CheckNotRetired(name, stream, consumer); !active) return Fail(active.error());
  const StagedStep* staged = state.FindLive(stream, step);
  if (IsUntold(stream, step, consumer) || GaveUp(staged, consumer) ||
      GaveUp(state.FindRemembered(stream, step), consumer) ||
      stream.history.given_up.contains(step)) {
    return GivenUp(name, step);
  }
  if (WasLost(stream, step) && WasDoneWith(stream.loss.value(), step, consumer.group)) {
    return Fail(Code::kAlreadyFreed, "group {} had no more need of {}, which is gone",
                Quoted(consumer.group), NameOf(name, step));
  }
  if (WasLost(stream, step)) return Lost(name, stream, step);
  if (staged == nullptr) {
    return stream.history.freed.Has(step) ? Gone(name, stream, step)
                                          : NothingToRead(state, NameOf(name, step), stream);
  }
  if (consumer.observes()) return staged;
  const Result<std::size_t> group = GroupOf(*staged, consumer);
  if (!group) return Fail(group.error());
  if (staged->holders.groups[*group].contact == Contact::kSkipped) {
    return Fail(Code::kAlreadyFreed, "group {} has skipped {}, as its max_lag lets it",
                Quoted(consumer.group), staged->Name());
  }
  if (staged->holders.groups[*group].released.Has(consumer.rank)) {
    return Fail(Code::kAlreadyFreed, "consumer {} of group {} has already released {}",
                consumer.rank, Quoted(consumer.group), staged->Name());
  }
  return staged;
}

Result<const StagedStep*> NextToRead(const State& state, const std::string& name,
                                     const Stream& stream, const Consumer& consumer,
                                     const std::set<Step>& skip, const std::set<Step>& told,
                                     bool has_read) {
  if (Status active = CheckNotRetired(name, stream, consumer); !active) return Fail(active.error());
  const std::optional<Step> given_up = FirstUntold(stream, consumer, told);
  const std::optional<std::string> unknown = has_read ? std::nullopt : WhyUnknown(stream, consumer);
  const auto lacks = [&](Step step) {
    const StagedStep& staged = *state.FindLive(stream, step);
    return staged.holders.groups[FindGroup(staged, consumer.group).value()].released.Lacks(
        consumer.rank);
  };
  const OwedSteps& owed = stream.steps.owed.value;
  const auto is_first = [&](std::optional<Step> step) {
    return step && !(given_up && given_up <= step);
  };
  if (const auto oldest = unknown ? owed.FirstFrom(consumer.group, 0) : std::nullopt;
      is_first(oldest)) {
    const Result<std::size_t> group = GroupOf(*state.FindLive(stream, oldest.value()), consumer);
    if (!group) return Fail(group.error());
  }
  std::optional<Step> next = owed.FirstFor(consumer.group, consumer.rank, lacks);
  while (next && (skip.contains(*next) || !lacks(*next))) {
    next = owed.FirstFrom(consumer.group, *next + 1);
  }
  if (is_first(next)) return state.FindLive(stream, next.value());
  if (given_up) {
    const bool exact = RemembersGiveUpsFrom(stream, *given_up, consumer);
    return exact ? GivenUp(name, *given_up) : TooManyGivenUp(name, *given_up);
  }
  const std::string wanted = fmt::format("the next step of {}", Quoted(name));
  Error error = IsStillClosedFor(stream, consumer.group)
                    ? WasClosed(wanted).value()
                    : NothingToRead(state, wanted, stream).value();
  if (unknown) {
    // Until the stream is closed, a later step may still name the group.
    if (stream.closed() && !MayHaveForgottenGroups(state, stream))
      error.code = Code::kInvalidArgument;
    error.message += fmt::format(" ({})", *unknown);
  } else if (LacksItsArrays(stream, consumer.group)) {
    if (stream.closed()) error.code = Code::kNoSuchArray;
    error.message += fmt::format(" (no step has had any of the arrays that group {} subscribed to)",
                                 Quoted(consumer.group));
  }
  return Fail(std::move(error));
}

Result<const StagedStep*> NewestToObserve(const State& state, const std::string& name,
                                          const Stream& stream,
                                          std::optional<std::pair<Epoch, Step>> after) {
  // A cluster that was founded anew may have drawn a lower era.
  if (after && EraOf(after->first) > stream.epochs.era) after.reset();
  const StagedStep* coming = nullptr;
  for (const auto& [step, generation] : std::views::reverse(stream.steps.live)) {
    const StagedStep& staged = state.steps.at(generation);
    if (after >= std::pair(staged.epoch, step)) break;
    if (staged.complete()) return &staged;
    if (coming == nullptr || !IsOverdue(staged)) coming = &staged;
  }
  if (coming != nullptr) return coming;
  if (stream.loss && stream.loss->Covers(kMaxStep)) return Lost(name, stream);
  if (IsLostToObserver(stream, after)) {
    const Step step = stream.history.lost_to_observers.value().first;
    return Fail({Code::kDataLost,
                 fmt::format("{} stayed only for observers, and was lost with a majority of the "
                             "ledger's voters; try again once the stream has another step",
                             NameOf(name, step)),
                 step});
  }
  Error error = NothingToRead(state, fmt::format("a new step of {}", Quoted(name)), stream).value();
  if (!after && stream.history.freed_steps > 0)
    error.message += " (its steps so far have been freed)";
  return Fail(std::move(error));
}

std::optional<Rank> FirstLostRank(const Stream& stream, const StagedStep& staged) {
  auto lost = LostRanksOf(stream, staged);
  return lost.empty() ? std::nullopt : std::optional(lost.front());
}

bool IsBackFromLateness(const Stream& stream, const StagedStep& staged, Rank rank) {
  return staged.fill.late == rank && !stream.writers.lost.contains(rank);
}

bool IsOverdue(const StagedStep& staged) { return staged.fill.expired || staged.fill.late; }

bool IsCutOffByRewind(const Stream& stream, const StagedStep& staged) {
  return staged.fill.expired && AttemptOf(staged.epoch) < stream.epochs.attempt;
}

bool IsNotable(const Stream& stream, const StagedStep& staged, const Consumer& consumer) {
  return staged.opens.told_incomplete.contains(consumer) || ReadsOn(stream, consumer, staged);
}

Error WhyUnsealed(const State& state, const StagedStep& staged) {
  const Stream& stream = state.streams.at(staged.stream);
  const std::string missing =
      ListRanks(stream, staged.sealed.FirstAbsent(), staged.sealed.absent());
  if (IsCutOffByRewind(stream, staged)) {
    return {Code::kIncomplete,
            fmt::format("{} is incomplete: {} did not seal before a rewind cut the step off, so it "
                        "cannot be finished; release the step to give it up, or rewind the stream "
                        "to it and put it again",
                        staged.Name(), missing),
            staged.step};
  }
  if (staged.repeats.awaited) {
    return {IsOverdue(staged) ? Code::kIncomplete : Code::kNotYet,
            fmt::format(
                "{} has puts of two runs, and opens once the later has repeated those of {}. {}",
                staged.Name(), missing, HowToGoOn(staged)),
            IsOverdue(staged) ? std::optional(staged.step) : std::nullopt};
  }
  if (IsOverdue(staged)) {
    const RunName& run = staged.authors.run;
    return {
        Code::kIncomplete,
        fmt::format("{} is incomplete: {} did not seal within the fill timeout of {} ms{}; "
                    "restart what is missing{}, or release the step to give it up",
                    staged.Name(), missing, staged.declaration().fill_timeout.count(),
                    WhichAreSilent(stream, staged),
                    run.name.empty() || IsUntouched(staged) ? "" : " in run " + Quoted(run.name)),
        staged.step};
  }
  return {Code::kNotYet,
          fmt::format("{} is still waiting for {}; try again later", staged.Name(), missing)};
}

Status CheckNoneStranded(const State& state, const Stream& stream, std::string_view run) {
  if (!stream.closed()) return {};
  for (const Step step : stream.steps.unfinished) {
    const StagedStep& staged = state.steps.at(stream.steps.live.at(step));
    if (!staged.repeats.awaited || staged.epoch != stream.epoch()) continue;
    // A rank that the run has yet to open may still repeat its part.
    const auto has_ended = [&](Rank rank) {
      const std::optional<WriterLease> writer = stream.writers.leases.Find(rank);
      return writer && writer->state == Attachment::kClosed && writer->run.name == run;
    };
    if (std::ranges::any_of(staged.sealed.FirstAbsent(), has_ended)) {
      return Fail(Code::kConflict, "the stream has closed, but {}",
                  WhyUnsealed(state, staged).message);
    }
  }
  return {};
}

std::vector<MissingRank> WithHosts(const Stream& stream, const std::vector<Rank>& ranks) {
  std::vector<MissingRank> listed;
  for (const Rank rank : ranks) {
    listed.push_back({rank, stream.writers.leases.Find(rank).value_or(WriterLease{}).host});
  }
  return listed;
}

std::vector<Rank> FirstMissed(const Stream& stream) {
  std::vector<Rank> ranks;
  std::copy_n(stream.writers.missed.begin(),
              std::min(stream.writers.missed.size(), kMaxListedRanks), std::back_inserter(ranks));
  return ranks;
}

Status CheckNotLeft(const std::string& name, const Stream& stream, const std::string& group) {
  // One that steps declare too is still among the stream's groups.
  if (!stream.subscriptions.left.contains(group) || stream.news.groups.contains(group)) return {};
  return Fail(Code::kAborted, "group {} has unsubscribed from stream {}", Quoted(group),
              Quoted(name));
}

}  // namespace sluice::core
