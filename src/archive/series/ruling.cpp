#include "archive/series/ruling.h"

#include <algorithm>
#include <ranges>

#include "base/text.h"
#include "core/streams/attempts.h"
#include "core/streams/news.h"
#include "protocol/declaration.h"

namespace sluice::archive {
namespace {

class Court {
 public:
  explicit Court(const Hearing& hearing)
      : hearing_(hearing),
        log_(hearing.log),
        view_(hearing.view),
        ruling_{log_.source()},
        source_(ruling_.source),
        standing_(log_.steps().size()) {}

  Result<Ruling> Decide(std::span<const LiveStep> steps) {
    Status status =
        FollowRewindsSince(IsThisStream(source_.stream) ? SeenInOwnStream() : EnterStream());
    if (status) status = MeetWriters();
    for (const LiveStep& step : steps) {
      if (status) status = Place(step);
    }
    NoteAborts();
    source_.stream = view_.identity;
    source_.attempt = view_.record.epochs.attempt;
    source_.knows_every_rewind = true;
    return status.map([&] { return std::move(ruling_); });
  }

 private:
  [[nodiscard]] bool IsThisStream(const StepLog::Identity& known) const {
    const StepLog::Identity& now = view_.identity;
    return known.cluster == now.cluster && known.life == now.life &&
           (known.era == now.era || !view_.record.news.groups_lost_in);
  }

  // No rewind up to this attempt has discarded a step of the group without its knowing.
  [[nodiscard]] core::Attempt Heard() const {
    const core::StreamNews& news = view_.record.news;
    const auto& groups = news.leavers.contains(hearing_.group) ? news.leavers : news.groups;
    const auto group = groups.find(hearing_.group);
    const auto behind = group != groups.end() ? group->second.behind.Find(0) : std::nullopt;
    return behind ? behind->heard : view_.record.epochs.attempt;
  }

  // This and the next give the attempt after which the stream's rewinds are new to the log.
  core::Attempt SeenInOwnStream() {
    ruling_.is_settled = true;
    if (source_.stream.era != view_.identity.era) {
      const bool has_own_rows = std::max(source_.unproven, source_.restored) < standing_;
      source_.spared_before = has_own_rows ? LastStanding() + 1 : 0;
    }
    return source_.knows_every_rewind ? source_.attempt : Heard();
  }

  core::Attempt EnterStream() {
    source_.accepted_before = source_.spared_before = 0;
    const std::optional<core::Attempt> left_in = LeaveStream();
    source_.unproven = standing_;
    source_.export_void_from = kNoStep;
    // A log that has been in this cluster may have followed the rewinds before its salvage.
    const bool is_new_cluster = source_.stream.cluster != view_.identity.cluster;
    std::optional<core::Epoch> origin = view_.image.origin_epoch;
    if (!origin && is_new_cluster) origin = view_.image.earlier_origin;
    if (!origin) {
      source_.inherited = standing_;
      return left_in.value_or(view_.record.epochs.attempt);
    }
    const core::Attempt exported = core::AttemptOf(*origin);
    if (const std::uint64_t name = view_.image.origin_source; name != 0) {
      Step& void_from = source_.exports.try_emplace(name, kNoStep).first->second;
      // A rewind after which nothing was archived may have been a mistake.
      if (log_.CountBelow(void_from) == standing_) void_from = kNoStep;
      source_.export_void_from = void_from;
    }
    return left_in.value_or(std::min(exported, std::max(source_.attempt, Heard())));
  }

  // A move may be given up, and the steps that were archived before it are then no restart. If
  // the log returns, this gives the attempt up to which it had followed the stream.
  std::optional<core::Attempt> LeaveStream() {
    const bool has_own_rows = std::max(source_.unproven, source_.restored) < standing_;
    std::vector<StepLog::Stay>& stays = source_.stays;
    const auto last = std::find_if(stays.rbegin(), stays.rend(),
                                   [&](const StepLog::Stay& stay) { return IsOfThisStream(stay); });
    const std::optional former = last != stays.rend() ? std::optional(*last) : std::nullopt;
    stays.push_back({source_.stream, source_.attempt,
                     has_own_rows ? LastStanding() + 1 : source_.agrees_to, source_.inherited,
                     source_.unproven, standing_});
    source_.agrees_to = former ? former->agrees_to : 0;
    if (!former) return std::nullopt;
    DisagreeFromRewindsSince(former->attempt);
    return former->attempt;
  }

  [[nodiscard]] bool IsOfThisStream(const StepLog::Stay& stay) const {
    return IsThisStream(stay.stream) && stay.attempt <= view_.record.epochs.attempt;
  }

  // The first step from `place` on that this stream's rewinds reach.
  [[nodiscard]] std::size_t FirstOfThisRun(std::size_t place) const {
    std::size_t first = std::max(place, std::min(source_.inherited, standing_));
    for (const StepLog::Stay& stay : source_.stays) {
      const std::size_t own = std::max(place, stay.inherited);
      if (IsOfThisStream(stay) && own < stay.end) first = std::min(first, own);
    }
    return first;
  }

  // The first from `place` on that this stream did not bring in an earlier stay.
  [[nodiscard]] std::size_t PastOwnStays(std::size_t place) const {
    for (const StepLog::Stay& stay : source_.stays) {
      if (IsOfThisStream(stay) && stay.unproven <= place) place = std::max(place, stay.end);
    }
    return place;
  }

  void DisagreeFromRewindsSince(core::Attempt seen) {
    if (seen >= view_.record.epochs.attempt) return;
    const Step first = core::FirstDiscardedSince(view_.record, seen);
    source_.agrees_to = std::min(source_.agrees_to, first);
    source_.spared_before = std::min(source_.spared_before, first);
    source_.accepted_before = std::min(source_.accepted_before, first);
  }

  Status FollowRewindsSince(core::Attempt seen) {
    const core::Epochs& epochs = view_.record.epochs;
    if (seen >= epochs.attempt) return {};
    ruling_.is_settled = true;
    DisagreeFromRewindsSince(seen);
    const std::span<const core::PastRewind> unseen = core::RewindsSince(epochs, seen);
    // The oldest that the record has also stands for earlier ones, of whatever kinds.
    if (unseen.size() == epochs.rewinds.size() &&
        core::AttemptEndedBy(epochs, unseen.front()) > 0) {
      // That goes by the stream's end, and a portable record lacks the live steps.
      core::Stream whole = view_.record;
      if (view_.image.end > 0) whole.history.freed.Add(view_.image.end - 1);
      return Rewind(core::FirstToDiscard(whole, seen, {hearing_.group, 0}), true);
    }
    Status status;
    for (const core::PastRewind& rewind : unseen) {
      // The rewinds that an export has brought came before its steps.
      const bool is_brought = core::AttemptEndedBy(epochs, rewind) <
                              core::AttemptOf(view_.image.origin_epoch.value_or(0));
      auto spared = is_brought ? source_.exports.extract(view_.image.origin_source)
                               : decltype(source_.exports)::node_type();
      if (status) status = Follow(rewind, is_brought);
      source_.exports.insert(std::move(spared));
    }
    return status;
  }

  Status Follow(const core::PastRewind& rewind, bool is_brought) {
    // What an import brings from there on, someone has asked for again.
    const bool is_restore = rewind.kind == core::RewindKind::kRestore;
    if (!is_brought && (is_restore || rewind.first <= source_.export_void_from)) {
      source_.export_void_from = kNoStep;
    }
    if (rewind.kind == core::RewindKind::kRequested) {
      return Rewind(rewind.first, hearing_.group_was_elsewhere);
    }
    if (log_.CountBelow(rewind.first) >= standing_) return {};
    if (is_restore) {
      source_.restored = standing_;
    } else {
      source_.inherited = source_.unproven = standing_;
      for (StepLog::Stay& stay : source_.stays) {
        if (IsOfThisStream(stay)) stay.end = 0;
      }
    }
    return {};
  }

  Status Rewind(Step first, bool is_in_doubt) {
    const std::size_t inherited = FirstOfThisRun(log_.CountBelow(first));
    if (log_.CountBelow(first) < inherited) {
      const Step last = log_.steps()[inherited - 1].step;
      ruling_.remarks.push_back(fmt::format(
          "The rewind to step {} leaves the steps up to {}, which an earlier run archived", first,
          last));
      first = last + 1;
    }
    const std::size_t kept = log_.CountBelow(first);
    const bool needs_leave =
        is_in_doubt ? kept < standing_ : PastOwnStays(kept) < std::min(source_.unproven, standing_);
    if (needs_leave && !hearing_.replace) {
      return Fail(Code::kConflict,
                  "a rewind of stream {} would remove steps {} to {} from {}, which may be another "
                  "run's archive. Nothing was removed. If it is this run's, as after an import, "
                  "give --replace. Otherwise choose another folder, with --take-over",
                  Quoted(hearing_.stream), log_.steps()[kept].step, LastStanding(),
                  Quoted(hearing_.folder.native()));
    }
    Cut(first, ruling_.rewound_from);
    return {};
  }

  // The model has made its steps anew from there on, whether or not the archive gets them all.
  Status MeetWriters() {
    const std::size_t earlier = std::min(std::max(source_.unproven, source_.restored), standing_);
    std::optional<Step> first = view_.FirstWritten();
    if (first && *first < source_.agrees_to) first = view_.FirstOfferedFrom(source_.agrees_to);
    return first && log_.CountBelow(*first) < earlier ? Replace(*first) : Status();
  }

  Status Replace(Step first) {
    if (!hearing_.replace) {
      // A rewind spares only an earlier run's steps.
      const char* const undoing =
          FirstOfThisRun(log_.CountBelow(first)) < standing_
              ? ""
              : "If it began there by mistake, rewind the stream to that step, and start the model "
                "where it should go on (in ADIOS2, with FirstStep). ";
      return Fail(
          Code::kConflict,
          "a model has put {}, but {} has another run's or job's steps up to {}. Nothing "
          "was removed. If the model was meant to restart there, give --replace. {}Otherwise "
          "choose another folder, with --take-over",
          core::NameOf(hearing_.stream, first), Quoted(hearing_.folder.native()), LastStanding(),
          undoing);
    }
    Cut(first, ruling_.replaced_from);
    return {};
  }

  void Cut(Step first, std::optional<Step>& from) {
    from = std::min(from.value_or(first), first);
    standing_ = std::min(standing_, log_.CountBelow(first));
    for (StepLog::Stay& stay : source_.stays) {
      stay.agrees_to = std::min(stay.agrees_to, first);
      stay.end = std::min(stay.end, standing_);
    }
    source_.accepted_before = std::min(source_.accepted_before, first);
    source_.spared_before = std::min(source_.spared_before, first);
    source_.missed.erase(source_.missed.lower_bound(first), source_.missed.end());
    for (Step& last : std::views::values(source_.missed)) last = std::min(last, first - 1);
    for (Step& void_from : std::views::values(source_.exports)) {
      void_from = std::min(void_from, first);
    }
  }

  // Whether a model put the imported step in a later attempt of the stream that the log has left,
  // or of one that continues it. Nothing orders the steps of other streams.
  [[nodiscard]] bool IsNewerThanLog(const wire::StepImage& live) const {
    if (!live.is_of_origin || source_.stays.empty() || source_.unproven < standing_) return false;
    const StepLog::Stay& left = source_.stays.back();
    const std::vector<core::Ancestor>& ancestors = view_.record.ancestors;
    const auto first = std::ranges::find_if(ancestors, [&](const core::Ancestor& each) {
      return each.cluster == ChecksumOfText(left.stream.cluster) &&
             each.life.value_or(left.stream.life) == left.stream.life &&
             each.attempt >= left.attempt;
    });
    return core::AttemptOf(live.put_in) > left.attempt &&
           std::any_of(first, ancestors.end(), [&](const core::Ancestor& each) {
             return each.attempt > left.attempt && each.written_from.value_or(kNoStep) <= live.step;
           });
  }

  // A step that the log has already was restored, or saved just before an earlier run ended.
  Status Place(const LiveStep& step) {
    const bool is_next = log_.CountBelow(step.step) >= standing_;
    const LoggedStep* const logged = is_next ? nullptr : log_.Find(step.step);
    if (logged != nullptr && logged->fingerprint == step.fingerprint) return {};
    const wire::StepImage& live = *view_.FindLive(step.step);
    const bool is_imported = live.is_imported;
    const bool precedes_folder =
        !is_next && source_.restored > 0 && step.step < log_.steps().front().step;
    if ((is_imported && precedes_folder) ||
        (live.is_of_origin && step.step >= source_.export_void_from)) {
      ruling_.outdated.push_back(step);
      return {};
    }
    const std::string name = core::NameOf(hearing_.stream, step.step);
    const bool is_newer = IsNewerThanLog(live);
    if (is_imported && logged != nullptr && !is_newer) {
      return Fail(Code::kConflict,
                  "an import has brought {}, and {} has another step of that number. Nothing was "
                  "removed. To keep that one, release the step. To replace it, rewind the stream "
                  "to it, import with --restore, and give --replace. Otherwise choose another "
                  "folder, with --take-over",
                  name, Quoted(hearing_.folder.native()));
    }
    if (!is_next && logged == nullptr && !is_newer) {
      if (!ruling_.in_order) return {};
      ruling_.in_order = Fail(Code::kConflict,
                              "{} has come after step {}, and an archive's steps are in order: "
                              "export and release it, or go on in another folder",
                              name, LastStanding());
      return {};
    }
    // A restore has undone the rewind that discarded it.
    const auto own_export = source_.exports.find(view_.image.origin_source);
    if (live.is_of_origin && own_export != source_.exports.end() &&
        step.step >= own_export->second) {
      own_export->second = kNoStep;
    }
    ruling_.fresh.push_back(step);
    return is_next ? Status() : Replace(step.step);
  }

  // They are kept, since an abort may only have been meant to free what a slower group held.
  void NoteAborts() {
    for (const Step step : view_.record.history.aborted) {
      const std::size_t place = log_.CountBelow(step);
      if (log_.Find(step) == nullptr || place >= standing_ || FirstOfThisRun(place) != place)
        continue;
      if (!source_.aborted.insert(step).second) continue;
      ruling_.is_settled = true;
      ruling_.remarks.push_back(fmt::format(
          "Noted that {} was aborted after it was archived: the store's attribute {} lists it",
          core::NameOf(hearing_.stream, step), kAbortedAttribute));
    }
  }

  [[nodiscard]] Step LastStanding() const { return log_.steps()[standing_ - 1].step; }

  const Hearing& hearing_;
  const StepLog& log_;
  const StreamView& view_;
  Ruling ruling_;
  StepLog::Source& source_;
  std::size_t standing_;  // So many of the log's first steps.
};

}  // namespace

Result<Ruling> Judge(const Hearing& hearing, std::span<const LiveStep> steps) {
  return Court(hearing).Decide(steps);
}

}  // namespace sluice::archive
