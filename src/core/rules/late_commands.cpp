#include "core/rules/late_commands.h"

#include <algorithm>

#include <boost/mp11/algorithm.hpp>

#include "base/text.h"
#include "core/streams/attempts.h"

namespace sluice::core {
namespace {

// The others are not repeated without end, and not all of their senders would try again.
bool YieldsToRewind(const StreamCommand::Action& action) {
  if (const auto* writer = std::get_if<SetWriter>(&action)) {
    return writer->state == Attachment::kAttached && !writer->dropped;
  }
  return std::holds_alternative<Declare>(action) || std::holds_alternative<Commit>(action) ||
         std::holds_alternative<CommitBatch>(action);
}

bool Outdated(const Stream& stream, const StreamCommand::Action& action) {
  // A stream that was dormant no longer knows when anything happened.
  const LogIndex written_at = std::max(stream.late.written_at, stream.late.recalled_at);
  if (const auto* rewind = std::get_if<Rewind>(&action)) return rewind->as_of < written_at;
  if (const auto* close = std::get_if<CloseStream>(&action)) {
    return close->as_of < stream.late.recalled_at;
  }
  // A look may have come first in the entry that began this life.
  if (const auto* writer = std::get_if<SetWriter>(&action)) {
    return stream.life != 0 && writer->opened_at <= stream.life;
  }
  const auto* declare = std::get_if<Declare>(&action);
  return declare != nullptr && stream.closed() && declare->as_of < written_at &&
         !stream.steps.live.contains(declare->step) && !stream.history.freed.Has(declare->step);
}

}  // namespace

Status CheckTimely(StreamContext& context, const StreamCommand::Action& action) {
  Stream& stream = context.stream;
  if (stream.late.held_at != 0 && YieldsToRewind(action)) {
    return Fail(Code::kUnavailable, "stream {} waits for a rewind; try again",
                Quoted(context.name));
  }
  if (!Outdated(stream, action)) return {};
  if (std::holds_alternative<Rewind>(action)) stream.late.held_at = context.state.index;
  return Fail(Code::kUnavailable, "stream {} changed during the call; try again",
              Quoted(context.name));
}

bool HasTakenEffect(const Stream& stream, Epoch epoch, const Rewind& rewind) {
  if (std::ranges::count(stream.epochs.rewinds, rewind.token, &PastRewind::token) > 0) return true;
  // Dormancy drops the tokens. The rewind that ended the caller's attempt came during its call.
  if (rewind.as_of >= stream.late.recalled_at || rewind.as_of < stream.life ||
      EraOf(epoch) != stream.epochs.era || epoch >= stream.epoch() ||
      (stream.origin && stream.origin->epoch > epoch)) {
    return false;
  }
  const PastRewind& ended_it = RewindsSince(stream.epochs, AttemptOf(epoch)).front();
  return AttemptEndedBy(stream.epochs, ended_it) == AttemptOf(epoch) && ended_it.token == Token{} &&
         ended_it.first == rewind.first;
}

bool Writes(const StreamCommand::Action& action) {
  return std::visit(
      []<class Action>(const Action&) {
        using Writing = boost::mp11::mp_list<Declare, Commit, CommitBatch, SetWriter,
                                             WithdrawWriter, CloseStream, Abort, Retire>;
        return boost::mp11::mp_contains<Writing, Action>::value;
      },
      action);
}

Status Apply(StreamContext& context, const EndHold& end) {
  if (context.stream.late.held_at == end.held_at) context.stream.late.held_at = 0;
  return {};
}

}  // namespace sluice::core
