#include "core/budget/metadata_room.h"

#include "base/text.h"
#include "core/budget/metadata.h"
#include "core/steps/buffers.h"
#include "core/steps/pools.h"
#include "core/streams/order.h"
#include "core/streams/streams.h"
#include "protocol/declaration.h"

namespace sluice::core {
namespace {

// Steps that are written ahead of an unfinished one cannot be freed before it, and what it will
// yet need is unknown. So they share a fixed part of the budget, and no step may need that part.
std::uint64_t AheadLimit(std::uint64_t budget) { return budget / 4; }

std::uint64_t HeldAhead(const State& state, const Stream& stream) {
  std::uint64_t bytes = 0;
  for (auto live = stream.live.upper_bound(*stream.unfinished.begin()); live != stream.live.end();
       ++live) {
    bytes += state.buffers.at(live->second).whole_metadata;
  }
  return bytes;
}

// A rank may put the next few steps before it seals the unfinished one, which must not then wait
// for steps that other ranks have put far ahead. So each has room of its own: 1/2, 1/6, 1/12 and so
// on of the limit, which add up to the limit once more.
bool FitsJustAhead(const State& state, const Stream& stream, Step step, const Growth& growth) {
  if (stream.unfinished.empty() || step <= *stream.unfinished.begin()) return false;
  const Buffer* buffer = state.FindLive(stream, step);
  const std::uint64_t whole = growth.whole + (buffer != nullptr ? buffer->whole_metadata : 0);
  const std::uint64_t limit = AheadLimit(MetadataBudget(state));
  auto live = stream.live.upper_bound(*stream.unfinished.begin());
  for (std::uint64_t place = 1; whole * place * (place + 1) <= limit; ++place, ++live) {
    if (live == stream.live.end() || live->first >= step) return true;
  }
  return false;
}

bool ComesFirst(const State& state, const Stream& stream, Step step) {
  if (const Buffer* buffer = state.FindLive(stream, step)) return IsDue(state, *buffer);
  return stream.live.empty() || step < stream.live.begin()->first;
}

bool BacklogMayAdd(const State& state, const Stream& stream, Step step, const Growth& growth) {
  const std::uint64_t budget = MetadataBudget(state);
  const std::uint64_t total = state.metadata_bytes + growth.added;
  if (total <= AheadLimit(budget)) return true;
  // It leaves an eighth to other streams, and half to an earlier step that may yet turn up.
  if (total > budget / 2 && HasGapBefore(stream, step)) return false;
  if (total <= budget - budget / 16 && FitsJustAhead(state, stream, step, growth)) return true;
  if (total > budget - budget / 8) return false;
  const bool ahead = !stream.unfinished.empty() && *stream.unfinished.begin() < step;
  return !ahead || HeldAhead(state, stream) + growth.whole <= AheadLimit(budget);
}

bool ForgetOldestRemembered(State& state, std::size_t keep) {
  if (state.remembered.size() <= keep) return false;
  ForgetRemembered(state, state.remembered.begin()->first);
  return true;
}

}  // namespace

std::uint64_t StepMetadataLimit(const State& state) {
  const std::uint64_t budget = MetadataBudget(state);
  return budget - AheadLimit(budget);
}

Status CheckMetadataRoom(const State& state, const std::string& name, const Stream& stream,
                         Step step, const Growth& growth) {
  if (!ComesFirst(state, stream, step)) {
    if (BacklogMayAdd(state, stream, step, growth)) return {};
    return Fail(Code::kBackpressure, "{} must wait: the ledger is full until step {} is released",
                NameOf(name, step), stream.live.begin()->first);
  }
  // Streams that have begun must be able to go on, however many more want to.
  const std::uint64_t budget = MetadataBudget(state);
  const bool begun = !stream.live.empty() || stream.freed_steps > 0;
  if (state.metadata_bytes + growth.added <= budget - (begun ? 0 : budget / 16)) return {};
  return Fail(Code::kBackpressure,
              "{} must wait: the ledger is full of other steps; release some, or raise the nodes' "
              "--memory or --ledger-memory",
              NameOf(name, step));
}

bool HasMetadataRoomToFill(const State& state, const Buffer& buffer) {
  // An eighth more, for uneven puts and for the readers that pin it meanwhile.
  const std::uint64_t puts = FillingMetadata(state, buffer) / 8 * 9;
  return BacklogMayAdd(state, state.streams.at(buffer.stream), buffer.step, {puts, puts});
}

Status MakeRoomForWriter(State& state, const Stream& stream, const WriterLease& lease) {
  const std::uint64_t budget = MetadataBudget(state);
  if (stream.metadata_bytes > budget / 2) {
    return Fail(Code::kTooLarge,
                "nodes cannot track more than {} writers; raise their --memory or --ledger-memory",
                stream.writers.size());
  }
  while (state.metadata_bytes + MetadataOf(lease) > budget) {
    if (ForgetOldestRemembered(state, 0) || ShedFinishedStreams(state, stream)) continue;
    return Fail(Code::kBackpressure,
                "the ledger is full, and has no room for another writer; release some steps, or "
                "raise the nodes' --memory or --ledger-memory");
  }
  return {};
}

bool ShedMetadata(State& state, const Stream& stream, Step step) {
  // A backlog can wait, so the last step that was freed stays to judge retries by.
  if (!ComesFirst(state, stream, step)) return ForgetOldestRemembered(state, 1);
  return ForgetOldestRemembered(state, 0) || PruneTilings(state, stream) ||
         ShedFinishedStreams(state, stream);
}

bool TryOverdraw(State& state, const Buffer& buffer, const Growth& growth) {
  const std::uint64_t budget = MetadataBudget(state);
  const Buffer* last = state.FindBuffer(state.overdrawn_by);
  const bool taken = last != nullptr && last != &buffer && !last->complete() && !last->expired;
  if (taken || !IsDue(state, buffer) || state.metadata_bytes + growth.added > budget + budget / 3) {
    return false;
  }
  state.overdrawn_by = buffer.generation;
  return true;
}

void RelieveShortages(State& state) {
  for (const Generation generation : std::set(state.short_of_metadata)) {
    Buffer& buffer = state.buffers.at(generation);
    const Stream& stream = state.streams.at(buffer.stream);
    const auto fits = [&] {
      return CheckMetadataRoom(state, buffer.stream, stream, buffer.step, buffer.short_of.value());
    };
    while (!fits() && ShedMetadata(state, stream, buffer.step)) {
    }
    if (!fits() && !TryOverdraw(state, buffer, buffer.short_of.value())) continue;
    buffer.short_of.reset();
    ++buffer.progress;
    state.Reckon(buffer);
    state.Touch(buffer);
  }
}

}  // namespace sluice::core
