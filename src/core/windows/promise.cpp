#include "core/windows/promise.h"

#include <algorithm>

#include "base/text.h"
#include "core/cluster/room.h"
#include "core/windows/loan_price.h"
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
std::uint64_t Written(const StagedStep& staged) {
  return staged.contents.written_bytes + staged.lists.table_bytes;
}
std::uint64_t Unwritten(const StagedStep& staged) {
  return std::max(staged.expected_bytes + staged.lists.room, Written(staged)) - Written(staged);
}

// What the rest of the step takes in small puts.
std::uint64_t Mirrored(const State& state, const StagedStep& staged) {
  return Scaled(Unwritten(staged), 1 + state.policy.parity, 1);
}

}  // namespace

std::uint64_t StoredAhead(const State& state, const StagedStep& staged) {
  const Stream& stream = state.streams.at(staged.stream);
  std::uint64_t stored = 0;
  for (auto step = stream.steps.unfinished.upper_bound(staged.step);
       step != stream.steps.unfinished.end(); ++step) {
    stored += state.FindLive(stream, *step)->contents.stored_bytes;
  }
  return stored;
}

std::uint64_t ForeseenRest(const StagedStep& staged, std::uint64_t so_far) {
  const std::uint64_t sealed = staged.sealed.count;
  return std::min(Scaled(so_far, Unwritten(staged), Written(staged)),
                  sealed > 0 ? Scaled(so_far, staged.sealed.absent(), sealed) : so_far);
}

std::uint64_t PartToCome(const StagedStep& staged, std::uint64_t whole) {
  return Scaled(whole, Unwritten(staged), Written(staged) + Unwritten(staged));
}

std::uint64_t RoomToFill(const StagedStep& staged, std::uint64_t reservation) {
  const std::uint64_t left = reservation - std::min(reservation, staged.contents.stored_bytes);
  if (reservation == 0 || staged.put_count() <= staged.sealed.members.size()) return left;
  const std::uint64_t rest = PartToCome(staged, reservation);
  if (rest <= left) return left;
  const std::uint64_t overrun = staged.contents.stored_bytes + rest - reservation;
  return rest + std::min(ForeseenRest(staged, overrun), kMostOverruns * overrun);
}

std::uint64_t MoreForSmallPuts(const State& state, const StagedStep& staged) {
  return Excess(Mirrored(state, staged), staged.room.promised_bytes);
}

bool OutrunsReservation(const StagedStep& staged) {
  return staged.put_count() > staged.sealed.members.size() &&
         staged.contents.stored_bytes > Scaled(staged.room.reservation.value_or(0), Written(staged),
                                               Written(staged) + Unwritten(staged));
}

Status CheckStillFits(const State& state, const StagedStep& staged, std::uint64_t bytes,
                      bool unrefused) {
  if (!OutrunsReservation(staged) || staged.evicted()) return {};
  const StripePolicy& policy = state.policy;
  const std::uint64_t least =
      staged.contents.stored_bytes + Scaled(bytes, policy.data + policy.parity, policy.data);
  const auto room = static_cast<std::uint64_t>(EmptyRoom(state).all);
  if (least <= room) {
    const std::uint64_t ahead = StoredAhead(state, staged);
    // What is free may all be on a node that ranks avoided, and then only a release could help.
    std::uint64_t of_all_steps = 0;
    for (const Node& node : state.nodes) of_all_steps += node.stored_bytes;
    const bool lacks_stripe = (!unrefused || PutsWait(staged)) && !HasRoomForStripe(state, bytes);
    // Or the later steps have the memory that its records would borrow.
    const std::optional<Growth>& short_of = staged.metadata.short_of;
    const bool lacks_loan = short_of && ahead > 0 &&
                            std::cmp_less(FreeRoom(state).all, short_of->added * Members(state));
    const bool stuck =
        of_all_steps <= staged.contents.stored_bytes + ahead && (lacks_stripe || lacks_loan);
    if ((least + ahead <= room && !stuck) ||
        *state.streams.at(staged.stream).steps.unfinished.begin() != staged.step) {
      return {};
    }
    const std::string why =
        fmt::format("its {} puts so far take {}, which is more than was foreseen",
                    staged.contents.CountPuts(), FormatSize(staged.contents.stored_bytes));
    constexpr std::string_view kAdvice =
        "Declare puts_per_rank, so that small puts have their room from the start, or add them to "
        "a draft";
    if (ahead == 0) {
      return Fail(Code::kTooLarge, "{} can no longer fit: {}. {}", staged.Name(), why, kAdvice);
    }
    return Fail(Code::kBackpressure,
                "{} has no room: {}, and other ranks have filled {} with later steps. Abort those, "
                "or add nodes, and put again. {}",
                staged.Name(), why, FormatSize(ahead), kAdvice);
  }
  return Fail(Code::kTooLarge,
              "{} can never fit: the {} of its {} puts so far take {} with parity, and the cluster "
              "has {}; small puts take twice their size or more, so put more in each call, use a "
              "draft, or use more memory",
              staged.Name(), FormatSize(staged.contents.written_bytes), staged.contents.CountPuts(),
              FormatSize(staged.contents.stored_bytes), FormatSize(room));
}

void NoteCut(const State& state, Stream& stream, const StagedStep& staged) {
  NoteRecords(state, stream, staged);
  stream.room.fine_cut.reset();
  if (staged.put_count() > staged.sealed.members.size() &&
      std::cmp_greater(staged.contents.stored_bytes, ReservationFor(state, staged))) {
    stream.room.fine_cut = {staged.expected_bytes, staged.contents.stored_bytes};
  }
  Load load = LoadOf(staged);
  if (stream.room.fine_cut) load.puts = staged.put_count();
  const StripePolicy& policy = state.policy;
  if (ReservationFor(policy, state.nodes.size(), load) >
      ReservationFor(policy, state.nodes.size(), stream.room.largest)) {
    stream.room.largest = load;
  }
}

std::int64_t TookBefore(const Stream& stream, std::uint64_t expected_bytes) {
  const FineCut cut = stream.room.fine_cut.value_or(FineCut{});
  return cut.expected_bytes == expected_bytes ? static_cast<std::int64_t>(cut.stored_bytes) : 0;
}

const StagedStep* ModelFor(const State& state, const StagedStep& staged) {
  const auto& live = state.streams.at(staged.stream).steps.live;
  const auto own = live.find(staged.step);
  if (own == live.begin()) return nullptr;
  const StagedStep& before = state.steps.at(std::prev(own)->second);
  return before.declared == staged.declared ? &before : nullptr;
}

std::int64_t TakenByModel(const State& state, const StagedStep& staged) {
  const StagedStep* model = ModelFor(state, staged);
  if (model == nullptr || model->put_count() <= model->declaration().participants) return 0;
  return static_cast<std::int64_t>(model->contents.stored_bytes + model->room.promised_bytes);
}

}  // namespace sluice::core
