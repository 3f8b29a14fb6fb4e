// Opening a step, and releasing it.
#include "client/reading/reading.h"

#include <algorithm>
#include <limits>
#include <ranges>

#include "base/periods.h"
#include "base/text.h"
#include "client/pieces/plan_pages.h"
#include "protocol/declaration.h"

namespace sluice::client {
namespace {

// Even a Next that will not wait for a step gives an earlier one the time for its round trip.
constexpr Timeout kLeastWaitForTurn = 250ms;

wire::StreamCommand UnpinOf(const StepState& step, Instant now) {
  wire::Unpin unpin{step.pin, step.reader->of_script, IsOverdue(step, now)};
  unpin.pin.serial = std::numeric_limits<std::uint32_t>::max();
  return {step.reader->stream, step.epoch, std::move(unpin)};
}

wire::StreamCommand ConfirmationOf(const TakenNews& news, std::optional<core::Life> life) {
  const wire::Confirm confirm{.consumer = news.consumer,
                              .lost_from = news.heard.lost_from,
                              .gaps_told = news.heard.gaps_told,
                              .worker = news.worker};
  return {news.stream, news.heard.epoch, confirm, life};
}

// Thousands of ranks may wait hours for their first step, and each telling is a command.
Timeout BoundedPause(Timeout pause) { return std::clamp<Timeout>(pause, 1s, 30s); }

// How late an open's answer may be read, as by a process that was suspended, and still be fresh. A
// crowded host's ranks are often a little late, but a worker's step may be another's at any time.
Duration AllowanceFor(const ReaderState& reader) {
  return reader.is_worker() ? Duration() : kLeasePeriod;
}

bool WatchesMarks(const ReaderState& reader) { return !reader.is_worker() && !reader.of_script; }

// The marks of another attempt or era may have the numbers of other steps.
void SeeMarks(ReaderState& reader, const wire::Outcome& outcome) {
  if (WatchesMarks(reader) && outcome.epoch == reader.heard.value().epoch) {
    reader.reads.See(outcome.read, outcome.index);
  }
}

Status CheckSoleReader(const ReaderState& reader) {
  const std::optional<Step> lacked = reader.reads.lacked();
  if (!lacked) return {};
  return Fail(Code::kFenced,
              "another reader has read and released {} as consumer {} of group {}, so each of the "
              "two may lack steps. If both are meant to run, give each a group of its own. To go "
              "on with what is left, open a new reader",
              core::NameOf(reader.stream, *lacked), reader.consumer.rank,
              Quoted(reader.consumer.group));
}

Status TellOfDoubt(ReaderState& reader, const wire::Opened& opened) {
  if (opened.doubted_since == 0 ||
      std::exchange(reader.doubt_told, opened.doubted_since) == opened.doubted_since) {
    return {};
  }
  return Fail(
      {Code::kDataLost,
       fmt::format("{} and the other steps from before the ledger's voters were lost are in "
                   "doubt, since those may have released, aborted or rewound them. To read "
                   "them anyway, call again with this handle, or run `sluice forget`",
                   core::NameOf(reader.stream, opened.step)),
       opened.step});
}

TakenNews NewsTakenBy(const ReaderState& reader) {
  return {reader.stream, reader.consumer, reader.life.value_or(reader.first_life), reader.taken,
          reader.worker};
}

void LearnFrom(ReaderState& reader, core::Epoch asked_in, const Error& error) {
  if (error.code == Code::kIncomplete && error.step) reader.incomplete.insert(*error.step);
  if (error.code != Code::kRewound) return;
  // One rewind at a time, so that the caller hears of each.
  reader.heard.value().epoch = asked_in + 1;
  const Step first = error.step.value_or(0);
  reader.reads.ForgetFrom(first);
  reader.opened.erase(reader.opened.lower_bound(first), reader.opened.end());
  reader.incomplete.erase(reader.incomplete.lower_bound(first), reader.incomplete.end());
}

// An Open is told of its own step, and only Next of all that were lost.
void LearnOfLoss(ReaderState& reader, core::Epoch resumed_in, std::optional<Step> lost_from) {
  Heard& heard = reader.heard.value();
  if (resumed_in != heard.epoch) {
    heard = {resumed_in};
    // The steps before the first in doubt are the ones that it opened.
    for (auto& [step, at] : reader.opened) at.doubted |= step >= lost_from.value_or(0);
    reader.incomplete.clear();
  }
  if (lost_from) heard = {resumed_in, lost_from, reader.gaps_told};
}

// Whether the reader has this step open already. One that a salvage has kept is its own again, if
// the ledger still honours that open.
bool Recognise(const ReaderState& reader, OpenedAt& own, std::uint64_t identity,
               Era vouched_since) {
  const bool is_honoured = vouched_since != 0 && vouched_since <= core::EraOf(own.epoch);
  if (own.identity == identity && is_honoured && !reader.is_worker()) own.doubted = false;
  return reader.Has(own);
}

// After a salvage that cost the stream nothing, there is no news for the caller to take.
void GoOnIn(ReaderState& reader, core::Epoch asked_in, core::Epoch resumed_in) {
  for (Heard* heard : {&reader.heard.value(), &reader.taken}) {
    if (heard->epoch == asked_in) *heard = {resumed_in};
  }
}

// A call from `epoch` says nothing of a later attempt's step of the same number.
void ForgetOpened(ReaderState& reader, Step step, core::Epoch epoch) {
  const auto found = reader.opened.find(step);
  if (found == reader.opened.end()) return;
  const core::Epoch opened_in = found->second.epoch;
  if (core::EraOf(opened_in) == core::EraOf(epoch) && opened_in <= epoch)
    reader.opened.erase(found);
}

void NoteOpened(StepState& opened, const wire::Opened& answer, Token token, bool by_number) {
  ReaderState& reader = *opened.reader;
  reader.incomplete.erase(answer.step);
  for (const Step ended : answer.ended) ForgetOpened(reader, ended, opened.epoch);
  reader.reads.Add(answer.step);
  reader.resumed = reader.resumed || !by_number;
  const auto [own, is_new] = reader.opened.try_emplace(answer.step);
  const std::uint64_t identity =
      HashOf(opened.fingerprint, answer.put_in, static_cast<std::uint64_t>(answer.generation));
  opened.first_open = is_new || !Recognise(reader, own->second, identity, answer.vouched_since);
  if (opened.first_open)
    own->second = {.epoch = opened.epoch, .identity = identity, .token = token};
  if (opened.first_open || by_number) own->second.index = answer.index;
}

// The open is remembered, so that a release by number is refused too, however often it is tried.
void NoteRefused(ReaderState& reader, Step step, LogIndex opened_at) {
  const auto found = reader.opened.find(step);
  if (found != reader.opened.end() && found->second.index == opened_at)
    found->second.refused = true;
}

void SetPinned(StepState& step, bool pinned, Instant now) {
  if (pinned && step.overran) return;
  ReaderState& reader = *step.reader;
  const auto own = reader.opened.find(step.pin.step);
  if (std::exchange(step.pinned, pinned) == pinned || own == reader.opened.end() ||
      own->second.index != step.open_index)
    return;
  own->second.dropped = !pinned;
  if (!pinned) reader.dropped_at = now;
}

Status CheckInTime(const StepState& step) {
  if (!step.overran) return {};
  return Fail(Code::kConflict, "this worker has had {} for its time limit; go on to the next step",
              core::NameOf(step.reader->stream, step.pin.step));
}

void NoteReleasing(ReaderState& reader, Step step, bool releasing) {
  if (const auto own = reader.opened.find(step); own != reader.opened.end())
    own->second.releasing = releasing;
}

// The caller has been told of the rewind that discarded the step. If it were told again, it would
// discard its results of the new attempt.
bool IsOldNews(const StepState& step, const Error& error) {
  const ReaderState& reader = *step.reader;
  if (error.code != Code::kRewound || reader.taken.epoch <= step.epoch) return false;
  const auto kept = reader.opened.find(step.pin.step);
  return kept == reader.opened.end() || kept->second.epoch > step.epoch;
}

Error ErrorOfGet(const StepState& step, const Error& error) {
  if (!IsOldNews(step, error)) return error;
  return {Code::kAborted, fmt::format("{} was discarded by a rewind that this reader has reported",
                                      core::NameOf(step.reader->stream, step.pin.step))};
}

// Their requests rest on what the reader knew before. Each may end, or start others, meanwhile.
void RestartOpens(const ReaderState& reader) {
  for (const Opening& opening : std::list(reader.opening)) opening.restart();
}

// A place among a reader's opens.
class Place {
 public:
  Place(io::Loop& loop, ReaderState& reader, Opening opening)
      : loop_(loop),
        reader_(reader),
        own_(reader.opening.insert(reader.opening.end(), std::move(opening))) {}
  Place(const Place&) = delete;
  Place& operator=(const Place&) = delete;
  ~Place() {
    const bool held_up_others = own_ == FirstNext();
    reader_.opening.erase(own_);
    if (!held_up_others || FirstNext() == reader_.opening.end()) return;
    io::Survive([this] { loop_.Post(FirstNext()->restart); });
  }

  // Calls of Next take turns, so that results which are taken in order have the steps in order, and
  // the end of the stream after them.
  [[nodiscard]] bool MustWait() const { return own_->next && own_ != FirstNext(); }

  [[nodiscard]] bool IsFirstAwaited() const {
    return own_ == std::ranges::find_if(reader_.opening, [](const Opening& opening) {
             return !opening.news && (!opening.awaited || *opening.awaited);
           });
  }

  void OnRestart(std::function<void()> restart) { own_->restart = std::move(restart); }

  [[nodiscard]] const std::optional<Error>& news() const { return own_->news; }

  // Only Next could pass over a lost step in silence. A rewind waits for a caller.
  void HandOut(Error news) {
    ++reader_.news_in_calls;
    if (news.code == Code::kRewound) {
      reader_.rewind->Offer(std::move(news));
    } else {
      (own_->next ? FirstNext() : own_)->news = std::move(news);
    }
    RestartOpens(reader_);
  }

 private:
  [[nodiscard]] std::list<Opening>::iterator FirstNext() const {
    return std::ranges::find_if(reader_.opening, &Opening::next);
  }

  io::Loop& loop_;
  ReaderState& reader_;
  std::list<Opening>::iterator own_;
};

}  // namespace

std::set<Step> ReaderState::OwnSteps() const {
  std::set<Step> own;
  for (const auto& [step, at] : opened) {
    if (Has(at)) own.insert(own.end(), step);
  }
  return own;
}

bool ReaderState::HoldsAStep() const {
  return std::ranges::any_of(std::views::values(opened),
                             [](const OpenedAt& at) { return !at.refused && !at.dropped; });
}

bool ReaderState::IsDueToTell(Instant now) const {
  return must_tell_of_job && (schema || now >= tells_again_at);
}

Timeout ReaderState::PatienceOf(Timeout left, Timeout spent) const {
  return must_tell_of_job ? std::min(left, BoundedPause(spent)) : left;
}

void ReaderState::NoteTold(Instant now) {
  telling_pause = BoundedPause(2 * telling_pause);
  tells_again_at = now + telling_pause;
}

void ReaderState::Inform(wire::Open& open, bool next, Instant now) const {
  if (next) open.next_after = OwnSteps();
  if (is_worker()) {
    open.dropped.clear();
    open.doubted.clear();
    for (const auto& [step, at] : opened) {
      if (at.dropped && Has(at) && !at.releasing) open.dropped.insert(step);
      if (at.doubted && !at.dropped) open.doubted.push_back(at.token);
    }
    if (!open.dropped.empty()) open.dropped_for = std::chrono::floor<Timeout>(now - dropped_at);
  }
  if (next && WatchesMarks(*this)) open.seen_marks = reads.seen();
  open.ranks = ranks;
  open.of_script = of_script;
  open.known_incomplete = incomplete;
  open.lost_from = heard.value().lost_from;
  open.gaps_told = heard.value().gaps_told;
  open.resumes = next && !resumed;
  open.life = life;
  open.role = role;
  open.limits = limits;
  open.worker = worker;
  open.began_at = schema ? 0 : began_at;
}

Steps<void> Reading::ConfirmForOthers(Tries& tries, const ReaderState& reader) {
  for (;;) {
    const auto found = std::ranges::find_if(unconfirmed_, [&](const TakenNews& news) {
      return news.stream == reader.stream && news.consumer == reader.consumer;
    });
    if (found == unconfirmed_.end()) co_return Status();
    const TakenNews news = *found;  // NOLINT(performance-*): the list may change meanwhile.
    auto confirming = liaison_.Submit(tries, ConfirmationOf(news, news.life));
    const Result<wire::Outcome> confirmed = co_await confirming;
    // News of a stream that has been forgotten says nothing of a later one of that name.
    if (!confirmed && confirmed.error().code != Code::kTooLarge) co_return Fail(confirmed.error());
    std::erase(unconfirmed_, news);
  }
}

Steps<wire::Outcome> Reading::Resume(Tries& tries, ReaderState& reader) {
  if (!reader.heard) {
    const Status confirmed = co_await ConfirmForOthers(tries, reader);
    if (!confirmed) co_return Fail(confirmed.error());
  }
  const bool is_new = !reader.heard;
  const wire::StreamCommand resume{
      reader.stream, reader.heard ? reader.heard->epoch : liaison_.met().LastEpochOf(reader.stream),
      wire::Resume{reader.consumer, is_new, reader.ranks,
                   reader.of_script && !reader.blind && !reader.is_worker(),
                   reader.must_tell_of_job, reader.worker, reader.has_company}};
  auto submitted = liaison_.Submit(tries, resume);
  const Result<wire::Outcome> outcome = co_await submitted;
  if (outcome) liaison_.met().Note(reader.stream, outcome->epoch);
  if (outcome) reader.gaps_told = outcome->gaps_told;
  if (outcome && !is_new && core::EraOf(outcome->epoch) != core::EraOf(resume.epoch)) {
    reader.reads.GoOnAfterSalvage(outcome->read);
  } else if (outcome && (is_new || outcome->epoch != resume.epoch)) {
    reader.reads.Inherit(outcome->read, outcome->discarded_marks);
  }
  if (outcome && !reader.heard) {
    reader.NoteTold(loop_.Now());
    reader.heard = reader.taken = reader.confirmed = {outcome->epoch};
    reader.first_life = outcome->life;
    reader.began_at = outcome->index;
    if (core::AttemptOf(outcome->epoch) > 0) reader.life = outcome->life;
  }
  co_return outcome;
}

Steps<void> Reading::TellOfJob(Tries& tries, ReaderState& reader) {
  const wire::StreamCommand resume{reader.stream, liaison_.met().LastEpochOf(reader.stream),
                                   wire::Resume{.consumer = {}, .in_mpi_job = true}};
  const bool is_last = reader.schema != nullptr;
  auto submitted = liaison_.Submit(tries, resume);
  const Result<wire::Outcome> outcome = co_await submitted;
  co_return outcome.map([&](const auto&) {
    if (is_last) reader.must_tell_of_job = false;
    reader.NoteTold(loop_.Now());
  });
}

Steps<void> Reading::Confirm(Tries& tries, ReaderState& reader) {
  const Heard taken = reader.taken;
  if (taken == reader.confirmed) co_return Status();
  const TakenNews news = NewsTakenBy(reader);
  auto submitted = liaison_.Submit(tries, ConfirmationOf(news, reader.life));
  const Result<wire::Outcome> outcome = co_await submitted;
  if (!outcome) co_return Fail(outcome.error());
  if (core::EraOf(outcome->epoch) == core::EraOf(taken.epoch) && core::AttemptOf(taken.epoch) > 0) {
    if (outcome->epoch < taken.epoch) co_return Fail(core::Forgotten(reader.stream));
    reader.life = outcome->life;
  }
  if (taken.epoch == outcome->epoch) {
    reader.reads.SeeDiscarded(WatchesMarks(reader) ? outcome->discarded_marks : std::nullopt,
                              core::AttemptOf(outcome->epoch));
  }
  reader.confirmed = taken;
  std::erase(unconfirmed_, news);
  co_return Status();
}

Steps<bool> Reading::Postpone(Tries& tries, const ReaderState& reader) {
  tries.Concern(reader.stream);
  if (reader.taken == reader.confirmed) co_return false;
  const wire::StreamCommand postpone{reader.stream, reader.taken.epoch,
                                     wire::Postpone{reader.consumer, reader.taken.lost_from,
                                                    reader.taken.gaps_told, reader.worker},
                                     reader.life};
  auto submitted = liaison_.Submit(tries, postpone);
  const Result<wire::Outcome> outcome = co_await submitted;
  co_return outcome.map([](const auto&) { return true; });
}

Steps<void> Reading::ConfirmPostponed(Tries& tries, const ReaderState& reader) {
  tries.Concern(reader.stream);
  const Status confirmed = co_await ConfirmForOthers(tries, reader);
  if (!confirmed) co_return confirmed;
  auto deciding = WithoutValue(
      liaison_.Decide(tries, liaison_.SyncOf(reader.stream), [&reader](const wire::Outcome& now) {
        return wire::StreamCommand{
            reader.stream, now.epoch,
            wire::Confirm{
                .consumer = reader.consumer, .postponed_by = now.index, .ranks = reader.ranks}};
      }));
  co_return co_await deciding;
}

Steps<StepPtr> Reading::Open(Tries& tries, ReaderPtr reader, std::optional<Step> step) {
  return OpenAhead(tries, std::move(reader), step, nullptr);
}

void Reading::NoteAwaited(const ReaderState& reader) {
  if (reader.rewind->offered()) RestartOpens(reader);
}

Steps<StepPtr> Reading::OpenAhead(Tries& tries, ReaderPtr reader, std::optional<Step> step,
                                  Flag awaited) {
  tries.Concern(reader->stream, step);
  if (step && reader->is_worker()) {
    co_return Fail(Code::kInvalidArgument, "a worker cannot choose its step; take the next one");
  }
  reader->blind = false;
  Place place(loop_, *reader, {!step, std::move(awaited)});
  while (!place.news()) {
    if (reader->rewind->offered() && place.IsFirstAwaited()) co_return Fail(reader->rewind->Hand());
    io::Signal<std::optional<Result<StepPtr>>> ended;
    place.OnRestart([end = ended.Setter()] { end(std::nullopt); });
    if (place.MustWait() || reader->rewind->untaken()) {
      const Timeout left = std::max(tries.Left(), kLeastWaitForTurn - tries.Spent());
      if (left <= Timeout()) {
        // Its caller may never wait in time, and takes the results of Next in order.
        if (!step && !place.MustWait() && reader->rewind->offered()) {
          co_return Fail(reader->rewind->Hand());
        }
        co_return Fail(Code::kNotYet, "{}",
                       place.MustWait()
                           ? "an earlier Next of this reader is still waiting for a step"
                           : "this reader has a rewind to report first; call again");
      }
      loop_.After(std::min<Timeout>(left, 1s), [end = ended.Setter()] { end(std::nullopt); });
      co_await ended;
      continue;
    }
    auto seeking = Seek(tries, reader, step);
    seeking.Start(ended.Setter());
    std::optional<Result<StepPtr>> found = co_await ended;
    if (!found) continue;
    if (found->has_value() || !IsNews(found->error())) co_return std::move(*found);
    place.HandOut(std::move(found->error()));
  }
  co_return Fail(place.news().value());
}

Steps<void> Reading::PrepareToOpen(Tries& tries, ReaderState& reader) {
  reader.blind = false;
  if (!reader.heard) {
    const Result<wire::Outcome> resumed = co_await Resume(tries, reader);
    if (!resumed) co_return Fail(resumed.error());
  }
  if (reader.IsDueToTell(loop_.Now())) {
    const Status told = co_await TellOfJob(tries, reader);
    if (!told) co_return told;
  }
  co_return co_await Confirm(tries, reader);
}

Steps<StepPtr> Reading::Seek(Tries& tries, ReaderPtr reader, std::optional<Step> step) {
  const Status prepared = co_await PrepareToOpen(tries, *reader);
  if (!prepared) co_return Fail(prepared.error());
  const core::Epoch epoch = reader->heard.value().epoch;
  wire::Open open{reader->stream,
                  epoch,
                  {step.value_or(0), reader->consumer, liaison_.Draw<Token>(), 0, liaison_.id()}};
  // A gateway ends the pin of an open that it refuses. One that gave no answer may have left it.
  Withdrawal withdrawal(liaison_);
  for (bool unanswered = false;; ++open.pin.serial) {
    if (Status sole = CheckSoleReader(*reader); !sole && !step) co_return Fail(sole.error());
    auto opened =
        std::make_shared<StepState>(StepState{reader, epoch, open.pin, 0, reader->schema});
    pins_.Add(opened);
    reader->Inform(open, !step, loop_.Now());
    open.known_declaration = opened->schema ? opened->schema->digest() : Digest{};
    open.expected = reader->past_plans.usual();
    open.waited = tries.Spent();
    withdrawal.command = {open.stream, epoch, wire::WithdrawPins{reader->consumer, open.pin.token}};
    const std::uint64_t gaps_told = reader->gaps_told;
    const Instant asked_at = loop_.Now();
    auto asked = liaison_.Ask<wire::Opened>(reader->PatienceOf(tries.Left(), tries.Spent()), open);
    Result<wire::Opened> answer = co_await asked;
    if (!answer) {
      unanswered = unanswered || answer.error().code == Code::kUnavailable;
      // The gateway may die before it has ended a worker's, which would keep the step from all.
      if (!unanswered && !reader->is_worker()) withdrawal.command.reset();
      // The step may be this reader's own, or the gateway may be behind. The ledger decides.
      if (answer.error().code == Code::kFenced && open.seen_marks) {
        const Result<wire::Outcome> now = co_await Resume(tries, *reader);
        if (!now) co_return Fail(now.error());
        SeeMarks(*reader, *now);
        continue;
      }
      const bool again = co_await tries.Retry(answer.error());
      if (again && reader->is_worker()) {
        // The next try may be given another step.
        auto withdrawing = liaison_.Submit(tries, withdrawal.command.value());
        const Result<wire::Outcome> withdrawn = co_await withdrawing;
        if (!withdrawn && IsRetryable(withdrawn.error().code)) co_return Fail(withdrawn.error());
        open.pin.token = liaison_.Draw<Token>();
      }
      if (again && reader->IsDueToTell(loop_.Now())) {
        const Status told = co_await TellOfJob(tries, *reader);
        if (!told) co_return Fail(told.error());
      }
      if (again) continue;
      if (answer.error().code == Code::kRewound && !answer.error().step) {
        auto seeking = SeekPastLeap(tries, reader, step, epoch);
        co_return co_await seeking;
      }
      if (answer.error().code == Code::kDataLost) {
        const Result<wire::Outcome> resumed = co_await Resume(tries, *reader);
        if (!resumed) co_return Fail(resumed.error());
        if (!step && resumed->gaps_told != gaps_told) {
          // The answer may be from before the last gap, which the reader would take for heard.
          auto seeking = Seek(tries, reader, step);
          co_return co_await seeking;
        }
        // The salvage may have lost the stream's record, or the entry that forgot an earlier one.
        if (reader->life && (answer.error().step || reader->life > resumed->life)) {
          reader->life = resumed->life;
        }
        if (!answer.error().step) {
          GoOnIn(*reader, epoch, resumed->epoch);
          auto seeking = Seek(tries, reader, step);
          co_return co_await seeking;
        }
        reader->reads.Doubt(resumed->read, *answer.error().step);
        LearnOfLoss(*reader, resumed->epoch, step ? std::nullopt : answer.error().step);
      }
      if (const Error& error = answer.error(); error.code == Code::kIncomplete && error.step) {
        auto noted = NoteDelivered(tries, open, *error.step, /*incomplete=*/true);
        co_await noted;
      }
      LearnFrom(*reader, epoch, answer.error());
      co_return Fail(answer.error());
    }
    if (Status sure = TellOfDoubt(*reader, *answer); !sure) co_return Fail(sure.error());
    if (answer->plan) opened->foreseen = {open.expected, std::move(*answer->plan)};
    if (Status known = Describe(*opened, *answer); !known) co_return Fail(known.error());
    opened->fresh_at =
        std::min(opened->fresh_at, asked_at + answer->held_for + AllowanceFor(*reader));
    reader->life = answer->life;
    if (answer->notable) {
      auto noted = NoteDelivered(tries, open, answer->step, /*incomplete=*/false);
      co_await noted;
    }
    NoteOpened(*opened, *answer, open.pin.token, step.has_value());
    withdrawal.command.reset();
    if (opened->first_open || step) co_return opened;
    Abandon(*opened);  // Another thread's Next got this step first.
  }
}

// The reader has heard of the rewind, which passed over the number that it counted on to.
Steps<StepPtr> Reading::SeekPastLeap(Tries& tries, ReaderPtr reader, std::optional<Step> step,
                                     core::Epoch counted) {
  const wire::StreamCommand resume{
      reader->stream, counted,
      wire::Resume{.consumer = reader->consumer, .worker = reader->worker}};
  auto submitted = liaison_.Submit(tries, resume);
  const Result<wire::Outcome> begun = co_await submitted;
  if (!begun) co_return Fail(begun.error());
  if (begun->epoch == counted)
    co_return Fail(Code::kUnavailable, "the stream's attempt has changed");
  // A salvage meanwhile is news, which the next try gets.
  if (core::EraOf(begun->epoch) == core::EraOf(counted)) GoOnIn(*reader, counted, begun->epoch);
  auto seeking = Seek(tries, reader, step);
  co_return co_await seeking;
}

io::Signal<bool> Reading::NoteDelivered(const Tries& tries, const wire::Open& open, Step step,
                                        bool incomplete) {
  return liaison_.TellBriefly(
      tries,
      {open.stream, open.epoch, wire::Delivered{step, open.pin.consumer, incomplete}, open.life});
}

Steps<StepPtr> Reading::Observe(Tries& tries, ReaderPtr observer, std::optional<Step> step,
                                bool unseen) {
  tries.Concern(observer->stream, step);
  auto opened = std::make_shared<StepState>(
      StepState{.reader = observer, .schema = observer->schema, .pinned = false});
  const wire::Observe observe{observer->stream, step,
                              unseen ? observer->newest_observed : std::nullopt,
                              opened->schema ? opened->schema->digest() : Digest{}, observer->life};
  Result<wire::Opened> answer;
  for (;;) {
    const Timeout patience = observer->PatienceOf(tries.Left(), tries.Spent());
    auto asked = liaison_.Ask<wire::Opened>(patience, observe);
    answer = co_await asked;
    if (answer) break;
    // Only one that has to wait may be waiting for the end.
    if (answer.error().code == Code::kNotYet && observer->IsDueToTell(loop_.Now())) {
      const Status told = co_await TellOfJob(tries, *observer);
      if (!told) co_return Fail(told.error());
    }
    const bool again = co_await tries.Retry(answer.error());
    if (!again) co_return Fail(answer.error());
  }
  if (Status sure = TellOfDoubt(*observer, *answer); !sure) co_return Fail(sure.error());
  opened->epoch = answer->epoch;
  if (Status known = Describe(*opened, *answer); !known) co_return Fail(known.error());
  auto& newest = observer->newest_observed;
  if (std::exchange(observer->life, answer->life) != answer->life) newest.reset();
  const std::pair place(answer->put_in, answer->step);
  if (newest < place || core::EraOf(newest->first) > core::EraOf(answer->epoch)) newest = place;
  co_return opened;
}

Steps<std::vector<Step>> Reading::ListSteps(Tries& tries, ReaderPtr observer) {
  tries.Concern(observer->stream);
  const wire::ListSteps list{observer->stream};
  auto asked = liaison_.Insist<wire::StepList>(tries, list);
  Result<wire::StepList> steps = co_await asked;
  co_return steps.map([](wire::StepList& all) { return std::move(all.complete); });
}

Steps<std::vector<StepRange>> Reading::ListSkipped(Tries& tries, ReaderPtr reader) {
  tries.Concern(reader->stream);
  const wire::ListSteps list{reader->stream, reader->consumer.group};
  auto asked = liaison_.Insist<wire::StepList>(tries, list);
  Result<wire::StepList> steps = co_await asked;
  co_return steps.map([](wire::StepList& all) { return std::move(all.skipped); });
}

Status Reading::Describe(StepState& step, wire::Opened& opened) {
  step.pin.step = opened.step;
  step.open_index = step.index = opened.index;
  step.life = opened.life;
  step.opened_at = step.fresh_at = loop_.Now();
  step.attempt = core::AttemptOf(opened.put_in);
  step.listed_cut = opened.listed_cut;
  step.shared = std::move(opened.shared);
  step.fixed_sum = opened.fixed_sum;
  step.released = std::move(opened.released);
  step.skipped = std::move(opened.skipped);
  step.delivery = opened.delivery;
  step.enclosed = std::move(opened.enclosed);
  step.fingerprint = liaison_.FingerprintOf(opened.fingerprint, opened.put_in, opened.generation);
  if (step.schema && step.schema->digest() == opened.declaration.digest) return {};
  return Schema::Of(std::move(opened.declaration.body).value_or(Declaration{}))
      .map([&](const auto& schema) { step.reader->schema = step.schema = schema; });
}

bool Reading::JustOpened(const StepState& step) const {
  return step.fresh_at > loop_.Now() - wire::kForeseenLasts &&
         step.opened_at > liaison_.decided_at();
}

Steps<void> Reading::CheckNotDiscarded(Tries& tries, StepState& step) {
  if (step.overran || JustOpened(step)) co_return CheckInTime(step);
  const wire::Locate nothing{
      step.reader->stream, step.epoch, step.pin, step.index, {}, {}, {}, step.life};
  SetPinned(step, true, loop_.Now());
  auto asked = liaison_.Insist<core::Plan>(tries, nothing);
  const Result<core::Plan> plan = co_await asked;
  SetPinned(step, true, loop_.Now());
  if (!plan && plan.error().code == Code::kConflict) {
    NoteRefused(*step.reader, step.pin.step, step.index);
  }
  // What the handle has of a released step is still what was put.
  if (plan || plan.error().code == Code::kAlreadyFreed) co_return Status();
  co_return Fail(ErrorOfGet(step, plan.error()));
}

Steps<core::Plan> Reading::Locate(Tries& tries, StepState& step, const core::Layout& wanted,
                                  std::vector<Digest> past_layouts, std::size_t enough) {
  if (const Status in_time = CheckInTime(step); !in_time) co_return Fail(in_time.error());
  std::optional<Foreseen> foreseen = std::exchange(step.foreseen, std::nullopt);
  // Whatever this client has done to the step since, the get must reflect.
  if (foreseen && foreseen->wanted == wanted && step.pinned &&
      step.reader->opened.contains(step.pin.step) && JustOpened(step)) {
    co_return std::move(foreseen->plan);
  }
  SetPinned(step, true, loop_.Now());  // The gateway restores a pin that has ended.
  PlanPages pages(wanted);
  while (!pages.done() && (pages.matches() < enough || pages.finished() == 0)) {
    auto asked = liaison_.Insist<core::Plan>(
        tries,
        wire::Locate{step.reader->stream, step.epoch, step.pin, step.index, pages.NextWanted(),
                     std::exchange(past_layouts, {}), pages.bookmark(), step.life});
    Result<core::Plan> page = co_await asked;
    SetPinned(step, true, loop_.Now());  // Also if an Unpin has been answered meanwhile.
    if (!page && page.error().code == Code::kConflict) {
      NoteRefused(*step.reader, step.pin.step, step.index);
    }
    if (!page) co_return Fail(ErrorOfGet(step, page.error()));
    if (Status added = pages.Add(*std::move(page)); !added) co_return Fail(added.error());
  }
  co_return pages.Take();
}

Steps<void> Reading::Release(Tries& tries, ReaderPtr reader, Step step) {
  tries.Concern(reader->stream, step);
  // The caller may take news of a rewind meanwhile.
  const auto called_in = reader->heard ? std::optional(reader->taken.epoch) : std::nullopt;
  const Result<wire::Outcome> now = co_await Resume(tries, *reader);
  if (!now) co_return Fail(now.error());
  const bool was_open = reader->opened.contains(step);
  const wire::Release release{.step = step,
                              .as_of = now->index,
                              .read_in = now->read_in,
                              .opened_at = was_open ? reader->opened.at(step).index : 0};
  const bool was_unbound = !reader->life;
  if (was_unbound) reader->life = now->life;
  const Status released =
      co_await ReleaseIn(tries, *reader, called_in.value_or(now->epoch), release);
  // The stream may be yet to begin.
  if (was_unbound && !released && released.error().code == Code::kInvalidArgument) {
    reader->life.reset();
  }
  // The step that it had open went with a salvage, and another has its number.
  co_return was_open && !released && released.error().code == Code::kDataLost ? Status() : released;
}

Steps<void> Reading::Release(Tries& tries, StepPtr step) {
  if (step->pin.consumer.observes()) co_return Status();
  tries.Concern(step->reader->stream, step->pin.step);
  const wire::Release release{
      .step = step->pin.step, .as_of = step->open_index, .opened_at = step->open_index};
  Status released = co_await ReleaseIn(tries, *step->reader, step->epoch, release);
  if (!released && IsOldNews(*step, released.error())) released = {};
  if (released) step->pinned = false;
  co_return released;
}

Steps<void> Reading::ReleaseIn(Tries& tries, ReaderState& reader, core::Epoch epoch,
                               wire::Release release) {
  const Step step = release.step;
  release.consumer = reader.consumer;
  release.saw_incomplete = reader.incomplete.contains(step);
  release.blind = reader.blind;
  release.ranks = reader.ranks;
  release.of_script = reader.of_script;
  release.archive = reader.archive;
  // A handle may be older than the steps that the reader remembers, or than a rewind.
  if (release.opened_at != 0 &&
      (epoch == reader.heard.value().epoch || reader.opened.contains(step))) {
    reader.reads.Add(step);
  }
  // A consumer that was told of the rewind again would throw away a step that never comes back.
  const Status confirmed = co_await Confirm(tries, reader);
  if (!confirmed) co_return confirmed;
  NoteReleasing(reader, step, true);
  auto submitted =
      liaison_.Submit(tries, wire::StreamCommand{reader.stream, epoch, release, reader.life});
  const Result<wire::Outcome> outcome = co_await submitted;
  NoteReleasing(reader, step, false);
  if (!outcome && outcome.error().code == Code::kConflict) {
    NoteRefused(reader, step, release.opened_at);
  }
  co_return outcome.map([&](const wire::Outcome& released) {
    SeeMarks(reader, released);
    ForgetOpened(reader, step, epoch);
    reader.incomplete.erase(step);
  });
}

Steps<void> Reading::Unpin(Tries& tries, StepPtr step) {
  if (step->pin.consumer.observes()) co_return Status();
  tries.Concern(step->reader->stream, step->pin.step);
  auto submitted = liaison_.Submit(tries, UnpinOf(*step, loop_.Now()));
  const Result<wire::Outcome> outcome = co_await submitted;
  co_return outcome.map([&](const auto&) { SetPinned(*step, false, loop_.Now()); });
}

void Reading::Abandon(StepState& step) {
  if (!step.pinned) return;
  SetPinned(step, false, loop_.Now());
  if (!step.pin.consumer.observes()) liaison_.SayGoodbye(UnpinOf(step, loop_.Now()));
}

void Reading::ListPins(wire::Ping& ping) {
  for (const StepPtr& step : pins_.Overdue(loop_.Now())) {
    step->overran = true;
    // Until the ledger knows why, the pin stays listed. Otherwise another worker could take the
    // step.
    liaison_.SayGoodbye(UnpinOf(*step, loop_.Now()),
                        [this, step](bool /*taken*/) { SetPinned(*step, false, loop_.Now()); });
  }
  ping.pins = pins_.TakeList(loop_.Now());
}

void Reading::NoteTaken(ReaderState& reader, const Error& error) {
  if (!IsNews(error)) return;
  if (--reader.news_in_calls == 0) {
    reader.taken = reader.heard.value();
    if (reader.taken != reader.confirmed) unconfirmed_.push_back(NewsTakenBy(reader));
  }
  if (error.code != Code::kRewound) return;
  reader.rewind->Clear();
  RestartOpens(reader);
}

void Reading::UndoOpen(ReaderState& reader, const Result<StepPtr>& unseen) {
  if (unseen) {
    StepState& step = **unseen;
    if (step.first_open) ForgetOpened(reader, step.pin.step, step.epoch);
    Abandon(step);
  } else if (const Error& error = unseen.error(); error.code == Code::kIncomplete && error.step) {
    reader.incomplete.erase(*error.step);
  } else if (IsNews(error)) {
    --reader.news_in_calls;
    reader.heard = reader.taken;
    reader.doubt_told = 0;
    if (error.code == Code::kRewound) reader.rewind->Clear();
  } else {
    return;
  }
  RestartOpens(reader);
}

}  // namespace sluice::client
