#include "core/admission/awaited.h"

#include <algorithm>
#include <ranges>

#include "core/streams/streams.h"
#include "protocol/declaration.h"

namespace sluice::core {
namespace {

// They share one claim, so more would add nothing.
constexpr std::size_t kMostAwaited = 16;

bool IsUnknown(const State& state, const std::string& name) {
  const Stream* stream = state.FindStream(name);
  return stream == nullptr ||
         (stream->live.empty() && stream->newest.expected_bytes == 0 && !stream->closed());
}

}  // namespace

Status Apply(State& state, const AwaitStream& await) {
  if (Status named = CheckName("stream", await.name); !named) return named;
  auto& awaited = state.awaited_streams;
  std::erase_if(awaited, [&](const auto& entry) { return !IsUnknown(state, entry.first); });
  if (IsUnknown(state, await.name)) {
    if (awaited.size() < kMostAwaited || awaited.contains(await.name)) {
      awaited[await.name] = state.index;
    }
    return {};
  }
  // It counts as finished just now.
  auto& [name, stream] = *state.streams.find(await.name);
  state.finished_streams.erase({std::exchange(stream.finished_at, 0), name});
  stream.claim_lapsed = false;
  ReckonStream(state, name, stream);
  return {};
}

Status Apply(State& state, const EndAwait& end) {
  std::erase_if(state.awaited_streams,
                [&](const auto& entry) { return entry.second == end.awaited_at; });
  state.changes->room = true;
  return {};
}

bool UnknownStreamIsAwaited(const State& state) {
  return std::ranges::any_of(std::views::keys(state.awaited_streams),
                             [&](const std::string& name) { return IsUnknown(state, name); });
}

}  // namespace sluice::core
