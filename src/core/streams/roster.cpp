#include "core/streams/roster.h"

#include <algorithm>

#include "base/text.h"

namespace sluice::core {
namespace {

auto& RanksThatWere(Attachment state, auto& former) {
  if (state == Attachment::kAttached) return former.missed;
  return state == Attachment::kDetached ? former.detached : former.closed;
}

std::optional<Attachment> FormerStateOf(const Stream& stream, Rank rank) {
  for (const auto state : {Attachment::kAttached, Attachment::kDetached, Attachment::kClosed}) {
    if (RanksThatWere(state, stream.writers.former).Has(rank)) return state;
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
    return stream.writers.newest_discarded ? stream.writers.leases.CountBelow(participants)
                                           : participants;
  }
  // Before the first declaration, only the writers themselves say how many there are.
  const auto& [missed, detached, closed, tenures] = stream.writers.former;
  return stream.writers.leases.size() + missed.Count() + detached.Count() + closed.Count();
}

void RemoveLease(Stream& stream, Rank rank) {
  const std::optional<WriterLease> lease = stream.writers.leases.Find(rank);
  if (!lease) return;
  stream.writers.attached -= lease->state == Attachment::kAttached ? 1 : 0;
  stream.writers.closed -= lease->state == Attachment::kClosed ? 1 : 0;
  stream.writers.leases.Erase(rank);
  MarkLost(stream, rank, false);
}

}  // namespace

void SetLease(Stream& stream, Rank rank, const WriterLease& lease) {
  RemoveLease(stream, rank);
  stream.writers.attached += lease.state == Attachment::kAttached ? 1 : 0;
  stream.writers.closed += lease.state == Attachment::kClosed ? 1 : 0;
  stream.writers.leases.Set(rank, lease);
}

void Vacate(Stream& stream, Rank rank) {
  WriterLease lease = stream.writers.leases.at(rank);
  if (!lease.replaced) {
    stream.writers.former.tenures.Set(rank, rank + 1, lease.tenure);
    return RemoveLease(stream, rank);
  }
  lease.session = NobodyFor(std::exchange(lease.token, {}));
  lease.state = Attachment::kAttached;
  if (lease.replaced == Replaced::kDetached) lease.state = Attachment::kDetached;
  if (lease.replaced == Replaced::kClosed) lease.state = Attachment::kClosed;
  SetLease(stream, rank, lease);
  MarkLost(stream, rank, lease.replaced == Replaced::kLost);
}

void MarkLost(Stream& stream, Rank rank, bool lost) {
  stream.writers.lost.erase(rank);
  stream.writers.missed.erase(rank);
  if (!lost) return;
  stream.writers.lost.insert(rank);
  if (rank < stream.newest.participants ||
      stream.writers.leases.at(rank).opened_at >= stream.newest.declared_at) {
    stream.writers.missed.insert(rank);
  }
}

std::optional<WriterLease> HolderOf(const Stream& stream, Rank rank) {
  if (std::optional<WriterLease> lease = stream.writers.leases.Find(rank)) return lease;
  const std::optional<Attachment> state = FormerStateOf(stream, rank);
  return state ? std::optional(WriterLease{.state = *state}) : std::nullopt;
}

std::optional<Replaced> StandingOf(const Stream& stream, Rank rank) {
  const std::optional<Attachment> state = StateOf(stream, rank);
  if (!state) return std::nullopt;
  if (state == Attachment::kDetached) return Replaced::kDetached;
  if (state == Attachment::kClosed) return Replaced::kClosed;
  return stream.writers.lost.contains(rank) ? Replaced::kLost : Replaced::kRunning;
}

Tenure TenureOf(const Stream& stream, Rank rank) {
  const Leases::Entry* const entry = stream.writers.leases.Locate(rank).second;
  return entry != nullptr ? entry->tenure : stream.writers.former.tenures.Find(rank).value_or(0);
}

Status CheckOwner(const std::string& name, const Stream& stream, Rank rank, Tenure tenure) {
  if (tenure == 0 || tenure == TenureOf(stream, rank)) return {};
  return Fail(Code::kFenced,
              "rank {} of stream {} has been opened by {} since this writer opened it, so this one "
              "can write no more. If both are meant to run, give each a stream of its own",
              rank, Quoted(name),
              Describe(stream.writers.leases.Find(rank).value_or(WriterLease{})));
}

bool LacksLease(const Stream& stream, Rank rank) {
  const Leases::Entry* const entry = stream.writers.leases.Locate(rank).second;
  return entry == nullptr || entry->token == Token{};
}

std::string Describe(const WriterLease& writer) {
  if (writer.host.empty()) return "another writer";
  return fmt::format(
      "process {} on {}{}", writer.process, Quoted(writer.host),
      writer.run.unnamed || writer.run.name.empty() ? "" : ", of run " + Quoted(writer.run.name));
}

void DropLeases(Stream& stream) {
  // One rank that readers wait for keeps its own, so that they are still told of its host.
  const Rank kept = stream.writers.missed.empty() ? kMaxRanks : *stream.writers.missed.begin();
  const std::optional<WriterLease> kept_lease = stream.writers.leases.Find(kept);
  FormerWriters former = std::move(stream.writers.former);
  for (const auto& [first, page] : stream.writers.leases.pages) {
    for (const Leases::Entry& lease : page.entries) {
      const Rank rank = first + lease.place;
      const bool counts =
          lease.state != Attachment::kAttached || stream.writers.missed.contains(rank);
      if (counts && rank != kept) RanksThatWere(lease.state, former).Add(rank);
      former.tenures.Set(rank, rank + 1, lease.tenure);
    }
  }
  Ending ending = std::move(stream.ending);
  ending.StopCountingReopeners();
  const std::uint32_t participants = stream.newest.participants;

  stream.ForgetWriters();
  stream.writers.former = std::move(former);
  stream.ending = std::move(ending);
  stream.newest.participants = participants;
  if (!kept_lease) return;
  SetLease(stream, kept, *kept_lease);
  stream.writers.lost = stream.writers.missed = {kept};
}

void RestoreLease(Stream& stream, Rank rank) {
  const std::optional<Attachment> state = FormerStateOf(stream, rank);
  if (!state) return;
  RanksThatWere(*state, stream.writers.former).Erase(rank);
  SetLease(stream, rank, {.state = *state, .tenure = TenureOf(stream, rank)});
  MarkLost(stream, rank, state == Attachment::kAttached);
}

void KeepOneMissed(Stream& stream) {
  if (!stream.writers.missed.empty()) return;
  if (const std::optional<Step> rank = stream.writers.former.missed.FirstFrom(0)) {
    RestoreLease(stream, static_cast<Rank>(*rank));
  }
}

bool AllHaveClosed(const Stream& stream) {
  // Every step needs rank 0, however late that opens.
  if (stream.ending.state == Ending::State::kOpen || StateOf(stream, 0) != Attachment::kClosed ||
      stream.writers.closed + stream.writers.former.closed.Count() < LeastToClose(stream)) {
    return false;
  }
  for (Rank rank = 1; rank < stream.newest.participants; ++rank) {
    const std::optional<Attachment> state = StateOf(stream, rank);
    if (state ? state != Attachment::kClosed : !stream.writers.newest_discarded) return false;
  }
  return true;
}

void NoteDiscarded(Stream& stream, const StagedStep& staged) {
  if (staged.declared_at != stream.newest.declared_at || staged.complete() || staged.origin) return;
  stream.writers.newest_discarded = true;
  if (stream.ending.state == Ending::State::kClosing && AllHaveClosed(stream)) {
    stream.ending.Close();
  }
}

}  // namespace sluice::core
