#include "archive/series/feed.h"

#include <algorithm>
#include <thread>

#include "base/text.h"
#include "client/archive_calls.h"
#include "core/streams/news.h"
#include "core/streams/portable.h"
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

// If no step comes for so long, the model may be waiting for those that were spared.
constexpr Timeout kSparePause = 1s;

}  // namespace

// It names no arrays, since a mistyped one would then free every step that waits for a subscriber.
Status Feed::Join() {
  const Subscription terms{.every = recipe_.every, .from_oldest = true};
  const Result<Step> joined = client_.Subscribe(recipe_.stream, group_, terms, options_.patience);
  const bool is_declared = !joined && joined.error().code == Code::kConflict;
  // Another part may subscribe the group later, at a moment when no step declares it.
  if (is_declared) client::ArchiveCalls(client_).StateRanks(recipe_.stream, group_, terms.ranks);
  return joined || is_declared ? Restart() : Fail(joined.error());
}

Result<StepLog::Source> Feed::Identify(const StepLog& log, const std::string& cluster) const {
  const client::ArchiveCalls calls(client_);
  const auto image = calls.Read({recipe_.stream}, options_.patience);
  if (!image) return Fail(image.error());
  const Result<core::Stream> record =
      image->record.empty() ? core::Stream() : core::OpenRecord(image->record);
  if (!record) return Fail(record.error());
  return calls.LifeOf(recipe_.stream, options_.patience).map([&](core::Life life) {
    StepLog::Source source = log.source();
    const core::Epoch era = core::EraOf(image->epoch);
    const bool is_same = source.stream.cluster == cluster && source.stream.life == life &&
                         (source.stream.era == era || !record->news.groups_lost_in);
    if (!is_same) source.unproven = log.steps().size();
    source.stream = {cluster, life, era};
    return source;
  });
}

Result<bool> Feed::MayContinue(const StepLog::Source& source, const std::string& cluster) const {
  const auto image = client::ArchiveCalls(client_).Read({recipe_.stream}, options_.patience);
  if (!image) return Fail(image.error());
  if (image->record.empty()) return false;
  return core::OpenRecord(image->record).map([&](const core::Stream& record) {
    const auto group = record.news.groups.find(group_);
    if (group == record.news.groups.end()) return false;
    const std::optional<core::Behind> behind = group->second.behind.Find(0);
    if (group->second.reached == 0 && !behind) return false;
    if (cluster == source.stream.cluster) return true;
    // An import has brought that progress, unless a loss has left only a guess at it. An export
    // that is older than the log would tell of a rewind again, after the steps that followed it.
    const bool is_guessed = record.loss || record.news.groups_lost_in;
    return !is_guessed && (behind ? behind->heard : record.epochs.attempt) >= source.attempt;
  });
}

Status Feed::Restart() {
  spared_.clear();
  ranks_ = 1;  // A rewind ends retirements.
  return client_.OpenReader(recipe_.stream, group_, 0).map([&](Reader reader) {
    reader_ = std::move(reader);
  });
}

Status Feed::Confirm() {
  return reader_.value().Confirm(options_.patience).and_then([&] { return Restart(); });
}

Status Feed::Release(Step step) const { return reader_.value().Release(step, options_.patience); }

Status Feed::ReleaseSpared() {
  Status status;
  for (const Step step : std::exchange(spared_, {})) {
    if (status) status = Release(step);
  }
  return status;
}

Result<Feed::News> Feed::Await(std::size_t most) {
  Result<OpenStep> first = reader_.value().Next(spared_.empty() ? options_.patience : kSparePause);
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
  for (;;) {
    Status status = RetireOtherRanks(step.declaration());
    const std::uint64_t weight = WeightOf(step);
    if (weight > 0) steps.push_back({recipe_.stream, step.step(), step.fingerprint()});
    if (weight == 0) spared_.push_back(step.step());
    has_taken_any_ |= weight > 0;
    if (status && (has_taken_any_ || recipe_.arrays.empty())) status = ReleaseSpared();
    if (!status) return Fail(status.error());
    const bool more = std::any_of(std::ranges::upper_bound(*complete, step.step()), complete->end(),
                                  [&](Step later) { return recipe_.Takes(later); });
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

// 0 if the recipe does not take it.
std::uint64_t Feed::WeightOf(const OpenStep& step) {
  if (!recipe_.Takes(step.step())) return 0;
  const std::vector<ArraySpec>& arrays = step.declaration().arrays;
  for (const std::string& name : recipe_.arrays) {
    if (has_checked_names_ || std::ranges::count(arrays, name, &ArraySpec::name) > 0) continue;
    options_.tell(fmt::format("There is no array {} in {}: check --arrays, unless it comes later",
                              Quoted(name), core::NameOf(recipe_.stream, step.step())));
  }
  has_checked_names_ = true;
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
  if (group->ranks > options_.part.count) {
    return Fail(
        Code::kInvalidArgument,
        "stream {0} declares {1} ranks of group {2}: run {1} parts, or give another --group",
        Quoted(recipe_.stream), group->ranks, Quoted(group_));
  }
  for (; ranks_ < group->ranks; ++ranks_) {
    Status retired = client_.Retire(recipe_.stream, group_, ranks_, options_.patience);
    if (!retired) return retired;
  }
  return {};
}

Result<Feed::News> Feed::Interpret(const Error& error) {
  switch (error.code) {
    case Code::kRewound:
      return MeetRewind(error.step.value());
    case Code::kEndOfStream:
      return Ended{};
    case Code::kNotYet:
      return ReleaseSpared().map([] { return News(); });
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

Result<Feed::News> Feed::MeetRewind(Step first) const {
  return client::ArchiveCalls(client_)
      .Read({recipe_.stream}, options_.patience)
      .and_then([](const wire::StreamImage& image) { return core::OpenRecord(image.record); })
      .map([&](const core::Stream& record) -> News {
        return Rewound{first, record.epochs.attempt};
      });
}

// A step is given up only if nobody can finish it any more.
Result<Feed::News> Feed::MeetUnfinished(const Error& error) {
  const Step step = error.step.value();
  const auto image = client::ArchiveCalls(client_).Read({recipe_.stream}, options_.patience);
  if (!image) return Fail(image.error());
  const auto found = std::ranges::find(image->steps, step, &wire::StepImage::step);
  if (found != image->steps.end() && !found->complete) {
    if (core::AttemptOf(found->put_in) != core::AttemptOf(image->epoch)) {
      return Release(step).map([&] {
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
