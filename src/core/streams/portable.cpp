#include "core/streams/portable.h"

#include <algorithm>
#include <ranges>

#include "core/streams/news.h"
#include "core/streams/subscriptions.h"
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
         !group.behind.AnyValue(is_ahead) &&
         (!newcomers || (is_past(newcomers->group_read) &&
                         std::ranges::all_of(std::views::values(newcomers->heard), is_past)));
}

bool IsSound(const Stream& stream) {
  const auto sound_ranks = [](const auto& sets) {
    return std::ranges::all_of(sets, [](const auto& entry) { return IsSound(entry.second); });
  };
  const auto sound_group = [&](const auto& entry) {
    return CheckName("group", entry.first) && IsSound(entry.second, stream.attempt);
  };
  const auto sound_untold = [](const auto& entry) {
    return entry.second.steps.Sound() && entry.second.from.Sound();
  };
  const NewestStep& newest = stream.newest;
  const Declaration settings{.arrays = {{"any", DType::kUint8, {1}}},
                             .participants = std::max(newest.participants, 1U),
                             .consumers = {{"any"}},
                             .fill_timeout = newest.fill_timeout};
  return stream.attempt < kAttemptsPerEra && stream.rewinds.size() <= stream.attempt &&
         stream.rewinds.empty() == (stream.attempt == 0) && stream.freed.Sound() &&
         std::ranges::all_of(stream.untold, sound_untold) && sound_ranks(stream.giving_up) &&
         (!stream.loss || sound_ranks(stream.loss->told)) &&
         std::ranges::all_of(stream.groups, sound_group) && CheckDeclaration(settings) &&
         core::IsSound(stream.subscriptions);
}

// With nothing else of the stream.
Stream RecordOf(const Stream& stream) {
  Stream record;
  CopyPortable(stream, record);
  record.groups_lost_in = stream.groups_lost_in;
  record.subscriptions = Portable(stream.subscriptions);
  if (stream.closed()) record.ending.Close();
  return record;
}

}  // namespace

void CopyPortable(const Stream& from, Stream& to) {
  to.freed = from.freed;
  to.given_up = from.given_up;
  to.aborted = from.aborted;
  to.known_from = from.known_from;
  to.freed_steps = from.freed_steps;
  to.giving_up = from.giving_up;
  to.untold = from.untold;
  to.groups = from.groups;
  for (Group& group : std::views::values(to.groups)) group.declared_at = 0;
  to.dropped_groups_reached = from.dropped_groups_reached;
  to.retired = from.retired;
  to.attempt = from.attempt;
  to.rewinds = from.rewinds;
  for (PastRewind& rewind : to.rewinds) rewind.token = {};
  to.loss = from.loss;
  if (to.loss) to.loss->era = to.loss->last_epoch = 0;
  to.newest.participants = from.newest.participants;
  to.newest.fill_timeout = from.newest.fill_timeout;
}

Bytes PortableRecord(const Stream& stream) { return Encode(RecordOf(stream)); }

Result<Stream> OpenRecord(ByteView record) {
  const Result<Stream> decoded = Decode<Stream>(record);
  if (!decoded || !IsSound(*decoded)) {
    return Fail(Code::kInvalidArgument, "the stream's record is not one that this release knows");
  }
  return RecordOf(*decoded);
}

bool HasUntoldLoss(const Stream& stream) {
  const std::optional<Loss>& loss = stream.loss;
  if (!loss || !loss->Covers(loss->first)) return false;
  // With no consumer to tell, its rewind shows that somebody knows.
  return stream.groups.empty() ? !loss->resumed_at : !AllKnowOfLoss(stream, *loss);
}

bool OwesNews(const Stream& stream) {
  const auto untold = [&](const Behind& behind) { return behind.heard < stream.attempt; };
  return HasUntoldLoss(stream) || !stream.giving_up.empty() || !stream.untold.empty() ||
         std::ranges::any_of(std::views::values(stream.groups),
                             [&](const Group& group) { return group.behind.AnyValue(untold); });
}

}  // namespace sluice::core
