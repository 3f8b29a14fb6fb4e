#include "core/streams/holders.h"

#include <algorithm>
#include <ranges>

namespace sluice::core {

bool IsFirmlyHeld(const StagedStep& staged) {
  const auto firm = [](const GroupProgress& group) { return StillHolds(group) && !group.may_skip; };
  return staged.holders.awaits_subscriber || std::ranges::any_of(staged.holders.groups, firm);
}

bool OnlyLags(const StagedStep& staged) {
  return staged.complete() && !IsFirmlyHeld(staged) &&
         std::ranges::any_of(staged.holders.groups, StillHolds);
}

bool HasOwnRoom(const StagedStep& staged) {
  const auto begun = [](const GroupProgress& group) { return StillHolds(group) && group.begun(); };
  return OnlyLags(staged) && std::ranges::any_of(staged.holders.groups, begun);
}

bool CountsInQueue(const StagedStep& staged) {
  return staged.fill.expired ? IsFirmlyHeld(staged) : !OnlyLags(staged);
}

std::uint32_t GroupsThatMaySkip(const Stream& stream) {
  return std::ranges::count_if(std::views::values(stream.subscriptions.groups),
                               [](const Subscriber& one) { return one.terms.max_lag.has_value(); });
}

void NoteDealt(Stream& stream, const StagedStep& staged, std::size_t group) {
  if (StillHolds(staged.holders.groups[group]))
    stream.steps.owed->Deal(staged.GroupName(group), staged.step);
}

void NoteReleases(Stream& stream, const StagedStep& staged) {
  stream.steps.owed->EraseIf(staged.step, [&](const std::string& name) {
    const std::optional<std::size_t> place = FindGroup(staged, name);
    return !place || !StillHolds(staged.holders.groups[*place]);
  });
}

const Workers* FindWorkers(const Stream& stream, const std::string& group) {
  const auto found = stream.subscriptions.groups.find(group);
  if (found == stream.subscriptions.groups.end()) return nullptr;
  const std::optional<Workers>& workers = found->second.workers;
  return workers ? &*workers : nullptr;
}

Workers* WorkersOf(Stream& stream, const std::string& group) {
  const auto found = stream.subscriptions.groups.find(group);
  if (found == stream.subscriptions.groups.end()) return nullptr;
  std::optional<Workers>& workers = found->second.workers;
  return workers ? &*workers : nullptr;
}

}  // namespace sluice::core
