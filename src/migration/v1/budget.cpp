// What the ledger refuses or forgets when its own memory is short.
#include <algorithm>
#include <ranges>

#include "migration/v1/rules.h"

namespace sluice::migration::v1 {
namespace {

bool ComesFirst(const State& state, const Stream& stream, Step step) {
  if (stream.live.contains(step)) return IsDue(state, state.buffers.at(stream.live.at(step)));
  return stream.live.empty() || step < stream.live.begin()->first;
}

bool ForgetOldestRemembered(State& state, std::size_t keep) {
  if (state.remembered.size() <= keep) return false;
  ForgetRemembered(state, state.remembered.begin()->first);
  return true;
}

void ForgetStream(State& state, const std::string& name) {
  const auto entry = state.streams.find(name);
  const Stream& stream = entry->second;
  state.finished_streams.erase({stream.finished_at, name});
  while (!stream.remembered.empty()) ForgetRemembered(state, stream.remembered.begin()->second);
  state.metadata_bytes -= stream.metadata_bytes;
  state.stream_metadata_bytes -= stream.metadata_bytes;
  state.streams.erase(entry);
  state.changes->room = true;
}

void ForgetRanks(const State& state, Stream& stream) {
  decltype(stream.writers)::node_type missed;
  if (!stream.missed.empty()) missed = stream.writers.extract(*stream.missed.begin());
  const std::uint32_t participants = stream.participants;
  ForgetWriters(stream);
  stream.participants = participants;
  stream.opens_from = state.index;
  if (missed.empty()) return;
  stream.lost = stream.missed = {missed.key()};
  stream.attached_writers = 1;
  stream.writers_metadata = CostOf(missed.mapped());
  stream.writers.insert(std::move(missed));
}

bool ShedFinishedStreams(State& state, const Stream& spared) {
  const std::uint64_t share = state.budget() / 8;
  if (state.stream_metadata_bytes <= share) return false;
  std::vector<std::string> finished;
  std::uint64_t bytes = 0;
  for (const std::string& name : std::views::values(state.finished_streams)) {
    if (&state.streams.at(name) == &spared) continue;
    finished.push_back(name);
    bytes += state.streams.at(name).metadata_bytes;
  }
  const std::uint64_t before = bytes;
  for (const std::string& name : finished) {
    Stream& stream = state.streams.at(name);
    const std::size_t leases = stream.writers.size() + stream.predecessors.size();
    if (bytes <= share || std::max(leases, stream.last_seals.size()) <= 8) continue;
    bytes -= stream.metadata_bytes;
    ForgetRanks(state, stream);
    ReckonStream(state, name, stream);
    bytes += stream.metadata_bytes;
  }
  for (const std::string& name : finished) {
    if (bytes <= share) break;
    bytes -= state.streams.at(name).metadata_bytes;
    ForgetStream(state, name);
  }
  state.changes->room |= bytes < before;
  return bytes < before;
}

}  // namespace

bool BacklogMayAdd(const State& state, const Stream& stream, Step step, Growth growth) {
  const std::uint64_t budget = state.budget();
  const std::uint64_t total = state.metadata_bytes + growth.added;
  if (total <= budget / 4) return true;
  if (total > budget - budget / 8 || (total > budget / 2 && HasGapBefore(stream, step))) {
    return false;
  }
  if (stream.unfinished.empty() || *stream.unfinished.begin() >= step) return true;
  for (const auto& [later, generation] : stream.live) {
    if (later <= *stream.unfinished.begin()) continue;
    growth.whole += state.buffers.at(generation).whole_metadata;
  }
  return growth.whole <= budget / 4;
}

bool LedgerHasRoom(const State& state, const Stream& stream, Step step, Growth growth) {
  if (!ComesFirst(state, stream, step)) return BacklogMayAdd(state, stream, step, growth);
  const bool begun = !stream.live.empty() || stream.freed_steps > 0;
  return state.metadata_bytes + growth.added <= state.budget() - (begun ? 0 : state.budget() / 16);
}

bool MakeRoomForWriter(State& state, const Stream& stream, const WriterLease& lease) {
  if (stream.metadata_bytes > state.budget() / 2) return false;
  while (state.metadata_bytes + CostOf(lease) > state.budget()) {
    if (!ForgetOldestRemembered(state, 0) && !ShedFinishedStreams(state, stream)) return false;
  }
  return true;
}

bool MakeRoomForNewStream(State& state) {
  const auto past = [&](std::uint64_t bytes) {
    return state.streams.size() > 16'384 || state.stream_metadata_bytes > bytes;
  };
  const std::uint64_t budget = state.budget();
  while (past(budget / 4) && state.finished_streams.size() > 16) {
    ForgetStream(state, std::string(state.finished_streams.begin()->second));
  }
  return !past(budget - budget / 8) && state.metadata_bytes <= budget;
}

bool Shed(State& state, const Stream& stream, Step step) {
  if (!ComesFirst(state, stream, step)) return ForgetOldestRemembered(state, 1);
  return ForgetOldestRemembered(state, 0) || PruneTilings(state, stream) ||
         ShedFinishedStreams(state, stream);
}

bool TryOverdraw(State& state, const Buffer& buffer, Growth growth) {
  const auto last = state.buffers.find(state.overdrawn_by);
  const bool taken = last != state.buffers.end() && &last->second != &buffer &&
                     !last->second.complete() && !last->second.expired;
  if (taken || !IsDue(state, buffer) ||
      state.metadata_bytes + growth.added > state.budget() + state.budget() / 3) {
    return false;
  }
  state.overdrawn_by = buffer.generation;
  return true;
}

void RelieveShortages(State& state) {
  for (const Generation generation : std::set(state.short_of_metadata)) {
    Buffer& buffer = state.buffers.at(generation);
    const Stream& stream = state.streams.at(buffer.stream);
    const Growth growth = buffer.short_of.value();
    const auto fits = [&] { return LedgerHasRoom(state, stream, buffer.step, growth); };
    while (!fits() && Shed(state, stream, buffer.step)) {
    }
    if (!fits() && !TryOverdraw(state, buffer, growth)) continue;
    buffer.short_of.reset();
    ++buffer.progress;
    Reckon(state, buffer);
  }
}

void ReckonStream(State& state, const std::string& name, Stream& stream) {
  const std::uint64_t before =
      std::exchange(stream.metadata_bytes, CostOf(stream, name) + stream.writers_metadata);
  state.metadata_bytes += stream.metadata_bytes - before;
  state.stream_metadata_bytes += stream.metadata_bytes - before;
  const bool deserted =
      stream.attached_writers == stream.lost.size() && stream.retired.empty() && !stream.loss;
  const bool finished =
      stream.live.empty() && stream.rewinds.empty() && (stream.closed || deserted);
  if (finished == (stream.finished_at != 0)) return;
  if (finished) {
    stream.finished_at = state.index;
    state.finished_streams.emplace(state.index, name);
  } else {
    state.finished_streams.erase({std::exchange(stream.finished_at, 0), name});
  }
}

}  // namespace sluice::migration::v1
