// Waiting for a step of any of many readers.
//
// Each reader peeks, and only one that has something opens it. Opening on all and undoing the rest
// would cost two commands a reader, and would count as a delivery for workers and monitors.
#include <algorithm>
#include <map>
#include <numeric>
#include <vector>

#include "client/reading/reading.h"

namespace sluice::client {
namespace {

// Until a stream that has ended is asked again, since it may be reopened,
constexpr Duration kPauseAfterEnd = 1s;
constexpr Duration kPauseAfterEndPerReader = 5ms;
// or one whose peek the gateway had no place to keep waiting,
constexpr Duration kPauseOfPoll = 100ms;
constexpr Duration kPauseOfPollPerReader = 200us;
// or did not take at all.
constexpr Duration kPauseAfterRefusal = 20ms;

wire::Open PeekOf(const ReaderState& reader, SessionId session, bool has_a_step, Instant now) {
  wire::Open open{.stream = reader.stream,
                  .epoch = reader.heard.value().epoch,
                  .pin = {.consumer = reader.consumer, .session = session},
                  .peeks = true};
  reader.Inform(open, /*next=*/true, now);
  // Two programs that each had a step, of different streams, would stand by for each other.
  if (has_a_step && reader.is_worker()) open.role = wire::ReaderRole::kHastyWorker;
  return open;
}

// So that a busy stream cannot starve the others.
std::vector<std::size_t> LongestWaitingFirst(const std::vector<ReaderPtr>& readers) {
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

// Every reader peeks at least once in a round, and again for as long as it finds nothing.
class Round {
 public:
  Round(const std::vector<std::size_t>& order, Instant now)
      : answers_(order.size(), Answer::kNone), unanswered_(order.size()) {
    for (const std::size_t place : order) due_.emplace(now, place);
  }

  [[nodiscard]] std::optional<std::size_t> TakeDue(Instant now) {
    if (verdict_ || due_.empty() || due_.begin()->first > now) return std::nullopt;
    return due_.extract(due_.begin()).mapped();
  }
  [[nodiscard]] Instant next_due() const {
    return due_.empty() ? Instant::max() : due_.begin()->first;
  }

  // `error` is null if the reader has something.
  void Note(std::size_t place, const Error* error, Instant now) {
    if (verdict_) return;
    // Only its Next can find out whether it is fenced.
    if (error == nullptr || error->code == Code::kFenced) {
      verdict_ = place;
    } else if (error->code == Code::kEndOfStream) {
      Note(place, Answer::kEnded,
           now + kPauseAfterEnd + kPauseAfterEndPerReader * std::ssize(answers_));
    } else if (error->code == Code::kNotYet) {
      Note(place, Answer::kNotYet,
           now + kPauseOfPoll + kPauseOfPollPerReader * std::ssize(answers_));
      why_ = *error;
    } else if (error->code == Code::kBackpressure) {
      due_.emplace(now + kPauseAfterRefusal, place);
      refusal_ = *error;
    } else {
      verdict_ = Fail(*error);
    }
  }

  // Past its `deadline`, it waits only for the readers that have had no answer.
  [[nodiscard]] std::optional<Result<std::size_t>> Verdict(Instant now, Instant deadline) const {
    if (verdict_) return verdict_;
    if (ended_ == answers_.size()) {
      return Fail(Code::kEndOfStream, "all the streams were closed, and no step is left");
    }
    if (unanswered_ == 0 && now >= deadline) return Fail(why_);
    if (refusal_ && now - kGrace / 2 >= deadline) return Fail(*refusal_);
    return std::nullopt;
  }

 private:
  enum class Answer : std::uint8_t { kNone, kNotYet, kEnded };

  void Note(std::size_t place, Answer answer, Instant again_at) {
    const Answer last = std::exchange(answers_[place], answer);
    if (last == Answer::kNone) --unanswered_;
    if (last == Answer::kEnded) --ended_;
    if (answer == Answer::kEnded) ++ended_;
    due_.emplace(again_at, place);
  }

  std::vector<Answer> answers_;
  std::size_t unanswered_;
  std::size_t ended_ = 0;
  std::multimap<Instant, std::size_t> due_;
  Error why_;
  std::optional<Error> refusal_;
  std::optional<Result<std::size_t>> verdict_;
};

}  // namespace

Steps<std::size_t> Reading::PeekAtAll(Tries& tries, const std::vector<ReaderPtr>& readers,
                                      bool waits) {
  Round round(LongestWaitingFirst(readers), loop_.Now());
  io::Signal<bool> woken;
  const Instant began = loop_.Now();
  const auto verdict = [&] { return round.Verdict(loop_.Now(), waits ? tries.deadline() : began); };
  std::vector<std::optional<Peek>> peeks(readers.size());
  const io::Lifetime listening;
  for (;;) {
    for (const ReaderPtr& reader : readers) {
      if (!reader->IsDueToTell(loop_.Now())) continue;
      const Status told = co_await TellOfJob(tries, *reader);
      if (!told) co_return Fail(told.error());
    }
    const auto has_news = std::ranges::find_if(readers, [](const ReaderPtr& one) {
      return one->rewind->offered() || one->reads.lacked();
    });
    if (has_news != readers.end()) co_return has_news - readers.begin();
    const bool has_a_step = std::ranges::any_of(
        readers, [](const ReaderPtr& one) { return one->is_worker() && one->HoldsAStep(); });
    const Instant now = loop_.Now();
    while (const std::optional<std::size_t> due = round.TakeDue(now)) {
      const auto on_reply = [&, place = *due](const wire::Reply::What& reply) {
        const Instant was_due = round.next_due();
        round.Note(place, std::get_if<Error>(&reply), loop_.Now());
        if (verdict() || round.next_due() < was_due) woken.Setter()(true);
      };
      wire::Open peek = PeekOf(*readers[*due], liaison_.id(), has_a_step, now);
      peek.waited = tries.Spent();
      const Timeout patience =
          waits ? readers[*due]->PatienceOf(tries.Left(), tries.Spent()) : Timeout();
      peeks[*due].emplace(gateway_, patience, std::move(peek), listening.Guard(on_reply));
    }
    if (std::optional<Result<std::size_t>> found = verdict()) co_return *std::move(found);
    woken = {};
    if (round.next_due() != Instant::max()) {
      const Duration pause = std::min(round.next_due(), tries.deadline()) - now;
      loop_.After(std::max(pause, kPauseAfterRefusal), [wake = woken.Setter()] { wake(true); });
    }
    co_await woken;
  }
}

Steps<std::size_t> Reading::AwaitAny(Tries& tries, std::vector<ReaderPtr> readers) {
  for (const ReaderPtr& reader : readers) {
    const Status ready = co_await PrepareToOpen(tries, *reader);
    if (!ready) co_return Fail(ready.error());
  }
  // An ended stream may be reopened, so all must say that they have ended in one quick round.
  for (bool confirms_end = false;;) {
    auto peeking = PeekAtAll(tries, readers, /*waits=*/!confirms_end);
    const Result<std::size_t> found = co_await peeking;
    if (found) {
      readers[*found]->last_turn = loop_.Now();
      co_return found;
    }
    const bool was_confirming =
        std::exchange(confirms_end, found.error().code == Code::kEndOfStream);
    if (confirms_end && !was_confirming) continue;
    const bool again = co_await tries.Retry(found.error());
    if (!again) co_return found;
  }
}

}  // namespace sluice::client
