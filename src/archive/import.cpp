#include <algorithm>

#include "archive/archive.h"
#include "archive/chunks.h"
#include "archive/files.h"
#include "base/text.h"
#include "protocol/declaration.h"
#include "wire/cluster_file.h"

namespace sluice::archive {
namespace {

namespace fs = std::filesystem;

// A repeat must make the same puts, so this does not follow the number of threads or parts.
constexpr std::size_t kMaxParticipants = 256;
// A release of a step that has timed out would give it up for the whole group.
constexpr Timeout kFillTimeout = std::chrono::hours(24 * 365);
constexpr Timeout kGoodbyeTimeout = 3s;
constexpr Timeout kLookTimeout = 1s;

// One step's way into the cluster.
class StepImport {
 public:
  StepImport(fs::path place, const std::string& stream, Step step, Manifest manifest,
             const Options& options)
      : place_(std::move(place)),
        stream_(stream),
        step_(step),
        manifest_(std::move(manifest)),
        batches_(BatchesOf(manifest_)),
        patience_(options.patience),
        part_(options.part) {
    Declaration& declaration = manifest_.declaration;
    declaration.participants = std::clamp<std::size_t>(batches_.size(), 1, kMaxParticipants);
    // Only a repeat then has an equal declaration, so another export's step is never touched.
    declaration.fill_timeout = kFillTimeout - Timeout(manifest_.fingerprint % (1U << 31U));
    declaration.expected_bytes = manifest_.FilledBytes();
  }

  Status Run(const Index::Entry& entry, const Client& client, Crew& crew) const {
    const Declaration& declaration = manifest_.declaration;
    if (CountChunks(batches_) != manifest_.findings.checksums.size() ||
        entry.released.size() != declaration.consumers.size()) {
      return Fail(Code::kInvalidArgument, "the records of {} do not agree",
                  Quoted(place_.native()));
    }
    const auto put = [&] { return Put(crew).and_then([&] { return AwaitOtherParts(client); }); };
    // The leading part has rank 0, so the step cannot be complete until that part is ready.
    const auto release = [&] { return part_.Leads() ? Release(entry, crew) : Status(); };
    const Status declared = client.Declare(stream_, step_, declaration, patience_);
    if (!declared && declared.error().code == Code::kConflict) {
      return Fail(Code::kConflict, "the cluster has another step of that number");
    }
    // Releases go first, so that no consumer that is running gets the step a second time. But the
    // last release of a step that is kept for observers would free it while it was unfinished.
    const auto all_released = [](const std::vector<Rank>& ranks, const ConsumerGroup& group) {
      return ranks.size() == group.ranks;
    };
    const Status done = std::ranges::equal(entry.released, declaration.consumers, all_released)
                            ? declared.and_then(put).and_then(release)
                            : declared.and_then(release).and_then(put);
    // The step had this declaration, so an earlier import completed it, and it was read meanwhile.
    return declared && !done && done.error().code == Code::kAlreadyFreed ? Status() : done;
  }

 private:
  Status Release(const Index::Entry& entry, Crew& crew) const {
    std::vector<std::pair<std::string_view, Rank>> consumers;
    for (std::size_t group = 0; group < entry.released.size(); ++group) {
      for (const Rank rank : entry.released[group]) {
        consumers.emplace_back(manifest_.declaration.consumers[group].name, rank);
      }
    }
    return crew.Run(consumers.size(), [&](std::size_t number, const Client& client, ByteSpan) {
      return client.OpenReader(stream_, consumers[number].first, consumers[number].second)
          .and_then([&](const Reader& reader) { return reader.Release(step_, patience_); });
    });
  }

  Status Put(Crew& crew) const {
    std::vector<Rank> ranks;
    for (Rank rank = 0; rank < manifest_.declaration.participants; ++rank) {
      if (part_.Has(rank)) ranks.push_back(rank);
    }
    return crew.Run(ranks.size(), [&](std::size_t number, const Client& client, ByteSpan buffer) {
      return PutShare(ranks[number], client, buffer);
    });
  }

  // No part goes on to the next step before this one is whole, since it may turn out to be a gap.
  [[nodiscard]] Status AwaitOtherParts(const Client& client) const {
    if (part_.count == 1) return {};
    const auto is_whole = [&] {
      return client.OpenObserver(stream_)
          .and_then([&](const Observer& observer) { return observer.Open(step_, kLookTimeout); })
          .map([](const OpenStep&) {});
    };
    const auto bytes_put = [&]() -> std::uint64_t {
      const Result<ClusterStatus> status = client.GetStatus(patience_);
      if (!status) return 0;
      const auto own = std::ranges::find_if(status->buffers, [&](const BufferStatus& buffer) {
        return buffer.stream == stream_ && buffer.step == step_;
      });
      return own == status->buffers.end() ? 0 : own->written_bytes;
    };
    if (Status at_once = is_whole(); at_once || !IsRetryable(at_once.error().code)) return at_once;
    return AwaitParts(patience_, is_whole, bytes_put).map_error([](Error error) {
      if (IsRetryable(error.code)) error.message += "; another part of the import has stopped";
      return error;
    });
  }

  Status PutShare(std::size_t rank, const Client& client, ByteSpan buffer) const {
    const Result<Writer> writer = client.OpenWriter(stream_, rank, patience_);
    if (!writer) return Fail(writer.error());
    Status status;
    const std::size_t ranks = manifest_.declaration.participants;
    for (std::size_t number = rank; status && number < batches_.size(); number += ranks) {
      status = LoadBatch(batches_[number], buffer).and_then([&](const std::vector<Source>& pieces) {
        return writer->Put(step_, manifest_.declaration, pieces, {false, patience_});
      });
    }
    if (status) status = writer->Put(step_, manifest_.declaration, {}, {true, patience_});
    std::ignore = writer->Detach(kGoodbyeTimeout);
    return status;
  }

  [[nodiscard]] Result<std::vector<Source>> LoadBatch(const Batch& batch, ByteSpan buffer) const {
    for (const Chunk& chunk : batch) {
      const ByteSpan bytes = chunk.In(buffer);
      const fs::path path = place_ / chunk.path;
      if (const Status loaded = Load(path, bytes); !loaded) return Fail(loaded.error());
      if (ChecksumOf(bytes) != manifest_.findings.checksums[chunk.number]) {
        return Fail(Code::kDataLost, "{} is damaged: its checksum is wrong", Quoted(path.native()));
      }
      chunk.storage->Decode(bytes);
    }
    return PiecesOf(manifest_, batch, buffer).map([](const std::vector<Target>& targets) {
      std::vector<Source> sources;
      sources.reserve(targets.size());
      for (const Target& read : targets) {
        sources.push_back({read.array, read.box, read.dtype, read.data, read.strides});
      }
      return sources;
    });
  }

  const fs::path place_;
  const std::string& stream_;
  const Step step_;
  Manifest manifest_;
  const std::vector<Batch> batches_;
  const Timeout patience_;
  const Part part_;
};

// A cluster soon forgets what a freed step was. So a file beside the step records that a cluster
// has had all of it, and tells a repeat from another step of that number.
class Receipt {
 public:
  Receipt(const fs::path& place, const std::string& cluster_id, std::uint64_t fingerprint)
      : path_(place / (".imported-" + FileNameFor(cluster_id))),
        text_(fmt::format("{:016x}\n", fingerprint)) {}

  [[nodiscard]] Status Write() const {
    return SaveText(path_, text_).and_then([&] { return SyncFolder(path_.parent_path()); });
  }
  [[nodiscard]] bool Exists() const {
    std::string found(text_.size(), '\0');
    return Load(path_, as_writable_bytes(std::span(found))) && found == text_;
  }

 private:
  const fs::path path_;
  const std::string text_;
};

class Importer {
 public:
  Importer(const fs::path& folder, AtGap at_gap, const Options& options, Client client,
           std::string cluster_id)
      : folder_(folder),
        at_gap_(at_gap),
        options_(options),
        client_(std::move(client)),
        cluster_id_(std::move(cluster_id)),
        crew_(options) {}

  // Readers take steps in order, so one that is left out would go unnoticed by them.
  Status ImportStream(const std::string& name, const Index::Stream& stream) {
    bool stopped = false;
    for (const auto& [step, entry] : stream.steps) {
      if (stopped) {
        shortfall_.Note(name, step,
                        {Code::kDataLost, "it follows a gap, which --skip-gaps passes"});
        continue;
      }
      const Status imported = ImportStep(name, step, entry);
      if (imported) continue;
      if (imported.error().code == Code::kCancelled || IsRetryable(imported.error().code)) {
        return imported;
      }
      shortfall_.Note(name, step, imported.error());
      stopped = at_gap_ == AtGap::kStop;
    }
    const bool closes = stream.closed && !stopped && options_.part.Leads();
    return closes ? client_.CloseStream(name, options_.patience) : Status();
  }

  [[nodiscard]] Status Verdict() const { return shortfall_.Verdict("imported"); }

 private:
  Status ImportStep(const std::string& stream, Step step, const Index::Entry& entry) {
    if (!entry.fingerprint) return Fail(Code::kIncomplete, "it was unfinished at the export");
    const fs::path place = FolderOf(folder_, stream, step);
    Result<Manifest> manifest = Manifest::Read(place);
    if (!manifest && manifest.error().code != Code::kUnavailable) return Fail(manifest.error());
    if (!manifest || manifest->fingerprint != entry.fingerprint) {
      return Fail(Code::kDataLost, "its export was not finished");
    }
    const std::uint64_t bytes = manifest->FilledBytes();
    Status status =
        StepImport(place, stream, step, std::move(*manifest), options_).Run(entry, client_, crew_);
    const std::string name = core::NameOf(stream, step);
    const Receipt receipt(place, cluster_id_, *entry.fingerprint);
    if (status && !options_.part.Leads()) return {};
    if (status) {
      const Status noted = receipt.Write();
      options_.tell(fmt::format("Imported {}: {}{}", name, FormatSize(bytes),
                                noted ? "" : ", with no receipt: " + noted.error().message));
      return {};
    }
    if (status.error().code == Code::kAlreadyFreed) {
      if (!receipt.Exists()) {
        return Fail(Code::kConflict,
                    "the cluster has freed a step of that number, and the folder has no receipt to "
                    "show that it was this one; to put it anyway, rewind the stream");
      }
      if (!options_.part.Leads()) return {};
      options_.tell(fmt::format("Skipped {}: it was imported before, and has been freed", name));
      return {};
    }
    // Readers would wait for the rest of a damaged step. Another failure may be another's step.
    if (at_gap_ == AtGap::kGoOn && status.error().code == Code::kDataLost) {
      std::ignore = client_.Abort(stream, step, options_.patience);
    }
    return status;
  }

  const fs::path& folder_;
  const AtGap at_gap_;
  const Options& options_;
  const Client client_;
  const std::string cluster_id_;
  Crew crew_;
  Shortfall shortfall_;
};

}  // namespace

Status Import(const fs::path& folder, const std::set<std::string>& streams, AtGap at_gap,
              const Options& options) {
  const Result<Index> index = Index::Read(folder);
  if (!index && index.error().code == Code::kUnavailable) {
    return Fail(Code::kInvalidArgument, "{} is no export: {}", Quoted(folder.native()),
                index.error().message);
  }
  if (!index) return Fail(index.error());
  for (const std::string& stream : streams) {
    if (index->streams.contains(stream)) continue;
    return Fail(Code::kInvalidArgument, "{} has no stream {}", Quoted(folder.native()),
                Quoted(stream));
  }
  const Result<Client> client = Client::Connect(options.client);
  if (!client) return Fail(client.error());
  const auto cluster = wire::ReadClusterFile(options.client.cluster_file);
  if (!cluster) return Fail(cluster.error());
  Importer importer(folder, at_gap, options, *client, cluster->credentials.cluster_id);
  for (const auto& [name, stream] : index->streams) {
    if (!streams.empty() && !streams.contains(name)) continue;
    if (Status imported = importer.ImportStream(name, stream); !imported) return imported;
  }
  return importer.Verdict();
}

}  // namespace sluice::archive
