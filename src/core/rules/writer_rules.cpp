// Opening and ending writers. A rank belongs to the writer that opened it last.
#include <algorithm>

#include "core/budget/metadata_room.h"
#include "core/records/metadata.h"
#include "core/rules/rules.h"
#include "core/steps/lifecycle.h"
#include "core/steps/runs.h"
#include "core/steps/skips.h"
#include "core/steps/verdicts.h"
#include "core/streams/beginnings.h"
#include "core/streams/roster.h"
#include "protocol/declaration.h"

namespace sluice::core {
namespace {

// Reopeners and fenced writers are noted up to this many, however short of memory the ledger is.
constexpr std::size_t kFewWriters = 64;

bool StepsMayNeedTheMemory(const State& state, const Stream& stream) {
  const std::uint64_t budget = MetadataBudget(state);
  return stream.metadata_bytes > budget / 8 || state.metadata_bytes > budget - budget / 16;
}

Status MakeRoomForLease(StreamContext& context, Rank rank) {
  for (;;) {
    Status room = MakeRoomForWriter(context.state, context.stream, rank);
    if (room || !SkipAfter(context.state, context.name, room.error())) return room;
  }
}

// The steps that lack the rank wait for it anew, if it was lost or late for them.
void WelcomeBack(StreamContext& context, Rank rank, bool was_lost) {
  const Stream& stream = context.stream;
  for (const Step step : stream.steps.unfinished) {
    StagedStep& staged = *context.state.FindLive(stream, step);
    if (staged.epoch != stream.epoch() || !staged.sealed.Lacks(rank)) continue;
    if (!was_lost && staged.fill.late != rank) continue;
    ++staged.fill.returns;
    NoteBack(context.state, staged, rank);
    if (!staged.fill.late) Wake(context.state, staged);
  }
}

Status CloseIfAllHave(StreamContext& context) {
  return AllHaveClosed(context.stream) ? Apply(context, CloseStream{context.state.index})
                                       : Status();
}

// For a writer that goes without having declared a step, as one that only repeats a put does.
Status CloseIfLastReopener(StreamContext& context, Token token) {
  Stream& stream = context.stream;
  const bool last = stream.ending.ReopenedByAll()
                        ? stream.writers.attached == 0 && stream.writers.former.missed.empty()
                        : stream.ending.OnWriterLeft(token);
  return last ? Apply(context, CloseStream{context.state.index}) : Status();
}

WriterLease LeaseFor(const SetWriter& change, LogIndex now, Tenure tenure) {
  return {change.token, change.session, Attachment::kAttached, change.host,
          now,          tenure,         change.process,        change.run};
}

void Attach(StreamContext& context, Rank rank, const WriterLease& lease, bool tentative) {
  Stream& stream = context.stream;
  const bool was_lost = stream.writers.lost.contains(rank);
  const std::optional<WriterLease> earlier = stream.writers.leases.Find(rank);
  stream.ending.OnWriterOpened(lease.token, context.state.index, tentative);
  if (earlier) stream.ending.OnWriterLeft(earlier->token);
  if (stream.ending.reopeners.size() > kFewWriters &&
      StepsMayNeedTheMemory(context.state, stream)) {
    stream.ending.StopCountingReopeners();
  }
  SetLease(stream, rank, lease);
  WelcomeBack(context, rank, was_lost);
}

Status OpenRank(StreamContext& context, const SetWriter& open) {
  Stream& stream = context.stream;
  Writers& writers = stream.writers;
  const Rank rank = open.participant;
  const std::optional<WriterLease> holder = writers.leases.Find(rank);
  // It may be a late copy of an open that has been fenced since. If not, its caller looks again.
  if (open.opened_at < std::max(writers.opens_from, holder ? holder->opened_at : 0)) {
    return Fail(Code::kUnavailable, "rank {} took too long to open; try again", rank);
  }
  if (!holder) {
    if (Status room = MakeRoomForLease(context, rank); !room) return room;
  } else if (writers.fenced.size() > kFewWriters && !MakeRoomForLease(context, rank)) {
    return Fail(Code::kBackpressure,
                "rank {} must wait until the writers that others have replaced are found dead",
                rank);
  }
  RestoreLease(stream, rank);
  if (holder && holder->state == Attachment::kAttached) writers.taken_at = context.state.index;
  NoteSuccession(stream, open);
  NoteFirstStep(stream, open.first_step);
  context.tenure = std::max<Tenure>(TenureOf(stream, rank) + 1, 1);
  WriterLease lease = LeaseFor(open, context.state.index, context.tenure);
  lease.replaced = StandingOf(stream, rank);
  Attach(context, rank, lease, open.tentative);
  return {};
}

// A lease only moves forwards: from attached, to detached, to closed.
Status Advance(StreamContext& context, WriterLease lease, const SetWriter& change) {
  Stream& stream = context.stream;
  const Rank rank = change.participant;
  context.tenure = lease.tenure;
  if (change.dropped) {
    lease.session = NobodyFor(lease.token);
    stream.writers.leases.Set(rank, lease);
  }
  if (change.state <= lease.state) return {};
  lease.state = change.state;
  SetLease(stream, rank, lease);
  if (change.state == Attachment::kClosed) {
    stream.ending.OnWriterClosed();
    if (Status closed = CloseIfAllHave(context); !closed) return closed;
  }
  return CloseIfLastReopener(context, lease.token);
}

// For the rank's owner, whose lease was dropped. It reopens no stream.
Status Reattach(StreamContext& context, const SetWriter& change) {
  Stream& stream = context.stream;
  const Rank rank = change.participant;
  const std::optional<WriterLease> former = HolderOf(stream, rank);
  const bool ends = change.state != Attachment::kAttached;
  const Attachment state = former ? former->state : Attachment::kAttached;
  const bool moot = ends ? change.state <= state : state != change.state || stream.closed();
  if (moot || change.dropped) return {};
  if (!stream.writers.leases.Find(rank)) {
    if (Status room = MakeRoomForLease(context, rank); !room) return room;
  }
  RestoreLease(stream, rank);
  const WriterLease lease = LeaseFor(change, context.state.index, change.tenure);
  if (ends) return Advance(context, lease, change);
  Attach(context, rank, lease, /*tentative=*/false);
  return {};
}

}  // namespace

Status Apply(StreamContext& context, const SetWriter& change) {
  Stream& stream = context.stream;
  const Rank rank = change.participant;
  if (rank >= kMaxRanks || change.host.size() > kMaxNameBytes ||
      change.state > Attachment::kClosed) {
    return Fail(Code::kTooLarge, "rank {} is out of range: ranks end at {}", rank, kMaxRanks - 1);
  }
  if (Status named = CheckRunName(change.run.name); !named) return named;
  const std::optional<WriterLease> holder = stream.writers.leases.Find(rank);
  if (holder && holder->token == change.token) {
    if (!change.tentative) stream.ending.OnWriterConfirmed(change.token);
    Status advanced = Advance(context, *holder, change);
    if (!advanced || change.state != Attachment::kClosed) return advanced;
    return CheckNoneStranded(context.state, stream, holder->run.name);
  }
  const bool leaves = change.dropped || change.state == Attachment::kDetached;
  if (change.tenure == 0) {
    if (change.state == Attachment::kAttached && !leaves) return OpenRank(context, change);
    return Fail(Code::kInvalidArgument, "rank {} cannot end before it has opened", rank);
  }
  Status owns = CheckOwner(context.name, stream, rank, change.tenure);
  if (owns) return Reattach(context, change);
  if (!leaves) return owns;
  NoteFateOfFenced(context.state, stream, rank, change.token, /*alive=*/false);
  return {};
}

Status Apply(StreamContext& context, const WithdrawWriter& withdrawal) {
  Stream& stream = context.stream;
  Writers& writers = stream.writers;
  const auto& [rank, token, opened_at, if_tentative] = withdrawal;
  if (if_tentative && !stream.ending.IsTentative(token)) return {};
  writers.opens_from = std::max(writers.opens_from, std::min(opened_at, context.state.index) + 1);
  const std::optional<WriterLease> holder = writers.leases.Find(rank);
  if (!holder || holder->token != token) return {};
  Vacate(stream, rank);
  context.Changed();
  return CloseIfAllHave(context).and_then(
      [&] { return CloseIfLastReopener(context, holder->token); });
}

Status Apply(StreamContext& context, const SetLost& change) {
  Stream& stream = context.stream;
  const auto& [rank, token, lost] = change;
  const std::optional<WriterLease> writer = stream.writers.leases.Find(rank);
  if (!writer || writer->token != token) {
    NoteFateOfFenced(context.state, stream, rank, token, !lost);
    return {};
  }
  if (writer->state != Attachment::kAttached) return {};
  const bool was_lost = stream.writers.lost.contains(rank);
  MarkLost(stream, rank, lost);
  if (was_lost && !lost) WelcomeBack(context, rank, was_lost);
  context.Changed();
  return {};
}

}  // namespace sluice::core
