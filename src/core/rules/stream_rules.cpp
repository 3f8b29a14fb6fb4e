// The ends of a stream, and of its steps.
#include <algorithm>
#include <ranges>

#include "base/text.h"
#include "core/budget/dormancy.h"
#include "core/budget/reckoning.h"
#include "core/rules/rules.h"
#include "core/rules/subscriptions.h"
#include "core/steps/lifecycle.h"
#include "core/steps/skips.h"
#include "core/steps/suspects.h"
#include "core/streams/beginnings.h"
#include "core/streams/gaps.h"
#include "core/streams/give_ups.h"
#include "core/streams/history.h"
#include "core/streams/holders.h"
#include "core/streams/news.h"
#include "core/streams/portable.h"
#include "protocol/declaration.h"

namespace sluice::core {

Status Apply(StreamContext& context, const CloseStream& close) {
  if (context.stream.ending.reopened_at > close.as_of) return {};
  context.stream.ending.Close();
  context.Changed();
  return {};
}

Status Apply(StreamContext& context, const Abort& abort) {
  Stream& stream = context.stream;
  StagedStep* staged = context.state.FindLive(stream, abort.step);
  if (staged != nullptr && staged->declared_at <= abort.as_of) {
    if (abort.unasked && (staged->complete() || IsFirmlyHeld(*staged))) return {};
    // The leader aborts such a step unasked, so those that would have read it must be told.
    if (!staged->complete() && !IsFirmlyHeld(*staged)) SkipForAll(context.state, stream, *staged);
    NoteEnding(stream, stream.history.aborted, abort.step);
    Discard(context.state, *staged);
  }
  if (stream.history.freed.Has(abort.step)) return {};
  return Fail(Code::kInvalidArgument, "{} is not declared, so it cannot be aborted",
              NameOf(context.name, abort.step));
}

Status Apply(StreamContext& context, const Rewind& rewind) {
  State& state = context.state;
  Stream& stream = context.stream;
  if (stream.epochs.attempt + 1 == kAttemptsPerEra) {
    return Fail(Code::kTooLarge, "a stream can be rewound {} times; go on under another name",
                stream.epochs.attempt);
  }
  if (rewind.looked_at < stream.late.written_at) {
    stream.late.held_at = 0;
    return Fail(Code::kConflict, "it has been written meanwhile: stop the model");
  }
  for (auto step = stream.steps.live.lower_bound(rewind.first);
       rewind.spares_steps && step != stream.steps.live.end(); ++step) {
    if (MayBeSkipped(state.steps.at(step->second))) continue;
    stream.late.held_at = 0;  // It will not come again.
    return Fail(Code::kConflict, "{} is not read yet", NameOf(context.name, step->first));
  }
  if (rewind.spares_steps && HasUntoldLoss(stream) && stream.loss.value().Covers(rewind.first)) {
    stream.late.held_at = 0;
    return Fail(Code::kConflict, "stream {} may have lost steps, and its readers are not told yet",
                Quoted(context.name));
  }
  if (rewind.first < stream.news.dropped_groups_reached) {
    return Fail(Code::kTooLarge,
                "stream {} has had more than {} consumer groups, and could not tell the oldest; "
                "rewind to step {} or later, or go on under another name",
                Quoted(context.name), kMaxGroupsNoted, stream.news.dropped_groups_reached);
  }
  if (state.may_lack_streams && stream.epochs.attempt == 0 && stream.End() == 0) {
    NoteUnknownGroups(stream);
    NoteUnknownProgress(stream);  // Of those that have subscribed again.
  }
  if (rewind.kind == RewindKind::kRequested && !rewind.spares_steps) {
    ClearSuspects(state, stream, rewind.first);
  }
  RewindGaps(stream, rewind);
  const Step owed_end = std::min(stream.beginning.owed_end, rewind.first);
  stream.beginning.owed_end = stream.End() < owed_end ? owed_end : 0;
  for (const auto& [step, generation] : std::map(stream.steps.live)) {
    if (step < rewind.first) continue;
    Discard(state, state.steps.at(generation));
  }
  if (rewind.first <= stream.beginning.restored_to) stream.beginning.restored_to.reset();
  for (const auto& [step, generation] : std::map(stream.steps.remembered)) {
    if (step >= rewind.first) ForgetRemembered(state, generation);
  }
  // A restore undoes nothing but the loss.
  const bool restores = rewind.kind == RewindKind::kRestore;
  const bool was_closed = restores && (stream.closed() || WasClosedBeforeRestore(stream));
  RewindEndings(stream, rewind);
  ForgetGiveUpsFrom(stream, rewind.first);
  RewindSubscriptions(stream, rewind.first);
  stream.late.held_at = 0;
  stream.ForgetWriters();
  if (!restores) stream.readers.retired.clear();
  if (!rewind.keeps_mark) stream.mark = Bytes();
  stream.parting_note.reset();
  if (rewind.first == 0 && !restores) stream.lasting_note = Bytes();
  stream.ending.Open();
  if (std::optional<Loss>& loss = stream.loss) {
    stream.beginning.is_resumed = AwaitsWriter(stream);
    if (loss->Covers(rewind.first)) loss->resumed_at = rewind.first;
    if (!restores) loss->dropped.EraseFrom(rewind.first);
    loss->was_closed &= restores;
  }
  NoteWhereWritten(stream);
  NoteRewind(stream, rewind);
  stream.epochs.rewinds.back().was_closed = was_closed;
  if (stream.epochs.rewinds.back().kind != RewindKind::kRequested ||
      rewind.first <= stream.beginning.written_from) {
    stream.beginning.written_from.reset();
  }
  // A run that begins anew may go to other folders.
  if (stream.End() == 0 && !stream.loss &&
      stream.epochs.rewinds.back().kind != RewindKind::kRestore) {
    for (GroupClaim& claim : std::views::values(stream.claims)) claim.binds = false;
  }
  // Their writers are gone, and no step mixes attempts.
  for (const Step step : std::set(stream.steps.unfinished)) {
    StagedStep& staged = *state.FindLive(stream, step);
    Apply(state, staged, Expire{staged.fill.progress});
  }
  context.Changed();
  return {};
}

Status Apply(StreamContext& context, const Mark& mark) {
  if (mark.note.size() > Mark::kMaxBytes) {
    return Fail(Code::kTooLarge, "a stream's mark can have {} bytes", Mark::kMaxBytes);
  }
  if (context.stream.mark.empty()) context.stream.mark = mark.note;
  if (const std::optional<Bytes>& note = mark.parting_note; note && context.stream.End() == 0) {
    context.stream.parting_note = HasRoomForNote(context.state, note->size()) ? *note : Bytes();
  }
  if (const std::optional<Bytes>& note = mark.lasting_note) {
    Bytes& kept = context.stream.lasting_note;
    // An earlier note would mislead, so the head of this one stands for it.
    const bool fits = note->size() <= std::max(kept.size(), Mark::kMaxBytes) ||
                      HasRoomForNote(context.state, note->size());
    kept = Bytes(note->begin(), fits ? note->end() : note->begin() + Mark::kMaxBytes);
  }
  return {};
}

Status Apply(StreamContext& context, const LapseClaim& lapse) {
  NoteClaimLapsed(context.state, context.stream, lapse.finished_at);
  return {};
}

}  // namespace sluice::core
