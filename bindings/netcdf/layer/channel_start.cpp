// How a Channel finds where its stream stands, and begins a leg.
#include <algorithm>
#include <ranges>

#include "client/archive_calls.h"
#include "dataset/records.h"
#include "layer/archive_check.h"
#include "layer/channel.h"
#include "layer/layout.h"
#include "layer/process.h"
#include "layer/team.h"

namespace sluice::netcdf {
namespace {

// In place of a process's name, since another may take the word back.
constexpr const char* kTellerOfGaps = "gap in ";

std::optional<std::uint64_t> TimeBitsOf(const Note& note) {
  return note.time ? std::optional(note.time->bits) : std::nullopt;
}

// Where the last notes begin that one writer could have put, with one copy of its fixed arrays.
Step FirstAlike(const Notes& notes, const Note& next, Step step, std::uint32_t tiles,
                core::Epoch epoch) {
  for (const Note& note : notes.Before(step) | std::views::reverse) {
    if (note.launch != next.launch || note.tiles != tiles || notes.LegOf(note).epoch != epoch ||
        note.fixed_values != next.fixed_values) {
      break;
    }
    step = note.step;
  }
  return step;
}

// That note, if a new file begins after its time.
const Note* SkippedBy(const Start& start, const Note* note) {
  const bool skips = note != nullptr && !start.step && note->time && start.note.time &&
                     std::is_gt(OrderOf(*start.note.time, *note->time));
  return skips ? note : nullptr;
}

bool HasFixedOfItsOwn(const Layout& layout) {
  for (std::size_t id = 0; id < layout.parts.size(); ++id) {
    const std::optional<Layout::Part>& part = layout.parts[id];
    const ArraySpec& array = layout.declaration.arrays[id];
    if (array.fixed && !array.shared && part && !part->has_copies) return true;
  }
  return false;
}

// Such a reader would be told of a rewind, though it discards nothing. An archive takes no harm.
bool MayBeInMidRead(const Sight& sight) {
  if (sight.record.closed() && sight.image.steps.empty()) return false;
  return std::ranges::any_of(sight.record.news.groups, [](const auto& named) {
    const core::Group& group = named.second;
    return group.reached > 0 && group.releasers.archive == 0;
  });
}

}  // namespace

// Reads each log once, and only if it is needed.
class Channel::Archives {
 public:
  explicit Archives(const Address& address) : address_(address) {}

  // 0 unless one of them has the note's very step.
  [[nodiscard]] std::uint64_t FingerprintOf(const Notes& notes, const Note& note) {
    const fs::path own = note.leg == 0 ? address_.old_store : fs::path(notes.LegOf(note).archive);
    for (const fs::path& store : {address_.store, own}) {
      const auto [archive, is_new] = loaded_.try_emplace(store);
      if (is_new) archive->second = LoadArchived(store).value_or(dataset::ArchivedRows());
      if (archive->second.shown.stream == address_.stream &&
          HasStepOf(archive->second, notes, note))
        return FingerprintIn(archive->second, note.step).value_or(0);
    }
    return 0;
  }

  [[nodiscard]] std::function<bool(const Note&)> WitnessTo(const Notes& notes) {
    return [this, &notes](const Note& note) { return FingerprintOf(notes, note) != 0; };
  }

 private:
  const Address& address_;
  std::map<fs::path, dataset::ArchivedRows> loaded_;
};

// ---- Where the stream stands

Status Channel::Judge(const Sight& sight) {
  return StandingOf(notes_, sight).map([&](const Standing& standing) {
    standing_ = standing;
    const core::Attempt attempt = core::AttemptOf(sight.image.epoch);
    const bool was_by_tile = attempt > 0 && sight.image.rewound_by == TokenOf(attempt - 1);
    was_rewound_ = standing.rewinds > (was_by_tile ? 1 : 0);
  });
}

Result<Standing> Channel::StandingOf(const Notes& notes, const Sight& sight) const {
  Archives archives(address_);
  Kinship kinship = KinshipOf(notes, sight);
  const std::uint32_t tiles =
      std::max(address_.tiles, notes.all().empty() ? 1 : notes.all().back().tiles);
  Step end = kMaxStep;
  if (tiles > 1 && kinship != Kinship::kLastLeg && address_.role == Address::Role::kWriter &&
      (kinship == Kinship::kStranger || !notes.all().empty())) {
    const Result<Survey> survey =
        CostlyWordOfFirstTile(StreamsPathInLaunch("survey"), [&] {
          return SurveyTiles(sight, tiles).map([](const Survey& own) { return Encode(own); });
        }).and_then([](const Bytes& word) { return Decode<Survey>(word); });
    if (!survey) return Fail(survey.error());
    end = survey->end;
    if (kinship == Kinship::kStranger && survey->know_cluster) kinship = Kinship::kEarlierLeg;
  }
  Standing standing =
      netcdf::StandingOf(notes, sight, kinship, launch(), archives.WitnessTo(notes));
  if (const Note* const last = notes.LastBefore(end); end < standing.end)
    standing.end = last != nullptr ? last->step + 1 : 0;
  return standing;
}

// A step that any tile lacks is unfinished. Every leg had the first tile.
Result<Channel::Survey> Channel::SurveyTiles(const Sight& sight, std::uint32_t tiles) const {
  const Result<Notes> first = Notes::Read(NotesPathOf(0));
  if (!first) return Fail(first.error());
  if (!first->all().empty()) tiles = std::max(tiles, first->all().back().tiles);
  Archives archives(address_);
  Survey survey;
  std::vector<Step> least_ends;  // Of the tiles up to each.
  for (Rank tile = 0; tile < tiles; ++tile) {
    const Result<Notes> notes = Notes::Read(NotesPathOf(tile));
    if (!notes) return Fail(notes.error());
    const Kinship kinship = KinshipOf(*notes, sight);
    survey.know_cluster |= kinship != Kinship::kStranger;
    const Step end =
        netcdf::StandingOf(*notes, sight, kinship, launch(), archives.WitnessTo(*notes)).end;
    least_ends.push_back(std::min(end, least_ends.empty() ? end : least_ends.back()));
  }
  for (const Note& note : first->Before(least_ends.front()) | std::views::reverse) {
    const Step least = least_ends[std::min(note.tiles, tiles) - 1];
    if (note.step >= least && archives.FingerprintOf(*first, note) == 0) continue;
    survey.end = note.step + 1;
    break;
  }
  return survey;
}

Course Channel::CourseOf(const Notes& notes, Step end, const Sight& sight) const {
  Course course{address_.stream, notes, end, sight.CompleteEnd()};
  for (const Note& note : notes.Before(end) | std::views::reverse) {
    const wire::StepImage* const live = sight.FindLive(note.step);
    if (live == nullptr || live->complete || note.launch != launch()) break;
    course.unfinished_from = note.step;
  }
  return course;
}

Result<Step> Channel::Choose(const Start& start, const Course& course) const {
  return ChooseStep(start, course).map_error([&](Error error) {
    if (start.note.time && !start.step)
      error.message += RewindsOfOthers(Siblings(), course.notes, *start.note.time);
    return error;
  });
}

// ---- The start of a leg

Result<Step> Channel::Begin(const Start& start) {
  if (start.team != nullptr) return BeginTogether(start);
  if (const Status saved = TakeBackWithheld().and_then([&] { return AwaitPut(); }); !saved)
    return Fail(saved.error());
  if (writer_ && has_turn_ && HasFixed(start.note.fixed_values)) {
    Result<Step> step = ChooseStep(start, {address_.stream, notes_, standing_.end});
    if (step && *step >= notes_.End()) return step;
  }
  return (address_.tiles > 1 ? DecideAsTile(start) : DecideAlone(start))
      .and_then([&](const Decision& decision) {
        return Open(decision).map([&] { return decision.step; });
      });
}

Result<Step> Channel::BeginTogether(const Start& start) {
  const Team& team = *start.team;
  Decision decision;
  const auto decide = [&] {
    if (address_.role == Address::Role::kFollower) return Status();
    return DecideAlone(start).map([&](const Decision& own) { decision = own; });
  };
  return team.Agree(TakeBackWithheld().and_then([&] { return AwaitPut(); }))
      .and_then([&] { return team.Agree(decide()); })
      .and_then([&] {
        decision = Decode<Decision>(team.Broadcast(Encode(decision))).value();
        return team.Agree(Open(decision));
      })
      .map([&] { return decision.step; });
}

Result<Channel::Decision> Channel::DecideAlone(const Start& start) {
  const Result<Sight> sight = notes_.Refresh().and_then([&](bool) { return Look(); });
  if (!sight) return Fail(sight.error());
  Result<Decision> decision =
      Judge(*sight).and_then([&] { return Decide(start, notes_, standing_, *sight); });
  if (!decision) return decision;
  return notes_.Append(FingerprintsLearnt(*sight, decision->stands_to))
      .and_then(
          [&] { return decision->rewinds ? Rewind(*decision, core::kWhenApplied) : Status(); })
      .and_then([&] { return decision; });
}

// The stream must be rewound before any tile opens its writer. So the first to come decides for
// all, and each sees to the rewind, which takes effect once.
Result<Channel::Decision> Channel::DecideAsTile(const Start& start) {
  Result<Sight> sight = notes_.Refresh().and_then([&](bool) { return Look(); });
  if (const Status judged = sight.and_then([&](const Sight& now) { return Judge(now); }); !judged)
    return Fail(judged.error());
  // Other tiles may have passed over their copies of the last step, and decided for their next.
  Result<Step> own = standing_.end;
  if (IsUnderWay() || (start.note.values != Digest() && !start.step)) {
    Course course = CourseOf(notes_, standing_.end, *sight);
    course.complete_end = 0;  // Legs of fewer tiles may have come since.
    if (own = Choose(start, course); !own) return Fail(own.error());
  }
  // It tells this leg from the launch's earlier ones, of which those with fewer tiles lacked some.
  const auto put_before = std::ranges::count_if(notes_.Before(*own), [&](const Note& note) {
    return note.launch == launch() && note.tiles == address_.tiles;
  });
  // A rewind lowers that count, so a decision holds only in the attempt that it leads to.
  constexpr int kMostTries = 64;
  for (std::uint64_t turn = 0, tries = 0; tries < kMostTries; ++turn) {
    if (std::error_code error; fs::exists(PathInLaunch("start", turn + 1, put_before), error))
      continue;
    ++tries;
    Result<Decision> decision =
        CostlyWordOfFirstTile(PathInLaunch("start", turn, put_before), [&] {
          return DecideForTiles(start).map([](const Decision& made) { return Encode(made); });
        }).and_then([](const Bytes& word) { return Decode<Decision>(word); });
    if (!decision) return decision;
    if (sight = Look(); !sight) return Fail(sight.error());
    // It was made for a leg that died before its first put.
    const bool is_due =
        decision->rewinds && core::AttemptOf(sight->image.epoch) == decision->attempt;
    if (decision->time != TimeBitsOf(start.note) && (is_due || sight->image.end <= decision->step))
      continue;
    if (start.step.value_or(decision->step) != decision->step &&
        core::AttemptOf(sight->image.epoch) <= decision->attempt + (decision->rewinds ? 1 : 0)) {
      return Fail(Code::kConflict, "this tile goes on from step {}, and another from step {}",
                  start.step.value_or(0), decision->step);
    }
    if (is_due) {
      const Status rewound = Rewind(*decision, sight->image.index);
      if (!rewound && rewound.error().code != Code::kConflict) return Fail(rewound.error());
      if (sight = Look(); !sight) return Fail(sight.error());
    }
    const bool holds =
        core::AttemptOf(sight->image.epoch) == decision->attempt + (decision->rewinds ? 1 : 0) &&
        (!decision->rewinds || (sight->image.rewound_by == TokenOf(decision->attempt) &&
                                sight->record.epochs.rewinds.back().first == decision->step));
    if (!holds) continue;
    decision->stands_to = std::min(decision->stands_to, standing_.end);
    return WriteBytes(StreamsPathInLaunch("begun"), {}, Writing::kAppend).and_then([&] {
      return decision;
    });
  }
  return Fail(Code::kConflict, "another program keeps writing or rewinding its stream");
}

// Every leg had the first tile, but this one may be ahead of that.
Result<Channel::Decision> Channel::DecideForTiles(const Start& start) {
  const Result<Notes> first = address_.rank == 0 ? Notes("") : Notes::Read(NotesPathOf(0));
  if (!first) return Fail(first.error());
  const Result<Sight> sight = Look();
  if (!sight) return Fail(sight.error());
  if (const Status judged = Judge(*sight); !judged) return Fail(judged.error());
  const Note* const next = first->Find(standing_.end);
  if (address_.rank == 0 || (IsUnderWay() && (next == nullptr || next->tiles == address_.tiles)))
    return Decide(start, notes_, standing_, *sight);
  return StandingOf(*first, *sight).and_then([&](const Standing& standing) {
    return Decide(start, *first, standing, *sight);
  });
}

Result<Channel::Decision> Channel::Decide(const Start& start, const Notes& notes,
                                          const Standing& standing, const Sight& sight) const {
  if (standing.kinship == Kinship::kStranger && !notes.all().empty()) {
    return Fail(Code::kConflict,
                "its stream, {}, has been written by another run in this cluster. Nothing was "
                "discarded. Go on in another cluster, or create the file again with another "
                "stream in its rule",
                Quoted(address_.stream));
  }
  const Course course = CourseOf(notes, standing.end, sight);
  const Result<Step> step = Choose(start, course);
  if (!step) return Fail(step.error());
  const Note* const skipped =
      *step == course.end && *step < standing.rewound_from && !sight.WasDropped(*step)
          ? SkippedBy(start, notes.Find(*step))
          : nullptr;
  if (skipped != nullptr && skipped->is_in_doubt) {
    return Fail(Code::kConflict,
                "it would go on behind the record of time {}, which was never delivered, since it "
                "lacked values and its program did not survive its close. Restart from an earlier "
                "checkpoint, or give that record up with: sluice rewind {} {}",
                skipped->time.value().value(), ShellWord(address_.stream), *step);
  }
  const Result<bool> rewinds = NeedsRewind(start, *step, course, sight);
  if (!rewinds) return Fail(rewinds.error());
  const Result<Owed> owed = CheckArchive(start, *step, notes, standing, sight);
  if (!owed) return Fail(owed.error());
  Decision decision{.step = *step,
                    .stands_to = *step,
                    .time = TimeBitsOf(start.note),
                    .attempt = core::AttemptOf(sight.image.epoch),
                    .rewinds = *rewinds,
                    .discards = *rewinds && *step < std::max(course.end, sight.image.end),
                    .owed = *owed,
                    .claims_from = *step};
  if (address_.tiles > 1 && !*rewinds)
    decision.claims_from = FirstAlike(notes_, start.note, *step, address_.tiles, sight.image.epoch);
  // Nobody can say whether that put arrived. If it did, its readers keep it under its number.
  if (skipped != nullptr && standing.kinship == Kinship::kNobody && skipped->tiles == 1 &&
      skipped->leg > 0 && notes.LegOf(*skipped).archive.empty()) {
    ++decision.step;
  }
  return decision;
}

Result<bool> Channel::NeedsRewind(const Start& start, Step step, const Course& course,
                                  const Sight& sight) const {
  if (step < std::min(course.end, course.unfinished_from)) return true;
  std::error_code error;
  const bool may_be_of_others =
      address_.tiles > 1 && fs::exists(StreamsPathInLaunch("begun"), error);
  if (step < sight.image.end) {
    // An unfinished step stays for the tiles that are yet to come, unless this one has had its
    // part.
    const Note* const own = notes_.Find(step);
    return !may_be_of_others || (own != nullptr && notes_.LegOf(*own).epoch == sight.image.epoch &&
                                 sight.IsOf(notes_.LegOf(*own)));
  }
  // That discards nothing, but only a new attempt may have other fixed arrays.
  if (sight.image.end == 0) return false;
  // No tile knows the others' fixed values, and once one has put a step it is too late.
  if (address_.tiles > 1 && !may_be_of_others && !start.step && HasFixedOfItsOwn(start.layout) &&
      !MayBeInMidRead(sight)) {
    return true;
  }
  if (HasFixed(start.note.fixed_values)) return false;
  // It would cut off the tiles that are still putting earlier steps.
  if (address_.tiles > 1 &&
      (writer_ || (may_be_of_others && sight.CompleteEnd() < sight.image.end))) {
    return Fail(Code::kConflict,
                "its variables without records differ from those of this tile's last step. Start "
                "the model again for this file, or give each file a stream of its own");
  }
  return true;
}

Result<Owed> Channel::CheckArchive(const Start& start, Step step, const Notes& notes,
                                   const Standing& standing, const Sight& sight) const {
  const Leg& last = notes.legs().back();
  if (address_.store.empty()) return Owed{step};
  if (last.launch == launch() && last.archive == address_.store && step >= standing.end)
    return Owed{std::min(last.owed.from, step), last.owed.is_unmarked};
  return ArchiveCheck::Of(address_.stream, address_.store, process_.settings(), notes, sight)
      .and_then([&](const ArchiveCheck& check) {
        return CheckNoGap(check, step).and_then([&](Step owed_from) {
          return check.CheckTakes(start, step, standing).map([&] {
            return Owed{owed_from, !check.MarkAwaited()};
          });
        });
      });
}

Result<Step> Channel::CheckNoGap(const ArchiveCheck& check, Step step) const {
  const ArchiveCheck::Gap gap = check.GapBefore(step);
  if (gap.lacking.empty()) return gap.owed_from;
  return Fail(RefusalForGap(check, gap, Siblings()));
}

Status Channel::CheckArchiveHasAll() const {
  if (address_.store.empty() || IsUnderWay()) return {};
  return Look().and_then([&](const Sight& sight) {
    return ArchiveCheck::Of(address_.stream, address_.store, process_.settings(), notes_, sight)
        .and_then([&](const ArchiveCheck& check) { return CheckNoGap(check, standing_.end); })
        .map([](Step) {});
  });
}

Status Channel::CheckOnceThatArchiveHasAll() const {
  if (address_.store.empty() || address_.role != Address::Role::kWriter || IsUnderWay()) return {};
  const auto look = [&]() -> Result<Bytes> {
    const Status all = CheckArchiveHasAll();
    if (!all && all.error().code != Code::kConflict) return Fail(all.error());
    return Encode(all ? std::string() : all.error().message);
  };
  return CostlyWordOfFirstTile(StreamsPathInLaunch("gap"), look)
      .and_then([](const Bytes& word) { return Decode<std::string>(word); })
      .and_then([](std::string gap) {
        return gap.empty() ? Status() : Fail(Error{Code::kConflict, std::move(gap)});
      });
}

void Channel::TellOfGap(const std::string& path, const std::string& pattern) const {
  const Status all = CheckOnceThatArchiveHasAll();
  if (all) return;
  std::string text = "got no record. Its stream stays open, since to end " + all.error().message;
  // A mark that cannot be written spoils the launch.
  std::ignore = process_.folder().Tell(
      kTellerOfGaps, {address_.stream, path, pattern, Remark::Weight::kFailure, std::move(text)});
}

Model Channel::Siblings() const {
  return {address_.notes_folder, address_.stream, *client_, process_.settings()};
}

// All tiles have the same, so the ledger takes their rewinds for one.
Token Channel::TokenOf(core::Attempt attempt) const {
  return Token{HashOf(dataset::ChecksumOfText(launch()), attempt)};
}

Status Channel::Rewind(const Decision& decision, LogIndex looked_at) const {
  if (decision.discards) {
    Say(fmt::format("{} goes on from step {}, so it is rewound to that", Quoted(address_.stream),
                    decision.step));
  }
  return client::ArchiveCalls(*client_).Rewind(
      address_.stream,
      {.first = decision.step, .token = TokenOf(decision.attempt), .looked_at = looked_at},
      patience());
}

// For the notes of release 0.6.0, and one whose writer was killed. Later it may be too late.
std::vector<Notes::Entry> Channel::FingerprintsLearnt(const Sight& sight, Step end) const {
  std::vector<Notes::Entry> learnt;
  if (notes_.legs().back().launch == launch()) return learnt;
  Archives archives(address_);
  for (const Note& note : notes_.Before(end)) {
    if (note.fingerprint != 0) continue;
    const wire::StepImage* const live = sight.FindLive(note.step);
    const std::uint64_t fingerprint = live != nullptr && standing_.kinship == Kinship::kLastLeg
                                          ? live->fingerprint
                                          : archives.FingerprintOf(notes_, note);
    if (fingerprint != 0) learnt.emplace_back(Notes::Saved{note.step, fingerprint});
  }
  return learnt;
}

Status Channel::Open(const Decision& decision) {
  const Settings& settings = process_.settings();
  Result<Writer> writer =
      client_->OpenWriter(address_.stream, address_.rank, {settings.run}, patience());
  if (!writer) return Fail(writer.error());
  writer_ = std::move(*writer);
  has_turn_ = true;
  process_.folder().Unmark(kTellerOfGaps, address_.stream);
  in_doubt_.erase(std::ranges::lower_bound(in_doubt_, decision.stands_to), in_doubt_.end());
  standing_ = {decision.stands_to, Kinship::kLastLeg};
  if (address_.role == Address::Role::kFollower) {
    fixed_claims_ = ClaimsOf("fixed", decision.step);
    notes_.ForgetFrom(decision.stands_to);
    return {};
  }
  const Result<Sight> sight = Look();
  if (!sight) return Fail(sight.error());
  epoch_ = sight->image.epoch;
  fixed_claims_ = ClaimsOf("fixed", decision.claims_from);
  edges_folder_ = PathInLaunch("edge", core::AttemptOf(epoch_), decision.claims_from);
  taken_.clear();

  const Leg& last = notes_.legs().back();
  if (last.launch == launch() && last.epoch == epoch_ && sight->IsOf(last) &&
      last.archive == address_.store && decision.stands_to >= notes_.End()) {
    return {};
  }
  const bool is_first = notes_.legs().size() == 1 && notes_.all().empty();
  const Leg leg{.mark = dataset::ChecksumOfText(DrawRunName()),
                .stands_to = decision.stands_to,
                .stream = address_.stream,
                .launch = launch(),
                .cluster = sight->cluster,
                .life = sight->life,
                .epoch = epoch_,
                .archive = address_.store,
                .names_archive =
                    std::ranges::count(settings.consumers, ArchiveGroupOf(settings.archive_options),
                                       &ConsumerGroup::name) > 0,
                .owed = decision.owed};
  // Otherwise a power cut could bring back notes that it makes void, or disown its steps.
  return health_ =
             notes_.Append({leg}).and_then([&] { return is_first ? Status() : notes_.Sync(); });
}

}  // namespace sluice::netcdf
