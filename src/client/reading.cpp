// Opening a step, getting from it, and releasing it.
#include <limits>

#include "base/codec.h"
#include "base/era.h"
#include "client/session.h"
#include "geometry/box.h"

namespace sluice::client {
namespace {

// After this long, one more round trip is nothing.
constexpr Duration kForeseenLasts = 20ms;

core::StreamCommand UnpinOf(const StepState& step) {
  core::Unpin unpin{step.pin};
  unpin.pin.attempt = std::numeric_limits<std::uint32_t>::max();
  return {step.reader->stream, step.epoch, std::move(unpin)};
}

void LearnFrom(ReaderState& reader, core::Epoch asked_in, const Error& error) {
  if (error.code == Code::kIncomplete && error.step) reader.incomplete.insert(*error.step);
  if (error.code != Code::kRewound || reader.epoch != asked_in) return;
  // One rewind at a time, so that the caller hears of each.
  reader.epoch = asked_in + 1;
  for (std::set<Step>* steps : {&reader.opened, &reader.incomplete}) {
    steps->erase(steps->lower_bound(error.step.value_or(0)), steps->end());
  }
}

}  // namespace

Session::Steps<core::Epoch> Session::EpochOf(Attempts& attempts, ReaderState& reader) {
  if (!reader.epoch) {
    const Result<core::Outcome> outcome = co_await Sync(attempts, reader.stream);
    if (!outcome) co_return Fail(outcome.error());
    reader.epoch = reader.epoch.value_or(outcome->epoch);
  }
  co_return *reader.epoch;
}

Session::Steps<void> Session::EnterEra(Attempts& attempts, ReaderState& reader) {
  const Result<core::Outcome> now = co_await Sync(attempts, reader.stream);
  if (!now) co_return Fail(now.error());
  reader.knows_of_loss = true;
  if (reader.epoch >= EraOf(now->epoch)) co_return Status();
  // From its start, so that the caller hears of each rewind since.
  reader.epoch = EraOf(now->epoch);
  reader.opened.clear();
  reader.incomplete.clear();
  co_return Status();
}

Session::Steps<Session::StepPtr> Session::Open(Attempts& attempts, ReaderPtr reader,
                                               std::optional<Step> step) {
  attempts.Concern(reader->stream, step);
  // Only Next could pass over a lost step in silence.
  if (!step && reader->untold_loss) co_return Fail(*std::exchange(reader->untold_loss, {}));
  if (reader->untold_rewind) co_return Fail(*std::exchange(reader->untold_rewind, {}));
  const Result<core::Epoch> epoch = co_await EpochOf(attempts, *reader);
  if (!epoch) co_return Fail(epoch.error());
  wire::Open open{
      reader->stream, *epoch, {step.value_or(0), reader->consumer, Draw<Token>(), 0, id_}};
  for (;; ++open.pin.attempt) {
    auto opened =
        std::make_shared<StepState>(StepState{reader, *epoch, open.pin, 0, reader->schema});
    if (!step) open.next_after = reader->opened;
    open.known_incomplete = reader->incomplete;
    open.known_declaration = opened->schema ? opened->schema->digest() : Digest{};
    open.expected = reader->past_plans.usual();
    open.knows_of_loss = reader->knows_of_loss;
    auto asked = Ask<wire::Opened>(attempts.Left(), open);
    Result<wire::Opened> answer = co_await asked;
    if (!answer) {
      const bool again = co_await attempts.Retry(answer.error());
      if (again) continue;
      if (answer.error().code == Code::kDataLost) {
        const Status entered = co_await EnterEra(attempts, *reader);
        if (!entered) co_return Fail(entered.error());
      }
      LearnFrom(*reader, *epoch, answer.error());
      co_return Fail(answer.error());
    }
    opened->pin.step = answer->step;
    opened->index = answer->index;
    if (answer->plan) opened->foreseen = {open.expected, std::move(*answer->plan), loop_.Now()};
    if (answer->declaration.digest != open.known_declaration) {
      auto schema = Schema::Of(std::move(answer->declaration.body).value_or(Declaration{}));
      if (!schema) co_return Fail(schema.error());
      reader->schema = opened->schema = *schema;
    }
    reader->incomplete.erase(answer->step);
    opened->first_open = reader->opened.insert(answer->step).second;
    if (opened->first_open || step) co_return opened;
    Abandon(*opened);  // Another thread's Next got this step first.
  }
}

Session::Steps<core::Plan> Session::Locate(Attempts& attempts, StepState& step,
                                           const core::Layout& wanted,
                                           std::vector<Digest> past_layouts) {
  std::optional<Foreseen> foreseen = std::exchange(step.foreseen, std::nullopt);
  // Whatever this client has done to the step since, the get must reflect.
  if (foreseen && foreseen->wanted == wanted && step.pinned &&
      step.reader->opened.contains(step.pin.step) &&
      foreseen->at > std::max(loop_.Now() - kForeseenLasts, decided_at_)) {
    co_return std::move(foreseen->plan);
  }
  step.pinned = true;  // The gateway restores a pin that has ended.
  auto asked =
      Insist<core::Plan>(attempts, wire::Locate{step.reader->stream, step.epoch, step.pin,
                                                step.index, wanted, std::move(past_layouts)});
  co_return co_await asked;
}

Session::Steps<void> Session::Get(Attempts& attempts, StepPtr step, std::vector<Target> pieces) {
  attempts.Concern(step->reader->stream, step->pin.step);
  const Result<Arranged<Target>> targets = Arrange(*step->schema, pieces);
  if (!targets) co_return Fail(targets.error());
  if (targets->layout.empty()) co_return Status();
  if (targets->layout.size() > gateway_.max_request_items()) {
    co_return co_await GetInParts(attempts, step, pieces);
  }

  Status outcome;
  // Fragments also go missing because they have moved. They are lost only if the ledger, asked
  // afterwards, still places them where they were sought.
  std::optional<std::pair<Bytes, std::uint64_t>> sought;
  for (;;) {
    PastPlans& past_plans = step->reader->past_plans;
    const auto past = past_plans.Find(*step->schema, targets->layout);
    auto located = Locate(attempts, *step, targets->layout, past->layouts);
    const Result<core::Plan> plan = co_await located;
    if (!plan) co_return Fail(plan.error());
    if (!std::exchange(step->read, true)) past_plans.NoteFirstGet(targets->layout, *plan);
    const std::uint64_t map_version = gateway_.map_version();
    if (sought && *sought == std::pair(Encode(plan->puts), map_version)) co_return outcome;
    sought.reset();

    Result<transfer::GetJob> job =
        PrepareGet(*step->schema, *targets, *plan, plan->as_before ? past->matches : plan->matches);
    if (!job) co_return Fail(job.error());
    past_plans.Keep(*step->schema, targets->layout, *plan, job->bytes());
    io::Signal<Status> done;
    const auto transfer = data_->Get(std::move(*job), done.Setter());
    outcome = co_await done;
    if (outcome) co_return outcome;
    if (outcome.error().code == Code::kDataLost) {
      sought.emplace(Encode(plan->puts), map_version);
      const Result<core::Outcome> synced = co_await Sync(attempts, step->reader->stream);
      if (!synced) co_return Fail(synced.error());
      step->index = synced->index;
    } else {
      const bool again = co_await attempts.Retry(outcome.error());
      if (!again) co_return outcome;
    }
  }
}

Session::Steps<void> Session::GetInParts(Attempts& attempts, const StepPtr& step,
                                         std::span<const Target> pieces) {
  Status got;
  while (got && !pieces.empty()) {
    const auto part = pieces.first(std::min(pieces.size(), gateway_.max_request_items()));
    pieces = pieces.subspan(part.size());
    auto getting = Get(attempts, step, {part.begin(), part.end()});
    got = co_await getting;
  }
  co_return got;
}

Session::Steps<std::vector<Box>> Session::Holes(Attempts& attempts, StepPtr step,
                                                std::string array) {
  attempts.Concern(step->reader->stream, step->pin.step);
  const Result<std::uint32_t> index = step->schema->Find(array);
  if (!index) co_return Fail(index.error());
  const ArraySpec& spec = step->schema->declaration().arrays[*index];
  const Box whole = geometry::Whole(spec.shape);
  if (geometry::Elements(spec.shape) == 0) co_return std::vector<Box>();
  core::Layout wanted;
  core::Append(wanted, *index, SizeOf(spec.dtype), whole);
  auto located = Locate(attempts, *step, wanted);
  Result<core::Plan> plan = co_await located;
  if (!plan) co_return Fail(plan.error());
  if (Status sound = CheckPlan(*step->schema, wanted, *plan, plan->matches); !sound)
    co_return Fail(sound.error());
  std::vector<Box> covered;
  for (core::Plan::Match& match : plan->matches) covered.push_back(std::move(match.stored.box));
  co_return geometry::Uncovered(whole, std::move(covered));
}

Session::Steps<void> Session::Release(Attempts& attempts, ReaderPtr reader, Step step) {
  attempts.Concern(reader->stream, step);
  const Result<core::Outcome> now = co_await Sync(attempts, reader->stream);
  if (!now) co_return Fail(now.error());
  reader->epoch = reader->epoch.value_or(now->epoch);
  co_return co_await ReleaseIn(attempts, *reader, *reader->epoch, step, now->index);
}

Session::Steps<void> Session::Release(Attempts& attempts, StepPtr step) {
  attempts.Concern(step->reader->stream, step->pin.step);
  const Status released =
      co_await ReleaseIn(attempts, *step->reader, step->epoch, step->pin.step, step->index);
  if (released) step->pinned = false;
  co_return released;
}

Session::Steps<void> Session::ReleaseIn(Attempts& attempts, ReaderState& reader, core::Epoch epoch,
                                        Step step, LogIndex as_of) {
  const core::Release release{step, reader.consumer, reader.incomplete.contains(step), as_of};
  auto submitted = Submit(attempts, core::StreamCommand{reader.stream, epoch, release});
  const Result<core::Outcome> outcome = co_await submitted;
  co_return outcome.map([&](const auto&) {
    reader.opened.erase(step);
    reader.incomplete.erase(step);
  });
}

Session::Steps<void> Session::Unpin(Attempts& attempts, StepPtr step) {
  attempts.Concern(step->reader->stream, step->pin.step);
  auto submitted = Submit(attempts, UnpinOf(*step));
  const Result<core::Outcome> outcome = co_await submitted;
  co_return outcome.map([&](const auto&) { step->pinned = false; });
}

void Session::Abandon(StepState& step) {
  if (std::exchange(step.pinned, false)) SayGoodbye(UnpinOf(step));
}

void Session::UndoOpen(ReaderState& reader, const Result<StepPtr>& unseen) {
  if (unseen) {
    StepState& step = **unseen;
    if (step.first_open) reader.opened.erase(step.pin.step);
    return Abandon(step);
  }
  const Error& error = unseen.error();
  if (error.code == Code::kIncomplete && error.step) reader.incomplete.erase(*error.step);
  if (error.code == Code::kDataLost) reader.untold_loss = error;
  if (error.code == Code::kRewound &&
      (!reader.untold_rewind || error.step < reader.untold_rewind->step)) {
    reader.untold_rewind = error;
  }
}

}  // namespace sluice::client
