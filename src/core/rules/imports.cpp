#include "core/rules/imports.h"

#include <algorithm>
#include <ranges>

#include "base/text.h"
#include "core/budget/line.h"
#include "core/budget/reckoning.h"
#include "core/cluster/room.h"
#include "core/records/metadata.h"
#include "core/rules/import_guards.h"
#include "core/rules/subscriptions.h"
#include "core/steps/group_ranks.h"
#include "core/steps/groups.h"
#include "core/steps/lifecycle.h"
#include "core/steps/skips.h"
#include "core/steps/verdicts.h"
#include "core/steps/waiting.h"
#include "core/steps/workers.h"
#include "core/streams/beginnings.h"
#include "core/streams/gaps.h"
#include "core/streams/history.h"
#include "core/streams/news.h"
#include "core/streams/origin.h"
#include "core/streams/portable.h"
#include "core/streams/releasers.h"
#include "protocol/declaration.h"

namespace sluice::core {
namespace {

// A writer that is open already would be refused in a later attempt.
bool MayTake(const Stream& stream, const Stream& record) {
  return stream.End() == 0 && stream.epochs.attempt == 0 && !stream.loss && !stream.origin &&
         (stream.Finished() || record.epochs.attempt == 0);
}

Step EndOf(const ImportStream& import) {
  return import.steps.empty() ? 0 : std::min(std::ranges::max(import.steps), kMaxStep) + 1;
}

void NoteProgress(Stream& stream, const std::string& name, Step reached) {
  const auto group = stream.news.groups.find(name);
  Step& noted = group != stream.news.groups.end() ? group->second.reached
                                                  : stream.news.dropped_groups_reached;
  noted = std::max(noted, reached);
}

void LearnProgress(Stream& stream, const Stream& record) {
  for (const auto& [name, group] : record.news.groups) {
    NoteGroups(stream, {.consumers = {{name, group.ranks}}});
    NoteProgress(stream, name, group.reached);
  }
}

// What has happened to a group here since stands.
void LearnReaders(Stream& stream, const Stream& record) {
  ImportLeavers(stream, record);
  stream.claims.insert(record.claims.begin(), record.claims.end());
  for (const auto& [name, scripts] : record.readers.scripts) {
    if (!stream.news.groups.contains(name)) continue;
    RankRuns<bool>& here = stream.readers.scripts[name];
    for (const auto& [first, run] : scripts.runs) {
      const bool was_displaced = run.value;
      here.Change(first, run.end, [&](std::optional<bool> is_displaced) {
        return std::optional(was_displaced || is_displaced.value_or(false));
      });
    }
  }
}

// Then the export may be another run's, which owes this stream nothing.
bool MeetsUsedNumber(const Stream& stream, const ImportStream& import) {
  if (import.steps.empty()) return false;
  const Step first = import.steps.front();
  return stream.steps.live.contains(first) || stream.history.freed.Has(first);
}

Status Apply(StreamContext& context, const ImportStream& import) {
  Stream& stream = context.stream;
  const Result<Stream> record = OpenRecord(import.record);
  if (!record) return Fail(record.error());
  const bool takes = MayTake(stream, *record);
  if (!takes && !import.may_drop_news) {
    if (Status kept = CheckPromisesKept(context, import, *record); !kept) return kept;
  }
  const State& state = context.state;
  const bool grows = takes || !std::ranges::includes(std::views::keys(stream.news.groups),
                                                     std::views::keys(record->news.groups));
  if (grows && state.metadata_bytes + MetadataOf(*record, context.name) > MetadataBudget(state)) {
    return Fail(Code::kBackpressure,
                "the ledger has no room for the record of stream {}; release some steps, or raise "
                "the nodes' --memory",
                Quoted(context.name));
  }
  takes ? TakeRecord(state, stream, *record, import) : LearnProgress(stream, *record);
  const bool is_repeat = stream.news.learnt_from == import.source ||
                         (stream.origin && stream.origin->source == import.source);
  // The cluster that made the export may drop them, since it knows better.
  if (!takes && !is_repeat && !import.may_drop_news) LearnReaders(stream, *record);
  if (!takes) stream.news.learnt_from = import.source;
  if (!takes && AwaitsWriter(stream) && import.exported_in == stream.loss.value().last_epoch) {
    NoteEndedBeforeLoss(stream, *record);
  }
  if (!takes && AwaitsWriter(stream)) {
    // A restore that has no step to bring says no more of later ones than any other.
    const std::optional<Step> resumed = stream.loss.value().resumed_at;
    if (resumed && (*resumed < EndOf(import) || IsOnlyRestored(stream)))
      NoteRestoredTo(stream, std::max(*resumed, EndOf(import)));
  }
  if (takes || import.owed_end == 0 || !MeetsUsedNumber(stream, import)) {
    stream.beginning.owed_end = import.owed_end;
  }
  if (import.keeps_open && stream.closed() &&
      stream.End() <= std::max(EndOf(import), record->End())) {
    stream.ending.Open();
  }
  ImportWaits(stream, *record, import.steps);
  ImportSubscriptions(context.state, stream, *record, takes);
  context.Changed();
  return {};
}

Status CheckReleases(const StreamContext& context, const ImportStep& import,
                     const Declaration& declaration) {
  const auto fits = [](const GroupReleases& releases, const ConsumerGroup& group) {
    const std::uint32_t ranks = std::max(group.ranks, releases.subscriber_ranks);
    return ranks <= kMaxRanks &&
           std::ranges::all_of(releases.ranks, [&](Rank rank) { return rank < ranks; });
  };
  auto of_declared = import.releases | std::views::take_while([](const GroupReleases& releases) {
                       return releases.subscriber.empty();
                     });
  if (std::ranges::equal(of_declared, declaration.consumers, fits)) return {};
  return Fail(Code::kInvalidArgument, "the releases of {} do not match its consumers",
              NameOf(context.name, import.step));
}

// A group that has another number of ranks here is due the step again, unless it was done.
GroupReleases ReleasesOf(const Stream& stream, const ImportStep& import, const StagedStep& staged,
                         std::size_t place) {
  const GroupProgress& group = staged.holders.groups[place];
  const auto subscriber = stream.subscriptions.groups.find(group.subscriber);
  if (subscriber != stream.subscriptions.groups.end() && subscriber->second.has_rejoined) return {};
  const bool declared = group.subscriber.empty();
  const auto found =
      declared ? import.releases.begin() + static_cast<std::ptrdiff_t>(place)
               : std::ranges::find(import.releases, group.subscriber, &GroupReleases::subscriber);
  if (found == import.releases.end()) return {};
  const std::uint32_t ranks = declared && found->subscriber_ranks == 0
                                  ? staged.declaration().consumers[place].ranks
                                  : found->subscriber_ranks;
  const bool done = found->ranks.size() == ranks;
  RankSet released{std::vector<bool>(group.released.members.size())};
  if (done) released.AddAll();
  if (ranks == released.members.size()) {
    for (const Rank rank : found->ranks) {
      if (released.Lacks(rank)) released.Add(rank);
    }
  }
  return {.ranks = released.Members(),
          .gave_up = (declared || done) && found->gave_up,
          .deliveries = found->deliveries,
          .limits = found->limits,
          .overran = found->overran,
          .is_supposed = found->is_supposed};
}

// A rewind in this cluster has consumers discard their results, so each is due the step again,
// whatever it had released before the export. Those in the record came before the export.
bool IsDueAgain(const Stream& stream, const StagedStep& staged) {
  const Attempt brought = stream.origin ? AttemptOf(stream.origin->epoch) : 0;
  return staged.origin && brought < stream.epochs.attempt &&
         FirstDiscardedSince(stream, brought) <= staged.step;
}

// Narrower terms drop a step that the subscriber has not begun, as they would after the import.
bool IsStillOwed(const Stream& stream, const StagedStep& staged, const GroupReleases& group) {
  const auto found = stream.subscriptions.groups.find(group.subscriber);
  if (found == stream.subscriptions.groups.end() || found->second.has_rejoined ||
      group.ranks.size() >= group.subscriber_ranks) {
    return false;
  }
  return !group.ranks.empty() || group.deliveries > 0 || staged.step < found->second.terms_from;
}

Status DeclareImported(StreamContext& context, const ImportStep& import) {
  const Declaration shown = import.settings.AppliedTo(import.declaration);
  Declare declare{import.step, {{DigestOfDeclaration(import.declaration), import.declaration}}};
  const std::optional<Step> written_from = context.stream.beginning.written_from;
  Status declared = CheckDeclaration(shown)
                        .and_then([&] { return CheckReleases(context, import, shown); })
                        .and_then([&] { return Apply(context, declare); });
  if (!declared) return declared;

  Stream& stream = context.stream;
  stream.beginning.written_from = written_from;
  StagedStep& staged = *context.state.FindLive(stream, import.step);
  // Only a stream that has its first cluster's attempts can number the step's among them.
  const bool same_attempts = stream.origin && stream.origin->epoch == stream.epoch();
  const Attempt attempt = same_attempts ? import.attempt.value_or(0) : stream.epochs.attempt;
  staged.fingerprint = import.fingerprint;
  staged.origin = {import.settings, DigestOfDeclaration(shown),
                   std::min(attempt, stream.epochs.attempt), import.export_may_fit};
  for (std::size_t place = 0; place < shown.consumers.size(); ++place) {
    const std::uint32_t ranks = import.releases[place].subscriber_ranks;
    const std::size_t dealt = staged.holders.groups[place].released.members.size();
    // The group may have subscribed here with more.
    if (ranks == 0 || (ranks < dealt && shown.consumers[place].ranks < dealt)) continue;
    SetRanks(context.state, staged, place, ranks);
    const auto noted = stream.news.groups.find(staged.GroupName(place));
    if (noted != stream.news.groups.end()) AddSize(noted->second.size, ranks);
  }
  for (const GroupReleases& group : import.releases) {
    if (IsStillOwed(stream, staged, group)) {
      KeepForSubscriber(context.state, stream, staged, group.subscriber);
    }
  }
  UpdateLine(context.state, stream);
  stream.newest.participants = import.attempt ? shown.participants : 0;
  stream.newest.fill_timeout = shown.fill_timeout;
  const auto [bytes, ranks] = import.largest_to_come;
  if (ranks <= kMaxRanks && std::cmp_less_equal(bytes, TotalRoom(context.state))) {
    stream.room.largest_to_come = import.largest_to_come;
  }
  ReckonStep(context.state, staged);
  for (std::size_t group = 0; group < staged.holders.groups.size(); ++group) {
    if (!import.attempt) NoteProgress(stream, staged.GroupName(group), kMaxStep + 1);
    if (IsDueAgain(stream, staged)) continue;
    const GroupReleases exported = ReleasesOf(stream, import, staged, group);
    if (!exported.gave_up) continue;
    staged.holders.groups[group].gave_up = true;
    staged.holders.groups[group].released.AddAll();
  }
  return {};
}

// Unlike a consumer's own release, these give nothing up, and neither need nor use up its news.
void AddReleases(StreamContext& context, StagedStep& staged, const ImportStep& import) {
  for (std::size_t group = 0; group < staged.holders.groups.size(); ++group) {
    const std::string& name = staged.GroupName(group);
    const GroupReleases exported = ReleasesOf(context.stream, import, staged, group);
    RankSet& released = staged.holders.groups[group].released;
    for (const Rank rank : exported.ranks) released.Add(rank);
    if (!released.Lacks(0)) NoteUnknownReleaser(context.stream, name, staged.step);
    if (!released.full())
      NoteEarlierDeliveries(context.state, context.stream, staged, name, exported);
    if (!exported.ranks.empty() || exported.deliveries > 0) {
      // A record has the true progress, in which a retired rank's releases do not count.
      if (!context.stream.origin) NoteProgress(context.stream, name, staged.step + 1);
      // The stream's record says which skips come with it. Some ranks may never see it again.
      Contact& contact = staged.holders.groups[group].contact;
      contact = std::max(contact, Contact::kHanded);
    }
    std::erase_if(staged.opens.pins, [&](const auto& pin) {
      const Consumer& holder = pin.first.first;
      return holder.group == name && released.Has(holder.rank);
    });
  }
  ReckonStep(context.state, staged);
  context.state.Touch(staged);
  if (staged.complete()) FreeIfReleased(context.state, staged);
}

StagedStep* FindUnfinished(StreamContext& context, Step step, std::uint64_t fingerprint) {
  StagedStep* const staged = context.state.FindLive(context.stream, step);
  const bool fills = staged != nullptr && staged->origin && staged->fingerprint == fingerprint &&
                     !staged->complete();
  return fills ? staged : nullptr;
}

Status Apply(StreamContext& context, const ContinueImport& sign) {
  StagedStep* const staged = FindUnfinished(context, sign.step, sign.fingerprint);
  if (staged == nullptr || staged->epoch != context.stream.epoch()) return {};
  Wake(context.state, *staged);
  std::optional<StreamOrigin>& origin = context.stream.origin;
  if (sign.receipt_for != 0 && origin && origin->source == sign.receipt_for) {
    origin->imported_to = std::max(origin->imported_to, sign.step + 1);
  }
  return {};
}

// Its groups have had it, so nothing changes for them, not even the stream's end.
Status DeclareForObservers(StreamContext& context, const ImportStep& import) {
  Stream& stream = context.stream;
  const Ending ending = stream.ending;
  stream.history.freed.Erase(import.step);
  if (Status declared = DeclareImported(context, import); !declared) {
    stream.history.freed.Add(import.step);
    return declared;
  }
  stream.ending = ending;
  stream.history.lost_to_observers.reset();
  --stream.history.freed_steps;
  StagedStep& staged = *context.state.FindLive(stream, import.step);
  for (GroupProgress& group : staged.holders.groups) group.released.AddAll();
  AddReleases(context, staged, import);
  return {};
}

Status Apply(StreamContext& context, const ImportStep& import) {
  if (import.for_observers && LostToObservers(context.stream) == import.step) {
    if (Status declared = DeclareForObservers(context, import); !declared) return declared;
  }
  const Result<const StagedStep*> found =
      StepToWrite(context.state, context.name, context.stream, import.step);
  if (!found && found.error().code != Code::kNotYet) return Fail(found.error());
  if (found && (*found)->fingerprint != import.fingerprint &&
      (*found)->generation != import.known_as) {
    return Fail(Code::kConflict,
                "the cluster has another step of that number; to replace it, rewind the stream to "
                "it, and give --restore");
  }
  Status there = found ? CheckReleases(context, import, (*found)->declaration())
                       : DeclareImported(context, import);
  StagedStep* const live = context.state.FindLive(context.stream, import.step);
  if (!there || live == nullptr) return there;
  if (import.owed_end != 0) context.stream.beginning.owed_end = import.owed_end;
  if (live->storage.lost) {
    return Fail(Code::kDataLost,
                "the cluster has lost its own copy of {}; to put it anew, give --restore, which "
                "will rewind the stream to it",
                live->Name());
  }
  if (live->origin && import.export_may_fit && !live->origin->export_may_fit) {
    live->origin->export_may_fit = true;
    context.state.Touch(*live);
  }
  // Only once, so that a repeated import does not undo `sluice forget`.
  if (live->origin && import.is_in_doubt && live->doubted_at == 0) {
    live->doubted_at = context.state.index;
    context.state.Touch(*live);
  }
  if (!IsDueAgain(context.stream, *live)) AddReleases(context, *live, import);
  return Apply(context, ContinueImport{import.step, import.fingerprint});
}

Status Apply(StreamContext& context, const MissStep& miss) {
  Stream& stream = context.stream;
  if (miss.aborts && FindUnfinished(context, miss.step, miss.fingerprint) != nullptr) {
    if (Status aborted = Apply(context, Abort{miss.step}); !aborted) return aborted;
  } else if (miss.step > kMaxStep || stream.steps.live.contains(miss.step) ||
             stream.history.freed.Has(miss.step)) {
    return {};
  }
  NoteNotImported(stream, miss.step);
  context.Changed();
  return {};
}

Status Apply(StreamContext& context, const CloseImported& close) {
  Stream& stream = context.stream;
  if (stream.HasLiveWriter() || stream.End() > close.end) return {};
  NoteRestoredWhole(stream, close.end);
  return Apply(context, CloseStream{});
}

Status Apply(StreamContext& context, const CallWriters& /*call*/) {
  RollCall& call = context.stream.roll_call;
  if (!call.is_under_way() && context.stream.HasLiveWriter()) call = {context.state.index};
  return {};
}

Status Apply(StreamContext& context, const EndRollCall& end) {
  RollCall& call = context.stream.roll_call;
  if (call.is_under_way() && call.called_at == end.called_at) call.any_runs = end.any_runs;
  return {};
}

}  // namespace

Status Apply(StreamContext& context, Epoch epoch, Import& import) {
  const Stream& stream = context.stream;
  // The record changes the epoch, so a second copy of it comes in the one before.
  const auto* record = std::get_if<ImportStream>(&import.action);
  if (record != nullptr && epoch == stream.epochs.era && stream.origin &&
      stream.origin->source == record->source && stream.origin->epoch == stream.epoch()) {
    epoch = stream.epoch();
  }
  Status current = CheckEpoch(context.name, stream, epoch);
  if (current && !TookRecordInThisEra(stream)) current = CheckResumed(context.name, stream);
  // The importer would answer a loss with a rewind, and then have nothing to restore.
  if (!current && record != nullptr)
    return OpenRecord(record->record).and_then([&](const Stream& /*opened*/) { return current; });
  if (!current) return current;
  return std::visit([&](const auto& action) { return Apply(context, action); }, import.action);
}

void TakeRecord(const State& state, Stream& stream, const Stream& record,
                const ImportStream& import) {
  if (record.epochs.attempt > 0) stream.ForgetWriters();
  const bool may_lack_later = stream.epochs.may_lack_later;
  CopyPortable(record, stream);
  stream.epochs.may_lack_later |= may_lack_later;
  LearnReaders(stream, record);
  if (!stream.news.groups_lost_in) stream.news.groups_lost_in = record.news.groups_lost_in;
  if (stream.loss) stream.loss->era = stream.epochs.era;
  stream.ending.Open();
  stream.origin = {import.source, stream.epoch()};
  for (const Step step : import.steps) stream.origin->steps.Add(std::min(step, kMaxStep));
  stream.origin->steps.CloseOldestGaps(kMostNotesOfGaps);
  if (!state.may_lack_streams) return;
  // Consumers may have read on since the export.
  NoteUnknownProgress(stream);
  NoteUnknownGroups(stream);
  stream.epochs.unvouched_in = stream.epochs.attempt;
  NoteRestoredTo(stream, std::max(stream.End(), EndOf(import)));
}

void NoteImported(const Stream& stream, StagedStep& staged) {
  if (staged.origin) staged.epoch = stream.epochs.era + staged.origin->attempt;
}

Declaration ShownDeclaration(const StagedStep& staged) {
  return staged.origin ? staged.origin->settings.AppliedTo(staged.declaration())
                       : staged.declaration();
}

const Digest& ShownDigest(const StagedStep& staged) {
  return staged.origin ? staged.origin->declared : staged.declared;
}

Error WasImported(const StagedStep& staged) {
  return {Code::kConflict,
          staged.Name() + " came by an import; to put it anew, rewind the stream to it"};
}

}  // namespace sluice::core
