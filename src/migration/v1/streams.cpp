// Pins, releases, retirements, and the ends of streams and steps.
#include <algorithm>
#include <ranges>

#include "migration/v1/rules.h"

namespace sluice::migration::v1 {
namespace {

void AcknowledgeGiveUp(Stream& stream, const Release& release) {
  const auto found = stream.giving_up.find({release.step, release.consumer.group});
  if (found == stream.giving_up.end() || release.consumer.rank >= found->second.members.size()) {
    return;
  }
  found->second.Add(release.consumer.rank);
  if (found->second.full()) stream.giving_up.erase(found);
  if (stream.giving_up.size() > 256) stream.giving_up.erase(stream.giving_up.begin());
}

}  // namespace

void Apply(StreamContext& context, const Pin& pin) {
  auto& [state, name, stream] = context;
  const Consumer& consumer = pin.consumer;
  Buffer* buffer = FindLive(state, stream, pin.step);
  const auto group = buffer != nullptr ? FindGroup(*buffer, consumer) : std::nullopt;
  if (!group || buffer->groups[*group].released.Has(consumer.rank) ||
      stream.given_up.contains(pin.step) ||
      stream.retired.contains({consumer.group, consumer.rank}) ||
      stream.retired.contains({consumer.group, std::nullopt}) ||
      (buffer->unpinned_at.contains(consumer) && buffer->unpinned_at.at(consumer) > pin.as_of)) {
    return;
  }
  state.changes->room |=
      (buffer->complete() && buffer->pins.empty()) || !buffer->reservation || buffer->short_of;
  PinHolder& holder = buffer->pins[{consumer, pin.token}];
  holder = {pin.session, std::max(holder.attempt, pin.attempt)};
  Reckon(state, *buffer);
}

void Apply(StreamContext& context, const Unpin& unpin) {
  auto& [state, name, stream] = context;
  const Pin& pin = unpin.pin;
  Buffer* buffer = FindLive(state, stream, pin.step);
  if (buffer == nullptr || !FindGroup(*buffer, pin.consumer)) return;
  buffer->unpinned_at[pin.consumer] = state.index;
  const auto found = buffer->pins.find({pin.consumer, pin.token});
  if (found != buffer->pins.end() && found->second.attempt <= pin.attempt) {
    buffer->pins.erase(found);
    state.changes->room |= buffer->pins.empty();
  }
  Reckon(state, *buffer);
}

void Apply(StreamContext& context, const WithdrawPins& withdrawal) {
  for (const Generation generation : std::views::values(context.stream.live)) {
    Buffer& buffer = context.state.buffers.at(generation);
    if (buffer.pins.erase({withdrawal.consumer, withdrawal.token}) == 0) continue;
    context.state.changes->room |= buffer.pins.empty();
    Reckon(context.state, buffer);
  }
}

void Apply(StreamContext& context, const Release& release) {
  auto& [state, name, stream] = context;
  const Consumer& consumer = release.consumer;
  AcknowledgeGiveUp(stream, release);
  Buffer* buffer = FindLive(state, stream, release.step);
  if (buffer == nullptr || buffer->declared_at > release.as_of) return;
  const std::optional<std::size_t> index = FindGroup(*buffer, consumer);
  if (!index || buffer->groups[*index].released.Has(consumer.rank)) return;

  GroupProgress& group = buffer->groups[*index];
  group.gave_up = !buffer->complete() && (buffer->expired || release.saw_incomplete);
  auto& pins = buffer->pins;
  pins.erase(
      pins.lower_bound({{consumer.group, group.gave_up ? 0 : consumer.rank}, {}}),
      pins.lower_bound({{consumer.group, group.gave_up ? kMaxRanks : consumer.rank + 1}, {}}));
  if (group.gave_up) {
    stream.giving_up[{release.step, consumer.group}] = group.released;
    AcknowledgeGiveUp(stream, release);
    group.released.AddAll();
  }
  group.released.Add(consumer.rank);
  state.changes->room |= group.gave_up || pins.empty();
  FreeIfReleased(state, *buffer);
}

void Apply(StreamContext& context, const Retire& retire) {
  auto& [state, name, stream] = context;
  bool known = stream.retired.contains(retire.who);
  const auto look_in = [&](const Buffer& buffer) {
    known |= buffer.declared_at <= retire.as_of &&
             FindGroup(buffer, {retire.who.group, retire.who.rank.value_or(0)});
  };
  for (const auto& [step, generation] : stream.remembered) look_in(state.remembered.at(generation));
  for (const auto& [step, generation] : stream.live) look_in(state.buffers.at(generation));
  if (!known) return;
  stream.retired.insert(retire.who);
  for (const auto& [step, generation] : std::map(stream.live)) {
    ApplyRetirements(stream, state.buffers.at(generation));
    state.changes->room = true;
    FreeIfReleased(state, state.buffers.at(generation));
  }
}

void Apply(StreamContext& context, const CloseStream& close) {
  if (context.stream.reopened_at > close.as_of) return;
  context.stream.closed = true;
  context.stream.reopeners.clear();
  context.state.changes->room = true;
}

void Apply(StreamContext& context, const Abort& abort) {
  Buffer* buffer = FindLive(context.state, context.stream, abort.step);
  if (buffer == nullptr || buffer->declared_at > abort.as_of) return;
  Note(context.stream.aborted, abort.step);
  Discard(context.state, *buffer);
}

void Apply(StreamContext& context, const Rewind& rewind) {
  auto& [state, name, stream] = context;
  for (const auto& [step, generation] : std::map(stream.live)) {
    Buffer& buffer = state.buffers.at(generation);
    step >= rewind.first ? Discard(state, buffer) : Apply(state, buffer, Expire{buffer.progress});
  }
  for (const auto& [step, generation] : std::map(stream.remembered)) {
    if (step >= rewind.first) ForgetRemembered(state, generation);
  }
  stream.freed.EraseFrom(rewind.first);
  stream.giving_up.erase(stream.giving_up.lower_bound({rewind.first, ""}), stream.giving_up.end());
  for (std::set<Step>* noted : {&stream.given_up, &stream.aborted}) {
    noted->erase(noted->lower_bound(rewind.first), noted->end());
  }
  ForgetWriters(stream);
  stream.retired.clear();
  stream.closed = false;
  if (stream.loss && stream.loss->Covers(rewind.first)) stream.loss->resumed_at = rewind.first;
  stream.rewinds.push_back(rewind);
  state.changes->room = true;
}

}  // namespace sluice::migration::v1
