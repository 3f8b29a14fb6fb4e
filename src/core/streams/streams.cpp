#include "core/streams/streams.h"

#include <algorithm>
#include <ranges>

#include "core/budget/metadata.h"
#include "core/steps/buffers.h"

namespace sluice::core {
namespace {

// However large they are, since their readers may have yet to hear of the end.
constexpr std::size_t kFinishedStreamsKept = 16;
// So many take about as much memory as the rest of their stream.
constexpr std::size_t kFewRanks = 8;

// A rewound stream is never finished: only its epoch keeps an earlier attempt's writers out.
// Nor is one that has lost steps to tell of.
bool Finished(const Stream& stream) {
  const bool deserted =
      stream.attached_writers == stream.lost.size() && stream.retired.empty() && !stream.loss;
  return stream.live.empty() && stream.rewinds.empty() && (stream.closed || deserted);
}

void Forget(State& state, const std::string& name) {
  const auto entry = state.streams.find(name);
  const Stream& stream = entry->second;
  state.finished_streams.erase({stream.finished_at, name});
  while (!stream.remembered.empty()) ForgetRemembered(state, stream.remembered.begin()->second);
  state.metadata_bytes -= stream.metadata_bytes;
  state.stream_metadata_bytes -= stream.metadata_bytes;
  state.streams.erase(entry);
  state.changes->room = true;
}

// All but one that readers wait for, so that they are still told.
void ForgetRanks(const State& state, Stream& stream) {
  decltype(stream.writers)::node_type missed;
  if (!stream.missed.empty()) missed = stream.writers.extract(*stream.missed.begin());
  const std::uint32_t participants = stream.participants;
  stream.ForgetWriters();
  stream.participants = participants;
  stream.opens_from = state.index;  // Nothing is left to tell a late repeat by.
  if (missed.empty()) return;
  stream.lost = stream.missed = {missed.key()};
  stream.attached_writers = 1;
  stream.writers_metadata = MetadataOf(missed.mapped());
  stream.writers.insert(std::move(missed));
}

}  // namespace

void ReckonStream(State& state, const std::string& name, Stream& stream) {
  const std::uint64_t before =
      std::exchange(stream.metadata_bytes, MetadataOf(stream, name) + stream.writers_metadata);
  state.metadata_bytes += stream.metadata_bytes - before;
  state.stream_metadata_bytes += stream.metadata_bytes - before;
  if (Finished(stream) == (stream.finished_at != 0)) return;
  if (stream.finished_at == 0) {
    stream.finished_at = state.index;
    state.finished_streams.emplace(stream.finished_at, name);
  } else {
    state.finished_streams.erase({std::exchange(stream.finished_at, 0), name});
  }
}

Status MakeRoomForNewStream(State& state) {
  const auto past = [&](std::uint64_t bytes) {
    return state.streams.size() > kMaxStreams || state.stream_metadata_bytes > bytes;
  };
  const std::uint64_t budget = MetadataBudget(state);
  while (past(budget / 4) && state.finished_streams.size() > kFinishedStreamsKept) {
    Forget(state, state.finished_streams.begin()->second);
  }
  if (!past(budget - budget / 8)) {
    if (state.metadata_bytes <= budget) return {};
    return Fail(Code::kBackpressure, "a new stream must wait: the ledger is full");
  }
  return Fail(Code::kTooLarge,
              "the ledger has no room for more than its {} streams; close some, or raise the "
              "nodes' --ledger-memory (the limit is {} streams)",
              state.streams.size() - 1, kMaxStreams);
}

bool ShedFinishedStreams(State& state, const Stream& spared) {
  const std::uint64_t share = MetadataBudget(state) / 8;
  if (state.stream_metadata_bytes <= share) return false;  // Spares a full ledger the walk.
  std::vector<decltype(state.streams)::iterator> finished;
  std::uint64_t bytes = 0;
  for (const std::string& name : std::views::values(state.finished_streams)) {
    const auto entry = state.streams.find(name);
    if (&entry->second == &spared) continue;
    finished.push_back(entry);
    bytes += entry->second.metadata_bytes;
  }
  const std::uint64_t before = bytes;
  for (const auto entry : finished) {
    auto& [name, stream] = *entry;
    if (bytes <= share) break;
    const std::size_t leases = stream.writers.size() + stream.predecessors.size();
    if (std::max(leases, stream.last_seals.size()) <= kFewRanks) continue;
    bytes -= stream.metadata_bytes;
    ForgetRanks(state, stream);
    ReckonStream(state, name, stream);
    bytes += stream.metadata_bytes;
  }
  for (const auto entry : finished) {
    if (bytes <= share) break;
    bytes -= entry->second.metadata_bytes;
    Forget(state, entry->first);
  }
  state.changes->room |= bytes < before;
  return bytes < before;
}

}  // namespace sluice::core
