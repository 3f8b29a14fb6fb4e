#include "core/budget/line.h"

#include <algorithm>

#include "core/budget/reckoning.h"
#include "core/streams/holders.h"

namespace sluice::core {

bool OverQueueLimit(const State& state, const StagedStep& staged) {
  // Steps that are put out of order can pass the limit, and an import brings back what there was.
  if (staged.origin) return false;
  const std::uint32_t limit = staged.declaration().queue_limit;
  const Stream& stream = state.streams.at(staged.stream);
  const auto& live = stream.steps.live;
  if (limit == 0 || live.size() <= limit) return false;
  const bool all_count = GroupsThatMaySkip(stream) == 0 && stream.steps.unfinished.size() < 2;
  std::uint32_t older = 0;
  for (auto step = live.begin(); older < limit && step->first < staged.step; ++step) {
    if (all_count || CountsInQueue(state.steps.at(step->second))) ++older;
  }
  return older == limit;
}

void UpdateLine(State& state, Stream& stream) {
  std::optional<Generation>& in_line = stream.room.in_line.value;
  if (in_line) {
    const std::size_t erased = state.line->erase(*std::exchange(in_line, std::nullopt));
    Check(erased == 1, "the line has each step that its stream has put there");
  }
  for (const Step step : stream.steps.unfinished) {
    const StagedStep& staged = *state.FindLive(stream, step);
    if (staged.room.reservation) continue;
    if (!OverQueueLimit(state, staged)) state.line->insert(in_line.emplace(staged.generation));
    return;
  }
}

void SetReservation(State& state, StagedStep& staged, std::optional<std::uint64_t> bytes) {
  staged.room.reservation = bytes;
  staged.room.gave_way = false;
  if (bytes) {
    staged.room.paused = false;
    ++staged.fill.progress;
  }
  ReckonStep(state, staged);
  state.Touch(staged);
  UpdateLine(state, state.streams.at(staged.stream));
}

std::vector<StagedStep*> InLine(State& state) {
  std::vector<StagedStep*> line;
  for (const Generation generation : state.line.value) {
    StagedStep& staged = state.steps.at(generation);
    if (state.streams.at(staged.stream).disk.out_of_order_at <= state.on_disk)
      line.push_back(&staged);
  }
  std::ranges::stable_partition(line,
                                [](const StagedStep* staged) { return !staged->fill.expired; });
  return line;
}

void NoteOvertaking(const State& state, Stream& stream, Step step, Rank rank) {
  const std::optional<Generation> in_line = stream.room.in_line.value;
  if (!in_line) return;
  const StagedStep& first = state.steps.at(*in_line);
  if (first.step < step && first.sealed.Lacks(rank)) {
    stream.room.overtaker = stream.steps.live.at(step);
  }
}

StagedStep* OvertakerOf(State& state, const StagedStep& first) {
  const auto found = state.steps.find(state.streams.at(first.stream).room.overtaker);
  if (found == state.steps.end() || !first.contents.puts.empty()) return nullptr;
  StagedStep& later = found->second;
  const bool waits = later.stream == first.stream && later.step > first.step && !later.complete() &&
                     later.room_stage() == RoomStage::kWaiting && !later.fill.expired;
  return waits && !OverQueueLimit(state, later) ? &later : nullptr;
}

}  // namespace sluice::core
