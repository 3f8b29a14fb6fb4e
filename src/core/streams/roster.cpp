#include "core/streams/roster.h"

#include <algorithm>

namespace sluice::core {
namespace {

auto& RanksThatWere(Attachment state, auto& former) {
  if (state == Attachment::kAttached) return former.missed;
  return state == Attachment::kDetached ? former.detached : former.closed;
}

std::optional<Attachment> FormerStateOf(const Stream& stream, Rank rank) {
  for (const auto state : {Attachment::kAttached, Attachment::kDetached, Attachment::kClosed}) {
    if (RanksThatWere(state, stream.former).Has(rank)) return state;
  }
  return std::nullopt;
}

std::optional<Attachment> StateOf(const Stream& stream, Rank rank) {
  const std::optional<WriterLease> holder = HolderOf(stream, rank);
  return holder ? std::optional(holder->state) : std::nullopt;
}

// No fewer ranks can have closed the stream. That spares most closes a walk over all of them.
std::uint64_t LeastToClose(const Stream& stream) {
  const std::uint32_t participants = stream.newest.participants;
  if (participants > 0) {
    return stream.newest_discarded ? stream.writers.CountBelow(participants) : participants;
  }
  // Before the first declaration, only the writers themselves say how many there are.
  const auto& [missed, detached, closed] = stream.former;
  return stream.writers.size() + missed.Count() + detached.Count() + closed.Count();
}

}  // namespace

void SetLease(Stream& stream, Rank rank, const WriterLease& lease) {
  RemoveLease(stream, rank);
  stream.attached_writers += lease.state == Attachment::kAttached ? 1 : 0;
  stream.closed_writers += lease.state == Attachment::kClosed ? 1 : 0;
  stream.writers.Set(rank, lease);
}

void RemoveLease(Stream& stream, Rank rank) {
  const std::optional<WriterLease> lease = stream.writers.Find(rank);
  if (!lease) return;
  stream.attached_writers -= lease->state == Attachment::kAttached ? 1 : 0;
  stream.closed_writers -= lease->state == Attachment::kClosed ? 1 : 0;
  stream.writers.Erase(rank);
  MarkLost(stream, rank, false);
}

void MarkLost(Stream& stream, Rank rank, bool lost) {
  stream.lost.erase(rank);
  stream.missed.erase(rank);
  if (!lost) return;
  stream.lost.insert(rank);
  if (rank < stream.newest.participants ||
      stream.writers.at(rank).opened_at >= stream.newest.declared_at) {
    stream.missed.insert(rank);
  }
}

std::optional<WriterLease> HolderOf(const Stream& stream, Rank rank) {
  if (std::optional<WriterLease> lease = stream.writers.Find(rank)) return lease;
  const std::optional<Attachment> state = FormerStateOf(stream, rank);
  return state ? std::optional(WriterLease{.state = *state}) : std::nullopt;
}

bool IsWatched(const Stream& stream, Rank rank) {
  const std::optional<WriterLease> lease = stream.writers.Find(rank);
  return lease && lease->state == Attachment::kAttached && !stream.lost.contains(rank);
}

void DropLeases(Stream& stream) {
  // One rank that readers wait for keeps its own, so that they are still told of its host.
  const Rank kept = stream.missed.empty() ? kMaxRanks : *stream.missed.begin();
  const std::optional<WriterLease> kept_lease = stream.writers.Find(kept);
  FormerWriters former = std::move(stream.former);
  for (const auto& [first, page] : stream.writers.pages) {
    for (const Leases::Entry& lease : page.entries) {
      const Rank rank = first + lease.place;
      const bool counts = lease.state != Attachment::kAttached || stream.missed.contains(rank);
      if (counts && rank != kept) RanksThatWere(lease.state, former).Add(rank);
    }
  }
  Ending ending = std::move(stream.ending);
  ending.StopCountingReopeners();
  const std::uint32_t participants = stream.newest.participants;

  stream.ForgetWriters();
  stream.former = std::move(former);
  stream.ending = std::move(ending);
  stream.newest.participants = participants;
  if (!kept_lease) return;
  SetLease(stream, kept, *kept_lease);
  stream.lost = stream.missed = {kept};
}

void RestoreLease(Stream& stream, Rank rank) {
  const std::optional<Attachment> state = FormerStateOf(stream, rank);
  if (!state) return;
  RanksThatWere(*state, stream.former).Erase(rank);
  SetLease(stream, rank, {.state = *state});
  MarkLost(stream, rank, state == Attachment::kAttached);
}

void KeepOneMissed(Stream& stream) {
  if (!stream.missed.empty()) return;
  if (const std::optional<Step> rank = stream.former.missed.FirstFrom(0)) {
    RestoreLease(stream, static_cast<Rank>(*rank));
  }
}

bool AllHaveClosed(const Stream& stream) {
  // Every step needs rank 0, however late that opens.
  if (stream.ending.state == Ending::State::kOpen || StateOf(stream, 0) != Attachment::kClosed ||
      stream.closed_writers + stream.former.closed.Count() < LeastToClose(stream)) {
    return false;
  }
  for (Rank rank = 1; rank < stream.newest.participants; ++rank) {
    const std::optional<Attachment> state = StateOf(stream, rank);
    if (state ? state != Attachment::kClosed : !stream.newest_discarded) return false;
  }
  return true;
}

void NoteDiscarded(Stream& stream, const Buffer& buffer) {
  if (buffer.declared_at != stream.newest.declared_at || buffer.complete() || buffer.origin) return;
  stream.newest_discarded = true;
  if (stream.ending.state == Ending::State::kClosing && AllHaveClosed(stream)) {
    stream.ending.Close();
  }
}

}  // namespace sluice::core
