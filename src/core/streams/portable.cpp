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

bool IsSound(const StepSet& steps) {
  std::optional<Step> last_end;
  for (const auto& [first, end] : steps.intervals) {
    if (last_end >= first || end <= first || end > kMaxStep + 1) return false;
    last_end = end;
  }
  return true;
}

bool IsSound(const Group& group, Attempt present) {
  std::uint32_t ranks_behind = 0;
  for (const std::optional<Behind>& behind : group.behind) {
    if (!behind) continue;
    ++ranks_behind;
    if (std::max(behind->heard, behind->read) > present) return false;
  }
  const auto is_past = [&](Attempt attempt) { return attempt <= present; };
  const std::optional<Newcomers>& newcomers = group.newcomers;
  return group.ranks <= kMaxRanks && group.behind.size() <= group.ranks &&
         ranks_behind == group.ranks_behind &&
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
  const NewestStep& newest = stream.newest;
  const Declaration settings{.arrays = {{"any", DType::kUint8, {1}}},
                             .participants = std::max(newest.participants, 1U),
                             .consumers = {{"any"}},
                             .fill_timeout = newest.fill_timeout};
  return stream.attempt < kAttemptsPerEra && stream.rewinds.size() <= stream.attempt &&
         stream.rewinds.empty() == (stream.attempt == 0) && IsSound(stream.freed) &&
         sound_ranks(stream.giving_up) && (!stream.loss || sound_ranks(stream.loss->told)) &&
         std::ranges::all_of(stream.groups, sound_group) && CheckDeclaration(settings);
}

}  // namespace

void CopyPortable(const Stream& from, Stream& to) {
  to.freed = from.freed;
  to.given_up = from.given_up;
  to.aborted = from.aborted;
  to.known_from = from.known_from;
  to.freed_steps = from.freed_steps;
  to.giving_up = from.giving_up;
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

Bytes PortableRecord(const Stream& stream) {
  Stream record;
  CopyPortable(stream, record);
  if (stream.closed()) record.ending.Close();
  return Encode(record);
}

Result<Stream> OpenRecord(ByteView record) {
  const Result<Stream> decoded = Decode<Stream>(record);
  if (!decoded || !IsSound(*decoded)) {
    return Fail(Code::kInvalidArgument, "the stream's record is not one that this release knows");
  }
  Stream stream;
  CopyPortable(*decoded, stream);
  if (decoded->closed()) stream.ending.Close();
  return stream;
}

bool HasUntoldLoss(const Stream& stream) {
  const std::optional<Loss>& loss = stream.loss;
  if (!loss || !loss->Covers(loss->first)) return false;
  // With no consumer to tell, its rewind shows that somebody knows.
  return stream.groups.empty() ? !loss->resumed_at : !AllKnowOfLoss(stream, *loss);
}

bool OwesNews(const Stream& stream) {
  const auto untold = [&](const std::optional<Behind>& behind) {
    return behind && behind->heard < stream.attempt;
  };
  return HasUntoldLoss(stream) || !stream.giving_up.empty() ||
         std::ranges::any_of(std::views::values(stream.groups), [&](const Group& group) {
           return std::ranges::any_of(group.behind, untold);
         });
}

}  // namespace sluice::core
