// From an entry to the rule for each of its commands.
#include <algorithm>
#include <ranges>

#include "migration/v1/rules.h"

namespace sluice::migration::v1 {
namespace {

template <class Kind, class... Kinds>
constexpr bool kOneOf = (std::is_same_v<Kind, Kinds> || ...);

// Whether a command from `epoch` may still act on `step`, which a rewind may have kept.
bool Kept(const Stream& stream, Epoch epoch, Step step) {
  if (epoch < stream.era || epoch > stream.epoch()) return false;
  return std::ranges::all_of(std::views::drop(stream.rewinds, std::int64_t(epoch - stream.era)),
                             [&](const Rewind& rewind) { return step < rewind.first; });
}

template <class Action>
void Dispatch(StreamContext& context, Epoch epoch, Action& action) {
  const Stream& stream = context.stream;
  if constexpr (kOneOf<Action, Unpin, WithdrawPins>) {
    Apply(context, action);
  } else if constexpr (kOneOf<Action, Release, Pin>) {
    if (Kept(stream, epoch, action.step)) Apply(context, action);
  } else if constexpr (kOneOf<Action, Rewind>) {
    const bool repeat = std::ranges::count(stream.rewinds, action.token, &Rewind::token) > 0;
    if (!repeat && epoch == stream.epoch()) Apply(context, action);
  } else if constexpr (!kOneOf<Action, Sync>) {
    const bool halted = stream.loss && !stream.loss->resumed_at;
    if (!halted && epoch == stream.epoch()) Apply(context, action);
  }
}

void NoteEarlierEpoch(Stream& stream, Epoch epoch, bool unknown) {
  if (unknown) stream.loss = Loss{.last_epoch = epoch};
  if (!stream.loss || epoch <= stream.loss->last_epoch) return;
  stream.loss->first = 0;
  stream.loss->last_epoch = epoch;
}

bool Unused(const Stream& stream) {
  return stream.live.empty() && stream.freed_steps == 0 && stream.writers.empty() &&
         stream.rewinds.empty() && !stream.closed && !stream.loss && stream.opens_from == 0;
}

void Apply(State& /*state*/, Barrier /*barrier*/) {}

void Apply(State& state, StreamCommand& command) {
  const std::string& name = command.stream;
  if (name.empty() || name.size() > 255 || name.find('\0') != std::string::npos) return;
  const auto [entry, added] = state.streams.try_emplace(name);
  StreamContext context{state, entry->first, entry->second};
  context.stream.era = state.era();
  const bool acts = !std::holds_alternative<Sync>(command.action) &&
                    !std::holds_alternative<WithdrawPins>(command.action);
  if (!added || !acts || MakeRoomForNewStream(state)) {
    if (acts && command.epoch < state.era()) NoteEarlierEpoch(context.stream, command.epoch, added);
    std::visit([&](auto& action) { Dispatch(context, command.epoch, action); }, command.action);
  }
  if (added && Unused(context.stream)) {
    state.streams.erase(entry);
  } else {
    ReckonStream(state, name, context.stream);
  }
}

void Apply(State& state, const BufferCommand& command) {
  const auto found = state.buffers.find(command.generation);
  if (found == state.buffers.end()) return;
  auto& [name, stream] = *state.streams.find(found->second.stream);
  std::visit([&](const auto& action) { v1::Apply(state, found->second, action); }, command.action);
  ReckonStream(state, name, stream);
}

}  // namespace

void ApplyEntry(State& state, ByteView entry) {
  ++state.index;
  state.changes = {};
  codec::Reader batches(entry);
  for (std::size_t left = batches.Length(); left > 0; --left) {
    codec::Reader batch(batches.View());
    std::ignore = batch.Next<std::pair<Incarnation, std::uint64_t>>();
    for (std::size_t commands = batch.Length(); commands > 0; --commands) {
      auto command = batch.Next<Command>();
      if (!batch.ok()) break;
      std::visit([&](auto& kind) { Apply(state, kind); }, command);
    }
  }
  if (state.changes->room) Admit(state);
}

}  // namespace sluice::migration::v1
