// Writers' leases: who has each rank of a stream, and whether it is alive.
#include <algorithm>
#include <ranges>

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
// Of a rank that is detached. Nothing tells those that are paused from those that are dead.
constexpr std::size_t kSilentWritersKept = 4;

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

// For a rank whose holder's open will not be withdrawn. True if the last reopener was among them.
bool ForgetPredecessors(Stream& stream, Rank rank) {
  bool none_left = false;
  while (const std::optional<Predecessor> last = stream.takeovers.TakeNewest(rank)) {
    none_left |= stream.ending.OnWriterLeft(last->lease.token);
  }
  return none_left;
}

// The leader may have stopped hearing it, but it has not ended.
bool IsAttached(const Predecessor& writer) { return writer.lease.state == Attachment::kAttached; }
bool IsRunning(const Predecessor& writer) { return IsAttached(writer) && !writer.lost; }

// The newest of the rank's earlier writers that is running, or has closed. Older ones have no say.
const WriterLease* NextInLine(const Stream& stream, Rank rank) {
  const auto& all = stream.takeovers.predecessors;
  const std::ranges::subrange own(all.lower_bound({rank, 0}), all.lower_bound({rank + 1, 0}));
  for (const Predecessor& writer : own | std::views::values | std::views::reverse) {
    const bool closed = writer.lease.state == Attachment::kClosed;
    if (closed ? stream.closed_meanwhile.Has(rank) : IsRunning(writer)) {
      return &writer.lease;
    }
  }
  return nullptr;
}

// Whether a writer that opened after this one is running, besides the rank's holder.
bool HasRunningSuccessor(const Stream& stream, Rank rank, LogIndex opened_at) {
  const WriterLease* next = NextInLine(stream, rank);
  return next != nullptr && next->state == Attachment::kAttached && next->opened_at > opened_at;
}

// For a rank whose holder has detached: an earlier writer has closed it, and no later one runs.
bool IsOwedClose(const Stream& stream, Rank rank) {
  const WriterLease* next = NextInLine(stream, rank);
  return stream.closed_meanwhile.Has(rank) &&
         (next == nullptr || next->state == Attachment::kClosed);
}

// For a rank whose holder detaches. Earlier writers that may be running or paused stay, for the
// leader to listen for. One of the holder's own client has been replaced on purpose.
void KeepThoseWithASay(Stream& stream, const SetWriter& detach) {
  const Rank rank = detach.participant;
  std::vector<Predecessor> kept;
  std::size_t silent = 0;
  while (std::optional<Predecessor> last = stream.takeovers.TakeNewest(rank)) {
    const WriterLease& lease = last->lease;
    const bool may_run = IsAttached(*last) && lease.session != detach.session &&
                         (!last->lost || ++silent <= kSilentWritersKept);
    if (!may_run || last->lost) stream.ending.OnWriterLeft(lease.token);
    if (may_run || (lease.state == Attachment::kClosed && stream.closed_meanwhile.Has(rank))) {
      kept.push_back(*std::move(last));
    }
  }
  for (const Predecessor& writer : kept) stream.takeovers.Keep(rank, writer);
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
  // From the end, since the leader's verdicts come in the order of the ranks.
  const auto displaced = stream.takeovers.predecessors | std::views::values | std::views::reverse;
  const bool last = stream.ending.ReopenedByAll()
                        ? stream.attached_writers == 0 && stream.former.missed.empty() &&
                              std::ranges::none_of(displaced, IsRunning)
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

void ForgetClose(Stream& stream, Rank rank) {
  if (stream.closed_meanwhile.Has(rank)) stream.closed_meanwhile.Erase(rank);
}

Status CloseRank(StreamContext& context, Rank rank, WriterLease lease) {
  lease.state = Attachment::kClosed;
  ForgetClose(context.stream, rank);
  const bool no_reopener = ForgetPredecessors(context.stream, rank);
  SetLease(context.stream, rank, lease);
  if (no_reopener) return Apply(context, CloseStream{context.state.index});
  context.stream.ending.OnWriterClosed();
  return CloseIfAllHave(context).and_then(
      [&] { return CloseIfLastReopener(context, lease.token); });
}

// For a writer that has the rank, or takes it.
Status Record(StreamContext& context, const SetWriter& change) {
  Stream& stream = context.stream;
  const Rank rank = change.participant;
  if (change.state == Attachment::kAttached) {
    if (change.claim >= RankClaim::kIfUnowned) {
      stream.takeovers.Forget(rank, 0, change.token);
      ForgetClose(stream, rank);
    }
    Attach(context, rank, LeaseFor(change), change.claim == RankClaim::kTentative);
    return {};
  }
  if (change.state == Attachment::kDetached) KeepThoseWithASay(stream, change);
  if (change.state == Attachment::kClosed || IsOwedClose(stream, rank)) {
    return CloseRank(context, rank, LeaseFor(change));
  }
  SetLease(stream, rank, LeaseFor(change));
  return CloseIfLastReopener(context, change.token);
}

Status NoteOfPredecessor(StreamContext& context, WriterLease& earlier, const SetWriter& change) {
  if (!Advances(earlier, change)) return {};
  earlier.state = change.state;
  Stream& stream = context.stream;
  if (change.state == Attachment::kClosed) {
    stream.ending.OnWriterClosed();
    if (!stream.closed_meanwhile.Has(change.participant)) {
      stream.closed_meanwhile.Add(change.participant);
    }
  }
  return CloseIfLastReopener(context, change.token);
}

// Whether the stream is open for that writer, and not only for others that have reopened it.
bool IsOpenFor(const Ending& ending, Token writer) {
  return ending.state <= Ending::State::kClosing || ending.ReopenedByAll() ||
         (ending.state == Ending::State::kReopened && ending.reopeners.contains(writer));
}

// The leader has heard an earlier writer since the rank's holder detached, or finds it silent. Like
// a put that takes the rank back, this reopens no stream.
Status HandBack(StreamContext& context, const SetLost& verdict, const WriterLease& holder) {
  Stream& stream = context.stream;
  const Rank rank = verdict.participant;
  const WriterLease* earlier = stream.takeovers.Find(rank, 0, verdict.token);
  if (earlier == nullptr) return {};
  WriterLease lease = *earlier;
  if (lease.state == Attachment::kAttached) {
    stream.takeovers.predecessors.at({rank, lease.opened_at}).lost = verdict.lost;
  }
  if (IsOwedClose(stream, rank)) return CloseRank(context, rank, holder);
  if (lease.state == Attachment::kAttached && verdict.lost) {
    return CloseIfLastReopener(context, verdict.token);
  }
  if (HasRunningSuccessor(stream, rank, lease.opened_at)) return {};
  stream.takeovers.Forget(rank, 0, verdict.token);
  if (lease.state != Attachment::kAttached || !IsOpenFor(stream.ending, verdict.token)) {
    return CloseIfLastReopener(context, verdict.token);
  }
  lease.opened_at = holder.opened_at + 1;  // So that any later open still takes the rank.
  Attach(context, rank, lease, /*tentative=*/false);
  return {};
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
    const bool vacant = holder && holder->state == Attachment::kDetached &&
                        !HasRunningSuccessor(stream, rank, earlier->opened_at);
    if (change.claim >= RankClaim::kIfUnowned || (vacant && change.state == Attachment::kClosed)) {
      // That is judged below, as for any earlier writer.
      if (change.state == Attachment::kClosed) earlier->state = change.state;
    } else {
      return NoteOfPredecessor(context, *earlier, change);
    }
  }
  if (holder && change.opened_at < holder->opened_at) {
    if (change.state == Attachment::kAttached && change.claim < RankClaim::kIfUnowned) {
      NoteOvertaken(context, rank, LeaseFor(change), change.claim == RankClaim::kTentative);
    }
    context.displaced = holder->state == Attachment::kDetached && !stream.closed() &&
                        !HasRunningSuccessor(stream, rank, change.opened_at);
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
  if (writer && writer->state == Attachment::kDetached) return HandBack(context, change, *writer);
  if (!writer || writer->token != change.token || writer->state != Attachment::kAttached) return {};
  const bool was_lost = context.stream.lost.contains(change.participant);
  MarkLost(context.stream, change.participant, change.lost);
  if (was_lost && !change.lost) WelcomeBack(context, change.participant);
  context.Changed();
  return {};
}

}  // namespace sluice::core
