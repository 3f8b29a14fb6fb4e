// The ends of a stream, and of its steps.
#include <algorithm>
#include <ranges>

#include "base/text.h"
#include "core/rules.h"
#include "core/steps/buffers.h"
#include "core/streams/give_ups.h"
#include "core/streams/history.h"
#include "core/streams/news.h"
#include "core/streams/skips.h"
#include "core/streams/subscriptions.h"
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
  Buffer* buffer = context.state.FindLive(stream, abort.step);
  if (buffer != nullptr && buffer->declared_at <= abort.as_of) {
    // The leader aborts such a step unasked, so those that would have read it must be told.
    if (!buffer->complete() && !IsFirmlyHeld(*buffer)) SkipForAll(context.state, stream, *buffer);
    NoteEnding(stream, stream.aborted, abort.step);
    Discard(context.state, *buffer);
  }
  if (stream.freed.Has(abort.step)) return {};
  return Fail(Code::kInvalidArgument, "{} is not declared, so it cannot be aborted",
              NameOf(context.name, abort.step));
}

Status Apply(StreamContext& context, const Rewind& rewind) {
  State& state = context.state;
  Stream& stream = context.stream;
  if (stream.attempt + 1 == kAttemptsPerEra) {
    return Fail(Code::kTooLarge, "a stream can be rewound {} times; go on under another name",
                stream.attempt);
  }
  if (rewind.spares_steps && stream.live.lower_bound(rewind.first) != stream.live.end()) {
    stream.held_at = 0;  // It will not come again.
    return Fail(Code::kConflict, "{} is not read yet",
                NameOf(context.name, stream.live.lower_bound(rewind.first)->first));
  }
  if (rewind.first < stream.dropped_groups_reached) {
    return Fail(Code::kTooLarge,
                "stream {} has had more than {} consumer groups, and could not tell the oldest; "
                "rewind to step {} or later, or go on under another name",
                Quoted(context.name), kMaxGroupsNoted, stream.dropped_groups_reached);
  }
  if (state.may_lack_streams && stream.attempt == 0 && stream.End() == 0) NoteUnknownGroups(stream);
  for (const auto& [step, generation] : std::map(stream.live)) {
    if (step < rewind.first) continue;
    Discard(state, state.buffers.at(generation));
  }
  if (rewind.first <= stream.restored_to) stream.restored_to.reset();
  for (const auto& [step, generation] : std::map(stream.remembered)) {
    if (step >= rewind.first) ForgetRemembered(state, generation);
  }
  stream.freed.EraseFrom(rewind.first);
  ForgetGiveUpsFrom(stream, rewind.first);
  RewindSubscriptions(stream, rewind.first);
  for (std::set<Step>* noted : {&stream.given_up, &stream.aborted}) {
    noted->erase(noted->lower_bound(rewind.first), noted->end());
  }
  stream.known_from = std::min(stream.known_from, rewind.first);
  stream.held_at = 0;
  stream.ForgetWriters();
  stream.retired.clear();
  if (!rewind.keeps_mark) stream.mark = Bytes();
  stream.ending.Open();
  if (stream.loss && stream.loss->Covers(rewind.first)) {
    stream.loss->resumed_at = rewind.first;
  }
  NoteRewind(stream, rewind);
  // Their writers are gone, and no step mixes attempts.
  for (const Step step : std::set(stream.unfinished)) {
    Buffer& buffer = *state.FindLive(stream, step);
    Apply(state, buffer, Expire{buffer.progress});
  }
  context.Changed();
  return {};
}

Status Apply(StreamContext& context, const Mark& mark) {
  if (mark.note.size() > Mark::kMaxBytes) {
    return Fail(Code::kTooLarge, "a stream's mark can have {} bytes", Mark::kMaxBytes);
  }
  if (context.stream.mark.empty()) context.stream.mark = mark.note;
  return {};
}

Status Apply(StreamContext& context, const LapseClaim& lapse) {
  if (context.stream.finished_at != lapse.finished_at) return {};
  context.stream.claim_lapsed = true;
  context.state.changes->room = true;
  return {};
}

}  // namespace sluice::core
