#include "core/streams.h"

#include "core/buffers.h"

namespace sluice::core {
namespace {

// Heap use, allocator overhead included.
constexpr std::uint64_t kStreamMetadata = 1024;
constexpr std::uint64_t kNoteMetadata = 64;

// However large they are, since their readers may have yet to hear of the end.
constexpr std::size_t kFinishedStreamsKept = 16;

std::uint64_t MetadataOf(const Stream& stream) {
  const std::size_t notes = stream.freed.intervals.size() + stream.given_up.size() +
                            stream.aborted.size() + stream.giving_up.size() + stream.groups.size() +
                            stream.retired.size() + stream.rewinds.size();
  return kStreamMetadata + stream.writers.size() * kWriterMetadata + notes * kNoteMetadata;
}

// A rewound stream is never finished: only its epoch keeps an earlier attempt's writers out.
bool Finished(const Stream& stream) {
  const bool deserted = stream.attached_writers == stream.lost.size() && stream.retired.empty();
  return stream.live.empty() && stream.rewinds.empty() && (stream.closed || deserted);
}

void ForgetOldest(State& state) {
  const auto oldest = state.finished_streams.extract(state.finished_streams.begin());
  const auto entry = state.streams.find(oldest.value().second);
  const Stream& stream = entry->second;
  while (!stream.remembered.empty()) ForgetRemembered(state, stream.remembered.begin()->second);
  state.metadata_bytes -= stream.metadata_bytes;
  state.stream_metadata_bytes -= stream.metadata_bytes;
  state.streams.erase(entry);
  state.changes->room = true;
}

}  // namespace

void ReckonStream(State& state, const std::string& name, Stream& stream) {
  const std::uint64_t before = std::exchange(stream.metadata_bytes, MetadataOf(stream));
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
    ForgetOldest(state);
  }
  if (!past(budget)) return {};
  return Fail(Code::kTooLarge,
              "the ledger has no room for more than its {} streams; close some, or raise the "
              "nodes' --ledger-memory (the limit is {} streams)",
              state.streams.size() - 1, kMaxStreams);
}

}  // namespace sluice::core
