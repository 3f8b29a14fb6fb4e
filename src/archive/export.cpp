#include <algorithm>
#include <cstring>
#include <mutex>

#include "archive/archive.h"
#include "archive/backgrounds.h"
#include "archive/chunks.h"
#include "archive/files.h"
#include "archive/zarr.h"
#include "geometry/box.h"
#include "launch/data_folder.h"
#include "launch/turn.h"
#include "protocol/declaration.h"
#include "wire/cluster_file.h"
#include "wire/settings_file.h"

namespace sluice::archive {
namespace {

namespace fs = std::filesystem;

// Steps that are completed meanwhile are saved too, but a running model cannot be caught up with.
constexpr int kRounds = 3;

bool HasEnded(const Error& error) {
  return error.code == Code::kAlreadyFreed || error.code == Code::kAborted ||
         error.code == Code::kRewound;
}

void FillWith(ByteView element, ByteSpan bytes) {
  if (element.empty()) return void(std::memset(bytes.data(), 0, bytes.size()));
  std::ranges::copy(element, bytes.begin());
  for (std::size_t done = element.size(); done < bytes.size(); done *= 2) {
    std::memcpy(&bytes[done], bytes.data(), std::min(done, bytes.size() - done));
  }
}

// One step's way into its folder.
class StepExport {
 public:
  StepExport(std::string stream, Step step, std::uint64_t fingerprint, Timeout patience)
      : stream_(std::move(stream)), step_(step), patience_(patience), manifest_{fingerprint} {}

  // A new step takes its name only when it is whole. One that has it is checked, and mended.
  Result<std::uint64_t> Run(const fs::path& folder, const Client& client, Crew& crew) {
    const fs::path home = FolderOf(folder, stream_, step_);
    const auto there = Manifest::Read(home);
    const bool published = there && there->fingerprint == manifest_.fingerprint;
    place_ = published ? home : home.parent_path() / fmt::format(".draft-{}", step_);
    return Describe(client)
        .and_then([&] { return WriteGroup(home.parent_path()); })
        .and_then([&] { return published ? Status() : StartDraft(); })
        .and_then([&] { return SaveContents(crew); })
        .and_then([&] { return published ? Status() : Publish(home); })
        .map([&] { return manifest_.FilledBytes(); });
  }

 private:
  [[nodiscard]] Result<OpenStep> Open(const Client& client) const {
    return client.OpenObserver(stream_)
        .and_then([&](const Observer& observer) { return observer.Open(step_, patience_); })
        .and_then([&](OpenStep step) -> Result<OpenStep> {
          if (step.fingerprint() == manifest_.fingerprint) return step;
          return Fail(Code::kRewound, "it was put anew");
        });
  }

  Status Describe(const Client& client) {
    const Result<OpenStep> step = Open(client);
    if (!step) return Fail(step.error());
    manifest_.declaration = step->declaration();
    std::vector<std::vector<Box>>& known = manifest_.coverages;
    for (const ArraySpec& array : manifest_.declaration.arrays) {
      Result<std::vector<Box>> holes = step->Holes(array.name, patience_);
      if (!holes) return Fail(holes.error());
      std::vector<Box> filled =
          geometry::Uncovered(geometry::Whole(array.shape), std::move(*holes));
      manifest_.coverage_of.push_back(std::ranges::find(known, filled) - known.begin());
      if (manifest_.coverage_of.back() == known.size()) known.push_back(std::move(filled));
    }
    return {};
  }

  // An interrupted draft is carried on, unless it is of another attempt.
  [[nodiscard]] Status StartDraft() const {
    const auto earlier = Manifest::Read(place_);
    if (earlier && earlier->fingerprint == manifest_.fingerprint) return {};
    return Remove(place_).and_then([&] { return launch::CreateFolders(place_); }).and_then([&] {
      return manifest_.Write(place_);
    });
  }

  // By array. Those for which it depends on the values are read one more time.
  Result<std::vector<Bytes>> ChooseBackgrounds(std::vector<Batch> batches, Crew& crew) const {
    std::vector<Background> backgrounds;
    for (std::size_t array = 0; array < manifest_.coverage_of.size(); ++array) {
      backgrounds.emplace_back(manifest_, array);
    }
    for (Batch& batch : batches) {
      std::erase_if(batch,
                    [&](const Chunk& one) { return !backgrounds[one.array].DependsOnValues(); });
    }
    std::erase_if(batches, std::mem_fn(&Batch::empty));
    std::mutex mutex;
    const auto look = [&](std::size_t number, const Client& client, ByteSpan buffer) {
      const Batch& batch = batches[number];
      for (const Chunk& chunk : batch) FillWith({}, buffer.subspan(chunk.offset, chunk.bytes));
      return GetBatch(batch, client, buffer).map([&] {
        const std::scoped_lock lock(mutex);
        for (const Chunk& chunk : batch) {
          backgrounds[chunk.array].Avoid(buffer.subspan(chunk.offset, chunk.bytes));
        }
      });
    };
    return crew.Run(batches.size(), look).map([&] {
      std::vector<Bytes> elements(backgrounds.size());
      std::ranges::transform(backgrounds, elements.begin(), &Background::Element);
      return elements;
    });
  }

  Status SaveContents(Crew& crew) {
    const std::vector<Batch> batches = BatchesOf(manifest_);
    manifest_.checksums.resize(CountChunks(batches));
    const Result<std::vector<Bytes>> chosen = ChooseBackgrounds(batches, crew);
    if (!chosen) return Fail(chosen.error());
    const std::vector<Bytes>& backgrounds = *chosen;
    const auto save_batch = [&](std::size_t number, const Client& client, ByteSpan buffer) {
      for (const Chunk& chunk : batches[number]) {
        FillWith(backgrounds[chunk.array], buffer.subspan(chunk.offset, chunk.bytes));
      }
      return SaveBatch(batches[number], client, buffer);
    };
    const auto describe_array = [&](std::size_t array, const Client&, ByteSpan) {
      return WriteArray(place_, manifest_, array, backgrounds[array]);
    };
    return crew.Run(batches.size(), save_batch)
        .and_then([&] { return crew.Run(backgrounds.size(), describe_array); })
        .and_then([&] { return manifest_.Write(place_); })
        .and_then([&] { return WriteGroup(place_, manifest_.declaration.attributes); });
  }

  [[nodiscard]] Status GetBatch(const Batch& batch, const Client& client, ByteSpan buffer) const {
    return PiecesOf(manifest_, batch, buffer).and_then([&](const auto& pieces) {
      return Open(client).and_then(
          [&](const OpenStep& step) { return step.Get(pieces, patience_); });
    });
  }

  Status SaveBatch(const Batch& batch, const Client& client, ByteSpan buffer) {
    Status status = GetBatch(batch, client, buffer);
    for (auto chunk = batch.begin(); status && chunk != batch.end(); ++chunk) {
      const ByteView bytes = buffer.subspan(chunk->offset, chunk->bytes);
      const fs::path path = place_ / chunk->path;
      manifest_.checksums[chunk->number] = ChecksumOf(bytes);
      status =
          launch::CreateFolders(path.parent_path()).and_then([&] { return Save(path, bytes); });
    }
    return status;
  }

  // The index has the stream as this cluster's, so what is there is of an attempt that it
  // discarded.
  [[nodiscard]] Status Publish(const fs::path& home) const {
    if (Status removed = Remove(home); !removed) return removed;
    if (::rename(place_.c_str(), home.c_str()) == 0) return SyncFolder(home.parent_path());
    return Fail(wire::FileError("create", home, errno));
  }

  static Status Remove(const fs::path& path) {
    std::error_code error;
    fs::remove_all(path, error);
    return error ? Fail(wire::FileError("remove", path, error.value())) : Status();
  }

  const std::string stream_;
  const Step step_;
  const Timeout patience_;
  Manifest manifest_;
  fs::path place_;
};

class Exporter {
 public:
  Exporter(const fs::path& folder, const std::set<std::string>& wanted, const Options& options,
           Client client, std::string cluster_id)
      : folder_(folder),
        wanted_(wanted),
        options_(options),
        client_(std::move(client)),
        cluster_id_(std::move(cluster_id)),
        crew_(options) {}

  Status Run() {
    Result<Index> earlier = Index::Read(folder_);
    if (!earlier && earlier.error().code != Code::kUnavailable) return Fail(earlier.error());
    index_ = std::move(earlier).value_or(Index{});
    for (int round = 0;; ++round) {
      Status listed = UpdateIndex().and_then([&] { return index_.Write(folder_); }).and_then([&] {
        return WriteGroup(folder_);
      });
      if (!listed) return listed;
      std::erase_if(live_, [&](const Live& step) { return outcomes_.contains(step); });
      if (live_.empty() || round == kRounds) return Verdict();
      for (const Live& step : live_) {
        const Status& saved = outcomes_[step] = SaveStep(step);
        if (!saved && saved.error().code == Code::kCancelled) return saved;
      }
    }
  }

 private:
  struct Live {
    std::string stream;
    Step step = 0;
    std::uint64_t fingerprint = 0;
    auto operator<=>(const Live&) const = default;
  };

  [[nodiscard]] bool Wants(const std::string& stream) const {
    return wanted_.empty() || wanted_.contains(stream);
  }

  Status UpdateIndex() {
    const Result<ClusterStatus> status = client_.GetStatus(options_.patience);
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
      Status updated = client_.OpenObserver(name).and_then([&](const Observer& observer) {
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
    if (known != index_.streams.end() ? known->second.cluster_id == cluster_id_
                                      : !fs::exists(folder_ / FileNameFor(stream), unreadable)) {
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

  Status SaveStep(const Live& live) {
    return StepExport(live.stream, live.step, live.fingerprint, options_.patience)
        .Run(folder_, client_, crew_)
        .map([&](std::uint64_t bytes) {
          options_.tell(fmt::format("Exported {}: {}", core::NameOf(live.stream, live.step),
                                    FormatSize(bytes)));
        });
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
    const Live live{stream, step, *entry.fingerprint};
    if (const auto tried = outcomes_.find(live); tried != outcomes_.end()) return tried->second;
    if (std::ranges::count(live_, live) > 0) {
      return Fail(Code::kNotYet, "it was put during the export: stop the model first");
    }
    const auto saved = Manifest::Read(FolderOf(folder_, stream, step));
    if (saved && saved->fingerprint == live.fingerprint) return {};
    return Fail(Code::kDataLost, "the cluster has lost it");
  }

  static constexpr Timeout kLookTimeout = 2s;

  const fs::path& folder_;
  const std::set<std::string>& wanted_;
  const Options& options_;
  const Client client_;
  const std::string cluster_id_;
  Crew crew_;
  Index index_;
  std::vector<Live> live_;  // Complete in the cluster at the last look.
  std::map<Live, Status> outcomes_;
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
      .and_then([&] { return launch::TakeTurn(folder, options.patience); })
      .and_then([&](const io::Descriptor& /*turn*/) {
        return Exporter(folder, streams, options, *client, cluster->credentials.cluster_id).Run();
      });
}

}  // namespace sluice::archive
