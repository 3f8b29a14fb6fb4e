#include <algorithm>
#include <functional>

#include "archive/archive.h"
#include "archive/dormant.h"
#include "archive/export_lock.h"
#include "archive/fence.h"
#include "archive/files.h"
#include "archive/lineage.h"
#include "archive/rewound_steps.h"
#include "archive/series/follow.h"
#include "archive/step_export.h"
#include "archive/stream_record.h"
#include "archive/stream_window.h"
#include "archive/zarr.h"
#include "base/text.h"
#include "client/archive_calls.h"
#include "core/streams/portable.h"
#include "core/windows/quotas.h"
#include "launch/data_folder.h"

namespace sluice::archive {
namespace {

namespace fs = std::filesystem;

// Steps that are completed meanwhile are saved too, but a running model cannot be caught up with.
constexpr int kRounds = 3;

// Whether `written` has all that was `seen`: it is from later, or nothing has changed since.
bool IsUpToDate(const Index::Stream& written, const Index::Stream& seen) {
  if (written.cluster != seen.cluster || written.epoch < seen.epoch) return false;
  if (written.landmark.index >= seen.landmark.index) return true;
  const auto same = [](const auto& one, const auto& other) {
    return one.first == other.first && one.second.fingerprint == other.second.fingerprint &&
           one.second.is_in_doubt == other.second.is_in_doubt &&
           Encode(one.second.releases) == Encode(other.second.releases);
  };
  return core::PortableRecord(written.record) == core::PortableRecord(seen.record) &&
         std::ranges::equal(written.steps, seen.steps, same);
}

// Without Zarr's and the export's own files. None if the folder cannot be listed.
std::optional<std::set<fs::path>> VisibleEntries(const fs::path& folder) {
  std::set<fs::path> entries;
  std::error_code error;
  for (fs::directory_iterator entry(folder, error), end; !error && entry != end;
       entry.increment(error)) {
    if (!entry->path().filename().native().starts_with('.')) entries.insert(entry->path());
  }
  if (error && error != std::errc::no_such_file_or_directory) return std::nullopt;
  return entries;
}

bool HasSavedStep(const fs::path& stream_folder) {
  return std::ranges::any_of(VisibleEntries(stream_folder).value_or(std::set<fs::path>()),
                             [](const fs::path& step) { return Manifest::Read(step).has_value(); });
}

// Whether the cluster has every step that `folder` has of this stream.
bool HasOnlyStepsOf(const fs::path& folder, const std::string& stream,
                    const wire::StreamImage& image) {
  auto saved = VisibleEntries(folder / FileNameFor(stream));
  if (!saved || !launch::EntriesStartingWith(AsideOf(folder, stream), "").empty()) return false;
  for (const wire::StepImage& step : image.steps) {
    if (saved->empty() || !step.complete) continue;
    if (ReadSaved(folder, {stream, step.step, step.fingerprint})) {
      saved->erase(FolderOf(folder, stream, step.step));
    }
  }
  return saved->empty();
}

class Exporter {
 public:
  Exporter(const fs::path& folder, const std::set<std::string>& wanted, const Options& options,
           const Connected& connected, std::function<Status()> check_lead)
      : folder_(folder),
        wanted_(wanted),
        options_(options),
        cluster_(connected.cluster),
        context_{.folder = folder,
                 .options = options,
                 .client = connected.client,
                 .check_lead = std::move(check_lead)} {}

  Status Run() {
    Result<Index> earlier = Index::Read(folder_);
    const bool missing = !earlier && earlier.error().code == Code::kUnavailable;
    Status readable = earlier || missing ? Status()
                                         : Fail(Code::kSystem, "{}. Export to another folder",
                                                earlier.error().message);
    if (!readable && earlier.error().code != Code::kDataLost) return readable;
    index_ = std::move(earlier).value_or(Index{});
    const bool leads = options_.part.Leads();
    if (leads) context_.drafts.TakeOver();
    Index at_start;
    for (int round = 0;; ++round) {
      if (Status looked = Look(); !looked) return looked;
      if (round == 0) {
        if (!readable && leads && !HasOnlyLiveSteps()) return readable;
        if (missing && leads && HasStepsOfOtherStreams()) {
          return Fail(Code::kSystem,
                      "{} has lost its index, and has steps that a new one would leave out. Export "
                      "to another folder",
                      Quoted(folder_.native()));
        }
        if (Status held = context_.check_lead(); !held) return held;
        context_.drafts.DiscardDead(live_);
        at_start = index_;
      }
      if (Status written = WriteIndex(); !written) return written;
      std::vector<LiveStep> due;
      std::ranges::copy_if(live_, std::back_inserter(due),
                           [&](const LiveStep& step) { return !outcomes_.contains(step); });
      if (due.empty() || round == kRounds) break;
      if (Status saved = Save(due); !saved) return saved;
    }
    const bool none_failed =
        std::ranges::all_of(outcomes_, [](const auto& step) { return step.second.has_value(); });
    if (none_failed && leads) context_.drafts.DiscardAll();
    Status verdict = Verdict();
    if ((none_failed || verdict) && !leads) {
      Status noted = AwaitParts(
          options_.patience, [&] { return CheckIndex(at_start); },
          [&] { return LastTouched(folder_); });
      if (!noted) return noted;
    }
    return verdict;
  }

 private:
  // Only the leading part writes the index, and an old one would bring back steps that have ended.
  [[nodiscard]] Status CheckIndex(const Index& seen) const {
    const Index written = Index::Read(folder_).value_or(Index{});
    for (const auto& [name, stream] : seen.streams) {
      const auto found = written.streams.find(name);
      if (found != written.streams.end() && IsUpToDate(found->second, stream)) {
        continue;
      }
      return Fail(Code::kNotYet, "part 0 has not noted the present state of stream {}",
                  Quoted(name));
    }
    return {};
  }

  Status Save(const std::vector<LiveStep>& steps) {
    if (options_.part.Leads()) {
      // A step is mended in place, where a successor may have put another of its number.
      const Fence fence(context_.check_lead, {}, Fence::Files::kShared);
      return ForEach(steps, &StepExport::Lead);
    }
    return ForEach(steps, &StepExport::NoteStamp)
        .and_then([&] { return ForEach(steps, &StepExport::Help); })
        .and_then([&] { return ForEach(steps, &StepExport::AwaitLeader); });
  }

  // Notes each outcome, and passes over the steps that have failed. Only an interrupt stops it.
  Status ForEach(const std::vector<LiveStep>& steps, auto action) {
    for (const LiveStep& step : steps) {
      Status& outcome = outcomes_[step];
      if (outcome) outcome = std::invoke(action, StepExport(context_, step));
      if (!outcome && outcome.error().code == Code::kCancelled) return outcome;
      if (Status held = outcome ? Status() : context_.check_lead(); !held) return held;
    }
    return {};
  }

  [[nodiscard]] Status WriteIndex() const {
    if (!options_.part.Leads()) return {};
    const Fence fence(context_.check_lead);
    // A successor may have read the index before this one came.
    return index_.Write(folder_)
        .and_then([&] { return WriteGroup(folder_); })
        .and_then(context_.check_lead);
  }

  // With none named: those that the cluster lists, that owe news, or were saved from it before.
  [[nodiscard]] Result<std::set<std::string>> StreamsToSave(const ClusterStatus& status) {
    if (!wanted_.empty()) return wanted_;
    may_lack_streams_ = status.may_lack_streams;
    std::set<std::string> names;
    for (const StreamStatus& stream : status.streams) names.insert(stream.name);
    for (const auto& [name, stream] : index_.streams) {
      if (stream.cluster == cluster_) names.insert(name);
    }
    // A stream that wakes while the dormant ones are saved is on the lists that come after.
    return (options_.part.Leads() ? SaveDormant(context_.calls, cluster_, options_.patience, index_)
                                  : 0)
        .and_then([&](std::size_t left_out) {
          dormant_left_out_ = left_out;
          return context_.calls.Read({}, options_.patience);
        })
        .map([&](const wire::StreamImage& lists) {
          names.insert(lists.unlisted.begin(), lists.unlisted.end());
          names.insert(lists.awake.begin(), lists.awake.end());
          return names;
        });
  }

  Status Look() {
    const Result<ClusterStatus> status = GetQuorateStatus(context_.client, options_.patience);
    if (!status) return Fail(status.error());
    const Result<std::set<std::string>> names = StreamsToSave(*status);
    if (!names) return Fail(names.error());
    live_.clear();
    streams_.clear();
    importing_from_.clear();
    for (const std::string& name : *names) {
      if (Status looked = LookAt(name); !looked) return looked;
    }
    return NoteQuotas(*status);
  }

  // The folder may also have other clusters' streams, whose quotas stay. One that caps no saved
  // stream may be for dormant ones, or for those that the next job begins.
  Status NoteQuotas(const ClusterStatus& status) {
    const auto caps_any = [&](const std::string& pattern) {
      const auto is_capped = [&](const auto& stream) {
        return core::Matches(pattern, stream.first);
      };
      const auto is_ours = [&](const auto& stream) { return stream.second && is_capped(stream); };
      return std::ranges::any_of(streams_, is_ours) ||
             (wanted_.empty() && std::ranges::none_of(index_.streams, is_capped));
    };
    std::erase_if(index_.quotas, [&](const auto& quota) { return caps_any(quota.first); });
    if (status.quotas.empty()) return {};
    return context_.calls.Read({}, options_.patience).map([&](wire::StreamImage lists) {
      for (const QuotaStatus& each : status.quotas) {
        if (!caps_any(each.streams)) continue;
        index_.quotas[each.streams] = {
            cluster_, each.quota,
            std::max(lists.quotas_sized_for[each.streams], RoomForAMiB(status))};
      }
    });
  }

  Status LookAt(const std::string& name) {
    const auto known = index_.streams.find(name);
    const bool is_ours = known != index_.streams.end() && known->second.cluster == cluster_;
    const Result<wire::StreamImage> image = context_.calls.Read(
        {.stream = name, .seen = is_ours ? known->second.landmark : core::Landmark{}},
        options_.patience);
    if (!image) return Fail(image.error());
    if (image->record.empty() && !is_ours) {
      if (wanted_.empty()) return {};
      return Fail(Code::kInvalidArgument, "the cluster has no stream {}", Quoted(name));
    }
    const Status ours = is_ours ? CheckNotPutBack(*image) : CheckUnclaimed(name, *image);
    streams_[name] = ours.and_then([&] { return NoteLife(name, *image); }).and_then([&] {
      Index::Stream& saved = index_.streams[name];
      saved.cluster = cluster_;
      const std::size_t rewound = saved.rewound.size();
      Result<std::set<Step>> clashes = Update(folder_, name, saved, *image);
      if (saved.rewound.size() > rewound && options_.part.Leads()) {
        options_.tell(fmt::format(
            "Kept the rewound steps of stream {} apart: `sluice import --restore` puts them back, "
            "and `sluice prune` deletes them",
            Quoted(name)));
      }
      return clashes;
    });
    const Result<std::set<Step>>& clashes = streams_[name];
    for (const wire::StepImage& step : image->steps) {
      if (step.is_imported && !step.complete) importing_from_.try_emplace(name, step.step);
      if (!clashes || !step.complete || clashes->contains(step.step)) continue;
      live_.insert({name, step.step, step.fingerprint});
    }
    if (image->end < image->owed_end) importing_from_.try_emplace(name, image->end);
    return {};
  }

  // A stream that has the name of a forgotten one knows nothing of that one's steps and rewinds.
  Status NoteLife(const std::string& name, const wire::StreamImage& image) {
    const auto known = index_.streams.find(name);
    const Index::Stream* const saved = known != index_.streams.end() ? &known->second : nullptr;
    const bool has_saved = saved != nullptr && !(saved->steps.empty() && saved->rewound.empty());
    const bool has_any = has_saved || (saved != nullptr && !saved->released.empty());
    if (image.record.empty() || (!has_any && image.steps.empty())) return {};
    const Result<core::Life> life = context_.calls.LifeOf(name, options_.patience);
    if (!life) return Fail(life.error());
    if (has_saved && saved->life.value_or(*life) != *life &&
        image.origin_source != SourceOf(*saved)) {
      return Fail(Code::kConflict,
                  "{} has steps of an earlier stream of that name, which the cluster has "
                  "forgotten: choose another folder",
                  Quoted(folder_.native()));
    }
    Index::Stream& stream = index_.streams[name];
    if (std::exchange(stream.life, *life) != *life) stream.released.clear();
    return {};
  }

  // Steps of another cluster may have the same numbers, and nobody may have read them.
  [[nodiscard]] Status CheckUnclaimed(const std::string& stream,
                                      const wire::StreamImage& image) const {
    // The leading part may have made the stream's folder since this one read the index.
    if (!index_.streams.contains(stream) &&
        (!options_.part.Leads() || HasOnlyStepsOf(folder_, stream, image))) {
      return {};
    }
    return Fail(Code::kConflict,
                "{} has one of that name that is not known to be from this cluster, as it is now "
                "founded: choose another folder",
                Quoted(folder_.native()));
  }

  // Then an index that was damaged can have named nothing that a new one will lack.
  [[nodiscard]] bool HasOnlyLiveSteps() const {
    std::set<fs::path> claimed;
    for (const auto& [name, stream] : index_.streams) claimed.insert(folder_ / FileNameFor(name));
    const auto entries = VisibleEntries(folder_);
    return entries && std::ranges::includes(claimed, *entries);
  }

  // Than those that it has looked at. A folder with no index may also hold a user's own files.
  [[nodiscard]] bool HasStepsOfOtherStreams() const {
    std::set<fs::path> others = VisibleEntries(folder_).value_or(std::set<fs::path>());
    for (const auto& [name, clashes] : streams_) others.erase(folder_ / FileNameFor(name));
    return std::ranges::any_of(others, HasSavedStep);
  }

  [[nodiscard]] Status CheckNotPutBack(const wire::StreamImage& image) const {
    if (image.has_passed) return {};
    return Fail(Code::kConflict,
                "the cluster has gone back to before its last export to {}, which may have the "
                "only copy of later steps: choose another folder",
                Quoted(folder_.native()));
  }

  // A step that failed because it was freed meanwhile is no longer in the index.
  [[nodiscard]] Status Verdict() {
    Shortfall shortfall;
    if (may_lack_streams_) {
      shortfall.Note("whole streams may be missing",
                     {Code::kDataLost,
                      "the cluster has lost part of its history. If it lists all that you expect, "
                      "name them, or run `sluice forget`"});
    }
    if (dormant_left_out_ > 0) {
      shortfall.Note(fmt::format("{} of the streams that finished long ago could not be exported",
                                 dormant_left_out_),
                     {Code::kConflict,
                      fmt::format("{} has their names from another cluster: choose another folder",
                                  Quoted(folder_.native()))});
    }
    for (const auto& [name, clashes] : streams_) {
      if (!clashes) {
        shortfall.Note(fmt::format("stream {} was not exported", Quoted(name)), clashes.error());
        continue;
      }
      const Index::Stream& stream = index_.streams.at(name);
      for (const Status& whole : {CheckNoLoss(stream), CheckImported(name)}) {
        if (whole) continue;
        shortfall.Note(fmt::format("stream {} was not exported whole", Quoted(name)),
                       whole.error());
      }
      for (const auto& [step, entry] : stream.steps) {
        const Status saved = clashes->contains(step) ? Fail(Clash()) : OutcomeOf(name, step, entry);
        if (!saved) shortfall.Note(name, step, saved.error());
      }
    }
    return shortfall.Verdict("exported");
  }

  [[nodiscard]] Status CheckImported(const std::string& name) const {
    const auto first = importing_from_.find(name);
    if (first == importing_from_.end()) return {};
    const Index::Stream& saved = index_.streams.at(name);
    const auto next = saved.steps.lower_bound(first->second);
    if (next != saved.steps.end() && next->second.fingerprint &&
        !FirstToRestore(saved, first->second))
      return {};
    return Fail(Code::kConflict,
                "an import has yet to bring its steps from {} on. Keep the folder that they are "
                "in, finish the import, with --skip-gaps if a step is lost, and export again",
                first->second);
  }

  [[nodiscard]] static Error Clash() {
    return {Code::kConflict,
            "the folder has an earlier step of that number, which the cluster has lost: choose "
            "another folder"};
  }

  [[nodiscard]] Status OutcomeOf(const std::string& stream, Step step, const Index::Entry& entry) {
    if (!entry.fingerprint) return Fail(Code::kIncomplete, "not every participant has sealed it");
    const LiveStep live{stream, step, *entry.fingerprint};
    const auto tried = outcomes_.find(live);
    if (tried != outcomes_.end() && tried->second) return {};
    if (live_.contains(live)) {
      if (tried == outcomes_.end()) {
        return Fail(Code::kNotYet, "it was put during the export: stop the model first");
      }
      if (tried->second.error().code != Code::kDataLost) return tried->second;
    }
    return VerifySaved(folder_, live, context_.crew).map_error([](Error error) {
      if (error.code != Code::kDataLost) return error;
      return Error{Code::kDataLost, "the cluster has lost it, and " + error.message};
    });
  }

  const fs::path& folder_;
  const std::set<std::string>& wanted_;
  const Options& options_;
  const std::string cluster_;
  StepExport::Context context_;
  Index index_;
  // At the last look: each stream's clashes or why it is refused, and the steps that were complete.
  std::map<std::string, Result<std::set<Step>>> streams_;
  std::set<LiveStep> live_;
  std::map<std::string, Step> importing_from_;  // The first step that an import has not finished.
  bool may_lack_streams_ = false;
  std::size_t dormant_left_out_ = 0;
  std::map<LiveStep, Status> outcomes_;
};

}  // namespace

Status Export(const fs::path& folder, const std::set<std::string>& streams,
              const Options& options) {
  if (IsArchive(folder)) {
    return Fail(Code::kConflict, "{} is an archive: export to another folder",
                Quoted(folder.native()));
  }
  const Result<Connected> connected = Connect(options);
  if (!connected) return Fail(connected.error());
  return CreateLastingFolder(folder).and_then([&] {
    const auto run = [&](std::function<Status()> check_lead) {
      return Exporter(folder, streams, options, *connected, std::move(check_lead)).Run();
    };
    if (!options.part.Leads()) return run([] { return Status(); });
    return ExportLock::Take(folder, options.patience).and_then([&](const ExportLock& lock) {
      return run([&] { return lock.Check(); });
    });
  });
}

}  // namespace sluice::archive
