#include "core/steps/waiting.h"

#include <algorithm>
#include <ranges>

#include "base/text.h"
#include "core/steps/groups.h"
#include "core/streams/holders.h"

namespace sluice::core {
namespace {

bool MayWait(const StagedStep& staged) {
  return staged.declaration().consumers.empty() && !staged.declaration().keep_newest;
}

// Some group has read it, or is sure to.
bool IsTakenFirmly(const Stream& stream, const StagedStep& staged) {
  return std::ranges::any_of(staged.holders.groups, [&](const GroupProgress& group) {
    const bool missed = !StillHolds(group) && group.contact == Contact::kNone &&
                        staged.step < stream.subscriptions.groups.at(group.subscriber).terms_from;
    return !group.may_skip && !missed;
  });
}

bool AwaitsSubscriber(const Stream& stream, const StagedStep& staged) {
  if (!MayWait(staged)) return false;
  if (staged.holders.awaits_subscriber || stream.subscriptions.waiting.Has(staged.step)) {
    return !IsTakenFirmly(stream, staged);
  }
  const auto covers = [&](const Subscriber& one) { return one.first <= staged.step; };
  return staged.holders.groups.empty() &&
         std::ranges::none_of(std::views::values(stream.subscriptions.groups), covers);
}

}  // namespace

void ReviewWait(Stream& stream, StagedStep& staged) {
  staged.holders.awaits_subscriber = AwaitsSubscriber(stream, staged);
  StepSet& waiting = stream.subscriptions.waiting;
  staged.holders.awaits_subscriber ? waiting.Add(staged.step) : waiting.Erase(staged.step);
}

void NoteLeaving(Stream& stream, const StagedStep& staged, const GroupProgress& group) {
  if (MayWait(staged) && StillHolds(group) && !group.may_skip) {
    stream.subscriptions.waiting.Add(staged.step);
  }
}

bool NamesItsStart(const Subscription& terms) { return terms.first_step || terms.from_oldest; }

void EndWait(Stream& stream, StagedStep& staged) {
  staged.holders.awaits_subscriber = false;
  stream.subscriptions.waiting.Erase(staged.step);
}

Status CheckSparesWaiting(const State& state, const Stream& stream, const std::string& group,
                          const Subscriber& joining) {
  for (const auto& [step, generation] : stream.steps.live) {
    const StagedStep& staged = state.steps.at(generation);
    if (!staged.holders.awaits_subscriber || step < joining.first) continue;
    if (Wants(joining, staged) && !joining.terms.max_lag) continue;
    return Fail({Code::kConflict,
                 fmt::format("{} waits for a subscriber, and group {} {}, so it would be freed "
                             "unread. First subscribe the groups that want every step. If there "
                             "are none, say where this one starts: give `sluice subscribe` "
                             "--from-oldest or --from STEP, or a program from_oldest or first_step "
                             "(in ADIOS2, Subscribe=Oldest)",
                             staged.Name(), Quoted(group),
                             Wants(joining, staged) ? "may skip it" : "does not take it"),
                 step});
  }
  return {};
}

void ImportWaits(Stream& stream, const Stream& record, std::span<const Step> steps) {
  Step ended_from = kMaxStep + 1;
  for (const auto& [name, subscriber] : stream.subscriptions.groups) {
    if (NamesItsStart(subscriber.terms) && !record.subscriptions.groups.contains(name)) {
      ended_from = std::min(ended_from, subscriber.first);
    }
  }
  for (const Step step : steps) {
    if (step < ended_from && record.subscriptions.waiting.Has(step) &&
        !stream.steps.live.contains(step) && !stream.history.freed.Has(step)) {
      stream.subscriptions.waiting.Add(step);
    }
  }
}

}  // namespace sluice::core
