#include "core/steps/groups.h"

#include <algorithm>
#include <ranges>

#include "core/budget/reckoning.h"
#include "core/steps/lifecycle.h"
#include "core/steps/line.h"
#include "core/steps/skips.h"

namespace sluice::core {
namespace {

bool NobodyAnswersFor(const Stream& stream, const StagedStep& staged) {
  const auto covers = [&](const Subscriber& one) { return one.first <= staged.step; };
  return staged.holders.groups.empty() && !staged.declaration().keep_newest &&
         std::ranges::none_of(std::views::values(stream.subscriptions.groups), covers);
}

std::size_t AddGroup(const State& state, StagedStep& staged, const std::string& name,
                     std::uint32_t ranks) {
  staged.holders.groups.push_back({.released = {std::vector<bool>(ranks)}, .subscriber = name});
  staged.holders.groups.back().since = state.index;
  return staged.holders.groups.size() - 1;
}

void RemoveGroup(StagedStep& staged, std::size_t place) {
  EndPinsOf(staged, staged.holders.groups[place].subscriber, 0, kMaxRanks);
  staged.holders.groups.erase(staged.holders.groups.begin() + static_cast<std::ptrdiff_t>(place));
}

// Makes the step's groups agree with one subscription.
void Deal(const State& state, StagedStep& staged, const std::string& name,
          const Subscriber& subscriber, bool missed) {
  const Subscription& terms = subscriber.terms;
  std::optional<std::size_t> place = FindGroup(staged, name);
  if (!place) {
    if (!Wants(subscriber, staged)) return;
    place = AddGroup(state, staged, name, terms.ranks);
    // So that an import does not take it for one that is due.
    if (missed) staged.holders.groups.back().released.AddAll();
  }
  GroupProgress& group = staged.holders.groups[*place];
  if (group.subscriber.empty() || group.released.full()) return;
  if (!Wants(subscriber, staged) && !group.begun()) return RemoveGroup(staged, *place);
  group.may_skip = terms.max_lag.has_value();
  if (group.released.members.size() == terms.ranks) return;
  // Each rank has another part of the step now, so none has read its own.
  group.released = {std::vector<bool>(terms.ranks)};
  group.since = state.index;
  EndPinsOf(staged, name, terms.ranks, kMaxRanks);
}

}  // namespace

bool Wants(const Subscriber& subscriber, const StagedStep& staged) {
  const Subscription& terms = subscriber.terms;
  const auto asked_for = [&](const ArraySpec& array) {
    return std::ranges::binary_search(terms.arrays, array.name);
  };
  return staged.step >= subscriber.first && staged.step % terms.every == 0 &&
         (terms.arrays.empty() || std::ranges::any_of(staged.declaration().arrays, asked_for));
}

void FixGroups(State& state, Stream& stream, StagedStep& staged) {
  Subscriptions& subscriptions = stream.subscriptions;
  for (const ConsumerGroup& group : staged.declaration().consumers) {
    staged.holders.groups.emplace_back().released.members.resize(group.ranks);
    if (const auto left = subscriptions.left.extract(group.name)) {
      subscriptions.others_left_at = std::max(subscriptions.others_left_at, left.mapped());
    }
  }
  for (const auto& [name, subscriber] : subscriptions.groups) {
    Deal(state, staged, name, subscriber, /*missed=*/false);
  }
  staged.holders.groups.shrink_to_fit();
  staged.holders.awaits_subscriber = NobodyAnswersFor(stream, staged);
  ApplyRetirements(stream, staged);
}

void KeepForSubscriber(State& state, Stream& stream, StagedStep& staged, const std::string& name) {
  const auto found = stream.subscriptions.groups.find(name);
  if (found == stream.subscriptions.groups.end() || FindGroup(staged, name)) return;
  const std::size_t place = AddGroup(state, staged, name, found->second.terms.ranks);
  staged.holders.groups[place].may_skip = found->second.terms.max_lag.has_value();
  staged.holders.awaits_subscriber = false;
  ApplyRetirements(stream, staged);
  staged.holders.groups[place].contact = Contact::kHanded;
}

void DealAgain(State& state, Stream& stream, const std::string& name) {
  const auto found = stream.subscriptions.groups.find(name);
  for (const auto& [step, generation] : std::map(stream.steps.live)) {
    StagedStep& staged = state.steps.at(generation);
    const std::optional<std::size_t> had = FindGroup(staged, name);
    if (found != stream.subscriptions.groups.end()) {
      const bool missed = step < found->second.terms_from && !staged.holders.awaits_subscriber;
      Deal(state, staged, name, found->second, missed);
    } else if (had && !staged.holders.groups[*had].subscriber.empty()) {
      RemoveGroup(staged, *had);
    }
    const bool awaited =
        std::exchange(staged.holders.awaits_subscriber, NobodyAnswersFor(stream, staged));
    if (!had && !FindGroup(staged, name) && awaited == staged.holders.awaits_subscriber) continue;
    ApplyRetirements(stream, staged);
    ReckonStep(state, staged);
    state.Touch(staged);
    FreeIfReleased(state, staged);
  }
  SkipPastMaxLag(state, stream);
  UpdateLine(state, stream);
}

}  // namespace sluice::core
