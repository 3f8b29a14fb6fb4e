// Steps on flash that a salvaged ledger never knew, because every recent copy of it was mislaid.
//
// A disk that returns with a further copy brings each stream's history, and then the records of its
// steps, which are withheld like the others (withheld.h). Only the furthest copy so far may, since
// it alone knows which of the others' steps have ended. A stream that has been written or rewound
// since the salvage takes none, and after `sluice forget` no stream does.
#pragma once

#include "core/state.h"

namespace sluice::core {

[[nodiscard]] inline bool TakesSteps(const State& state, LogIndex salvage) {
  return state.dormant.forgotten_at < salvage;
}
// Of a copy that ends at `through`.
[[nodiscard]] inline bool KnowsMore(const MissingDisks& missing, LogIndex through) {
  return through > missing.known_through && through >= missing.furthest;
}
// Whether such a copy's record of a step on flash may be news.
[[nodiscard]] inline bool IsNews(const MissingDisks& missing, const auto& record) {
  return std::max(record.lasting_from, record.moved_at) > missing.known_through;
}
// Of a generation that the ledger does not have. Its fragments on flash are worth keeping if so.
[[nodiscard]] bool MayBeBrought(const State& state, Generation generation);

// These two are of the returning copy.
[[nodiscard]] BroughtHistory HistoryToBring(const State& copy, const Stream& stream);
[[nodiscard]] BroughtStep RecordToBring(const Buffer& buffer);

[[nodiscard]] Status Apply(State& state, Bring& bring);
// After a command has succeeded: notes what a step that is brought later must not undo.
void NoteMeanwhile(State& state, Stream& stream, const StreamCommand& command);
[[nodiscard]] bool AbortedMeanwhile(const Stream& stream, Step step, Epoch declared_in);
// Each with its caller's epoch. `history` is the record of the stream that came with the step.
[[nodiscard]] std::vector<std::pair<Vouch::Released, Epoch>> ReleasedMeanwhile(
    const Stream& notes, const Stream& history, const Buffer& buffer);

}  // namespace sluice::core
