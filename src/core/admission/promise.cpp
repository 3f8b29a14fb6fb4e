#include "core/admission/promise.h"

#include <algorithm>

#include "base/text.h"
#include "core/admission/quotas.h"
#include "core/admission/room.h"
#include "core/admission/waits.h"
#include "core/budget/loan.h"
#include "core/streams/order.h"
#include "protocol/declaration.h"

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

// What the stream's unfinished steps after this one have stored. They cannot leave memory.
std::uint64_t StoredAhead(const State& state, const Buffer& buffer) {
  const Stream& stream = state.streams.at(buffer.stream);
  std::uint64_t stored = 0;
  for (auto step = stream.unfinished.upper_bound(buffer.step); step != stream.unfinished.end();
       ++step) {
    stored += state.FindLive(stream, *step)->stored_bytes;
  }
  return stored;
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

Status CheckWindowFits(const State& state, const std::string& stream, Step step,
                       const Declaration& declaration) {
  // The verdict is final, so it goes neither by nodes that are down nor by a guess at index lists.
  const Load load = LoadOf(declaration);
  const std::int64_t each = ReservationFor(PolicyInUse(state), StayingDomains(state), load);
  const std::int64_t steps = std::max(declaration.open_steps, 1U);
  const std::int64_t total = TotalRoom(state);
  const auto cap = MemoryCapOf(state, stream);
  const bool capped = cap && cap->second < total;
  const std::int64_t most = capped ? cap->second : total;
  if (each <= most / steps) return {};

  std::string needs = fmt::format("its {} need {} ({} bytes) with parity", FormatSize(load.bytes),
                                  FormatSize(each), each);
  if (declaration.puts_per_rank > 1) needs += fmt::format(" in {} puts", load.puts);
  if (each <= most) needs += fmt::format(", it declares {} open steps", steps);
  const std::string has =
      capped ? fmt::format("the quota of {} allows {} ({} bytes); raise that", Quoted(cap->first),
                           FormatSize(most), most)
             : fmt::format("the cluster has {} ({} bytes) for steps; use more nodes or more memory",
                           FormatSize(most), most);
  return Fail(Code::kTooLarge, "{} can never fit: {}, and {}", NameOf(stream, step), needs, has);
}

Status CheckStillFits(const State& state, const Buffer& buffer, std::uint64_t bytes,
                      bool unrefused) {
  if (buffer.puts.size() <= buffer.sealed.members.size() || buffer.evicted() ||
      buffer.stored_bytes <= Scaled(buffer.reservation.value_or(0), Written(buffer),
                                    Written(buffer) + Unwritten(buffer))) {
    return {};
  }
  const StripePolicy& policy = state.policy;
  const std::uint64_t least =
      buffer.stored_bytes + Scaled(bytes, policy.data + policy.parity, policy.data);
  const auto room = static_cast<std::uint64_t>(EmptyRoom(state).all);
  if (least <= room) {
    const std::uint64_t ahead = StoredAhead(state, buffer);
    // What is free may all be on a node that ranks avoided, and then only a release could help.
    std::uint64_t of_all_steps = 0;
    for (const Node& node : state.nodes) of_all_steps += node.stored_bytes;
    const bool stuck = (!unrefused || PutsWait(buffer)) &&
                       of_all_steps <= buffer.stored_bytes + ahead &&
                       !HasRoomForStripe(state, bytes);
    if ((least + ahead <= room && !stuck) ||
        *state.streams.at(buffer.stream).unfinished.begin() != buffer.step) {
      return {};
    }
    return Fail(Code::kTooLarge,
                "{} can no longer fit: its {} puts so far take {}, which is more than was "
                "foreseen, and other ranks have filled {} with later steps. Declare puts_per_rank, "
                "so that small puts have their room from the start",
                buffer.Name(), buffer.puts.size(), FormatSize(buffer.stored_bytes),
                FormatSize(ahead));
  }
  return Fail(Code::kTooLarge,
              "{} can never fit: the {} of its {} puts so far take {} with parity, and the cluster "
              "has {}; small puts take twice their size or more, so put more in each call, or use "
              "more memory",
              buffer.Name(), FormatSize(buffer.written_bytes), buffer.puts.size(),
              FormatSize(buffer.stored_bytes), FormatSize(room));
}

void NoteCut(const State& state, Stream& stream, const Buffer& buffer) {
  stream.room.fine_cut.reset();
  if (buffer.puts.size() > buffer.sealed.members.size() &&
      std::cmp_greater(buffer.stored_bytes, ReservationFor(state, buffer))) {
    stream.room.fine_cut = {buffer.expected_bytes, buffer.stored_bytes};
  }
}

std::int64_t TookBefore(const Stream& stream, std::uint64_t expected_bytes) {
  const FineCut cut = stream.room.fine_cut.value_or(FineCut{});
  return cut.expected_bytes == expected_bytes ? static_cast<std::int64_t>(cut.stored_bytes) : 0;
}

const Buffer* ModelFor(const State& state, const Buffer& buffer) {
  const auto& live = state.streams.at(buffer.stream).live;
  const auto own = live.find(buffer.step);
  if (own == live.begin()) return nullptr;
  const Buffer& before = state.buffers.at(std::prev(own)->second);
  return before.declared == buffer.declared ? &before : nullptr;
}

std::int64_t TakenByModel(const State& state, const Buffer& buffer) {
  const Buffer* model = ModelFor(state, buffer);
  if (model == nullptr || model->put_count() <= model->declaration().participants) return 0;
  return static_cast<std::int64_t>(model->stored_bytes + model->promised_bytes);
}

std::int64_t RoomToAdmit(const State& state, const Buffer& buffer) {
  const std::int64_t usual = ReservationFor(state, buffer);
  if (const std::int64_t taken = TakenByModel(state, buffer)) return std::max(usual, taken);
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
  // As if one host that is down were up.
  return ReservationFor(PolicyInUse(state), std::min(LiveDomains(state) + 1, StayingDomains(state)),
                        {buffer.expected_bytes, LoadOf(buffer).puts});
}

std::int64_t RoomWithNoFurtherLoss(const State& state, const Buffer& buffer) {
  return std::max(ReservationFor(PolicyInUse(state), LiveDomains(state) + 1, LoadOf(buffer)),
                  TookBefore(state.streams.at(buffer.stream), buffer.expected_bytes));
}

}  // namespace sluice::core
