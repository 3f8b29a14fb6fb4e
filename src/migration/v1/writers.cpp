// Writers' leases.
#include <algorithm>
#include <ranges>

#include "migration/v1/rules.h"

namespace sluice::migration::v1 {
namespace {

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
  const auto entry = stream.writers.extract(rank);
  if (entry.empty()) return;
  stream.attached_writers -= entry.mapped().state == WriterState::kAttached ? 1 : 0;
  stream.closed_writers -= entry.mapped().state == WriterState::kClosed ? 1 : 0;
  stream.writers_metadata -= CostOf(entry.mapped());
  MarkLost(stream, rank, false);
}

void SetLease(Stream& stream, Rank rank, const WriterLease& lease) {
  RemoveLease(stream, rank);
  stream.attached_writers += lease.state == WriterState::kAttached ? 1 : 0;
  stream.closed_writers += lease.state == WriterState::kClosed ? 1 : 0;
  stream.writers_metadata += CostOf(lease);
  stream.writers.emplace(rank, lease);
}

Predecessor* FindPredecessor(Stream& stream, Rank rank, LogIndex opened_at, Token token) {
  const auto found = stream.predecessors.find({rank, opened_at});
  const bool same = found != stream.predecessors.end() && found->second.lease.token == token;
  return same ? &found->second : nullptr;
}

std::optional<Predecessor> TakeLastPredecessor(Stream& stream, Rank rank) {
  const auto end = stream.predecessors.lower_bound({rank + 1, 0});
  if (end == stream.predecessors.lower_bound({rank, 0})) return std::nullopt;
  stream.writers_metadata -= CostOf(std::prev(end)->second);
  return std::move(stream.predecessors.extract(std::prev(end)).mapped());
}

void ForgetPredecessors(Stream& stream, Rank rank) {
  while (const auto last = TakeLastPredecessor(stream, rank)) {
    stream.reopeners.erase(last->lease.token);
  }
}

bool MayKeepPredecessors(const StreamContext& context) {
  const std::uint64_t budget = context.state.budget();
  return context.stream.metadata_bytes <= budget / 8 &&
         context.state.metadata_bytes <= budget - budget / 16;
}

void KeepPredecessor(Stream& stream, Rank rank, const Predecessor& writer) {
  if (!stream.predecessors.try_emplace({rank, writer.lease.opened_at}, writer).second) return;
  stream.writers_metadata += CostOf(writer);
}

void PrepareWithdrawal(StreamContext& context, Rank rank, Token token) {
  Stream& stream = context.stream;
  if (!MayKeepPredecessors(context)) {
    ForgetPredecessors(stream, rank);
    return stream.reopeners.clear();
  }
  if (stream.closed || !stream.reopeners.empty()) stream.reopeners.insert(token);
  if (!stream.writers.contains(rank)) return;
  KeepPredecessor(stream, rank, {stream.writers.at(rank), stream.lost.contains(rank)});
}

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

void CloseIfAllHave(StreamContext& context) {
  const Stream& stream = context.stream;
  const std::size_t needed = stream.participants > 0 ? stream.participants : stream.writers.size();
  if (!stream.closing || stream.closed_writers < std::max<std::size_t>(needed, 1)) return;
  for (Rank rank = 0; rank < stream.participants; ++rank) {
    const auto writer = stream.writers.find(rank);
    if (writer == stream.writers.end() || writer->second.state != WriterState::kClosed) return;
  }
  Apply(context, CloseStream{context.state.index});
}

void CloseIfLastReopener(StreamContext& context, Token token) {
  std::set<Token>& reopeners = context.stream.reopeners;
  if (reopeners.erase(token) > 0 && reopeners.empty()) {
    Apply(context, CloseStream{context.state.index});
  }
}

bool Advances(WriterLease& lease, const SetWriter& change) {
  if (change.dropped) lease.session = change.session;
  return change.state > lease.state;
}

void Record(StreamContext& context, Rank rank, const WriterLease& lease) {
  Stream& stream = context.stream;
  if (lease.state == WriterState::kAttached) {
    PrepareWithdrawal(context, rank, lease.token);
    if (std::exchange(stream.closed, false)) stream.reopened_at = context.state.index;
  } else {
    ForgetPredecessors(stream, rank);
  }
  SetLease(stream, rank, lease);
  if (lease.state == WriterState::kDetached) CloseIfLastReopener(context, lease.token);
  if (lease.state != WriterState::kClosed) return;
  stream.closing = true;
  CloseIfAllHave(context);
}

}  // namespace

void Apply(StreamContext& context, const SetWriter& change) {
  Stream& stream = context.stream;
  const Rank rank = change.participant;
  if (rank >= kMaxRanks || change.host.size() > 255 || change.state > WriterState::kClosed) return;
  const WriterLease next{change.token, change.session, change.state, change.host, change.opened_at};
  const bool opens = change.state == WriterState::kAttached;
  WriterLease* holder = stream.writers.contains(rank) ? &stream.writers.at(rank) : nullptr;
  if (holder != nullptr && holder->token == change.token) {
    if (Advances(*holder, change)) Record(context, rank, next);
  } else if (Predecessor* earlier = FindPredecessor(stream, rank, change.opened_at, change.token)) {
    if (!Advances(earlier->lease, change)) return;
    earlier->lease.state = change.state;
    stream.closing |= change.state == WriterState::kClosed;
  } else if (holder != nullptr && change.opened_at < holder->opened_at) {
    if (opens) NoteOvertaken(context, rank, next);
  } else if (opens ? change.opened_at >= stream.opens_from : change.state == WriterState::kClosed) {
    if (holder != nullptr || MakeRoomForWriter(context.state, stream, next)) {
      Record(context, rank, next);
    }
  }
}

void Apply(StreamContext& context, const WithdrawWriter& withdrawal) {
  Stream& stream = context.stream;
  const auto& [rank, token, opened_at] = withdrawal;
  stream.opens_from = std::max(stream.opens_from, std::min(opened_at, context.state.index) + 1);
  if (const Predecessor* earlier = FindPredecessor(stream, rank, opened_at, token)) {
    stream.writers_metadata -= CostOf(*earlier);
    stream.predecessors.erase({rank, opened_at});
  }
  if (stream.writers.contains(rank) && stream.writers.at(rank).token == token) {
    RemoveLease(stream, rank);
    if (const auto last = TakeLastPredecessor(stream, rank)) {
      SetLease(stream, rank, last->lease);
      MarkLost(stream, rank, last->lost && last->lease.state == WriterState::kAttached);
    }
    context.state.changes->room = true;
    CloseIfAllHave(context);
  }
  CloseIfLastReopener(context, token);
}

void Apply(StreamContext& context, const SetLost& change) {
  const auto writer = context.stream.writers.find(change.participant);
  if (writer == context.stream.writers.end() || writer->second.token != change.token ||
      writer->second.state != WriterState::kAttached) {
    return;
  }
  MarkLost(context.stream, change.participant, change.lost);
  context.state.changes->room = true;
}

void ForgetWriters(Stream& stream) {
  stream.writers.clear();
  stream.predecessors.clear();
  stream.last_seals.clear();
  stream.lost.clear();
  stream.missed.clear();
  stream.reopeners.clear();
  stream.closing = false;
  stream.writers_metadata = stream.attached_writers = stream.closed_writers = 0;
  stream.participants = 0;
}

}  // namespace sluice::migration::v1
