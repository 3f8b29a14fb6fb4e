#include "node/history/step_history.h"

#include <queue>
#include <ranges>

#include "core/admission/waits.h"

namespace sluice::node {
namespace {

using wire::StepRecord;

// It bounds a message too.
constexpr std::size_t kMostHistoryOfStream = 512 * kKiB;
// Of an element of a list or a map, with what the allocator adds.
constexpr std::size_t kHeapLinkBytes = 48;

std::size_t HeapOfName(const std::string& name) {
  return name.capacity() < 16 ? 0 : name.capacity() + 24;
}

std::size_t HeapOfRecord(const StepRecord& record) {
  constexpr std::size_t kToFollowIt = kHeapLinkBytes + 16;
  std::size_t bytes = sizeof record + kHeapLinkBytes + kToFollowIt +
                      record.groups.capacity() * sizeof(StepRecord::Group);
  for (const StepRecord::Group& group : record.groups) bytes += HeapOfName(group.name);
  if (record.last_put) bytes += HeapOfName(record.last_put->host);
  if (record.longest_put) bytes += HeapOfName(record.longest_put->host);
  return bytes;
}

std::size_t HeapOfEntry(const auto& named) {
  return sizeof named + kHeapLinkBytes + HeapOfName(named.first);
}

StepRecord::Group::Stage StageOfGroup(core::StepStanding::Reading reading) {
  using enum StepRecord::Group::Stage;
  using Reading = core::StepStanding::Reading;
  if (reading == Reading::kHolding) return kHolding;
  if (reading == Reading::kReleased) return kReleased;
  return reading == Reading::kSkipped ? kSkipped : kGaveUp;
}

}  // namespace

void StepHistory::OnApplied(const core::Changes& changes, std::uint64_t time_us) {
  if (state_.index != ++index_) OnRestored();  // As from the disk, before the node started.
  now_us_ = std::max(now_us_, time_us);
  // In the order of their generations, which is that of their declarations.
  auto progress = changes.progress.begin();
  for (const Generation generation : changes.steps) {
    for (; progress != changes.progress.end() && progress->first <= generation; ++progress) {
      Follow(progress->first, progress->second);
    }
    if (!changes.progress.contains(generation)) Follow(generation, {});
  }
  for (; progress != changes.progress.end(); ++progress) Follow(progress->first, progress->second);
}

void StepHistory::OnRestored() {
  index_ = state_.index;
  has_gaps_ = has_gaps_ || state_.last_generation != Generation{};
  for (const auto& [generation, step] : std::exchange(followed_, {})) {
    NoteRoom(*step.record, nullptr);
    step.record->stage = StepRecord::Stage::kUnknown;
  }
}

void StepHistory::Follow(Generation generation, const core::StepProgress& progress) {
  const core::StagedStep* const staged = state_.FindStep(generation);
  if (staged == nullptr && !progress.freed) return;
  const core::StepStanding standing =
      staged != nullptr ? StandingOf(*staged) : progress.freed.value();
  auto followed = followed_.find(generation);
  if (followed == followed_.end()) {
    if (standing.declared_at != state_.index) return;
    followed = followed_.emplace(generation, Begin(generation, standing)).first;
  }
  const Followed step = followed->second;
  StepRecord& record = *step.record;
  const std::size_t before = HeapOfRecord(record);
  record.as_of = state_.index;
  NoteRoom(record, staged);
  NotePuts(step, standing, progress);
  NoteGroups(step, standing);
  if (staged == nullptr) {
    using enum StepRecord::Stage;
    record.stage = standing.complete && standing.released ? kFreed : kDiscarded;
    record.ended_us = now_us_;
    followed_.erase(followed);
  }

  OfStream& stream = *step.stream;
  Recount(stream, before, HeapOfRecord(record));
  while (stream.steps.size() > wire::kMostRecordedSteps ||
         (stream.bytes > kMostHistoryOfStream && stream.steps.size() > 1)) {
    DropOldest(stream);
  }
  if (bytes_ > most_bytes_) Trim();
}

StepHistory::Followed StepHistory::Begin(Generation generation,
                                         const core::StepStanding& standing) {
  const auto [named, is_new] = streams_.try_emplace(standing.stream);
  OfStream& stream = named->second;
  stream.steps.push_back({.fingerprint = standing.fingerprint,
                          .generation = generation,
                          .step = standing.step,
                          .attempt = standing.attempt,
                          .participants = standing.participants,
                          .declared_us = now_us_});
  Recount(stream, 0, HeapOfRecord(stream.steps.back()) + (is_new ? HeapOfEntry(*named) : 0));
  return {&stream, &stream.steps.back()};
}

void StepHistory::NoteRoom(StepRecord& record, const core::StagedStep* staged) const {
  using enum StepRecord::Stage;
  const bool waits = staged != nullptr && core::PutsWait(*staged);
  if (waits == (record.stage == kWaiting)) return;
  record.stage = waits ? kWaiting : kFilling;
  if (!waits) record.waited_us += now_us_ - record.waits_since_us;
  record.waits_since_us = waits ? now_us_ : 0;
  if (waits && record.wait_cause == WaitCause::kNothing) {
    record.wait_cause = core::Waits::CauseFor(state_, *staged);
  }
}

void StepHistory::NotePuts(Followed step, const core::StepStanding& standing,
                           const core::StepProgress& progress) const {
  StepRecord& record = *step.record;
  record.raw_bytes += progress.raw_bytes;
  record.packed_bytes += progress.packed_bytes;
  if (!progress.longest_put) return;
  const auto with_host = [&](const core::StepProgress::TimedPut& timed) {
    StepRecord::Put put{timed.rank, timed.spent_ms};
    if (const core::Stream* stream = state_.FindStream(standing.stream)) {
      const auto [page, entry] = stream->writers.leases.Locate(timed.rank);
      if (entry != nullptr) put.host = page->hosts[entry->host];
    }
    return put;
  };
  if (!record.longest_put || progress.longest_put->spent_ms > record.longest_put->spent_ms) {
    record.longest_put = with_host(*progress.longest_put);
  }
  if (!progress.last_seal) return;
  if (record.first_seal_us == 0) record.first_seal_us = now_us_;
  if (!standing.complete || record.last_put) return;
  record.stage = StepRecord::Stage::kComplete;
  record.last_seal_us = now_us_;
  record.last_put = with_host(*progress.last_seal);
  step.stream->raw_bytes += record.raw_bytes;
  step.stream->packed_bytes += record.packed_bytes;
  step.stream->room_wait.Add(record.waited_us);
  step.stream->fill.Add(now_us_ - record.declared_us);
  step.stream->seal_spread.Add(now_us_ - record.first_seal_us);
  step.stream->longest_put.Add(std::uint64_t{record.longest_put.value().spent_ms} * 1000);
}

void StepHistory::NoteGroups(Followed step, const core::StepStanding& standing) {
  using enum StepRecord::Group::Stage;
  StepRecord& record = *step.record;
  const auto names = std::views::keys(standing.groups);
  std::erase_if(record.groups, [&](const StepRecord::Group& group) {
    return group.stage == kHolding && std::ranges::find(names, group.name) == names.end();
  });
  record.groups.reserve(standing.groups.size());
  for (const auto& [name, reading] : standing.groups) {
    auto group = std::ranges::find(record.groups, name, &StepRecord::Group::name);
    if (group == record.groups.end()) {
      // Subscribers may come and go for as long as a step lives.
      if (record.groups.size() >= standing.groups.size() + kMaxConsumerGroups) continue;
      group = record.groups.insert(group, StepRecord::Group{name});
    }
    if (group->stage == StageOfGroup(reading)) continue;
    group->stage = StageOfGroup(reading);
    group->ended_us = group->stage == kHolding ? 0 : now_us_;
    if (group->stage == kReleased && record.last_put) {
      CountRelease(*step.stream, name, now_us_ - record.last_seal_us);
    }
  }
}

void StepHistory::CountRelease(OfStream& stream, const std::string& group, std::uint64_t taken_us) {
  const auto [named, is_new] = stream.groups.try_emplace(group);
  if (is_new) Recount(stream, 0, HeapOfEntry(*named));
  named->second.release.Add(taken_us);
  named->second.used_us = now_us_;
  if (stream.groups.size() <= core::kMaxGroupsNoted) return;
  const auto idlest = std::ranges::min_element(
      stream.groups, {}, [](const auto& each) { return each.second.used_us; });
  Recount(stream, HeapOfEntry(*idlest), 0);
  stream.groups.erase(idlest);
}

void StepHistory::Recount(OfStream& stream, std::size_t before, std::size_t after) {
  Check(before <= stream.bytes && stream.bytes <= bytes_, "the history counts all that it holds");
  stream.bytes += after - before;
  bytes_ += after - before;
}

void StepHistory::DropOldest(OfStream& stream) {
  const StepRecord& record = stream.steps.front();
  // A ledger that has gone back deals a generation again.
  const auto followed = followed_.find(record.generation);
  if (followed != followed_.end() && followed->second.record == &record) followed_.erase(followed);
  Recount(stream, HeapOfRecord(record), 0);
  stream.steps.pop_front();
}

// A stream gives way by its memory times the age of its oldest record. By age alone, a quick stream
// would leave a slow one nothing. By memory alone, streams that ended long ago would stay for ever.
void StepHistory::Trim() {
  const auto weighed = [this](Streams::value_type& named) {
    const OfStream& stream = named.second;
    const auto age = static_cast<double>(now_us_ - stream.steps.front().declared_us + 1);
    return std::tuple(age * static_cast<double>(stream.bytes), std::string_view(named.first),
                      &named);
  };
  const auto all = std::views::transform(streams_, weighed);
  std::priority_queue<std::ranges::range_value_t<decltype(all)>> heaviest(all.begin(), all.end());
  // Each pass is over all streams, so it makes room for many steps.
  const std::size_t goal = most_bytes_ - std::min<std::size_t>(most_bytes_ / 16, 64 * kKiB);
  while (bytes_ > goal) {
    Streams::value_type& named = *std::get<2>(heaviest.top());
    heaviest.pop();
    DropOldest(named.second);
    if (named.second.steps.empty()) {
      Recount(named.second, named.second.bytes, 0);
      streams_.erase(streams_.find(named.first));
    } else {
      heaviest.push(weighed(named));
    }
  }
}

std::vector<StepRecord> StepHistory::Read(const wire::ReadHistory& wanted) const {
  const auto named = streams_.find(wanted.stream);
  if (named == streams_.end()) return {};
  const std::list<StepRecord>& steps = named->second.steps;
  return {std::prev(steps.end(), std::min<std::ptrdiff_t>(wanted.most, std::ssize(steps))),
          steps.end()};
}

std::optional<std::uint64_t> StepHistory::CompleteSince(const core::StagedStep& staged) const {
  const auto followed = followed_.find(staged.generation);
  if (followed != followed_.end()) {
    const StepRecord& record = *followed->second.record;
    return std::max(record.last_seal_us, record.declared_us);
  }
  const auto named = streams_.find(staged.stream);
  if (named == streams_.end()) return std::nullopt;
  return named->second.steps.front().declared_us;
}

void MergeRecords(std::vector<StepRecord>& records, std::vector<StepRecord> others,
                  std::size_t most) {
  std::ranges::move(others, std::back_inserter(records));
  // Of one step's records, that which was followed furthest comes first.
  std::ranges::sort(records, {}, [](const StepRecord& record) {
    return std::tuple(record.declared_us, record.generation, record.fingerprint, ~record.as_of,
                      record.stage);
  });
  records.erase(std::ranges::unique(records, {}, &StepRecord::fingerprint).begin(), records.end());
  records.erase(records.begin(),
                records.end() - static_cast<std::ptrdiff_t>(std::min(most, records.size())));
}

}  // namespace sluice::node
