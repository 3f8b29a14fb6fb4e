#include "archive/saved_step.h"

#include "archive/dormant.h"
#include "archive/files.h"
#include "base/text.h"
#include "launch/data_folder.h"
#include "wire/settings_file.h"

namespace sluice::archive {

namespace fs = std::filesystem;

namespace {

fs::path PlaceAside(const fs::path& folder, const LiveStep& live) {
  return AsideOf(folder, live.stream) / fmt::format("{}-{:016x}", live.step, live.fingerprint);
}

Result<Manifest> ReadStepAt(const fs::path& place, std::uint64_t fingerprint) {
  Result<Manifest> manifest = Manifest::Read(place);
  if (manifest ? manifest->fingerprint == fingerprint
               : manifest.error().code != Code::kUnavailable) {
    return manifest;
  }
  return Fail(Code::kDataLost, "its export was not finished");
}

Status Move(const fs::path& from, const fs::path& to) {
  return CreateLastingFolder(to.parent_path())
      .and_then([&]() -> Status {
        if (::rename(from.c_str(), to.c_str()) == 0) return {};
        return Fail(wire::FileError("create", to, errno));
      })
      .and_then([&] { return SyncFolder(to.parent_path()); });
}

}  // namespace

Result<Index> ReadExport(const fs::path& folder, const std::set<std::string>& streams) {
  Result<Index> index = Index::Read(folder);
  if (!index && index.error().code == Code::kUnavailable) {
    return Fail(Code::kInvalidArgument, "{} is no export: {}", Quoted(folder.native()),
                index.error().message);
  }
  if (!index && Manifest::Read(folder)) {
    return Fail(Code::kInvalidArgument, "{} is one step: name the export that it is in",
                Quoted(folder.native()));
  }
  if (!index) return index;
  for (const std::string& stream : streams) {
    if (auto dormant = FindDormant(*index, stream)) index->streams.emplace(stream, *dormant);
    if (index->streams.contains(stream)) continue;
    return Fail(Code::kInvalidArgument, "{} has no stream {}", Quoted(folder.native()),
                Quoted(stream));
  }
  return index;
}

fs::path AsideOf(const fs::path& folder, const std::string& stream) {
  return folder / ".rewound" / FileNameFor(stream);
}

Status SetAside(const fs::path& folder, const std::string& stream, Step step,
                const Options& options) {
  const fs::path home = FolderOf(folder, stream, step);
  const Result<Manifest> there = Manifest::Read(home);
  if (there) {
    const fs::path aside = PlaceAside(folder, {stream, step, there->fingerprint});
    // It may have an older copy of the same step.
    return Remove(aside).and_then([&] { return Move(home, aside); });
  }
  if (there.error().code == Code::kDataLost) return Remove(home);
  if (there.error().code != Code::kUnavailable) return Fail(there.error());
  if (LastTouched(home) == 0) return {};
  const fs::path place = folder / ".displaced" / FileNameFor(stream) /
                         fmt::format("{}-{:016x}", step, launch::RandomId());
  return Move(home, place).map([&] {
    options.tell(fmt::format("Moved {} to {}: it was no saved step, and a step needs its name",
                             Quoted(home.native()), Quoted(place.native())));
  });
}

fs::path PlaceOf(const fs::path& folder, const LiveStep& live) {
  fs::path aside = PlaceAside(folder, live);
  if (LastTouched(aside) != 0 && !ReadSaved(folder, live)) return aside;
  return FolderOf(folder, live.stream, live.step);
}

Result<Manifest> ReadSaved(const fs::path& folder, const LiveStep& live) {
  return ReadStepAt(FolderOf(folder, live.stream, live.step), live.fingerprint);
}

Result<Manifest> FindSaved(const fs::path& folder, const LiveStep& live) {
  return ReadStepAt(PlaceOf(folder, live), live.fingerprint);
}

Status VerifySaved(const fs::path& folder, const LiveStep& live, Crew& crew) {
  return FindSaved(folder, live).and_then([&](const Manifest& manifest) {
    const std::vector<Batch> batches = BatchesOf(manifest);
    const fs::path place = PlaceOf(folder, live);
    return crew.Run(batches.size(), [&](std::size_t number, const Client&, ByteSpan buffer) {
      return LoadChunks(place, manifest, batches[number], buffer);
    });
  });
}

}  // namespace sluice::archive
