#include "sim/worker.h"

#include <span>

#include "base/checksum.h"
#include "sim/dataset.h"

namespace sluice::sim {

Script Worker::Run() {
  co_await caller().Connect();
  reader_.reset();
  for (bool ended = false; !ended || Overtaken();) {
    ended = false;
    if (!reader_ || Overtaken()) {
      co_await Join();
    } else {
      ended = co_await TakeStep();
    }
  }
  co_return {};
}

Script Worker::Join() {
  joined_in_ = history().EpochOf(stream().name);
  const auto join = [&](client::Tries& tries) {
    return session().JoinWorkers(tries, stream().name, "pool");
  };
  const Result<Step> first = co_await caller().Insist<Step>("join workers", join);
  if (caller().Expect(first)) first_ = *first;
  reader_ = std::make_shared<client::ReaderState>(client::ReaderState{
      .stream = stream().name, .consumer = {"pool"}, .role = wire::ReaderRole::kWorker});
  reader_->worker = ChecksumOf(std::as_bytes(std::span(address())));
  // Some lose steps to their time limit, and try their own again. None is set aside.
  if (stream().steps % 2 == 1) {
    reader_->limits = {std::chrono::ceil<Timeout>(stream().consumer_pace), UINT32_MAX};
  }
  co_return {};
}

io::Coroutine<bool> Worker::TakeStep() {
  const std::set<StepName> delivered_before = pool_->delivered;
  const auto next = [&](client::Tries& tries) {
    return session().Open(tries, reader_, std::nullopt);
  };
  const Result<StepPtr> open =
      co_await caller().Try<StepPtr>("take", next, stage().plan.call_timeout);
  if (open) {
    if (!Overtaken()) {
      NoteDelivery(**open, delivered_before.contains(Named((*open)->pin.step)));
      co_await WorkOn(*open);
    }
    session().Abandon(**open);
    // A reader is not given a step again that it has dropped.
    if (reader_->limits.deliveries == 0 && !reader_->opened.empty()) reader_.reset();
    co_return false;
  }
  session().NoteTaken(*reader_, open.error());
  const Code code = open.error().code;
  if (code == Code::kEndOfStream && !Overtaken()) {
    RequireAllDone();
    co_return true;
  }
  const bool waits = code == Code::kIncomplete || code == Code::kProducerLost;
  if (!Overtaken() && !waits && !client::IsNews(open.error()) && !caller().Again(open, false)) {
    co_return !caller().Expect(open);
  }
  co_await caller().Sleep(100ms);
  co_return false;
}

void Worker::NoteDelivery(const client::StepState& open, bool had_been_delivered) {
  Report& report = stage().report;
  const Step step = open.pin.step;
  caller().SetStep(step);
  Pool::Deliveries& deliveries = DeliveriesOf(open);
  report.Require(About(step).MayBeComplete(), "step {} is unfinished: {}", step, Doing());
  report.Require(
      deliveries.numbers.insert(open.delivery).second && (open.delivery > 1 || !had_been_delivered),
      "a second delivery of step {} was not marked: {}", step, Doing());
  report.Require(!deliveries.released_by || open.delivery < deliveries.released_by,
                 "promise 3: step {} was delivered after its release: {}", step, Doing());
  pool_->delivered.insert(Named(step));
  report.Count(open.delivery > 1 ? "reached: step delivered again" : "reached: step taken",
               address());
}

Script Worker::WorkOn(StepPtr open) {
  const Step step = open->pin.step;
  if (rng().Percent(10)) co_return {};
  if (rng().Percent(20)) session().Abandon(*open);
  co_await caller().Sleep(rng().Between(0s, 2 * stream().consumer_pace));
  if (open->overran) stage().report.Count("reached: worker's time limit", address());

  std::vector<Tile> tiles = TilesToGet(stream(), Named(step), rng());
  std::vector<Target> pieces;
  std::ranges::transform(tiles, std::back_inserter(pieces), &Tile::AsTarget);
  const auto get = [&](client::Tries& tries) { return session().Get(tries, open, pieces); };
  const Status got = co_await caller().Insist<void>("get", get);
  stage().report.Require(!got || std::ranges::all_of(tiles, &Tile::IsRight),
                         "promise 1: wrong bytes: {}", Doing());
  if (!got && !Overtaken() && !About(step).aborting) {
    const Code code = got.error().code;
    About(step).reported_lost |= code == Code::kDataLost;  // The checker holds a loss to be real.
    const bool anothers = code == Code::kConflict ||
                          (code == Code::kAlreadyFreed && pool_->releasing.contains(Named(step)));
    if (code != Code::kDataLost && !anothers) caller().Expect(got);
  }

  while (history().holding) co_await caller().Sleep(100ms);
  pool_->releasing.insert(Named(step));
  const auto release = [&](client::Tries& tries) { return session().Release(tries, open); };
  const Status released = co_await caller().Insist<void>("release", release);
  if (Overtaken()) co_return {};
  if (!released && released.error().code == Code::kConflict) {
    stage().report.Count("reached: worker's release refused", address());
    co_return {};
  }
  caller().Expect(released);
  Pool::Deliveries& deliveries = DeliveriesOf(*open);
  stage().report.Require(open->delivery == *deliveries.numbers.rbegin(),
                         "step {} was released by a worker that had lost it: {}", step, Doing());
  deliveries.released_by = open->delivery;
  co_return {};
}

void Worker::RequireAllDone() {
  for (Step step = first_; step < stream().steps; ++step) {
    stage().report.Require(pool_->releasing.contains(Named(step)) || About(step).aborting ||
                               history().LostInSalvage(Named(step)),
                           "promise 3: the stream ended before step {} was done: {}", step,
                           Doing());
  }
}

}  // namespace sluice::sim
