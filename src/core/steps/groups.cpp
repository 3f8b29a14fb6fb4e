#include "core/steps/groups.h"

#include <algorithm>
#include <ranges>

#include "core/budget/line.h"
#include "core/budget/reckoning.h"
#include "core/steps/group_ranks.h"
#include "core/steps/lifecycle.h"
#include "core/steps/skips.h"
#include "core/steps/waiting.h"
#include "core/streams/array_names.h"
#include "core/streams/holders.h"
#include "core/streams/origin.h"

namespace sluice::core {
namespace {

std::size_t AddGroup(State& state, StagedStep& staged, const std::string& name,
                     std::uint32_t ranks) {
  staged.holders.groups.push_back({.released = {std::vector<bool>(ranks)}, .subscriber = name});
  staged.holders.groups.back().since = state.index;
  const std::size_t place = staged.holders.groups.size() - 1;
  NoteDealt(state.streams.at(staged.stream), staged, place);
  return place;
}

void RemoveGroup(StagedStep& staged, std::size_t place) {
  EndPinsOf(staged, staged.holders.groups[place].subscriber, 0, kMaxRanks);
  staged.holders.groups.erase(staged.holders.groups.begin() + static_cast<std::ptrdiff_t>(place));
}

bool TakesNumber(const Subscriber& subscriber, Step step) {
  return step >= subscriber.first && step % subscriber.terms.every == 0;
}

void NoteArrays(const Stream& stream, Subscriber& subscriber, const StagedStep& staged,
                bool declared) {
  if (subscriber.arrays_seen == ArraysSeen::kYes) return;
  if (declared || Wants(subscriber, staged) || HasHadAnyOf(stream, subscriber.terms.arrays)) {
    subscriber.arrays_seen = ArraysSeen::kYes;
  } else if (TakesNumber(subscriber, staged.step)) {
    subscriber.arrays_seen = ArraysSeen::kNever;
  }
}

// Makes the step's groups agree with one subscription.
void Deal(State& state, StagedStep& staged, const std::string& name, Subscriber& subscriber,
          bool missed) {
  const Subscription& terms = subscriber.terms;
  std::optional<std::size_t> place = FindGroup(staged, name);
  NoteArrays(state.streams.at(staged.stream), subscriber, staged,
             place && staged.holders.groups[*place].subscriber.empty());
  if (!place) {
    if (!Wants(subscriber, staged)) return;
    place = AddGroup(state, staged, name, terms.ranks);
    // So that an import does not take it for one that is due.
    if (missed) staged.holders.groups.back().released.AddAll();
  }
  GroupProgress& group = staged.holders.groups[*place];
  if (group.subscriber.empty() || group.released.full()) return;
  if (!Wants(subscriber, staged) && !group.begun() && staged.step >= subscriber.terms_from) {
    return RemoveGroup(staged, *place);
  }
  group.may_skip = terms.max_lag.has_value();
  SetRanks(state, staged, *place, terms.ranks);
}

}  // namespace

bool Wants(const Subscriber& subscriber, const StagedStep& staged) {
  const Subscription& terms = subscriber.terms;
  const auto asked_for = [&](const ArraySpec& array) {
    return std::ranges::binary_search(terms.arrays, array.name);
  };
  return TakesNumber(subscriber, staged.step) &&
         (terms.arrays.empty() || std::ranges::any_of(staged.declaration().arrays, asked_for));
}

void ExtendSubscriptionsTo(State& state, Stream& stream, Step step) {
  for (auto& [name, subscriber] : stream.subscriptions.groups) {
    if (subscriber.terms.first_step || subscriber.first <= step) continue;
    subscriber.first = step;
    DealAgain(state, stream, name);
  }
}

void FixGroups(State& state, Stream& stream, StagedStep& staged) {
  Subscriptions& subscriptions = stream.subscriptions;
  NoteArrayNames(stream, staged.declaration());
  for (const ConsumerGroup& group : staged.declaration().consumers) {
    const auto subscriber = subscriptions.groups.find(group.name);
    const bool subscribes = subscriber != subscriptions.groups.end();
    const std::uint32_t ranks =
        std::max(group.ranks, subscribes ? subscriber->second.terms.ranks : 0);
    // An export's record has the retirements and the size that came after its steps.
    if (!ComesByImport(stream, staged.step)) NoteLatestRanks(stream, group.name, ranks);
    staged.holders.groups.emplace_back().released.members.resize(ranks);
    NoteDealt(stream, staged, staged.holders.groups.size() - 1);
    if (const auto left = subscriptions.left.extract(group.name)) {
      subscriptions.others_left_at = std::max(subscriptions.others_left_at, left.mapped());
    }
  }
  for (auto& [name, subscriber] : subscriptions.groups) {
    Deal(state, staged, name, subscriber, /*missed=*/false);
  }
  staged.holders.groups.shrink_to_fit();
  ReviewWait(stream, staged);
  ApplyRetirements(stream, staged);
}

void KeepForSubscriber(State& state, Stream& stream, StagedStep& staged, const std::string& name) {
  const auto found = stream.subscriptions.groups.find(name);
  if (found == stream.subscriptions.groups.end() || FindGroup(staged, name)) return;
  const std::size_t place = AddGroup(state, staged, name, found->second.terms.ranks);
  staged.holders.groups[place].may_skip = found->second.terms.max_lag.has_value();
  ReviewWait(stream, staged);
  ApplyRetirements(stream, staged);
  staged.holders.groups[place].contact = Contact::kHanded;
}

void DealAgain(State& state, Stream& stream, const std::string& name, bool ends_waits) {
  const auto found = stream.subscriptions.groups.find(name);
  const std::uint32_t ranks = PresentRanks(state, stream, name);
  if (ranks != 0) NoteLatestRanks(stream, name, ranks);
  for (const auto& [step, generation] : std::map(stream.steps.live)) {
    StagedStep& staged = state.steps.at(generation);
    const std::optional<std::size_t> had = FindGroup(staged, name);
    const bool awaited = staged.holders.awaits_subscriber;
    if (had && staged.holders.groups[*had].subscriber.empty()) {
      if (StillHolds(staged.holders.groups[*had])) SetRanks(state, staged, *had, ranks);
    } else if (found != stream.subscriptions.groups.end()) {
      Subscriber& subscriber = found->second;
      Deal(state, staged, name, subscriber, /*missed=*/step < subscriber.terms_from && !awaited);
      if (ends_waits && subscriber.first <= step) EndWait(stream, staged);
    } else if (had) {
      NoteLeaving(stream, staged, staged.holders.groups[*had]);
      RemoveGroup(staged, *had);
    }
    ReviewWait(stream, staged);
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
