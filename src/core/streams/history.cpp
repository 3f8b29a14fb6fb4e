#include "core/streams/history.h"

#include <algorithm>
#include <ranges>

#include "core/budget/metadata.h"
#include "core/streams/streams.h"

namespace sluice::core {
namespace {

constexpr std::size_t kLeastNotes = 8;
// About what the ledger counts for one.
constexpr std::uint64_t kNoteBytes = 144;
// A look walks all streams.
constexpr LogIndex kEntriesBetweenLooks = 64;

std::array<std::size_t, 3> LengthsOf(const Stream& stream) {
  return {stream.freed.notes(), stream.given_up.size(), stream.aborted.size()};
}

void KeepNewest(Stream& stream, std::set<Step>& steps, std::size_t most) {
  while (steps.size() > most) {
    stream.known_from = std::max(stream.known_from, steps.extract(steps.begin()).value() + 1);
  }
}

// The length that the longest lists must be cut to, for all to fit in `notes`. None if they do.
std::optional<std::size_t> LengthThatFits(const State& state, std::size_t notes) {
  std::vector<std::size_t> lengths;
  for (const Stream& stream : std::views::values(state.streams)) {
    std::ranges::copy_if(LengthsOf(stream), std::back_inserter(lengths),
                         [](std::size_t length) { return length > kLeastNotes; });
  }
  std::ranges::sort(lengths, std::greater());
  for (; !lengths.empty(); lengths.pop_back()) {
    const std::size_t even = notes / lengths.size();
    if (lengths.back() > even) return std::max(even, kLeastNotes);
    notes -= lengths.back();
  }
  return std::nullopt;
}

}  // namespace

void NoteFreed(Stream& stream, Step step) {
  stream.freed.Add(step);
  stream.known_from = std::max(stream.known_from, stream.freed.CloseOldestGaps(kMostNotesOfGaps));
}

void NoteEnding(Stream& stream, std::set<Step>& steps, Step step) {
  steps.insert(step);
  KeepNewest(stream, steps, kMostEndingsNoted);
}

void TrimHistories(State& state) {
  const std::uint64_t budget = OwnBudget(state);
  if (state.index % kEntriesBetweenLooks != 0 || state.stream_metadata_bytes <= budget / 8 * 3) {
    return;
  }
  const std::optional<std::size_t> most = LengthThatFits(state, budget / 4 / kNoteBytes);
  if (!most) return;
  for (auto& [name, stream] : state.streams) {
    if (std::ranges::max(LengthsOf(stream)) <= *most) continue;
    const Step oldest_live = stream.live.empty() ? kMaxStep + 1 : stream.live.begin()->first;
    stream.known_from =
        std::max(stream.known_from, stream.freed.CloseOldestGaps(*most, oldest_live));
    KeepNewest(stream, stream.given_up, *most);
    KeepNewest(stream, stream.aborted, *most);
    ReckonStream(state, name, stream);
  }
  state.changes->room = true;
}

}  // namespace sluice::core
