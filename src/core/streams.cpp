#include "core/streams.h"

#include <algorithm>

#include "core/buffers.h"
#include "core/metadata.h"

namespace sluice::core {
namespace {

// However large they are, since their readers may have yet to hear of the end.
constexpr std::size_t kFinishedStreamsKept = 16;

// A rewound stream is never finished: only its epoch keeps an earlier attempt's writers out.
// Nor is one that has lost steps to tell of.
bool Finished(const Stream& stream) {
  const bool deserted =
      stream.attached_writers == stream.lost.size() && stream.retired.empty() && !stream.loss;
  return stream.live.empty() && stream.rewinds.empty() && (stream.closed || deserted);
}

void Forget(State& state, decltype(State::finished_streams)::const_iterator finished) {
  const auto entry = state.streams.find(state.finished_streams.extract(finished).value().second);
  const Stream& stream = entry->second;
  while (!stream.remembered.empty()) ForgetRemembered(state, stream.remembered.begin()->second);
  state.metadata_bytes -= stream.metadata_bytes;
  state.stream_metadata_bytes -= stream.metadata_bytes;
  state.streams.erase(entry);
  state.changes->room = true;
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
    Forget(state, state.finished_streams.begin());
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

bool ForgetFinishedStream(State& state, const Stream& spared) {
  const auto oldest = std::ranges::find_if(state.finished_streams, [&](const auto& finished) {
    return state.FindStream(finished.second) != &spared;
  });
  if (oldest == state.finished_streams.end()) return false;
  Forget(state, oldest);
  return true;
}

}  // namespace sluice::core
