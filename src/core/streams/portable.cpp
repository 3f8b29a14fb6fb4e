#include "core/streams/portable.h"

#include <algorithm>
#include <ranges>

#include "core/streams/news.h"
#include "protocol/declaration.h"

namespace sluice::core {
namespace {

bool IsSound(const RankSet& ranks) {
  return ranks.members.size() <= kMaxRanks &&
         std::cmp_equal(std::ranges::count(ranks.members, true), ranks.count);
}

bool IsSound(const Group& group, Attempt present) {
  const auto is_ahead = [&](const Behind& at) { return std::max(at.heard, at.read) > present; };
  const auto is_past = [&](Attempt attempt) { return attempt <= present; };
  const std::optional<Newcomers>& newcomers = group.newcomers;
  return group.ranks <= kMaxRanks && group.behind.Sound() && group.behind.End() <= group.ranks &&
         !group.behind.AnyValue(is_ahead) && group.latest_ranks <= kMaxRanks &&
         group.releasers.by_archive.Sound() && group.releasers.by_others.Sound() &&
         (!newcomers || (is_past(newcomers->group_read) &&
                         std::ranges::all_of(std::views::values(newcomers->heard), is_past)));
}

bool IsSound(const Stream& stream) {
  const auto sound_ranks = [](const auto& sets) {
    return std::ranges::all_of(sets, [](const auto& entry) { return IsSound(entry.second); });
  };
  const auto sound_group = [&](const auto& entry) {
    return CheckName("group", entry.first) && IsSound(entry.second, stream.epochs.attempt);
  };
  const auto sound_leaver = [&](const auto& entry) {
    return sound_group(entry) && !stream.news.groups.contains(entry.first);
  };
  const auto sound_untold = [](const auto& entry) {
    return entry.second.steps.Sound() && entry.second.from.Sound();
  };
  const NewestStep& newest = stream.newest;
  const Declaration settings{.arrays = {{"any", DType::kUint8, {1}}},
                             .participants = std::max(newest.participants, 1U),
                             .consumers = {{"any"}},
                             .fill_timeout = newest.fill_timeout};
  return stream.epochs.attempt < kAttemptsPerEra &&
         stream.epochs.rewinds.size() <= stream.epochs.attempt &&
         stream.epochs.rewinds.empty() == (stream.epochs.attempt == 0) &&
         stream.gaps.ahead.Sound() && stream.gaps.passed.Sound() && stream.gaps.doubted.Sound() &&
         stream.ancestors.size() <= kMostAncestors && stream.history.freed.Sound() &&
         std::ranges::all_of(stream.give_ups.older, sound_untold) &&
         sound_ranks(stream.give_ups.newest) &&
         (!stream.loss || (sound_ranks(stream.loss->told) && stream.loss->dropped.Sound())) &&
         std::ranges::all_of(stream.news.groups, sound_group) &&
         std::ranges::all_of(stream.news.leavers, sound_leaver) && CheckDeclaration(settings) &&
         core::IsSound(stream.subscriptions) &&
         (!stream.fixed || AttemptOf(stream.fixed->epoch) <= stream.epochs.attempt) &&
         stream.lasting_note.size() <= Mark::kMaxPartingBytes &&
         (!stream.parting_note || stream.parting_note->size() <= Mark::kMaxPartingBytes);
}

// With nothing else of the stream.
Stream RecordOf(const Stream& stream) {
  Stream record;
  CopyPortable(stream, record);
  record.news.groups_lost_in = stream.news.groups_lost_in;
  record.subscriptions = Portable(stream.subscriptions);
  if (stream.closed()) record.ending.Close();
  return record;
}

}  // namespace

void CopyPortable(const Stream& from, Stream& to) {
  to.history.freed = from.history.freed;
  to.history.given_up = from.history.given_up;
  to.history.aborted = from.history.aborted;
  to.history.rewound_aborts = from.history.rewound_aborts;
  to.history.known_from = from.history.known_from;
  to.history.freed_steps = from.history.freed_steps;
  to.give_ups.newest = from.give_ups.newest;
  to.give_ups.older = from.give_ups.older;
  to.news.groups = from.news.groups;
  for (Group& group : std::views::values(to.news.groups)) group.declared_at = 0;
  to.news.leavers = from.news.leavers;
  to.news.dropped_groups_reached = from.news.dropped_groups_reached;
  to.readers.retired = from.readers.retired;
  to.epochs.attempt = from.epochs.attempt;
  to.epochs.rewinds = from.epochs.rewinds;
  for (PastRewind& rewind : to.epochs.rewinds) rewind.token = {};
  to.gaps = from.gaps;
  to.ancestors = from.ancestors;
  to.parting_note = from.parting_note;
  to.lasting_note = from.lasting_note;
  to.fixed = from.fixed;
  if (to.fixed) to.fixed->epoch = AttemptOf(to.fixed->epoch);
  to.beginning.is_resumed = from.beginning.is_resumed;
  if (to.beginning.is_resumed) {
    to.beginning.restored_to = from.beginning.restored_to;
    to.beginning.unused_to = from.beginning.unused_to;
  }
  to.loss = from.loss;
  if (to.loss) {
    to.loss->era = to.loss->last_epoch = 0;
    to.loss->kept = {};
  }
  to.newest.participants = from.newest.participants;
  to.newest.fill_timeout = from.newest.fill_timeout;
}

Bytes PortableRecord(const Stream& stream) { return Encode(RecordOf(stream)); }

Result<Stream> OpenRecord(ByteView record) {
  const Result<Stream> decoded = Decode<Stream>(record);
  if (!decoded || !IsSound(*decoded)) {
    return Fail(Code::kInvalidArgument,
                "the stream's record is not one that this release knows; use the `sluice` of the "
                "nodes' release");
  }
  return RecordOf(*decoded);
}

bool HasUntoldLoss(const Stream& stream) {
  const std::optional<Loss>& loss = stream.loss;
  if (!loss || !loss->Covers(loss->first)) return false;
  // With no consumer to tell, its rewind shows that somebody knows.
  return HasGroupToTell(stream) ? !AllKnowOfLoss(stream, *loss) : !loss->resumed_at;
}

bool OwesNews(const Stream& stream) {
  const auto untold = [&](const Behind& behind) { return behind.heard < stream.epochs.attempt; };
  return HasUntoldLoss(stream) || !stream.gaps.ahead.empty() || !stream.give_ups.newest.empty() ||
         !stream.give_ups.older.empty() ||
         std::ranges::any_of(std::views::values(stream.news.groups),
                             [&](const Group& group) { return group.behind.AnyValue(untold); });
}

void ForgetWhenChanged(Subscriptions& subscriptions) {
  for (Subscriber& subscriber : std::views::values(subscriptions.groups)) subscriber.changed_at = 0;
  for (LogIndex& left_at : std::views::values(subscriptions.left)) left_at = 0;
  subscriptions.others_left_at = 0;
}

Subscriptions Portable(const Subscriptions& subscriptions) {
  Subscriptions portable{.groups = subscriptions.groups, .left = {}, .sizes = subscriptions.sizes};
  portable.waiting = subscriptions.waiting;
  portable.arrays_had = subscriptions.arrays_had;
  for (Subscriber& subscriber : std::views::values(portable.groups)) {
    subscriber.lag.held.clear();
    subscriber.has_default_terms = subscriber.has_rejoined = false;
    if (subscriber.workers) subscriber.workers = Workers{};
  }
  ForgetWhenChanged(portable);
  return portable;
}

bool IsSound(const Subscriptions& portable) {
  return portable.waiting.Sound() && std::ranges::all_of(portable.groups, [](const auto& entry) {
           const auto& [terms, first, terms_from, changed_at, lag, workers, resized, arrays_seen,
                        has_default_terms, has_rejoined, is_provisional] = entry.second;
           return CheckSubscription(entry.first, terms) && std::ranges::is_sorted(terms.arrays) &&
                  first <= terms_from && lag.held.empty() && lag.untold.Sound() &&
                  std::ranges::all_of(std::views::values(lag.told_with), &StepSet::Sound) &&
                  (!workers || terms.ranks == 1);
         });
}

}  // namespace sluice::core
