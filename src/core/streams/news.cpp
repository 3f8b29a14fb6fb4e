#include "core/streams/news.h"

#include <algorithm>
#include <ranges>

#include "core/streams/attempts.h"
#include "core/streams/gaps.h"
#include "core/streams/origin.h"
#include "core/streams/read_marks.h"
#include "core/streams/worker_news.h"
#include "protocol/declaration.h"

namespace sluice::core {
namespace {

constexpr std::size_t kKeptRewinds = 256;
constexpr std::size_t kMostUnnamedPostponed = 4096;

std::optional<Behind> WhereBehind(const Group& group, Rank rank) {
  if (rank < group.ranks) return group.behind.Find(rank);
  if (!group.newcomers) return std::nullopt;
  const auto& [read, heard] = *group.newcomers;
  const auto confirmed = heard.find(rank);
  return Behind{confirmed != heard.end() ? std::max(confirmed->second, read) : read, read};
}

// A group that no step has named. Where the record is lost, or an import brought none, it may have
// read anything.
Group UnnamedGroup(const Stream& stream) {
  const bool imported_bare = stream.origin && stream.origin->source == 0;
  if (!imported_bare && !stream.news.groups_lost_in) return {};
  const Attempt since = imported_bare ? 0 : stream.news.groups_lost_in.value();
  if (stream.epochs.attempt <= since) return {.reached = kMaxStep + 1};
  return {.reached = FirstDiscardedSince(stream, since), .newcomers = Newcomers{since}};
}

// Null if it is neither among the groups nor among the leavers.
auto* FindNoted(auto& news, const std::string& name) {
  auto& groups = news.leavers.contains(name) ? news.leavers : news.groups;
  const auto found = groups.find(name);
  return found != groups.end() ? &found->second : nullptr;
}

void ForEachNoted(StreamNews& news, const auto& visit) {
  std::ranges::for_each(std::views::values(news.groups), visit);
  std::ranges::for_each(std::views::values(news.leavers), visit);
}

std::optional<Behind> WhereBehind(const Stream& stream, const Consumer& consumer) {
  const Group* const group = FindNoted(stream.news, consumer.group);
  if (group == nullptr) return WhereBehind(UnnamedGroup(stream), consumer.rank);
  return WhereBehind(*group, consumer.rank);
}

// It may return, with its results of steps that a rewind has discarded meanwhile.
void KeepAsLeaver(StreamNews& news, const std::string& name, Group group) {
  if (group.reached == 0 && !group.IsOwedNews()) return;
  if (news.leavers.size() >= kMaxGroupsNoted) {
    news.leavers.erase(std::ranges::min_element(news.leavers, {}, [](const auto& entry) {
      return std::pair(entry.second.IsOwedNews(), entry.second.reached);
    }));
  }
  group.declared_at = 0;
  news.leavers[name] = std::move(group);
}

void LeaveBehind(Group& group, Attempt ending) {
  group.behind.Change(0, group.ranks, [&](const std::optional<Behind>& before) {
    Behind behind = before.value_or(Behind{ending, ending});
    behind.first = behind.heard == ending ? group.reached : std::min(behind.first, group.reached);
    return behind;
  });
  if (!group.newcomers) group.newcomers = {ending};
}

void Grow(Group& group, std::uint32_t ranks) {
  if (ranks <= group.ranks) return;
  if (group.newcomers) {
    auto& [read, heard] = *group.newcomers;
    group.behind.Set(group.ranks, ranks, Behind{read, read});
    while (!heard.empty() && heard.begin()->first < ranks) {
      const Rank rank = heard.begin()->first;
      group.behind.Set(rank, rank + 1, WhereBehind(group, rank));
      heard.erase(heard.begin());
    }
  }
  group.ranks = ranks;
}

void MakeRoomForGroup(Stream& stream) {
  auto spare =
      stream.news.groups | std::views::filter([&](const auto& entry) {
        return !entry.second.IsOwedNews() && !stream.subscriptions.groups.contains(entry.first);
      });
  if (std::ranges::distance(spare) < std::ptrdiff_t{kMaxGroupsNoted}) return;
  const auto declared_at = [](const auto& entry) { return entry.second.declared_at; };
  const auto oldest = std::ranges::min_element(spare, {}, declared_at).base();
  stream.news.dropped_groups_reached =
      std::max(stream.news.dropped_groups_reached, std::min(oldest->second.reached, stream.End()));
  stream.subscriptions.sizes.Note(oldest->first, oldest->second.ranks);
  ForgetMarksOf(stream, oldest->first);
  stream.news.groups.erase(oldest);
}

void CatchUp(Group& group, Rank rank, const Behind& to, Attempt present) {
  std::optional<Behind> behind = group.behind.Find(rank);
  if (!behind) return;
  behind->heard = std::max(behind->heard, to.heard);
  behind->read = std::max(behind->read, to.read);
  if (std::min(behind->heard, behind->read) >= present) behind.reset();
  group.behind.Set(rank, rank + 1, behind);
}

// So that its confirmation has a place.
void NameIfOwedNews(Stream& stream, const Consumer& consumer) {
  Group group = UnnamedGroup(stream);
  if (!group.IsOwedNews() || FindNoted(stream.news, consumer.group) != nullptr ||
      stream.news.groups.size() >= kMaxGroupsNoted || consumer.rank >= kMaxRanks ||
      !CheckName("group", consumer.group)) {
    return;
  }
  Grow(group, consumer.rank + 1);
  stream.news.groups.emplace(consumer.group, std::move(group));
}

void NoteTold(Loss& loss, const Consumer& consumer) {
  const bool fits = loss.told.size() < kMaxGroupsNoted || loss.told.contains(consumer.group);
  if (!fits || consumer.rank >= kMaxRanks || consumer.group.size() > kMaxNameBytes) return;
  RankSet& told = loss.told[consumer.group];
  told.members.resize(std::max<std::size_t>(told.members.size(), consumer.rank + 1));
  told.Add(consumer.rank);
}

bool IsRetiredWhole(const Stream& stream, const std::string& name, const Group& group) {
  const std::set<Retiree>& retired = stream.readers.retired;
  Rank rank = 0;
  while (rank < group.ranks && retired.contains({name, rank})) ++rank;
  return (rank > 0 && rank == group.ranks) || retired.contains({name, std::nullopt});
}

Group& NoteGroup(Stream& stream, const ConsumerGroup& named) {
  if (!stream.news.groups.contains(named.name)) MakeRoomForGroup(stream);
  if (auto leaver = stream.news.leavers.extract(named.name)) {
    stream.news.groups.insert(std::move(leaver));
    ForgetNewsFromRank(stream, named.name, named.ranks);
  }
  Group& group = stream.news.groups.try_emplace(named.name, UnnamedGroup(stream)).first->second;
  Grow(group, named.ranks);
  AddSize(group.size, named.ranks);
  return group;
}

}  // namespace

void NoteGroups(Stream& stream, const Declaration& declaration) {
  for (const ConsumerGroup& named : declaration.consumers) {
    NoteGroup(stream, named).declared_at = stream.newest.declared_at;
  }
}

void NoteSubscriber(Stream& stream, const ConsumerGroup& named, Step first) {
  const bool is_new = !stream.news.groups.contains(named.name);
  // With no other group, the lost steps may have been waiting for this one.
  const bool is_first = stream.news.groups.empty();
  NoteGroup(stream, named);
  // Where records of groups were lost, it may only seem new.
  if (!is_new || is_first || !stream.loss || stream.loss->Covers(first) ||
      stream.news.groups_lost_in)
    return;
  for (Rank rank = named.ranks; rank-- > 0;) NoteTold(*stream.loss, {named.name, rank});
}

void ForgetNewsFromRank(Stream& stream, const std::string& name, Rank end) {
  auto& postponed = stream.news.postponed;
  postponed.erase(postponed.lower_bound({name, end}), postponed.upper_bound({name, kMaxRanks}));
  if (auto told =
          stream.loss ? stream.loss->told.extract(name) : decltype(Loss::told)::node_type()) {
    for (const Rank rank : told.mapped().Members()) {
      if (rank < end) NoteTold(stream.loss.value(), {name, rank});
    }
  }
  const auto group = stream.news.groups.find(name);
  if (group == stream.news.groups.end()) return;
  if (end > 0) {
    group->second.behind.Set(end, kMaxRanks, std::nullopt);
    group->second.ranks = std::min(group->second.ranks, end);
    return;
  }
  KeepAsLeaver(stream.news, name, std::move(group->second));
  if (stream.loss) {
    stream.loss->earlier_for.erase(name);
    stream.loss->later_for.erase(name);
  }
  ForgetMarksOf(stream, name);
  stream.news.groups.erase(group);
}

void NoteReached(Stream& stream, const Consumer& consumer, const StagedStep& staged) {
  const auto found = stream.news.groups.find(consumer.group);
  if (found == stream.news.groups.end()) {
    stream.news.dropped_groups_reached =
        std::max(stream.news.dropped_groups_reached, staged.step + 1);
    return;
  }
  found->second.reached = std::max(found->second.reached, staged.step + 1);
  if (const std::optional<std::size_t> place = FindGroup(staged, consumer.group)) {
    found->second.read_with = staged.holders.groups[*place].released.members.size();
  }
}

void NoteTakenByWorker(Stream& stream, const Pin& pin) {
  if (Group* const group = FindNoted(stream.news, pin.consumer.group))
    NoteWorkerReached(*group, pin.worker, pin.step);
}

bool ReadsOn(const Stream& stream, const Consumer& consumer, const StagedStep& staged) {
  const auto group = stream.news.groups.find(consumer.group);
  if (group == stream.news.groups.end()) return false;
  const Attempt read = AttemptOf(staged.epoch);
  const std::optional<Newcomers>& newcomers = group->second.newcomers;
  return LastReadIn(stream, consumer).value_or(read) < read ||
         (newcomers && newcomers->group_read < read);
}

void NoteRead(Stream& stream, const Consumer& consumer, const StagedStep& staged) {
  NoteReached(stream, consumer, staged);
  const auto found = stream.news.groups.find(consumer.group);
  if (found == stream.news.groups.end()) return;
  Group& group = found->second;
  const Attempt read = AttemptOf(staged.epoch);
  CatchUp(group, consumer.rank, {.read = read}, stream.epochs.attempt);
  // A rank that joined later still, and was told, might discard what the others have read since.
  if (read == stream.epochs.attempt) group.newcomers.reset();
  if (group.newcomers) group.newcomers->group_read = std::max(group.newcomers->group_read, read);
}

void NoteRewind(Stream& stream, const Rewind& rewind) {
  ForEachNoted(stream.news, [&](Group& group) {
    group.releasers.by_archive.EraseFrom(rewind.first);
    group.releasers.by_others.EraseFrom(rewind.first);
    LeaveWorkersBehind(group, rewind.first, stream.epochs.attempt);
    if (group.reached <= rewind.first) return;
    group.reached = rewind.first;
    LeaveBehind(group, stream.epochs.attempt);
  });
  ForgetReadFrom(stream, rewind.first);
  const Attempt leapt = NextAttempt(stream.epochs, rewind) - stream.epochs.attempt - 1;
  stream.epochs.attempt += 1 + leapt;
  if (leapt > 0) stream.epochs.may_lack_later = false;
  std::vector<PastRewind>& rewinds = stream.epochs.rewinds;
  // Who asks that no step be lost has not asked that saved results be discarded.
  rewinds.push_back(
      {rewind.first, rewind.token, rewind.spares_steps ? RewindKind::kImplied : rewind.kind});
  rewinds.back().leapt = leapt;
  if (rewinds.size() <= kKeptRewinds) return;
  rewinds[1].first = std::min(rewinds[0].first, rewinds[1].first);
  if (rewinds[0].kind != rewinds[1].kind) rewinds[1].kind = RewindKind::kRequested;
  rewinds[1].was_followed |= rewinds[0].was_followed;
  rewinds.erase(rewinds.begin());
}

void NoteUnknownProgress(Stream& stream) {
  ForEachNoted(stream.news, [](Group& group) {
    group.reached = kMaxStep + 1;
    for (WorkerNote& worker : std::views::values(group.workers)) worker.is_unsure = true;
  });
}

void NoteUnknownGroups(Stream& stream) {
  if (!stream.news.groups_lost_in) stream.news.groups_lost_in = stream.epochs.attempt;
  stream.epochs.may_lack_later = true;
}

void NoteLoss(Stream& stream, Loss loss) {
  KeepGapsOfLoss(stream);
  stream.loss = std::move(loss);
  stream.loss->era = stream.epochs.era;
  NoteUnknownProgress(stream);
}

void NoteResumed(Stream& stream, Epoch epoch, const Resume& resume) {
  Group* const group = FindNoted(stream.news, resume.consumer.group);
  if (group != nullptr &&
      (resume.is_new || PredatesImport(stream, epoch, resume.consumer, resume.worker))) {
    NoteWorkerArrived(*group, resume, stream.epochs.attempt);
  }
}

void NotePostponed(Stream& stream, Epoch epoch, const Postpone& postpone, LogIndex now) {
  const Consumer& consumer = postpone.consumer;
  const std::optional<Step> lost_from =
      UnlessOutdated(stream, postpone.lost_from, postpone.gaps_told);
  const auto group = stream.news.groups.find(consumer.group);
  const bool named = group != stream.news.groups.end() && consumer.rank < group->second.ranks;
  // Any name may be told of a loss. One that is left out here is only told again.
  if (consumer.group.size() > kMaxNameBytes ||
      (!named && stream.news.postponed.size() >= kMostUnnamedPostponed)) {
    return;
  }
  if (named && EraOf(epoch) == stream.epochs.era && epoch <= stream.epoch()) {
    NoteWorkerShown(group->second, postpone.worker, AttemptOf(epoch));
  }
  Postponed& noted = stream.news.postponed[consumer];
  if (noted.epoch != epoch || noted.lost_from != lost_from) noted = {epoch, lost_from, now};
}

void NoteConfirmed(Stream& stream, Epoch epoch, Confirm confirm) {
  confirm.lost_from = UnlessOutdated(stream, confirm.lost_from, confirm.gaps_told);
  const auto postponed = stream.news.postponed.find(confirm.consumer);
  const bool noted = postponed != stream.news.postponed.end();
  if (confirm.postponed_by) {
    if (Group* const group = FindNoted(stream.news, confirm.consumer.group))
      ConfirmShownToWorkers(*group, stream.epochs.attempt);
    if (!noted || postponed->second.at > *confirm.postponed_by) return;
    epoch = postponed->second.epoch;
    confirm.lost_from = postponed->second.lost_from;
  }
  if (noted && postponed->second.epoch <= epoch &&
      postponed->second.lost_from == confirm.lost_from) {
    stream.news.postponed.erase(postponed);
  }
  if (EraOf(epoch) != stream.epochs.era || epoch > stream.epoch()) return;
  epoch = PastLeap(stream.epochs, epoch);
  NameIfOwedNews(stream, confirm.consumer);
  if (Group* const noted = FindNoted(stream.news, confirm.consumer.group)) {
    Group& group = *noted;
    const Rank rank = confirm.consumer.rank;
    CatchUp(group, rank, {.heard = AttemptOf(epoch)}, stream.epochs.attempt);
    NoteWorkerHeard(group, confirm.worker, AttemptOf(epoch), stream.epochs.attempt);
    if (confirm.postponed_by) CoverWorkers(group, AttemptOf(epoch));
    if (group.newcomers && group.ranks <= rank && rank < kMaxRanks) {
      Attempt& heard = group.newcomers->heard[rank];
      heard = std::max(heard, AttemptOf(epoch));
    }
  }
  if (stream.loss && stream.loss->ToldBy(confirm.lost_from, confirm.consumer.group))
    NoteTold(*stream.loss, confirm.consumer);
}

Step FirstDiscardedSince(const Stream& stream, Attempt attempt) {
  return std::ranges::min(RewindsSince(stream.epochs, attempt), {}, &PastRewind::first).first;
}

Step FirstToDiscard(const Stream& stream, Attempt attempt, const Consumer& consumer) {
  const Step first = FirstDiscardedSince(stream, attempt);
  const auto group = stream.news.groups.find(consumer.group);
  if (RewindsSince(stream.epochs, attempt).size() < kKeptRewinds ||
      group == stream.news.groups.end())
    return first;
  // The oldest rewind that is kept also stands for those that the consumer heard of long ago.
  const std::optional<Behind> behind = WhereBehind(group->second, consumer.rank);
  return std::max(first, std::min(group->second.reached, behind ? behind->first : stream.End()));
}

std::optional<Attempt> LastReadIn(const Stream& stream, const Consumer& consumer) {
  const std::optional<Behind> behind = WhereBehind(stream, consumer);
  return behind ? std::optional(behind->read) : std::nullopt;
}

Epoch EpochToResume(const Stream& stream, Epoch epoch, const Resume& resume) {
  if (resume.is_new || PredatesImport(stream, epoch, resume.consumer, resume.worker)) {
    const std::optional<Behind> behind = WhereBehind(stream, resume.consumer);
    Attempt heard = behind ? behind->heard : stream.epochs.attempt;
    if (const Group* const group = FindNoted(stream.news, resume.consumer.group))
      heard = std::min(heard, HeardByWorker(*group, resume.worker).value_or(heard));
    return stream.epochs.era + heard;
  }
  if (EraOf(epoch) != stream.epochs.era) {
    // Rewinds that only the reader knows of went with the salvage.
    epoch = stream.epochs.era + std::min(AttemptOf(epoch), stream.epochs.attempt_at_era);
  }
  return PastLeap(stream.epochs, epoch);
}

std::optional<Step> UnlessOutdated(const Stream& stream, std::optional<Step> lost_from,
                                   std::uint64_t gaps_told) {
  return gaps_told < stream.news.gaps_told ? std::nullopt : lost_from;
}

bool KnowsOfLoss(const Loss& loss, const Consumer& consumer) {
  const auto told = loss.told.find(consumer.group);
  return told != loss.told.end() && consumer.rank < told->second.members.size() &&
         told->second.Has(consumer.rank);
}

bool GroupKnowsOfLoss(const Stream& stream, const Loss& loss, const std::string& name) {
  const auto group = stream.news.groups.find(name);
  const auto told = loss.told.find(name);
  if (group == stream.news.groups.end() || IsRetiredWhole(stream, name, group->second)) return true;
  if (loss.later_for.contains(name) && !loss.Concerns(name)) return true;
  if (told == loss.told.end()) return false;
  const RankSet& ranks = told->second;
  for (Rank rank = ranks.full() ? ranks.count : 0; rank < group->second.ranks; ++rank) {
    const bool knows = rank < ranks.members.size() && ranks.Has(rank);
    if (!knows && !stream.readers.retired.contains({name, rank})) return false;
  }
  return true;
}

bool HasGroupToTell(const Stream& stream) {
  return std::ranges::any_of(stream.news.groups, [&](const auto& named) {
    return !IsRetiredWhole(stream, named.first, named.second);
  });
}

bool AllKnowOfLoss(const Stream& stream, const Loss& loss) {
  return HasGroupToTell(stream) &&
         std::ranges::all_of(std::views::keys(stream.news.groups), [&](const std::string& name) {
           return GroupKnowsOfLoss(stream, loss, name);
         });
}

}  // namespace sluice::core
