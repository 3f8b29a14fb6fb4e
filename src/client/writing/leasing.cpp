// A writer's hold on its rank: opening, ending, and having a dropped lease back.
#include <algorithm>
#include <ranges>

#include "base/periods.h"
#include "client/writing/draft.h"
#include "client/writing/put_buffer.h"
#include "client/writing/turn.h"
#include "client/writing/writing.h"

namespace sluice::client {
namespace {

using core::Attachment;

// No lease is shorter.
constexpr Duration kLeastLease = 4 * kLongestLeaseGap;

wire::StreamCommand WithdrawalOf(const WriterState& writer) {
  return {writer.stream, writer.epoch,
          wire::WithdrawWriter{writer.participant, writer.token, writer.opened_at}};
}

bool MayHaveLapsed(const WriterState& writer, Duration silence) {
  const Duration timeout = writer.schema ? writer.schema->declaration().fill_timeout : Timeout();
  return silence + kLongestLeaseGap > std::max(timeout, kLeastLease);
}

}  // namespace

wire::StreamCommand Writing::SetWriter(const WriterState& writer, Attachment state) const {
  return {writer.stream, writer.epoch,
          wire::SetWriter{.participant = writer.participant,
                          .token = writer.token,
                          .session = liaison_.id(),
                          .state = state,
                          .host = host_,
                          .opened_at = writer.opened_at,
                          .tenure = writer.tenure,
                          .process = writer.terms.process,
                          .run = writer.terms.run,
                          .first_step = writer.terms.first_step},
          writer.life};
}

Steps<WriterPtr> Writing::OpenWriter(Tries& tries, std::string stream, Rank participant,
                                     WriterTerms terms) {
  tries.Concern(stream);
  liaison_.gateway().JoinHost();
  auto writer = std::make_shared<WriterState>(WriterState{.stream = stream,
                                                          .participant = participant,
                                                          .token = liaison_.Draw<Token>(),
                                                          .terms = terms});
  Withdrawal withdrawal(liaison_);
  wire::Outcome look;
  Result<wire::Outcome> opened;
  for (bool stands = false; !stands;) {
    auto attaching = liaison_.Decide(tries, liaison_.SyncOf(stream), [&](const wire::Outcome& now) {
      return liaison_.EpochToWriteIn(stream, now.epoch).map([&](core::Epoch epoch) {
        look = now;
        writer->epoch = epoch;
        writer->opened_at = now.index;
        withdrawal.command = WithdrawalOf(*writer);
        wire::StreamCommand open = SetWriter(*writer, Attachment::kAttached);
        std::get<wire::SetWriter>(open.action).tentative = now.closed;
        return open;
      });
    });
    opened = co_await attaching;
    if (!opened) co_return Fail(opened.error());
    if (!look.closed) break;
    // The open succeeds unless this is refused, so one that fails has never been confirmed.
    auto confirmed = liaison_.TellBriefly(tries, SetWriter(*writer, Attachment::kAttached));
    stands = co_await confirmed;
  }
  withdrawal.command.reset();
  writer->tenure = opened->tenure;
  writer->packing_pays = liaison_.has_remote_nodes();
  writer->life = look.life;
  attendance_.Add(writer->token, stream, [held = std::weak_ptr(writer)] {
    const WriterPtr state = held.lock();
    return state && TakeAwaited(*state);
  });
  writers_[writer->token] = writer;
  co_return writer;
}

Steps<WriterPtr> Writing::OpenWithoutLease(Tries& tries, std::string stream, Rank participant,
                                           WriterTerms terms) {
  tries.Concern(stream);
  auto writer = std::make_shared<WriterState>(
      WriterState{.stream = stream,
                  .participant = participant,
                  .token = core::TokenWithoutLease(stream, participant),
                  .terms = terms});
  auto looking = liaison_.Decide(tries, liaison_.SyncOf(stream), [&](const wire::Outcome& now) {
    return liaison_.EpochToWriteIn(stream, now.epoch).map([&](core::Epoch epoch) {
      writer->epoch = epoch;
      writer->life = now.life;
      writer->opened_at = now.index;
      return wire::Barrier{};
    });
  });
  const Result<wire::Outcome> looked = co_await looking;
  if (!looked) co_return Fail(looked.error());
  attendance_.Add(writer->token, stream, [] { return true; });
  co_return writer;
}

// Its program will end of the error, and the ledger must not take that for the death which its
// successor is waiting for.
io::Signal<bool> Writing::TellAlive(const Tries& tries, const WriterState& fenced) {
  return liaison_.TellBriefly(
      tries, {fenced.stream, fenced.epoch, wire::SetLost{fenced.participant, fenced.token, false},
              fenced.life});
}

void Writing::LookForTakeover(const std::string& stream, std::function<void(LogIndex)> tell) {
  liaison_.RunUnattended([&](Tries& tries) { return liaison_.Sync(tries, stream); },
                         [tell = std::move(tell)](const Result<wire::Outcome>& now) {
                           tell(now ? now->rank_taken_at : 0);
                         });
}

void Writing::UndoOpen(WriterState& unseen) {
  NoteEnded(unseen);
  liaison_.SayGoodbye(WithdrawalOf(unseen));
}

Steps<void> Writing::EndWriter(Tries& tries, WriterPtr writer, Attachment state) {
  tries.Concern(writer->stream);
  tries.Follow(writer->errand);
  Turn turn(loop_, *writer);
  co_await turn.reached;
  // A caller that has its arrays back has no other cause to wait, and would lose the step unawares.
  for (const auto& held : writer->buffers) {
    const std::shared_ptr<const PutBuffer> buffer = held.lock();
    if (const std::optional<Step> step = buffer ? buffer->UnseenStep() : std::nullopt) {
      co_return Fail(Code::kCancelled,
                     "rank {} is still open, because its put of step {} is not saved: wait for "
                     "that put, or retry it",
                     writer->participant, *step);
    }
  }
  for (const auto& [step, draft] : writer->drafts) {
    if (!draft->HoldsUnawares()) continue;
    co_return Fail(Code::kCancelled,
                   "rank {} is still open, because its draft of step {} is not saved: seal that "
                   "draft, or drop it",
                   writer->participant, step);
  }
  if (const std::optional<Step> step = writer->fixed.steps.FirstOwed()) {
    co_return Fail(Code::kCancelled,
                   "rank {} is still open, because it gave fixed arrays to step {}, which it had "
                   "sealed before: repeat the rest of that step, whose seal compares them",
                   writer->participant, *step);
  }
  for (const auto& [step, draft] : writer->drafts) draft->NoteUnmadeIn(*writer);
  if (state == Attachment::kClosed && writer->unmade && !writer->ended) {
    const Status declared = co_await DeclareUnmade(tries, *writer);
    if (!declared) co_return declared;
  }
  auto submitted = liaison_.Submit(tries, SetWriter(*writer, state));
  const Result<wire::Outcome> outcome = co_await submitted;
  if (!outcome && outcome.error().code == Code::kConflict) {
    // It has closed, and left a step that cannot open.
    writer->closed = true;
    NoteEnded(*writer);
  }
  if (!outcome && outcome.error().code != Code::kFenced) co_return Fail(outcome.error());
  if (!outcome && !writer->closed) {
    auto told = TellAlive(tries, *writer);
    co_await told;
    NoteEnded(*writer);
    co_return Fail(outcome.error());
  }
  writer->closed = writer->closed || state == Attachment::kClosed;
  NoteEnded(*writer);
  co_return Status();
}

// Readers would otherwise get a clean end, though the program meant to put another step.
Steps<void> Writing::DeclareUnmade(Tries& tries, const WriterState& writer) {
  const auto& [step, schema] = writer.unmade.value();
  const wire::Declare declare{step,
                              {{schema->digest(), schema->declaration()}},
                              gateway_.seen(),
                              writer.participant,
                              writer.tenure,
                              writer.terms.first_step,
                              /*by_close=*/true};
  auto submitted = liaison_.Submit(
      tries, wire::StreamCommand{writer.stream, writer.epoch, declare, writer.life});
  const Result<wire::Outcome> declared = co_await submitted;
  // Any other error says that the step exists, has ended or never can, or concerns the close too.
  if (declared || IsRefusalForGood(declared.error())) co_return Status();
  co_return Fail(declared.error());
}

void Writing::Abandon(WriterState& writer) {
  if (writer.ended) return;
  NoteEnded(writer);
  wire::StreamCommand drop = SetWriter(writer, Attachment::kAttached);
  std::get<wire::SetWriter>(drop.action).dropped = true;
  liaison_.SayGoodbye(std::move(drop));
}

void Writing::NoteClientClosed() {
  for (const auto& held : std::views::values(writers_)) {
    if (const WriterPtr writer = held.lock()) writer->puts_at_closing = writer->puts_queued;
  }
}

void Writing::AbandonIfUnused(const std::string& stream, Rank participant) {
  for (const auto& entry : std::map(writers_)) {
    const WriterPtr writer = entry.second.lock();
    if (writer && writer->stream == stream && writer->participant == participant &&
        writer->terms.run.unnamed && writer->puts_at_closing == writer->puts_queued &&
        writer->queue.empty() && writer->drafts.empty()) {
      Abandon(*writer);
    }
  }
}

void Writing::NoteEnded(WriterState& writer) {
  writer.ended = true;
  attendance_.Remove(writer.token);
  writers_.erase(writer.token);
}

wire::Ping Writing::TakePing() {
  for (const auto& [token, held] : writers_) {
    const WriterPtr writer = held.lock();
    if (!writer) continue;
    if (writer->withheld) attendance_.NoteAdded(token, *writer->withheld);
    for (const auto& [step, draft] : writer->drafts) {
      if (draft->TakeActivity()) attendance_.NoteAdded(token, step);
    }
  }
  return attendance_.TakePing(liaison_.id());
}

// The leader takes a lost writer back by itself, unless its stream has gone dormant meanwhile.
void Writing::OnHeardAgain(Duration silence) {
  if (silence + kLongestLeaseGap <= kLeastLease) return;
  for (const auto& entry : std::map(writers_)) {
    const WriterPtr writer = entry.second.lock();
    if (!writer || !MayHaveLapsed(*writer, silence) || std::exchange(writer->reclaiming, true)) {
      continue;
    }
    liaison_.RunUnattended([&](Tries& tries) { return Reclaim(tries, writer); },
                           [writer](const auto& /*outcome*/) { writer->reclaiming = false; });
  }
}

Steps<wire::Outcome> Writing::Reclaim(Tries& tries, WriterPtr writer) {
  for (;;) {
    auto claimed = liaison_.Submit(tries, SetWriter(*writer, Attachment::kAttached));
    Result<wire::Outcome> outcome = co_await claimed;
    if (outcome) co_return outcome;
    const bool again = co_await tries.Retry(outcome.error());
    if (!again || writer->ended) co_return outcome;
  }
}

}  // namespace sluice::client
