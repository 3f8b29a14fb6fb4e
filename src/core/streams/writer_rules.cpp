// Writers' leases: who has each rank of a stream, and whether it is alive.
#include <algorithm>

#include "core/budget/metadata.h"
#include "core/budget/metadata_room.h"
#include "core/rules.h"
#include "core/steps/buffers.h"
#include "core/steps/verdicts.h"
#include "core/streams/roster.h"
#include "protocol/declaration.h"

namespace sluice::core {
namespace {

// Reopeners are counted up to this many, however short of memory the ledger is.
constexpr std::size_t kFewReopeners = 64;

// For a rank that was lost, and is back. The steps that lack it wait for it anew.
void WelcomeBack(StreamContext& context, Rank rank) {
  const Stream& stream = context.stream;
  for (const Step step : stream.unfinished) {
    Buffer& buffer = *context.state.FindLive(stream, step);
    if (buffer.epoch == stream.epoch() && buffer.sealed.Lacks(rank) &&
        !LacksLostRank(stream, buffer)) {
      Wake(context.state, buffer);
    }
  }
}

// For a rank whose holder's open will not be withdrawn.
void ForgetPredecessors(Stream& stream, Rank rank) {
  while (const std::optional<Predecessor> last = stream.takeovers.TakeNewest(rank)) {
    stream.ending.OnWriterLeft(last->lease.token);
  }
}

// For a rank whose holder detaches. Earlier writers that may still be running stay, for the leader
// to listen for. One of the holder's own client has been replaced on purpose.
void KeepOnlyRunning(Stream& stream, const SetWriter& detach) {
  std::vector<Predecessor> running;
  while (std::optional<Predecessor> last = stream.takeovers.TakeNewest(detach.participant)) {
    const WriterLease& lease = last->lease;
    stream.ending.OnWriterLeft(lease.token);
    if (lease.state == Attachment::kAttached && !last->lost && lease.session != detach.session) {
      running.push_back(*std::move(last));
    }
  }
  for (const Predecessor& writer : running) stream.takeovers.Keep(detach.participant, writer);
}

// An open is never refused for the sake of its withdrawal: the rank may be the one that a full
// ledger waits for. So when steps may need the memory, the open becomes final.
void KeepTakeoversAffordable(StreamContext& context, Rank rank) {
  const std::uint64_t budget = MetadataBudget(context.state);
  if (context.stream.metadata_bytes <= budget / 8 &&
      context.state.metadata_bytes <= budget - budget / 16) {
    return;
  }
  ForgetPredecessors(context.stream, rank);
  Ending& ending = context.stream.ending;
  if (ending.reopeners.size() > kFewReopeners) ending.StopCountingReopeners();
}

// For an open that arrives after a later one of its rank. It succeeds, so it is next in line if
// that one is withdrawn. One that is older than a predecessor is taken for a late repeat.
void NoteOvertaken(StreamContext& context, Rank rank, const WriterLease& lease, bool tentative) {
  Stream& stream = context.stream;
  if (stream.takeovers.HasSince(rank, lease.opened_at) ||
      lease.opened_at < stream.takeovers.opens_from ||
      stream.writers.at(rank).state != Attachment::kAttached) {
    return;
  }
  if (!stream.closed()) stream.ending.OnWriterOpened(lease.token, context.state.index, tentative);
  stream.takeovers.Keep(rank, {lease});
  KeepTakeoversAffordable(context, rank);
}

Status CloseIfAllHave(StreamContext& context) {
  return AllHaveClosed(context.stream) ? Apply(context, CloseStream{context.state.index})
                                       : Status();
}

// For a writer that goes without having declared a step, as one that only repeats a put does.
Status CloseIfLastReopener(StreamContext& context, Token token) {
  Stream& stream = context.stream;
  const bool last = stream.ending.ReopenedByAll()
                        ? stream.attached_writers == 0 && stream.former.missed.empty()
                        : stream.ending.OnWriterLeft(token);
  return last ? Apply(context, CloseStream{context.state.index}) : Status();
}

// A writer's lease only moves forwards. True if `change` ends it, or closes it once it has ended.
bool Advances(WriterLease& lease, const SetWriter& change) {
  if (change.dropped) lease.session = change.session;
  return change.state > lease.state;
}

void Attach(StreamContext& context, Rank rank, const WriterLease& lease, bool tentative) {
  Stream& stream = context.stream;
  const bool was_lost = stream.lost.contains(rank);
  if (const std::optional<WriterLease> holder = stream.writers.Find(rank)) {
    stream.takeovers.Keep(rank, {*holder, was_lost});
  }
  stream.ending.OnWriterOpened(lease.token, context.state.index, tentative);
  SetLease(stream, rank, lease);
  if (was_lost) WelcomeBack(context, rank);
  KeepTakeoversAffordable(context, rank);
}

WriterLease LeaseFor(const SetWriter& change) {
  return {change.token, change.session, change.state, change.host, change.opened_at};
}

// For a writer that has the rank, or takes it.
Status Record(StreamContext& context, const SetWriter& change) {
  const Rank rank = change.participant;
  // That close counts as it would have just after this detach.
  const bool closed_meanwhile = context.stream.closed_meanwhile.Has(rank);
  if (closed_meanwhile) context.stream.closed_meanwhile.Erase(rank);
  if (change.state == Attachment::kAttached) {
    if (change.claim >= RankClaim::kIfUnowned)
      context.stream.takeovers.Forget(rank, 0, change.token);
    Attach(context, rank, LeaseFor(change), change.claim == RankClaim::kTentative);
    return {};
  }
  WriterLease lease = LeaseFor(change);
  if (lease.state == Attachment::kDetached && !closed_meanwhile) {
    KeepOnlyRunning(context.stream, change);
    SetLease(context.stream, rank, lease);
    return CloseIfLastReopener(context, change.token);
  }
  lease.state = Attachment::kClosed;
  ForgetPredecessors(context.stream, rank);
  SetLease(context.stream, rank, lease);
  context.stream.ending.OnWriterClosed();
  return CloseIfAllHave(context).and_then(
      [&] { return CloseIfLastReopener(context, change.token); });
}

void NoteOfPredecessor(StreamContext& context, WriterLease& earlier, const SetWriter& change) {
  if (!Advances(earlier, change)) return;
  earlier.state = change.state;
  if (change.state != Attachment::kClosed) return;
  Stream& stream = context.stream;
  stream.ending.OnWriterClosed();
  if (!stream.closed_meanwhile.Has(change.participant))
    stream.closed_meanwhile.Add(change.participant);
}

// The leader has heard an earlier writer since the rank's holder detached, or has given up on it.
// Like a put that takes the rank back, this reopens no stream.
void HandBack(StreamContext& context, const SetLost& verdict, const WriterLease& holder) {
  Stream& stream = context.stream;
  const WriterLease* earlier = stream.takeovers.Find(verdict.participant, 0, verdict.token);
  if (earlier == nullptr) return;
  WriterLease lease = *earlier;
  stream.takeovers.Forget(verdict.participant, 0, verdict.token);
  if (verdict.lost || lease.state != Attachment::kAttached ||
      stream.ending.state > Ending::State::kClosing) {
    return;
  }
  lease.opened_at = holder.opened_at + 1;  // So that any later open still takes the rank.
  Attach(context, verdict.participant, lease, /*tentative=*/false);
}

// Whether a writer that does not have the rank may take it, if no later one has opened it.
bool MayTake(const Stream& stream, const SetWriter& change,
             const std::optional<WriterLease>& holder) {
  // Dormancy dropped the lease of the lost writer that had the rank, which may be this one.
  const bool unowned = holder && holder->token == Token{} && holder->state == Attachment::kAttached;
  if (change.state == Attachment::kDetached) return unowned;
  if (change.claim < RankClaim::kIfUnowned) return true;
  if (stream.closed()) return false;
  if (!holder || unowned) return true;
  if (change.claim == RankClaim::kIfDetached) return holder->state == Attachment::kDetached;
  return change.claim == RankClaim::kIfUnwatched && !IsWatched(stream, change.participant);
}

}  // namespace

Status Apply(StreamContext& context, const SetWriter& change) {
  Stream& stream = context.stream;
  const Rank rank = change.participant;
  if (rank >= kMaxRanks || change.host.size() > kMaxNameBytes ||
      change.state > Attachment::kClosed) {
    return Fail(Code::kTooLarge, "rank {} is out of range: ranks end at {}", rank, kMaxRanks - 1);
  }
  if (change.claim != RankClaim::kTentative) stream.ending.OnWriterConfirmed(change.token);
  const bool is_new = !stream.writers.Find(rank);
  std::optional<WriterLease> holder = HolderOf(stream, rank);
  if (!is_new && holder->token == change.token) {
    if (Advances(*holder, change)) return Record(context, change);
    if (change.dropped) stream.writers.Set(rank, *holder);
    return {};
  }
  // A successor's lease is not this writer's to take or end. But the successor may be withdrawn.
  if (WriterLease* earlier = stream.takeovers.Find(rank, change.opened_at, change.token)) {
    const bool vacant = holder && holder->state == Attachment::kDetached;
    if (change.claim >= RankClaim::kIfUnowned || (vacant && change.state == Attachment::kClosed)) {
      // That is judged below, as for any earlier writer.
      if (change.state == Attachment::kClosed) earlier->state = change.state;
    } else {
      NoteOfPredecessor(context, *earlier, change);
      return {};
    }
  }
  if (holder && change.opened_at < holder->opened_at) {
    if (change.state == Attachment::kAttached && change.claim < RankClaim::kIfUnowned) {
      NoteOvertaken(context, rank, LeaseFor(change), change.claim == RankClaim::kTentative);
    }
    context.displaced = holder->state == Attachment::kDetached && !stream.closed();
    return {};
  }
  if (!MayTake(stream, change, holder)) return {};
  if (change.state == Attachment::kAttached && change.opened_at < stream.takeovers.opens_from) {
    return Fail(Code::kUnavailable, "rank {} took too long to open; try again", rank);
  }
  if (Status room = is_new ? MakeRoomForWriter(context.state, stream) : Status(); !room)
    return room;
  RestoreLease(stream, rank);
  return Record(context, change);
}

Status Apply(StreamContext& context, const WithdrawWriter& withdrawal) {
  Stream& stream = context.stream;
  const auto& [rank, token, opened_at, if_tentative] = withdrawal;
  if (if_tentative && !stream.ending.IsTentative(token)) return {};
  stream.takeovers.opens_from =
      std::max(stream.takeovers.opens_from, std::min(opened_at, context.state.index) + 1);
  stream.takeovers.Forget(rank, opened_at, token);
  if (const auto holder = stream.writers.Find(rank); holder && holder->token == token) {
    RemoveLease(stream, rank);
    if (const std::optional<Predecessor> last = stream.takeovers.TakeNewest(rank)) {
      SetLease(stream, rank, last->lease);
      MarkLost(stream, rank, last->lost && last->lease.state == Attachment::kAttached);
    }
    context.Changed();
    if (Status closed = CloseIfAllHave(context); !closed) return closed;
  }
  return CloseIfLastReopener(context, token);
}

Status Apply(StreamContext& context, const SetLost& change) {
  const std::optional<WriterLease> writer = context.stream.writers.Find(change.participant);
  if (writer && writer->state == Attachment::kDetached) HandBack(context, change, *writer);
  if (!writer || writer->token != change.token || writer->state != Attachment::kAttached) return {};
  const bool was_lost = context.stream.lost.contains(change.participant);
  MarkLost(context.stream, change.participant, change.lost);
  if (was_lost && !change.lost) WelcomeBack(context, change.participant);
  context.Changed();
  return {};
}

}  // namespace sluice::core
