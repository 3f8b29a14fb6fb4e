#include "core/windows/price.h"

#include <algorithm>

#include "base/text.h"
#include "core/streams/order.h"
#include "core/windows/promise.h"
#include "core/windows/quotas.h"
#include "protocol/declaration.h"

namespace sluice::core {
namespace {

// A verdict is final, so it goes neither by nodes that are down nor by a guess at index lists.
Price PriceForGood(const State& state, const Load& load) {
  const StripePolicy policy = PolicyInUse(state);
  const std::size_t domains = StayingDomains(state);
  const std::int64_t narrow = ReservationFor(policy, domains, load);
  return {narrow, narrow, LeastRoomFor(policy, domains, load)};
}

// It has put something, or has had a step as large accepted. A refusal would end a running model.
bool IsUnderWay(const State& state, const Stream* stream, const Load& load, std::int64_t steps) {
  const auto has_puts = [&](Step step) { return state.FindLive(*stream, step)->put_count() > 0; };
  return stream != nullptr && steps <= FloorSteps(*stream) &&
         (stream->room.largest.bytes > 0 || load.bytes <= stream->newest.expected_bytes ||
          std::ranges::any_of(stream->steps.unfinished, has_puts));
}

}  // namespace

Prices::Prices(const State& state)
    : state_(state),
      live_domains_(LiveDomains(state)),
      staying_domains_(StayingDomains(state)),
      policy_(PolicyInUse(state)),
      empty_(EmptyLiveRoom(state)) {}

Price Prices::Of(const Stream& stream, const Load& sure, const Load& likely, std::int64_t taken,
                 std::int64_t cap) const {
  // A declared window or a cap was judged with the margin for one loss, so it holds no second one.
  const bool judged = stream.room.open_steps > 0 || cap != kNoCap;
  const std::size_t domains =
      judged ? std::min(live_domains_ + DomainsInALoss(policy_), staying_domains_) : live_domains_;
  Price price{std::max(ReservationFor(policy_, domains, likely), taken),
              ReservationFor(policy_, live_domains_, sure),
              LeastRoomFor(policy_, live_domains_, sure)};
  const std::int64_t steps = FloorSteps(stream);
  if (const std::int64_t most = std::min(empty_.all, cap) / steps; price.wanted > most) {
    price.wanted = std::max(price.narrow <= most ? price.narrow : price.least,
                            std::min(empty_.safe, cap) / steps);
  }
  price.lean =
      std::min(std::max(LeastRoomFor(policy_, live_domains_, likely), taken), price.wanted);
  return price;
}

Price Prices::OfWhole(const StagedStep& staged, std::int64_t cap) const {
  const Stream& stream = state_.streams.at(staged.stream);
  const Load likely = LoadOf(staged);
  const std::int64_t by_model = TakenByModel(state_, staged);
  return Of(stream, {staged.expected_bytes, likely.puts}, likely,
            by_model > 0 ? by_model : TookBefore(stream, staged.expected_bytes), cap);
}

Price Prices::Of(const StagedStep& staged) const {
  const auto cap = MemoryCapOf(state_, staged.stream);
  const Price whole = OfWhole(staged, cap ? cap->second : kNoCap);
  if (staged.contents.puts.empty()) return whole;
  const Load rest{staged.expected_bytes - staged.contents.written_bytes,
                  LoadOf(staged).puts / staged.declaration().participants * staged.sealed.absent()};
  const std::int64_t least = LeastRoomFor(policy_, live_domains_, rest);
  return {std::max(static_cast<std::int64_t>(RoomToFill(staged, whole.wanted)), least),
          ReservationFor(policy_, live_domains_, rest), least,
          std::max(static_cast<std::int64_t>(PartToCome(staged, whole.lean)), least)};
}

Price Prices::OfNextStep(const Stream& stream, std::int64_t cap) const {
  const Load likely = NextStepOf(stream);
  const std::uint64_t bytes = stream.newest.expected_bytes;
  const Price next = Of(stream, {bytes, likely.puts}, likely, TookBefore(stream, bytes), cap);
  const std::optional<Generation> in_line = stream.room.in_line.value;
  if (!in_line) return next;
  return std::ranges::max(next, OfWhole(state_.steps.at(*in_line), cap), {}, &Price::wanted);
}

Price Prices::OfLargestStep(const Stream& stream, std::int64_t cap) const {
  const Price price = Of(stream, stream.room.largest, stream.room.largest, 0, cap);
  return price.FitsIn(empty_) && price.least <= cap ? price : Price{};
}

std::int64_t Prices::CapFor(const Stream& stream, const Load& step, std::int64_t cap) const {
  const std::int64_t steps = FloorSteps(stream);
  if (step.bytes > stream.room.accepted_bytes ||
      LeastRoomFor(state_.policy, kMaxNodes, step) > cap / steps) {
    return cap;
  }
  return std::max(cap, steps * LeastRoomFor(policy_, staying_domains_, step));
}

Load NextStepOf(const Stream& stream) {
  const StepSize to_come = stream.room.largest_to_come.value_or(StepSize{});
  const std::uint64_t bytes = std::max(stream.newest.expected_bytes, to_come.bytes);
  return {bytes + std::min(stream.lists.table_bytes, bytes),
          std::max<std::uint64_t>(stream.newest.participants, to_come.participants) *
              std::max(stream.room.puts_per_rank, 1U)};
}

std::vector<std::string_view> StreamsTooLargeToGoOn(const State& state) {
  const Room empty = EmptyRoom(state);
  std::vector<std::string_view> names;
  for (const auto& [name, stream] : state.streams) {
    const Load newest{stream.newest.expected_bytes, NextStepOf(stream).puts};
    if (MayGoOn(stream) && !(PriceForGood(state, newest).FitsIn(empty, FloorSteps(stream)) &&
                             PriceForGood(state, stream.room.largest).FitsIn(empty))) {
      names.push_back(name);
    }
  }
  return names;
}

Status CheckWindowFits(const State& state, const std::string& stream, Step step,
                       const Declaration& declaration) {
  const Load load = LoadOf(declaration);
  const Price price = PriceForGood(state, load);
  const std::int64_t each = price.wanted;
  const std::int64_t steps = std::max(declaration.open_steps, 1U);
  const std::int64_t total = TotalRoom(state);
  const auto cap = MemoryCapOf(state, stream);
  const bool capped = cap && cap->second < total;
  const std::int64_t most = capped ? cap->second : total;
  if (each <= most / steps) return {};
  if (IsUnderWay(state, state.FindStream(stream), load, steps) &&
      price.FitsIn(EmptyRoom(state), steps) &&
      (!cap ||
       price.least <= Prices(state).CapFor(state.streams.at(stream), load, cap->second) / steps)) {
    return {};
  }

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

}  // namespace sluice::core
