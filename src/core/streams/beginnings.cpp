#include "core/streams/beginnings.h"

#include <algorithm>

#include "core/streams/gaps.h"
#include "core/streams/history.h"
#include "core/streams/news.h"
#include "core/streams/origin.h"

namespace sluice::core {
namespace {

// As if the stream had been rewound to past its last step: writers may go on, and all is in doubt.
constexpr Step kNotBegun = kMaxStep + 1;

// It passes the numbers that the stream is known to have skipped.
Step FirstMaybeLostFrom(const Loss& loss, Step step) {
  return loss.listed_from.value_or(kNotBegun) <= step ? loss.dropped.FirstFrom(step).value_or(step)
                                                      : step;
}

// For the first step after those that an import brought.
void NoteStepAfterRestore(const State& state, Stream& stream, Step restored_to, Step next) {
  if (next < restored_to) return;
  stream.beginning.restored_to.reset();
  const bool in_doubt = std::exchange(stream.beginning.is_resumed, false) || state.may_lack_streams;
  // The import may have been cut short, and the last steps may have been aborted.
  const Step reached =
      stream.End() < restored_to ? stream.End() : std::max(restored_to, stream.beginning.unused_to);
  const Step end = stream.history.freed.FirstAbsentFrom(reached);
  if (std::min(next, stream.beginning.written_from.value_or(next)) <= end || !in_doubt) return;
  NoteStepsInDoubt(stream, end, next);
}

// The stream's lowest step is `first`.
void DoubtStepsBefore(Stream& stream, Step first) {
  const Step began = stream.beginning.first_step.value_or(0);
  const bool begun_anew = stream.epochs.attempt > 0 && FirstDiscardedSince(stream, 0) <= began;
  if (stream.loss || begun_anew || first <= began) return;
  NoteLoss(stream, {.first = began, .last_epoch = stream.epoch(), .resumed_at = first});
  NoteUnknownGroups(stream);
}

}  // namespace

void NoteFirstStep(Stream& stream, std::optional<Step> first) {
  if (first)
    stream.beginning.first_step =
        std::min({*first, stream.beginning.first_step.value_or(*first), kMaxStep});
}

void NoteBeginning(const State& state, Stream& stream, std::optional<Step> step) {
  const bool closed_unused = stream.loss && stream.loss->resumed_at == kNotBegun;
  // The steps that come with the stream's record are from before its close.
  if (closed_unused && step && !ComesByImport(stream, *step)) {
    ReturnBeforeGaps(stream, *step);
    stream.loss->resumed_at = step;
  }
  PassGaps(stream, step.value_or(kNotBegun));
  if (stream.beginning.restored_to) {
    return NoteStepAfterRestore(state, stream, *stream.beginning.restored_to,
                                step.value_or(kNotBegun));
  }
  if (step) stream.beginning.is_resumed = false;
  if (!state.may_lack_streams) return;
  const Step began = stream.beginning.first_step.value_or(0);
  // Its second step may only have overtaken the first, so it is judged by what follows it.
  if (stream.End() > began + 2 || step == began + 1) return;
  DoubtStepsBefore(stream, std::min(step.value_or(kNotBegun), stream.Lowest().value_or(kNotBegun)));
}

void DoubtBeginning(Stream& stream) {
  if (const std::optional<Step> first = stream.Lowest()) DoubtStepsBefore(stream, *first);
}

bool IsOnlyRestored(const Stream& stream) {
  return !stream.beginning.written_from && !stream.epochs.rewinds.empty() &&
         stream.epochs.rewinds.back().kind == RewindKind::kRestore;
}

void NoteWhereWritten(Stream& stream) {
  const std::optional<Step> from = stream.beginning.written_from;
  if (!from || stream.epochs.rewinds.empty()) return;
  std::optional<Step>& noted = stream.epochs.rewinds.back().written_from;
  noted = std::min(noted.value_or(*from), *from);
}

bool AwaitsWriter(const Stream& stream) {
  return stream.loss && (!stream.loss->resumed_at || stream.beginning.is_resumed);
}

void NoteRestoredTo(Stream& stream, Step end) {
  if (stream.beginning.restored_to >= end) return;
  stream.beginning.restored_to = end;
  stream.beginning.unused_to =
      AwaitsWriter(stream) ? FirstMaybeLostFrom(stream.loss.value(), end) : 0;
}

void NoteEndedBeforeLoss(Stream& stream, const Stream& record) {
  Loss& loss = stream.loss.value();
  const Step end = loss.resumed_at.value_or(0);
  const EndedSteps& ended = record.history;
  std::optional<Step> step = ended.freed.FirstFrom(std::max(loss.first, ended.known_from));
  for (std::size_t left = kMostEndingsNoted; left > 0 && step && *step < end;
       --left, step = ended.freed.FirstFrom(*step + 1)) {
    if (ended.given_up.contains(*step) || stream.steps.live.contains(*step)) continue;
    if (ended.aborted.contains(*step)) NoteEnding(stream, stream.history.aborted, *step);
    NoteFreed(stream, *step);
    loss.dropped.Erase(*step);
  }
  while (loss.first < end &&
         (stream.history.freed.Has(loss.first) || stream.steps.live.contains(loss.first))) {
    loss.first = FirstMaybeLostFrom(loss, stream.history.freed.FirstAbsentFrom(loss.first + 1));
  }
}

void NoteRestoredWhole(Stream& stream, Step end) {
  if (!AwaitsWriter(stream) || stream.loss.value().dropped.End() > end) return;
  stream.beginning.restored_to.reset();
  stream.beginning.is_resumed = false;
}

void NoteWriterWentOn(Stream& stream) {
  if (!stream.epochs.rewinds.empty()) stream.epochs.rewinds.back().was_followed = true;
}

bool WasClosedBeforeRestore(const Stream& stream) {
  const std::vector<PastRewind>& rewinds = stream.epochs.rewinds;
  return !rewinds.empty() && rewinds.back().was_closed && !rewinds.back().was_followed;
}

}  // namespace sluice::core
