// Waiting for a step of any of many readers.
//
// Each reader peeks, and only one that has something opens it. Opening on all and undoing the rest
// would cost two commands a reader, and would count as a delivery for workers and monitors.
#include <algorithm>
#include <chrono>
#include <deque>
#include <numeric>
#include <vector>

#include "client/handles.h"

namespace sluice {
namespace client {
namespace {

// Until the streams that have ended are asked again.
constexpr Duration kRoundWithEnded = 1s;
constexpr Duration kRoundPerReader = 5ms;

wire::Open PeekOf(const ReaderState& reader, SessionId session, bool has_a_step) {
  wire::Open open{.stream = reader.stream,
                  .epoch = reader.heard.value().epoch,
                  .pin = {.consumer = reader.consumer, .session = session},
                  .peeks = true};
  reader.Inform(open, /*next=*/true);
  // Two programs that each had a step, of different streams, would stand by for each other.
  if (has_a_step && reader.is_worker()) open.role = wire::ReaderRole::kHastyWorker;
  return open;
}

// So that a busy stream cannot starve the others.
std::vector<std::size_t> LongestWaitingFirst(const std::vector<Session::ReaderPtr>& readers) {
  std::vector<std::size_t> order(readers.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::stable_sort(order, {}, [&](std::size_t place) { return readers[place]->last_turn; });
  return order;
}

struct Peek {
  Peek(GatewayLink& gateway, Timeout patience, wire::Open open, GatewayLink::OnReply on_reply)
      : ticket(gateway.Ask(patience, std::move(open), std::move(on_reply))) {}
  GatewayLink::Ticket ticket;
};

}  // namespace

Session::Steps<std::size_t> Session::AwaitAny(Tries& tries, std::vector<ReaderPtr> readers) {
  for (const ReaderPtr& reader : readers) {
    const Status ready = co_await PrepareToOpen(tries, *reader);
    if (!ready) co_return Fail(ready.error());
  }
  // An ended stream may be reopened, so all must say that they have ended in one quick round.
  for (bool confirms_end = false;;) {
    const auto rewound =
        std::ranges::find_if(readers, [](const ReaderPtr& one) { return one->rewind->offered(); });
    if (rewound != readers.end()) co_return rewound - readers.begin();
    io::Signal<std::optional<Result<std::size_t>>> first;
    std::size_t not_ended = readers.size();
    const bool has_a_step = std::ranges::any_of(
        readers, [](const ReaderPtr& one) { return one->is_worker() && !one->OwnSteps().empty(); });
    std::deque<Peek> peeks;
    for (const std::size_t place : LongestWaitingFirst(readers)) {
      const auto on_reply = [&, place, end = first.Setter()](wire::Reply::What reply) {
        auto* const error = std::get_if<Error>(&reply);
        if (error == nullptr) {
          end(place);
        } else if (error->code != Code::kEndOfStream) {
          end(Fail(std::move(*error)));
        } else if (--not_ended == 0) {
          end(Fail(Code::kEndOfStream, "all the streams were closed, and no step is left"));
        } else if (not_ended + 1 == readers.size()) {
          loop_.After(kRoundWithEnded + kRoundPerReader * readers.size(),
                      [end] { end(std::nullopt); });
        }
      };
      wire::Open peek = PeekOf(*readers[place], id_, has_a_step);
      peek.waited = tries.Spent();
      peeks.emplace_back(gateway_, confirms_end ? Timeout() : tries.Left(), std::move(peek),
                         on_reply);
    }
    const std::optional<Result<std::size_t>> answer = co_await first;
    peeks.clear();
    const bool was_confirming = std::exchange(confirms_end, not_ended == 0);
    if (!answer || (confirms_end && !was_confirming)) continue;
    const Result<std::size_t>& found = *answer;
    if (found) {
      readers[*found]->last_turn = loop_.Now();
      co_return found;
    }
    const bool again = co_await tries.Retry(found.error());
    if (!again) co_return found;
  }
}

}  // namespace client

Arrival Client::NextOfAny(std::span<const Reader> readers, Timeout timeout) const {
  std::vector<client::Session::ReaderPtr> states;
  for (const Reader& reader : readers) {
    if (reader.handle_->driver != driver_) {
      return {Fail(Code::kInvalidArgument, "reader {} belongs to another client", states.size())};
    }
    states.push_back(reader.handle_->state);
  }
  if (states.empty()) return {Fail(Code::kInvalidArgument, "there are no readers to wait for")};
  const Instant began = std::chrono::steady_clock::now();
  const auto left = [&] {
    const auto spent = std::chrono::floor<Timeout>(std::chrono::steady_clock::now() - began);
    return std::max(timeout, spent) - spent;
  };
  // Another worker may take the step first, so the Next must not wait for one.
  for (Timeout for_next{};;) {
    const Result<std::size_t> place =
        driver_->Run<std::size_t>(left(), [&](client::Session& session, client::Tries& tries) {
          return session.AwaitAny(tries, states);
        });
    if (!place) return {Fail(place.error())};
    Result<OpenStep> step = readers[*place].Next(std::min(for_next, left()));
    if (!step && step.error().code == Code::kEndOfStream) continue;  // The others may go on.
    if (step || !IsRetryable(step.error().code)) return {std::move(step), *place};
    if (left() == Timeout()) return {std::move(step)};
    if (step.error().code != Code::kNotYet) for_next += 1s;
  }
}

}  // namespace sluice
