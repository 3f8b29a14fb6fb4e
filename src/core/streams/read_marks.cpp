#include "core/streams/read_marks.h"

#include <algorithm>
#include <ranges>

#include "base/text.h"
#include "protocol/declaration.h"

namespace sluice::core {
namespace {

Step ReadTo(const Stream& stream, const Consumer& consumer) {
  const auto marks = stream.readers.read_to.find(consumer.group);
  return marks != stream.readers.read_to.end() ? marks->second.Find(consumer.rank).value_or(0) : 0;
}

// None if no script has read as the consumer.
std::optional<bool> IsDisplaced(const Stream& stream, const Consumer& consumer) {
  const auto marks = stream.readers.scripts.find(consumer.group);
  return marks != stream.readers.scripts.end() ? marks->second.Find(consumer.rank) : std::nullopt;
}

void SetDisplaced(Stream& stream, const Consumer& consumer, bool displaced) {
  stream.readers.scripts[consumer.group].Set(consumer.rank, consumer.rank + 1, displaced);
}

bool MayHaveOpened(const StagedStep& staged, const Consumer& consumer) {
  const std::optional<std::size_t> place = FindGroup(staged, consumer.group);
  if (!place || !staged.complete()) return false;
  const RankSet& released = staged.holders.groups[*place].released;
  const auto pin = staged.opens.pins.lower_bound({consumer, {}});
  return (consumer.rank < released.members.size() && released.Has(consumer.rank)) ||
         (pin != staged.opens.pins.end() && pin->first.first == consumer) ||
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
  if (step < ReadTo(stream, consumer) || !stream.news.groups.contains(consumer.group)) return;
  stream.readers.read_to[consumer.group].Set(consumer.rank, consumer.rank + 1, step + 1);
}

void ForgetReadFrom(Stream& stream, Step first) {
  for (RankRuns<Step>& marks : std::views::values(stream.readers.read_to)) {
    marks.Change(0, marks.End(), [first](const std::optional<Step>& read_to) {
      return std::min(read_to, std::optional(first));
    });
  }
}

Step ReadByEarlierReaders(const State& state, const Stream& stream, const Consumer& consumer) {
  const auto group = stream.news.groups.find(consumer.group);
  if (group == stream.news.groups.end()) return 0;
  const Step read_to = ReadTo(stream, consumer);
  const auto& live = stream.steps.live;
  for (auto step = std::reverse_iterator(live.lower_bound(group->second.reached));
       step != live.rend() && step->first >= read_to; ++step) {
    if (MayHaveOpened(state.steps.at(step->second), consumer)) return step->first + 1;
  }
  return read_to;
}

Status CheckSoleReader(const std::string& name, const Stream& stream, const Consumer& consumer,
                       Step known_to) {
  const Step read_to = ReadTo(stream, consumer);
  if (read_to <= known_to) return {};
  return Fail(Code::kFenced,
              "another reader has read and released {} as consumer {} of group {}, so each of the "
              "two may lack steps. If both are meant to run, give each a group of its own. To go "
              "on with what is left, open a new reader",
              NameOf(name, read_to - 1), consumer.rank, Quoted(consumer.group));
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
