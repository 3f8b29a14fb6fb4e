#include "sim/ranks.h"

#include <spdlog/spdlog.h>

#include "client/writing/draft.h"
#include "client/writing/put_buffer.h"
#include "geometry/box.h"
#include "sim/dataset.h"

namespace sluice::sim {

using client::Tries;

namespace {

// A script that runs beside its caller.
struct Overlapping {
  explicit Overlapping(Script started) : script(std::move(started)) {
    script.Start([end = ended.Setter()](Ended) { end(true); });
  }
  io::Signal<bool> ended;
  Script script;
};

}  // namespace

void RankProcess::Start() {
  if (caller_) return;
  spdlog::info("* start {}", address_);
  finished_ = false;
  process_ = &stage_.world.Spawn(host());
  caller_.emplace(stage_, process_->loop(), address_);
  script_.emplace(Run()).Start([this](Ended) { finished_ = true; });
}

void RankProcess::Kill() {
  if (!caller_) return;
  process_->Kill();
  script_.reset();
  caller_.reset();
}

bool RankProcess::Enter(core::Epoch epoch) {
  epoch = stage_.history.Count(stream_.name, epoch);
  if (epoch <= epoch_) return false;
  for (; epoch_ < epoch; ++epoch_) {
    resume_at_ = std::min(resume_at_, stage_.history.rewinds.at(stream_.name).at(epoch_));
  }
  return true;
}

bool RankProcess::Expect(const Status& status) {
  const bool rewound = !status && status.error().code == Code::kRewound && Outdated();
  const bool lost = !status && status.error().code == Code::kDataLost &&
                    stage_.history.BeforeSalvage(stream_.name, NameOf(resume_at_).epoch);
  return !rewound && !lost && caller_->Expect(status);
}

// By the stream: one name throughout or, for a lone rank, none or a new one for each process. A new
// run must repeat its steps in order.
core::RunName Producer::DrawRunName() {
  const std::uint64_t kind = HashOf(stream().steps, stream().declaration.participants) % 3;
  if (kind == 1 || stream().declaration.participants > 1) return {"model"};
  const bool unnamed = kind == 0 || stage().plan.overlap_percent > 0;
  return {fmt::format("launch {}", ++launches_), unnamed};
}

io::Coroutine<Result<Producer::WriterPtr>> Producer::Attach(client::WriterTerms terms) {
  stage().history.writers.erase({stream().name, rank()});
  const auto attach = [&](Tries& a) {
    return session().OpenWriter(a, stream().name, rank(), terms);
  };
  const auto writer = co_await caller().Insist<WriterPtr>("attach", attach);
  if (writer) stage().history.writers[{stream().name, rank()}] = (*writer)->token;
  co_return writer;
}

// An empty seal would make a hole of the step, and a close end the stream, for consumers to find.
Script Producer::TryFenced(WriterPtr fenced, Step step) {
  stage().report.Count("fault: fenced writer", address());
  const client::PutCall call{step, client::Schema::Of(stream().declaration).value()};
  const auto put = [&](Tries& a) { return session().Put(a, fenced, call); };
  const auto close = [&](Tries& a) {
    return session().EndWriter(a, fenced, core::Attachment::kClosed);
  };
  const Status sealed = co_await caller().Try<void>("fenced put", put, stage().plan.call_timeout);
  stage().report.Require(
      !sealed || HistoryOf(step).producers[rank()].attempted == stream().puts_per_rank,
      "a fenced writer has sealed: {}", Doing());
  const Status closed =
      co_await caller().Try<void>("fenced close", close, stage().plan.call_timeout);
  stage().report.Require(!closed, "a fenced writer has closed: {}", Doing());
  co_return {};
}

Script Producer::Run() {
  co_await caller().Connect();
  const client::WriterTerms terms{DrawRunName()};
  Result<WriterPtr> writer = co_await Attach(terms);
  if (!Expect(writer.map([](const auto&) {}))) co_return {};
  Enter((*writer)->epoch);

  for (Step step = resume_at(); step < stream().steps; ++step) {
    caller().SetStep(step);
    co_await caller().Sleep(rng().Between(0s, stream().producer_pace));
    if (stage().plan.reopens_writers && rng().Percent(5)) {
      const WriterPtr fenced = *writer;
      writer = co_await Attach(terms);
      // A model from before a rewind must not write in the new attempt.
      if (!Expect(writer.map([](const auto&) {})) || (*writer)->epoch != fenced->epoch)
        co_return {};
      co_await TryFenced(fenced, step);
    }
    std::optional<Overlapping> next_step;
    if (rng().Percent(stage().plan.overlap_percent)) {
      stage().report.Count("reached: overlapping puts", address());
      // Consumers expect steps to be declared in order.
      const bool runs_ahead = HistoryOf(step).IsDeclared() && step + 1 < stream().steps;
      Overlapping this_step(TryAllPuts(*writer, step));
      if (runs_ahead) next_step.emplace(TryAllPuts(*writer, step + 1));
      co_await this_step.ended;
    }
    for (std::uint32_t put = 0; put < stream().puts_per_rank; ++put) {
      if (rng().Percent(stream().late_percent)) {
        stage().report.Count("fault: late rank", address());
        co_await caller().Sleep(stream().declaration.fill_timeout + 500ms);
      }
      const Status stored = co_await Put(*writer, step, put);
      if (!Expect(stored)) co_return {};
    }
    if (next_step) co_await next_step->ended;
    if (rng().Percent(60)) ResumeAt(step + 1);
  }

  const auto close = [&](Tries& a) {
    return session().EndWriter(a, *writer, core::Attachment::kClosed);
  };
  const Status closed = co_await caller().Insist<void>("close", close);
  if (!closed && closed.error().code == Code::kConflict) {
    const bool explained = co_await AbortWhatItCouldNotRepeat();
    if (explained) co_return {};
  }
  Expect(closed);
  co_return {};
}

// A new run cannot finish a step in which the last one's put is lost, and its close says so.
io::Coroutine<bool> Producer::AbortWhatItCouldNotRepeat() {
  bool found = false;
  for (Step step = 0; step < stream().steps; ++step) {
    const auto& producers = HistoryOf(step).producers;
    if (std::ranges::none_of(producers, &StepHistory::Producer::repeat_was_refused)) continue;
    stage().report.Count("reached: a lost put could not be repeated", address());
    found = HistoryOf(step).aborting = true;
    const auto abort = [&](Tries& a) {
      return session().Administer(a, stream().name, wire::Abort{step});
    };
    const Status aborted = co_await caller().Insist<void>("abort", abort);
    Expect(aborted);
  }
  co_return found;
}

// The caller repeats them one by one, which is where their errors are judged.
Script Producer::TryAllPuts(WriterPtr writer, Step step) {
  const auto unjudged = [](io::Coroutine<bool> call) -> Script {
    std::ignore = co_await call;
    co_return {};
  };
  std::vector<Script> calls;
  calls.reserve(stream().puts_per_rank);
  for (std::uint32_t put = 0; put < stream().puts_per_rank; ++put) {
    calls.push_back(unjudged(TryStarted(writer, step, put)));
  }
  co_return co_await Together(std::move(calls));
}

std::size_t Producer::CallsIn(std::uint32_t put) const {
  if (!stream().piecewise) return 1;
  return stream().declaration.arrays.size() + (put + 1 == stream().puts_per_rank ? 1 : 0);
}

std::shared_ptr<const client::Schema> Producer::DrawSchema() {
  if (rank() != 0 && !rng().Percent(stream().declare_percent)) return nullptr;
  return client::Schema::Of(stream().declaration).value();
}

void Producer::NoteAttempted(Step step, std::uint32_t put) {
  std::uint32_t& attempted = HistoryOf(step).producers[rank()].attempted;
  attempted = std::max(attempted, put + 1);
}

void Producer::NoteAcknowledged(Step step, std::uint32_t put) {
  std::uint32_t& acknowledged = HistoryOf(step).producers[rank()].acknowledged;
  acknowledged = std::max(acknowledged, put + 1);
}

io::Coroutine<bool> Producer::TryStarted(WriterPtr writer, Step step, std::uint32_t put) {
  std::size_t saved = 0;
  const auto count = [&saved](io::Coroutine<Status> call) -> Script {
    const Status outcome = co_await call;
    saved += outcome ? 1 : 0;
    co_return {};
  };
  std::vector<Script> calls;
  for (std::size_t call = 0; call < CallsIn(put); ++call) {
    calls.push_back(count(TryCall(writer, step, put, call, false)));
  }
  co_await Together(std::move(calls));
  if (saved == CallsIn(put)) NoteAcknowledged(step, put);
  co_return saved == CallsIn(put);
}

// As the public Draft does it. A failed add is not always repeated, and the seal must then fail.
io::Coroutine<bool> Producer::TryDraft(WriterPtr writer, Step step, std::uint32_t put) {
  using client::DraftState;
  const auto draft = std::make_shared<DraftState>(step, rank(), DrawSchema());
  const auto run = [&](std::vector<Source> pieces, bool seal) -> io::Coroutine<Status> {
    Status result;
    do {
      client::PutCall call = DraftState::CallOf(draft, pieces, seal);
      call.notice = std::make_shared<client::UnsavedPuts::Notice>();
      const auto start = [&](Tries& a) { return session().PutToDraft(a, writer, call); };
      result = co_await caller().Try<void>("draft", start, stage().plan.call_timeout);
    } while (caller().Again(result, false) && rng().Percent(70));
    co_return result;
  };
  const auto announce = [&]() -> Script {
    const auto start = [&](Tries& a) { return session().Announce(a, writer, draft); };
    std::ignore = co_await caller().Try<void>("announce", start, stage().plan.call_timeout);
    co_return {};
  };
  NoteAttempted(step, put);
  std::optional<Overlapping> announcing;
  bool all_added = true;
  for (Tile& tile : TilesToPut(stream(), NameOf(step), rank(), put, rng())) {
    std::vector<Source> pieces{tile.AsSource()};
    // Any add may be put at once, as one is when the buffer is full.
    const bool holds = draft->Standing() && rng().Percent(85);
    const Result<DraftState::Next> next = holds ? draft->Hold(pieces) : DraftState::Next::kPut;
    if (next == DraftState::Next::kAnnounce) announcing.emplace(announce());
    if (next == DraftState::Next::kPut) {
      const Status added = co_await run(pieces, false);
      all_added = all_added && added;
    }
    tile.Spoil();
    if (rng().Percent(10)) co_await caller().Sleep(rng().Between(0ms, 20ms));
  }
  bool saved = false;
  if (rng().Percent(90)) {
    const bool seals = put + 1 == stream().puts_per_rank;
    if (!seals) draft->EndSpell();
    const Status ended = co_await run({}, seals);
    saved = ended && (all_added || seals);
  }
  announcing.reset();
  draft->Drop();
  client::Session::Retire(*writer, *draft);
  if (saved) stage().report.Count("reached: a draft was saved", address());
  if (saved) NoteAcknowledged(step, put);
  co_return saved;
}

io::Coroutine<Status> Producer::TryCall(WriterPtr writer, Step step, std::uint32_t put,
                                        std::size_t number, bool blocking) {
  // Each try has memory of its own, which is gone as soon as the call has ended.
  std::vector<Tile> tiles = TilesToPut(stream(), NameOf(step), rank(), put, rng());
  client::PutCall call{.step = step,
                       .seal = put + 1 == stream().puts_per_rank && number + 1 == CallsIn(put)};
  if (!blocking) call.notice = std::make_shared<client::UnsavedPuts::Notice>();
  call.schema = DrawSchema();
  for (std::size_t tile = 0; tile < tiles.size(); ++tile) {
    if (!stream().piecewise || tile == number) call.pieces.push_back(tiles[tile].AsSource());
  }
  if (rng().Percent(30)) {
    std::uint64_t room = 1;
    for (const Source& piece : call.pieces) {
      room += geometry::Elements(piece.box.count) * SizeOf(piece.dtype);
    }
    if (rng().Percent(40)) room = rng().Below(room);
    call.buffer = std::make_shared<client::PutBuffer>(room, [&] {
      stage().report.Count("reached: arrays given back early", address());
      for (Tile& tile : tiles) tile.Spoil();
    });
  }
  const auto start = [&](Tries& a) { return session().Put(a, writer, call); };

  NoteAttempted(step, put);
  Status result = co_await caller().Try<void>("put", start, stage().plan.call_timeout);
  while (call.buffer && call.buffer->copied() && caller().Again(result, false) &&
         rng().Percent(70)) {
    stage().report.Count("reached: put retried from its buffer", address());
    result = co_await caller().Try<void>("put", start, stage().plan.call_timeout);
  }
  // No seal passes a put that has failed.
  if (result && (call.seal || !stream().piecewise)) NoteAcknowledged(step, put);
  co_return result;
}

io::Coroutine<Status> Producer::Put(WriterPtr writer, Step step, std::uint32_t put) {
  bool saved = false;
  while (stream().piecewise && rng().Percent(saved ? 15 : 80)) {
    auto trying = rng().Percent(50) ? TryDraft(writer, step, put) : TryStarted(writer, step, put);
    saved = co_await trying;
  }
  // Errors are judged only here, one call at a time.
  for (std::size_t call = 0; !saved && call < CallsIn(put); ++call) {
    const Status made = co_await MakeCall(writer, step, put, call);
    if (!made) co_return made;
  }
  co_return Status();
}

io::Coroutine<Status> Producer::MakeCall(WriterPtr writer, Step step, std::uint32_t put,
                                         std::size_t call) {
  Status result;
  do {
    result = co_await TryCall(writer, step, put, call, true);
  } while (caller().Again(result, true));

  // A repeat into a step that has lost more than its parity covers. The checker holds it to both:
  // the loss must be real, and the ledger must have this put, as if it had been acknowledged.
  if (!result && result.error().code == Code::kDataLost &&
      !stage().history.BeforeSalvage(stream().name, NameOf(step).epoch)) {
    HistoryOf(step).reported_lost = true;
    HistoryOf(step).producers[rank()].repeat_was_refused = true;
    if (!stream().piecewise) NoteAcknowledged(step, put);
    co_return Status();
  }
  if (result && call + 1 == CallsIn(put)) NoteAcknowledged(step, put);
  const bool too_late =
      !result && HistoryOf(step).MayBeFreed() &&
      (result.error().code == Code::kAlreadyFreed || result.error().code == Code::kAborted);
  co_return too_late ? Status() : result;
}

Consumer::Consumer(const Stage& stage, const StreamPlan& stream, std::size_t group, Rank rank)
    : RankProcess(stage, stream, rank, AddressOf(stream, group, rank)),
      group_(group),
      uses_next_(stage.world.rng().Percent(50)) {}

std::string Consumer::AddressOf(const StreamPlan& stream, std::size_t group, Rank rank) {
  return fmt::format("{}-{}-c{}", stream.name, stream.declaration.consumers[group].name, rank);
}

Script Consumer::Run() {
  co_await caller().Connect();
  const auto reader = std::make_shared<client::ReaderState>();
  reader->stream = stream().name;
  reader->consumer = {stream().declaration.consumers[group_].name, rank()};
  const auto open = [&](Tries& a) {
    return session().Open(a, reader, uses_next_ ? std::nullopt : std::optional(resume_at()));
  };

  for (ended_ = false; !ended_ || Outdated();) {
    caller().SetStep(resume_at());
    const Instant asked_at = stage().world.Now();
    const std::vector<StepHistory::Group*> awaited = Awaited();
    for (StepHistory::Group* group : awaited) ++group->opens;
    const Result<StepPtr> opened =
        co_await caller().Try<StepPtr>("open", open, stage().plan.call_timeout);
    if (!opened && opened.error().code == Code::kIncomplete) {
      for (StepHistory::Group* group : awaited) --group->opens;
    }
    if (!opened && opened.error().code == Code::kDataLost) OnLost(opened.error());
    if (!opened) session().NoteTaken(*reader, opened.error());
    if (const core::Epoch before = epoch(); Enter(reader->heard.value_or(client::Heard{}).epoch)) {
      GoBackToStepsInDoubt(before);
      ended_ = false;
      if (opened) session().Abandon(**opened);
      reader->opened.clear();
    } else if (opened) {
      co_await OnOpened(reader, *opened, asked_at);
    } else if (opened.error().code == Code::kRewound) {
      // A consumer that restarts is told again what it had not confirmed.
      stage().report.Require(epoch() > released_in_,
                             "told to discard what it had released since the rewind: {}", Doing());
    } else if (!caller().Again(opened, false)) {
      co_await OnRefused(reader, opened.error());
    }
  }
  co_return {};
}

std::vector<StepHistory::Group*> Consumer::Awaited() {
  std::vector<StepHistory::Group*> awaited;
  for (Step step = resume_at(); step < stream().steps; ++step) {
    awaited.push_back(&HistoryOf(step).groups[group_]);
    if (!uses_next_ || !MayHaveReleased(step)) break;
  }
  return awaited;
}

Script Consumer::OnOpened(ReaderPtr reader, StepPtr open, Instant asked_at) {
  const Step step = open->pin.step;
  ++HistoryOf(step).groups[group_].opens;
  Report& report = stage().report;
  report.Require(HistoryOf(step).MayBeComplete(),
                 "promise 1: opened before every participant has sealed: {}", Doing());
  if (const auto doubt = stage().history.in_doubt.find(NameOf(step));
      doubt != stage().history.in_doubt.end() && doubt->second <= epoch()) {
    report.Count("reached: step in doubt is opened", address());
    report.Require(told_in_ >= doubt->second && told_lost_from_ <= step,
                   "step {} is in doubt, but came untold: {}", step, Doing());
  }
  report.Require(step >= resume_at(), "promise 3: step {} came twice: {}", step, Doing());
  report.Require(asked_at <= HistoryOf(step).aborted_at.value_or(asked_at),
                 "step {} came back after it was aborted: {}", step, Doing());
  for (; resume_at() < step; ResumeAt(resume_at() + 1)) {
    report.Require(MayHaveReleased(resume_at()), "promise 3: a step was skipped: {}", Doing());
  }
  std::vector<Script> calls;
  calls.push_back(Read(open));
  if (rng().Percent(stage().plan.overlap_percent)) {
    report.Count("reached: overlapping gets", address());
    calls.push_back(Read(open));
    if (rng().Percent(30)) calls.push_back(Release(reader, step, open));
  }
  co_await Together(std::move(calls));
  co_await Release(reader, step, open);
  co_await caller().Sleep(rng().Between(0s, stream().consumer_pace));
  co_return {};
}

Script Consumer::OnRefused(ReaderPtr reader, Error error) {
  const Step step = error.step.value_or(resume_at());
  if (error.code == Code::kIncomplete || error.code == Code::kProducerLost) {
    const bool all_punctual =
        stage().plan.faults.empty() && stream().late_percent == 0 && stream().producer_pace < 100ms;
    stage().report.Require(!all_punctual, "a punctual rank was blamed: {}", Doing());
    HistoryOf(step).reported_incomplete |= error.code == Code::kIncomplete;
    bool& giving_up = HistoryOf(step).groups[group_].giving_up;
    if (error.code == Code::kIncomplete && rng().Percent(stage().plan.give_up_percent)) {
      stage().report.Count("reached: step given up");
      giving_up = true;
    }
    const bool done_with = error.code == Code::kIncomplete && HistoryOf(step).MayBeFreed();
    if (giving_up || done_with) co_await Release(reader, step, nullptr);
    co_await caller().Sleep(100ms);
    co_return {};
  }
  if (error.code == Code::kDataLost) {
    co_await caller().Sleep(100ms);
    if (!uses_next_ && step < stream().steps) co_await Release(reader, step, nullptr);
    co_return {};
  }
  const bool aborted =
      error.code == Code::kAborted && !uses_next_ &&
      (HistoryOf(step).aborting || (HistoryOf(step).aborted_unasked && !MayBeRetired()));
  const bool retired = error.code == Code::kAborted && !aborted && MayBeRetired();
  ended_ = retired || (error.code == Code::kEndOfStream && resume_at() == stream().steps);
  if (ended_) co_return {};
  const bool excused =
      aborted || error.code == Code::kAlreadyFreed || error.code == Code::kEndOfStream;
  stage().report.Require(excused && MayHaveReleased(resume_at()), "unexpected error: {}", Doing());
  co_await Release(reader, resume_at(), nullptr);
  co_return {};
}

Script Consumer::Read(StepPtr open) {
  const Step step = open->pin.step;
  Status result;
  do {
    if (rng().Percent(30)) co_await caller().Sleep(rng().Between(0s, stream().consumer_pace));
    std::vector<Tile> tiles = TilesToGet(stream(), NameOf(step), rng());
    std::vector<Target> pieces;
    std::ranges::transform(tiles, std::back_inserter(pieces), &Tile::AsTarget);
    const auto start = [&](Tries& a) { return session().Get(a, open, pieces); };
    result = co_await caller().Try<void>("get", start, stage().plan.call_timeout);
    stage().report.Require(!result || std::ranges::all_of(tiles, &Tile::IsRight),
                           "promise 1: wrong bytes: {}", Doing());
  } while (caller().Again(result, true));

  if (!result && result.error().code == Code::kDataLost) {
    // A handle from before a salvage may be told so of a kept step that has been ended since.
    const History& history = stage().history;
    const StepName name = NameOf(step);
    if (PredatesDoubt(step)) co_return {};
    HistoryOf(step).reported_lost |=
        !history.BeforeSalvage(name.stream, name.epoch) || !history.MayBeGone(name);
    co_return {};
  }
  const bool freed = !result && result.error().code == Code::kAlreadyFreed && MayHaveReleased(step);
  const bool aborted = !result && result.error().code == Code::kAborted &&
                       (HistoryOf(step).aborting || MayBeRetired());
  if (!freed && !aborted) Expect(result);
  co_return {};
}

Script Consumer::Release(ReaderPtr reader, Step step, StepPtr open) {
  while (stage().history.holding) co_await caller().Sleep(100ms);
  StepHistory::Group& group = HistoryOf(step).groups[group_];
  group.releasing.insert(rank());
  const auto release = [&](Tries& a) {
    return open ? session().Release(a, open) : session().Release(a, reader, step);
  };
  const Status released = co_await caller().Insist<void>("release", release);
  // It is too late to give up a step that the group has begun to read.
  if (!released && released.error().code == Code::kConflict && !open &&
      HistoryOf(step).reported_incomplete && HistoryOf(step).MayBeComplete() &&
      HistoryOf(step).groups[group_].opens > 0 &&
      stream().declaration.consumers[group_].ranks > 1) {
    stage().report.Count("reached: too late to give a step up");
    co_return {};
  }
  if (released && open) {
    released_in_ = epoch();
    // A handle from before the voters were given up releases nothing, and its step comes again.
    if (!PredatesDoubt(step)) group.released.insert(rank());
  }
  if (Expect(released) && step == resume_at()) ResumeAt(step + 1);
  co_return {};
}

void Consumer::OnLost(const Error& error) {
  stage().report.Require(stage().history.salvaged_in.contains(stream().name) && error.step,
                         "unexpected error: {}", Doing());
  told_lost_from_ = std::min(told_lost_from_, error.step.value_or(kMaxStep));
  told_in_ = stage().history.EpochOf(stream().name);
}

void Consumer::GoBackToStepsInDoubt(core::Epoch since) {
  for (const auto& [name, kept_in] : stage().history.in_doubt) {
    if (name.stream == stream().name && since < kept_in && kept_in <= epoch())
      ResumeAt(std::min(resume_at(), name.step));
  }
}

bool Consumer::PredatesDoubt(Step step) {
  const auto doubt = stage().history.in_doubt.find(NameOf(step));
  return doubt != stage().history.in_doubt.end() && epoch() < doubt->second;
}

bool Consumer::MayHaveReleased(Step step) {
  if (step >= told_lost_from_ && stage().history.LostInSalvage(NameOf(step))) return true;
  const StepHistory::Group& group = HistoryOf(step).groups[group_];
  return HistoryOf(step).aborting || group.giving_up || group.releasing.contains(rank());
}

bool Consumer::MayBeRetired() const {
  const auto retiring = stage().history.retiring.find(address());
  if (retiring == stage().history.retiring.end()) return false;
  // A salvage ends no retirement.
  core::Epoch since = epoch();
  while (since > 0 && stage().history.rewinds.at(stream().name)[since - 1] == kMaxStep) --since;
  return retiring->second >= since;
}

}  // namespace sluice::sim
