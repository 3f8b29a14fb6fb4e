#include "core/streams/read_marks.h"

#include <algorithm>

#include "base/text.h"
#include "protocol/declaration.h"

namespace sluice::core {
namespace {

// None if no script has read as the consumer.
std::optional<bool> IsDisplaced(const Stream& stream, const Consumer& consumer) {
  const auto marks = stream.readers.scripts.find(consumer.group);
  return marks != stream.readers.scripts.end() ? marks->second.Find(consumer.rank) : std::nullopt;
}

void SetDisplaced(Stream& stream, const Consumer& consumer, bool displaced) {
  stream.readers.scripts[consumer.group].Set(consumer.rank, consumer.rank + 1, displaced);
}

bool MayHaveOpened(const StagedStep& staged, const Consumer& consumer) {
  const auto pin = staged.opens.pins.lower_bound({consumer, {}});
  return (pin != staged.opens.pins.end() && pin->first.first == consumer) ||
         staged.opens.unpinned_at.contains(consumer) || staged.opens.dropped.contains(consumer);
}

}  // namespace

void NoteDropped(StagedStep& staged, const Unpin& unpin) {
  const Pin& pin = unpin.pin;
  if (!staged.opens.pins.contains({pin.consumer, pin.token})) return;
  staged.opens.dropped.insert(pin.consumer);
  if (unpin.of_script) staged.opens.dropped_by_script.insert(pin.consumer);
}

void NoteReadAndReleased(Stream& stream, const Consumer& consumer, Step step) {
  if (!stream.news.groups.contains(consumer.group)) return;
  ReadMarks marks = MarksOf(stream, consumer);
  if (marks.size() == kMostReadMarks) marks.erase(marks.begin());
  marks.push_back(step);
  stream.readers.marks[consumer.group].Set(consumer.rank, consumer.rank + 1, marks);
}

void ForgetReadFrom(Stream& stream, Step first) {
  for (auto& [group, ranks] : stream.readers.marks) {
    for (const auto& [first_rank, run] : ranks.runs) {
      if (run.value.empty() || std::ranges::min(run.value) < first) continue;
      stream.readers.discarded_marks[group].Set(first_rank, run.end,
                                                DiscardedMarks{stream.epochs.attempt, run.value});
    }
    ranks.Change(0, ranks.End(), [first](std::optional<ReadMarks> marks) {
      if (marks) std::erase_if(*marks, [first](Step step) { return step >= first; });
      return marks;
    });
  }
}

void ForgetMarksOf(Stream& stream, const std::string& group) {
  stream.readers.marks.erase(group);
  stream.readers.discarded_marks.erase(group);
  stream.readers.scripts.erase(group);
}

std::optional<DiscardedMarks> DiscardedMarksOf(const Stream& stream, const Consumer& consumer) {
  const auto ranks = stream.readers.discarded_marks.find(consumer.group);
  if (ranks == stream.readers.discarded_marks.end()) return std::nullopt;
  return ranks->second.Find(consumer.rank);
}

ReadMarks MarksOf(const Stream& stream, const Consumer& consumer) {
  const auto ranks = stream.readers.marks.find(consumer.group);
  if (ranks == stream.readers.marks.end()) return {};
  return ranks->second.Find(consumer.rank).value_or(ReadMarks());
}

std::vector<Step> ReadByEarlierReaders(const State& state, const Stream& stream,
                                       const Consumer& consumer) {
  std::vector<Step> read = MarksOf(stream, consumer);
  const auto group = stream.news.groups.find(consumer.group);
  if (group == stream.news.groups.end()) return read;
  const OwedSteps& owed = stream.steps.owed.value;
  for (auto step = owed.FirstFrom(consumer.group, 0); step && *step < group->second.reached;
       step = owed.FirstFrom(consumer.group, *step + 1)) {
    const StagedStep& staged = *state.FindLive(stream, *step);
    if (staged.complete() && MayHaveOpened(staged, consumer)) read.push_back(*step);
  }
  return read;
}

Status CheckMarksSeen(const Stream& stream, const Consumer& consumer, const std::vector<Step>& seen,
                      const std::set<Step>& opened) {
  for (const Step step : MarksOf(stream, consumer)) {
    if (opened.contains(step) || std::ranges::count(seen, step) > 0) continue;
    return Fail(Code::kFenced, "consumer {} of group {} has released step {} meanwhile",
                consumer.rank, Quoted(consumer.group), step);
  }
  return {};
}

void NoteScriptReads(Stream& stream, const Consumer& consumer) {
  const auto group = stream.news.groups.find(consumer.group);
  if (group == stream.news.groups.end() || consumer.rank >= group->second.ranks) return;
  if (!IsDisplaced(stream, consumer).has_value()) SetDisplaced(stream, consumer, false);
}

void NoteScriptDisplaced(Stream& stream, const Consumer& consumer) {
  if (IsDisplaced(stream, consumer).has_value()) SetDisplaced(stream, consumer, true);
}

void NoteScriptTold(Stream& stream, const Consumer& consumer) {
  if (IsDisplaced(stream, consumer).has_value()) SetDisplaced(stream, consumer, false);
}

Status CheckScriptNotDisplaced(const std::string& name, const Stream& stream,
                               const Consumer& consumer) {
  if (!IsDisplaced(stream, consumer).value_or(false)) return {};
  return Fail(
      Code::kFenced,
      "a program has read and released steps of stream {} as consumer {} of group {} since "
      "a script did, so the script lacks those. If both are meant to run, give each a group "
      "of its own. To go on with what is left, run `sluice confirm` for this consumer",
      Quoted(name), consumer.rank, Quoted(consumer.group));
}

}  // namespace sluice::core
