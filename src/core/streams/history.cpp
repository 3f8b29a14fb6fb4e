#include "core/streams/history.h"

#include <algorithm>
#include <ranges>

namespace sluice::core {

void NoteFreed(Stream& stream, Step step) {
  stream.history.freed.Add(step);
  ForgetOldestGaps(stream, kMostNotesOfGaps);
}

// Each step that is spared may cost two notes. It lets twice that many gather, so that it seldom
// walks those steps.
void ForgetOldestGaps(Stream& stream, std::size_t most_notes) {
  StepSet& freed = stream.history.freed;
  if (freed.notes() <= most_notes) return;
  const std::optional<StreamOrigin>& origin = stream.origin;
  const bool awaits_import = origin && origin->imported_to < origin->steps.End();
  const std::uint64_t unfreed =
      stream.steps.live.size() + (awaits_import ? origin->steps.Count() : 0);
  if ((freed.notes() - most_notes) / 4 < unfreed) return;
  const auto live = std::views::keys(stream.steps.live);
  std::vector<Step> spared(live.begin(), live.end());
  if (awaits_import) {
    for (auto step = origin->steps.FirstFrom(origin->imported_to); step;
         step = origin->steps.FirstFrom(*step + 1)) {
      if (!freed.Has(*step)) spared.push_back(*step);
    }
  }
  stream.history.known_from =
      std::max(stream.history.known_from, freed.CloseOldestGaps(most_notes));
  for (const Step step : spared) freed.Erase(step);
}

void NoteEnding(Stream& stream, std::set<Step>& steps, Step step) {
  steps.insert(step);
  KeepNewest(stream, steps, kMostEndingsNoted);
}

void KeepNewest(Stream& stream, std::set<Step>& steps, std::size_t most) {
  while (steps.size() > most) {
    stream.history.known_from =
        std::max(stream.history.known_from, steps.extract(steps.begin()).value() + 1);
  }
}

void ForgetEndingsFrom(Stream& stream, Step first) {
  stream.history.freed.EraseFrom(first);
  for (std::set<Step>* noted : {&stream.history.given_up, &stream.history.aborted}) {
    noted->erase(noted->lower_bound(first), noted->end());
  }
  stream.history.known_from = std::min(stream.history.known_from, first);
}

void ForgetAllButAbortsFrom(Stream& stream, Step first) {
  std::set<Step> aborted = stream.history.aborted;
  ForgetEndingsFrom(stream, first);
  for (const Step step : aborted) stream.history.freed.Add(step);
  stream.history.aborted = std::move(aborted);
}

std::optional<Step> FirstReleasedFrom(const Stream& stream, Step step, Step every) {
  const EndedSteps& ended = stream.history;
  std::optional<Step> freed = ended.freed.FirstFrom(step);
  while (freed && (*freed % every != 0 || ended.aborted.contains(*freed) ||
                   ended.given_up.contains(*freed))) {
    freed = ended.freed.FirstFrom(*freed - *freed % every + every);
  }
  return freed;
}

}  // namespace sluice::core
