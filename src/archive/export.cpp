#include <algorithm>
#include <functional>

#include "archive/archive.h"
#include "archive/files.h"
#include "archive/step_export.h"
#include "archive/zarr.h"
#include "base/text.h"
#include "launch/data_folder.h"
#include "launch/turn.h"
#include "wire/cluster_file.h"

namespace sluice::archive {
namespace {

namespace fs = std::filesystem;

// Steps that are completed meanwhile are saved too, but a running model cannot be caught up with.
constexpr int kRounds = 3;

bool HasEnded(const Error& error) {
  return error.code == Code::kAlreadyFreed || error.code == Code::kAborted ||
         error.code == Code::kRewound;
}

class Exporter {
 public:
  Exporter(const fs::path& folder, const std::set<std::string>& wanted, const Options& options,
           Client client, std::string cluster_id)
      : folder_(folder),
        wanted_(wanted),
        options_(options),
        cluster_id_(std::move(cluster_id)),
        context_{folder, options, std::move(client)} {}

  Status Run() {
    Result<Index> earlier = Index::Read(folder_);
    if (!earlier && earlier.error().code != Code::kUnavailable) return Fail(earlier.error());
    index_ = std::move(earlier).value_or(Index{});
    for (int round = 0;; ++round) {
      if (Status listed = UpdateIndex().and_then([&] { return WriteIndex(); }); !listed) {
        return listed;
      }
      std::erase_if(live_, [&](const LiveStep& step) { return outcomes_.contains(step); });
      if (live_.empty() || round == kRounds) break;
      Status saved = options_.part.Leads() ? ForEachStep(&StepExport::Lead)
                                           : ForEachStep(&StepExport::Help).and_then([&] {
                                               return ForEachStep(&StepExport::AwaitLeader);
                                             });
      if (!saved) return saved;
    }
    const bool none_failed =
        std::ranges::all_of(outcomes_, [](const auto& step) { return step.second.has_value(); });
    if (none_failed && options_.part.Leads()) DiscardDrafts(folder_);
    return Verdict();
  }

 private:
  // Notes each outcome, and passes over the steps that have failed. Only an interrupt stops it.
  Status ForEachStep(auto action) {
    for (const LiveStep& step : live_) {
      Status& outcome = outcomes_[step];
      if (outcome) outcome = std::invoke(action, StepExport(context_, step));
      if (!outcome && outcome.error().code == Code::kCancelled) return outcome;
    }
    return {};
  }

  [[nodiscard]] Status WriteIndex() const {
    if (!options_.part.Leads()) return {};
    return index_.Write(folder_).and_then([&] { return WriteGroup(folder_); });
  }

  [[nodiscard]] bool Wants(const std::string& stream) const {
    return wanted_.empty() || wanted_.contains(stream);
  }

  Status UpdateIndex() {
    const Result<ClusterStatus> status = context_.client.GetStatus(options_.patience);
    if (!status) return Fail(status.error());
    if (!status->has_quorum) return Fail(Code::kUnavailable, "{}", status->awaiting);
    for (const StreamStatus& stream : status->streams) {
      if (!Wants(stream.name)) continue;
      if (Status ours = Claim(stream.name); !ours) return ours;
      index_.streams[stream.name].closed = stream.closed;
    }
    for (const std::string& stream : wanted_) {
      const auto known = index_.streams.find(stream);
      if (known != index_.streams.end() && known->second.cluster_id == cluster_id_) continue;
      return Fail(Code::kInvalidArgument, "the cluster has no stream {}", Quoted(stream));
    }
    live_.clear();
    for (auto& [name, stream] : index_.streams) {
      if (!Wants(name) || stream.cluster_id != cluster_id_) continue;
      Status updated = context_.client.OpenObserver(name).and_then([&](const Observer& observer) {
        return UpdateSteps(name, observer, *status, stream.steps);
      });
      if (!updated) return updated;
    }
    return {};
  }

  // Steps of another cluster may have the same numbers, and nobody may have read them.
  Status Claim(const std::string& stream) {
    std::error_code unreadable;
    const auto known = index_.streams.find(stream);
    // The leading part may have made the stream's folder since this one read the index.
    const auto is_free = [&] {
      return !options_.part.Leads() || !fs::exists(folder_ / FileNameFor(stream), unreadable);
    };
    if (known != index_.streams.end() ? known->second.cluster_id == cluster_id_ : is_free()) {
      index_.streams[stream].cluster_id = cluster_id_;
      return {};
    }
    return Fail(Code::kConflict,
                "{} already has a {} that is not from this cluster: choose another folder",
                Quoted(folder_.native()), Quoted(stream));
  }

  Status UpdateSteps(const std::string& stream, const Observer& observer,
                     const ClusterStatus& status, std::map<Step, Index::Entry>& steps) {
    std::map<Step, Index::Entry> gone = std::exchange(steps, {});
    for (const BufferStatus& buffer : status.buffers) {
      if (buffer.stream != stream) continue;
      gone.erase(buffer.step);
      if (buffer.missing_count > 0) {
        if (HasPuts(buffer)) steps[buffer.step] = {};
        continue;
      }
      const Result<OpenStep> step = observer.Open(buffer.step, options_.patience);
      if (!step && !HasEnded(step.error())) return Fail(step.error());
      if (!step) continue;
      steps[buffer.step] = {step->fingerprint(), step->released()};
      live_.push_back({stream, buffer.step, step->fingerprint()});
    }
    // A step that was saved before stays due if the cluster has lost it since.
    for (auto& [step, entry] : gone) {
      const Result<OpenStep> opened = observer.Open(step, kLookTimeout);
      const Code code = opened ? Code::kNotYet : opened.error().code;
      if (code == Code::kUnavailable || code == Code::kCancelled) return Fail(opened.error());
      if (code == Code::kDataLost) steps[step] = std::move(entry);
    }
    return {};
  }

  // A step that failed because it was freed meanwhile is no longer in the index.
  [[nodiscard]] Status Verdict() const {
    Shortfall shortfall;
    for (const auto& [name, stream] : index_.streams) {
      if (!Wants(name) || stream.cluster_id != cluster_id_) continue;
      for (const auto& [step, entry] : stream.steps) {
        if (const Status saved = OutcomeOf(name, step, entry); !saved) {
          shortfall.Note(name, step, saved.error());
        }
      }
    }
    return shortfall.Verdict("exported");
  }

  [[nodiscard]] Status OutcomeOf(const std::string& stream, Step step,
                                 const Index::Entry& entry) const {
    if (!entry.fingerprint) return Fail(Code::kIncomplete, "not every participant has sealed it");
    const LiveStep live{stream, step, *entry.fingerprint};
    if (const auto tried = outcomes_.find(live); tried != outcomes_.end()) return tried->second;
    if (std::ranges::count(live_, live) > 0) {
      return Fail(Code::kNotYet, "it was put during the export: stop the model first");
    }
    if (IsSaved(folder_, live)) return {};
    return Fail(Code::kDataLost, "the cluster has lost it");
  }

  static constexpr Timeout kLookTimeout = 2s;

  const fs::path& folder_;
  const std::set<std::string>& wanted_;
  const Options& options_;
  const std::string cluster_id_;
  StepExport::Context context_;
  Index index_;
  std::vector<LiveStep> live_;  // Complete in the cluster at the last look.
  std::map<LiveStep, Status> outcomes_;
};

}  // namespace

Status Export(const fs::path& folder, const std::set<std::string>& streams,
              const Options& options) {
  Result<Client> client = Client::Connect(options.client);
  if (!client) return Fail(client.error());
  const auto cluster = wire::ReadClusterFile(options.client.cluster_file);
  if (!cluster) return Fail(cluster.error());
  return launch::CreateFolders(folder)
      .and_then([&] { return SyncFolder(folder / ".."); })
      .and_then([&] {
        return options.part.Leads() ? launch::TakeTurn(folder, options.patience) : io::Descriptor();
      })
      .and_then([&](const io::Descriptor& /*turn*/) {
        return Exporter(folder, streams, options, *client, cluster->credentials.cluster_id).Run();
      });
}

}  // namespace sluice::archive
