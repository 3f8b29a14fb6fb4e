#include "core/admission/promise.h"

#include <algorithm>

#include "base/text.h"
#include "core/admission/room.h"
#include "core/budget/loan.h"
#include "core/streams/order.h"

namespace sluice::core {
namespace {

// Far above any cluster's memory. Sums of promises stay within a signed 64-bit number.
constexpr std::uint64_t kMostBytes = std::uint64_t{1} << 56U;

// A few ranks say little about hundreds: rank 0 often puts all the scalars. Up to this many times
// their overrun is foreseen. While they are that few, they can fill little of later steps.
constexpr std::uint64_t kMostOverruns = 8;

std::uint64_t Scaled(std::uint64_t amount, std::uint64_t part, std::uint64_t whole) {
  return static_cast<std::uint64_t>(std::min<__uint128_t>(
      static_cast<__uint128_t>(amount) * part / std::max<std::uint64_t>(whole, 1), kMostBytes));
}

// Both with the tables of its index lists.
std::uint64_t Written(const Buffer& buffer) {
  return buffer.written_bytes + buffer.lists.table_bytes;
}
std::uint64_t Unwritten(const Buffer& buffer) {
  return std::max(buffer.expected_bytes + buffer.lists.room, Written(buffer)) - Written(buffer);
}

// What the rest of the step takes in small puts.
std::uint64_t Mirrored(const State& state, const Buffer& buffer) {
  return Scaled(Unwritten(buffer), 1 + state.policy.parity, 1);
}

// As if one host that is down were up.
std::int64_t ReservationBeforeTheLoss(const State& state, const Buffer& buffer,
                                      std::uint64_t bytes) {
  return ReservationFor(PolicyInUse(state), std::min(LiveDomains(state) + 1, StayingDomains(state)),
                        bytes, buffer.declaration().participants);
}

// Two ranks or more have put all the stream's steps, and at most one has begun to follow them. The
// others seem to wait for that one, since ranks that run side by side are held side by side.
bool RanksTakeTurns(const State& state, const Stream& stream, const Buffer& late) {
  const std::uint64_t through = state.FindLive(stream, *stream.unfinished.rbegin())->sealed.count;
  return through >= 2 && late.sealed.count <= through + 1;
}

}  // namespace

std::uint64_t ForeseenRest(const Buffer& buffer, std::uint64_t so_far) {
  const std::uint64_t sealed = buffer.sealed.count;
  return std::min(Scaled(so_far, Unwritten(buffer), Written(buffer)),
                  sealed > 0 ? Scaled(so_far, buffer.sealed.absent(), sealed) : so_far);
}

std::uint64_t RoomToFill(const Buffer& buffer, std::uint64_t reservation) {
  const std::uint64_t left = reservation - std::min(reservation, buffer.stored_bytes);
  if (reservation == 0 || buffer.puts.size() <= buffer.sealed.members.size()) return left;
  const std::uint64_t rest =
      Scaled(reservation, Unwritten(buffer), Written(buffer) + Unwritten(buffer));
  if (rest <= left) return left;
  const std::uint64_t overrun = buffer.stored_bytes + rest - reservation;
  return rest + std::min(ForeseenRest(buffer, overrun), kMostOverruns * overrun);
}

std::uint64_t MoreForSmallPuts(const State& state, const Buffer& buffer) {
  return Excess(Mirrored(state, buffer), buffer.promised_bytes);
}

Status CheckStillFits(const State& state, const Buffer& buffer, std::uint64_t bytes) {
  if (buffer.puts.size() <= buffer.sealed.members.size() || buffer.evicted() ||
      buffer.stored_bytes <= Scaled(buffer.reservation.value_or(0), Written(buffer),
                                    Written(buffer) + Unwritten(buffer))) {
    return {};
  }
  const StripePolicy& policy = state.policy;
  const std::uint64_t least =
      buffer.stored_bytes + Scaled(bytes, policy.data + policy.parity, policy.data);
  const auto room = static_cast<std::uint64_t>(EmptyRoom(state).all);
  if (least <= room) return {};
  return Fail(Code::kTooLarge,
              "{} can never fit: the {} of its {} puts so far take {} with parity, and the cluster "
              "has {}; small puts take twice their size or more, so put more in each call, or use "
              "more memory",
              buffer.Name(), FormatSize(buffer.written_bytes), buffer.puts.size(),
              FormatSize(buffer.stored_bytes), FormatSize(room));
}

void NoteCut(const State& state, Stream& stream, const Buffer& buffer) {
  stream.fine_cut.reset();
  if (buffer.puts.size() > buffer.sealed.members.size() &&
      std::cmp_greater(buffer.stored_bytes, ReservationFor(state, buffer))) {
    stream.fine_cut = {buffer.expected_bytes, buffer.stored_bytes};
  }
}

std::int64_t TookBefore(const Stream& stream, std::uint64_t expected_bytes) {
  const FineCut cut = stream.fine_cut.value_or(FineCut{});
  return cut.expected_bytes == expected_bytes ? static_cast<std::int64_t>(cut.stored_bytes) : 0;
}

const Buffer* ModelFor(const State& state, const Buffer& buffer) {
  const auto& live = state.streams.at(buffer.stream).live;
  const auto own = live.find(buffer.step);
  if (own == live.begin()) return nullptr;
  const Buffer& before = state.buffers.at(std::prev(own)->second);
  return before.declared == buffer.declared ? &before : nullptr;
}

std::int64_t RoomToAdmit(const State& state, const Buffer& buffer) {
  const Buffer* model = ModelFor(state, buffer);
  const bool finely_cut = model != nullptr && model->puts.size() > model->sealed.members.size();
  const std::int64_t usual = ReservationFor(state, buffer);
  if (finely_cut) return std::max<std::int64_t>(usual, model->stored_bytes + model->promised_bytes);
  const std::int64_t took = TookBefore(state.streams.at(buffer.stream), buffer.expected_bytes);
  if (took > usual) {
    // It is a guess, which must not keep the step out for good.
    const std::int64_t most =
        IsDue(state, buffer) ? FreeRoom(state).all : EmptyLiveRoom(state).safe;
    if (most >= usual) return std::min(took, most);
  }
  if (usual <= FreeRoom(state).all || usual <= EmptyLiveRoom(state).all) return usual;
  // It could never have that much, so it does without what is only a precaution: the room for its
  // stream's last tables, and for stripes that narrow once more while a host is down.
  const std::int64_t least = LeastRoomFor(state, buffer);
  return std::max(least, EmptyLiveRoom(state).safe);
}

std::int64_t LeastRoomFor(const State& state, const Buffer& buffer) {
  return ReservationBeforeTheLoss(state, buffer, buffer.expected_bytes);
}

std::int64_t RoomWithNoFurtherLoss(const State& state, const Buffer& buffer) {
  return std::max(
      ReservationFor(PolicyInUse(state), LiveDomains(state) + 1,
                     buffer.expected_bytes + buffer.lists.room, buffer.declaration().participants),
      TookBefore(state.streams.at(buffer.stream), buffer.expected_bytes));
}

const Buffer* LateStepAtRisk(const State& state, const Buffer& buffer) {
  const Stream& stream = state.streams.at(buffer.stream);
  if (stream.unfinished.empty() || *stream.unfinished.begin() >= buffer.step) return nullptr;
  const Buffer& late = *state.FindLive(stream, *stream.unfinished.begin());
  if (!late.reservation || late.sealed.count == 0 || late.epoch != stream.epoch()) return nullptr;
  const std::uint64_t more = MoreForSmallPuts(state, late);
  if (more == 0 || RanksTakeTurns(state, stream, late)) return nullptr;
  // No step may count on more than the largest that can be declared.
  const std::uint64_t most = Excess(TotalRoom(state), late.stored_bytes + late.promised_bytes);
  const auto beyond_promise = static_cast<std::int64_t>(std::min(more, most));
  if (beyond_promise == 0) return nullptr;
  // The late ranks' own parts of later steps stay empty, and the late step can take that room back.
  std::int64_t spare = FreeRoom(state).all;
  for (auto step = std::next(stream.unfinished.begin()); spare < beyond_promise; ++step) {
    const Buffer* later = step != stream.unfinished.end() ? state.FindLive(stream, *step) : nullptr;
    if (later == nullptr || !later->reservation) return &late;
    spare += static_cast<std::int64_t>(
        std::min(later->promised_bytes,
                 Scaled(*later->reservation, Unwritten(late), Written(late) + Unwritten(late))));
  }
  return nullptr;
}

bool LateRankComesByItself(const State& state, const Buffer& late) {
  std::set<SessionId> of_late;
  std::set<SessionId> of_sealed;
  bool in_turns = false;
  for (const auto& [rank, writer] : state.streams.at(late.stream).writers.leases.All()) {
    const bool attached = writer.state == Attachment::kAttached;
    if (rank >= late.sealed.members.size()) continue;
    if (attached) (late.sealed.Has(rank) ? of_sealed : of_late).insert(writer.session);
    in_turns = in_turns || (!attached && late.sealed.Has(rank));
  }
  if (!std::ranges::includes(of_sealed, of_late)) return true;
  // One that has yet to open its writer is waited for too, unless that could be of no use.
  return of_late.empty() && !in_turns &&
         std::cmp_less_equal(late.stored_bytes + Mirrored(state, late), EmptyLiveRoom(state).all);
}

}  // namespace sluice::core
