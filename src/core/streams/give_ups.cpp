#include "core/streams/give_ups.h"

#include <algorithm>
#include <ranges>

namespace sluice::core {
namespace {

constexpr std::size_t kMostNotes = 256;

void FoldOldest(Stream& stream) {
  const auto note = stream.give_ups.newest.extract(stream.give_ups.newest.begin());
  const Step step = note.key().first;
  const RankSet& released = note.mapped();
  Untold& untold = stream.give_ups.older[note.key().second];
  untold.steps.Add(step);
  untold.steps.EraseOldest(kMostNotes);
  for (Rank first = 0, end = 0; first < released.members.size(); first = end + 1) {
    for (end = first; released.Lacks(end);) ++end;
    untold.from.Change(first, end, [step](std::optional<Step> from) {
      return std::min(from.value_or(step), step);
    });
  }
}

void DropThoseAllTold(Stream& stream) {
  std::erase_if(stream.give_ups.older, [](const auto& entry) { return entry.second.from.empty(); });
}

// The group's folded note, and where the consumer stands in it. Null if that owes it nothing.
std::pair<const Untold*, Step> PlaceOf(const Stream& stream, const Consumer& consumer) {
  const auto found = stream.give_ups.older.find(consumer.group);
  if (found == stream.give_ups.older.end()) return {};
  const std::optional<Step> from = found->second.from.Find(consumer.rank);
  return {from ? &found->second : nullptr, from.value_or(0)};
}

}  // namespace

void NoteGiveUp(Stream& stream, Step step, const std::string& group, const RankSet& released) {
  if (released.full()) return;
  stream.give_ups.newest[{step, group}] = released;
  if (stream.give_ups.newest.size() > kMostNotes) FoldOldest(stream);
}

void AcknowledgeGiveUp(Stream& stream, const Release& release) {
  const auto& [group, rank] = release.consumer;
  const auto note = stream.give_ups.newest.find({release.step, group});
  if (note != stream.give_ups.newest.end() && note->second.Lacks(rank)) {
    note->second.Add(rank);
    if (note->second.full()) stream.give_ups.newest.erase(note);
  }
  const auto [untold, from] = PlaceOf(stream, release.consumer);
  if (untold == nullptr) return;
  // A reader is told in order, but need not release every step that it is told of.
  const bool passes =
      release.saw_incomplete && release.step > from && untold->steps.Has(release.step);
  if (release.step != from && !passes) return;
  stream.give_ups.older.at(group).from.Set(rank, rank + 1,
                                           untold->steps.FirstFrom(release.step + 1));
  DropThoseAllTold(stream);
}

void ForgetGiveUpsFrom(Stream& stream, Step first) {
  stream.give_ups.newest.erase(stream.give_ups.newest.lower_bound({first, ""}),
                               stream.give_ups.newest.end());
  for (Untold& untold : std::views::values(stream.give_ups.older)) {
    untold.steps.EraseFrom(first);
    untold.from.Change(0, kMaxRanks, [first](std::optional<Step> from) {
      return from < first ? from : std::nullopt;
    });
  }
  DropThoseAllTold(stream);
}

void ForgetGiveUpsFromRank(Stream& stream, const std::string& group, Rank end) {
  for (auto& [key, released] : stream.give_ups.newest) {
    if (key.second != group) continue;
    for (Rank rank = end; rank < released.members.size(); ++rank) released.Add(rank);
  }
  std::erase_if(stream.give_ups.newest, [](const auto& note) { return note.second.full(); });
  if (const auto untold = stream.give_ups.older.find(group);
      untold != stream.give_ups.older.end()) {
    untold->second.from.Set(end, kMaxRanks, std::nullopt);
  }
  DropThoseAllTold(stream);
}

void ForgetGiveUpsIf(Stream& stream, const std::function<bool(Step)>& is_void) {
  std::erase_if(stream.give_ups.newest,
                [&](const auto& note) { return is_void(note.first.first); });
  for (Untold& untold : std::views::values(stream.give_ups.older)) {
    StepSet& steps = untold.steps;
    for (auto step = steps.FirstFrom(0); step; step = steps.FirstFrom(*step + 1)) {
      if (is_void(*step)) steps.Erase(*step);
    }
    untold.from.Change(0, kMaxRanks, [&](std::optional<Step> from) {
      return from && is_void(*from) ? steps.FirstFrom(*from) : from;
    });
  }
  DropThoseAllTold(stream);
}

bool IsUntold(const Stream& stream, Step step, const Consumer& consumer) {
  const auto note = stream.give_ups.newest.find({step, consumer.group});
  if (note != stream.give_ups.newest.end()) return note->second.Lacks(consumer.rank);
  const auto [untold, from] = PlaceOf(stream, consumer);
  return untold != nullptr && (step == from || (step > from && untold->steps.Has(step)));
}

std::optional<Step> FirstUntold(const Stream& stream, const Consumer& consumer,
                                const std::set<Step>& told) {
  std::optional<Step> folded;
  if (const auto [untold, from] = PlaceOf(stream, consumer); untold != nullptr) {
    folded = from;
    while (folded && told.contains(*folded)) folded = untold->steps.FirstFrom(*folded + 1);
  }
  for (const auto& [key, released] : stream.give_ups.newest) {
    const auto& [step, group] = key;
    if (group == consumer.group && released.Lacks(consumer.rank) && !told.contains(step)) {
      return std::min(step, folded.value_or(step));
    }
  }
  return folded;
}

bool RemembersGiveUpsFrom(const Stream& stream, Step step, const Consumer& consumer) {
  const auto [untold, from] = PlaceOf(stream, consumer);
  return untold == nullptr || step != from || untold->steps.Has(step);
}

}  // namespace sluice::core
