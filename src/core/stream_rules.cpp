// Writers' leases, and the ends of a stream.
#include <algorithm>

#include "core/buffers.h"
#include "core/declaration.h"
#include "core/metadata.h"
#include "core/metadata_room.h"
#include "core/rules.h"

namespace sluice::core {
namespace {

void Changed(StreamContext& context) {
  context.state.changes->streams.insert(context.name);
  context.state.changes->room = true;
}

}  // namespace

Status Apply(StreamContext& context, const SetWriter& change) {
  Stream& stream = context.stream;
  if (change.participant >= kMaxRanks || change.host.size() > kMaxNameBytes ||
      change.state > WriterState::kClosed) {
    return Fail(Code::kTooLarge, "rank {} is out of range: ranks end at {}", change.participant,
                kMaxRanks - 1);
  }
  const auto found = stream.writers.find(change.participant);
  const WriterLease next{change.token, change.session, change.state, change.host, change.opened_at};
  if (found == stream.writers.end()) {
    if (Status room = MakeRoomForWriter(context.state, stream, next); !room) return room;
  }
  const bool own = found != stream.writers.end() && found->second.token == change.token;
  const bool attaching = change.state == WriterState::kAttached;
  // A writer's lease only moves forwards, and a successor's is not its to take or detach.
  if (found != stream.writers.end() && change.opened_at < found->second.opened_at) return {};
  if (own && attaching) found->second.session = change.session;
  if (own ? change.state <= found->second.state : change.state == WriterState::kDetached) return {};
  if (found != stream.writers.end() && found->second.state == WriterState::kAttached) {
    --stream.attached_writers;
  }
  stream.attached_writers += attaching ? 1 : 0;
  stream.writers_metadata +=
      MetadataOf(next) - (found != stream.writers.end() ? MetadataOf(found->second) : 0);
  WriterLease& lease = stream.writers[change.participant];
  stream.closed_writers -= lease.state == WriterState::kClosed ? 1 : 0;
  stream.closed_writers += change.state == WriterState::kClosed ? 1 : 0;
  lease = next;
  stream.lost.erase(change.participant);
  if (attaching) stream.Reopen(context.state.index);

  // Before the first declaration, only the writers themselves say how many there are.
  const std::size_t needed = stream.participants > 0 ? stream.participants : stream.writers.size();
  if (change.state != WriterState::kClosed || stream.closed_writers < needed) return {};
  for (Rank rank = 0; rank < stream.participants; ++rank) {
    const auto writer = stream.writers.find(rank);
    if (writer == stream.writers.end() || writer->second.state != WriterState::kClosed) return {};
  }
  return Apply(context, CloseStream{context.state.index});
}

Status Apply(StreamContext& context, const SetLost& change) {
  Stream& stream = context.stream;
  const auto writer = stream.writers.find(change.participant);
  if (writer == stream.writers.end() || writer->second.token != change.token ||
      writer->second.state != WriterState::kAttached) {
    return {};
  }
  if (change.lost) {
    stream.lost.insert(change.participant);
  } else {
    stream.lost.erase(change.participant);
  }
  Changed(context);
  return {};
}

Status Apply(StreamContext& context, const CloseStream& close) {
  if (context.stream.reopened_at > close.as_of) return {};
  context.stream.closed = true;
  Changed(context);
  return {};
}

Status Apply(StreamContext& context, const Abort& abort) {
  Stream& stream = context.stream;
  Buffer* buffer = context.state.FindLive(stream, abort.step);
  if (buffer != nullptr && buffer->declared_at <= abort.as_of) {
    Note(stream.aborted, abort.step);
    Discard(context.state, *buffer);
  }
  if (stream.freed.Has(abort.step)) return {};
  return Fail(Code::kInvalidArgument, "{} is not declared, so it cannot be aborted",
              NameOf(context.name, abort.step));
}

Status Apply(StreamContext& context, const Rewind& rewind) {
  State& state = context.state;
  Stream& stream = context.stream;
  for (const auto& [step, generation] : std::map(stream.live)) {
    Buffer& buffer = state.buffers.at(generation);
    if (step >= rewind.first) {
      Discard(state, buffer);
    } else if (!buffer.complete()) {
      // Its writers are gone, and no step mixes attempts.
      Apply(state, buffer, Expire{buffer.progress});
    }
  }
  for (const auto& [step, generation] : std::map(stream.remembered)) {
    if (step >= rewind.first) ForgetRemembered(state, generation);
  }
  stream.freed.EraseFrom(rewind.first);
  stream.giving_up.erase(stream.giving_up.lower_bound({rewind.first, ""}), stream.giving_up.end());
  for (std::set<Step>* noted : {&stream.given_up, &stream.aborted}) {
    noted->erase(noted->lower_bound(rewind.first), noted->end());
  }
  stream.ForgetWriters();
  stream.retired.clear();
  stream.closed = false;
  if (stream.loss && stream.loss->Covers(rewind.first)) stream.loss->resumed_at = rewind.first;
  stream.rewinds.push_back(rewind);
  Changed(context);
  return {};
}

}  // namespace sluice::core
