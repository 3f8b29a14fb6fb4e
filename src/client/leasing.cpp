// A writer's hold on its rank: opening, ending, and taking the rank back.
#include <algorithm>
#include <ranges>

#include "base/periods.h"
#include "client/session.h"
#include "client/turn.h"

namespace sluice::client {
namespace {

using core::Attachment;
using core::RankClaim;

// No lease is shorter.
constexpr Duration kLeastLease = 4 * kLongestLeaseGap;

core::StreamCommand WithdrawalOf(const WriterState& writer) {
  return {writer.stream, writer.epoch,
          core::WithdrawWriter{writer.participant, writer.token, writer.opened_at}};
}

bool MayHaveLapsed(const WriterState& writer, Duration silence) {
  const Duration timeout = writer.schema ? writer.schema->declaration().fill_timeout : Timeout();
  return silence + kLongestLeaseGap > std::max(timeout, kLeastLease);
}

}  // namespace

core::StreamCommand Session::SetWriter(const WriterState& writer, Attachment state,
                                       RankClaim claim) const {
  LogIndex opened_at = claim < RankClaim::kIfUnowned ? writer.opened_at : gateway_.seen();
  if (claim == RankClaim::kIfDetached) opened_at = writer.closes_as_of.value_or(0);
  return {writer.stream, writer.epoch,
          core::SetWriter{writer.participant, writer.token, id_, state, host_, opened_at,
                          /*dropped=*/false, claim},
          writer.life};
}

Session::Steps<Session::WriterPtr> Session::OpenWriter(Tries& tries, std::string stream,
                                                       Rank participant) {
  tries.Concern(stream);
  auto writer = std::make_shared<WriterState>(
      WriterState{.stream = stream, .participant = participant, .token = Draw<Token>()});
  Withdrawal withdrawal(*this);
  core::Outcome look;
  for (bool stands = false; !stands;) {
    auto attaching = Decide(tries, SyncOf(stream), [&](const core::Outcome& now) {
      return EpochToWriteIn(stream, now.epoch).map([&](core::Epoch epoch) {
        look = now;
        writer->epoch = epoch;
        writer->opened_at = now.index;
        withdrawal.command = WithdrawalOf(*writer);
        return SetWriter(*writer, Attachment::kAttached,
                         now.closed ? RankClaim::kTentative : RankClaim::kOpen);
      });
    });
    const Status attached = co_await attaching;
    if (!attached) co_return Fail(attached.error());
    if (!look.closed) break;
    // The open succeeds unless this is refused, so one that fails has never been confirmed.
    auto confirmed = TellBriefly(tries, SetWriter(*writer, Attachment::kAttached));
    stands = co_await confirmed;
  }
  withdrawal.command.reset();
  writer->life = look.life;
  attendance_.Add(writer->token, stream);
  writers_[writer->token] = writer;
  co_return writer;
}

void Session::UndoOpen(WriterState& unseen) {
  NoteEnded(unseen);
  SayGoodbye(WithdrawalOf(unseen));
}

Session::Steps<void> Session::EndWriter(Tries& tries, WriterPtr writer, Attachment state) {
  tries.Concern(writer->stream);
  Turn turn(loop_, *writer);
  co_await turn.reached;
  // However often it is repeated, a close spares the writers that open after its first look.
  if (state == Attachment::kClosed && !writer->closes_as_of) {
    auto looked = Submit(tries, core::Barrier{});
    const Result<core::Outcome> now = co_await looked;
    if (!now) co_return Fail(now.error());
    if (!writer->ended) writer->closes_as_of = now->index;
  }
  auto submitted = Submit(tries, SetWriter(*writer, state));
  Result<core::Outcome> outcome = co_await submitted;
  if (outcome && outcome->displaced && state == Attachment::kClosed && writer->closes_as_of) {
    auto claimed = Submit(tries, SetWriter(*writer, state, RankClaim::kIfDetached));
    outcome = co_await claimed;
  }
  co_return outcome.map([&](const auto&) { NoteEnded(*writer); });
}

void Session::Abandon(WriterState& writer) {
  if (writer.ended) return;
  NoteEnded(writer);
  // Its lease passes to a session that will never renew it.
  core::StreamCommand drop = SetWriter(writer, Attachment::kAttached);
  auto& lease = std::get<core::SetWriter>(drop.action);
  lease.session = Draw<SessionId>();
  lease.dropped = true;
  SayGoodbye(std::move(drop));
}

void Session::NoteEnded(WriterState& writer) {
  writer.ended = true;
  attendance_.Remove(writer.token);
  writers_.erase(writer.token);
}

// The leader takes a lost writer back by itself, unless its stream has gone dormant meanwhile.
void Session::OnHeardAgain(Duration silence) {
  if (silence + kLongestLeaseGap <= kLeastLease) return;
  for (const auto& entry : std::map(writers_)) {
    const WriterPtr writer = entry.second.lock();
    if (!writer || !MayHaveLapsed(*writer, silence) || std::exchange(writer->reclaiming, true)) {
      continue;
    }
    RunUnattended([&](Tries& tries) { return Reclaim(tries, writer); },
                  [writer](bool /*succeeded*/) { writer->reclaiming = false; });
  }
}

Session::Steps<core::Outcome> Session::Reclaim(Tries& tries, WriterPtr writer) {
  for (;;) {
    auto claimed = Submit(tries, SetWriter(*writer, Attachment::kAttached, RankClaim::kIfUnowned));
    Result<core::Outcome> outcome = co_await claimed;
    if (outcome) co_return outcome;
    const bool again = co_await tries.Retry(outcome.error());
    if (!again || writer->ended) co_return outcome;
  }
}

}  // namespace sluice::client
