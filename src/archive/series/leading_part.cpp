#include "archive/series/leading_part.h"

#include "archive/fence.h"
#include "archive/files.h"
#include "archive/series/feed.h"
#include "archive/series/helping_part.h"
#include "archive/series/joining.h"
#include "archive/series/onlooker.h"
#include "archive/series/set_aside.h"
#include "archive/series/store.h"
#include "archive/series/tenure.h"
#include "base/text.h"
#include "launch/data_folder.h"
#include "protocol/declaration.h"

namespace sluice::archive {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kStepsInRound = 64;

bool SaysStepIsGone(Code code) {
  return code == Code::kRewound || code == Code::kAborted || code == Code::kAlreadyFreed;
}

class LeadingPart {
 public:
  LeadingPart(const fs::path& folder, std::uint64_t folder_id, const Recipe& recipe,
              const FollowChoices& choices, const Options& options, const Connected& connected)
      : folder_(folder),
        recipe_(recipe),
        choices_(choices),
        options_(options),
        connected_(connected),
        tenure_(folder, folder_id, recipe.stream, choices.group, options, connected),
        orders_(folder, options, [this] { return tenure_.Check(); }),
        crew_(options),
        store_({folder, folder_id, options, orders_, crew_, choices.restart_points,
                choices.exact_integers}),
        feed_(folder, folder_id, recipe, choices, connected.client, options, crew_) {}

  Status Run() {
    const Result<StreamView> view = tenure_.AwaitVacancy(choices_.take_over);
    if (!view) return Fail(view.error());
    Status status =
        Examine(*view).and_then([&] { return tenure_.Begin(*view, choices_.take_over); });
    if (!status) {
      const bool has_parts = options_.part.count > 1 && !IsRetryable(status.error().code);
      if (has_parts && orders_.TakeOver()) std::ignore = DismissParts(status);
      return status;
    }
    const Fence fence([this] { return orders_.CheckLead(); }, orders_.Bin());
    status = feed_.Join(store_.catalog(), *view)
                 .and_then([&] { return Remove(EndFileOf(folder_)); })
                 .and_then([&] { return store_.Open(); })
                 .and_then([&] { return Settle(*view); })
                 .map([](const Ruling&) {});
    while (status && !has_ended_) status = Advance();
    const Status dismissed = DismissParts(status);
    tenure_.Leave(/*binds=*/!is_spent_ && store_.catalog().has_begun);
    return status ? dismissed : status;
  }

 private:
  // A command that is refused here has changed neither the store nor the stream.
  Status Examine(const StreamView& view) {
    return store_.Load(recipe_)
        .and_then([&] { return Rule(view, {}, tenure_.WasElsewhere(view)); })
        .and_then([&](const Ruling&) {
          return choices_.take_over ? Status()
                                    : CheckGroupIsFree(store_.catalog(), choices_.group, view);
        })
        .and_then([&] {
          return CheckTakesBacklog(recipe_, choices_, view, connected_.client, options_.patience);
        });
  }

  // If only this part was stopped, the others wait for it to be started again.
  Status DismissParts(const Status& status) {
    if (!status && status.error().code == Code::kCancelled) return {};
    Order::Leave leave;
    if (!status) leave.failure = status.error();
    if (status && options_.part.count > 1) {
      leave.stream_end =
          NameOfEnd(connected_.client, recipe_.stream, options_.patience).value_or(0);
    }
    return orders_.Post(leave);
  }

  [[nodiscard]] Result<Ruling> Rule(const StreamView& view, std::span<const LiveStep> steps,
                                    bool group_was_elsewhere = false) const {
    return Judge({store_.log(), view, recipe_.stream, choices_.group, folder_, choices_.replace,
                  group_was_elsewhere},
                 steps);
  }

  // The steps before `due_to` that have not come by now, never will.
  Result<Ruling> Settle(const StreamView& view, std::span<const LiveStep> steps = {},
                        std::optional<Step> due_to = {}) {
    return Rule(view, steps).and_then([&](Ruling ruling) {
      std::ranges::for_each(ruling.remarks, options_.tell);
      const Step cut =
          std::min(ruling.replaced_from.value_or(kNoStep), ruling.rewound_from.value_or(kNoStep));
      feed_.AccountFrom(cut, store_.log());
      if (due_to && ruling.in_order) feed_.TellOfMissed(view, store_.log(), *due_to);
      feed_.NoteMissed(ruling.source);
      // A folder with no rows has none that could be taken for this stream's.
      if (store_.log().steps().empty() && ruling.source.accepted_before > 0) {
        ruling.is_settled = true;
      }
      return store_.Obey(ruling).map([&] { return std::move(ruling); });
    });
  }

  // The stream is looked at after the news has come, so the view has every rewind before that.
  Status Advance() {
    const Status status =
        feed_.Await(single_steps_ > 0 ? 1 : kStepsInRound).and_then([&](const Feed::News& news) {
          return StreamView::Of(recipe_.stream, connected_, options_.patience)
              .and_then([&](const StreamView& view) {
                return std::visit([&](const auto& each) { return Meet(each, view); }, news);
              });
        });
    return !status && SaysStepIsGone(status.error().code) ? feed_.Restart() : status;
  }

  Status Meet(const Feed::Rewound& /*rewound*/, const StreamView& view) {
    return Settle(view).and_then([&](const Ruling&) { return feed_.Confirm(); });
  }

  Status Meet(const Feed::Ended& ended, const StreamView& view) {
    const auto due_to =
        ended.verdict ? std::optional(view.record.history.freed.End()) : std::nullopt;
    return Settle(view, {}, due_to).and_then([&](const Ruling& ruling) {
      has_ended_ = true;
      return store_.Finish()
          .and_then([&] { return ended.verdict; })
          .and_then([&] { return SaveText(EndFileOf(folder_), ""); })
          .and_then([&] {
            Status matched = CheckFiltersMatched(view);
            is_spent_ = !matched;
            return matched;
          })
          .and_then([&] { return CheckNoneMissed(ruling.source); });
    });
  }

  [[nodiscard]] Status CheckNoneMissed(const StepLog::Source& source) const {
    if (source.missed.empty()) return {};
    const Step last = source.missed.rbegin()->second;
    return Fail(Code::kConflict,
                "stream {} has ended, and {} has missed some of its steps, from step {} to step "
                "{}. It has all others. To accept that, give --accept-missed-before {}. To miss "
                "none, run `sluice subscribe` for group {} before the model starts",
                Quoted(recipe_.stream), Quoted(folder_.native()), source.missed.begin()->first,
                last, last + 1, Quoted(choices_.group));
  }

  [[nodiscard]] Status CheckFiltersMatched(const StreamView& view) const {
    std::set<std::string> unmet = recipe_.arrays;
    for (const Series& series : store_.catalog().series) unmet.erase(series.declared.name);
    if (!unmet.empty()) {
      return Fail(Code::kNoSuchArray,
                  "stream {} has ended, and no step that the archive got had an array {}",
                  Quoted(recipe_.stream), Quoted(*unmet.begin()));
    }
    const std::optional<Step> first = view.FirstOfferedFrom(0);
    if (!first || !store_.log().steps().empty()) return {};
    return Fail(Code::kConflict,
                "the archive of {} is empty: none of steps {} to {} came to it. Check its options, "
                "and run `sluice subscribe` for group {} before the model starts",
                recipe_.Describe(), *first, view.image.end - 1, Quoted(choices_.group));
  }

  Status Meet(const Feed::Steps& steps, const StreamView& view) {
    for (const LiveStep& step : steps) {
      const wire::StepImage* const live = view.FindLive(step.step);
      if (live == nullptr || live->fingerprint != step.fingerprint) return feed_.Restart();
    }
    if (Status retired = feed_.RetireAgain(view); !retired) return retired;
    const Result<Ruling> ruling =
        Settle(view, steps, steps.empty() ? std::nullopt : std::optional(steps.back().step));
    if (!ruling) return Fail(ruling.error());
    if (steps.empty()) return {};
    is_spent_ = !ruling->in_order;
    if (is_spent_) return store_.Finish().and_then([&] { return ruling->in_order; });
    if (single_steps_ > 0) --single_steps_;
    const Status saved = Save(*ruling, view);
    return saved ? feed_.Release(steps) : MeetFailure(saved.error(), steps.size());
  }

  Status MeetFailure(const Error& error, std::size_t steps) {
    if (!SaysStepIsGone(error.code)) {
      // The step does not fit, so the folder has had its last.
      if (steps == 1 && error.code == Code::kConflict) {
        is_spent_ = true;
        const Status finished = store_.Recover().and_then([&] { return store_.Finish(); });
        return Fail(finished ? error : finished.error());
      }
      if (steps == 1 || error.code == Code::kCancelled || IsRetryable(error.code))
        return Fail(error);
      single_steps_ = steps;
    }
    return store_.Recover().and_then([&] { return feed_.Restart(); });
  }

  Status Save(const Ruling& ruling, const StreamView& view) {
    std::deque<SourceStep> sources;
    for (const LiveStep& live : ruling.fresh) sources.emplace_back(live, options_.patience);
    Status saved =
        sources.empty() ? Status() : store_.Append({sources, ruling, view, connected_.client});
    if (!saved) return saved;
    Shelf shelf(LeftOutOf(folder_), connected_.client, options_);
    for (const LiveStep& step : ruling.outdated) {
      if (Status kept = shelf.Keep(step); !kept) return kept;
      const fs::path place = FolderOf(shelf.folder(), step.stream, step.step);
      options_.tell(fmt::format(
          "Left out {}: it is from an export that is older than the archive, and is kept in {}",
          core::NameOf(recipe_.stream, step.step), Quoted(place.native())));
    }
    for (const SourceStep& source : sources) {
      options_.tell(fmt::format("Archived {}: {}", core::NameOf(recipe_.stream, source.live().step),
                                FormatSize(BytesTaken(source.manifest()))));
    }
    return {};
  }

  [[nodiscard]] std::uint64_t BytesTaken(const Manifest& step) const {
    std::uint64_t bytes = 0;
    for (std::size_t array = 0; array < step.declaration.arrays.size(); ++array) {
      if (recipe_.Takes(step.declaration.arrays[array])) bytes += step.FilledBytes(array);
    }
    return bytes;
  }

  const fs::path& folder_;
  const Recipe& recipe_;
  const FollowChoices& choices_;
  const Options& options_;
  const Connected& connected_;
  Tenure tenure_;
  Orders orders_;
  Crew crew_;
  SeriesStore store_;
  Feed feed_;
  // After a round has failed, its steps go one by one, so that all before the bad one are saved.
  std::size_t single_steps_ = 0;
  bool has_ended_ = false;
  bool is_spent_ = false;  // The stream can only go on in another folder.
};

}  // namespace

Status Lead(const fs::path& folder, const Recipe& recipe, const FollowChoices& choices,
            const Options& options, const Connected& connected) {
  const std::uint64_t id = Catalog::Read(folder).value_or(Catalog{}).id;
  return LeadingPart(folder, id != 0 ? id : launch::RandomId(), recipe, choices, options, connected)
      .Run();
}

}  // namespace sluice::archive
