#include "core/streams/portable.h"

#include <algorithm>
#include <functional>
#include <ranges>
#include <vector>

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
  const auto was_owed = [&](const WorkerNote& note) { return note.heard < present; };
  const std::optional<Newcomers>& newcomers = group.newcomers;
  return std::ranges::all_of(std::views::values(group.workers), was_owed) &&
         group.ranks <= kMaxRanks && group.behind.Sound() && group.behind.End() <= group.ranks &&
         !group.behind.AnyValue(is_ahead) && group.latest_ranks <= kMaxRanks &&
         group.releasers.by_archive.Sound() && group.releasers.by_others.Sound() &&
         (!newcomers || (is_past(newcomers->group_read) &&
                         std::ranges::all_of(std::views::values(newcomers->heard), is_past)));
}

bool IsSound(const Epochs& epochs) {
  std::uint64_t counted = 0;
  for (const PastRewind& rewind : epochs.rewinds) counted += std::uint64_t{1} + rewind.leapt;
  return epochs.attempt < kAttemptsPerEra && counted <= epochs.attempt &&
         epochs.rewinds.empty() == (epochs.attempt == 0);
}

bool HasSoundReaders(const Stream& stream) {
  const auto sound_script = [](const auto& entry) {
    return CheckName("group", entry.first) && entry.second.Sound();
  };
  const auto sound_claim = [](const auto& entry) {
    return CheckName("group", entry.first) && entry.second.path.size() <= GroupClaim::kMaxPathBytes;
  };
  const auto sound_name = [](const std::string& name) {
    return CheckName("group", name).has_value();
  };
  return std::ranges::all_of(stream.readers.scripts, sound_script) &&
         std::ranges::all_of(stream.claims, sound_claim) &&
         std::ranges::all_of(std::views::keys(stream.subscriptions.left), sound_name);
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
  return IsSound(stream.epochs) && HasSoundReaders(stream) && stream.gaps.ahead.Sound() &&
         stream.gaps.passed.Sound() && stream.gaps.doubted.Sound() &&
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

bool IsWithin(const void* field, const auto&... parts) {
  const std::less<const void*> precedes;
  return ((!precedes(field, &parts) && precedes(field, &parts + 1)) || ...);
}

// A stream may have its own of these when a record comes, so an import merges the two.
bool IsMerged(const Stream& stream, const void* field) {
  return IsWithin(field, stream.ending, stream.subscriptions, stream.claims, stream.readers.scripts,
                  stream.news.groups_lost_in);
}

// Of the fields that `is_wanted`, which takes those of `from`.
void CopyFields(const Stream& from, Stream& to, const auto& is_wanted) {
  std::vector<const void*> sources;
  codec::Tags<Stream>::Visit(from, [&](auto /*tag*/, const auto& field) {
    sources.push_back(is_wanted(&field) ? &field : nullptr);
  });
  auto next = sources.begin();
  codec::Tags<Stream>::Visit(to, [&]<class Field>(auto /*tag*/, Field& field) {
    if (const void* const source = *next++) field = *static_cast<const Field*>(source);
  });
}

void Unbind(Subscriptions& subscriptions) {
  for (Subscriber& subscriber : std::views::values(subscriptions.groups)) {
    subscriber.lag.held.clear();
    subscriber.lag.had.clear();
    subscriber.lag.taken_back = {};
    subscriber.has_default_terms = subscriber.has_rejoined = false;
    if (subscriber.workers) subscriber.workers = Workers{};
  }
  ForgetWhenChanged(subscriptions);
  for (LogIndex& left_at : std::views::values(subscriptions.left)) left_at = kLeftElsewhere;
}

// Clears the parts of its fields that mean something only to one ledger, or to running processes.
void Unbind(Stream& record) {
  for (Group& group : std::views::values(record.news.groups)) {
    group.declared_at = 0;
    group.newest_worker = 0;
  }
  for (PastRewind& rewind : record.epochs.rewinds) rewind.token = {};
  for (GroupClaim& claim : std::views::values(record.claims)) {
    claim = {.folder = claim.folder, .path = claim.path, .binds = claim.binds, .beat = 1};
  }
  if (record.fixed) record.fixed->epoch = AttemptOf(record.fixed->epoch);
  if (!record.beginning.is_resumed) record.beginning = {};
  if (record.loss) {
    record.loss->era = record.loss->last_epoch = 0;
    record.loss->kept = {};
  }
  record.newest.declared_at = record.newest.expected_bytes = 0;
  const bool is_closed = record.closed();
  record.ending = {};
  if (is_closed) record.ending.Close();
  Unbind(record.subscriptions);
}

// With nothing else of the stream.
Stream RecordOf(const Stream& stream) {
  Stream record;
  CopyFields(stream, record, [&](const void* field) { return !IsLeftOut(stream, field); });
  Unbind(record);
  return record;
}

}  // namespace

bool IsLeftOut(const Stream& stream, const void* field) {
  const Readers& readers = stream.readers;
  const StreamNews& news = stream.news;
  const Beginning& beginning = stream.beginning;
  // They count one ledger's entries, eras or memory.
  return IsWithin(field, stream.life, stream.epochs.era, stream.epochs.attempt_at_era, stream.room,
                  stream.lists, stream.disk, stream.late, stream.dormancy, stream.metadata_bytes) ||
         // An import brings the steps one by one, and one that only observers have lost is not due.
         IsWithin(field, stream.steps, stream.history.lost_to_observers) ||
         // They answer handles, and none outlasts its cluster. A new reader takes any marks for
         // known, and one that began before the import would be fenced by them.
         IsWithin(field, stream.writers, stream.mark, beginning.first_step, stream.roll_call,
                  stream.early_pins, readers.withdrawn, readers.in_mpi_job, readers.marks,
                  readers.discarded_marks, news.postponed, news.gaps_told) ||
         // They say what imports and writers have done in this cluster.
         IsWithin(field, stream.origin, news.learnt_from, beginning.written_from,
                  beginning.owed_end);
}

void CopyPortable(const Stream& record, Stream& stream) {
  CopyFields(record, stream, [&](const void* field) {
    return !IsLeftOut(record, field) && !IsMerged(record, field);
  });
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
  for (LogIndex& left_at : std::views::values(subscriptions.left)) {
    if (left_at != kLeftElsewhere) left_at = 0;
  }
  subscriptions.others_left_at = 0;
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
