#include "core/streams/news.h"

#include <algorithm>
#include <ranges>
#include <span>

namespace sluice::core {
namespace {

constexpr std::size_t kKeptRewinds = 256;

const Behind* FindBehind(const Stream& stream, const Consumer& consumer) {
  const auto group = stream.groups.find(consumer.group);
  if (group == stream.groups.end() || consumer.rank >= group->second.behind.size()) return nullptr;
  const std::optional<Behind>& behind = group->second.behind[consumer.rank];
  return behind ? &*behind : nullptr;
}

void LeaveBehind(Group& group, Attempt ending) {
  group.behind.resize(group.ranks);
  for (std::optional<Behind>& behind : group.behind) {
    if (behind) continue;
    behind = {ending, ending};
    ++group.ranks_behind;
  }
}

void CatchUp(Group& group, Rank rank, const Behind& to, Attempt present) {
  if (rank >= group.behind.size()) return;
  std::optional<Behind>& behind = group.behind[rank];
  if (!behind) return;
  behind = {std::max(behind->heard, to.heard), std::max(behind->read, to.read)};
  if (std::min(behind->heard, behind->read) < present) return;
  behind.reset();
  if (--group.ranks_behind == 0) group.behind = decltype(group.behind)();
}

void NoteTold(Loss& loss, const Consumer& consumer) {
  const bool fits = loss.told.size() < kMaxGroupsNoted || loss.told.contains(consumer.group);
  if (!fits || consumer.rank >= kMaxRanks || consumer.group.size() > kMaxNameBytes) return;
  RankSet& told = loss.told[consumer.group];
  told.members.resize(std::max<std::size_t>(told.members.size(), consumer.rank + 1));
  told.Add(consumer.rank);
}

}  // namespace

void NoteGroups(Stream& stream, const Declaration& declaration) {
  for (const ConsumerGroup& named : declaration.consumers) {
    if (stream.groups.size() == kMaxGroupsNoted && !stream.groups.contains(named.name)) {
      const auto declared_at = [](const auto& entry) { return entry.second.declared_at; };
      stream.groups.erase(std::ranges::min_element(stream.groups, {}, declared_at));
    }
    Group& group = stream.groups[named.name];
    group.ranks = std::max(group.ranks, named.ranks);
    group.declared_at = stream.newest.declared_at;
  }
}

void NoteReached(Stream& stream, const Consumer& consumer, const Buffer& buffer) {
  const auto found = stream.groups.find(consumer.group);
  if (found == stream.groups.end()) return;
  Group& group = found->second;
  group.reached = std::max(group.reached, buffer.step + 1);
  CatchUp(group, consumer.rank, {.read = AttemptOf(buffer.epoch)}, stream.attempt);
}

void NoteRewind(Stream& stream, const Rewind& rewind) {
  for (Group& group : std::views::values(stream.groups)) {
    if (group.reached <= rewind.first) continue;
    group.reached = rewind.first;
    LeaveBehind(group, stream.attempt);
  }
  ++stream.attempt;
  std::vector<Rewind>& rewinds = stream.rewinds;
  rewinds.push_back(rewind);
  if (rewinds.size() <= kKeptRewinds) return;
  rewinds[1].first = std::min(rewinds[0].first, rewinds[1].first);
  rewinds.erase(rewinds.begin());
}

void NoteUnknownProgress(Stream& stream) {
  for (Group& group : std::views::values(stream.groups)) group.reached = kMaxStep + 1;
}

void NoteLoss(Stream& stream, Loss loss) {
  stream.loss = std::move(loss);
  stream.loss->era = stream.era;
  NoteUnknownProgress(stream);
}

void NoteConfirmed(Stream& stream, Epoch epoch, const Confirm& confirm) {
  if (EraOf(epoch) != stream.era || epoch > stream.epoch()) return;
  const auto group = stream.groups.find(confirm.consumer.group);
  if (group != stream.groups.end()) {
    CatchUp(group->second, confirm.consumer.rank, {.heard = AttemptOf(epoch)}, stream.attempt);
  }
  if (confirm.loss && stream.loss) NoteTold(*stream.loss, confirm.consumer);
}

Step FirstDiscardedSince(const Stream& stream, Attempt attempt) {
  const std::size_t since = std::min<std::size_t>(stream.attempt - attempt, stream.rewinds.size());
  return std::ranges::min(std::span(stream.rewinds).last(since), {}, &Rewind::first).first;
}

std::optional<Attempt> LastReadIn(const Stream& stream, const Consumer& consumer) {
  const Behind* behind = FindBehind(stream, consumer);
  return behind != nullptr ? std::optional(behind->read) : std::nullopt;
}

Epoch EpochToResume(const Stream& stream, Epoch epoch, const Resume& resume) {
  if (resume.is_new) {
    const Behind* behind = FindBehind(stream, resume.consumer);
    return behind != nullptr ? stream.era + behind->heard : stream.epoch();
  }
  if (EraOf(epoch) == stream.era) return epoch;
  // Rewinds that only the reader knows of went with the salvage.
  return stream.era + std::min(AttemptOf(epoch), stream.attempt_at_era);
}

bool KnowsOfLoss(const Loss& loss, const Consumer& consumer) {
  const auto told = loss.told.find(consumer.group);
  return told != loss.told.end() && consumer.rank < told->second.members.size() &&
         told->second.Has(consumer.rank);
}

bool AllKnowOfLoss(const Stream& stream, const Loss& loss) {
  return !stream.groups.empty() && std::ranges::all_of(stream.groups, [&](const auto& group) {
    const auto told = loss.told.find(group.first);
    return told != loss.told.end() && told->second.full() &&
           told->second.count >= group.second.ranks;
  });
}

}  // namespace sluice::core
