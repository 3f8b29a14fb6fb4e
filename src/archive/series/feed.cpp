#include "archive/series/feed.h"

#include <algorithm>
#include <ranges>
#include <thread>

#include "archive/records.h"
#include "archive/series/joining.h"
#include "base/text.h"
#include "client/archive_calls.h"
#include "core/streams/portable.h"
#include "core/streams/releasers.h"
#include "launch/data_folder.h"
#include "protocol/declaration.h"

namespace sluice::archive {
namespace {

// A round ends with syncs, during which nothing is compressed. So it should take about a second.
constexpr std::uint64_t kRoundBytesPerThread = 256 * kMiB;
// For what describes it, which must fit in memory too.
constexpr std::uint64_t kWeightOfAnyArray = 32 * kKiB;
// For a step that is complete, but may be due to other groups only.
constexpr Timeout kBacklogTimeout = 100ms;
// Between looks at a stream whose model has stopped.
constexpr Timeout kStalledPause = 200ms;

// Between looks at whether the model waits for the room of steps that are held.
constexpr Timeout kYieldPause = 1s;
// Between tries to save such a step, each of which may fill the disk for a moment.
constexpr Timeout kFullDiskPause = 30s;

bool Exists(const std::filesystem::path& path) {
  std::error_code ignored;
  return std::filesystem::exists(path, ignored);
}

// The stream's first step that waits for room. 0 if something else does, such as another stream of
// the model, which says nothing of this one's next step.
std::optional<Step> FindWaiting(const ClusterStatus& status, const std::string& stream) {
  bool is_short = !status.ledger_full.empty();
  for (const BufferStatus& buffer : status.buffers) {
    if (buffer.wait_cause == WaitCause::kNothing) continue;
    if (buffer.stream == stream) return buffer.step;
    is_short = is_short || buffer.wait_cause == WaitCause::kMemory ||
               buffer.wait_cause == WaitCause::kLedger;
  }
  return is_short ? std::optional<Step>(0) : std::nullopt;
}

}  // namespace

// The cluster would free the steps that a mistyped filter leaves out. So the subscription names no
// arrays, and is thinned only once the filters have matched.
Status Feed::Join(const Catalog& catalog, const StreamView& view) {
  const Probation& probation = probation_.emplace(catalog, choices_.trust_filters, options_);
  const auto& groups = view.record.subscriptions.groups;
  if (const auto known = view.record.news.groups.find(group_);
      known != view.record.news.groups.end()) {
    reached_ = known->second.reached;
  }
  if (!recipe_.arrays.empty() && catalog.id != 0) {
    passed_before_ = std::min(reached_, view.image.end);
  }
  if (!catalog.names_axis && reached_ <= kMaxStep) unnoted_before_ = reached_;
  const bool follows_other_folder = catalog.id == 0 && view.ClaimOn(group_).beat != 0;
  if ((choices_.take_over || follows_other_folder) && catalog.series.empty() &&
      reached_ <= kMaxStep) {
    taken_over_at_ = reached_;
  }
  const bool was_provisional = groups.contains(group_) && groups.at(group_).is_provisional;
  may_meet_backlog_ = was_provisional || (!catalog.has_begun && !groups.contains(group_));
  const bool is_thinned = groups.contains(group_) && groups.at(group_).terms.every == recipe_.every;
  return Subscribe(is_thinned || (probation.IsOver() && !was_provisional) ? recipe_.every : 1)
      .and_then([&] { return Restart(); });
}

Status Feed::Subscribe(std::uint64_t every) {
  asked_every_ = every;
  const Subscription terms{.every = every, .from_oldest = true};
  is_provisional_ = may_meet_backlog_ && (recipe_.every != 1 || !recipe_.arrays.empty());
  const Result<Step> joined = client::ArchiveCalls(client_).Subscribe(
      recipe_.stream, {.group = group_, .terms = terms, .is_provisional = is_provisional_},
      options_.patience);
  is_provisional_ = is_provisional_ && joined;
  if (joined && !subscribed_from_) subscribed_from_ = *joined;
  const bool is_declared = !joined && joined.error().code == Code::kConflict;
  // The model may declare a rank for each part, and another part may subscribe the group later.
  client::ArchiveCalls(client_).StateRanks(recipe_.stream, group_, core::kReadsWholeSteps);
  return joined || is_declared ? Status() : Fail(joined.error());
}

Status Feed::Restart() {
  probation_.value().Forget();
  early_coordinates_.Forget();
  ranks_ = 1;  // A rewind ends retirements.
  return client::ArchiveCalls(client_)
      .OpenReader(recipe_.stream, {group_, 0}, {}, {.archive = folder_id_})
      .map([&](Reader reader) { reader_ = std::move(reader); });
}

Status Feed::Confirm() {
  return reader_.value().Confirm(options_.patience).and_then([&] { return Restart(); });
}

Status Feed::Release(const Steps& steps) {
  for (const LiveStep& step : steps) probation_.value().Hold(step);
  return ReleaseAll(probation_.value().TakeCleared()).and_then([&] {
    const bool may_thin = probation_.value().IsOver() && !may_meet_backlog_;
    return (asked_every_ != recipe_.every || is_provisional_) && may_thin ? Subscribe(recipe_.every)
                                                                          : Status();
  });
}

Status Feed::ReleaseAll(const std::vector<Step>& steps) const {
  return crew_.RunOffline(steps.size(), [&](std::size_t each, ByteSpan) {
    return reader_.value().Release(steps[each], options_.patience);
  });
}

Result<Timeout> Feed::YieldToModel() {
  using Clock = std::chrono::steady_clock;
  Probation& probation = probation_.value();
  if (!probation.MayYield()) return options_.patience;
  if (Clock::now() < next_look_) return kYieldPause;
  const auto waiting = client_.GetStatus(options_.patience).map([&](const ClusterStatus& status) {
    return FindWaiting(status, recipe_.stream);
  });
  if (!waiting) return Fail(waiting.error());
  // It stops in between, since the room may be enough by then, or the multiple may have come.
  for (next_look_ = Clock::now() + kYieldPause; Clock::now() < next_look_;) {
    const std::optional<LiveStep> step = *waiting ? probation.YieldTo(**waiting) : std::nullopt;
    if (!step) return kYieldPause;
    if (!shelf_.IsInUse()) {
      options_.tell(fmt::format(
          "The cluster is short of room, and --every has not matched yet. Until it has, "
          "the steps before are saved in {}. If it is right, --trust-filters spares that",
          Quoted(shelf_.folder().native())));
    }
    const Status kept = shelf_.Keep(*step);
    // The shortage may pass, and the first multiple then empties the shelf.
    if (!kept && kept.error().code == Code::kSystem) {
      probation.Hold(*step);
      next_look_ = Clock::now() + kFullDiskPause;
      options_.tell(fmt::format(
          "Could not save {}: {}. It is held, even if the model must wait. If --every is right, "
          "start the archive again with --trust-filters",
          core::NameOf(recipe_.stream, step->step), kept.error().message));
      return kYieldPause;
    }
    const Status gone = kept.and_then([&] { return ReleaseAll({step->step}); });
    if (!gone) return Fail(gone.error());
  }
  return kBacklogTimeout;
}

// Where steps may leave no row, or the model may name the group in only some, a gap in the log
// shows nothing. There it counts the steps from before the group's present terms, and those that
// the stream's record shows to have been released for the group.
void Feed::TellOfMissed(const StreamView& view, const StepLog& log, Step end) {
  const Step from = accounted_to_.value_or(log.steps().empty() ? 0 : log.steps().back().step + 1);
  Step to = end;
  if (!subscribed_from_) {
    to = accounted_to_ ? 0 : came_.FirstFrom(from).value_or(end);
  } else if (!recipe_.arrays.empty()) {
    to = std::min(end, *subscribed_from_);
  }
  // An earlier process has had those that it saved beside the store.
  std::vector shelves = launch::EntriesStartingWith(OwnFolder(folder_), "before-");
  shelves.push_back(LeftOutOf(folder_));
  std::erase_if(shelves, [](const auto& shelf) { return !Exists(shelf); });
  const auto group = view.record.news.groups.find(group_);
  const core::Releasers releasers =
      group != view.record.news.groups.end() ? group->second.releasers : core::Releasers();
  // The record forgets an archive's oldest releases, so it cannot tell of those before another's.
  Step forgotten_before = 0;
  if (releasers.archive != 0 && releasers.archive != folder_id_ && !log.steps().empty())
    forgotten_before = releasers.by_archive.FirstFrom(0).value_or(std::min(reached_, end));
  const Step unnoted_before = releasers.archive == 0 ? unnoted_before_ : 0;
  core::StepSet missed;
  core::StepSet due;
  core::StepSet in_doubt;
  for (auto step = view.FirstOfferedFrom(from); step && *step < end;
       step = view.FirstOfferedFrom(*step + 1)) {
    if (!recipe_.Takes(*step) || came_.Has(*step) || log.unsummed().contains(*step)) continue;
    const bool went_to_another = core::WasReleasedByAnother(releasers, folder_id_, *step);
    const bool may_have_gone = *step < forgotten_before;
    if (*step < passed_before_ && !went_to_another && !may_have_gone) continue;
    const auto has_it = [&](const auto& shelf) {
      return Exists(FolderOf(shelf, recipe_.stream, *step));
    };
    if (std::ranges::any_of(shelves, has_it)) continue;
    // The folder may have been put back from an older copy.
    if (went_to_another || releasers.by_archive.Has(*step)) due.Add(*step);
    if (may_have_gone || *step < unnoted_before) in_doubt.Add(*step);
    // There the record has closed its gaps. A subscriber's step leaves only by a release.
    const bool may_be_unused =
        *step < view.record.history.known_from && *step >= subscribed_from_.value_or(kNoStep);
    if (*step < to && !may_be_unused) missed.Add(*step);
  }
  accounted_to_ = std::max(from, end);
  came_.TakeBefore(end);
  // A model that names the group has left the other steps out, unless the group has had them.
  const bool is_named = is_named_ || !subscribed_from_ || log.source().is_named_by_model;
  // A loss hides the group's progress, and a rewind moves it, which only a new folder must doubt.
  const bool is_vague =
      reached_ > kMaxStep ||
      std::ranges::count(view.record.epochs.rewinds, reached_, &core::PastRewind::first) > 0;
  const bool group_had_them = (reached_ > kMaxStep || (reached_ > 0 && missed.Has(reached_ - 1))) &&
                              !(is_vague && log.source().is_named_by_model);
  if (is_named && !group_had_them) missed = {};
  missed.AddAll(due);
  const bool is_sure = !missed.empty();
  missed.AddAll(in_doubt);
  if (missed.empty()) return;
  missed_.AddAll(missed);
  options_.tell(fmt::format(
      "{} {} step{} of stream {}, from step {} to step {}: group {} had yet to "
      "subscribe, was retired, or "
      "was released by another program",
      is_sure ? "Missed" : "May have missed", missed.Count(), missed.Count() == 1 ? "" : "s",
      Quoted(recipe_.stream), missed.FirstFrom(0).value(), missed.End() - 1, Quoted(group_)));
}

void Feed::AccountFrom(Step first, const StepLog& log) {
  missed_.EraseFrom(first);
  passed_before_ = std::min(passed_before_, first);
  if (log.CountBelow(first) < log.steps().size() || first < accounted_to_) accounted_to_ = first;
}

void Feed::NoteMissed(StepLog::Source& source) {
  source.is_named_by_model = source.is_named_by_model || is_named_;
  for (const auto& [first, end] : missed_.intervals) source.missed[first] = end - 1;
  Step& accepted = source.accepted_before;
  accepted = std::max(accepted, std::exchange(taken_over_at_, 0));
  for (const Step last : std::views::values(source.missed)) {
    if (last < choices_.accept_missed_before) accepted = std::max(accepted, last + 1);
  }
  std::erase_if(source.missed, [&](const auto& steps) { return steps.second < accepted; });
}

Result<Feed::News> Feed::Await(std::size_t most) {
  const Result<Timeout> patience = YieldToModel();
  if (!patience) return Fail(patience.error());
  Result<OpenStep> first = reader_.value().Next(*patience);
  if (!first) return Interpret(first.error());
  last_told_.clear();
  return Gather(std::move(*first), most);
}

Result<Feed::News> Feed::Gather(OpenStep first, std::size_t most) {
  const auto complete =
      client_.OpenObserver(recipe_.stream).and_then([&](const Observer& observer) {
        return observer.Steps(options_.patience);
      });
  if (!complete) return Fail(complete.error());
  const std::uint64_t enough = kRoundBytesPerThread * options_.threads * options_.part.count;
  Steps steps;
  std::uint64_t bytes = 0;
  OpenStep step = std::move(first);
  for (std::size_t met = 1;; ++met) {
    const LiveStep live{recipe_.stream, step.step(), step.fingerprint()};
    Status status = RetireOtherRanks(step.declaration());
    const std::uint64_t weight = WeightOf(step);
    if (status) status = CheckForBacklog(step, weight > 0);
    if (weight > 0) steps.push_back(live);
    came_.Add(step.step());
    probation_.value().Meet(step.step(), step.declaration());
    // It may have filled the disk that this step is to go to.
    if (status && probation_.value().HasMetMultiple()) status = shelf_.Clear();
    if (weight == 0) probation_.value().Hold(live);
    if (status && weight > 0) status = early_coordinates_.SaveFor(step.declaration());
    if (probation_.value().IsOver()) {
      early_coordinates_.Forget();
    } else if (weight == 0) {
      early_coordinates_.Note(live, step.declaration());
    }
    if (status) status = ReleaseAll(probation_.value().TakeCleared());
    if (!status) return Fail(status.error());
    // A round looks at all live steps, so those that are only passed over must share rounds too.
    const bool passes_on = asked_every_ == 1 && met < most;
    const bool more = std::any_of(std::ranges::upper_bound(*complete, step.step()), complete->end(),
                                  [&](Step later) { return passes_on || recipe_.Takes(later); });
    bytes += weight;
    if (!more || steps.size() == most || bytes >= enough) break;
    Result<OpenStep> next = reader_.value().Next(kBacklogTimeout);
    if (!next) {
      // Any further call would confirm news. Other errors come again in their turn.
      const Error& error = next.error();
      if (error.step && error.code != Code::kIncomplete) return Interpret(error);
      break;
    }
    step = std::move(*next);
  }
  // Once this has taken effect, the cluster knows how far the group got, and tells it of a rewind.
  return step.Unpin(options_.patience).map([&] {
    std::ranges::sort(steps);
    return News(std::move(steps));
  });
}

// An import may bring a backlog after the archive has subscribed. See CheckTakesBacklog.
Status Feed::CheckForBacklog(const OpenStep& step, bool is_taken) {
  may_meet_backlog_ = may_meet_backlog_ && step.declaration().consumers.empty();
  if (!may_meet_backlog_) return {};
  const auto image =
      client::ArchiveCalls(client_).Read({recipe_.stream, step.step()}, options_.patience);
  if (!image || image->steps.empty()) return image.map([](const auto&) {});
  may_meet_backlog_ = image->steps.front().is_imported;
  if (is_taken || !may_meet_backlog_ || due_to_others_.Has(step.step())) return {};
  return StepsDueToOthers(recipe_.stream, group_, client_, options_.patience)
      .and_then([&](core::StepSet due) -> Status {
        due_to_others_ = std::move(due);
        if (due_to_others_.Has(step.step())) return {};
        return Fail(FreesBacklog(recipe_, group_, step.step()));
      });
}

// 0 if the recipe does not take it.
std::uint64_t Feed::WeightOf(const OpenStep& step) const {
  if (!recipe_.Takes(step.step())) return 0;
  const std::vector<ArraySpec>& arrays = step.declaration().arrays;
  std::optional<std::uint64_t> bytes;
  for (const ArraySpec& array : arrays) {
    if (recipe_.Takes(array)) bytes = bytes.value_or(0) + core::ArrayBytes(array);
  }
  return bytes ? *bytes + arrays.size() * kWeightOfAnyArray : 0;
}

// A model may declare a rank for each part. Part 0 releases for all of them.
Status Feed::RetireOtherRanks(const Declaration& declaration) {
  const auto group = std::ranges::find(declaration.consumers, group_, &ConsumerGroup::name);
  if (group == declaration.consumers.end()) return {};
  is_named_ = true;
  if (group->ranks > options_.part.count) {
    return Fail(
        Code::kInvalidArgument,
        "stream {0} declares {1} ranks of group {2}: run {1} parts, or give another --group",
        Quoted(recipe_.stream), group->ranks, Quoted(group_));
  }
  if (group->ranks != ranks_) ranks_ = 1;  // A new size ends retirements too.
  return RetireRanksBelow(group->ranks);
}

// The step that had the other size may have been aborted, and never come.
Status Feed::RetireAgain(const StreamView& view) {
  if (view.record.readers.retired.contains({group_, 1})) return {};
  return RetireRanksBelow(std::exchange(ranks_, 1));
}

Status Feed::RetireRanksBelow(Rank end) {
  for (; ranks_ < end; ++ranks_) {
    Status retired = client_.Retire(recipe_.stream, group_, ranks_, options_.patience);
    if (!retired) return retired;
  }
  return {};
}

Result<Feed::News> Feed::Interpret(const Error& error) {
  switch (error.code) {
    case Code::kRewound:
      return Rewound{};
    case Code::kEndOfStream:
      return Ended{};
    case Code::kNotYet:
      return News();
    case Code::kUnavailable:  // The wait may only have ended during an election.
      return client::ArchiveCalls(client_)
          .Read({recipe_.stream, 0}, options_.patience)
          .map([](auto&&) { return News(); });
    case Code::kIncomplete:
      return MeetUnfinished(error);
    case Code::kProducerLost:
      TellOnce("Waiting for the model to restart: " + error.message);
      std::this_thread::sleep_for(kStalledPause);
      return Steps();
    case Code::kDataLost:
      if (!error.step || !reader_.value().Postpone(options_.patience).value_or(false)) break;
      return Fail(Code::kDataLost,
                  "{}. To go on, rewind the stream or accept the gap, run `sluice confirm` for "
                  "consumer 0 of group {}, and start the archive again",
                  error.message, Quoted(group_));
    default:
      break;
  }
  return Fail(error.code == Code::kAborted ? Error{Code::kConflict, error.message} : error);
}

// A step is given up only if nobody can finish it any more.
Result<Feed::News> Feed::MeetUnfinished(const Error& error) {
  const Step step = error.step.value();
  came_.Add(step);
  const auto image = client::ArchiveCalls(client_).Read({recipe_.stream}, options_.patience);
  if (!image) return Fail(image.error());
  const auto found = std::ranges::find(image->steps, step, &wire::StepImage::step);
  if (found != image->steps.end() && !found->complete) {
    if (core::AttemptOf(found->put_in) != core::AttemptOf(image->epoch)) {
      return ReleaseAll({step}).map([&] {
        options_.tell(fmt::format("Left out {}: it was unfinished when the model restarted",
                                  core::NameOf(recipe_.stream, step)));
        return News();
      });
    }
    if (const auto record = core::OpenRecord(image->record); record && record->closed()) {
      return Ended{Fail(Code::kIncomplete,
                        "{}. The stream is closed: finish or abort the step, and start the archive "
                        "again",
                        error.message)};
    }
  }
  TellOnce(fmt::format("Waiting for {} to be finished, aborted or rewound",
                       core::NameOf(recipe_.stream, step)));
  std::this_thread::sleep_for(kStalledPause);
  return Steps();
}

void Feed::TellOnce(const std::string& line) {
  if (std::exchange(last_told_, line) != line) options_.tell(line);
}

}  // namespace sluice::archive
