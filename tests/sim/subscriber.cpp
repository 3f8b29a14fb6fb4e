#include "sim/subscriber.h"

#include "sim/dataset.h"
#include "sim/thin_read.h"

namespace sluice::sim {

Script Subscriber::Run() {
  co_await caller().Connect();
  readers_.clear();
  for (bool ended = false; !ended || Overtaken();) {
    if (Overtaken()) CatchUp();
    ended = false;
    if (standing_ == Standing::kLeaving) {
      co_await Leave();
    } else if (standing_ != Standing::kMember || readers_.empty()) {
      co_await Subscribe();
    } else {
      ended = co_await TakeStep();
    }
  }
  co_return {};
}

void Subscriber::CatchUp() {
  const Step rewound_to = history().RewoundTo(stream().name, seen_epoch_);
  first_ = std::min(first_, rewound_to);
  next_ = std::min(next_, rewound_to);
  seen_epoch_ = history().EpochOf(stream().name);
  readers_.clear();
  if (std::exchange(seen_losses_, history().losses_accepted) == history().losses_accepted) return;
  // The ledger may have any of its earlier subscriptions, or none.
  standing_ = Standing::kLeaving;
  is_awaited_ = false;
}

void Subscriber::ChangeTerms() {
  terms_.ranks = rng().OneOf({1U, 1U, 2U, 3U});
  if (terms_.ranks == 1) opened_.clear();  // What a lone reader has left may be skipped.
  terms_.max_lag = rng().Percent(50) ? std::optional(rng().OneOf({1U, 1U, 5U})) : std::nullopt;
  may_have_skipped_ = may_have_skipped_ || terms_.max_lag;
  standing_ = Standing::kChanging;
}

Script Subscriber::Subscribe() {
  if (standing_ == Standing::kOutside) {
    co_await caller().Sleep(rng().Between(0s, stream().consumer_pace));
    terms_ = {.every = rng().OneOf({1U, 1U, 2U, 3U}), .from_oldest = rng().Percent(50)};
    if (rng().Percent(30)) terms_.arrays = {"absent", "a1"};
    may_have_skipped_ = false;
    for (auto* steps : {&opened_, &releasing_, &released_, &skipped_}) steps->clear();
    ChangeTerms();
    standing_ = Standing::kJoining;
  }
  const auto subscribe = [&](client::Tries& tries) {
    return session().Subscribe(tries, stream().name, address(), terms_);
  };
  const Result<Step> first = co_await caller().Insist<Step>("subscribe", subscribe);
  // Steps may be waiting for a group that wants them all.
  if (!first && first.error().code == Code::kConflict && standing_ == Standing::kJoining &&
      stream().declaration.consumers.empty() && !terms_.from_oldest &&
      (terms_.every > 1 || terms_.max_lag)) {
    stage().report.Count("reached: monitor refused behind a backlog", address());
    terms_.from_oldest = true;
    co_return {};
  }
  if (!caller().Expect(first) || Overtaken()) co_return {};
  stage().report.Require(standing_ != Standing::kMember || *first == first_,
                         "a subscription from step {} begins at {} now: {}", first_, *first,
                         Doing());
  if (standing_ == Standing::kJoining && !is_awaited_) {
    next_ = *first;
    for (const auto& [name, step] : history().steps) {
      if (step.aborted_unasked && !step.owed_that_news.contains(address()))
        aborted_before_.insert(name);
    }
  }
  stage().report.Count("reached: subscribed", address());
  first_ = *first;
  standing_ = Standing::kMember;
  readers_.clear();
  for (Rank rank = 0; rank < terms_.ranks; ++rank) {
    readers_.push_back(std::make_shared<client::ReaderState>(
        client::ReaderState{stream().name, {address(), rank}}));
    readers_.back()->ranks = terms_.ranks;
  }
  co_return {};
}

Script Subscriber::Leave() {
  for (auto& [name, step] : history().steps) step.released_by_subscribers.erase(address());
  const auto leave = [&](client::Tries& tries) {
    return session().Unsubscribe(tries, stream().name, address());
  };
  const Status left = co_await caller().Insist<void>("unsubscribe", leave);
  if (history().losses_accepted == 0) caller().Expect(left);
  for (auto& [name, step] : history().steps) step.owed_that_news.erase(address());
  stage().report.Count("reached: unsubscribed", address());
  is_awaited_ = is_awaited_ && terms_.every == 1 && !may_have_skipped_;
  standing_ = Standing::kOutside;
  co_return {};
}

io::Coroutine<Result<Subscriber::StepPtr>> Subscriber::Open(Rank rank, std::optional<Step> step) {
  const ReaderPtr reader = readers_[rank];
  const auto open = [&](client::Tries& tries) { return session().Open(tries, reader, step); };
  for (;;) {
    Result<StepPtr> opened =
        co_await caller().Try<StepPtr>("open", open, stage().plan.call_timeout);
    if (!opened) session().NoteTaken(*reader, opened.error());
    if (opened && Overtaken()) session().Abandon(**opened);
    if (opened || Overtaken()) co_return opened;
    const Code code = opened.error().code;
    const bool waits = code == Code::kIncomplete || code == Code::kProducerLost;
    if (!waits && !client::IsNews(opened.error()) && !caller().Again(opened, false))
      co_return opened;
    co_await caller().Sleep(100ms);
  }
}

// Rank 0 opens first and releases last, so a new process resumes where the group was.
io::Coroutine<bool> Subscriber::TakeStep() {
  Report& report = stage().report;
  caller().SetStep(next_);
  const Result<StepPtr> lead = co_await Open(0, std::nullopt);
  if (Overtaken()) co_return false;
  if (!lead && lead.error().code == Code::kEndOfStream) {
    const auto list = [&](client::Tries& tries) {
      return session().ListSkipped(tries, readers_[0]);
    };
    const auto skipped = co_await caller().Insist<std::vector<StepRange>>("skipped", list);
    if (Overtaken() || !caller().Expect(skipped)) co_return false;
    NoteSkipped(*skipped);
    RequireNoneMissedBefore(stream().steps);
    co_return true;
  }
  if (!caller().Expect(lead)) co_return true;

  const Step step = (*lead)->pin.step;
  report.Require(step % terms_.every == 0 && About(step).MayBeComplete(),
                 "step {} is unfinished, or was not asked for: {}", step, Doing());
  report.Require(!released_.contains(Named(step)) && !skipped_.contains(Named(step)),
                 "promise 3: step {} came after it was released or skipped: {}", step, Doing());
  NoteSkipped((*lead)->skipped);
  RequireNoneMissedBefore(step);
  // A lone reader's step gives way to a put, if it leaves that or dies.
  if (terms_.ranks > 1) opened_.insert(Named(step));

  for (Rank rank = 1; rank < terms_.ranks && !Overtaken(); ++rank) {
    // So does one that all ranks have had, until the first of them has released it.
    if (terms_.ranks == 2) opened_.erase(Named(step));
    const Result<StepPtr> same = co_await Open(rank, step);
    if (Overtaken() || (!same && same.error().code == Code::kAlreadyFreed)) continue;
    report.Require(same ? (*same)->skipped == (*lead)->skipped : About(step).aborting,
                   "the ranks of a group were told differently of step {}: {}", step, Doing());
    if (same) co_await ReadAndRelease(*same);
  }
  if (terms_.ranks > 1 && !Overtaken()) opened_.insert(Named(step));
  if (rng().Percent(15)) ChangeTerms();
  if (Overtaken() || standing_ == Standing::kChanging) {
    session().Abandon(**lead);
    co_return false;
  }
  co_await ReadAndRelease(*lead);
  if (!Overtaken() && rng().Percent(10)) standing_ = Standing::kLeaving;
  co_await caller().Sleep(rng().Between(0s, (terms_.max_lag ? 3 : 1) * stream().consumer_pace));
  co_return false;
}

Script Subscriber::ReadAndRelease(StepPtr open) {
  const Step step = open->pin.step;
  std::vector<Tile> tiles = TilesToGet(stream(), Named(step), rng());
  std::vector<Target> pieces;
  std::ranges::transform(tiles, std::back_inserter(pieces), &Tile::AsTarget);
  ThinRead thin(stream(), Named(step));
  pieces.push_back(thin.AsTarget());
  const auto get = [&](client::Tries& tries) { return session().Get(tries, open, pieces); };
  Status got = co_await caller().Insist<void>("get", get);
  stage().report.Require(!got || std::ranges::all_of(tiles, &Tile::IsRight),
                         "promise 1: wrong bytes: {}", Doing());
  if (got) {
    const auto ask = [&](client::Tries& tries) {
      return session().GetStatistics(tries, open, {thin.region()});
    };
    const auto found = co_await caller().Insist<std::vector<Statistics>>("statistics", ask);
    got = found.map([&](const std::vector<Statistics>& each) {
      stage().report.Require(thin.IsRight(each.at(0)), "promise 1: a wrong thin read: {}", Doing());
    });
  }
  if (!got && !Overtaken() && !About(step).aborting) {
    // The checker holds a loss to be real.
    About(step).reported_lost |= got.error().code == Code::kDataLost;
    if (got.error().code != Code::kDataLost) caller().Expect(got);
  }

  while (history().holding) co_await caller().Sleep(100ms);
  const bool is_last = open->pin.consumer.rank == 0;
  if (is_last) releasing_.insert(Named(step));
  const auto release = [&](client::Tries& tries) { return session().Release(tries, open); };
  const Status released = co_await caller().Insist<void>("release", release);
  if (Overtaken() || !caller().Expect(released) || !is_last) co_return {};
  released_.insert(Named(step));
  About(step).released_by_subscribers.insert(address());
  next_ = std::max(next_, step + 1);
  co_return {};
}

void Subscriber::NoteSkipped(const std::vector<StepRange>& ranges) {
  for (const auto& [first, last, stride] : ranges) {
    for (Step step = first; step <= last; step += stride) {
      stage().report.Count("reached: step skipped", address());
      stage().report.Require(may_have_skipped_ && step % terms_.every == 0 &&
                                 !opened_.contains(Named(step)) &&
                                 !releasing_.contains(Named(step)),
                             "step {} was not one to be skipped: {}", step, Doing());
      skipped_.insert(Named(step));
    }
  }
}

void Subscriber::RequireNoneMissedBefore(Step end) {
  for (; next_ < end; ++next_) {
    const StepName name = Named(next_);
    const StepHistory& step = About(next_);
    // That may have ended it before this group joined.
    const bool given_up = terms_.from_oldest && step.MayBeFreed() &&
                          std::ranges::any_of(step.groups, &StepHistory::Group::giving_up);
    stage().report.Require(next_ % terms_.every != 0 || releasing_.contains(name) ||
                               skipped_.contains(name) || step.aborting || given_up ||
                               aborted_before_.contains(name) || history().LostInSalvage(name),
                           "promise 3: step {} was passed over in silence: {}", next_, Doing());
  }
}

}  // namespace sluice::sim
