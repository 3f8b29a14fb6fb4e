#include <algorithm>
#include <deque>
#include <list>
#include <ranges>

#include <boost/range/join.hpp>

#include "archive/archive.h"
#include "archive/dormant.h"
#include "archive/lineage.h"
#include "archive/restore.h"
#include "archive/rewound_steps.h"
#include "archive/step_import.h"
#include "archive/stream_record.h"
#include "archive/stream_window.h"
#include "archive/verdicts.h"
#include "base/text.h"
#include "core/streams/give_ups.h"
#include "core/streams/portable.h"
#include "core/windows/quotas.h"
#include "launch/readiness.h"
#include "protocol/declaration.h"

namespace sluice::archive {
namespace {

namespace fs = std::filesystem;

// Their consumers may read them in step with each other, or one after the other.
constexpr std::size_t kStreamsAtOnce = 64;

bool EndsTheImport(const Error& error) {
  return error.code == Code::kCancelled || IsRetryable(error.code);
}

Error AbortedAsGap() {
  return {Code::kDataLost, "another part or run of the import could not finish it, and aborted it"};
}

struct Sizes {
  core::StepSize largest_step;
  std::uint64_t all_steps = 0;
  std::map<Step, core::StepSize> largest_after;
};

// Without the steps that cannot be imported.
Sizes SizesOf(const fs::path& folder, const std::string& name, const Index::Stream& saved) {
  Sizes sizes;
  for (const auto& [step, entry] : std::views::reverse(saved.steps)) {
    core::StepSize& largest = sizes.largest_step;
    sizes.largest_after[step] = largest;
    if (!entry.fingerprint) continue;
    const Result<Manifest> manifest = FindSaved(folder, {name, step, *entry.fingerprint});
    const auto [bytes, ranks] = manifest ? ImportedSize(*manifest) : core::StepSize{};
    largest = {std::max(largest.bytes, bytes), std::max(largest.participants, ranks)};
    sizes.all_steps += bytes;
  }
  return sizes;
}

// One stream's way into the cluster: its record, its steps in order, and its end.
class StreamImport {
 public:
  StreamImport(StepImport::Context& context, const ImportChoices& choices, Shortfall& shortfall,
               const std::string& name, Index::Stream& saved, Sizes& sizes)
      : context_(context),
        choices_(choices),
        shortfall_(shortfall),
        name_(name),
        saved_(saved),
        sizes_(sizes),
        at_(saved.steps.begin()) {}

  // Does the next thing that it can. It fails with a retryable error if it must wait.
  Status Advance() {
    if (!epoch_) return Begin();
    if (stops_with_) return Stop(*stops_with_);
    if (IsPastLast(at_)) return End();
    if (const auto ended = verdicts_.ended.find(at_->first); ended != verdicts_.ended.end()) {
      Skip(ended->second);
      return {};
    }
    Result<bool> whole = Prepare(step_, at_).and_then([&] {
      if (!had_gap_) step_->Follow(SourceOf(saved_));
      return step_->Advance([this] { DeclareNext(); });
    });
    if (whole && !*whole) return {};
    const bool unreadable = step_ && step_->unreadable();
    if (!whole && step_ && (unreadable || whole.error().code == Code::kDataLost) &&
        Rewind(at_->first, whole.error())) {
      return {};
    }
    if (!whole && !unreadable && EndsTheImport(whole.error())) return Fail(whole.error());
    if (Status noted = whole ? Status() : NoteGap(whole.error()); !noted) return noted;
    // Unfinished steps at the end are no gap before any other.
    const auto is_saved = [](const auto& step) { return step.second.fingerprint.has_value(); };
    const bool stops =
        !whole && !choices_.skip_gaps && std::any_of(at_, saved_.steps.cend(), is_saved);
    has_brought_any_ = has_brought_any_ || whole;
    is_of_other_run_ =
        verdicts_.is_of_other_run || (!whole && whole.error().code == Code::kConflict &&
                                      !has_brought_any_ && !verdicts_.began_with_folder);
    step_ = std::exchange(next_, nullptr);
    ++at_;
    if (stops) stops_with_ = unreadable ? whole.error().code : Code::kDataLost;
    return {};
  }

  [[nodiscard]] const std::string& name() const { return name_; }
  [[nodiscard]] bool done() const { return done_; }
  // Whether another import may bring more of it.
  [[nodiscard]] bool IsCutShort() const {
    return !epoch_ || (had_gap_ && !choices_.skip_gaps) || verdicts_.discarded;
  }
  [[nodiscard]] std::uint64_t written_bytes() const { return step_ ? step_->written_bytes() : 0; }

 private:
  using Place = std::map<Step, Index::Entry>::const_iterator;

  Status Begin() {
    Result<core::Epoch> epoch =
        LookAtStream(context_, name_, saved_).and_then([&](const StreamNow& now) {
          if (choices_.restore) TakeReleased(now);
          return DropDamaged(now).and_then([&] { return BringRecord(now); });
        });
    if (!epoch && EndsTheImport(epoch.error())) return Fail(epoch.error());
    if (!epoch && epoch.error().code == Code::kDataLost && Rewind({}, epoch.error())) return {};
    if (!epoch) {
      shortfall_.Note(fmt::format("stream {} was not imported", Quoted(name_)), epoch.error());
      done_ = true;
      return {};
    }
    epoch_ = *epoch;
    return {};
  }

  Status JudgeSteps(const StreamNow& now) {
    return Judge({context_, name_, saved_, now}, choices_).map([&](Verdicts verdicts) {
      verdicts_ = std::move(verdicts);
    });
  }

  Result<core::Epoch> BringRecord(const StreamNow& now) {
    const Timeout patience = context_.options.patience;
    if (Status judged = JudgeSteps(now); !judged) return Fail(judged.error());
    if (verdicts_.is_of_other_run) return now.image.epoch;
    if (verdicts_.outdated_from) {
      return Fail(Code::kDataLost,
                  "the cluster has lost a rewind that the folder knows of, so what it has had from "
                  "step {} on is of an earlier attempt{}",
                  *verdicts_.outdated_from, choices_.restore ? "" : "; give --restore");
    }
    wire::ImportStream record = RecordToImport();
    if (choices_.restore && now.image.awaits_writer && verdicts_.is_own) {
      const Result<core::Life> life = context_.calls.LifeOf(name_, patience);
      if (!life) return Fail(life.error());
      if (*life == saved_.life) record.exported_in = saved_.epoch;
    }
    Result<core::Epoch> epoch = context_.calls.Import(name_, now.image.epoch, record, patience);
    if (!epoch || !record.exported_in || verdicts_.unsaved.empty()) return epoch;
    // The record may have shown the cluster that it has lost less.
    return LookAtStream(context_, name_, saved_)
        .and_then([&](const StreamNow& later) { return JudgeSteps(later); })
        .map([&] { return *epoch; });
  }

  // To declare a step that a restore has given up would end the news of its loss.
  Status DropDamaged(const StreamNow& now) {
    if (!choices_.restore || !choices_.skip_gaps) return {};
    for (auto next = saved_.steps.begin(); next != saved_.steps.end();) {
      const auto place = next++;
      const Step step = place->first;
      if (!now.record.gaps.ahead.Has(step) || !place->second.fingerprint) continue;
      Status sound = VerifySaved(context_.folder, {name_, step, place->second.fingerprint.value()},
                                 context_.crew);
      if (sound) continue;
      if (sound.error().code != Code::kDataLost) return sound;
      shortfall_.Note(name_, step, sound.error());
      if (at_ == place) ++at_;
      saved_.steps.erase(place);
      saved_.released.erase(step);
    }
    return {};
  }

  // Their consumers have been told to discard their results.
  void TakeReleased(const StreamNow& now) {
    for (const Step step : ReleasedAndRewound({context_, name_, saved_, now})) {
      const Place place =
          saved_.steps.emplace(step, DueAgain(saved_, saved_.released.at(step))).first;
      sizes_.largest_after.emplace(step, sizes_.largest_step);
      if (at_ == saved_.steps.end() || step < at_->first) at_ = place;
    }
  }

  void NoteWhatIsMissing() {
    if (verdicts_.was_reopened && !choices_.keep_open && context_.options.part.Leads()) {
      context_.options.tell(
          fmt::format("Note: stream {} stays open, since it was opened after the export, and may "
                      "have lost later steps",
                      Quoted(name_)));
    }
    if (const Status whole = CheckNoLoss(saved_); !whole) {
      shortfall_.Note(fmt::format("stream {} was not exported whole", Quoted(name_)),
                      whole.error());
    }
    if (verdicts_.discarded) {
      shortfall_.Note(LeftOut(verdicts_.discarded->first), verdicts_.discarded->advice);
    }
    if (const std::optional<Step> first = verdicts_.unsaved.FirstFrom(0)) {
      shortfall_.Note(
          fmt::format("stream {} was not restored whole", Quoted(name_)),
          {Code::kDataLost,
           fmt::format("the folder lacks {} of the lost steps, from step {} on. Restart the model "
                       "there, or its consumers are told of the loss",
                       verdicts_.unsaved.Count(), *first)});
    } else if (verdicts_.unknown_from) {
      shortfall_.Note(
          fmt::format("stream {} may not have been restored whole", Quoted(name_)),
          {Code::kDataLost,
           fmt::format("an earlier release salvaged it, and kept no list of the lost steps. If the "
                       "model had put any from step {} on, restart it there, or its consumers are "
                       "told of the loss",
                       *verdicts_.unknown_from)});
    }
  }

  [[nodiscard]] std::string LeftOut(Step first) const {
    return fmt::format("the rewound steps of stream {}, from {} on, were left out", Quoted(name_),
                       first);
  }

  [[nodiscard]] bool IsPastLast(Place place) const {
    return place == saved_.steps.end() ||
           (verdicts_.discarded && place->first >= verdicts_.discarded->first);
  }

  [[nodiscard]] Place NextToPut(Place place) const {
    while (!IsPastLast(place) && verdicts_.ended.contains(place->first)) ++place;
    return place;
  }

  void Skip(Verdicts::End end) {
    const Step step = (at_++)->first;
    if (end == Verdicts::End::kAbortedAsGap) return shortfall_.Note(name_, step, AbortedAsGap());
    if (!context_.options.part.Leads()) return;
    context_.options.tell(fmt::format("Skipped {}: it has been {} since", core::NameOf(name_, step),
                                      end == Verdicts::End::kAborted ? "aborted" : "freed"));
  }

  // Where the cluster has lost a step, or is in doubt. If it may not, it says why in `loss`.
  bool Rewind(std::optional<Step> lost, Error& loss) {
    if (!choices_.restore || (rewound_to_ && (!lost || lost == rewound_to_))) return false;
    const Result<Step> first =
        context_.options.part.count > 1
            ? Fail(Code::kConflict,
                   "the other parts would not know of the rewind. Run it without --part until it "
                   "has rewound the stream")
            : RewindToRestore(context_, name_, saved_, verdicts_, lost, choices_.skip_gaps);
    if (!first) {
      loss.message += ". It was not rewound, since " + first.error().message;
      return false;
    }
    context_.options.tell(fmt::format("Rewound stream {} to step {}", Quoted(name_), *first));
    rewound_to_ = *first;
    step_.reset();
    next_.reset();
    epoch_.reset();
    return true;
  }

  // The cluster that the record is from has told its consumers, or will.
  [[nodiscard]] wire::ImportStream RecordToImport() const {
    core::Stream record = saved_.record;
    // The number of an unfinished step is free here, and the next to have it is not given up.
    core::ForgetGiveUpsIf(record, [&](Step step) {
      const auto entry = saved_.steps.find(step);
      return !record.history.freed.Has(step) &&
             (entry == saved_.steps.end() || !entry->second.fingerprint);
    });
    record.ancestors = AncestorsAfterImport(saved_);
    std::vector<Step> steps;
    for (Place place = saved_.steps.begin(); !IsPastLast(place); ++place) {
      steps.push_back(place->first);
    }
    return {.source = SourceOf(saved_),
            .record = core::PortableRecord(record),
            .steps = std::move(steps),
            .may_drop_news = IsLetOff(),
            .owed_end = OwedEnd(),
            .keeps_open = choices_.keep_open && context_.options.part.Leads()};
  }

  [[nodiscard]] bool IsLetOff() const { return choices_.skip_gaps || verdicts_.is_own; }

  // As in wire::ImportStream.
  [[nodiscard]] Step OwedEnd() const {
    if (IsLetOff()) return 0;
    auto end = verdicts_.discarded ? saved_.steps.lower_bound(verdicts_.discarded->first)
                                   : saved_.steps.end();
    while (end != saved_.steps.begin()) {
      if ((--end)->second.fingerprint) return end->first + 1;
    }
    return 0;
  }

  Status Prepare(std::unique_ptr<StepImport>& step, Place place) {
    if (step) return {};
    const std::optional<Lineage::Mixture>& mixture = verdicts_.mixture;
    if (mixture && mixture->saved == place->first) return Fail(WouldMix(mixture->follows));
    if (verdicts_.aborted.contains(place->first)) return Fail(verdicts_.aborted.at(place->first));
    return StepImport::Of(context_, name_, epoch_.value(), place->first, place->second)
        .map([&](std::unique_ptr<StepImport> made) {
          step = std::move(made);
          step->Foresee(sizes_.largest_after.at(place->first), OwedEnd());
          if (verdicts_.for_observers == place->first) step->PutForObservers();
        });
  }

  // Then some step is unfinished whenever the importer dies, and its readers are told so.
  void DeclareNext() {
    const auto next = NextToPut(std::next(at_));
    if (!IsPastLast(next) && Prepare(next_, next)) std::ignore = next_->Declare();
  }

  // Consumers are then told if the stream goes on without the step.
  Status Miss(Place place) {
    const auto& [step, entry] = *place;
    if (!entry.fingerprint || verdicts_.aborted.contains(step)) return {};
    const Result<core::Epoch> noted = context_.calls.Import(
        name_, epoch_.value(), wire::MissStep{step, *entry.fingerprint, choices_.skip_gaps},
        context_.options.patience);
    return !noted && EndsTheImport(noted.error()) ? Fail(noted.error()) : Status();
  }

  Status NoteGap(Error error) {
    if (error.code == Code::kAborted) {
      const Result<StreamNow> now = LookAtStream(context_, name_, saved_);
      if (!now && EndsTheImport(now.error())) return Fail(now.error());
      if (now && WasAbortedAsGap(now->record, at_->first)) error = AbortedAsGap();
    }
    return Miss(at_).map([&] {
      had_gap_ = true;
      shortfall_.Note(name_, at_->first, error);
    });
  }

  // Readers take steps in order, so one that is left out would go unnoticed by them.
  Status Stop(Code code) {
    for (; at_ != saved_.steps.end(); ++at_) {
      const bool is_replaced =
          is_of_other_run_ || (verdicts_.mixture && verdicts_.mixture->saved <= at_->first);
      const bool is_owed =
          !IsPastLast(at_) && !is_replaced && !verdicts_.ended.contains(at_->first);
      if (Status noted = is_owed ? Miss(at_) : Status(); !noted) return noted;
      shortfall_.Note(name_, at_->first,
                      at_->second.fingerprint
                          ? Error{code, "it follows a gap, which --skip-gaps passes"}
                          : Unfinished());
    }
    NoteWhatIsMissing();
    done_ = true;
    return {};
  }

  // Only the operator knows whether they are wanted. In their own cluster, an import has no other
  // purpose than to restore, so there it does not succeed without an answer.
  Status NameRewound() {
    if (choices_.restore || !FirstToRestore(saved_)) return {};
    return context_.calls.Read({name_, 0}, context_.options.patience)
        .map([&](const wire::StreamImage& image) {
          const std::optional<Step> first = FirstToRestore(saved_, image.end);
          if (!first) return;
          const std::string what = LeftOut(*first);
          const Error advice{Code::kConflict,
                             "give --restore to put them, or delete them with `sluice prune`"};
          if (verdicts_.is_own) {
            shortfall_.Note(what, advice);
          } else if (context_.options.part.Leads()) {
            context_.options.tell(fmt::format("Note: {}: {}", what, advice.message));
          }
        });
  }

  Status End() {
    const bool ends = (saved_.record.closed() || verdicts_.was_closed) && !verdicts_.discarded &&
                      !verdicts_.was_reopened && !verdicts_.is_of_other_run;
    if (ends && !choices_.keep_open && context_.options.part.Leads()) {
      const Step end = saved_.steps.empty() ? 0 : saved_.steps.rbegin()->first + 1;
      const Result<core::Epoch> closed = context_.calls.Import(
          name_, epoch_.value(), wire::CloseImported{std::max(end, saved_.record.End())},
          context_.options.patience);
      if (!closed && EndsTheImport(closed.error())) return Fail(closed.error());
      if (!closed) {
        shortfall_.Note(fmt::format("stream {} was not closed", Quoted(name_)), closed.error());
      }
    }
    return NameRewound().map([&] {
      NoteWhatIsMissing();
      done_ = true;
    });
  }

  StepImport::Context& context_;
  const ImportChoices& choices_;
  Shortfall& shortfall_;
  const std::string& name_;
  Index::Stream& saved_;
  Sizes& sizes_;
  std::optional<core::Epoch> epoch_;  // It goes on in no other.
  Place at_;
  std::unique_ptr<StepImport> step_;
  std::unique_ptr<StepImport> next_;
  std::optional<Step> rewound_to_;  // By this import, last.
  Verdicts verdicts_;
  bool had_gap_ = false;
  bool has_brought_any_ = false;
  bool is_of_other_run_ = false;    // The stream has nothing of the folder, and a step in its way.
  std::optional<Code> stops_with_;  // After a gap that it may not pass.
  bool done_ = false;
};

bool LacksRoom(const Status& status) {
  return !status && status.error().code == Code::kBackpressure;
}

// Gives each stream a turn. Fails if none could use it, for lack of room if any did.
Status AdvanceAny(std::list<StreamImport>& streams) {
  Status any = Fail(Code::kNotYet, "");
  for (StreamImport& stream : streams) {
    Status advanced = stream.Advance();
    if (!advanced && !IsRetryable(advanced.error().code)) return advanced;
    if (!any && (advanced || !LacksRoom(any))) any = std::move(advanced);
  }
  return any;
}

class Importer {
 public:
  Importer(StepImport::Context& context, Index& index, const ImportChoices& choices,
           std::set<std::string> unnamed)
      : context_(context), index_(index), choices_(choices), unnamed_(std::move(unnamed)) {}

  Status Run() {
    const Timeout patience = context_.options.patience;
    for (const auto& [name, saved] : index_.streams) {
      const Sizes& sizes = sizes_[name] = SizesOf(context_.folder, name, saved);
      whole_[name] = {sizes.all_steps, sizes.largest_step.bytes};
      (saved.steps.empty() ? stepless_ : waiting_).push_back(name);
    }
    if (Status seen = launch::Retry(patience, [&] { return Survey(); }); !seen) return seen;
    for (;;) {
      active_.remove_if([&](const StreamImport& stream) {
        if (stream.done()) window_.Finish(stream.name(), sizes_.at(stream.name()).all_steps);
        is_cut_short_ = is_cut_short_ || (stream.done() && stream.IsCutShort());
        return stream.done();
      });
      BeginMore();
      if (waiting_.empty()) BeginStepless();
      if (active_.empty() && !index_.dormant.empty()) {
        if (Status brought = BringDormant(); !brought) return brought;
        continue;
      }
      if (active_.empty()) {
        Status verdict = shortfall_.Verdict("imported");
        const bool is_final =
            !is_cut_short_ || verdict || verdict.error().code == Code::kIncomplete;
        if (Status set = SetQuotas(is_final); !set) return set;
        return verdict;
      }
      Status advanced = AwaitParts(
          patience, [&] { return Advance(); }, [&] { return WrittenBytes(); });
      if (!advanced) return advanced;
    }
  }

 private:
  Status Survey() {
    return GetQuorateStatus(context_.client, context_.options.patience)
        .map([&](const ClusterStatus& status) {
          window_.Survey(status);
          context_.export_may_fit = MayHold(status, whole_);
        });
  }

  // After the streams with steps, which the ledger must have names for. Those that are awake here
  // then go as any other stream without steps.
  Status BringDormant() {
    const Timeout patience = context_.options.patience;
    for (wire::ImportDormant& command : DormantToImport(index_, context_.cluster)) {
      command.may_drop_news = choices_.skip_gaps;
      for (core::DormantAlike& alike : command.streams) {
        core::Stream record = core::OpenRecord(alike.record).value();
        if (choices_.keep_open) record.ending.Open();
        alike.record = core::PortableRecord(record);
      }
      Status taken =
          launch::Retry(patience, [&] { return context_.calls.Import(command, patience); });
      if (taken) continue;
      if (EndsTheImport(taken.error())) return taken;
      shortfall_.Note("the streams that finished long ago were not all imported", taken.error());
      break;
    }
    return context_.calls.Read({}, patience).map([&](const wire::StreamImage& lists) {
      for (const std::string& name : boost::join(lists.awake, lists.unlisted)) {
        const std::optional<Index::Stream> saved = FindDormant(index_, name);
        if (!saved || saved->cluster == context_.cluster ||
            !index_.streams.emplace(name, *saved).second)
          continue;
        sizes_[name] = {};
        stepless_.push_back(name);
      }
      index_.dormant.clear();
    });
  }

  // They come last, since the steps may be past them. A cluster's own word on a quota stands.
  Status SetQuotas(bool is_final) {
    if (index_.quotas.empty() || !context_.options.part.Leads()) return {};
    const Result<ClusterStatus> status =
        GetQuorateStatus(context_.client, context_.options.patience);
    if (!status) return Fail(status.error());
    for (const auto& quota : index_.quotas) {
      const auto is_capped = [&](const auto& stream) {
        return core::Matches(quota.first, stream.first);
      };
      const bool goes_with_all =
          unnamed_.empty() && std::ranges::none_of(index_.streams, is_capped);
      const auto is_brought = [&](const auto& stream) {
        return stream.second.cluster != context_.cluster && (goes_with_all || is_capped(stream));
      };
      const bool is_moved = std::ranges::any_of(index_.streams, is_brought) ||
                            (goes_with_all && quota.second.cluster != context_.cluster);
      if (!is_moved || std::ranges::count(status->quotas, quota.first, &QuotaStatus::streams) > 0)
        continue;
      const auto covers = [&](const std::string& name) { return core::Matches(quota.first, name); };
      if (!is_final || std::ranges::any_of(unnamed_, covers)) {
        context_.options.tell(
            fmt::format("Note: the quota of {} was not set, since steps are still to be imported",
                        Quoted(quota.first)));
        continue;
      }
      const Index::Cap& saved = quota.second;
      Status set =
          context_.calls.SetQuota({.streams = quota.first,
                                   .quota = HoldingAsMuch(saved.quota, saved.sized_for, *status),
                                   .sized_for = std::max(saved.sized_for, RoomForAMiB(*status))},
                                  context_.options.patience);
      if (!set) return set;
      context_.options.tell(fmt::format("Imported the quota of {}", Quoted(quota.first)));
    }
    return {};
  }

  [[nodiscard]] bool HasMore() const {
    return !waiting_.empty() && active_.size() < kStreamsAtOnce;
  }

  // Says whether it began any.
  bool BeginMore() {
    const std::size_t before = active_.size();
    for (; HasMore(); waiting_.pop_front()) {
      if (!window_.TryBegin(waiting_.front(), sizes_.at(waiting_.front()).largest_step.bytes))
        break;
      Begin(waiting_.front());
    }
    return active_.size() > before;
  }

  // Likewise. They need no room, and have as many places again.
  bool BeginStepless() {
    const std::size_t before = active_.size();
    for (; !stepless_.empty() && active_.size() < 2 * kStreamsAtOnce; stepless_.pop_front()) {
      Begin(stepless_.front());
    }
    return active_.size() > before;
  }

  void Begin(const std::string& stream) {
    auto& [name, saved] = *index_.streams.find(stream);
    active_.emplace_back(context_, choices_, shortfall_, name, saved, sizes_.at(name));
  }

  Status Advance() {
    Status advanced = AdvanceAny(active_);
    // Only the steps that have been put tell how well the export packs, and so whether it may fit.
    surveyed_in_wait_ = LacksRoom(advanced) && (surveyed_in_wait_ || Survey());
    if (advanced || !IsRetryable(advanced.error().code)) return advanced;
    // Consumers may have read a finished stream, and be waiting for one that has not begun.
    if (HasMore() && Survey() && BeginMore()) return {};
    return LacksRoom(advanced) && BeginStepless() ? Status() : advanced;
  }

  [[nodiscard]] std::uint64_t WrittenBytes() const {
    std::uint64_t bytes = 0;
    for (const StreamImport& stream : active_) bytes += stream.written_bytes();
    return bytes;
  }

  StepImport::Context& context_;
  Index& index_;
  const ImportChoices& choices_;
  std::set<std::string> unnamed_;  // The folder's other streams.
  bool surveyed_in_wait_ = false;  // Since it last began to wait for room.
  bool is_cut_short_ = false;
  std::deque<std::string> waiting_;
  // The ledger may lack room for all the names, so these go last, or when the others lack room.
  std::deque<std::string> stepless_;
  std::map<std::string, Sizes> sizes_;
  ExportSize whole_;
  StreamWindow window_;
  Shortfall shortfall_;
  std::list<StreamImport> active_;
};

}  // namespace

Status Import(const fs::path& folder, const std::set<std::string>& streams,
              const ImportChoices& choices, const Options& options) {
  Result<Index> index = ReadExport(folder, streams);
  if (!index) return Fail(index.error());
  std::set<std::string> unnamed;
  for (const std::string& name : std::views::keys(index->streams)) {
    if (!streams.empty() && !streams.contains(name)) unnamed.insert(name);
  }
  for (const std::string& name : unnamed) index->streams.erase(name);
  if (!streams.empty()) index->dormant.clear();
  for (auto& [name, saved] : index->streams) {
    if (!choices.restore) break;
    if (Status taken = TakeRewound(saved, choices.attempt, choices.skip_gaps); !taken) {
      return Fail(taken.error().code, "stream {} was not restored: {}", Quoted(name),
                  taken.error().message);
    }
  }
  return Connect(options).and_then([&](const Connected& connected) {
    StepImport::Context context{folder, options, connected.client, connected.cluster};
    return Importer(context, *index, choices, std::move(unnamed)).Run();
  });
}

}  // namespace sluice::archive
