#include "core/streams/history.h"

#include <algorithm>

#include "core/budget/loan.h"
#include "core/budget/metadata.h"

namespace sluice::core {
namespace {

// Nothing else can take a history's memory back. So once the streams' own records take a quarter of
// the ledger, each list keeps only a part of an even share of what the others leave of a half.
std::size_t AffordableNotes(const State& state, const Stream& stream) {
  constexpr std::uint64_t kShareForEachNote = 512;
  constexpr std::size_t kLeastNotes = 8;
  const std::uint64_t budget = OwnBudget(state);
  if (state.stream_metadata_bytes <= budget / 4) return SIZE_MAX;
  const std::uint64_t left =
      Excess(budget / 2, state.stream_metadata_bytes - stream.metadata_bytes);
  // The others may be a few streams of very many ranks.
  const std::uint64_t shared = std::max(left, budget / 32);
  return std::max<std::size_t>(shared / state.streams.size() / kShareForEachNote, kLeastNotes);
}

}  // namespace

void NoteFreed(const State& state, Stream& stream, Step step) {
  stream.freed.Add(step);
  const Step oldest_live = stream.live.empty() ? kMaxStep + 1 : stream.live.begin()->first;
  stream.known_from =
      std::max({stream.known_from, stream.freed.CloseOldestGaps(kMostNotesOfGaps),
                stream.freed.CloseOldestGaps(AffordableNotes(state, stream), oldest_live)});
}

void NoteEnding(const State& state, Stream& stream, std::set<Step>& steps, Step step) {
  steps.insert(step);
  while (steps.size() > std::min(kMostEndingsNoted, AffordableNotes(state, stream))) {
    stream.known_from = std::max(stream.known_from, steps.extract(steps.begin()).value() + 1);
  }
}

}  // namespace sluice::core
