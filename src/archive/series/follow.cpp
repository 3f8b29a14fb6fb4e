#include "archive/series/follow.h"

#include <algorithm>

#include "archive/files.h"
#include "archive/series/feed.h"
#include "archive/series/helping_part.h"
#include "archive/series/restart_points.h"
#include "archive/series/store.h"
#include "base/text.h"
#include "launch/data_folder.h"
#include "launch/turn.h"
#include "protocol/declaration.h"

namespace sluice::archive {
namespace {

namespace fs = std::filesystem;

constexpr std::size_t kStepsInRound = 64;

bool SaysStepIsGone(Code code) {
  return code == Code::kRewound || code == Code::kAborted || code == Code::kAlreadyFreed;
}

// Nothing that was there before is ever overwritten.
Status CheckUnused(const fs::path& folder) {
  for (const fs::path& entry : launch::EntriesStartingWith(folder, "")) {
    if (entry == OwnFolder(folder) || entry.filename() == "lost+found") continue;
    if (IsArchive(folder)) break;
    return Fail(Code::kConflict, "{} is neither empty nor an archive: it has {}",
                Quoted(folder.native()), Quoted(entry.filename().native()));
  }
  return {};
}

class LeadingPart {
 public:
  LeadingPart(const fs::path& folder, const Recipe& recipe, const FollowChoices& choices,
              const Options& options, const Connected& connected)
      : recipe_(recipe),
        choices_(choices),
        options_(options),
        client_(connected.client),
        cluster_(connected.cluster),
        orders_(folder, options),
        crew_(options),
        store_({folder, options, connected, orders_, crew_, choices.restart_points}),
        feed_(recipe, choices.group, connected.client, options) {}

  Status Run() {
    Status status = orders_.TakeOver().and_then([&] { return store_.Open(recipe_); }).and_then([&] {
      return feed_.Join();
    });
    status = status.and_then([&] { return feed_.MayContinue(store_.log().source(), cluster_); })
                 .and_then([&](bool may_continue) { return MeetStream(may_continue); });
    while (status && !has_ended_) status = Advance();
    // If only this part was stopped, the others wait for it to be started again.
    if (!status && status.error().code == Code::kCancelled) return status;
    Order::Leave leave;
    if (!status) leave.failure = status.error();
    if (status && options_.part.count > 1) {
      leave.stream_end = NameOfEnd(client_, recipe_.stream, options_.patience).value_or(0);
    }
    const Status posted = orders_.Post(leave);
    return status ? posted : status;
  }

 private:
  Status MeetStream(bool may_continue) {
    return feed_.Identify(store_.log(), cluster_).and_then([&](StepLog::Source source) {
      return store_.MeetStream(std::move(source), may_continue);
    });
  }

  Status Advance() {
    const Result<Feed::News> news = feed_.Await(single_steps_ > 0 ? 1 : kStepsInRound);
    if (news) return std::visit([&](const auto& each) { return Meet(each); }, *news);
    return SaysStepIsGone(news.error().code) ? feed_.Restart() : Fail(news.error());
  }

  // The name may have passed to another stream since the archive started.
  Status Meet(const Feed::Rewound& rewound) {
    return MeetStream(/*may_continue=*/true)
        .and_then(
            [&] { return store_.MeetRewind(rewound.first, rewound.attempt, choices_.replace); })
        .and_then([&] { return feed_.Confirm(); });
  }

  Status Meet(const Feed::Ended& ended) {
    has_ended_ = true;
    return store_.EndPeriod().and_then([&] { return ended.verdict; }).and_then([&]() -> Status {
      std::set<std::string> unmet = recipe_.arrays;
      for (const Series& series : store_.catalog().series) unmet.erase(series.declared.name);
      if (unmet.empty()) return feed_.ReleaseSpared();
      return Fail(Code::kNoSuchArray, "stream {} has ended, and no step of it had an array {}",
                  Quoted(recipe_.stream), Quoted(*unmet.begin()));
    });
  }

  Status Meet(const Feed::Steps& steps) {
    if (steps.empty()) return {};
    if (single_steps_ > 0) --single_steps_;
    Status saved = Save(steps);
    if (saved) return Release(steps);
    const Code code = saved.error().code;
    if (!SaysStepIsGone(code)) {
      if (steps.size() == 1 || code == Code::kCancelled || IsRetryable(code)) return saved;
      single_steps_ = steps.size();
    }
    return store_.Recover().and_then([&] { return feed_.Restart(); });
  }

  // A step that is in the log already was saved just before an earlier run ended.
  Status Save(const Feed::Steps& steps) {
    std::deque<SourceStep> sources;
    for (const LiveStep& live : steps) {
      const LoggedStep* const logged = store_.log().Find(live.step);
      if (logged != nullptr && logged->fingerprint == live.fingerprint) continue;
      if (Status placed = MakePlaceFor(live.step); !placed) return placed;
      sources.emplace_back(live, options_.patience);
    }
    if (sources.empty()) return {};
    return store_.Append(sources).map([&] {
      for (const SourceStep& source : sources) {
        options_.tell(fmt::format("Archived {}: {}",
                                  core::NameOf(recipe_.stream, source.live().step),
                                  FormatSize(BytesTaken(source.manifest()))));
      }
    });
  }

  Status MakePlaceFor(Step step) {
    const StepLog& log = store_.log();
    if (log.steps().empty() || log.steps().back().step < step) return {};
    const std::string name = core::NameOf(recipe_.stream, step);
    if (log.Find(step) == nullptr) {
      return Fail(Code::kConflict,
                  "{} has come after step {}, and an archive's steps are in order: export and "
                  "release it, or go on in another folder",
                  name, log.steps().back().step);
    }
    if (choices_.replace) return store_.TakeBack(step);
    return Fail(Code::kConflict,
                "the archive has another {}, which no rewind in this cluster has discarded. If the "
                "model has restarted there in a new cluster, give --replace. Otherwise choose "
                "another folder",
                name);
  }

  [[nodiscard]] std::uint64_t BytesTaken(const Manifest& step) const {
    std::uint64_t bytes = 0;
    for (std::size_t array = 0; array < step.declaration.arrays.size(); ++array) {
      if (recipe_.Takes(step.declaration.arrays[array])) bytes += step.FilledBytes(array);
    }
    return bytes;
  }

  Status Release(const Feed::Steps& steps) {
    Status released = crew_.Run(steps.size(), [&](std::size_t each, const Client&, ByteSpan) {
      return feed_.Release(steps[each].step);
    });
    return released || !SaysStepIsGone(released.error().code) ? released : feed_.Restart();
  }

  const Recipe& recipe_;
  const FollowChoices& choices_;
  const Options& options_;
  const Client& client_;
  const std::string& cluster_;
  Orders orders_;
  Crew crew_;
  SeriesStore store_;
  Feed feed_;
  // After a round has failed, its steps go one by one, so that all before the bad one are saved.
  std::size_t single_steps_ = 0;
  bool has_ended_ = false;
};

}  // namespace

Status Follow(const fs::path& folder, const Recipe& recipe, const FollowChoices& choices,
              const Options& options) {
  const Result<Connected> connected =
      core::CheckName("stream", recipe.stream).and_then([&] { return Connect(options); });
  if (!connected) return Fail(connected.error());
  if (!options.part.Leads()) return Help(folder, recipe, options, *connected);
  return CheckUnused(folder)
      .and_then([&] { return launch::CreateFolders(folder); })
      .and_then([&] { return SyncFolder(folder / ".."); })
      .and_then([&] { return launch::TakeTurn(folder, options.patience); })
      .and_then([&](const io::Descriptor& /*turn*/) {
        return LeadingPart(folder, recipe, choices, options, *connected).Run();
      });
}

bool IsArchive(const fs::path& folder) { return LastTouched(OwnFolder(folder) / kRecordFile) != 0; }

Status PruneArchive(const fs::path& folder, const Options& options) {
  const Result<io::Descriptor> turn = launch::TakeTurn(folder, 0s);
  if (!turn) return Fail(turn.error());
  StepLog log(folder);
  return log.Load()
      .and_then([&] { return DeleteOldSums(folder, log, 0); })
      .map([&](std::size_t steps) {
        options.tell(fmt::format("Pruned the sums of {} step{}", steps, steps == 1 ? "" : "s"));
      });
}

}  // namespace sluice::archive
