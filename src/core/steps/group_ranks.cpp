#include "core/steps/group_ranks.h"

#include <algorithm>
#include <ranges>

#include "core/budget/reckoning.h"
#include "core/records/metadata.h"
#include "core/steps/lifecycle.h"
#include "core/streams/holders.h"
#include "protocol/declaration.h"

namespace sluice::core {
namespace {

// By the newest of the `steps` after `step` that declares the group, or 0.
std::uint32_t DeclaredAfter(const std::map<Step, Generation>& steps,
                            const std::map<Generation, StagedStep>& records, Step step,
                            const std::string& group) {
  for (auto later = steps.rbegin(); later != steps.rend() && later->first > step; ++later) {
    const Declaration& declaration = records.at(later->second).declaration();
    if (const auto place = FindGroup(declaration, group))
      return declaration.consumers[*place].ranks;
  }
  return 0;
}

std::uint32_t SubscribedRanks(const Stream& stream, const std::string& group) {
  const auto subscriber = stream.subscriptions.groups.find(group);
  return subscriber != stream.subscriptions.groups.end() ? subscriber->second.terms.ranks : 0;
}

// Calls `visit(staged, place, ranks)` for each group that holds an earlier step with other ranks
// than are due. It has too many if the steps that declared those have gone.
void ForEachResized(State& state, const Stream& stream, Step step, const Declaration& declaration,
                    const auto& visit) {
  const auto& live = stream.steps.live;
  for (const auto& [name, ranks] : declaration.consumers) {
    const auto resized = stream.readers.resized.find(name);
    const bool shrinks = resized != stream.readers.resized.end() && ranks < resized->second.ranks &&
                         live.upper_bound(step) == live.end();
    if (!shrinks && (ranks == 1 || !stream.news.groups.contains(name))) continue;
    std::uint32_t due = std::max(ranks, SubscribedRanks(stream, name));
    for (auto earlier = std::reverse_iterator(live.lower_bound(step)); earlier != live.rend();
         ++earlier) {
      StagedStep& staged = state.steps.at(earlier->second);
      const auto place = FindGroup(staged.declaration(), name);
      if (!place) continue;
      const std::uint32_t declared = staged.declaration().consumers[*place].ranks;
      // That declaration has seen to the steps before it.
      if (!shrinks && declared >= ranks) break;
      due = std::max(due, declared);
      const GroupProgress& group = staged.holders.groups[*place];
      const std::size_t dealt = group.released.members.size();
      if (StillHolds(group) && (shrinks ? dealt != due : dealt < due)) visit(staged, *place, due);
    }
  }
}

bool HasReleasedEarlier(
    const StagedStep& staged, std::size_t place, Rank rank,
    std::optional<RankSet> EarlierReleases::*when = &EarlierReleases::in_other_size) {
  const auto earlier = staged.holders.released_earlier.find(place);
  if (earlier == staged.holders.released_earlier.end()) return false;
  const std::optional<RankSet>& ranks = earlier->second.*when;
  return ranks && rank < ranks->members.size() && ranks->Has(rank);
}

// Whether the rank holds the step, and every rank that does has released it in another size.
bool IsFinishedBut(const StagedStep& staged, std::size_t place, Rank rank) {
  const RankSet& released = staged.holders.groups[place].released;
  if (!HasReleasedEarlier(staged, place, rank) || !released.Lacks(rank)) return false;
  const RankSet& earlier = staged.holders.released_earlier.at(place).in_other_size.value();
  if (earlier.count < released.absent()) return false;
  return std::ranges::all_of(std::views::iota(Rank{0}, static_cast<Rank>(released.members.size())),
                             [&](Rank each) { return HasReleased(staged, place, each); });
}

// The model may have yet to declare that the group has grown.
void NoteReleasesBeforeRestart(State& state, const Stream& stream, const Consumer& consumer) {
  for (const Generation generation : std::views::values(stream.steps.live)) {
    StagedStep& staged = state.steps.at(generation);
    const std::optional<std::size_t> place = FindGroup(staged.declaration(), consumer.group);
    if (!place || !StillHolds(staged.holders.groups[*place])) continue;
    const RankSet& released = staged.holders.groups[*place].released;
    if (consumer.rank >= released.members.size() || !released.Has(consumer.rank)) continue;
    NoteReleaseBeforeRestart(staged, *place, consumer.rank);
    ReckonStep(state, staged);
  }
}

// Calls `visit(staged, place)` for each such step that the consumer's group still holds.
void ForEachReleasedEarlier(State& state, const Stream& stream, const Consumer& consumer,
                            const auto& visit) {
  for (auto live = stream.steps.live.begin(); live != stream.steps.live.end();) {
    StagedStep& staged = state.steps.at(live++->second);
    if (staged.holders.released_earlier.empty()) continue;
    const std::optional<std::size_t> place = FindGroup(staged, consumer.group);
    if (!place || !StillHolds(staged.holders.groups[*place]) ||
        !HasReleasedEarlier(staged, *place, consumer.rank)) {
      continue;
    }
    visit(staged, *place);
    state.Touch(staged);
    FreeIfReleased(state, staged);
  }
}

}  // namespace

std::uint32_t RanksDue(const State& state, const Stream& stream, const StagedStep& staged,
                       std::size_t place) {
  const auto& [name, declared] = staged.declaration().consumers[place];
  const auto noted = stream.news.groups.find(name);
  if (noted == stream.news.groups.end() || noted->second.ranks <= declared) return declared;
  return std::max({declared, DeclaredAfter(stream.steps.live, state.steps, staged.step, name),
                   DeclaredAfter(stream.steps.remembered, state.remembered, staged.step, name),
                   SubscribedRanks(stream, name)});
}

void SetRanks(State& state, StagedStep& staged, std::size_t place, std::uint32_t ranks) {
  GroupProgress& group = staged.holders.groups[place];
  if (group.released.members.size() == ranks) return;
  if (group.subscriber.empty()) {
    RankSet earlier{std::vector<bool>(ranks)};
    for (Rank rank = 0; rank < std::min<std::size_t>(ranks, group.released.members.size());
         ++rank) {
      if (HasReleased(staged, place, rank) &&
          !HasReleasedEarlier(staged, place, rank, &EarlierReleases::before_restart)) {
        earlier.Add(rank);
      }
    }
    staged.holders.released_earlier.erase(place);
    if (earlier.count > 0) {
      staged.holders.released_earlier[place].in_other_size = std::move(earlier);
      state.streams.at(staged.stream).readers.resized[staged.GroupName(place)].gone_on = {};
    }
  }
  group.released = {std::vector<bool>(ranks)};
  group.retired = 0;
  group.since = state.index;
  EndPinsOf(staged, staged.GroupName(place), ranks, kMaxRanks);
}

std::uint64_t GrownGroupsMetadata(State& state, const Stream& stream, Step step,
                                  const Declaration& declaration) {
  std::uint64_t bytes = 0;
  ForEachResized(state, stream, step, declaration,
                 [&](const StagedStep& staged, std::size_t place, std::uint32_t ranks) {
                   const RankSet& released = staged.holders.groups[place].released;
                   bytes += AddedRanksMetadata(released.members.size(), ranks);
                 });
  return bytes;
}

void ResizeGroupsBefore(State& state, Stream& stream, Step step, const Declaration& declaration) {
  ForEachResized(state, stream, step, declaration,
                 [&](StagedStep& staged, std::size_t place, std::uint32_t ranks) {
                   const Step had = staged.holders.groups[place].released.members.size();
                   SetRanks(state, staged, place, ranks);
                   ApplyRetirements(stream, staged);
                   ReckonStep(state, staged);
                   state.Touch(staged);
                   Resizing& resizing = stream.readers.resized[staged.GroupName(place)];
                   if (had >= ranks) return;
                   resizing.of_old_job.AddAll(StepSet{{{0, had}}});
                   resizing.gone_on = {};
                 });
  for (auto& [name, resizing] : stream.readers.resized) {
    if (const auto place = FindGroup(declaration, name)) {
      resizing.ranks = declaration.consumers[*place].ranks;
    }
  }
}

bool HasReleased(const StagedStep& staged, std::size_t place, Rank rank) {
  return staged.holders.groups[place].released.Has(rank) || HasReleasedEarlier(staged, place, rank);
}

std::vector<Rank> LastingReleases(const StagedStep& staged, std::size_t place) {
  const GroupProgress& group = staged.holders.groups[place];
  std::vector<Rank> ranks = group.released.Members();
  if (StillHolds(group))
    std::erase_if(ranks, [&](Rank rank) { return HasReleasedEarlier(staged, place, rank); });
  return ranks;
}

void NoteReleaseBeforeRestart(StagedStep& staged, std::size_t place, Rank rank) {
  const GroupProgress& group = staged.holders.groups[place];
  if (!group.subscriber.empty() || !StillHolds(group)) return;
  std::optional<RankSet>& ranks = staged.holders.released_earlier[place].before_restart;
  if (!ranks) ranks = RankSet{std::vector<bool>(group.released.members.size())};
  ranks->Add(rank);
}

bool NoteReleaseByOldJob(const Stream& stream, StagedStep& staged, std::size_t place,
                         const Release& release) {
  GroupProgress& group = staged.holders.groups[place];
  const Rank rank = release.consumer.rank;
  const auto resized = stream.readers.resized.find(release.consumer.group);
  const std::size_t ranks = group.released.members.size();
  if (resized == stream.readers.resized.end() || !resized->second.of_old_job.Has(rank) ||
      release.ranks != 0 || !group.subscriber.empty() ||
      ranks <= staged.declaration().consumers[place].ranks) {
    return false;
  }
  // One that is blind may be an operator's, for a rank that will show nothing more.
  const bool in_doubt = !release.blind && !resized->second.gone_on.Has(rank);
  if (!StillHolds(group)) return in_doubt;
  std::optional<RankSet>& earlier = staged.holders.released_earlier[place].in_other_size;
  if (!earlier) earlier = RankSet{std::vector<bool>(ranks)};
  if (!earlier->Has(rank)) earlier->Add(rank);
  if (in_doubt) group.released.Erase(rank);
  return in_doubt;
}

bool HoldsFinishedStep(const State& state, const Stream& stream, const Consumer& consumer) {
  const auto resized = stream.readers.resized.find(consumer.group);
  if (resized == stream.readers.resized.end() || resized->second.gone_on.Has(consumer.rank))
    return false;
  return std::ranges::any_of(std::views::values(stream.steps.live), [&](Generation generation) {
    const StagedStep& staged = state.steps.at(generation);
    if (staged.holders.released_earlier.empty()) return false;
    const std::optional<std::size_t> place = FindGroup(staged, consumer.group);
    return place && StillHolds(staged.holders.groups[*place]) &&
           IsFinishedBut(staged, *place, consumer.rank);
  });
}

void NoteStillReads(State& state, Stream& stream, const Consumer& consumer) {
  ForEachReleasedEarlier(state, stream, consumer, [&](StagedStep& staged, std::size_t place) {
    if (IsFinishedBut(staged, place, consumer.rank))
      staged.holders.groups[place].released.Add(consumer.rank);
  });
}

void NoteGoneOn(State& state, Stream& stream, const Consumer& consumer) {
  const auto resized = stream.readers.resized.find(consumer.group);
  if (resized == stream.readers.resized.end() || resized->second.gone_on.Has(consumer.rank)) return;
  resized->second.gone_on.Add(consumer.rank);
  ForEachReleasedEarlier(state, stream, consumer, [&](StagedStep& staged, std::size_t place) {
    staged.holders.groups[place].released.Add(consumer.rank);
  });
}

void NoteRestarted(State& state, Stream& stream, const Consumer& consumer) {
  ForEachReleasedEarlier(state, stream, consumer, [&](StagedStep& staged, std::size_t place) {
    staged.holders.released_earlier.at(place).in_other_size.value().Erase(consumer.rank);
    staged.holders.groups[place].released.Erase(consumer.rank);
    ApplyRetirements(stream, staged);
  });
  NoteReleasesBeforeRestart(state, stream, consumer);
  const auto resized = stream.readers.resized.find(consumer.group);
  if (resized != stream.readers.resized.end()) resized->second.of_old_job.Erase(consumer.rank);
}

}  // namespace sluice::core
