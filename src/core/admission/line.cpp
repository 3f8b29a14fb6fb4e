#include "core/admission/line.h"

#include <algorithm>

#include "core/streams/skips.h"

namespace sluice::core {

bool OverQueueLimit(const State& state, const Buffer& buffer) {
  // Steps that are put out of order can pass the limit, and an import brings back what there was.
  if (buffer.origin) return false;
  const std::uint32_t limit = buffer.declaration().queue_limit;
  const Stream& stream = state.streams.at(buffer.stream);
  const auto& live = stream.live;
  if (limit == 0 || live.size() <= limit) return false;
  const bool all_count = GroupsThatMaySkip(stream) == 0;
  std::uint32_t older = 0;
  for (auto step = live.begin(); older < limit && step->first < buffer.step; ++step) {
    if (all_count || !OnlyLags(state.buffers.at(step->second))) ++older;
  }
  return older == limit;
}

void UpdateLine(State& state, Stream& stream) {
  std::optional<Generation>& in_line = stream.room.in_line.value;
  if (in_line) state.line->erase(*std::exchange(in_line, std::nullopt));
  for (const Step step : stream.unfinished) {
    const Buffer& buffer = *state.FindLive(stream, step);
    if (buffer.reservation) continue;
    if (!OverQueueLimit(state, buffer)) state.line->insert(in_line.emplace(buffer.generation));
    return;
  }
}

void SetReservation(State& state, Buffer& buffer, std::optional<std::uint64_t> bytes) {
  buffer.reservation = bytes;
  buffer.gave_way = false;
  if (bytes) ++buffer.progress;
  state.Reckon(buffer);
  state.Touch(buffer);
  UpdateLine(state, state.streams.at(buffer.stream));
}

std::vector<Buffer*> InLine(State& state) {
  std::vector<Buffer*> line;
  for (const Generation generation : state.line.value) {
    Buffer& buffer = state.buffers.at(generation);
    if (state.streams.at(buffer.stream).out_of_order_at <= state.on_disk) line.push_back(&buffer);
  }
  std::ranges::stable_partition(line, [](const Buffer* buffer) { return !buffer->expired; });
  return line;
}

}  // namespace sluice::core
