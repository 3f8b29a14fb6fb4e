// Writers' leases: who has each rank of a stream, and whether it is alive.
#include <algorithm>
#include <iterator>

#include "core/budget/metadata.h"
#include "core/budget/metadata_room.h"
#include "core/rules.h"
#include "core/streams/streams.h"
#include "protocol/declaration.h"

namespace sluice::core {
namespace {

using Predecessors = decltype(Stream::predecessors);

void MarkLost(Stream& stream, Rank rank, bool lost) {
  stream.lost.erase(rank);
  stream.missed.erase(rank);
  if (!lost) return;
  stream.lost.insert(rank);
  if (rank < stream.participants || stream.writers.at(rank).opened_at >= stream.declared_at) {
    stream.missed.insert(rank);
  }
}

void RemoveLease(Stream& stream, Rank rank) {
  const std::optional<WriterLease> lease = stream.writers.Find(rank);
  if (!lease) return;
  stream.attached_writers -= lease->state == WriterState::kAttached ? 1 : 0;
  stream.closed_writers -= lease->state == WriterState::kClosed ? 1 : 0;
  stream.writers.Erase(rank);
  MarkLost(stream, rank, false);
}

// The writer's record, if a later open has taken its rank. Otherwise the end.
Predecessors::iterator FindPredecessor(Stream& stream, Rank rank, LogIndex opened_at, Token token) {
  const auto found = stream.predecessors.find({rank, opened_at});
  const bool same = found != stream.predecessors.end() && found->second.lease.token == token;
  return same ? found : stream.predecessors.end();
}

std::optional<Predecessor> TakeLastPredecessor(Stream& stream, Rank rank) {
  const auto end = stream.predecessors.lower_bound({rank + 1, 0});
  if (end == stream.predecessors.lower_bound({rank, 0})) return std::nullopt;
  const auto last = std::prev(end);
  stream.predecessors_metadata -= MetadataOf(last->second);
  return std::move(stream.predecessors.extract(last).mapped());
}

void ForgetPredecessors(Stream& stream, Rank rank) {
  while (const std::optional<Predecessor> last = TakeLastPredecessor(stream, rank)) {
    stream.reopeners.erase(last->lease.token);
  }
}

// False if steps may need the memory.
bool MayKeepPredecessors(const StreamContext& context) {
  const std::uint64_t budget = MetadataBudget(context.state);
  return context.stream.metadata_bytes <= budget / 8 &&
         context.state.metadata_bytes <= budget - budget / 16;
}

void KeepPredecessor(Stream& stream, Rank rank, const Predecessor& writer) {
  if (!stream.predecessors.try_emplace({rank, writer.lease.opened_at}, writer).second) return;
  stream.predecessors_metadata += MetadataOf(writer);
}

// Keeps what a withdrawal of this open would put back.
void PrepareWithdrawal(StreamContext& context, const SetWriter& open) {
  Stream& stream = context.stream;
  if (!MayKeepPredecessors(context)) {
    ForgetPredecessors(stream, open.participant);
    return stream.reopeners.clear();
  }
  if (stream.closed || !stream.reopeners.empty()) stream.reopeners.insert(open.token);
  const Rank rank = open.participant;
  const std::optional<WriterLease> holder = stream.writers.Find(rank);
  if (holder) KeepPredecessor(stream, rank, {*holder, stream.lost.contains(rank)});
}

// For an open that arrives after a later one of its rank. It succeeds, so it is next in line if
// that one is withdrawn. One that is older than a predecessor is taken for a late repeat.
void NoteOvertaken(StreamContext& context, Rank rank, const WriterLease& lease) {
  Stream& stream = context.stream;
  const bool repeat = stream.predecessors.lower_bound({rank, lease.opened_at}) !=
                      stream.predecessors.lower_bound({rank + 1, 0});
  if (repeat || lease.opened_at < stream.opens_from || !MayKeepPredecessors(context) ||
      stream.writers.at(rank).state != WriterState::kAttached) {
    return;
  }
  if (!stream.reopeners.empty()) stream.reopeners.insert(lease.token);
  KeepPredecessor(stream, rank, {lease});
}

Status CloseIfAllHave(StreamContext& context) {
  const Stream& stream = context.stream;
  // Before the first declaration, only the writers themselves say how many there are.
  const std::size_t needed = stream.participants > 0 ? stream.participants : stream.writers.size();
  if (!stream.closing || stream.closed_writers < std::max<std::size_t>(needed, 1)) return {};
  for (Rank rank = 0; rank < stream.participants; ++rank) {
    const std::optional<WriterLease> writer = stream.writers.Find(rank);
    if (!writer || writer->state != WriterState::kClosed) return {};
  }
  return Apply(context, CloseStream{context.state.index});
}

// For a writer that goes without having declared a step, as one that only repeats a put does.
Status CloseIfLastReopener(StreamContext& context, Token token) {
  std::set<Token>& reopeners = context.stream.reopeners;
  const bool last = reopeners.erase(token) > 0 && reopeners.empty();
  return last ? Apply(context, CloseStream{context.state.index}) : Status();
}

// A writer's lease only moves forwards. True if `change` ends it, or closes it once it has ended.
bool Advances(WriterLease& lease, const SetWriter& change) {
  if (change.dropped) lease.session = change.session;
  return change.state > lease.state;
}

// For a writer that has the rank, or takes it.
Status Record(StreamContext& context, const SetWriter& change, const WriterLease& lease) {
  Stream& stream = context.stream;
  if (change.state == WriterState::kAttached) {
    PrepareWithdrawal(context, change);
    stream.Reopen(context.state.index);
  } else {
    ForgetPredecessors(stream, change.participant);  // Its open has succeeded.
  }
  SetLease(stream, change.participant, lease);
  if (change.state == WriterState::kAttached) return {};
  if (change.state == WriterState::kDetached) return CloseIfLastReopener(context, change.token);
  stream.closing = true;
  return CloseIfAllHave(context);
}

}  // namespace

void SetLease(Stream& stream, Rank rank, const WriterLease& lease) {
  RemoveLease(stream, rank);
  stream.attached_writers += lease.state == WriterState::kAttached ? 1 : 0;
  stream.closed_writers += lease.state == WriterState::kClosed ? 1 : 0;
  stream.writers.Set(rank, lease);
}

Status Apply(StreamContext& context, const SetWriter& change) {
  Stream& stream = context.stream;
  const Rank rank = change.participant;
  if (rank >= kMaxRanks || change.host.size() > kMaxNameBytes ||
      change.state > WriterState::kClosed) {
    return Fail(Code::kTooLarge, "rank {} is out of range: ranks end at {}", rank, kMaxRanks - 1);
  }
  const WriterLease next{change.token, change.session, change.state, change.host, change.opened_at};
  std::optional<WriterLease> holder = stream.writers.Find(rank);
  if (holder && holder->token == change.token) {
    if (Advances(*holder, change)) return Record(context, change, next);
    if (change.dropped) stream.writers.Set(rank, *holder);
    return {};
  }
  // A successor's lease is not this writer's to take or end. But the successor may be withdrawn.
  if (const auto earlier = FindPredecessor(stream, rank, change.opened_at, change.token);
      earlier != stream.predecessors.end()) {
    if (!Advances(earlier->second.lease, change)) return {};
    earlier->second.lease.state = change.state;
    stream.closing = stream.closing || change.state == WriterState::kClosed;
    return {};
  }
  if (holder && change.opened_at < holder->opened_at) {
    if (change.state == WriterState::kAttached) NoteOvertaken(context, rank, next);
    return {};
  }
  if (change.state == WriterState::kDetached) return {};
  if (change.state == WriterState::kAttached && change.opened_at < stream.opens_from) {
    return Fail(Code::kUnavailable, "rank {} took too long to open; try again", rank);
  }
  const Status room = holder ? Status() : MakeRoomForWriter(context.state, stream);
  return room.and_then([&] { return Record(context, change, next); });
}

Status Apply(StreamContext& context, const WithdrawWriter& withdrawal) {
  Stream& stream = context.stream;
  const auto& [rank, token, opened_at] = withdrawal;
  stream.opens_from = std::max(stream.opens_from, std::min(opened_at, context.state.index) + 1);
  if (const auto earlier = FindPredecessor(stream, rank, opened_at, token);
      earlier != stream.predecessors.end()) {
    stream.predecessors_metadata -= MetadataOf(earlier->second);
    stream.predecessors.erase(earlier);
  }
  if (const auto holder = stream.writers.Find(rank); holder && holder->token == token) {
    RemoveLease(stream, rank);
    if (const std::optional<Predecessor> last = TakeLastPredecessor(stream, rank)) {
      SetLease(stream, rank, last->lease);
      MarkLost(stream, rank, last->lost && last->lease.state == WriterState::kAttached);
    }
    context.Changed();
    if (Status closed = CloseIfAllHave(context); !closed) return closed;
  }
  return CloseIfLastReopener(context, token);
}

Status Apply(StreamContext& context, const SetLost& change) {
  const std::optional<WriterLease> writer = context.stream.writers.Find(change.participant);
  if (!writer || writer->token != change.token || writer->state != WriterState::kAttached)
    return {};
  MarkLost(context.stream, change.participant, change.lost);
  context.Changed();
  return {};
}

}  // namespace sluice::core
