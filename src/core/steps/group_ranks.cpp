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

// Calls `visit(staged, place, ranks)` for each group that holds an earlier step with fewer ranks.
void ForEachOutgrown(State& state, const Stream& stream, Step step, const Declaration& declaration,
                     const auto& visit) {
  const auto& live = stream.steps.live;
  for (const auto& [name, ranks] : declaration.consumers) {
    if (ranks == 1 || !stream.news.groups.contains(name)) continue;
    for (auto earlier = std::reverse_iterator(live.lower_bound(step)); earlier != live.rend();
         ++earlier) {
      StagedStep& staged = state.steps.at(earlier->second);
      const auto place = FindGroup(staged.declaration(), name);
      if (!place) continue;
      // That declaration has seen to the steps before it.
      if (staged.declaration().consumers[*place].ranks >= ranks) break;
      const GroupProgress& group = staged.holders.groups[*place];
      if (StillHolds(group) && group.released.members.size() < ranks) visit(staged, *place, ranks);
    }
  }
}

}  // namespace

std::uint32_t RanksDue(const State& state, const Stream& stream, const StagedStep& staged,
                       std::size_t place) {
  const auto& [name, declared] = staged.declaration().consumers[place];
  const auto noted = stream.news.groups.find(name);
  if (noted == stream.news.groups.end() || noted->second.ranks <= declared) return declared;
  const auto subscriber = stream.subscriptions.groups.find(name);
  return std::max(
      {declared, DeclaredAfter(stream.steps.live, state.steps, staged.step, name),
       DeclaredAfter(stream.steps.remembered, state.remembered, staged.step, name),
       subscriber != stream.subscriptions.groups.end() ? subscriber->second.terms.ranks : 0});
}

void SetRanks(const State& state, StagedStep& staged, std::size_t place, std::uint32_t ranks) {
  GroupProgress& group = staged.holders.groups[place];
  if (group.released.members.size() == ranks) return;
  group.released = {std::vector<bool>(ranks)};
  group.since = state.index;
  EndPinsOf(staged, staged.GroupName(place), ranks, kMaxRanks);
}

bool WasDealtAnew(const StagedStep& staged, const std::string& group) {
  const auto place = FindGroup(staged.declaration(), group);
  return place && staged.holders.groups[*place].since != 0;
}

std::uint64_t GrownGroupsMetadata(State& state, const Stream& stream, Step step,
                                  const Declaration& declaration) {
  std::uint64_t bytes = 0;
  ForEachOutgrown(state, stream, step, declaration,
                  [&](const StagedStep& staged, std::size_t place, std::uint32_t ranks) {
                    const RankSet& released = staged.holders.groups[place].released;
                    bytes += AddedRanksMetadata(released.members.size(), ranks);
                  });
  return bytes;
}

void GrowGroupsBefore(State& state, const Stream& stream, Step step,
                      const Declaration& declaration) {
  ForEachOutgrown(state, stream, step, declaration,
                  [&](StagedStep& staged, std::size_t place, std::uint32_t ranks) {
                    SetRanks(state, staged, place, ranks);
                    ApplyRetirements(stream, staged);
                    ReckonStep(state, staged);
                    state.Touch(staged);
                  });
}

}  // namespace sluice::core
