#include "node/gateway/gateway.h"

#include <algorithm>
#include <ranges>

#include "core/cluster/disk_copies.h"
#include "core/recovery/withheld_steps.h"
#include "core/steps/skips.h"
#include "core/steps/verdicts.h"
#include "core/steps/workers.h"
#include "node/gateway/enclosures.h"
#include "node/gateway/plan_room.h"
#include "node/gateway/translation.h"
#include "node/timeouts.h"

namespace sluice::node {
namespace {

// Time enough for the leader to hear that a put is about to time out, and to make room for it.
constexpr Duration kLastChance = 3s;
// A put may wait for ever, and leaders come and go meanwhile.
constexpr Duration kRemindLeaderAfter = 10s;
// Most waits for room are brief, and telling each put why would double the replies. One that is
// near its deadline is told at once, since the reason may stand long in a busy link's queue.
constexpr Duration kBriefWait = 100ms;
constexpr Duration kNearDeadline = 10s;
// A step that has outgrown its window waits so long for a backlog to be released.
constexpr Duration kAdviseAfter = 5s;
// Well within the time for which the leader keeps an idle stream's room.
constexpr Duration kAwaitPeriod = 10s;
// Even a call that will not wait for room is given the time for a sync.
constexpr Duration kLeastDiskPatience = 400ms;
// Nor is a complete step refused because its catalog takes a moment to return.
constexpr Duration kLeastCatalogPatience = 1s;
// For other workers to take a step, before the one that dropped it is told that it is left.
constexpr Timeout kLeftForOthers = 3s;
// In place of a stream's name, which is never empty.
const std::string kDiskSleepers;
// Nor does it have a NUL.
std::string OutageSleepers() { return {'\0'}; }
std::string TickSleepers() { return {'\0', 't'}; }
std::string SilentSleepers() { return {'\0', 's'}; }

// Of an overdue step. A reader that calls again after kIncomplete waits once more. Where no rank
// can finish the step, that only keeps a program that calls in a loop from spinning.
Timeout WaitBeforeTelling(const core::Stream& stream, const core::StagedStep& staged,
                          const wire::Open& open) {
  constexpr Timeout kPace = 500ms;
  if (!open.known_incomplete.contains(staged.step)) return {};
  Timeout wait = staged.declaration().fill_timeout;
  if (core::IsCutOffByRewind(stream, staged)) wait = std::min(wait, kPace);
  return wait - std::clamp(open.waited, Timeout(), wait);
}

bool TellsOfDroppedStep(const wire::Open& open, const Error& why) {
  return why.code == Code::kConflict && why.step && open.dropped.contains(*why.step);
}

// A call may end before other workers have had their time.
Error ErrorFor(const wire::Open& open, Error why) {
  if (!TellsOfDroppedStep(open, why) || open.dropped_for >= kLeftForOthers) return why;
  return {Code::kNotYet, std::move(why.message)};
}

bool Holds(const core::StagedStep& staged, const wire::Pin& pin) {
  const auto found = staged.opens.pins.find({pin.consumer, pin.token});
  return found != staged.opens.pins.end() && found->second.serial >= pin.serial;
}

// Any other error shows in the replica too, where the caller looks next.
bool IsRefusalOfPin(const core::Outcome& outcome) {
  return outcome.error &&
         (outcome.error->code == Code::kCancelled || outcome.error->code == Code::kBackpressure);
}

// Whether a put that must wait for room should first make its step `filling` again. Only a step
// that has been admitted can expire while the put waits, and then for another rank's sake.
bool Revives(const core::Stream& stream, const core::StagedStep& staged, Rank rank,
             bool asked_ledger) {
  return core::IsBackFromLateness(stream, staged, rank) ||
         (staged.fill.expired && !staged.fill.late && !(staged.room.reservation && asked_ledger));
}

Error WhyNotOnDisk(const core::Overview& state) {
  const auto is_left = [](const core::Node& node) { return !node.dead && !node.removed; };
  const bool are_few = core::DiskSpread(state, is_left).size() <= core::DisksThatMayBeLost(state);
  return {Code::kUnavailable,
          fmt::format("the call waits for the nodes to write the ledger to their own folders; {}",
                      are_few ? "too few are left for that to last, so start or add others"
                              : "if it goes on, see their logs for a full or failing disk")};
}

}  // namespace

// A pin taken for a client, which ends unless the client is told of it.
class Gateway::TentativePin {
 public:
  explicit TentativePin(Proposer& proposer) : proposer_(proposer) {}
  TentativePin(const TentativePin&) = delete;
  TentativePin& operator=(const TentativePin&) = delete;
  ~TentativePin() { End(); }

  core::Command Take(const wire::Open& open, core::Pin pin) {
    if (unpin_ && std::get<core::Unpin>(unpin_->action).pin.step != pin.step) End();
    unpin_ = {open.stream, open.epoch, core::Unpin{pin, /*unseen=*/true}};
    return core::StreamCommand{open.stream, open.epoch, std::move(pin), open.life};
  }
  void Keep() { unpin_.reset(); }
  // The command that ends it, for a caller that will await that.
  std::optional<core::StreamCommand> Give() { return std::exchange(unpin_, std::nullopt); }

 private:
  void End() {
    if (std::optional<core::StreamCommand> unpin = Give()) proposer_.Propose(std::move(*unpin));
  }

  Proposer& proposer_;
  std::optional<core::StreamCommand> unpin_;
};

// When an open or a peek stops waiting, and says what it has found.
class Gateway::OpenClock {
 public:
  OpenClock(const Gateway& gateway, Instant deadline)
      : gateway_(gateway), began_(gateway.self_.loop.Now()), deadline_(deadline) {}

  [[nodiscard]] Instant began() const { return began_; }

  Instant AnswerAt(wire::Open& open, const Result<const core::StagedStep*>& found) {
    if (!found && TellsOfDroppedStep(open, found.error())) {
      const Instant now = gateway_.self_.loop.Now();
      left_until_ = std::min(left_until_, now + kLeftForOthers);
      if (now >= left_until_) open.dropped_for = kLeftForOthers;
      return std::min(deadline_, left_until_);
    }
    left_until_ = Instant::max();
    if (!found) return IsRetryable(found.error().code) ? deadline_ : began_;
    const core::StagedStep& staged = **found;
    if (staged.complete()) return began_;
    if (!core::IsOverdue(staged)) return deadline_;
    return std::min(deadline_,
                    began_ + WaitBeforeTelling(gateway_.lookups_.StreamOf(staged), staged, open));
  }

 private:
  const Gateway& gateway_;
  Instant began_;
  Instant deadline_;
  Instant left_until_ = Instant::max();
};

Gateway::Gateway(const Self& self, const core::State& state, Proposer& proposer, const Feed& feed,
                 store::Store& store, ReplyRoom& replies, std::function<std::size_t()> unsent_bytes)
    : self_(self),
      state_(state),
      lookups_(state),
      proposer_(proposer),
      feed_(feed),
      store_(store),
      replies_(replies),
      courier_(self, state, proposer, feed),
      forerunner_(self, state, proposer, store),
      catalogs_(state, proposer),
      unsent_bytes_(std::move(unsent_bytes)) {}

Gateway::Answer Gateway::Serve(core::Command command, Instant deadline) {
  if (std::holds_alternative<core::SetQuota>(command) ||
      std::holds_alternative<core::ImportDormant>(command)) {
    auto lasting = SubmitToLast(std::move(command), {}, core::Awaits::kStream, deadline);
    co_return co_await lasting;
  }
  auto applied = Submit(std::move(command));
  co_return ForClient(co_await applied);
}

Gateway::Answer Gateway::Serve(core::StreamCommand command, Instant deadline) {
  const core::Awaits awaits = core::AwaitedBy(command.action);
  if (awaits == core::Awaits::kNothing) return Serve(core::Command(std::move(command)), deadline);
  std::string stream = command.stream;
  const bool discards = std::holds_alternative<core::Abort>(command.action) ||
                        std::holds_alternative<core::Rewind>(command.action) ||
                        std::holds_alternative<core::Retire>(command.action) ||
                        std::holds_alternative<core::Unsubscribe>(command.action);
  Answer answer = SubmitToLast(std::move(command), std::move(stream), awaits, deadline);
  return discards ? OnceReadersKnow(std::move(answer)) : std::move(answer);
}

Gateway::Answer Gateway::OnceReadersKnow(Answer answer) {
  wire::Reply::What reply = co_await answer;
  auto over = io::Sleep(self_.loop, wire::kForeseenLasts);
  co_await over;
  co_return reply;
}

Gateway::Answer Gateway::Serve(core::Attest attest, Instant deadline) {
  return SubmitToLast(attest, {}, core::Awaits::kEra, deadline);
}

Gateway::Answer Gateway::SubmitToLast(core::Command command, std::string stream,
                                      core::Awaits awaits, Instant deadline) {
  auto applied = Submit(std::move(command));
  const core::Outcome outcome = co_await applied;
  const LogIndex entry = outcome.error ? 0 : lookups_.EntryAwaited(stream, awaits);
  auto lasting = OnceOnDisk(entry, ForClient(outcome), outcome.index, deadline);
  co_return co_await lasting;
}

Gateway::Answer Gateway::TellReader(const std::string& stream, wire::Reply::What answer,
                                    Instant deadline, bool resumes) {
  const auto* error = std::get_if<Error>(&answer);
  const core::Awaits awaits =
      core::AwaitedByReader(error != nullptr ? std::optional(error->code) : std::nullopt, resumes);
  return OnceOnDisk(lookups_.EntryAwaited(stream, awaits), std::move(answer), state_.index,
                    deadline);
}

Gateway::Answer Gateway::OnceOnDisk(LogIndex entry, wire::Reply::What answer, LogIndex as_of,
                                    Instant deadline) {
  const Instant give_up_at = std::max(deadline, self_.loop.Now() + kLeastDiskPatience);
  while (!core::MayAcknowledge(state_, entry)) {
    if (self_.loop.Now() >= give_up_at) co_return WhyNotOnDisk(state_);
    auto written = Changed(kDiskSleepers, give_up_at);
    co_await written;
  }
  if (state_.era_began_at <= as_of) co_return answer;
  co_return Error{Code::kUnavailable, "the ledger was salvaged during the call; try again"};
}

Gateway::Answer Gateway::Serve(wire::Begin begin, Instant deadline, Intake::Room room,
                               OnHeld on_held) {
  const Instant arrived = self_.loop.Now();
  const Courier::Room parcel_room = begin.parcel ? courier_.MakeRoom(*begin.parcel) : nullptr;
  if (!parcel_room) begin.parcel.reset();
  if (const std::optional<Destination> guess = GuessDestination(begin)) {
    Declare(begin);  // The commit follows it, and fails if that does.
    auto delivering = courier_.Deliver(begin, *guess);
    const bool committed = co_await delivering;
    forerunner_.NoteOutcome(committed);
    if (committed) co_return Committed({.generation = guess->generation}, begin.participant);
  }
  wire::Reply::What answer = co_await AwaitRoom(begin, deadline, room, on_held);
  room.reset();
  auto* grant = std::get_if<wire::Grant>(&answer);
  if (begin.parcel && grant != nullptr && !grant->refusal && !grant->needs_body &&
      !grant->repeat_only && !grant->lease_dropped && !InOutage()) {
    begin.parcel->spent_ms += (self_.loop.Now() - arrived) / 1ms;
    const Destination granted =
        DestinationIn(*lookups_.FindLive(grant->generation), begin.participant);
    auto delivering = courier_.Deliver(begin, granted);
    const bool committed = co_await delivering;
    if (committed) co_return Committed(std::move(*grant), begin.participant);
  }
  co_return answer;
}

wire::Grant Gateway::Committed(wire::Grant grant, Rank participant) const {
  grant.committed = true;
  if (const core::StagedStep* staged = lookups_.FindLive(grant.generation)) {
    grant.reader_at = GatewayOfReader(*staged, participant);
  }
  if (grant.fingerprint == 0) grant.fingerprint = lookups_.FingerprintOf(grant.generation);
  return grant;
}

std::optional<Destination> Gateway::GuessDestination(const wire::Begin& begin) {
  if (!begin.parcel || InOutage()) return std::nullopt;
  const std::optional<Destination> guess = forerunner_.Guess(begin);
  return guess && !lookups_.ObjectionTo(begin) ? guess : std::nullopt;
}

io::Coroutine<Status> Gateway::AwaitOwnRun(const wire::Begin& begin, Instant deadline,
                                           OnHeld& on_held) {
  constexpr Duration kLookEvery = 50ms;  // A repeat changes nothing that others sleep on.
  for (bool current = false, told = false;;) {
    std::optional<core::Objection> objection = lookups_.ObjectionTo(begin);
    if (!objection) {
      held_puts_.Forget(begin);
      co_return Status();
    }
    const Instant now = self_.loop.Now();
    const bool is_patient = held_puts_.Waited(begin, *objection, now) < objection->patience;
    if (is_patient && !std::exchange(told, true)) on_held(objection->WhileWaiting());
    if (is_patient && now < deadline) {
      current = false;
      auto moment = io::Sleep(self_.loop, std::min(kLookEvery, deadline - now));
      co_await moment;
    } else if (is_patient && objection->refusal.code != Code::kInvalidArgument) {
      co_return Fail(objection->WhileWaiting());
    } else if (std::exchange(current, true)) {
      held_puts_.Forget(begin);
      co_return Fail(std::move(objection->refusal));
    } else {
      auto synced = CatchUp();
      co_await synced;
    }
  }
}

Gateway::Answer Gateway::AwaitRoom(wire::Begin& begin, Instant deadline, Intake::Room& room,
                                   OnHeld& on_held) {
  std::optional<core::Named<Declaration>>& declaration = begin.declare.declaration;
  // Thousands of these may wait, so none keeps its copy. The client is asked for it again if need
  // be.
  const auto drop_body = [&] {
    if (declaration) declaration->body.reset();
    room.reset();
  };
  const Instant began = self_.loop.Now();
  Instant advise_at = Instant::max();
  std::optional<bool> told_agreed;  // A put may wait for its step's declaration, and then for room.
  for (bool asked_ledger = false;;) {
    if (!declaration || asked_ledger || lookups_.HasDeclaration(declaration->digest) ||
        InOutage()) {
      drop_body();
    }
    if (lookups_.ObjectionTo(begin)) {
      drop_body();
      auto waiting = AwaitOwnRun(begin, deadline, on_held);
      if (Status may = co_await waiting; !may) co_return std::move(may.error());
      continue;
    }
    // A stale grant is harmless, because the commit goes through the log.
    const Result<const core::StagedStep*> found = lookups_.StagedStepFor(begin);
    if (found && !(*found)->catalog.present()) {
      auto returning = AwaitCatalog(**found, began, deadline);
      if (Status coming = co_await returning; !coming) co_return std::move(coming.error());
      continue;
    }
    if (!declaration && found && !MayDescribe(**found)) {
      auto later = NextTick();
      co_await later;
      continue;
    }
    const bool agreed = found && (!declaration || declaration->digest == (*found)->declared);
    const LogIndex in_use = agreed ? lookups_.EntryAwaited(begin.stream, core::Awaits::kUse) : 0;
    if (!core::MayAcknowledge(state_, in_use)) {
      auto lasting = OnceOnDisk(in_use, wire::Outcome(), state_.index, deadline);
      wire::Reply::What answer = co_await lasting;
      if (std::holds_alternative<Error>(answer)) co_return answer;
      continue;
    }
    if (auto answer = agreed ? lookups_.GrantFor(**found, begin) : std::nullopt)
      co_return std::move(*answer);

    const bool waits = agreed ? core::PutsWait(**found)
                              : !declaration && asked_ledger && found.error().code == Code::kNotYet;
    if (waits && !(agreed &&
                   Revives(lookups_.StreamOf(**found), **found, begin.participant, asked_ledger))) {
      const Instant last_chance = deadline - kLastChance;
      if (agreed) NoteLastChance((*found)->generation, last_chance);
      const Instant now = self_.loop.Now();
      const auto why = [&] { return agreed ? lookups_.NoRoom(**found) : found.error(); };
      if (now >= deadline) co_return why();
      const Instant tell_at = std::min(began + kBriefWait, deadline - kNearDeadline);
      if (now >= tell_at && std::exchange(told_agreed, agreed) != agreed) on_held(why());
      std::optional<Error> advice = agreed ? lookups_.WhatToDeclare(**found) : std::nullopt;
      advise_at = advice ? std::min(advise_at, now + kAdviseAfter) : Instant::max();
      if (now >= advise_at) co_return wire::Grant{.refusal = std::move(advice)};
      // A new leader has not heard of it, so it is told again when the time comes.
      auto changed = Changed(begin.stream, std::min({now < last_chance ? last_chance : deadline,
                                                     now < tell_at ? tell_at : deadline,
                                                     now + kRemindLeaderAfter, advise_at}));
      co_await changed;
      continue;
    }
    if (InOutage()) {
      auto over = Changed(OutageSleepers(), Instant::max());
      co_await over;
      continue;
    }
    auto declared = Declare(begin);
    if (declaration) declaration->body.reset();
    core::Outcome outcome = co_await declared;
    // That may be about another rank, whose request went for both. The next look tells.
    if (outcome.error && outcome.error->code == Code::kFenced) continue;
    asked_ledger = true;
    if (outcome.error) co_return std::move(*outcome.error);
    if (outcome.needs_body) co_return wire::Grant{.needs_body = true};
  }
}

Gateway::Answer Gateway::Serve(wire::Open open, Instant deadline, const Instant& heard_at) {
  return open.peeks ? Peek(std::move(open), deadline) : Open(std::move(open), deadline, heard_at);
}

Gateway::Answer Gateway::Peek(wire::Open open, Instant deadline) {
  OpenClock clock(*this, deadline);
  Generation noted{};
  for (bool current = false;;) {
    const Result<const core::StagedStep*> found = lookups_.StagedStepFor(open);
    if (found && ((*found)->complete() || PassesOver(open, **found))) co_return wire::Outcome();
    if (found) {
      const core::StagedStep& staged = **found;
      open.pin.step = staged.step;
      if (!staged.has_room() && !staged.opens.awaited && !InOutage() &&
          std::exchange(noted, staged.generation) != staged.generation) {
        proposer_.Propose(core::StepCommand{noted, core::NoteAwaitedStep{}});
      }
    } else if (found.error().code == Code::kNotYet) {
      NoteAwaited(open.stream);
    }
    if (const Instant answer_at = clock.AnswerAt(open, found); self_.loop.Now() < answer_at) {
      auto changed = AwaitStep(open, answer_at);
      co_await changed;
      continue;
    }
    Error why = found ? lookups_.WhyUnfinished(**found) : ErrorFor(open, found.error());
    if (!IsRetryable(why.code) && why.code != Code::kEndOfStream) co_return wire::Outcome();
    if (std::exchange(current, true)) {
      auto telling = TellReader(open.stream, std::move(why), deadline);
      co_return co_await telling;
    }
    auto synced = CatchUp();
    co_await synced;
  }
}

bool Gateway::PassesOver(const wire::Open& open, const core::StagedStep& staged) const {
  return open.next_after && open.known_incomplete.contains(staged.step) &&
         core::IsCutOffByRewind(lookups_.StreamOf(staged), staged);
}

Gateway::Submitted Gateway::GiveUp(const wire::Open& open, Step step) {
  const core::Release release{.step = step,
                              .consumer = open.pin.consumer,
                              .saw_incomplete = true,
                              .as_of = state_.index,
                              .ranks = open.ranks};
  return Submit(core::StreamCommand{open.stream, open.epoch, release, open.life});
}

io::Signal<bool> Gateway::AwaitStep(const wire::Open& open, Instant deadline) {
  if (const auto awaited = lookups_.RoomAwaitedBy(open)) {
    NoteLastChance(awaited->first, self_.loop.Now() + awaited->second);
  }
  return Changed(open.stream, deadline);
}

// Thousands of these may wait, so whatever needs a large frame is left to Conclude.
Gateway::Answer Gateway::Open(wire::Open open, Instant deadline, const Instant& heard_at) {
  std::uint32_t races_lost = 0;
  TentativePin pin(proposer_);
  OpenClock clock(*this, deadline);
  std::optional<Step> passed_over;
  for (bool current = false, pinned_early = false;;) {
    const Result<const core::StagedStep*> found = lookups_.StagedStepFor(open, races_lost);
    const std::optional<Step> cut_off =
        found && PassesOver(open, **found) ? (*found)->step : lookups_.GivenUpBeforeRewind(open);
    if (cut_off > passed_over) {
      passed_over = cut_off;
      auto given_up = GiveUp(open, cut_off.value());
      co_await given_up;
      continue;
    }
    const Instant give_up_at = clock.AnswerAt(open, found);
    if (found) {
      // Pinning ahead of the last seal takes the log off the path from that seal to the reader.
      const core::StagedStep& staged = **found;
      open.pin.step = staged.step;
      if (!Holds(staged, open.pin) && InOutage()) {
        auto over = Changed(OutageSleepers(), Instant::max());
        co_await over;
        continue;
      }
      // The pin would only lapse, having counted as a delivery.
      if (!Holds(staged, open.pin) && self_.loop.Now() - heard_at > Timeouts(state_).writer_lease) {
        auto later = Changed(SilentSleepers(), self_.loop.Now() + kBriefWait);
        co_await later;
        continue;
      }
      if (!Holds(staged, open.pin)) {
        auto pinned = SubmitPin(open, pin);
        core::Outcome outcome = co_await pinned;
        if (IsRefusalOfPin(outcome)) co_return std::move(outcome.error).value();
        if (outcome.error && outcome.error->code == Code::kConflict) ++races_lost;
        current = true;
        continue;
      }
      if (!staged.catalog.present()) {
        auto returning = AwaitCatalog(**found, clock.began(), deadline);
        if (Status coming = co_await returning; !coming) co_return std::move(coming.error());
        continue;
      }
      current = current || staged.complete();
    }
    if (!found &&
        (found.error().code == Code::kNotYet || found.error().code == Code::kProducerLost)) {
      NoteAwaited(open.stream);
    }
    if (!found && found.error().code == Code::kNotYet && self_.loop.Now() < give_up_at &&
        !std::exchange(pinned_early, true)) {
      if (std::optional<Submitted> pinned = PinEarly(open, pin)) co_await *pinned;
    } else if (self_.loop.Now() < give_up_at) {
      auto changed = AwaitStep(open, give_up_at);
      co_await changed;
    } else if (!std::exchange(current, true)) {
      auto synced = CatchUp();
      co_await synced;
    } else {
      const auto held_for = std::chrono::floor<Timeout>(self_.loop.Now() - clock.began());
      auto concluding = Conclude(open, found, pin, deadline);
      std::optional<wire::Reply::What> answer = co_await concluding;
      if (auto* opened = answer ? std::get_if<wire::Opened>(&*answer) : nullptr)
        opened->held_for = held_for;
      if (answer) co_return std::move(*answer);
    }
  }
}

Gateway::Submitted Gateway::SubmitPin(const wire::Open& open, TentativePin& pin) {
  return Submit(pin.Take(open, PinFor(open)));
}

core::Pin Gateway::PinFor(const wire::Open& open) const {
  core::Pin pin = ForLedger(open.pin);
  pin.as_of = state_.index;
  pin.takes = open.role != wire::ReaderRole::kRank;
  pin.limits = open.limits;
  pin.worker = open.worker;
  if (ExpectsLittle(open)) pin.gateway = self_.id();
  return pin;
}

std::optional<Gateway::Submitted> Gateway::PinEarly(const wire::Open& open, TentativePin& pin) {
  if (!ExpectsLittle(open) || InOutage()) return std::nullopt;
  const std::optional<Step> step = lookups_.StepToPinEarly(open);
  if (!step) return std::nullopt;
  core::Pin early = PinFor(open);
  early.step = *step;
  early.early = true;
  return Submit(pin.Take(open, std::move(early)));
}

io::Coroutine<std::optional<wire::Reply::What>> Gateway::Conclude(
    const wire::Open& open, const Result<const core::StagedStep*>& found, TentativePin& pin,
    Instant deadline) {
  if (found && (*found)->complete()) {
    const core::StagedStep& staged = **found;
    wire::Opened opened = lookups_.OpenedOf(staged, open.known_declaration, open.expected);
    opened.notable = core::IsNotable(lookups_.StreamOf(staged), staged, open.pin.consumer);
    opened.skipped =
        core::SkippedBefore(lookups_.StreamOf(staged), open.pin.consumer.group, staged.step);
    opened.ended = lookups_.EndedAmong(open, staged);
    if (lookups_.KnowsOfDoubt(open, staged)) opened.doubted_since = 0;
    opened.delivery = lookups_.DeliveryFor(open, staged);
    const bool must_last = open.resumes || !opened.skipped.empty() ||
                           (opened.delivery > 1 && staged.lasting()) ||
                           core::BeginningMustLast(staged, open.pin.consumer.group);
    auto telling = TellReader(open.stream, std::move(opened), deadline, must_last);
    wire::Reply::What answer = co_await telling;
    auto describing = Describe(answer, open.known_declaration);
    co_await describing;
    auto* told = std::get_if<wire::Opened>(&answer);
    if (told == nullptr) co_return answer;
    pin.Keep();
    if (told->plan && PageSizeWith(unsent_bytes_()) > kLeastPage) {
      told->enclosed = Enclose(self_.id(), store_, *told->plan);
    }
    co_return answer;
  }
  Error why = found ? lookups_.WhyUnfinished(**found) : ErrorFor(open, found.error());
  // A pin that is there at the last seal counts as a read, and the group could not give up.
  if (auto unpin = found && why.code == Code::kIncomplete ? pin.Give() : std::nullopt) {
    const Generation generation = (*found)->generation;
    auto unpinned = Submit(std::move(*unpin));
    co_await unpinned;
    const core::StagedStep* staged = lookups_.FindLive(generation);
    if (staged != nullptr && staged->complete()) co_return std::nullopt;
  }
  auto telling = TellReader(open.stream, std::move(why), deadline);
  co_return co_await telling;
}

io::Coroutine<bool> Gateway::Describe(wire::Reply::What& answer, const Digest& known) {
  auto* opened = std::get_if<wire::Opened>(&answer);
  if (opened == nullptr || opened->declaration.digest == known) co_return false;
  for (const core::StagedStep* staged = lookups_.FindLive(opened->generation);
       staged != nullptr && !MayDescribe(*staged); staged = lookups_.FindLive(opened->generation)) {
    auto later = NextTick();
    co_await later;
  }
  opened->declaration.body = lookups_.DeclarationOf(*opened);
  if (opened->declaration.body) co_return true;
  answer = Error{Code::kUnavailable,
                 "the step ended or was put away while it was being opened; try again"};
  co_return false;
}

io::Coroutine<Status> Gateway::AwaitCatalog(const core::StagedStep& staged, Instant began,
                                            Instant deadline) {
  const Generation generation = staged.generation;
  const Instant give_up_at = std::max(deadline, began + kLeastCatalogPatience);
  if (catalogs_.WhyAbsent(staged).code == Code::kDataLost) {
    // A holder may have found its pages since, or the step may be over.
    auto synced = CatchUp();
    co_await synced;
    const core::StagedStep* still = lookups_.FindLive(generation);
    if (still == nullptr || still->catalog.present()) co_return Status();
    Error why = catalogs_.WhyAbsent(*still);
    co_return why.code == Code::kDataLost ? Fail(std::move(why)) : Status();
  }
  if (self_.loop.Now() >= give_up_at) co_return Fail(catalogs_.WhyAbsent(staged));
  catalogs_.Request(generation);
  auto changed = Changed(staged.stream, give_up_at);
  co_await changed;
  co_return Status();
}

bool Gateway::MayDescribe(const core::StagedStep& staged) const {
  return !lookups_.HasLongDeclaration(staged) ||
         HasRoomForLongReply(unsent_bytes_(), self_.info.memory_bytes);
}

io::Signal<bool> Gateway::NextTick() { return Changed(TickSleepers(), self_.loop.Now()); }

Gateway::Answer Gateway::Serve(wire::Observe observe, Instant deadline) {
  const Instant began = self_.loop.Now();
  auto synced = CatchUp();
  co_await synced;
  for (;;) {
    const Result<const core::StagedStep*> found = lookups_.StagedStepFor(observe);
    if (found && !(*found)->catalog.present()) {
      auto returning = AwaitCatalog(**found, began, deadline);
      if (Status coming = co_await returning; !coming) co_return std::move(coming.error());
      continue;
    }
    if (found && (*found)->complete()) {
      wire::Opened opened = lookups_.OpenedOf(**found, observe.known_declaration);
      const auto declared = std::ssize((*found)->declaration().consumers);
      for (const core::GroupProgress& group :
           std::views::take((*found)->holders.groups, declared)) {
        opened.released.push_back(group.released.Members());
      }
      auto telling = TellReader(observe.stream, std::move(opened), deadline);
      wire::Reply::What answer = co_await telling;
      auto describing = Describe(answer, observe.known_declaration);
      co_await describing;
      co_return answer;
    }
    Error why = found ? lookups_.WhyUnfinished(**found) : found.error();
    if (!IsRetryable(why.code) || self_.loop.Now() >= deadline) {
      auto telling = TellReader(observe.stream, std::move(why), deadline);
      co_return co_await telling;
    }
    auto changed = Changed(observe.stream, deadline);
    co_await changed;
  }
}

Gateway::Answer Gateway::Serve(wire::ListSteps list, Instant deadline) {
  auto synced = CatchUp();
  co_await synced;
  constexpr std::size_t kNumbersPerLine = 32;
  auto entering =
      replies_.Enter(list.group.empty() ? lookups_.CountSteps(list.stream) / kNumbersPerLine : 0);
  const ReplyRoom::Turn turn = co_await entering;
  if (Status served = core::CheckServed(state_, list.stream); !served) co_return served.error();
  if (list.group.empty()) co_return lookups_.CompleteSteps(list.stream);
  auto telling = TellReader(list.stream, lookups_.SkippedSteps(list), deadline, /*resumes=*/true);
  co_return co_await telling;
}

Gateway::Answer Gateway::Serve(wire::CheckLoss check, Instant /*deadline*/) {
  auto synced = CatchUp();
  core::Outcome outcome = co_await synced;
  if (Status proven = lookups_.CheckLoss(check.generation); !proven) outcome.error = proven.error();
  co_return ForClient(std::move(outcome));
}

Gateway::Answer Gateway::Serve(wire::ReadStream read, Instant /*deadline*/) {
  auto synced = CatchUp();
  co_await synced;
  auto entering = replies_.Enter(lookups_.LinesOfImage(read));
  const ReplyRoom::Turn turn = co_await entering;
  if (Status served = core::CheckServed(state_, read.stream); !served) co_return served.error();
  co_return lookups_.ImageOf(read);
}

Gateway::Answer Gateway::Serve(wire::Locate locate, Instant deadline) {
  const Instant began = self_.loop.Now();
  if (state_.index < locate.index) {
    auto synced = CatchUp();
    co_await synced;
  }
  Result<const core::StagedStep*> found = lookups_.StagedStepFor(locate);
  for (; found; found = lookups_.StagedStepFor(locate)) {
    if (!(*found)->catalog.present()) {
      auto returning = AwaitCatalog(**found, began, deadline);
      if (Status coming = co_await returning; !coming) co_return std::move(coming.error());
      continue;
    }
    if (locate.pin.consumer.observes() || Holds(**found, locate.pin)) break;
    // The lease lapsed, perhaps while the client was paused. It is reading again.
    locate.pin.as_of = state_.index;
    core::Pin pin = ForLedger(locate.pin);
    pin.held_at = locate.index;
    auto pinned =
        Submit(core::StreamCommand{locate.stream, locate.epoch, std::move(pin), locate.life});
    core::Outcome outcome = co_await pinned;
    const bool is_anothers = outcome.error && outcome.error->code == Code::kConflict;
    if (IsRefusalOfPin(outcome) || is_anothers) co_return std::move(outcome.error).value();
  }
  if (!found) {
    auto telling = TellReader(locate.stream, std::move(found.error()), deadline);
    co_return co_await telling;
  }
  if (!(*found)->complete() || !core::Matches(locate.wanted, (*found)->declaration())) {
    co_return Error{Code::kInvalidArgument, (*found)->Name() + ": the get does not match it"};
  }
  co_return core::PlanFor(**found, locate.wanted, locate.past_layouts,
                          {locate.from, PageSizeWith(unsent_bytes_())});
}

Gateway::Answer Gateway::Serve(wire::Inspect inspect, Instant deadline) {
  const Instant began = self_.loop.Now();
  if (state_.index < inspect.index) {
    auto synced = CatchUp();
    co_await synced;
  }
  const wire::Begin begin{inspect.stream, inspect.epoch, {inspect.step}};
  Result<const core::StagedStep*> found = lookups_.StagedStepFor(begin);
  for (; found && !(*found)->catalog.present(); found = lookups_.StagedStepFor(begin)) {
    auto returning = AwaitCatalog(**found, began, deadline);
    if (Status coming = co_await returning; !coming) co_return std::move(coming.error());
  }
  if (!found) co_return std::move(found.error());
  if (lookups_.FindLive((*found)->generation) == nullptr) {
    co_return Error{Code::kUnavailable,
                    (*found)->Name() + " was freed during a check of its lists"};
  }
  if (!core::Matches(inspect.wanted, (*found)->declaration())) {
    co_return Error{Code::kInvalidArgument, (*found)->Name() + ": the boxes do not match it"};
  }
  co_return core::PlanFor(**found, inspect.wanted, {},
                          {inspect.from, PageSizeWith(unsent_bytes_())});
}

Gateway::Answer Gateway::Serve(wire::Disown disown, Instant /*deadline*/) {
  auto applied = Submit(core::StepCommand{disown.generation, core::Fence{disown.put}});
  co_return ForClient(co_await applied);
}

void Gateway::NoteAwaited(const std::string& stream) {
  if (!lookups_.IsFinished(stream) || InOutage()) return;
  if (awaited_.try_emplace(stream, self_.loop.Now() + kAwaitPeriod).second) {
    proposer_.Propose(core::AwaitStream{stream});
  }
}

void Gateway::OnDiskProgress() { Wake(kDiskSleepers); }

void Gateway::Tick() {
  ReviewOutage();
  if (!InOutage()) forerunner_.Tick();
  std::erase_if(awaited_, [&](const auto& entry) { return entry.second <= self_.loop.Now(); });
  held_puts_.Tick(self_.loop.Now());
  sleepers_.Tick();
}

void Gateway::NoteLastChance(Generation generation, Instant last_chance) {
  Instant& first = last_chances_.try_emplace(generation, last_chance).first->second;
  first = std::min(first, last_chance);
}

std::vector<std::pair<Generation, Timeout>> Gateway::TakePatience() {
  std::vector<std::pair<Generation, Timeout>> patience;
  for (const auto& [generation, last_chance] : std::exchange(last_chances_, {})) {
    const Duration left = std::max(last_chance - self_.loop.Now(), Duration::zero());
    patience.emplace_back(generation, std::chrono::floor<Timeout>(left));
  }
  return patience;
}

bool Gateway::TakesCommands() const { return feed_.Current() && !proposer_.Stuck(); }

// It lasts until the calls that have waited are woken, so that no later command overtakes theirs.
bool Gateway::InOutage() const {
  return !TakesCommands() || !deferred_.empty() || sleepers_.Has(OutageSleepers());
}

Gateway::Submitted Gateway::Submit(core::Command command) {
  Submitted applied;
  if (InOutage()) {
    applied.deferred = std::make_shared<Deferred>(Deferred{std::move(command), applied.Setter()});
    deferred_.push_back(applied.deferred);
  } else {
    proposer_.Propose(std::move(command), applied.Setter());
  }
  return applied;
}

Gateway::Submitted Gateway::CatchUp() { return Submit(core::Barrier{}); }

void Gateway::ReviewOutage() {
  std::erase_if(deferred_, [](const auto& call) { return call.expired(); });
  if (!TakesCommands()) return;
  for (const std::weak_ptr<Deferred>& call : std::exchange(deferred_, {})) {
    const std::shared_ptr<Deferred> waiting = call.lock();
    proposer_.Propose(std::move(waiting->command), std::move(waiting->done));
  }
  sleepers_.WakeAtOnce(OutageSleepers());
}

io::Signal<core::Outcome> Gateway::Declare(const wire::Begin& begin) {
  const auto& declaration = begin.declare.declaration;
  const Digest digest = declaration ? declaration->digest : Digest{};
  const bool with_body = declaration && declaration->body && !lookups_.HasDeclaration(digest);
  const DeclareKey key{begin.stream,       begin.life, begin.epoch,
                       begin.declare.step, digest,     with_body};
  io::Signal<core::Outcome> applied;
  std::vector<Proposer::Done>& waiting = declaring_[key];
  waiting.emplace_back(applied.Setter());
  if (waiting.size() > 1) return applied;

  core::Declare declare{.step = begin.declare.step,
                        .as_of = begin.declare.as_of,
                        .participant = begin.participant,
                        .tenure = begin.author.tenure,
                        .first_step = begin.declare.first_step};
  if (declaration)
    declare.declaration = with_body ? *declaration : core::Named<Declaration>{digest};
  proposer_.Propose(core::StreamCommand{begin.stream, begin.epoch, std::move(declare), begin.life},
                    [this, key](const core::Outcome& outcome) {
                      const auto answered = declaring_.extract(key);
                      for (const Proposer::Done& done : answered.mapped()) done(outcome);
                    });
  return applied;
}

}  // namespace sluice::node
