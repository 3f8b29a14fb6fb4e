#include "core/streams/history.h"

#include <algorithm>
#include <ranges>

#include "core/streams/attempts.h"
#include "core/streams/news.h"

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

void RewindEndings(Stream& stream, const Rewind& rewind) {
  constexpr std::size_t kMostRewoundAborts = 256;
  EndedSteps& ended = stream.history;
  ended.freed.EraseFrom(rewind.first);
  ended.given_up.erase(ended.given_up.lower_bound(rewind.first), ended.given_up.end());
  ended.known_from = std::min(ended.known_from, rewind.first);
  if (rewind.kind == RewindKind::kRestore) {
    for (const Step step : ended.aborted) ended.freed.Add(step);
    return;
  }
  auto& noted = ended.rewound_aborts;
  for (auto step = ended.aborted.lower_bound(rewind.first); step != ended.aborted.end();
       step = ended.aborted.erase(step)) {
    noted.emplace_back(*step, NextAttempt(stream.epochs, rewind));
  }
  if (noted.size() > kMostRewoundAborts)
    noted.erase(noted.begin(), noted.end() - kMostRewoundAborts);
  noted.shrink_to_fit();
}

std::optional<Step> LostToObservers(const Stream& stream) {
  if (!stream.history.lost_to_observers) return std::nullopt;
  const auto [step, epoch] = *stream.history.lost_to_observers;
  const bool rewound = stream.epochs.attempt > AttemptOf(epoch) &&
                       FirstDiscardedSince(stream, AttemptOf(epoch)) <= step;
  return rewound || FirstReleasedFrom(stream, step + 1) ? std::nullopt : std::optional(step);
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
